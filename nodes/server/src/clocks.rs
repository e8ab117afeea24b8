//! The time of day, as most of the servers have it.
//!
//! A server whose clock is far ahead would refuse every credential as expired, and one whose clock is
//! far behind would take those that have. So it goes by the others' clocks instead.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{ShardId, Tick, Timestamp};

/// Clocks that differ by less than this many nanoseconds agree. No heartbeat is that late.
const TOLERANCE: u64 = 300_000_000_000;
const MEMORY: Duration = Duration::from_secs(2);

/// Each time is given as that server's time of day at our tick zero, so it does not age.
#[derive(Default)]
pub struct Clocks {
    heard: BTreeMap<ShardId, (Timestamp, Tick)>,
    overruling: Option<Timestamp>,
}

impl Clocks {
    pub fn hear(&mut self, now: Tick, from: ShardId, wall: Timestamp) {
        self.heard.insert(from, (at_tick_zero(wall, now), now));
    }

    /// The time to go by, if it is not our own. While no majority agrees, the last verdict stands.
    pub fn review(&mut self, now: Tick, own: Timestamp, servers: usize) -> Option<Timestamp> {
        self.heard.retain(|_, (_, at)| now - *at < MEMORY);
        let own = at_tick_zero(own, now);
        let all = || self.heard.values().map(|(wall, _)| *wall).chain([own]);
        let agree = |one: Timestamp, other: Timestamp| one.0.abs_diff(other.0) < TOLERANCE;
        let has_majority =
            |one: &Timestamp| 2 * all().filter(|it| agree(*one, *it)).count() > servers;
        // One that has been chosen is kept, so that the time does not jitter with the heartbeats.
        if let Some(agreed) =
            [own].into_iter().chain(self.overruling).chain(all()).find(has_majority)
        {
            self.overruling = Some(agreed);
        }
        self.overruling.take_if(|agreed| agree(*agreed, own));
        self.overruling
    }
}

fn at_tick_zero(wall: Timestamp, now: Tick) -> Timestamp {
    Timestamp(wall.0.saturating_sub(now.0 as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_that_agrees_overrules_a_servers_clock() {
        let day = |number: i64| Timestamp(number * 86_400_000_000_000);
        let verdict = |own, others: &[i64], servers| {
            let mut clocks = Clocks::default();
            (1..).zip(others).for_each(|(from, it)| clocks.hear(Tick(0), ShardId(from), day(*it)));
            clocks.review(Tick(0), day(own), servers)
        };
        assert_eq!([verdict(800, &[70, 70], 3), verdict(1, &[70, 70], 3)], [Some(day(70)); 2]);
        assert_eq!([verdict(70, &[70, 800], 3), verdict(70, &[800, 900], 3)], [None; 2]);
        assert_eq!([verdict(70, &[800], 2), verdict(70, &[800, 800], 5)], [None; 2]);
    }
}
