//! The limit on how much a shard does before it looks at its other clients again.
//!
//! Work is counted in keys, because a core reads no clock. Every scan of a draft is charged here,
//! so no loop over a file's extents or a directory's names can escape the limit. A piece of work
//! that has spent its budget must stop: it gives a shorter answer, leaves the rest to the
//! background, or waits for the next turn.

use std::cell::Cell;

/// Even with a tiny budget, a turn has room for a good many small requests.
const TURN_MIN: usize = 1024;
/// How far past twice its budget one piece of work may go while it finishes its last step.
const OVERRUN: usize = 128;

pub struct Budget {
    limit: usize,
    /// What the current piece of work has spent on scans, and on changing what they found.
    work: Cell<usize>,
    /// All that requests have spent in this turn, and all that background jobs have.
    turn: [Cell<usize>; 2],
    is_background: bool,
    /// All that has been spent in earlier turns.
    earlier: u64,
}

impl Budget {
    pub fn new(limit: usize) -> Budget {
        Budget {
            limit,
            work: Cell::new(0),
            turn: Default::default(),
            is_background: false,
            earlier: 0,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn begin_turn(&mut self) {
        (self.earlier, self.turn) = (self.total(), Default::default());
    }

    /// All that has ever been spent.
    pub fn total(&self) -> u64 {
        self.earlier + self.turn.iter().map(|it| it.get() as u64).sum::<u64>()
    }

    /// Returns false if the turn has no room left for work of this kind. Requests and background
    /// jobs each have an allowance of their own, so that neither can starve the other.
    pub fn begin_work(&mut self, is_background: bool) -> bool {
        (self.work, self.is_background) = (Cell::new(0), is_background);
        self.turn[usize::from(is_background)].get() < self.limit.max(TURN_MIN)
    }

    /// Charges for work that grows with what is stored.
    pub fn charge(&self, keys: usize) {
        self.work.set(self.work.get() + keys);
        debug_assert!(self.work.get() <= 2 * self.limit + OVERRUN, "work went on past its budget");
        self.charge_turn(keys);
    }

    /// Charges for work that the size of a request already bounds, and that cannot be cut short.
    pub fn charge_turn(&self, keys: usize) {
        let turn = &self.turn[usize::from(self.is_background)];
        turn.set(turn.get() + keys);
    }

    /// Lets the current piece of work spend this much again, for one more item of its request.
    pub fn refund(&self, keys: usize) {
        self.work.set(self.work.get().saturating_sub(keys));
    }

    pub fn is_spent(&self) -> bool {
        self.work.get() >= self.limit
    }

    pub fn is_half_spent(&self) -> bool {
        self.work.get() >= self.limit / 2
    }
}
