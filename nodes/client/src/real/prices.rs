//! What a round trip to a gateway and a byte from one have lately cost this process. This module does no I/O.
//!
//! A gateway knows when its own link is full. Only the client can know that its own is thin.

use std::collections::VecDeque;
use std::time::Duration;

use baton_net::blocks::Progress;
use baton_protocol::Tick;

/// Bytes that take less than this are never too dear, so that a busy processor does not pass for a thin link.
const CHEAP: Duration = Duration::from_millis(10);
/// A measurement counts for so long.
const MEMORY: Duration = Duration::from_secs(60);
/// A link is as quick as the best of its last so many rates.
const RATES: usize = 4;
/// Each rate is over at least so many bytes.
const RATE_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct Prices {
    /// The shortest wait for a part, and when that was.
    round_trip: Option<(Duration, Tick)>,
    arriving: Progress,
    /// In bytes a second, each with when it was measured.
    rates: VecDeque<(f64, Tick)>,
}

impl Prices {
    /// The queue that it is worth to save so many round trips.
    pub fn bid(&self, saves: u8) -> Duration {
        self.round_trip() * saves.into()
    }

    /// Zero while it is unknown, so that a new client takes no queue for granted.
    fn round_trip(&self) -> Duration {
        self.round_trip.map_or(Duration::ZERO, |(shortest, _)| shortest)
    }

    pub fn waited(&mut self, now: Tick, took: Duration) {
        self.round_trip = Some(match self.round_trip {
            Some((shortest, at)) if shortest < took && now - at < MEMORY => (shortest, at),
            // One long wait may be a queue's, so the price rises only in steps.
            Some((shortest, _)) => (took.min(shortest * 5 / 4), now),
            None => (took, now),
        });
    }

    pub fn received(&mut self, now: Tick, Progress { bytes, took }: Progress) {
        let sum = Progress { bytes: self.arriving.bytes + bytes, took: self.arriving.took + took };
        self.arriving = sum;
        if sum.bytes >= RATE_BYTES {
            self.rates.push_front((sum.bytes as f64 / sum.took.as_secs_f64(), now));
            self.rates.truncate(RATES);
            self.arriving = Progress::default();
        }
    }

    /// Whether bytes that are not needed yet would take less time than the round trips that they may save.
    pub fn are_worth_it(&self, now: Tick, bytes: u32, saves: u8) -> bool {
        let worth = CHEAP.max(self.bid(saves)).as_secs_f64();
        let is_slow = |(rate, at): &&(f64, Tick)| now - *at < MEMORY && rate * worth < bytes.into();
        self.rates.iter().filter(is_slow).count() < RATES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Its link carries 10 MB a second.
    fn on_a_thin_link(round_trip: Duration) -> Prices {
        let mut prices = Prices::default();
        assert!(prices.are_worth_it(Tick(1), 1 << 20, 8));
        [3, 1, 9].into_iter().for_each(|times| prices.waited(Tick(1), round_trip * times));
        (0..40).for_each(|_| prices.received(Tick(1), Progress { bytes: 50_000, took: 5 * MS }));
        prices
    }

    #[test]
    fn the_rest_of_a_block_is_worth_a_thin_link_only_if_that_is_long() {
        let near = on_a_thin_link(MS);
        assert!(!near.are_worth_it(Tick(1), 500_000, 8) && near.are_worth_it(Tick(1), 50_000, 8));
        assert!(on_a_thin_link(30 * MS).are_worth_it(Tick(1), 500_000, 8));
    }

    #[test]
    fn a_link_is_thin_only_until_it_shows_otherwise_or_that_is_long_ago() {
        let mut prices = on_a_thin_link(MS);
        assert!(prices.are_worth_it(Tick(1) + MEMORY, 500_000, 8));
        prices.received(Tick(1), Progress { bytes: 1 << 20, took: MS });
        assert!(prices.are_worth_it(Tick(1), 500_000, 8));
    }
}
