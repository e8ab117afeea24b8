//! Whether there is room for more than a read needs. This module does no I/O.
//!
//! Echoes tell of a queue only some round trips after it began, and meanwhile every reader in a crowd would
//! get a whole block. So the gateway predicts its queue from what it sends and a rate, and the echoes steer
//! that rate. They are also late when clients lack processors, which no lower rate cures. So the rate stays
//! above half of what the gateway has lately shown that it can send.

use std::time::Duration;

use baton_protocol::Tick;

use crate::queue::Delay;

/// In bytes a second. At this rate, nothing is held back.
const RATE_MAX: f64 = 4e9;
const RATE_MIN: f64 = 50e6;
/// With no queue, the rate grows by a factor of e in this time.
const GROWTH: Duration = Duration::from_millis(100);
/// With a long one, it falls so many times as fast.
const FALL: f64 = 4.0;
/// A longer gap between two reads may be a pause of the whole process, which says little of its rate.
const FALL_STEP_MAX: Duration = Duration::from_millis(5);
/// The rate is steered to a queue of half an idle round trip, or of this.
const TARGET_MIN: Duration = Duration::from_micros(300);
/// A client's extras may wait for one and a half of its round trips, within these bounds.
const PATIENCE_MIN: Duration = Duration::from_millis(1);
const PATIENCE_MAX: Duration = Duration::from_millis(20);
/// What has been sent is measured over this time, which is long beside any queue that extras make.
const SAMPLE: Duration = Duration::from_millis(500);
/// The best sample fades over about this time.
const MEMORY: Duration = Duration::from_secs(60);

pub struct Pace {
    rate: f64,
    steered: Tick,
    /// When all that has been sent would have left at that rate.
    drained: Tick,
    /// When the present sample began, and its bytes.
    sample: (Tick, u64),
    best_rate: f64,
}

impl Default for Pace {
    fn default() -> Pace {
        let (steered, drained, sample, best_rate) = Default::default();
        Pace { rate: RATE_MAX, steered, drained, sample, best_rate }
    }
}

impl Pace {
    /// Counts a read, and returns whether all of the bytes that it wants are sent, or only those that it needs.
    pub fn has_room(
        &mut self,
        now: Tick,
        delay: Delay,
        round_trip: Duration,
        (needed, wanted): (u32, u32),
    ) -> bool {
        let now = now.max(self.steered);
        self.steer(now, delay);
        let patience = (round_trip.saturating_mul(3) / 2).clamp(PATIENCE_MIN, PATIENCE_MAX);
        let predicted = self.drained.max(now) - now;
        // A guess gets only what the rest of the blocks that are being read leave.
        let is_in_turn = if needed == 0 { predicted.is_zero() } else { predicted <= patience };
        let has_room = is_in_turn && delay.queue <= patience;
        let sent = if has_room { wanted } else { needed };
        self.sample.1 += u64::from(sent);
        if self.rate < RATE_MAX {
            let takes = Duration::from_secs_f64(f64::from(sent) / self.rate);
            self.drained = now + (predicted + takes).min(2 * PATIENCE_MAX);
        }
        has_room
    }

    fn steer(&mut self, now: Tick, Delay { queue, idle }: Delay) {
        let (began, bytes) = self.sample;
        if now - began >= SAMPLE {
            let faded = self.best_rate * (-(now - began).div_duration_f64(MEMORY)).exp();
            self.best_rate = faded.max(bytes as f64 / (now - began).as_secs_f64());
            self.sample = (now, 0);
        }
        let passed = now - std::mem::replace(&mut self.steered, now);
        let error = (1.0 - queue.div_duration_f64(TARGET_MIN.max(idle / 2))).max(-FALL);
        let passed = if error < 0.0 { passed.min(FALL_STEP_MAX) } else { passed };
        let rate = self.rate * (error * passed.div_duration_f64(GROWTH)).exp();
        self.rate = rate.max(RATE_MIN).max(self.best_rate / 2.0).min(RATE_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const MB: u32 = 1_000_000;

    /// The MB of whole blocks that it sends in a second, if a read and a guess come every 100 µs.
    fn sent(pace: &mut Pace, second: u32, queue: Duration) -> (u32, u32) {
        let (delay, mut sent) = (Delay { queue, idle: 2 * MS }, (0, 0));
        for turn in 0..10_000 {
            let now = Tick(1) + 1000 * second * MS + turn * MS / 10;
            sent.1 += u32::from(pace.has_room(now, delay, 4 * MS, (0, MB)));
            sent.0 += u32::from(pace.has_room(now, delay, 4 * MS, (1, MB)));
        }
        sent
    }

    #[test]
    fn with_no_queue_nothing_is_held_back_and_with_a_long_one_all_is() {
        assert_eq!(sent(&mut Pace::default(), 0, Duration::ZERO), (10_000, 10_000));
        assert_eq!(sent(&mut Pace::default(), 0, 7 * MS), (0, 0));
    }

    #[test]
    fn late_echoes_stop_guesses_first_and_no_more_than_halve_what_has_been_sent() {
        let mut pace = Pace::default();
        for block in 0..800 {
            assert!(pace.has_room(Tick(1) + block * MS * 5 / 4, Delay::default(), MS, (1, MB)));
        }
        pace.rate = 800e6;
        sent(&mut pace, 1, 5 * MS);
        let (read, guessed) = sent(&mut pace, 2, 5 * MS);
        assert!((360..=400).contains(&read) && guessed == 0, "{read}, {guessed}");
        sent(&mut pace, 3, Duration::ZERO);
        assert_eq!(sent(&mut pace, 4, Duration::ZERO), (10_000, 10_000));
    }
}
