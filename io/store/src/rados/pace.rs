//! Slows uploads as a pool fills, and stops them a reserve short of its end.
//!
//! Ceph takes seconds to notice that a daemon is full, and a daemon whose disk runs out before then
//! aborts. The figures that Ceph gives us are seconds old too. So uploads go no faster than would
//! fill the remaining room in [`HORIZON`]. A pool with a terabyte free allows 50 GB a second.

use std::time::Duration;

use tokio::time::Instant;

use crate::StoreError;

/// A few times the age of Ceph's figures.
const HORIZON: Duration = Duration::from_secs(20);
/// In bytes a second. Without a floor the end would never be reached.
const RATE_MIN: u64 = 16 << 20;
/// Asking is a request to the monitors, so clients ask often only with less room than this.
const CLOSE: u64 = 1 << 40;
const TRUSTED_WHEN_CLOSE: Duration = Duration::from_secs(1);
const TRUSTED: Duration = Duration::from_secs(60);
/// A timer is too coarse for a shorter wait than this, which is left to add up.
const SLACK: Duration = Duration::from_millis(20);

pub struct Pace {
    available: u64,
    trusted_until: Instant,
    /// When the uploads admitted so far have had their time.
    busy_until: Instant,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        Pace { available: u64::MAX, trusted_until: now, busy_until: now }
    }

    /// Returns true to one caller, who is to ask Ceph and then call [`Pace::learn`].
    pub fn wants_figures(&mut self, now: Instant) -> bool {
        let is_due = now >= self.trusted_until;
        if is_due {
            self.trusted_until = now + TRUSTED_WHEN_CLOSE;
        }
        is_due
    }

    pub fn learn(&mut self, now: Instant, available: u64) {
        self.available = available;
        self.trusted_until = now + if available < CLOSE { TRUSTED_WHEN_CLOSE } else { TRUSTED };
    }

    /// Returns how long the upload must wait.
    pub fn admit(&mut self, now: Instant, bytes: u64) -> Result<Duration, StoreError> {
        if self.available < bytes {
            return Err(StoreError::Full);
        }
        let rate = RATE_MIN.max(self.available / HORIZON.as_secs());
        let start = self.busy_until.max(now);
        self.busy_until = start + Duration::from_secs_f64(bytes as f64 / rate as f64);
        Ok((start - now).saturating_sub(SLACK))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Usage;

    const CAPACITY: u64 = 2_500_000_000;
    const BLOCK: u64 = 4 << 20;

    /// How much so many processes upload before all of them are refused.
    fn uploaded_by(writers: usize) -> u64 {
        let (start, mut uploads) = (Instant::now(), Vec::new());
        let mut writers = Vec::from_iter((0..writers).map(|_| (start, Pace::new(start))));
        while let Some(next) = (0..writers.len()).min_by_key(|it| writers[*it].0) {
            let (now, pace) = &mut writers[next];
            if pace.wants_figures(*now) {
                let counted = uploads.iter().filter(|at| **at + Duration::from_secs(8) < *now);
                let free = CAPACITY.saturating_sub(counted.count() as u64 * BLOCK);
                pace.learn(*now, Usage::short_of_reserve(CAPACITY, free).available);
            }
            match pace.admit(*now, BLOCK) {
                Ok(wait) => {
                    *now += wait.max(Duration::from_millis(1));
                    uploads.push(*now);
                }
                Err(_) => _ = writers.remove(next),
            }
        }
        uploads.len() as u64 * BLOCK
    }

    #[test]
    fn a_fast_writer_stops_within_the_reserve_although_the_figures_are_eight_seconds_old() {
        assert!((CAPACITY * 3 / 4 + 1..CAPACITY).contains(&uploaded_by(1)));
    }

    #[test]
    fn so_do_several() {
        baton_known_bugs::expect_failure("K47", "the disk has run out", || {
            assert!(uploaded_by(4) < CAPACITY, "the disk has run out");
        });
    }
}
