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

use baton_protocol::message::ToClient;
use baton_protocol::{Error, Id, Lock, LockMode, SessionId, Tick};

use crate::context::Context;
use crate::sessions::Sessions;
use crate::state::Role;

/// Beyond this a waiter gets no place, and goes on asking on its timer.
const WAITERS_MAX: usize = 1 << 16;
/// Each waiter is compared with each lock. After this many comparisons the others get no notice, and
/// find their turns when they next ask.
const COMPARISONS_MAX: usize = 1 << 20;
/// This many cost as much as one key of the turn's budget.
const COMPARISONS_PER_KEY: usize = 32;

/// A lock, held or wanted, and by which session.
pub type LockClaim = (SessionId, Lock);

pub fn are_in_conflict((one_session, one): &LockClaim, (other_session, other): &LockClaim) -> bool {
    let modes = [one.mode, other.mode];
    (one_session, one.owner) != (other_session, other.owner)
        && one.kind == other.kind
        && (one.first <= other.last && other.first <= one.last)
        && modes.contains(&LockMode::Exclusive)
        && !modes.contains(&LockMode::Unlock)
}

struct Waiter {
    claim: LockClaim,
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

fn turns(queue: &[Waiter]) -> impl Iterator<Item = LockClaim> {
    queue.iter().filter(|waiter| waiter.turn.is_some()).map(|waiter| waiter.claim)
}

impl LockQueues {
    /// Takes a place in the queue, or keeps the one that it has. Returns whether it is its turn.
    fn join(&mut self, id: Id, claim: LockClaim, held: &[LockClaim], now: Tick) -> bool {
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
    fn leave(&mut self, id: Id, claim: LockClaim) {
        if let Some(queue) = self.queues.get_mut(&id) {
            self.waiters -= queue.extract_if(.., |waiter| waiter.claim == claim).count();
        }
    }

    /// Gives a turn to each waiter that nothing is in the way of, in order, and returns those.
    /// Adds the comparisons that it makes to `compared`.
    fn give_turns(
        &mut self,
        id: Id,
        held: Vec<LockClaim>,
        now: Tick,
        compared: &mut usize,
    ) -> Vec<LockClaim> {
        let Some(queue) = self.queues.get_mut(&id) else { return Vec::new() };
        // Shared waiters are not compared with each other, so any number of them is cheap.
        let is_exclusive = |(_, lock): &LockClaim| lock.mode == LockMode::Exclusive;
        let (mut exclusive, mut shared): (Vec<_>, Vec<_>) =
            held.into_iter().chain(turns(queue)).partition(is_exclusive);
        let mut given = Vec::new();
        for Waiter { claim, turn, .. } in queue.iter_mut().filter(|waiter| waiter.turn.is_none()) {
            if *compared >= COMPARISONS_MAX {
                break;
            }
            let rivals =
                exclusive.iter().chain(if is_exclusive(claim) { &shared[..] } else { &[] });
            if !rivals.inspect(|_| *compared += 1).any(|it| are_in_conflict(it, claim)) {
                *turn = Some(now);
                if is_exclusive(claim) { &mut exclusive } else { &mut shared }.push(*claim);
                given.push(*claim);
            }
        }
        given
    }

    /// Drops whoever has not asked for `silence`, or not used its turn for `turn_limit`. Returns the
    /// files whose queues have changed.
    fn drop_absent(&mut self, silence: Duration, turn_limit: Duration, now: Tick) -> Vec<Id> {
        let mut changed = Vec::new();
        self.queues.retain(|id, queue| {
            let is_absent = |waiter: &mut Waiter| match waiter.turn {
                Some(given) => now - given > turn_limit,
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

fn locks_on(cx: &Context, id: Id, role: Role) -> impl Iterator<Item = LockClaim> {
    let holds = cx.state.own.holds.in_role(role, id, &cx.budget);
    holds.flat_map(|(of, hold)| hold.locks.iter().map(move |lock| (of, *lock)))
}

fn held(cx: &Context, id: Id) -> Vec<LockClaim> {
    locks_on(cx, id, Role::Locks).collect()
}

/// The other owners' locks that stand in the way of the claim.
pub fn conflicts(cx: &Context, id: Id, claim: LockClaim) -> impl Iterator<Item = Lock> {
    let role =
        if claim.1.mode == LockMode::Exclusive { Role::Locks } else { Role::LocksExclusively };
    let rivals = locks_on(cx, id, role).take_while(move |_| claim.1.mode != LockMode::Unlock);
    rivals.filter(move |held| are_in_conflict(held, &claim)).map(|(_, lock)| lock)
}

/// The queues, as they follow the locks that are held and tell the waiters of their turns.
impl LockQueues {
    /// Queues for a lock. `Ok` if it is the waiter's turn to ask for it.
    pub fn wait(&mut self, cx: &Context, id: Id, claim: LockClaim) -> Result<(), Error> {
        if self.join(id, claim, &held(cx, id), cx.now()) { Ok(()) } else { Err(Error::Locked) }
    }

    pub fn stop_waiting(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: Id,
        claim: LockClaim,
    ) {
        self.leave(id, claim);
        self.notify(cx, sessions, id);
    }

    /// Tells the waiters whose turn has come. The notice does not wait for the log, since a waiter's
    /// own request is logged behind the unlock.
    pub fn notify(&mut self, cx: &mut Context, sessions: &mut Sessions, id: Id) {
        if self.waiters(id).next().is_some() {
            self.notify_all(cx, sessions, &[id]);
        }
    }

    fn notify_all(&mut self, cx: &mut Context, sessions: &mut Sessions, files: &[Id]) {
        let mut compared = 0;
        for &id in files {
            for (session, lock) in self.give_turns(id, held(cx, id), cx.now(), &mut compared) {
                if let Some(client) = sessions.of_mut(session) {
                    client.send(ToClient::Unlocked { id, owner: lock.owner }, &mut cx.io);
                }
            }
        }
        cx.budget.charge_turn(compared / COMPARISONS_PER_KEY);
    }

    pub fn pass_over_absent(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let turn_limit = cx.timing().lock_turn() + 8 * cx.log.latency;
        let files = self.drop_absent(cx.timing().read_lease(), turn_limit, cx.now());
        self.notify_all(cx, sessions, &files);
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.waiters, self.queues.values().map(Vec::len).sum::<usize>());
        assert!(self.waiters <= WAITERS_MAX);
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::LockKind;

    use super::*;

    fn claim(mode: LockMode, byte: u64) -> LockClaim {
        let kind = LockKind::Range;
        (SessionId(1), Lock { kind, mode, owner: byte, pid: 1, first: byte, last: byte })
    }

    #[test]
    fn all_shared_waiters_get_their_turns_at_once_and_a_costly_queue_gets_them_by_asking() {
        for (mode, told) in [(LockMode::Shared, 2000..2001), (LockMode::Exclusive, 1000..1500)] {
            let (mut queues, (session, lock)) =
                (LockQueues::default(), claim(LockMode::Exclusive, 0));
            let whole = [(session, Lock { last: u64::MAX, ..lock })];
            (1..=2000).for_each(|it| _ = queues.join(Id::ROOT, claim(mode, it), &whole, Tick(0)));
            let given = queues.give_turns(Id::ROOT, Vec::new(), Tick(0), &mut 0);
            assert!(told.contains(&given.len()), "{}", given.len());
            assert!(queues.join(Id::ROOT, claim(mode, 2000), &[], Tick(0)));
        }
    }
}
