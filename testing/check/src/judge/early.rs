//! Early answers, which are lost if a server and both of its witnesses are.
//!
//! An answer about names or attributes is undone only if all of this holds: it was given just before
//! three servers died, its client had not synced since, and its client reported a loss or died before
//! it could. Every other answer stands. The other checks treat an undone answer as one that never
//! came, so a loss that is older, synced or unreported breaks the promise that it always did.

use std::collections::HashMap;

use super::Leases;
use crate::history::{Call, Effect, Fault, History, NEVER, Op, Reply, SECOND, Stamp, Time, nanos};

/// The documented half second, and the half second for which a machine can stand still without the
/// history knowing.
const UNSTORED: Time = SECOND;

/// Marks the answers that may rightly have been lost.
pub fn undo_lost_answers(history: &mut History, leases: Leases) {
    let losses = history.faults.iter().filter(|fault| fault.effect == Effect::WitnessesLost);
    let lost: Vec<_> = losses.flat_map(|loss| lost_with(history, loss, leases)).collect();
    for index in lost {
        let reply = &mut history.ops[index].reply;
        *reply = reply.take().map(|reply| Reply::Undone(reply.into()));
    }
}

/// The places in the history of the answers that this loss of servers may have taken.
fn lost_with(history: &History, loss: &Fault, leases: Leases) -> Vec<usize> {
    // What a store that stalls or says no has not taken stays in memory for as long as that lasts.
    let stalls = history.faults.iter().filter(|fault| {
        (fault.is_outage() || fault.effect == Effect::Stall)
            && loss.begin <= fault.end.saturating_add(UNSTORED)
    });
    let from = stalls.map(|fault| fault.begin).fold(loss.begin, Time::min) - UNSTORED;

    // For each client, the beginning of its last sync before the loss, and its first `syncfs` calls
    // to succeed and to fail after it.
    let mut synced = HashMap::<u32, Time>::new();
    let mut denied = HashMap::<u32, Time>::new();
    let mut reported = HashMap::<u32, Time>::new();
    for sync in history.ops.iter().filter(|op| op.call.is_sync()) {
        let client = sync.client();
        if sync.end < loss.begin {
            synced.extend(sync.done().then_some((client, sync.begin)));
        } else if sync.call == Call::SyncAll && sync.reply == Some(Reply::Failed(libc::EIO)) {
            reported.entry(client).or_insert(sync.begin);
        } else if sync.call == Call::SyncAll && sync.done() && loss.end < sync.begin {
            denied.entry(client).or_insert(sync.end);
        }
    }
    let is_lost = |op: &Op| {
        let of =
            |times: &HashMap<u32, Time>, none| times.get(&op.client()).copied().unwrap_or(none);
        // A client goes on showing what it has cached until its read lease ends.
        let cached = if op.call.only_reads() { nanos(leases.read_lease) } else { 0 };
        from <= op.end
            && op.begin <= loss.end.saturating_add(cached)
            && of(&synced, 0) <= op.end
            && of(&reported, NEVER) <= of(&denied, NEVER)
            && !history.clients[&op.client()].no_loop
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
