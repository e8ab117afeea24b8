//! How fast a route's link carries the bodies of blocks.
//!
//! Only time on the wire is measured, from a body's first byte to its last. A gateway sends a body when
//! it has all of it, and takes one before it asks the store, so a slow store does not show here.

use std::time::Duration;

use baton_protocol::WINDOW;

/// A link crawls if it has not carried a whole block's worth in this time.
const CRAWL: Duration = Duration::from_millis(60);
/// No report counts for longer, so that one pause of either process is not taken for a thin link.
const REPORT_MAX: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Up,
    Down,
}

/// Rates are in bytes a second.
#[derive(Clone, Copy)]
pub enum Sample {
    Quick,
    Crawling(f64),
}

/// For one direction of one route.
#[derive(Default)]
pub struct Gauge {
    bytes: f64,
    took: Duration,
    last_rate: Option<f64>,
}

impl Gauge {
    /// Returns a sample when it has seen enough for one.
    pub fn add(&mut self, bytes: u64, took: Duration) -> Option<Sample> {
        self.bytes += bytes as f64 * REPORT_MAX.div_duration_f64(took).min(1.0);
        self.took += took.min(REPORT_MAX);
        let rate = self.bytes / self.took.as_secs_f64();
        let sample = match self.bytes >= WINDOW as f64 {
            true => Sample::Quick,
            false if self.took >= CRAWL => Sample::Crawling(rate),
            false => return None,
        };
        *self = Gauge { last_rate: Some(rate), ..Gauge::default() };
        Some(sample)
    }

    /// `None` if it has carried nothing yet.
    pub fn rate(&self) -> Option<f64> {
        let is_telling = self.took >= REPORT_MAX || self.last_rate.is_none() && self.bytes > 0.0;
        if is_telling { Some(self.bytes / self.took.as_secs_f64()) } else { self.last_rate }
    }
}
