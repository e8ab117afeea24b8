//! Whether a gateway has bandwidth to spare for what clients may not need.
//!
//! A guess or a hedge saves one client a wait, and a thousand clients' fill every link. No client can
//! see the others in time, so each answer says whether the gateway is **crowded**.

use baton_protocol::Tick;

/// In bytes a second: a tenth of a card of 10 Gbit/s.
const RATE: f64 = 125e6;
/// Enough for the guesses of a few cold mounts.
const BURST: u64 = 160 << 20;
/// So a gateway stays crowded for at most a second after the crowd has gone.
const BACKLOG_MAX: u64 = BURST + RATE as u64;

/// A leaky bucket.
#[derive(Default)]
pub struct Outflow {
    drained: Tick,
    backlog: u64,
}

impl Outflow {
    /// Counts a body that is being sent.
    pub fn is_crowded_with(&mut self, now: Tick, bytes: usize) -> bool {
        let passed = now.max(self.drained) - self.drained;
        self.drained = self.drained + passed;
        let left = self.backlog.saturating_sub((passed.as_secs_f64() * RATE) as u64);
        self.backlog = BACKLOG_MAX.min(left + bytes as u64);
        self.backlog > BURST
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_gateway_is_crowded_beyond_a_burst_and_until_a_second_after() {
        let (mut outflow, at) = (Outflow::default(), |ms| Tick(1) + Duration::from_millis(ms));
        assert_eq!((0..5000).filter(|_| !outflow.is_crowded_with(at(0), 1 << 20)).count(), 160);
        assert!(outflow.is_crowded_with(at(900), 0));
        assert!(!outflow.is_crowded_with(at(1100), 0));
        assert!((111..1000).all(|turn| !outflow.is_crowded_with(at(turn * 10), 1 << 20)));
    }
}
