//! When an operation on the store is so late that it is worth trying in another place.
//!
//! One frozen daemon stalls some objects and leaves the rest quick, while a store that is overloaded
//! slows them all, and is made worse by every second try. So lateness is measured against what
//! operations have lately taken, and hedges are paid for from a budget. One that wins costs nothing.

use std::time::Duration;

/// An operation is late once it has taken this many times the usual.
const LATE: u32 = 4;
/// Each operation earns one credit, and a hedge costs this many.
const COST: u32 = 20;

/// For one kind of operation.
pub struct Hedging {
    floor: Duration,
    usual: Duration,
    credits: u32,
    credits_max: u32,
}

impl Hedging {
    /// Nothing is late before `floor`, and no more than `burst` hedges can be made in vain at once.
    pub fn new(floor: Duration, burst: u32) -> Hedging {
        Hedging { floor, usual: floor / 2, credits: burst * COST, credits_max: burst * COST }
    }

    /// How long one attempt is left to itself.
    pub fn patience(&self) -> Duration {
        self.floor.max(self.usual * LATE)
    }

    /// Returns whether the budget allows a hedge, and if so takes its cost.
    pub fn spend(&mut self) -> bool {
        self.credits.checked_sub(COST).map(|left| self.credits = left).is_some()
    }

    /// An attempt has won after `took`. If it was a hedge, `repaid` is how many had been made.
    pub fn ended(&mut self, took: Duration, repaid: u32) {
        let weight = if took > self.usual { 2 } else { 8 };
        self.usual = (self.usual * (weight - 1) + took) / weight;
        self.credits = self.credits_max.min(self.credits + 1 + repaid * COST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOR: Duration = Duration::from_millis(100);

    #[test]
    fn nothing_is_late_in_a_queue_that_moves() {
        let mut hedging = Hedging::new(FLOOR, 1);
        for place in 1..100 {
            assert!(FLOOR * place < hedging.patience());
            hedging.ended(FLOOR * place, 0);
        }
    }

    #[test]
    fn hedges_that_lose_are_a_twentieth_at_most_and_those_that_win_are_free() {
        let hedges = |wins: bool| {
            let mut hedging = Hedging::new(FLOOR, 1);
            let hedges = (0..1000).filter(|_| {
                let is_hedged = hedging.spend();
                hedging.ended(FLOOR, (is_hedged && wins).into());
                is_hedged
            });
            hedges.count()
        };
        assert_eq!([false, true].map(hedges), [50, 1000]);
    }
}
