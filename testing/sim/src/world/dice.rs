//! The only source of chance.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

pub struct Dice(RefCell<fastrand::Rng>);

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice(RefCell::new(fastrand::Rng::with_seed(seed)))
    }

    pub fn any(&self) -> u64 {
        self.0.borrow_mut().u64(..)
    }

    pub fn below(&self, limit: u64) -> u64 {
        self.among(0..limit)
    }

    pub fn among(&self, range: Range<u64>) -> u64 {
        self.0.borrow_mut().u64(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.borrow_mut().f64() < probability
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize].clone()
    }

    pub fn weighted<T: Clone>(&self, choices: &[(T, u64)]) -> T {
        let mut draw = self.below(choices.iter().map(|(_, weight)| weight).sum());
        let chosen = choices.iter().find(|(_, weight)| {
            let hit = draw < *weight;
            draw = draw.wrapping_sub(*weight);
            hit
        });
        chosen.expect("the draw is below the sum").0.clone()
    }

    pub fn up_to(&self, most: Duration) -> Duration {
        Duration::from_nanos(self.below(most.as_nanos() as u64 + 1))
    }

    /// Each order of magnitude is as likely as any other: races hide at every scale.
    pub fn spread(&self, least: Duration, most: Duration) -> Duration {
        let doublings = (most.as_nanos() / least.as_nanos()).max(1).ilog2();
        let floor = least * (1 << self.below(u64::from(doublings) + 1));
        floor + self.up_to(floor.min(most.saturating_sub(floor)))
    }
}
