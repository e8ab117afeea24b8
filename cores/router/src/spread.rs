//! Which of a block's gateways one client asks, given the [`Hint`]s that it has heard.
//!
//! A block has two gateways, and the second is asked only if the first has the longer queue. A hot block
//! has more, and they are equals. Each client has a bias of its own for each block and gateway. So the share
//! of clients that leave a gateway grows with its queue, and each stays where it is until that changes.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::Tick;
use baton_protocol::block::Hint;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::RouteId;

/// Queues are compared by their ratio, once this has been added to each. So short ones are all alike.
const QUEUE_MIN: Duration = Duration::from_millis(1);
/// What a gateway has said of its queue fades over about this time.
const QUEUE_MEMORY: Duration = Duration::from_secs(3);
/// A block that was hot in one task is as a rule hot in the next.
const HEAT_MEMORY: Duration = Duration::from_secs(30);
/// Beyond this all are forgotten, and the gateways soon name them again.
const HOT_BLOCKS_MAX: usize = 1024;

pub struct Spread {
    seed: u64,
    /// How many times each queue has doubled from [`QUEUE_MIN`], and when that was heard.
    queues: BTreeMap<RouteId, (f64, Tick)>,
    /// Among how many gateways each is spread, and until when.
    hot: BTreeMap<u64, (u8, Tick)>,
}

impl Spread {
    pub fn new(seed: u64) -> Spread {
        Spread { seed, queues: BTreeMap::new(), hot: BTreeMap::new() }
    }

    pub fn heard(&mut self, now: Tick, route: RouteId, block: u64, hint: Hint) {
        let queue = QUEUE_MIN + Duration::from_micros(hint.queue_micros.into());
        self.queues.insert(route, (queue.div_duration_f64(QUEUE_MIN).log2(), now));
        if hint.width > 1 {
            if self.hot.len() >= HOT_BLOCKS_MAX {
                self.hot.clear();
            }
            self.hot.insert(block, (hint.width, now + HEAT_MEMORY));
        }
    }

    pub fn keep_routes(&mut self, is_kept: impl Fn(&RouteId) -> bool) {
        self.queues.retain(|route, _| is_kept(route));
    }

    /// One, unless the block is hot.
    pub fn width(&self, now: Tick, block: u64) -> u8 {
        self.hot.get(&block).filter(|(_, until)| now < *until).map_or(1, |(width, _)| *width)
    }

    /// `ranked` are the block's gateways, the first first. Another `draw` gives other biases.
    pub fn choose(&self, now: Tick, block: u64, draw: u64, ranked: &[RouteId]) -> Option<RouteId> {
        let is_hot = self.width(now, block) > 1;
        let cost = |route: &RouteId| {
            let queue = self.queues.get(route).map_or(0.0, |&(doublings, at)| {
                doublings * (-(now.max(at) - at).div_duration_f64(QUEUE_MEMORY)).exp()
            });
            let bias = xxh3_64_with_seed(&(block ^ route.0).to_le_bytes(), self.seed ^ draw);
            let is_second = !is_hot && *route != ranked[0];
            queue + bias as f64 / u64::MAX as f64 + f64::from(u8::from(is_second))
        };
        let costs = ranked.iter().map(|route| (cost(route), *route));
        costs.min_by(|one, other| one.0.total_cmp(&other.0)).map(|(_, route)| route)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use baton_protocol::Leases;

    use super::*;
    use crate::{NO_DETOUR, Router, Step, Tier, Weight};

    fn router(seed: u64, tier: Tier) -> Router {
        let mut router = Router::with_seed(Leases::default(), seed);
        router.set_routes((0..12).map(|number| (RouteId::of(&number.to_string()), tier)));
        router
    }

    fn asked(router: &mut Router, now: Tick, is_detour: bool) -> (RouteId, u8) {
        let mut trip = router.begin("data/a", Weight::Light);
        let width = router.steer(now, &mut trip, is_detour);
        let Step::Send(route) = router.next(now, &mut trip) else { panic!("it is not sent") };
        (route, width)
    }

    #[test]
    fn the_longer_a_queue_the_more_clients_leave_for_the_second_gateway_and_all_come_back() {
        let (first, _) = asked(&mut router(0, Tier::Gateway), Tick(1), false);
        let left = |queue_micros, now| {
            let asked = (0..1000).map(|seed| {
                let mut router = router(seed, Tier::Gateway);
                router.hinted(Tick(1), first, "data/b", Hint { queue_micros, width: 1 });
                asked(&mut router, now, false).0
            });
            let others = Vec::from_iter(asked.filter(|route| *route != first));
            assert!(BTreeSet::from_iter(&others).len() <= 1);
            others.len()
        };
        assert_eq!([0, 3000].map(|queue| left(queue, Tick(1))), [0, 1000]);
        assert!((450..550).contains(&left(1000, Tick(1))));
        assert_eq!(left(u32::MAX, Tick(1) + 10 * QUEUE_MEMORY), 0);
    }

    #[test]
    fn clients_share_out_a_hot_blocks_gateways_and_each_stays_with_its_own() {
        for tier in [Tier::Gateway, Tier::Server] {
            let asked = (0..100).map(|seed| {
                let mut router = router(seed, tier);
                let (first, _) = asked(&mut router, Tick(1), false);
                router.hinted(Tick(1), first, "data/a", Hint { queue_micros: 0, width: 5 });
                let own = asked(&mut router, Tick(1), false);
                assert!((0..16).all(|_| asked(&mut router, Tick(1), false) == (own.0, 5)));
                assert_eq!(asked(&mut router, Tick(1), true).1, NO_DETOUR);
                assert_eq!(asked(&mut router, Tick(1) + HEAT_MEMORY, false), (first, 1));
                own.0
            });
            assert_eq!(BTreeSet::from_iter(asked).len(), 5);
        }
    }

    #[test]
    fn no_hint_sends_a_read_to_a_server_or_away_from_the_store() {
        let [store, gateway, server] = ["store", "gateway", "server"].map(RouteId::of);
        let all = [(store, Tier::Store), (gateway, Tier::Gateway), (server, Tier::Server)];
        for routes in [&all[..], &all[1..]] {
            let mut router = Router::new(Leases::default());
            router.set_routes(routes.iter().copied());
            router.hinted(Tick(1), gateway, "data/a", Hint { queue_micros: u32::MAX, width: 255 });
            assert_eq!(asked(&mut router, Tick(1), false), (routes[0].0, NO_DETOUR));
        }
    }
}
