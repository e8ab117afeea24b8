//! An early answer is lost only if three servers were, and then its client's next `syncfs` says so.
//! No inode number and no id is given out twice, whatever has been lost.
//!
//! The other checkers know no way for an answer to be taken back, so they judge such a history in two
//! forms: as it stood [`before`] the first loss, and whole but with only the [`survivors`]. So the
//! answers that vanish are exactly those after a blind fence's last edit, and each vanishes whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_client::Error;
use baton_protocol::{Error as Refusal, Op, stretch_for_drift};

use super::{Verdict, violation};
use crate::history::{Ask, Call, EarlyAnswer, History, NEVER, Told, Trouble, Victim};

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
        let vouches = |it: &&Call| {
            it.ask.is_sync() && it.succeeded() && it.start > answer.at && it.end < fenced
        };
        if let Some(sync) = syncs().find(hides).or(calls().find(vouches)) {
            return violation("a sync hid a lost answer", answered.chain([sync]));
        }
    }
    numbers_are_given_out_once(history)
}

/// The history as it stood at a time when nobody could yet have missed an answer.
pub(super) fn before(history: &History, time: Duration) -> History {
    let mut before = history.clone();
    before.calls.retain(|call| call.start < time);
    for call in before.calls.iter_mut().filter(|call| call.end >= time) {
        (call.told, call.end) = (Told::Nothing, NEVER);
    }
    before
}

/// The history without the changes that were lost, and without what may have shown them. A client that
/// was shown one may lose its own unsynced writes, as if it had been evicted.
pub(super) fn survivors(history: &History) -> History {
    let mut survivors = history.clone();
    survivors.names_at_risk |= history.calls.iter().any(|call| call.is_buffered);
    for (answer, fenced) in history.lost_answers() {
        let cached_until = fenced + stretch_for_drift(history.leases.read);
        survivors.calls.retain(|call| {
            let may_show_it = call.start < cached_until && shows_names_or_attributes(call);
            let is_misled = call.client == answer.client && call.end > answer.at;
            !(is_answered_by(call, answer) || is_misled && may_show_it)
        });
        // Anybody may have been handed a file that never came to be.
        let made = history.calls.iter().find_map(|call| match call.told {
            Told::Entry(Some(entry)) if is_answered_by(call, answer) => Some(entry.id),
            _ => None,
        });
        survivors.calls.retain(|call| {
            let is_stale = matches!(call.told, Told::Failed(Error::Refused(Refusal::Stale)));
            !(is_stale && made.is_some() && call.ask.file() == made)
        });
        survivors.evicted.insert(answer.client);
        let trouble = Trouble { victim: Victim::Client(answer.client), during: answer.at..NEVER };
        survivors.troubles.push(trouble);
    }
    survivors
}

fn is_answered_by(call: &Call, answer: &EarlyAnswer) -> bool {
    let is_waiting = call.client == answer.client && (call.start..call.end).contains(&answer.at);
    let Some(change) = answer.change.as_ref().filter(|_| is_waiting) else { return false };
    match (&call.ask, change) {
        (Ask::Create { dir, name, .. }, Op::Create { dir: its_dir, name: its_name, .. })
        | (Ask::Link { dir, name, .. }, Op::Link { dir: its_dir, name: its_name, .. })
        | (Ask::Remove { dir, name, .. }, Op::Unlink { dir: its_dir, name: its_name, .. }) => {
            (dir, name) == (its_dir, its_name)
        }
        (Ask::Rename { from, to, .. }, Op::Rename(it)) => {
            (from.0, &from.1, to.0, &to.1) == (it.from_dir, &it.from_name, it.to_dir, &it.to_name)
        }
        (Ask::Utimens { file, mtime }, Op::SetAttr { id, change, .. }) => {
            file == id && change.mtime == Some(*mtime)
        }
        (Ask::Chgrp { file, gid }, Op::SetAttr { id, change, .. }) => {
            file == id && change.gid == Some(*gid)
        }
        _ => false,
    }
}

fn shows_names_or_attributes(call: &Call) -> bool {
    matches!(call.ask, Ask::Lookup { .. } | Ask::List { .. } | Ask::Stat { .. })
        || call.ask.handle().is_none() && matches!(call.told, Told::Failed(Error::Refused(_)))
}

/// A store that is in trouble counts as the loss of the owner, which cannot then store its edits.
fn servers_lost(history: &History, answer: &EarlyAnswer, fenced: Duration) -> usize {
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
