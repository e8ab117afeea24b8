//! When a client has certainly expired, and what it had begun or opened before that.
//!
//! The history shows an expiry in two ways: another client gets a lock that this one never let go,
//! or an operator's eviction returns. Everything from before is fenced from that moment on.

use std::collections::HashMap;

use super::trouble::Trouble;
use super::{Case, Verdict};
use crate::history::{Call, Effect, History, NEVER, Op, Through, Time};
use crate::promise::Promise;

#[derive(Clone, Copy)]
pub struct Expiry<'h> {
    /// The client had not yet expired at this moment.
    earliest: Time,
    /// It had expired by this one.
    pub latest: Time,
    /// From when it must refuse changes. An evicted client is running, and has to be told first.
    known: Time,
    /// The successor's call that got the lock.
    pub proof: Option<&'h Op>,
}

/// By client.
pub struct Expiries<'h>(HashMap<u32, Vec<Expiry<'h>>>);

impl<'h> Expiries<'h> {
    pub fn new(history: &'h History, trouble: &Trouble) -> Self {
        let mut all = HashMap::<u32, Vec<Expiry>>::new();
        for fault in history.faults.iter().filter(|fault| fault.end != NEVER) {
            let evicted =
                history.clients.values().filter(|c| fault.effect == Effect::Evicted(c.seat));
            for client in evicted {
                let known = fault.end + trouble.allowance;
                let expiry =
                    Expiry { earliest: fault.begin, latest: fault.end, known, proof: None };
                all.entry(client.number).or_default().push(expiry);
            }
        }
        for (held, taken) in lost_locks(history) {
            let client = held.client();
            let evicted = Effect::Evicted(history.clients[&client].seat);
            let faults = || trouble.during(held.begin, taken.end);
            // An eviction promises nothing until it returns. With no silence, the lock is at fault.
            if faults().all(|fault| fault.effect != evicted)
                && trouble.killed_at(client) > taken.end
                && let Some(silence) = faults().find(|fault| trouble.silences(fault, client))
            {
                let earliest = held.begin.max(silence.begin + trouble.write_lease / 2);
                let expiry =
                    Expiry { earliest, latest: taken.end, known: taken.end, proof: Some(taken) };
                all.entry(client).or_default().push(expiry);
            }
        }
        Expiries(all)
    }

    /// The first expiry that certainly came after the change began, or its handle was opened.
    pub fn fencing(&self, change: &Op, open: Option<&Op>, history: &History) -> Option<Expiry<'h>> {
        let mount = history.clients[&change.client()].through == Through::Mount;
        let since = match change.call {
            // A library's caller is frozen with it, perhaps between its record and its call.
            Call::TruncatePath(_) if mount => change.begin,
            _ => open?.end,
        };
        let later = self.0.get(&change.client())?.iter().filter(|expiry| since < expiry.earliest);
        later.min_by_key(|expiry| expiry.latest).copied()
    }
}

/// Each call that took a lock, with the first by which another client got it while it was held.
fn lost_locks(history: &History) -> Vec<(&Op, &Op)> {
    let mut events = Vec::new();
    for op in &history.ops {
        match op.call {
            Call::Lock(lock) | Call::AwaitLock(lock) if op.done() => {
                events.push((op.end, lock, op))
            }
            Call::Unlock(lock) => events.push((op.begin, lock, op)),
            _ => {}
        }
    }
    events.sort_by_key(|&(at, ..)| at);
    let (mut holders, mut lost) = (HashMap::<_, &Op>::new(), Vec::new());
    for (_, lock, op) in events {
        if let Call::Unlock(_) = op.call {
            if holders.get(&lock).is_some_and(|held| held.client() == op.client()) {
                holders.remove(&lock);
            }
        } else if let Some(held) = holders.insert(lock, op)
            // Otherwise `op` may have been granted first, and only told of it late.
            && held.end < op.begin
            && held.client() != op.client()
        {
            lost.push((held, op));
        }
    }
    lost
}

/// The client is told. That its changes have no effect is checked with the reads.
pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    use Call::{Append, Backdate, Chmod, Chown, Fill, Punch, Truncate, Write};
    for op in &case.history.ops {
        let changes = matches!(op.call, Write(..) | Append(_) | Fill(_) | Punch(_))
            || matches!(op.call, Truncate(_) | Backdate(_) | Chown(_) | Chmod(_));
        let Some(fate) = changes.then(|| case.fates.of(op)) else { continue };
        let Some(expiry) = fate.expiry.filter(|expiry| expiry.known < op.begin) else { continue };
        verdict.count(Promise::Leased);
        if op.done() {
            let witness: Vec<_> =
                [fate.open, expiry.proof, Some(op)].into_iter().flatten().collect();
            let why = "a change succeeded through a descriptor from before its client expired";
            verdict.broken(Promise::Leased, why, &witness);
        }
    }
}
