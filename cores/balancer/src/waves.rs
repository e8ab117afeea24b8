//! Tells a launch wave from a lasting change of the load.
//!
//! A wave is over before a move could help, and to move a directory that thousands are using pauses all of
//! them. So a sudden rise of a steady load is taken for a wave, until it has outlasted one.

use std::collections::VecDeque;
use std::time::Duration;

use baton_protocol::Tick;

/// The steady load is the median of so many seconds.
const SECONDS: usize = 21;
/// Below this the cluster was at rest, and what begins is its night.
const STEADY_MIN: f64 = crate::BUSY as f64 / 5.0;
const RISE: f64 = 1.5;
const WAVE: Duration = Duration::from_secs(12);

#[derive(Default)]
pub struct Waves {
    /// The whole cluster's requests in each of the last seconds.
    totals: VecDeque<f64>,
    risen_since: Option<Tick>,
}

impl Waves {
    /// Call it once a second. Returns whether there is a wave. A rise that moves have made room for is none.
    pub fn observe(&mut self, now: Tick, total: f64, follows_moves: bool) -> bool {
        self.totals.push_front(total);
        self.totals.resize(SECONDS, 0.0);
        let mut sorted = Vec::from(self.totals.clone());
        sorted.sort_by(f64::total_cmp);
        let steady = sorted[SECONDS / 2];
        let is_under_way = self.risen_since.is_some_and(|since| now - since < WAVE);
        if !is_under_way {
            let has_risen = steady >= STEADY_MIN && total > RISE * steady && !follows_moves;
            self.risen_since = has_risen.then(|| self.risen_since.unwrap_or(now));
        }
        self.risen_since.is_some_and(|since| now - since < WAVE)
    }
}
