//! The time of day, as most of the servers have it.
//!
//! A server whose clock is far ahead would refuse every credential as expired, and one whose clock is
//! far behind would take those that have. So it goes by the others' clocks instead.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{ShardId, Tick, Timestamp};
use serde::{Deserialize, Serialize};

/// Clocks that differ by less than this many nanoseconds agree. No heartbeat is that late.
const TOLERANCE: u64 = 300_000_000_000;
const MEMORY: Duration = Duration::from_secs(2);

/// What a server tells the others of its own clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Clock {
    wall: Timestamp,
    /// It has kept to the time on which a majority last agreed.
    is_agreed: bool,
}

/// Each time is given as that server's time of day at our tick zero, so it does not age.
#[derive(Default)]
pub struct Clocks {
    heard: BTreeMap<ShardId, (Timestamp, Tick)>,
    /// What a majority last agreed on.
    agreed: Option<Timestamp>,
    overruling: Option<Timestamp>,
}

impl Clocks {
    pub fn show(&self, now: Tick, wall: Timestamp) -> Clock {
        Clock { wall, is_agreed: self.agreed.is_some_and(|it| agree(it, at_tick_zero(wall, now))) }
    }

    /// A server that has just started remembers no agreement, and takes another's word for it.
    pub fn hear(&mut self, now: Tick, from: ShardId, Clock { wall, is_agreed }: Clock) {
        self.heard.insert(from, (at_tick_zero(wall, now), now));
        self.agreed = self.agreed.or(is_agreed.then(|| at_tick_zero(wall, now)));
    }

    /// The time to go by, if it is not our own. While no majority agrees, the last verdict stands.
    /// Half of the servers are enough for a time on which a majority has agreed, so of two servers
    /// the one whose clock has jumped goes by the other.
    pub fn review(&mut self, now: Tick, own: Timestamp, servers: usize) -> Option<Timestamp> {
        self.heard.retain(|_, (_, at)| now - *at < MEMORY);
        let own = at_tick_zero(own, now);
        let all = || self.heard.values().map(|(wall, _)| *wall).chain([own]);
        let votes = |one: &Timestamp| 2 * all().filter(|it| agree(*one, *it)).count();
        // One that has been chosen is kept, so that the time does not jitter with the heartbeats.
        let mut candidates = [own].into_iter().chain(self.overruling).chain(all());
        let majority = candidates.find(|it| votes(it) > servers);
        self.agreed = majority.or(self.agreed);
        let verdict = majority.or(self.agreed.filter(|it| votes(it) == servers));
        self.overruling = verdict.or(self.overruling).filter(|it| !agree(*it, own));
        self.overruling
    }
}

fn agree(one: Timestamp, other: Timestamp) -> bool {
    one.0.abs_diff(other.0) < TOLERANCE
}

fn at_tick_zero(wall: Timestamp, now: Tick) -> Timestamp {
    Timestamp(wall.0.saturating_sub(now.0 as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(number: i64) -> Timestamp {
        Timestamp(number * 86_400_000_000_000)
    }

    fn unproven(number: i64) -> Clock {
        Clocks::default().show(Tick(0), day(number))
    }

    /// The last verdict of one of two servers, whose clocks show these days one after another.
    fn verdict_of_two(days: &[(i64, i64)]) -> Option<Timestamp> {
        let mut clocks = Clocks::default();
        days.iter().fold(None, |_, &(own, other)| {
            clocks.hear(Tick(0), ShardId(1), unproven(other));
            clocks.review(Tick(0), day(own), 2)
        })
    }

    #[test]
    fn of_two_servers_the_one_whose_clock_has_jumped_goes_by_the_other() {
        assert_eq!(verdict_of_two(&[(70, 70), (800, 70)]), Some(day(70)));
        assert_eq!(verdict_of_two(&[(70, 70), (70, 800)]), None);
        assert_eq!(verdict_of_two(&[(70, 70), (800, 70), (70, 70)]), None);
        // Both were wrong, and are set right one after the other.
        assert_eq!(verdict_of_two(&[(1, 1), (70, 1), (70, 70)]), None);
    }

    #[test]
    fn so_does_one_that_is_restarted_with_a_wrong_clock_unless_the_others_has_jumped_too() {
        let mut survivor = Clocks::default();
        survivor.hear(Tick(0), ShardId(0), unproven(70));
        survivor.review(Tick(0), day(70), 2);
        for (own, other, verdict) in
            [(800, 70, Some(day(70))), (1, 70, Some(day(70))), (70, 800, None)]
        {
            let mut restarted = Clocks::default();
            restarted.hear(Tick(0), ShardId(1), survivor.show(Tick(0), day(other)));
            assert_eq!(restarted.review(Tick(0), day(own), 2), verdict);
        }
    }

    /// Both have just started, and neither has anything to show that it is right.
    #[test]
    fn so_does_one_that_starts_with_a_wrong_clock() {
        baton_known_bugs::expect_failure("H9", "goes by its own", || {
            assert!(verdict_of_two(&[(800, 70)]).is_some(), "it goes by its own clock");
        });
    }

    #[test]
    fn only_a_majority_that_agrees_overrules_a_servers_clock() {
        let verdict = |own, others: &[i64], servers| {
            let mut clocks = Clocks::default();
            (1..)
                .zip(others)
                .for_each(|(from, it)| clocks.hear(Tick(0), ShardId(from), unproven(*it)));
            clocks.review(Tick(0), day(own), servers)
        };
        assert_eq!([verdict(800, &[70, 70], 3), verdict(1, &[70, 70], 3)], [Some(day(70)); 2]);
        assert_eq!([verdict(70, &[70, 800], 3), verdict(70, &[800, 900], 3)], [None; 2]);
        assert_eq!([verdict(70, &[800], 2), verdict(70, &[800, 800], 5)], [None; 2]);
    }
}
