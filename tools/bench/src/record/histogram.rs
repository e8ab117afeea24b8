use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Durations to within 1%, rounded up. It is sparse, because a run keeps thousands of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// By the most microseconds that a bucket holds.
    buckets: BTreeMap<u64, u64>,
    longest: Duration,
}

impl Histogram {
    pub fn add(&mut self, duration: Duration) {
        let micros = duration.as_micros() as u64;
        let dropped_bits = (u64::BITS - micros.leading_zeros()).saturating_sub(8);
        *self.buckets.entry(micros | ((1 << dropped_bits) - 1)).or_default() += 1;
        self.longest = self.longest.max(duration);
    }

    pub fn merge(&mut self, other: &Histogram) {
        for (&bucket, count) in &other.buckets {
            *self.buckets.entry(bucket).or_default() += count;
        }
        self.longest = self.longest.max(other.longest);
    }

    pub fn count(&self) -> u64 {
        self.buckets.values().sum()
    }

    /// The milliseconds within which that share of the durations lie. Zero if there are none.
    pub fn ms(&self, share: f64) -> f64 {
        let wanted = (self.count() as f64 * share).ceil() as u64;
        let mut seen = 0;
        let bucket = self.buckets.iter().find(|&(_, count)| {
            seen += count;
            seen >= wanted
        });
        bucket.map_or(0.0, |(&micros, _)| (micros as f64 / 1e3).min(self.max_ms()))
    }

    pub fn max_ms(&self) -> f64 {
        self.longest.as_secs_f64() * 1e3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_halves_give_the_percentiles_of_the_whole() {
        let mut halves = [Histogram::default(), Histogram::default()];
        for ms in 1..=1000 {
            halves[usize::from(ms > 500)].add(Duration::from_millis(ms));
        }
        let [mut whole, upper] = halves;
        whole.merge(&upper);
        assert!((990.0..=999.9).contains(&whole.ms(0.99)));
        assert!((500.0..=505.0).contains(&whole.ms(0.5)));
        assert_eq!((whole.count(), whole.ms(1.0)), (1000, 1000.0));
    }
}
