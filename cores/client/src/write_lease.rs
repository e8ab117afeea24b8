//! How long the client is sure to keep all that it has claimed, and which life it is in.
//!
//! Each hold has a write lease of its own, at the shard that owns its file. But a program that
//! holds a lock on one file changes others on the strength of it, so the client treats them as one
//! lease: it is sure of itself only until its oldest claim could run out, and when any claim does,
//! the whole client expires and begins a new [`Generation`].
//!
//! Such a program can also change files through the machine's other clients, its *neighbours*. So a client
//! announces for how long its exclusive locks are sure to stand, and its neighbours make no change after that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{Id, Seq, Tick, Timestamp, shorten_for_drift};

use crate::Generation;
use crate::estate::LeaseEstate;

pub(crate) const NEVER: Tick = Tick(u64::MAX);

/// Shards remember only the last eviction of a session, so few orders can be about at once.
const EVICTIONS_KEPT: usize = 64;

pub(crate) struct WriteLease {
    length: Duration,
    generation: Generation,
    /// The changes before this one belong to earlier generations.
    void_below: Seq,
    /// The last deadline that a shard has been given, and the last that was given for those changes.
    told_until: Tick,
    void_until: Tick,
    /// The files whose holds carry a lock or the right to write, and when each was last confirmed.
    claims: BTreeMap<Id, Tick>,
    by_age: BTreeSet<(Tick, Id)>,
    /// Those of them that carry a lock.
    locked: BTreeSet<Id>,
    evictions: BTreeSet<Timestamp>,
    /// The earliest time that a neighbour has announced.
    neighbours_until: Tick,
    /// The latest that we have announced in this generation, and in earlier ones.
    announced_until: Tick,
    old_locks_until: Tick,
}

impl WriteLease {
    pub fn new(length: Duration) -> WriteLease {
        WriteLease {
            length,
            generation: Generation(0),
            void_below: Seq(0),
            told_until: Tick(0),
            void_until: Tick(0),
            claims: BTreeMap::new(),
            by_age: BTreeSet::new(),
            locked: BTreeSet::new(),
            evictions: BTreeSet::new(),
            neighbours_until: NEVER,
            announced_until: Tick(0),
            old_locks_until: Tick(0),
        }
    }

    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn void_below(&self) -> Seq {
        self.void_below
    }

    /// `confirmed` is when the last renewal that was answered had been sent. `None` ends the claim.
    pub fn set_claim(&mut self, id: Id, confirmed: Option<Tick>, is_locked: bool) {
        match is_locked && confirmed.is_some() {
            true => self.locked.insert(id),
            false => self.locked.remove(&id),
        };
        let old = match confirmed {
            Some(confirmed) => self.claims.insert(id, confirmed),
            None => self.claims.remove(&id),
        };
        if old != confirmed {
            old.inspect(|old| _ = self.by_age.remove(&(*old, id)));
            self.by_age.extend(confirmed.map(|confirmed| (confirmed, id)));
        }
    }

    pub fn has_locks(&self) -> bool {
        !self.locked.is_empty()
    }

    /// No shard can have ended a claim before then, except by an eviction, which leaves its locks.
    pub fn sure_until(&self) -> Tick {
        self.by_age.first().map_or(NEVER, |(oldest, _)| *oldest + shorten_for_drift(self.length))
    }

    pub fn follow_neighbours(&mut self, until: Tick) {
        self.neighbours_until = until;
    }

    /// Returns until when our locks are sure to stand. We hold to that for those that are exclusive.
    pub fn announce(&mut self, has_exclusive: bool, now: Tick) -> Tick {
        let until = self.sure_until().min(now + shorten_for_drift(self.length));
        if has_exclusive {
            self.announced_until = self.announced_until.max(until);
        } else if now < until {
            self.announced_until = Tick(0);
        }
        until
    }

    /// Until then a neighbour may make a change under an exclusive lock of an earlier generation.
    pub fn old_locks_until(&self) -> Tick {
        self.old_locks_until
    }

    /// No neighbour has read what earlier generations announced.
    pub fn withdraw_old_announcements(&mut self) {
        self.old_locks_until = Tick(0);
    }

    /// Whether new changes must wait. They begin to wait early, so that those already buffered
    /// have time to leave, and readers elsewhere are not left waiting for them.
    pub fn is_in_doubt(&self, now: Tick) -> bool {
        self.doubts_own_claims(now) || self.doubts_neighbours(now)
    }

    pub fn doubts_own_claims(&self, now: Tick) -> bool {
        self.sure_until() <= now + self.length / 4
    }

    pub fn doubts_neighbours(&self, now: Tick) -> bool {
        self.neighbours_until <= now + self.length / 4
    }

    /// Whether a claim that was last confirmed then would put the client in doubt.
    pub fn would_be_in_doubt(&self, confirmed: Tick, now: Tick) -> bool {
        confirmed + shorten_for_drift(self.length) <= now + self.length / 4
    }

    /// For how long it has been possible that a shard has ended a claim.
    pub fn lapsed_for(&self, now: Tick) -> Option<Duration> {
        (self.sure_until() <= now).then(|| now - self.sure_until())
    }

    /// Until when a change that is sent now may take effect. It is never far off, so that it also
    /// comes before the end of any claim that is granted while the change waits.
    pub fn deadline(&self, now: Tick) -> Tick {
        self.sure_until().min(self.neighbours_until).min(now + self.length / 2)
    }

    /// A shard has been given this deadline.
    pub fn told(&mut self, deadline: Tick) {
        self.told_until = self.told_until.max(deadline);
    }

    pub fn told_until(&self) -> Tick {
        self.told_until
    }

    /// Until then a shard that has not heard of the expiry may make a change of an earlier generation.
    pub fn void_until(&self) -> Tick {
        self.void_until
    }

    /// Whether a link that was last given the deadline `told` should be given the current one.
    pub fn is_outdated(&self, told: Tick, now: Tick) -> bool {
        let deadline = self.deadline(now);
        deadline < told || told + self.length / 8 <= deadline || told <= now && now < deadline
    }

    /// Whether this is the first that we hear of that order.
    pub fn is_new_eviction(&mut self, ordered: Timestamp) -> bool {
        let is_new = self.evictions.insert(ordered);
        if self.evictions.len() > EVICTIONS_KEPT {
            let other = self.evictions.iter().copied().find(|it| *it != ordered);
            other.inspect(|other| _ = self.evictions.remove(other));
        }
        is_new
    }

    /// Begins the next generation, whose first request will be `next`.
    pub fn expire(&mut self, next: Seq) {
        (self.generation.0, self.void_below) = (self.generation.0 + 1, next);
        self.void_until = self.told_until;
        self.old_locks_until = self.old_locks_until.max(self.announced_until);
        self.announced_until = Tick(0);
        self.claims.clear();
        self.by_age.clear();
        self.locked.clear();
    }

    /// Claims follow from the files, and no change is left to which a deadline could matter.
    pub fn bequeath(&self) -> LeaseEstate {
        LeaseEstate {
            generation: self.generation,
            void_below: self.void_below,
            evictions: self.evictions.iter().copied().collect(),
            neighbours_until: self.neighbours_until.0,
            announced_until: self.announced_until.0,
            old_locks_until: self.old_locks_until.0,
        }
    }

    pub fn inherit(&mut self, estate: LeaseEstate) {
        (self.generation, self.void_below) = (estate.generation, estate.void_below);
        self.evictions = estate.evictions.into_iter().collect();
        self.neighbours_until = Tick(estate.neighbours_until);
        self.announced_until = Tick(estate.announced_until);
        self.old_locks_until = Tick(estate.old_locks_until);
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.claims.len(), self.by_age.len());
        assert!(self.claims.iter().all(|(id, confirmed)| self.by_age.contains(&(*confirmed, *id))));
        assert!(self.locked.iter().all(|id| self.claims.contains_key(id)));
        assert!(self.evictions.len() <= EVICTIONS_KEPT);
    }
}
