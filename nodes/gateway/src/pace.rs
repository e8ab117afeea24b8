//! Whether there is room for more than a read needs. This module does no I/O.
//!
//! Echoes tell of a queue only some round trips after it began, and meanwhile every reader in a crowd would
//! get a whole block. So the gateway predicts its queue from what it sends and a rate, and the echoes steer
//! that rate.
//!
//! Echoes are also late when the network or the clients are busy, which no lower rate cures. So the rate has
//! a floor well below what the gateway has lately sent, and the delay that remains there is taken for **noise**.

use std::time::Duration;

use baton_protocol::Tick;
use baton_router::READ_COST;

use crate::queue::Delay;

/// In bytes a second. At this rate, nothing is held back.
const RATE_MAX: f64 = 4e9;
const RATE_MIN: f64 = 50e6;
/// The least share of its best rate, unless it is full.
const FLOOR: f64 = 0.6;
/// With no queue, the rate grows by a factor of e in this time.
const GROWTH: Duration = Duration::from_millis(100);
/// With a long one, it falls so many times as fast.
const FALL: f64 = 12.0;
/// A longer gap between two reads may be a pause of the whole process, which says little of its rate.
const FALL_STEP_MAX: Duration = Duration::from_millis(5);
/// The rate is steered to a queue of half an idle round trip, or of this, beyond the noise.
const TARGET_MIN: Duration = Duration::from_micros(300);
/// A client's extras may wait for as long as it bids, within these bounds.
const PATIENCE_MIN: Duration = Duration::from_millis(1);
const PATIENCE_MAX: Duration = Duration::from_millis(20);
/// Noise is learnt in about this time, which is long beside a queue that is only draining.
const NOISE_LEARNT: Duration = Duration::from_millis(500);
const NOISE_FORGOTTEN: Duration = Duration::from_secs(30);
/// In idle round trips. A longer delay is a queue, even if the needed bytes alone make it.
const NOISE_MAX: u32 = 6;
/// A queue of so many times the target shows that the gateway is full, for this long.
const FULL: f64 = 6.0;
const FULL_MEMORY: Duration = Duration::from_secs(5);
/// While it is full, its rate is at most its best, times the idle round trip over this. Where round trips
/// are shorter, they cost less than waiting behind one whole block.
const DEAR_ROUND_TRIP: Duration = Duration::from_micros(400);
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
    noise: Duration,
    full_until: Tick,
}

impl Default for Pace {
    fn default() -> Pace {
        let (steered, drained, sample, best_rate, noise, full_until) = Default::default();
        Pace { rate: RATE_MAX, steered, drained, sample, best_rate, noise, full_until }
    }
}

impl Pace {
    /// Counts a read, and returns whether all of the bytes that it wants are sent, or only those that it needs.
    /// The `bid` is the wait that the others would save it.
    pub fn has_room(
        &mut self,
        now: Tick,
        delay: Delay,
        bid: Duration,
        (needed, wanted): (u32, u32),
    ) -> bool {
        let now = now.max(self.steered);
        self.steer(now, delay);
        let patience = bid.clamp(PATIENCE_MIN, PATIENCE_MAX);
        let predicted = self.drained.max(now) - now;
        // A guess gets only what the rest of the blocks that are being read leave.
        let is_in_turn = if needed == 0 { predicted.is_zero() } else { predicted <= patience };
        let has_room = is_in_turn && delay.queue <= patience + self.noise;
        let sent = READ_COST + if has_room { wanted } else { needed };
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
        let lateness = queue.div_duration_f64(TARGET_MIN.max(idle / 2) + self.noise);
        if lateness >= FULL {
            self.full_until = now + FULL_MEMORY;
        }
        let step = if lateness > 1.0 { passed.min(FALL_STEP_MAX) } else { passed };
        let rate = self.rate * ((1.0 - lateness).max(-FALL) * step.div_duration_f64(GROWTH)).exp();
        let floor = RATE_MIN.max(self.best_rate * FLOOR);
        let ceiling = match now < self.full_until {
            true => self.best_rate * idle.div_duration_f64(DEAR_ROUND_TRIP),
            false => RATE_MAX,
        };
        self.rate = rate.max(floor).min(ceiling).clamp(RATE_MIN, RATE_MAX);

        // Twice the delay leaves the rate room to grow again.
        let (noise, lifetime) = match rate <= floor * 1.2 {
            true => ((queue * 2).min(idle * NOISE_MAX), NOISE_LEARNT),
            false => (Duration::ZERO, NOISE_FORGOTTEN),
        };
        let kept = (-passed.div_duration_f64(lifetime)).exp();
        self.noise = self.noise.mul_f64(kept) + noise.mul_f64(1.0 - kept);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const MB: u32 = 1_000_000;

    /// Of a read and a guess of 1 MB that come every 100 µs, how many get it in one second.
    fn sent(pace: &mut Pace, second: u32, queue: Duration, idle: Duration) -> (u32, u32) {
        let (delay, mut sent) = (Delay { queue, idle }, (0, 0));
        for turn in 0..10_000 {
            let now = Tick(1) + 1000 * second * MS + turn * MS / 10;
            sent.1 += u32::from(pace.has_room(now, delay, 3 * idle, (0, MB)));
            sent.0 += u32::from(pace.has_room(now, delay, 3 * idle, (1, MB)));
        }
        sent
    }

    #[test]
    fn with_no_queue_nothing_is_held_back_and_with_a_long_one_all_is() {
        let mut pace = Pace::default();
        assert_eq!(sent(&mut pace, 0, Duration::ZERO, MS), (10_000, 10_000));
        assert!((1..60).all(|second| sent(&mut pace, second, 30 * MS, MS) == (0, 0)));
    }

    #[test]
    fn a_delay_that_no_rate_cures_soon_holds_nothing_back() {
        let mut pace = Pace::default();
        sent(&mut pace, 0, 4 * MS, MS);
        sent(&mut pace, 1, 4 * MS, MS);
        assert!(sent(&mut pace, 2, 4 * MS, MS).0 > 2000);
    }

    #[test]
    fn a_full_gateway_near_its_clients_sends_little_more_than_they_need_and_guesses_last() {
        let (mut pace, idle) = (Pace { best_rate: 4000e6, ..Pace::default() }, MS / 10);
        sent(&mut pace, 0, 10 * MS, idle);
        let (read, guessed) = sent(&mut pace, 1, Duration::ZERO, idle);
        // The first guess finds nothing ahead of it.
        assert!((100..1000).contains(&read) && guessed == 1, "{read}, {guessed}");
        assert_eq!(sent(&mut pace, 20, Duration::ZERO, idle), (10_000, 10_000));
    }
}
