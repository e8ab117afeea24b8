//! The order in which those who wait for locks get them.
//!
//! When a lock comes free, the first waiters that can have it together are given a **turn**, and only
//! they are told to ask for it. So the cost of passing a lock on does not grow with the waiters.
//!
//! A waiter stands behind held locks and behind other waiters' turns, but never behind a waiter that
//! is itself blocked. The queue can therefore cause no deadlock that the locks alone would not.
//!
//! The queue is not logged and decides nothing: `Op::Lock` does. After a move or a takeover it forms
//! again, in the order in which the waiters next ask.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Id, Lock, LockMode, SessionId, Tick};

/// Beyond this a waiter gets no place, and goes on asking on its timer.
const WAITERS_MAX: usize = 1 << 16;

/// A lock, held or wanted, and by which session.
pub type Claim = (SessionId, Lock);

pub fn are_in_conflict((one_session, one): &Claim, (other_session, other): &Claim) -> bool {
    let modes = [one.mode, other.mode];
    (one_session, one.owner) != (other_session, other.owner)
        && one.kind == other.kind
        && (one.first <= other.last && other.first <= one.last)
        && modes.contains(&LockMode::Exclusive)
        && !modes.contains(&LockMode::Unlock)
}

struct Waiter {
    claim: Claim,
    since: Tick,
    heard: Tick,
    /// When it was given its turn.
    turn: Option<Tick>,
}

#[derive(Default)]
pub struct LockQueues {
    queues: BTreeMap<Id, Vec<Waiter>>,
    waiters: usize,
}

fn turns(queue: &[Waiter]) -> impl Iterator<Item = Claim> {
    queue.iter().filter(|waiter| waiter.turn.is_some()).map(|waiter| waiter.claim)
}

impl LockQueues {
    /// Takes a place in the queue, or keeps the one that it has. Returns whether it is its turn.
    pub fn join(&mut self, id: Id, claim: Claim, held: &[Claim], now: Tick) -> bool {
        let queue = self.queues.entry(id).or_default();
        let is_free =
            !turns(queue).chain(held.iter().copied()).any(|it| are_in_conflict(&it, &claim));
        if let Some(waiter) = queue.iter_mut().find(|waiter| waiter.claim == claim) {
            waiter.heard = now;
            waiter.turn = is_free.then(|| waiter.turn.unwrap_or(now));
        } else if self.waiters < WAITERS_MAX {
            self.waiters += 1;
            queue.push(Waiter { claim, since: now, heard: now, turn: is_free.then_some(now) });
        }
        is_free
    }

    /// The waiter has its lock, or no longer wants it.
    pub fn leave(&mut self, id: Id, claim: Claim) {
        if let Some(queue) = self.queues.get_mut(&id) {
            self.waiters -= queue.extract_if(.., |waiter| waiter.claim == claim).count();
        }
    }

    /// Gives a turn to each waiter that nothing is in the way of, in order, and returns those.
    pub fn give_turns(&mut self, id: Id, mut held: Vec<Claim>, now: Tick) -> Vec<Claim> {
        let Some(queue) = self.queues.get_mut(&id) else { return Vec::new() };
        held.extend(turns(queue));
        let before = held.len();
        for waiter in queue.iter_mut().filter(|waiter| waiter.turn.is_none()) {
            if !held.iter().any(|it| are_in_conflict(it, &waiter.claim)) {
                waiter.turn = Some(now);
                held.push(waiter.claim);
            }
        }
        held.split_off(before)
    }

    /// Drops whoever has not asked for `silence`, or not used its turn for `patience`. Returns the
    /// files whose queues have changed.
    pub fn drop_absent(&mut self, silence: Duration, patience: Duration, now: Tick) -> Vec<Id> {
        let mut changed = Vec::new();
        self.queues.retain(|id, queue| {
            let is_absent = |waiter: &mut Waiter| match waiter.turn {
                Some(given) => now - given > patience,
                None => now - waiter.heard > silence,
            };
            let dropped = queue.extract_if(.., is_absent).count();
            self.waiters -= dropped;
            changed.extend((dropped > 0).then_some(*id));
            !queue.is_empty()
        });
        changed
    }

    /// Who waits for a lock on the file, and since when.
    pub fn waiters(&self, id: Id) -> impl Iterator<Item = (SessionId, Tick)> {
        self.queues.get(&id).into_iter().flatten().map(|waiter| (waiter.claim.0, waiter.since))
    }
}
