//! When the files whose writes the store has refused try again by themselves.
//!
//! A full store must not be sent every kept block of every client again and again. So the files take
//! turns, one in each half of a read lease, and only when one of them succeeds do all try.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use baton_protocol::{Id, Tick};

use crate::turn::Turn;

pub(crate) struct Retries {
    /// The files that are keeping writes.
    files: BTreeSet<Id>,
    read_lease: Duration,
    due: Tick,
    /// Whose turn it was last. `None` if all are to try next.
    last: Option<Id>,
}

impl Retries {
    pub fn new(read_lease: Duration) -> Retries {
        Retries { files: BTreeSet::new(), read_lease, due: Tick(0), last: None }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn files(&self) -> impl Iterator<Item = Id> {
        self.files.iter().copied()
    }

    pub fn add(&mut self, turn: &mut Turn, id: Id) {
        if self.files.is_empty() {
            (self.due, self.last) = (turn.now + self.read_lease / 2, Some(id));
            turn.wake_by(self.due);
        }
        self.files.insert(id);
    }

    pub fn remove(&mut self, turn: &mut Turn, id: Id) {
        if self.files.remove(&id) && !self.files.is_empty() {
            (self.due, self.last) = (self.due.min(turn.now + self.read_lease / 16), None);
            turn.wake_by(self.due);
        }
    }

    /// The files that are to try now.
    pub fn take_due(&mut self, turn: &mut Turn) -> Vec<Id> {
        if self.files.is_empty() || !turn.reached(self.due) {
            return Vec::new();
        }
        self.due = turn.now + self.read_lease / 2;
        turn.wake_by(self.due);
        let due: Vec<Id> = match self.last {
            Some(last) => {
                let later = self.files.range((Bound::Excluded(last), Bound::Unbounded));
                later.chain(&self.files).take(1).copied().collect()
            }
            None => self.files().collect(),
        };
        self.last = due.last().copied();
        due
    }
}
