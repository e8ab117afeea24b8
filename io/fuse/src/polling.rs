//! Whether the thread on watch asks again for a request, or goes to sleep.
//!
//! A program that has had an answer usually makes its next call within microseconds, and to wake a sleeper for
//! it costs more than the request. But polling is waste if nothing comes, and does harm if the caller needs
//! our processor. So each failure doubles the number of chances that are passed up. See `journal/request-cost.md`.

use std::time::{Duration, Instant};

/// A few times the cost of a sleep and its end.
const POLL_FOR: Duration = Duration::from_micros(60);
const PASSED_UP_MAX: u32 = 256;

#[derive(Default)]
pub(crate) struct Polling {
    since: Option<Instant>,
    /// How many chances the next failure costs, and how many are still to be passed up.
    penalty: u32,
    to_pass_up: u32,
}

impl Polling {
    /// The queue is empty. Returns whether to ask again at once.
    pub fn goes_on(&mut self, now: Instant) -> bool {
        if self.to_pass_up > 0 {
            self.to_pass_up -= 1;
        } else if now - *self.since.get_or_insert(now) >= POLL_FOR {
            self.end(now);
        }
        self.since.is_some()
    }

    /// A request has come. If it is late, we have been without a processor.
    pub fn end(&mut self, now: Instant) {
        let Some(since) = self.since.take() else { return };
        if now - since < POLL_FOR {
            self.penalty /= 2;
        } else {
            self.to_pass_up = self.penalty / 2;
            self.penalty = (2 * self.penalty).clamp(1, 2 * PASSED_UP_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of so many requests, each `gap` after the last answer, for how many the thread polls.
    fn polled(polling: &mut Polling, requests: usize, gap: Duration) -> usize {
        let now = Instant::now();
        let mut polls = || (polling.goes_on(now), polling.end(now + gap)).0;
        (0..requests).filter(|_| polls()).count()
    }

    #[test]
    fn polling_all_but_stops_while_it_fails_and_comes_back_when_it_pays() {
        let mut polling = Polling::default();
        assert_eq!(polled(&mut polling, 100, POLL_FOR / 2), 100);
        assert!(polled(&mut polling, 10_000, 2 * POLL_FOR) < 60);
        assert!(polled(&mut polling, 1000, POLL_FOR / 2) > 700);
    }
}
