//! How far the store lags behind what has been committed.
//!
//! A record is **committed** once no successor can miss it, and a client may then be shown its edits. It is
//! **durable** once it has been drained to the store. Pages, claims, deletions and other shards depend only on
//! what is durable, so the store alone is always a whole file system. Without keepers the two are the same.
//!
//! A step of a move or of a transaction leaves its work half done until another shard has heard of it. So no
//! client is shown such a step, or anything after it, before it is durable. If the store then refuses the drain,
//! the shard can still answer from the state before that step.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use baton_protocol::Tick;

use crate::state::{Edit, Lsn};

/// The end of a transaction or of an intent does not. Its verdict is durable, or is logged before it, so the store
/// alone comes to the same end.
pub fn leaves_work_half_done(edit: &Edit) -> bool {
    matches!(
        edit,
        Edit::Export { .. }
            | Edit::Transaction { transaction: Some(_), .. }
            | Edit::Intent { intent: Some(_), .. }
    )
}

/// The end of a group commit.
#[derive(Clone, Copy)]
pub struct Reached {
    /// The position after its last record.
    pub position: u64,
    pub lsn: Lsn,
    pub epoch: u64,
    /// It has a step of a move or of a transaction.
    pub is_barrier: bool,
    pub committed_at: Tick,
}

#[derive(Default)]
pub struct Drain {
    /// The groups that are committed and not durable. The log takes no appends when the store is far behind.
    groups: VecDeque<Reached>,
    /// How many of them come before the first barrier.
    ahead_of_barrier: usize,
    /// Something waits for the edits up to this one to be durable.
    needed: Cell<Lsn>,
    /// Since when the drain has been hurried, and for which edit.
    hurried: Option<(Tick, Lsn)>,
    /// How long that has lately taken.
    pub latency: Duration,
}

impl Drain {
    pub fn taking(latency: Duration) -> Drain {
        Drain { latency, ..Drain::default() }
    }

    pub fn need(&self, lsn: Lsn) {
        self.needed.set(self.needed.get().max(lsn));
    }

    /// Whether something waits for more than is `durable`, and a drain that began now would bring it. One that began
    /// before the edits had all been appended would only be in the way of the next.
    pub fn is_needed(&mut self, now: Tick, durable: Lsn, appended: Lsn) -> bool {
        let needed = self.needed.get();
        if needed > durable {
            self.hurried.get_or_insert((now, needed));
        }
        durable < needed && needed <= appended
    }

    pub fn committed(&mut self, group: Reached) {
        self.ahead_of_barrier += usize::from(!group.is_barrier && self.barrier().is_none());
        self.groups.push_back(group);
    }

    /// The last group that clients may be shown, among those that are not durable.
    pub fn last_shown(&self) -> Option<Reached> {
        self.groups.get(self.ahead_of_barrier.checked_sub(1)?).copied()
    }

    /// The first group that they may not.
    pub fn barrier(&self) -> Option<Reached> {
        self.groups.get(self.ahead_of_barrier).copied()
    }

    /// The store has the records below `position`. Returns the last group that this makes durable.
    pub fn drained(&mut self, now: Tick, position: u64) -> Option<Reached> {
        let last =
            std::iter::from_fn(|| self.groups.pop_front_if(|it| it.position <= position)).last()?;
        self.ahead_of_barrier = self.groups.iter().take_while(|it| !it.is_barrier).count();
        if let Some((since, _)) = self.hurried.take_if(|(_, lsn)| *lsn <= last.lsn) {
            self.latency = super::smoothed(self.latency, now - since);
        }
        Some(last)
    }
}
