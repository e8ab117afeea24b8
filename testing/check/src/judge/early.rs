//! Early answers, which are lost if a server and both of its witnesses are.
//!
//! An answer about names or attributes is undone only if all of this holds: it was given just before
//! three servers died, its client had not synced since, and its client reported a loss or died before
//! it could. Every other answer stands. The other checks treat an undone answer as one that never
//! came, so a loss that is older, synced or unreported breaks the promise that it always did.

use std::collections::HashMap;

use super::Leases;
use crate::history::{
    Call, Client, Effect, Fault, History, Key, NEVER, Op, Publication, Reply, SECOND, Stamp, Time,
    nanos,
};

/// The documented half second, and the half second for which a machine can stand still without the
/// history knowing.
pub const UNSTORED: Time = SECOND;

/// What one client's syncs say about one loss of servers.
struct Syncs {
    /// When its last sync before the loss began, and its last `syncfs`.
    last: Time,
    last_of_all: Time,
    /// When its first `syncfs` to fail after the loss began, and when the first to succeed ended.
    reported: Time,
    denied: Time,
}

impl Syncs {
    /// By client.
    fn around(loss: &Fault, history: &History) -> HashMap<u32, Syncs> {
        let none = || Syncs { last: 0, last_of_all: 0, reported: NEVER, denied: NEVER };
        let mut all: HashMap<_, _> = history.clients.keys().map(|&c| (c, none())).collect();
        for sync in history.ops.iter().filter(|op| op.call.is_sync()) {
            let (syncs, is_of_all) =
                (all.entry(sync.client()).or_insert_with(none), sync.call == Call::SyncAll);
            if sync.end < loss.begin {
                if sync.done() {
                    syncs.last = sync.begin;
                    syncs.last_of_all = if is_of_all { sync.begin } else { syncs.last_of_all };
                }
            } else if is_of_all && sync.reply == Some(Reply::Failed(libc::EIO)) {
                syncs.reported = syncs.reported.min(sync.begin);
            } else if is_of_all && sync.done() && loss.end < sync.begin {
                syncs.denied = syncs.denied.min(sync.end);
            }
        }
        all
    }

    /// Whether the client gets early answers, and reported the loss or died before it could.
    fn admit_a_loss(&self, client: &Client) -> bool {
        !client.dirsync && self.reported <= self.denied
    }
}

/// A client of which the history shows that it may have lost an early answer.
pub struct Loser<'h> {
    pub client: u32,
    pub loss: &'h Fault,
    /// Whether that may have been the answer to a change. One that only saw a change loses no write.
    pub had_changed: bool,
}

/// The clients that admitted a loss, and had made a call since their last `syncfs`. Another sync does
/// not rule that out, since it leaves buffered names to be sent, and answered early, later.
pub fn losers(history: &History) -> Vec<Loser<'_>> {
    let mut losers = Vec::new();
    for loss in history.faults.iter().filter(|fault| fault.effect == Effect::WitnessesLost) {
        let syncs = Syncs::around(loss, history);
        for client in history.clients.values().filter(|c| syncs[&c.number].admit_a_loss(c)) {
            let (client, since) = (client.number, syncs[&client.number].last_of_all);
            let ops = history.ops.iter().take_while(|op| op.begin <= loss.end);
            let unsynced = ops.filter(|op| op.client() == client && since <= op.end);
            let changes = |op: &Op| history.needs_room(op) || op.call.only_removes();
            let had_changed = unsynced.filter(|op| !op.call.is_sync()).map(changes).max();
            losers.extend(had_changed.map(|had_changed| Loser { client, loss, had_changed }));
        }
    }
    losers
}

/// Marks the answers that may rightly have been lost.
pub fn undo_lost_answers(history: &mut History, leases: Leases) {
    let losses = history.faults.iter().filter(|fault| fault.effect == Effect::WitnessesLost);
    let lost: Vec<_> = losses.flat_map(|loss| lost_with(history, loss, leases)).collect();
    for index in lost {
        let reply = &mut history.ops[index].reply;
        *reply = reply.take().map(|reply| Reply::Undone(reply.into()));
    }
}

/// Whether the call is a publication whose first step, the link, may rightly have been lost.
pub fn may_have_lost_its_link(op: &Op, history: &History) -> bool {
    let steps = history.steps.get(&op.stamp);
    let (Call::Put(Key::Saved(Publication::Link)), Some(&[linked, ..])) =
        (&op.call, steps.map(Vec::as_slice))
    else {
        return false;
    };
    let mut losses = history.faults.iter().filter(|fault| fault.effect == Effect::WitnessesLost);
    losses.any(|loss| {
        let syncs = &Syncs::around(loss, history)[&op.client()];
        (unstored_since(history, loss)..=loss.end).contains(&linked)
            && loss.begin <= op.end
            && syncs.last <= linked
            && syncs.admit_a_loss(&history.clients[&op.client()])
    })
}

/// From when answers may have been in memory only, at this loss of servers.
fn unstored_since(history: &History, loss: &Fault) -> Time {
    // What a store that stalls or says no has not taken stays in memory for as long as that lasts.
    let stalls = history.faults.iter().filter(|fault| {
        (fault.is_outage() || fault.effect == Effect::Stall)
            && loss.begin <= fault.end.saturating_add(UNSTORED)
    });
    stalls.map(|fault| fault.begin).fold(loss.begin, Time::min) - UNSTORED
}

/// The places in the history of the answers that this loss of servers may have taken.
fn lost_with(history: &History, loss: &Fault, leases: Leases) -> Vec<usize> {
    let (from, syncs) = (unstored_since(history, loss), Syncs::around(loss, history));
    let is_lost = |op: &Op| {
        // A client goes on showing what it has cached until its read lease ends.
        let cached = if op.call.only_reads() { nanos(leases.read_lease) } else { 0 };
        from <= op.end
            && op.begin <= loss.end.saturating_add(cached)
            && syncs[&op.client()].last <= op.end
            && syncs[&op.client()].admit_a_loss(&history.clients[&op.client()])
            && may_be_early(op)
    };
    (0..history.ops.len()).filter(|&index| is_lost(&history.ops[index])).collect()
}

/// Bytes, sizes and locks always wait for the store, and no loss excuses an answer that was never true.
fn may_be_early(op: &Op) -> bool {
    use Call::*;
    let concerns_names = op.call.changes_names()
        || matches!(op.call, Put(_) | Chown(_) | Chmod(_) | Backdate(_))
        || matches!(
            op.call,
            Get(_) | Probe(_) | Fetch(_) | Grip(_) | List(_) | Look(_) | Survey(_)
        );
    let never_true = matches!(
        op.reply,
        Some(Reply::Wrong(_) | Reply::Value(Stamp::GARBAGE) | Reply::Frame { intact: false, .. })
    );
    concerns_names && !op.in_doubt() && !never_true
}
