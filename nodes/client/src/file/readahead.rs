//! How far to fetch ahead of a reader.

use std::ops::Range;

use baton_protocol::{WINDOW, block};

use crate::blocks::{AHEAD_MAX, Pace, SMALL_BLOCK, StreamBudget};

/// The kernel has two read-aheads under way, whose requests are served in any order.
const REORDERING: u64 = 8 << 20;

/// How a handle has been read so far.
#[derive(Default)]
pub(crate) struct ReadaheadState {
    next: u64,
    /// Bytes read in order, up to `next`.
    streak: u64,
    fetched_to: u64,
    passed_to: u64,
    pace: Pace,
    /// The last layout could not be cached.
    pub contended: bool,
    /// A read has waited for the store since the file's neighbours were last guessed.
    has_waited: bool,
}

impl ReadaheadState {
    /// What to fetch ahead of this read. It comes in large steps, which make large requests.
    pub fn ahead_of(&mut self, read: Range<u64>, budget: &StreamBudget) -> Option<Range<u64>> {
        if read.start.abs_diff(self.next) > self.streak.min(REORDERING) {
            let ReadaheadState { contended, has_waited, .. } = *self;
            *self = ReadaheadState { contended, has_waited, ..ReadaheadState::default() };
        }
        self.next = self.next.max(read.end);
        self.streak += read.end - read.start;
        // A lone tile is no reason to fetch more, but the first part of a file is.
        if read.start > 0 && self.streak == read.end - read.start {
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
        (due && self.streak >= block::STRIPE).then(|| {
            self.fetched_to = end;
            start..end
        })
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
