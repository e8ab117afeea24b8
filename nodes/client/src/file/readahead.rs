//! How far to fetch ahead of a reader.

use std::ops::Range;

use baton_protocol::{WINDOW, block};

use crate::blocks::{AHEAD_MAX, Intent, Pace, SMALL_BLOCK, StreamBudget};

/// The kernel has two read-aheads under way, whose requests are served in any order.
const REORDERING: u64 = 8 << 20;
/// For one fault it asks for so much, in so many requests. That shows no stream yet.
const READ_AROUND: (u64, u64) = (4 << 20, 4);

/// How a handle has been read so far.
#[derive(Default)]
pub(crate) struct ReadaheadState {
    next: u64,
    /// Bytes read in order, up to `next`.
    streak: u64,
    /// In so many reads.
    reads: u64,
    fetched_to: u64,
    passed_to: u64,
    pace: Pace,
    /// The last layout could not be cached.
    pub contended: bool,
    /// A read has waited for the store since the file's neighbours were last guessed.
    has_waited: bool,
}

impl ReadaheadState {
    /// How to claim this read, and what to claim ahead of it.
    pub fn plan(
        &mut self,
        read: Range<u64>,
        budget: &StreamBudget,
    ) -> (Intent, Option<(Range<u64>, Intent)>) {
        let ahead = self.ahead_of(read, budget);
        (self.intent_up_to(self.next), ahead.map(|it| (it.clone(), self.intent_up_to(it.end))))
    }

    /// It comes in large steps, which make large requests.
    fn ahead_of(&mut self, read: Range<u64>, budget: &StreamBudget) -> Option<Range<u64>> {
        if read.start.abs_diff(self.next) > self.streak.min(REORDERING) {
            let ReadaheadState { contended, has_waited, .. } = *self;
            *self = ReadaheadState { contended, has_waited, ..ReadaheadState::default() };
        }
        self.next = self.next.max(read.end);
        self.streak += read.end - read.start;
        self.reads += 1;
        // A few tiles are no reason to fetch more, but the first stripe of a file is.
        let has_the_start = self.streak >= self.next.max(block::STRIPE);
        if !has_the_start && self.reads <= READ_AROUND.1 && self.streak <= READ_AROUND.0 {
            return None;
        }
        let limit = budget.allow(&mut self.pace, read.end - read.start);
        let window = self.streak.saturating_mul(4).min(limit);
        let (start, mut end) = (self.fetched_to.max(self.next), self.next + window);
        // A long stream keeps its window full, with one request for each block.
        if window >= 4 * WINDOW {
            end -= end % WINDOW;
        }
        let due = start + WINDOW.min(window / 2) <= end;
        due.then(|| {
            self.fetched_to = end;
            start..end
        })
    }

    /// A long stream waits for bandwidth and not for one answer, so others may pass all of its fetches.
    /// A short one is about to wait for what it fetches ahead.
    fn intent_up_to(&self, end: u64) -> Intent {
        let is_short = self.streak + (end - self.next) <= READ_AROUND.0;
        if is_short { Intent::Read } else { Intent::ReadAhead }
    }

    /// Whether the reader has waited, and has taken in order as much of the file as a guess would fetch of another.
    pub fn has_taken_whole(&mut self, waited: bool, size: u64) -> bool {
        self.has_waited |= waited;
        self.streak >= size.min(SMALL_BLOCK.into()) && std::mem::take(&mut self.has_waited)
    }

    /// What a long stream has left behind since this was last asked.
    pub fn passed(&mut self) -> Option<Range<u64>> {
        let end = self.next.saturating_sub(REORDERING) / WINDOW * WINDOW;
        let start = std::mem::replace(&mut self.passed_to, end);
        (self.streak > AHEAD_MAX && start < end).then_some(start..end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const K: u64 = 1024;

    #[test]
    fn a_stream_is_fetched_ahead_and_a_tile_is_not() {
        let (mut readahead, budget) = (ReadaheadState::default(), StreamBudget::new(256 << 20));
        assert_eq!(readahead.ahead_of(9000 * K..9128 * K, &budget), None);
        assert_eq!(readahead.ahead_of(0..128 * K, &budget), Some(128 * K..640 * K));
        assert_eq!(readahead.ahead_of(128 * K..256 * K, &budget), Some(640 * K..1280 * K));
        assert_eq!(readahead.ahead_of(5000 * K..5128 * K, &budget), None);
    }

    #[test]
    fn the_pages_around_a_fault_are_awaited_and_no_stream_but_more_of_them_are() {
        const M: u64 = K * K;
        let (mut readahead, budget) = (ReadaheadState::default(), StreamBudget::new(256 << 20));
        let mut read = |at| readahead.plan(at * M..(at + 1) * M, &budget);
        assert!((100..104).all(|at| read(at) == (Intent::Read, None)));
        assert!(read(104) == (Intent::ReadAhead, Some((105 * M..124 * M, Intent::ReadAhead))));
    }

    #[test]
    fn a_reader_of_short_pieces_soon_has_the_next_ones_fetched_as_if_it_waited() {
        let (mut readahead, budget) = (ReadaheadState::default(), StreamBudget::new(256 << 20));
        let mut read = |at: u64| readahead.plan(at * 4 * K..(at + 1) * 4 * K, &budget).1;
        assert!((0..4).all(|at| read(at).is_none()));
        assert!(read(4) == Some((20 * K..100 * K, Intent::Read)));
    }

    #[test]
    fn a_stream_whose_requests_come_out_of_order_is_fetched_and_passed_block_by_block() {
        const M: u64 = K * K;
        let budget = StreamBudget::new(256 << 20);
        let (mut readahead, mut steps, mut passed) = (ReadaheadState::default(), vec![], vec![]);
        for at in (0..400).map(|number| if number < 32 { number } else { number ^ 3 }) {
            steps.extend(readahead.ahead_of(at * M..(at + 1) * M, &budget).filter(|_| at >= 32));
            passed.extend(readahead.passed());
        }
        let blocks = |numbers: Range<u64>| numbers.map(|it| it * WINDOW..(it + 1) * WINDOW);
        assert_eq!(steps, Vec::from_iter(blocks(24..116)));
        assert_eq!(passed, Vec::from_iter(blocks(14..98)));
    }
}
