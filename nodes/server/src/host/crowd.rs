//! Whether so many clients are talking that the shard's thread should rest between its slices.
//!
//! A thread that is woken for each packet spends more on waking, and on its witnesses, than on the requests.
//! One that **rests** for a moment finds a dozen. A few clients that make one request after another would
//! feel every rest, so it takes a crowd.

use std::time::Duration;

use baton_protocol::Tick;

const PERIOD: Duration = Duration::from_millis(20);
/// So many links that make requests in one period are a crowd, for that period and the next.
const LINKS: u32 = 64;
/// Slices begin no closer together than this, unless work is left over.
const PACE: Duration = Duration::from_micros(250);

#[derive(Default)]
pub struct Crowd {
    period_ends: Tick,
    links: u32,
    until: Tick,
}

impl Crowd {
    /// `counted_until` belongs to the link that has made a request.
    pub fn hear(&mut self, now: Tick, counted_until: &mut Tick) {
        if now >= self.period_ends {
            (self.period_ends, self.links) = (now + PERIOD, 0);
        }
        self.links += u32::from(std::mem::replace(counted_until, self.period_ends) <= now);
        if self.links >= LINKS {
            self.until = self.period_ends + PERIOD;
        }
    }

    /// How long to rest after a slice that `began` then.
    pub fn rest(&self, began: Tick, now: Tick) -> Duration {
        if now < self.until { (began + PACE) - now } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_busy_links_are_no_crowd_and_a_crowd_is_soon_forgotten() {
        let (mut crowd, now, mut busy) = (Crowd::default(), Tick(1), [Tick(0); 8]);
        (0..1000).for_each(|turn| crowd.hear(now, &mut busy[turn % 8]));
        assert_eq!(crowd.rest(now, now), Duration::ZERO);

        (0..LINKS).for_each(|_| crowd.hear(now, &mut Tick(0)));
        let later = now + 2 * PERIOD;
        assert_eq!([crowd.rest(now, now), crowd.rest(later, later)], [PACE, Duration::ZERO]);
    }
}
