//! Slows uploads as a pool fills, and stops them a reserve short of its end.
//!
//! Ceph takes seconds to notice that a daemon is full, and a daemon whose disk runs out before then
//! aborts. The figures that Ceph gives us are seconds old too. So uploads go no faster than would
//! fill the remaining room in [`HORIZON`]. A pool with a terabyte free allows 50 GB a second.
//!
//! That is the pace of all uploaders together. Once a pool is nearly full, each adds what it sends to
//! a **tally** in the pool, and waits for what the others have added as it does for its own.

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
/// With more room than this, nobody keeps the tally.
const TIGHT: u64 = 1 << 37;
/// The bytes that each mark in the tally stands for.
const MARK: u64 = 1 << 20;
/// A tally with more marks than this is begun again.
pub const TALLY_MAX: u64 = 1 << 20;
/// What others have sent while a process was idle for this long has had its time.
const IDLE: Duration = Duration::from_secs(1);

/// What an upload is to do about Ceph's figures.
#[derive(Debug, PartialEq)]
pub enum Figures {
    Good,
    /// It asks for new ones, and goes by the old.
    Ageing,
    /// It waits for new ones.
    Doubtful,
}

pub struct Pace {
    available: u64,
    learned: Option<Instant>,
    trusted_until: Instant,
    /// When the uploads admitted so far have had their time.
    busy_until: Instant,
    /// Bytes that have been sent and that the tally lacks.
    unmarked: u64,
    /// Our own marks that we have yet to see in the tally.
    unseen: u64,
    /// When the tally was last seen, and its length then.
    seen: Option<(Instant, u64)>,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        let (trusted_until, busy_until) = (now, now);
        let (learned, unmarked, unseen, seen) = Default::default();
        Pace { available: u64::MAX, learned, trusted_until, busy_until, unmarked, unseen, seen }
    }

    /// One caller at a time is told to ask Ceph, and then calls [`Pace::learn`].
    pub fn figures(&mut self, now: Instant, bytes: u64) -> Figures {
        if now < self.trusted_until {
            return Figures::Good;
        }
        self.trusted_until = now + TRUSTED_WHEN_CLOSE;
        let usable = if self.available < TIGHT { 2 * TRUSTED_WHEN_CLOSE } else { 2 * TRUSTED };
        match self.learned {
            Some(learned) if now < learned + usable && bytes <= self.available => Figures::Ageing,
            _ => Figures::Doubtful,
        }
    }

    pub fn learn(&mut self, now: Instant, available: u64) {
        (self.available, self.learned) = (available, Some(now));
        self.trusted_until = now + if available < CLOSE { TRUSTED_WHEN_CLOSE } else { TRUSTED };
    }

    /// Returns how long the upload must wait.
    pub fn admit(&mut self, now: Instant, bytes: u64) -> Result<Duration, StoreError> {
        if self.available < bytes {
            return Err(StoreError::Full);
        }
        if self.busy_until + IDLE < now {
            self.seen = None;
        }
        let start = self.busy_until.max(now);
        self.busy_until = start + self.time_for(bytes);
        Ok((start - now).saturating_sub(SLACK))
    }

    /// An upload begins. Returns whether there are marks to add.
    pub fn count(&mut self, bytes: u64) -> bool {
        self.unmarked += if self.available < TIGHT { bytes } else { 0 };
        self.unmarked >= MARK
    }

    /// How many marks to add to the tally now.
    pub fn take_marks(&mut self) -> u64 {
        let marks = self.unmarked / MARK;
        (self.unmarked, self.unseen) = (self.unmarked % MARK, self.unseen + marks);
        marks
    }

    /// The tally is so long, with our marks.
    pub fn tallied(&mut self, now: Instant, length: u64) {
        match self.seen {
            Some((then, before)) if before <= length => {
                let ours = self.unseen.min(length - before);
                self.unseen -= ours;
                let theirs = self.time_for((length - before - ours).min(TALLY_MAX) * MARK);
                self.busy_until = self.busy_until.max(then) + theirs.min(HORIZON);
            }
            // Two answers have changed places.
            Some((_, before)) if before - length < TALLY_MAX / 2 => return,
            _ => self.unseen = 0,
        }
        self.seen = Some((now, length));
    }

    fn time_for(&self, bytes: u64) -> Duration {
        let rate = RATE_MIN.max(self.available / HORIZON.as_secs());
        Duration::from_secs_f64(bytes as f64 / rate as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Usage;

    const CAPACITY: u64 = 2_500_000_000;
    const BLOCK: u64 = 4 << 20;

    /// How much so many processes upload before all of them are refused, or the disk has run out.
    fn uploaded_by(writers: usize, has_manager: bool) -> u64 {
        let (start, mut uploads) = (Instant::now(), Vec::new());
        let mut writers = Vec::from_iter((0..writers).map(|_| (start, Pace::new(start))));
        while let Some(next) = (0..writers.len()).min_by_key(|it| writers[*it].0) {
            let (now, pace) = &mut writers[next];
            if uploads.len() as u64 * BLOCK >= CAPACITY {
                break;
            }
            if !uploads.is_empty() {
                pace.tallied(*now, uploads.len() as u64 * BLOCK / MARK);
            }
            if has_manager && pace.figures(*now, BLOCK) != Figures::Good {
                let counted = uploads.iter().filter(|at| **at + Duration::from_secs(8) < *now);
                let free = CAPACITY.saturating_sub(counted.count() as u64 * BLOCK);
                pace.learn(*now, Usage::short_of_reserve(CAPACITY, free).available);
            }
            match pace.admit(*now, BLOCK) {
                Ok(wait) => {
                    *now += wait.max(Duration::from_millis(1));
                    pace.count(BLOCK);
                    pace.take_marks();
                    uploads.push(*now);
                }
                Err(_) => _ = writers.remove(next),
            }
        }
        uploads.len() as u64 * BLOCK
    }

    #[test]
    fn a_fast_writer_stops_within_the_reserve_although_the_figures_are_eight_seconds_old() {
        assert!((CAPACITY * 3 / 4 + 1..CAPACITY).contains(&uploaded_by(1, true)));
    }

    #[test]
    fn an_upload_waits_for_figures_only_if_the_old_ones_may_mislead() {
        let after = |seconds, available| {
            let (start, mut pace) = (Instant::now(), Pace::new(Instant::now()));
            assert_eq!(pace.figures(start + Duration::from_secs(1), BLOCK), Figures::Doubtful);
            pace.learn(start, available);
            pace.figures(start + Duration::from_secs_f64(seconds), BLOCK)
        };
        assert_eq!(after(0.5, CAPACITY), Figures::Good);
        assert_eq!([after(1.5, CAPACITY), after(30.0, TIGHT)], [Figures::Ageing, Figures::Ageing]);
        for doubted in [after(3.0, CAPACITY), after(1.5, BLOCK - 1), after(600.0, CLOSE)] {
            assert_eq!(doubted, Figures::Doubtful);
        }
    }

    #[test]
    fn so_do_several() {
        for writers in [2, 4, 16] {
            let uploaded = uploaded_by(writers, true);
            assert!((CAPACITY * 3 / 4 + 1..CAPACITY).contains(&uploaded), "{writers}: {uploaded}");
        }
    }

    #[test]
    fn so_does_one_on_a_cluster_without_a_manager() {
        baton_known_bugs::expect_failure("K47", "the disk has run out", || {
            assert!(uploaded_by(1, false) < CAPACITY, "the disk has run out");
        });
    }
}
