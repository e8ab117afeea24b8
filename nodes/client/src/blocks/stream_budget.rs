//! How much all the streams that share a cache may fetch ahead.
//!
//! Each gets the same part of one budget that it has of their recent reads. What any of them has fetched is then
//! read before the others have pushed it out of the cache. A stream that rests takes nothing from the others.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use baton_protocol::WINDOW;

pub(crate) const AHEAD_MAX: u64 = 16 * WINDOW;
/// Both what is fetched and what is read move to the front of the cache, so a half would be too much.
const CACHE_SHARE: u64 = 4;
/// A stream is judged by about so many of its own bytes, since the kernel reads for it in bursts.
const RECENT: u64 = 4 * WINDOW;
/// With no least part, a stream would take long to make up for a long rest.
const PARTS_MAX: u64 = 256;

pub(crate) struct StreamBudget {
    bytes: u64,
    /// By all streams, ever.
    read: AtomicU64,
}

/// What one stream has read lately, and what all have in that time.
#[derive(Default)]
pub(crate) struct Pace {
    own: u64,
    all: u64,
    /// The budget's count after its last read.
    last: Option<u64>,
}

impl StreamBudget {
    pub fn new(cache_bytes: usize) -> StreamBudget {
        StreamBudget { bytes: AHEAD_MAX.min(cache_bytes as u64 / CACHE_SHARE), read: 0.into() }
    }

    /// Counts a read, and returns how far ahead of it the stream may fetch.
    pub fn allow(&self, pace: &mut Pace, len: u64) -> u64 {
        let count = self.read.fetch_add(len, Relaxed) + len;
        let since = pace.last.replace(count).map_or(len, |last| count - last);
        pace.own += len;
        pace.all = (pace.all + since).min(pace.own.saturating_mul(PARTS_MAX));
        while pace.own > RECENT {
            (pace.own, pace.all) = (pace.own / 2, pace.all / 2);
        }
        self.bytes * pace.own / pace.all.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const M: u64 = 1 << 20;

    /// In each round, each stream reads so many MiB. Returns the most that each was allowed in the last.
    fn play(budget: &StreamBudget, paces: &mut [Pace], bursts: &[u64], rounds: u32) -> Vec<u64> {
        let mut round = || {
            let burst = |(pace, burst): (&mut Pace, &u64)| {
                (0..*burst).map(|_| budget.allow(pace, M)).max().unwrap_or(0)
            };
            Vec::from_iter(paces.iter_mut().zip(bursts).map(burst))
        };
        (0..rounds).map(|_| round()).last().unwrap()
    }

    #[test]
    fn streams_share_one_budget_by_their_pace_and_one_alone_has_it_all() {
        let budget = StreamBudget::new(256 << 20);
        let mut paces = [(); 128].map(|()| Pace::default());
        assert_eq!(play(&budget, &mut paces, &[1], 1), [64 * M]);
        for bursts in [&[4; 128][..], &[1; 20], &[4; 3], &[15, 1]] {
            let (allowed, all) =
                (play(&budget, &mut paces, bursts, 200), bursts.iter().sum::<u64>());
            for (allowed, burst) in allowed.into_iter().zip(bursts) {
                let due = 64 * M * burst / all;
                assert!((due * 3 / 4..=due * 3 / 2).contains(&allowed), "{allowed} of {bursts:?}");
            }
        }
        assert!(play(&budget, &mut paces[100..], &[1], 100)[0] > 56 * M);
    }
}
