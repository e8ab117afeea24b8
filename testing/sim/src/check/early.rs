//! An early answer is lost only if three servers were, and then its client's next `syncfs` says so.
//! No inode number and no id is given out twice, whatever has been lost.

use std::collections::{BTreeMap, BTreeSet};

use super::{Verdict, violation};
use crate::history::{Ask, Call, EarlyAnswer, History, Told, Victim};

pub(super) fn check(history: &History) -> Verdict {
    for (answer, fenced) in history.lost_answers() {
        let is_its = |call: &&Call| call.client == answer.client;
        let calls = || history.calls.iter().filter(is_its);
        let answered = calls().filter(|call| (call.start..call.end).contains(&answer.at));
        if servers_lost(history, answer, fenced) < 3 {
            return violation("an answer was lost with fewer than three servers", answered);
        }
        let syncs = || calls().filter(|call| matches!(call.ask, Ask::SyncAll));
        let is_report = |it: &&Call| it.end > answer.at && matches!(it.told, Told::Failed(_));
        let reported = syncs().filter(is_report).map(|call| call.end).min();
        let hides = |call: &&Call| {
            call.succeeded() && call.start > answer.at && reported.is_none_or(|at| call.end < at)
        };
        if let Some(sync) = syncs().find(hides) {
            return violation("a sync hid a lost answer", answered.chain([sync]));
        }
    }
    numbers_are_given_out_once(history)
}

/// A store that is in trouble counts as the loss of the owner, which cannot then store its edits.
fn servers_lost(history: &History, answer: &EarlyAnswer, fenced: std::time::Duration) -> usize {
    // The answer may have been long on its way, or may show an edit that was witnessed earlier.
    let during = answer.sent.saturating_sub(history.leases.read / 4)..fenced;
    let outages = history.outages.iter();
    let outages = outages.filter(|(_, it)| it.start <= during.end && during.start <= it.end);
    let servers: BTreeSet<usize> = outages.map(|(server, _)| *server).collect();
    let is_store_ill = history.troubles.iter().any(|it| {
        matches!(it.victim, Victim::Store | Victim::Room)
            && it.during.start <= during.end
            && during.start <= it.during.end
    });
    servers.len() + usize::from(is_store_ill && !servers.contains(&answer.server))
}

fn numbers_are_given_out_once(history: &History) -> Verdict {
    let (mut inos, mut ids) = (BTreeMap::new(), BTreeMap::new());
    for call in history.calls.iter().filter(|call| matches!(call.ask, Ask::Create { .. })) {
        let Told::Entry(Some(entry)) = call.told else { continue };
        if let Some(earlier) = inos.insert(entry.ino, call) {
            return violation("an inode number was given out twice", [earlier, call]);
        }
        if let Some(earlier) = ids.insert(entry.id, call) {
            return violation("an id was given out twice", [earlier, call]);
        }
    }
    Ok(())
}
