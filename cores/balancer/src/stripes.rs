//! Where the stripes of a [striped directory](baton_protocol::stripes) are.
//!
//! They are born beside their directory. Its shard [deals them out](Dealer) by itself at a crowd's first creates,
//! while they are nearly empty and a move is quick. Every client holds the map of all subtrees, so they
//! [go back](Returns) once they have long been idle.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{Id, NameHash, ShardId, Tick};

use crate::heat::Heat;
use crate::picture::owner;
use crate::{Move, Reason, Rules};

/// A stripe whose move was dropped is dealt again after this long.
const DEALING: Duration = Duration::from_secs(1);
const IDLE: Duration = Duration::from_secs(600);
/// Requests a second. A tool that looks now and then stays below it.
const IN_USE: f64 = 1.0;
/// Beyond so many stripes that are away, those that are idle go back sooner.
const AWAY_MAX: usize = 2048;
const BRIEFLY_IDLE: Duration = Duration::from_secs(20);

/// One for each shard.
#[derive(Default)]
pub struct Dealer {
    dealt: BTreeMap<Id, Tick>,
}

impl Dealer {
    /// Whether to deal out a directory in which there is a crowd.
    pub fn is_due(&mut self, now: Tick, dir: Id) -> bool {
        self.dealt.retain(|_, at| now - *at < DEALING);
        !self.dealt.contains_key(&dir) && self.dealt.insert(dir, now).is_none()
    }

    /// Gives each of these stripes of one directory another of the `servers`, which are those that run their own
    /// shards. The directories of one shot get the same servers, so a task needs the same link for all.
    pub fn deal(stripes: &[Id], from: ShardId, servers: &[ShardId], rules: &Rules) -> Vec<Move> {
        let Some(dir) = stripes.first().map(|it| it.unstriped()) else { return Vec::new() };
        let mut takers = Vec::from_iter(servers.iter().copied());
        takers.retain(|it| !rules.drained.contains(it));
        // Its own shard has every path through it.
        if takers.len() > dir.stripes().len() {
            takers.retain(|it| *it != from);
        }
        let first = NameHash::of(dir.birthplace().unwrap_or(dir).unstriped().as_bytes()).0;
        let place = |&stripe: &Id| {
            let to = takers[(first + stripe.serial()).checked_rem(takers.len() as u64)? as usize];
            let is_free = to != from && owner(&rules.pins, stripe).is_none();
            is_free.then_some(Move { dir: stripe, from, to, reason: Reason::Crowded })
        };
        stripes.iter().filter_map(place).collect()
    }
}

#[derive(Default)]
pub(crate) struct Returns {
    /// When each stripe that is away from its directory was last in use.
    used: BTreeMap<Id, Tick>,
}

impl Returns {
    /// The moves that would bring the idle ones back.
    pub fn due(
        &mut self,
        now: Tick,
        owners: &BTreeMap<Id, ShardId>,
        heat: &Heat,
        rules: &Rules,
    ) -> Vec<Move> {
        let last_used = |&stripe: &Id| {
            let known = self.used.get(&stripe).filter(|_| heat.under(stripe) < IN_USE);
            (stripe, known.copied().unwrap_or(now))
        };
        self.used = owners.keys().filter(|it| it.is_stripe()).map(last_used).collect();
        let idle = if self.used.len() > AWAY_MAX { BRIEFLY_IDLE } else { IDLE };
        let back = |(&dir, &used): (&Id, &Tick)| {
            let (from, to) = (owners[&dir], owner(owners, dir.unstriped())?);
            let is_free = owner(&rules.pins, dir).is_none() && !rules.drained.contains(&to);
            (now - used >= idle && from != to && is_free).then_some(Move {
                dir,
                from,
                to,
                reason: Reason::Idle,
            })
        };
        self.used.iter().filter_map(back).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use baton_protocol::Ino;

    use super::*;
    use crate::{Balancer, Report};

    fn stripes(ino: u64) -> Vec<Id> {
        Id::of_volume(1).striped_subdirectory(4, Ino(ino)).unwrap().stripes().collect()
    }

    fn takers(stripes: &[Id], servers: u16, rules: &Rules) -> Vec<u16> {
        let servers = Vec::from_iter((0..servers).map(ShardId));
        Dealer::deal(stripes, ShardId(0), &servers, rules).iter().map(|it| it.to.0).collect()
    }

    #[test]
    fn the_stripes_of_a_shot_go_to_the_same_few_servers_that_may_have_them() {
        let (frames, logs, mut rules) = (stripes(7), stripes(8), Rules::default());
        let different = |takers: Vec<u16>| BTreeSet::from_iter(takers);
        assert_eq!(takers(&frames, 24, &rules), takers(&logs, 24, &rules));
        assert_eq!(different(takers(&frames, 5, &rules)), [1, 2, 3, 4].into());
        assert_eq!(different(takers(&frames, 4, &rules)), [1, 2, 3].into());
        assert_eq!((takers(&frames, 1, &rules), takers(&frames, 0, &rules)), (vec![], vec![]));
        rules.drained = vec![ShardId(2)];
        assert_eq!(different(takers(&frames, 6, &rules)), [1, 3, 4, 5].into());
        rules.pins.insert(Id::of_volume(1), ShardId(0));
        assert_eq!(takers(&frames, 6, &rules), [0; 0]);
    }

    #[test]
    fn only_a_stripe_that_has_long_been_idle_goes_back() {
        let (mut balancer, frames) = (Balancer::default(), stripes(7));
        let first_wishes = (0..2 * IDLE.as_secs()).find_map(|second| {
            let (now, looks) = (Tick(0) + Duration::from_secs(second), f64::from(second % 60 == 0));
            for (shard, (dir, load)) in
                (0..).zip([(Id::ROOT, 0.0), (frames[0], 5.0), (frames[1], looks)])
            {
                let (shard, subtrees, loads) = (ShardId(shard), vec![dir], vec![(dir, load)]);
                balancer.hear(
                    now,
                    Report { shard, server: shard, subtrees, loads, ..Report::default() },
                );
            }
            Some((second, balancer.decide(now, &Rules::default()))).filter(|it| !it.1.is_empty())
        });
        let back = Move { dir: frames[1], from: ShardId(2), to: ShardId(0), reason: Reason::Idle };
        assert_eq!(first_wishes, Some((IDLE.as_secs(), vec![back])));
    }
}
