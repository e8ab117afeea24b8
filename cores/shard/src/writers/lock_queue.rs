//! The order in which those who wait for locks get them.
//!
//! When a lock comes free, the first waiters that can have it together are given a **turn**, and only
//! they are told to ask for it. So the cost of passing a lock on does not grow with the waiters.
//!
//! A waiter stands behind held locks and behind other waiters' turns, but never behind a waiter that
//! is itself blocked. The queue can therefore cause no deadlock that the locks alone would not.
//!
//! The queue is not logged and decides nothing: `Op::Lock` does. A move carries it. After a takeover it
//! forms again, by how long each waiter says that it has waited, and gives no turn until all have had the time to say so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::message::ToClient;
use baton_protocol::{Error, Id, Lock, LockKind, LockMode, Region, SessionId, Tick};

use crate::budget::Budget;
use crate::context::Context;
use crate::peer::ExportedWaiter;
use crate::sessions::Sessions;
use crate::state::{Role, ids_in};

/// Beyond this a waiter gets no place, and goes on asking on its timer.
const WAITERS_MAX: usize = 1 << 16;
/// A waiter is compared with each lock and turn that could be in its way. After this many comparisons
/// the others get no notice, and find their turns when they next ask.
const COMPARISONS_MAX: usize = 1 << 20;
/// This many cost as much as one key of the turn's budget.
const COMPARISONS_PER_KEY: usize = 32;

/// A lock, held or wanted, and by which session.
pub type LockClaim = (SessionId, Lock);

fn are_in_conflict((one_session, one): &LockClaim, (other_session, other): &LockClaim) -> bool {
    let modes = [one.mode, other.mode];
    (one_session, one.owner) != (other_session, other.owner)
        && one.kind == other.kind
        && (one.first <= other.last && other.first <= one.last)
        && modes.contains(&LockMode::Exclusive)
        && !modes.contains(&LockMode::Unlock)
}

fn is_exclusive((_, lock): &LockClaim) -> bool {
    lock.mode == LockMode::Exclusive
}

/// What is wanted, whoever wants it. A lock that is in the way of one waiter is in the way of all with
/// that shape, but for its own holder.
type Shape = (bool, bool, u64, u64);
type Owner = (SessionId, u64);
/// Since when a waiter has waited, and a number that breaks ties.
type Place = (Tick, u64);

fn key_of(claim @ (session, lock): &LockClaim) -> (Shape, Owner, u32) {
    let shape = (lock.kind == LockKind::Flock, is_exclusive(claim), lock.first, lock.last);
    (shape, (*session, lock.owner), lock.pid)
}

#[derive(Clone, Copy)]
struct Waiter {
    claim: LockClaim,
    place: Place,
    heard: Tick,
    /// When it was given its turn.
    turn: Option<Tick>,
}

/// The waiters for one file.
#[derive(Default)]
struct Queue {
    formed: Tick,
    waiters: BTreeMap<(Shape, Owner, u32), Waiter>,
    /// Those that have no turn.
    blocked: BTreeMap<Shape, BTreeMap<Place, LockClaim>>,
    /// The shared turns come first.
    turns: BTreeMap<(bool, Place), LockClaim>,
}

/// Finds what is in a waiter's way, and counts what that takes.
struct Search<H> {
    /// Gives a held lock that is in a claim's way.
    held: H,
    compared: usize,
}

impl<H: Fn(LockClaim, &mut usize) -> Option<LockClaim>> Search<H> {
    fn obstacle(&mut self, queue: &Queue, claim: LockClaim) -> Option<LockClaim> {
        let turns = queue.turns.range((!is_exclusive(&claim), Place::default())..);
        let mut turns = turns.map(|(_, it)| *it).inspect(|_| self.compared += 1);
        let turn = turns.find(|it| are_in_conflict(it, &claim));
        turn.or_else(|| (self.held)(claim, &mut self.compared))
    }
}

impl Queue {
    fn insert(&mut self, waiter @ Waiter { claim, place, turn, .. }: Waiter) {
        let key = key_of(&claim);
        self.waiters.insert(key, waiter);
        match turn {
            Some(_) => self.turns.insert((is_exclusive(&claim), place), claim),
            None => self.blocked.entry(key.0).or_default().insert(place, claim),
        };
    }

    fn remove(&mut self, claim: &LockClaim) -> Option<Waiter> {
        let key = key_of(claim);
        let waiter = self.waiters.remove(&key)?;
        self.turns.remove(&(is_exclusive(claim), waiter.place));
        if let Some(alike) = self.blocked.get_mut(&key.0) {
            alike.remove(&waiter.place);
            if alike.is_empty() {
                self.blocked.remove(&key.0);
            }
        }
        Some(waiter)
    }

    /// Gives a turn to each waiter that nothing is in the way of, in order, and returns those.
    fn give_turns(
        &mut self,
        search: &mut Search<impl Fn(LockClaim, &mut usize) -> Option<LockClaim>>,
        now: Tick,
    ) -> Vec<LockClaim> {
        let first_of = |alike: &BTreeMap<Place, LockClaim>| {
            alike.first_key_value().map(|(place, claim)| (*place, (*claim, true)))
        };
        // Each comes with whether it is the first of its shape.
        let mut next = BTreeMap::from_iter(self.blocked.values().filter_map(first_of));
        search.compared += next.len();
        let mut given = Vec::new();
        while let Some((_, (claim, is_first))) = next.pop_first()
            && search.compared < COMPARISONS_MAX
        {
            let (shape, ..) = key_of(&claim);
            match search.obstacle(self, claim) {
                None => {
                    let waiter = self.remove(&claim).expect("it is waiting");
                    self.insert(Waiter { turn: Some(now), ..waiter });
                    given.push(claim);
                    next.extend(self.blocked.get(&shape).and_then(first_of).filter(|_| is_first));
                }
                Some((session, lock)) if is_first => {
                    let owner = (session, lock.owner);
                    let own = self.waiters.range((shape, owner, 0)..=(shape, owner, u32::MAX));
                    let own = own.map(|(_, it)| it).filter(|it| it.turn.is_none());
                    next.extend(own.map(|it| (it.place, (it.claim, false))));
                }
                Some(_) => {}
            }
        }
        given
    }
}

#[derive(Default)]
pub struct LockQueues {
    queues: BTreeMap<Id, Queue>,
    waiters: usize,
    places_made: u64,
    /// Only just after a takeover.
    gathering: Option<Gathering>,
}

/// The time in which those who waited at the shard's last server find this one.
struct Gathering {
    since: Tick,
    until: Tick,
    /// Those that may have had waiters.
    files: BTreeSet<Id>,
}

/// The other owners' locks that stand in the way of the claim. It calls `compared` for each that it looks at.
fn rivals(
    cx: &Context,
    id: Id,
    claim: LockClaim,
    mut compared: impl FnMut(),
) -> impl Iterator<Item = LockClaim> {
    let role = if is_exclusive(&claim) { Role::Locks } else { Role::LocksExclusively };
    let holds = cx.state.own.holds.in_role(role, id, &cx.budget);
    let holds = holds.take_while(move |_| claim.1.mode != LockMode::Unlock);
    let locks = holds.flat_map(|(of, hold)| hold.locks.iter().map(move |lock| (of, *lock)));
    locks.inspect(move |_| compared()).filter(move |held| are_in_conflict(held, &claim))
}

/// The other owners' locks that stand in the way of the claim.
pub fn conflicts(cx: &Context, id: Id, claim: LockClaim) -> impl Iterator<Item = Lock> {
    rivals(cx, id, claim, || {}).map(|(_, lock)| lock)
}

fn search_of(
    cx: &Context,
    id: Id,
    compared: usize,
) -> Search<impl Fn(LockClaim, &mut usize) -> Option<LockClaim>> {
    let held = move |claim, compared: &mut usize| rivals(cx, id, claim, || *compared += 1).next();
    Search { held, compared }
}

fn charge(budget: &Budget, compared: usize) {
    budget.charge_turn(compared / COMPARISONS_PER_KEY);
}

impl LockQueues {
    pub fn recovered(&mut self, cx: &Context) {
        let locked = cx.state.own.holds.starting_at(Role::Locks, Id::ROOT);
        let files = locked.map(|((id, _), _)| id).collect();
        let (since, until) = (cx.now(), cx.now() + cx.timing().lock_gathering());
        self.gathering = Some(Gathering { since, until, files });
    }

    fn is_gathering(&self, id: Id) -> bool {
        self.gathering.as_ref().is_some_and(|it| it.files.contains(&id))
    }

    /// Gives the first turns after a takeover, once that is due.
    pub fn end_gathering(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        if let Some(Gathering { files, .. }) = self.gathering.take_if(|it| it.until <= cx.now()) {
            self.notify_all(cx, sessions, &Vec::from_iter(files));
        }
    }

    /// Takes a place in the queue, or keeps the one that it has. `Ok` if it is the waiter's turn to ask
    /// for the lock.
    pub fn wait(
        &mut self,
        cx: &Context,
        id: Id,
        claim: LockClaim,
        waited: Duration,
    ) -> Result<(), Error> {
        let (now, mut search) = (cx.now(), search_of(cx, id, 0));
        if let Some(gathering) = &mut self.gathering
            && now.earlier_by(waited) < gathering.since
            && gathering.files.len() < WAITERS_MAX
        {
            // The lock was just being passed on.
            gathering.files.insert(id);
        }
        let is_gathering = self.is_gathering(id);
        let queue = self.queues.entry(id).or_insert(Queue { formed: now, ..Queue::default() });
        let is_free = !is_gathering && search.obstacle(queue, claim).is_none();
        charge(&cx.budget, search.compared);
        if let Some(old) = queue.remove(&claim) {
            let turn = is_free.then(|| old.turn.unwrap_or(now));
            // Its first request may have been on its way throughout the takeover.
            let since = if is_gathering { now.earlier_by(waited) } else { now };
            let place = (old.place.0.min(since), old.place.1);
            queue.insert(Waiter { heard: now, turn, place, ..old });
        } else {
            // One that comes to an older queue has lost its place by missing its turn.
            let is_forming = now - queue.formed < cx.timing().read_lease();
            let since = if is_forming { now.earlier_by(waited) } else { now };
            self.admit(id, claim, (since, now), is_free);
        }
        if is_free { Ok(()) } else { Err(Error::Locked) }
    }

    fn admit(&mut self, id: Id, claim: LockClaim, (since, now): (Tick, Tick), has_turn: bool) {
        let queue = self.queues.entry(id).or_insert(Queue { formed: now, ..Queue::default() });
        if self.waiters < WAITERS_MAX && !queue.waiters.contains_key(&key_of(&claim)) {
            (self.waiters, self.places_made) = (self.waiters + 1, self.places_made + 1);
            let (place, turn) = ((since, self.places_made), has_turn.then_some(now));
            queue.insert(Waiter { claim, place, heard: now, turn });
        }
    }

    /// The waiter has its lock, or no longer wants it.
    pub fn stop_waiting(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: Id,
        claim: LockClaim,
    ) {
        let queue = self.queues.get_mut(&id).filter(|_| claim.1.mode != LockMode::Unlock);
        self.waiters -= usize::from(queue.and_then(|it| it.remove(&claim)).is_some());
        self.notify(cx, sessions, id);
    }

    /// Who waits for a lock on the file, and since when.
    pub fn waiters(&self, id: Id) -> impl Iterator<Item = (SessionId, Tick)> {
        let waiters = self.queues.get(&id).into_iter().flat_map(|it| it.waiters.values());
        waiters.map(|waiter| (waiter.claim.0, waiter.place.0))
    }

    /// Tells the waiters whose turn has come. The notice does not wait for the log, since a waiter's
    /// own request is logged behind the unlock.
    pub fn notify(&mut self, cx: &mut Context, sessions: &mut Sessions, id: Id) {
        self.notify_all(cx, sessions, &[id]);
    }

    fn notify_all(&mut self, cx: &mut Context, sessions: &mut Sessions, files: &[Id]) {
        let mut compared = 0;
        for &id in files {
            if self.is_gathering(id) {
                continue;
            }
            let Some(queue) = self.queues.get_mut(&id) else { continue };
            let mut search = search_of(cx, id, compared);
            let given = queue.give_turns(&mut search, cx.now());
            compared = search.compared;
            drop(search);
            for (session, lock) in given {
                if let Some(client) = sessions.of_mut(session) {
                    client.send(ToClient::Unlocked { id, owner: lock.owner }, &mut cx.io);
                }
            }
        }
        charge(&cx.budget, compared);
    }

    /// Drops whoever has not asked for a read lease, or has not used its turn in time.
    pub fn pass_over_absent(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let (now, timing) = (cx.now(), cx.timing());
        let turn_limit = timing.lock_turn() + 8 * cx.log.latency;
        let is_absent = |waiter: &&Waiter| match waiter.turn {
            Some(given) => now - given > turn_limit,
            None => now - waiter.heard > timing.read_lease(),
        };
        let mut changed = Vec::new();
        self.queues.retain(|id, queue| {
            let absent =
                Vec::from_iter(queue.waiters.values().filter(is_absent).map(|it| it.claim));
            absent.iter().for_each(|claim| _ = queue.remove(claim));
            self.waiters -= absent.len();
            changed.extend(absent.first().map(|_| *id));
            !queue.waiters.is_empty()
        });
        self.notify_all(cx, sessions, &changed);
    }

    /// Gives up the queues of a region that has moved away.
    pub fn export(&mut self, region: &Region, now: Tick) -> Vec<ExportedWaiter> {
        let mut exported = Vec::new();
        for id in ids_in(&self.queues, region) {
            let queue = self.queues.remove(&id).expect("it has just been found");
            self.waiters -= queue.waiters.len();
            let in_order =
                BTreeMap::from_iter(queue.waiters.values().map(|it| (it.place, it.claim)));
            exported.extend(in_order.into_iter().map(|((since, _), (session, lock))| {
                ExportedWaiter { id, session, lock, waited: now - since }
            }));
        }
        exported
    }

    pub fn import(&mut self, cx: &mut Context, sessions: &mut Sessions, all: &[ExportedWaiter]) {
        let now = cx.now();
        for &ExportedWaiter { id, session, lock, waited } in all {
            self.admit(id, (session, lock), (now.earlier_by(waited), now), false);
        }
        let files = BTreeSet::from_iter(all.iter().map(|it| it.id));
        self.notify_all(cx, sessions, &Vec::from_iter(files));
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.waiters, self.queues.values().map(|it| it.waiters.len()).sum::<usize>());
        assert!(self.waiters <= WAITERS_MAX);
        for Queue { waiters, blocked, turns, .. } in self.queues.values() {
            assert_eq!(turns.len(), waiters.values().filter(|it| it.turn.is_some()).count());
            assert_eq!(waiters.len() - turns.len(), blocked.values().map(BTreeMap::len).sum());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn claim(mode: LockMode, byte: u64) -> LockClaim {
        let kind = LockKind::Range;
        (SessionId(1), Lock { kind, mode, owner: byte, pid: 1, first: byte, last: byte })
    }

    #[test]
    fn all_shared_waiters_get_their_turns_at_once_and_a_costly_queue_gets_them_by_asking() {
        for (mode, told) in [(LockMode::Shared, 2000..2001), (LockMode::Exclusive, 1000..1500)] {
            let mut queues = LockQueues::default();
            (1..=2000)
                .for_each(|it| queues.admit(Id::ROOT, claim(mode, it), Default::default(), false));
            let queue = queues.queues.get_mut(&Id::ROOT).unwrap();
            let mut search = Search { held: |_, _: &mut usize| None, compared: 0 };
            let given = queue.give_turns(&mut search, Tick(0));
            assert!(told.contains(&given.len()), "{}", given.len());
            assert_eq!(search.obstacle(queue, claim(mode, 2000)), None);
        }
    }
}
