//! Histograms of waits, small enough to send with every status and to add up across servers.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Two to each doubling, from 1 µs to about two minutes. The last takes whatever is longer.
const BUCKETS: usize = 55;

/// The longest wait that a bucket takes, in seconds.
fn bound(bucket: usize) -> f64 {
    1e-6 * (bucket as f64 / 2.0).exp2()
}

/// Any thread may record into it.
#[derive(Debug)]
pub struct Recorder {
    counts: [AtomicU64; BUCKETS],
    micros: AtomicU64,
}

impl Default for Recorder {
    fn default() -> Recorder {
        Recorder { counts: [const { AtomicU64::new(0) }; BUCKETS], micros: AtomicU64::new(0) }
    }
}

impl Recorder {
    pub fn record(&self, wait: Duration) {
        let micros = wait.as_micros().min(u32::MAX.into()) as u64;
        let bucket = (micros * micros).checked_next_power_of_two().map_or(u32::MAX, u64::ilog2);
        self.counts[(bucket as usize).min(BUCKETS - 1)].fetch_add(1, Relaxed);
        self.micros.fetch_add(micros, Relaxed);
    }

    pub fn read(&self) -> Latencies {
        Latencies {
            counts: self.counts.iter().map(|count| count.load(Relaxed)).collect(),
            total_s: self.micros.load(Relaxed) as f64 / 1e6,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    counts: Vec<u64>,
    pub total_s: f64,
}

impl Latencies {
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Each bucket's upper bound in seconds, and its own count.
    pub fn buckets(&self) -> impl Iterator<Item = (f64, u64)> {
        self.counts.iter().enumerate().map(|(bucket, count)| (bound(bucket), *count))
    }

    pub fn add(&mut self, other: &Latencies) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(count, more)| *count += more);
        self.total_s += other.total_s;
    }

    /// What was recorded after `earlier` was read; everything, if the recorder has restarted.
    pub fn since(&self, earlier: &Latencies) -> Latencies {
        let before = earlier.counts.iter().chain(std::iter::repeat(&0));
        let counts = self.counts.iter().zip(before).map(|(now, before)| now.checked_sub(*before));
        match counts.collect() {
            Some(counts) => Latencies { counts, total_s: self.total_s - earlier.total_s },
            None => self.clone(),
        }
    }

    /// In milliseconds, and right to within a bucket.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut rank = quantile * self.count() as f64;
        for (bound, count) in self.buckets().filter(|(_, count)| *count > 0) {
            if rank <= count as f64 {
                return Some(1e3 * bound * ((rank / count as f64 - 1.0) / 2.0).exp2());
            }
            rank -= count as f64;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_second_stands_out_from_a_quick_hour() {
        let recorder = Recorder::default();
        assert_eq!(recorder.read().quantile_ms(0.99), None);
        (0..10_000).for_each(|_| recorder.record(Duration::from_micros(100)));
        let hour = recorder.read();
        (0..10).for_each(|_| recorder.record(Duration::from_millis(300)));

        let near = |found: Option<f64>, truth: f64| (0.7..1.42).contains(&(found.unwrap() / truth));
        assert!(near(recorder.read().quantile_ms(0.99), 0.1));
        assert!(near(recorder.read().since(&hour).quantile_ms(0.5), 300.0));
        assert_eq!(hour.since(&recorder.read()), hour, "as after a restart");

        recorder.record(Duration::MAX);
        assert_eq!(recorder.read().count(), 10_011);
    }
}
