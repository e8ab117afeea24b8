//! Decides by which route a client's blocks travel, and when a request tries another.
//!
//! A route is a gateway, a server that acts as one, or the store itself. Every client ranks the
//! routes for a block in the same order (rendezvous hashing), so each block is cached by one
//! gateway, and the gateways' caches add up. A trip may be [steered](Router::steer) to one of the next in rank, if
//! the first has a queue or the block is hot.
//!
//! The hard part is to tell a route that has failed from a store that is slow for everybody, since
//! sending a request twice cures the first and worsens the second. A late answer is therefore never
//! a reason to send again. A gateway gives signs of life for as long as its store answers anything,
//! and a request is hedged only when its route has been silent *and* another route has just
//! answered a probe much sooner. A budget limits what mistakes can cost.
//!
//! A gateway with too little bandwidth is never silent. It is passed over when bodies cross its link far
//! more slowly than another gateway's, which says nothing of the store either.
//!
//! In a crowd every link is thin and now and then loses a packet, and second requests make both worse. So while
//! gateways say that they are crowded, a request is sent again only after a longer silence.

mod bandwidth;
mod hedging;
mod load;
mod spread;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::block::Hint;
use baton_protocol::{Leases, Tick};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use crate::bandwidth::Direction;
use crate::bandwidth::{Gauge, Sample};
pub use crate::hedging::Hedging;
pub use crate::load::{Load, NO_DETOUR, READ_COST, is_worth_a_detour};
use crate::spread::Spread;

/// A gateway that has been silent for this long is passed over. Probes go out after half of it.
const GATEWAY_PATIENCE: Duration = Duration::from_millis(80);
/// The same in a crowd. TCP sends a lost packet again after 200 ms.
const CROWDED_PATIENCE: Duration = Duration::from_millis(320);
/// For how long one gateway's word counts, for all of them.
const CROWD_MEMORY: Duration = Duration::from_millis(500);
/// A route must stay silent for this many round trips of another route's probe.
const MARGIN: u32 = 3;
/// A route that is being avoided is probed no more often than this.
const RECOVERY_GAP: Duration = Duration::from_secs(1);
/// A link is thin if it crawls, and another is this many times as fast. Links that share the client's own
/// thin one differ by less.
const THINNER: f64 = 8.0;
/// A probe cannot show that a link is still thin, and a request that does costs a hedge. So the time
/// for which it is avoided doubles from [`RECOVERY_GAP`] to this.
const THIN_GAP_MAX: Duration = Duration::from_secs(16);
/// The shortest pause between two looks at a request that waits for the outcome of a probe.
const LOOK: Duration = Duration::from_millis(5);
/// How many other routes a waiting request may probe. More would have every client connect to
/// every server whenever the store stalls.
const ALTERNATIVES_MAX: usize = 3;
/// How many routes may have one request at once.
const ATTEMPTS_MAX: usize = 3;
/// A trip ends when this many routes have said that the store failed.
const FAILURES_MAX: usize = 2;
/// The fault may still be theirs. So after one failure a trip takes the route that has gone longest
/// without any, and retries come to every route in turn. A failure counts for this long.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
/// Read-ahead may wait on its link behind so many bytes, before it blames its route for being overtaken.
const AHEAD_QUEUE: f64 = 128e6;
const SMALL_UPLOAD: usize = 1 << 20;
/// Each request earns one credit, and a hedge costs this many.
const HEDGE_COST: u32 = 10;
const CREDITS_MAX: u32 = 128 * HEDGE_COST;

/// The same on every client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RouteId(u64);

impl RouteId {
    pub fn of(address: &str) -> RouteId {
        RouteId(xxh3_64(address.as_bytes()))
    }
}

/// A later tier is used only when no route of an earlier one works.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Store,
    Gateway,
    Server,
}

/// How much work a request is for the store. A busy store answers light requests before heavy ones,
/// so a request that is overtaken by a lighter one has no reason to blame its route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weight {
    /// Anything but these.
    Light,
    /// Read-ahead or a guess. Other reads pass it on the link.
    Ahead,
    SmallUpload,
    LargeUpload,
}

impl Weight {
    pub fn of_upload(bytes: usize) -> Weight {
        if bytes <= SMALL_UPLOAD { Weight::SmallUpload } else { Weight::LargeUpload }
    }
}

/// What to do next for a [`Trip`]. After the first two, ask again at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Send the request by this route, and go on waiting for its earlier attempts too.
    Send(RouteId),
    /// Probe this route, and call [`Router::probed`] whatever becomes of the request.
    Probe(RouteId),
    /// Ask again at this time, or when an attempt fails.
    Wait(Tick),
    GiveUp,
}

/// How one attempt has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The trip is over.
    Answered,
    /// The route works, and says that the store refused or did not answer.
    StoreFailed,
    /// The route cannot be reached, or its connection broke.
    Unreachable,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub requests: u64,
    /// Requests that were sent by a second route while the first might still answer.
    pub hedges: u64,
}

/// One request, and the attempts that have been made for it.
pub struct Trip {
    block: u64,
    weight: Weight,
    /// The gateway that comes first for the sake of its load, whatever its rank.
    favourite: Option<RouteId>,
    /// Those that have not ended, oldest first, each with the time that it was sent.
    attempts: Vec<(RouteId, Tick)>,
    ended: Vec<RouteId>,
    store_failures: usize,
}

struct Route {
    tier: Tier,
    /// When it last showed that it works, and reaches the store.
    heard: Tick,
    /// For each [`Weight`], when the youngest request that it has answered, of those that are at
    /// least so heavy, was sent.
    answered_up_to: [Tick; 4],
    /// If it is being avoided, when it may next be probed.
    avoided: Option<Tick>,
    /// When it was last found silent or out of reach.
    missed: Tick,
    probing_since: Option<Tick>,
    /// When it last said that the store failed.
    failed: Option<Tick>,
    /// When the last probe that succeeded was sent, and its round trip.
    last_probe: Option<(Tick, Duration)>,
    /// For each [`Direction`].
    gauges: [Gauge; 2],
    thin: Option<Thin>,
}

/// The latest finding that a route's link is thin.
#[derive(Clone, Copy)]
struct Thin {
    direction: Direction,
    found: Tick,
    avoided_for: Duration,
}

/// One is shared by all the requests of a process.
pub struct Router {
    routes: BTreeMap<RouteId, Route>,
    read_lease: Duration,
    credits: u32,
    crowded_until: Tick,
    spread: Spread,
    stats: Stats,
}

impl Router {
    pub fn new(leases: Leases) -> Router {
        Router::with_seed(leases, 0)
    }

    /// Clients that have different seeds choose differently among a block's gateways.
    pub fn with_seed(leases: Leases, seed: u64) -> Router {
        let ((routes, crowded_until, stats), spread) = (Default::default(), Spread::new(seed));
        let (read_lease, credits) = (leases.read, CREDITS_MAX);
        Router { routes, read_lease, credits, crowded_until, spread, stats }
    }

    /// What is known of the routes that stay is kept.
    pub fn set_routes(&mut self, routes: impl IntoIterator<Item = (RouteId, Tier)>) {
        let mut before = std::mem::take(&mut self.routes);
        for (id, tier) in routes {
            let (heard, answered_up_to, avoided, probing_since, last_probe, gauges, thin) =
                Default::default();
            let new = Route {
                tier,
                heard,
                answered_up_to,
                avoided,
                probing_since,
                failed: None,
                missed: Tick(0),
                last_probe,
                gauges,
                thin,
            };
            self.routes.insert(id, Route { tier, ..before.remove(&id).unwrap_or(new) });
        }
        self.spread.keep_routes(|id| self.routes.contains_key(id));
    }

    pub fn stats(&self) -> Stats {
        self.stats
    }

    /// Begins a request for the block that has this key.
    pub fn begin(&mut self, key: &str, weight: Weight) -> Trip {
        self.stats.requests += 1;
        self.credits = CREDITS_MAX.min(self.credits + 1);
        let block = xxh3_64(key.as_bytes());
        let (attempts, ended) = Default::default();
        Trip { block, weight, favourite: None, attempts, ended, store_failures: 0 }
    }

    /// Lets a trip that has just begun go first to whichever of its block's gateways has room. A `detour`
    /// follows an answer that was only a hint.
    ///
    /// Returns what the request tells the gateway, for [`is_worth_a_detour`].
    pub fn steer(&self, now: Tick, trip: &mut Trip, is_detour: bool) -> u8 {
        // A cluster that has no gateways has its servers in their place.
        let tier = self.routes.values().map(|it| it.tier).filter(|it| *it != Tier::Store).min();
        let is_usable = |route: &Route| Some(route.tier) == tier && route.avoided.is_none();
        let usable = self.routes.iter().filter(|(_, route)| is_usable(route));
        let mut ranked = Vec::from_iter(usable.map(|(id, it)| (trip.rank(now, *id, it).2, *id)));
        ranked.sort_unstable();
        let width = self.spread.width(now, trip.block);
        let few = Vec::from_iter(ranked.iter().take(width.max(2).into()).map(|(_, id)| *id));
        // One client may have many readers of a block, and they must not all be sent on to one place.
        let draw = if is_detour { self.stats.requests } else { 0 };
        trip.favourite = self.spread.choose(now, trip.block, draw, &few).filter(|id| *id != few[0]);
        if is_detour || usize::from(width) >= ranked.len() { NO_DETOUR } else { width }
    }

    /// The route has said this in answer to a read of the block that has this key.
    pub fn hinted(&mut self, now: Tick, route: RouteId, key: &str, hint: Hint) {
        self.spread.heard(now, route, xxh3_64(key.as_bytes()), hint);
    }

    pub fn next(&mut self, now: Tick, trip: &mut Trip) -> Step {
        let step = match trip.attempts.last() {
            None => self.choose(now, trip),
            Some(&latest) => self.watch(now, trip, latest),
        };
        match step {
            Step::Send(route) => trip.attempts.push((route, now)),
            Step::Probe(route) => self.route(route).probing_since = Some(now),
            Step::Wait(until) => assert!(until > now, "a trip must not spin"),
            Step::GiveUp => {}
        }
        assert!(trip.attempts.len() <= ATTEMPTS_MAX);
        step
    }

    /// The route has given a sign of life.
    pub fn heard(&mut self, now: Tick, route: RouteId) {
        self.routes.entry(route).and_modify(|route| route.heard = now);
    }

    pub fn heard_of_a_crowd(&mut self, now: Tick) {
        self.crowded_until = now + CROWD_MEMORY;
    }

    /// Whether a gateway has lately said that it has no bandwidth to spare.
    pub fn is_crowded(&self, now: Tick) -> bool {
        now < self.crowded_until
    }

    /// The route's link has taken so long to carry these bytes of bodies.
    pub fn carried(
        &mut self,
        now: Tick,
        id: RouteId,
        direction: Direction,
        bytes: u64,
        took: Duration,
    ) {
        let Some(route) = self.routes.get_mut(&id) else { return };
        match route.gauges[direction as usize].add(bytes, took) {
            Some(Sample::Crawling(rate)) if self.has_a_faster_peer(id, direction, rate) => {
                let route = self.route(id);
                let avoided_for = match (route.thin, route.avoided) {
                    (None, _) => RECOVERY_GAP,
                    (Some(thin), None) => THIN_GAP_MAX.min(thin.avoided_for * 2),
                    (Some(thin), Some(_)) => thin.avoided_for,
                };
                route.thin = Some(Thin { direction, found: now, avoided_for });
                route.avoided = Some(now + avoided_for);
            }
            Some(_) => _ = self.route(id).thin.take_if(|thin| thin.direction == direction),
            None => {}
        }
    }

    /// While no other link has carried anything, one is worth a try.
    fn has_a_faster_peer(&self, id: RouteId, direction: Direction, rate: f64) -> bool {
        let rate_of = |route: &Route| route.gauges[direction as usize].rate();
        let others = || self.routes.iter().filter(|(other, _)| **other != id);
        let is_first = others().all(|(_, other)| rate_of(other).is_none());
        let mut peers = others().filter(|(other, _)| self.may_stand_in(**other, id));
        peers.any(|(_, peer)| is_first || rate_of(peer).is_some_and(|it| it >= rate * THINNER))
    }

    fn may_stand_in(&self, other: RouteId, id: RouteId) -> bool {
        let peer = &self.routes[&other];
        other != id && peer.avoided.is_none() && peer.tier == self.routes[&id].tier
    }

    pub fn ended(&mut self, now: Tick, trip: &mut Trip, id: RouteId, ending: Ending) {
        let at = trip.attempts.iter().position(|(route, _)| *route == id);
        let (_, sent) = trip.attempts.remove(at.expect("only an attempt that was made can end"));
        trip.ended.push(id);
        trip.store_failures += usize::from(ending == Ending::StoreFailed);
        let Some(route) = self.routes.get_mut(&id) else { return };
        match ending {
            Ending::Answered => {
                let no_heavier = &mut route.answered_up_to[..=trip.weight as usize];
                no_heavier.iter_mut().for_each(|up_to| *up_to = sent.max(*up_to));
            }
            Ending::StoreFailed => route.failed = Some(now),
            Ending::Unreachable => (route.avoided, route.missed) = (Some(now + RECOVERY_GAP), now),
        }
    }

    /// A probe has ended. It succeeds if the route reaches the store.
    pub fn probed(&mut self, now: Tick, id: RouteId, has_succeeded: bool) {
        // A route is taken back if it is about as quick as the others, however slow they are. Those that
        // have since lost the store set no standard.
        let trusted =
            self.routes.values().filter(|it| it.avoided.is_none() && it.failure(now).is_none());
        let usual = trusted.filter_map(|route| route.last_probe).max().map(|(_, took)| took);
        let prompt = (usual.unwrap_or(self.read_lease) * MARGIN).max(GATEWAY_PATIENCE / 2);
        let Some(route) = self.routes.get_mut(&id) else { return };
        let Some(sent) = route.probing_since.take() else { return };
        if has_succeeded {
            (route.heard, route.last_probe) = (now, Some((sent, now - sent)));
        } else {
            route.missed = route.missed.max(sent);
        }
        let is_well = match route.avoided {
            Some(_) => has_succeeded && now - sent <= prompt,
            // One probe may have met a frozen daemon. And the store itself is given up only for a
            // route that has done better, or every outage would send all blocks by the servers.
            None => has_succeeded || route.heard > sent || route.tier == Tier::Store,
        };
        let thin_until = route.thin.map(|it| it.found + it.avoided_for).filter(|it| now < *it);
        route.avoided = (!is_well).then_some(now + RECOVERY_GAP).max(thin_until);
    }

    /// For a trip that no route has at present.
    fn choose(&self, now: Tick, trip: &Trip) -> Step {
        let untried = || self.routes.iter().filter(|(id, _)| !trip.ended.contains(id));
        let best = untried().min_by_key(|(id, it)| trip.preference(now, **id, it));
        let Some((&id, best)) = best.filter(|_| trip.store_failures < FAILURES_MAX) else {
            return Step::GiveUp;
        };
        // A route that is being avoided is probed only when a request would have liked to use it.
        let missed = untried().find(|(other, route)| {
            route.avoided.is_some_and(|next_probe| next_probe <= now)
                && route.probing_since.is_none()
                && trip.rank(now, **other, route) <= trip.rank(now, id, best)
        });
        missed.map_or(Step::Send(id), |(missed, _)| Step::Probe(*missed))
    }

    /// For a trip whose latest attempt was sent by the route `id`, and has not ended.
    fn watch(&mut self, now: Tick, trip: &Trip, (id, sent): (RouteId, Tick)) -> Step {
        if let Some(other) = self.way_round_a_thin_link(now, trip, (id, sent)) {
            return self.hedge(other);
        }
        // The store gives no signs of life but its answers, so it is given longer.
        let store_patience = self.read_lease / 4;
        let route = self.routes.get(&id);
        let patience = match route {
            Some(Route { tier: Tier::Store, .. }) => store_patience,
            _ if self.is_crowded(sent) => CROWDED_PATIENCE,
            _ => GATEWAY_PATIENCE,
        };
        // A route that has lost one of the store's daemons answers some requests and not others.
        let is_overtaken =
            route.is_some_and(|it| it.has_overtaken(trip.weight, sent, store_patience));
        let heard = route.map_or(sent, |route| route.heard.max(sent));
        let since = if is_overtaken { sent } else { heard };
        if now - since < patience / 2 {
            // A link can be found thin while it gives signs of life, so a young trip looks more often.
            let is_young = (patience / 2..patience * 5 / 4).contains(&(now - sent));
            let quiet_at = since + patience / 2;
            return Step::Wait(if is_young { quiet_at.min(now + 2 * LOOK) } else { quiet_at });
        }
        if trip.store_failures > 0 && now - heard >= self.read_lease {
            return Step::GiveUp;
        }
        if !is_overtaken && route.is_some_and(|it| it.probing_since.is_none() && it.may_probe(now))
        {
            return Step::Probe(id);
        }

        let pause = LOOK.max((now - since) / 8).min(store_patience.max(LOOK));
        let mut wake = now + pause;
        if trip.attempts.len() == ATTEMPTS_MAX {
            return Step::Wait(wake);
        }
        for other in self.alternatives(now, trip) {
            let route = &self.routes[&other];
            let proven_at = route.last_probe.filter(|(probe_sent, _)| *probe_sent >= since);
            let proven_at = proven_at.map(|(probe_sent, took)| probe_sent + took * MARGIN);
            // The end of a probe wakes no trip, so its outcome must last until the next look.
            match (proven_at.filter(|at| now <= *at + patience + pause), route.probing_since) {
                (Some(at), _) if now < at.max(since + patience) => {
                    wake = wake.min(at.max(since + patience));
                    break;
                }
                (Some(_), _) => {
                    if !is_overtaken && let Some(silent) = self.routes.get_mut(&id) {
                        silent.avoided.get_or_insert(now + RECOVERY_GAP);
                        silent.missed = now;
                    }
                    // The budget must not keep a request on a dead route for ever.
                    if self.credits < HEDGE_COST && now - heard < self.read_lease {
                        break;
                    }
                    return self.hedge(other);
                }
                (None, None) if route.may_probe(now) => return Step::Probe(other),
                (None, Some(probe_sent)) if now - probe_sent < patience / 4 => break,
                // This alternative may have failed too, so look at the next.
                (None, _) => {}
            }
        }
        Step::Wait(wake)
    }

    /// An upload whose answer is all that crawls has reached the store, and is not sent again.
    fn way_round_a_thin_link(
        &self,
        now: Tick,
        trip: &Trip,
        (id, sent): (RouteId, Tick),
    ) -> Option<RouteId> {
        let thin = self.routes.get(&id)?.thin.filter(|_| !self.is_crowded(now))?;
        let is_held_up = sent <= thin.found
            && (thin.direction == Direction::Up
                || matches!(trip.weight, Weight::Light | Weight::Ahead));
        if !is_held_up || self.credits < HEDGE_COST || trip.attempts.len() == ATTEMPTS_MAX {
            return None;
        }
        let mut others = self.alternatives(now, trip).into_iter();
        others.find(|other| !trip.ended.contains(other) && self.may_stand_in(*other, id))
    }

    fn hedge(&mut self, route: RouteId) -> Step {
        self.credits = self.credits.saturating_sub(HEDGE_COST);
        self.stats.hedges += 1;
        Step::Send(route)
    }

    /// The best few of the routes that do not have the request at present.
    fn alternatives(&self, now: Tick, trip: &Trip) -> Vec<RouteId> {
        let is_trying = |id: &RouteId| trip.attempts.iter().any(|(route, _)| route == id);
        let mut ids: Vec<_> = self.routes.keys().copied().filter(|id| !is_trying(id)).collect();
        ids.sort_by_cached_key(|id| {
            let route = &self.routes[id];
            (trip.ended.contains(id), trip.preference(now, *id, route))
        });
        ids.truncate(ALTERNATIVES_MAX);
        ids
    }

    fn route(&mut self, id: RouteId) -> &mut Route {
        self.routes.get_mut(&id).expect("only known routes are probed")
    }
}

impl Route {
    /// Whether it has answered a request that was sent so much later than this one that something is amiss.
    fn has_overtaken(&self, weight: Weight, sent: Tick, patience: Duration) -> bool {
        if weight != Weight::Ahead {
            return self.answered_up_to[weight as usize] > sent + patience;
        }
        let rate = self.gauges[Direction::Down as usize].rate();
        let queue =
            rate.map_or(Duration::ZERO, |it| Duration::from_secs_f64(AHEAD_QUEUE / it.max(1e6)));
        self.has_overtaken(Weight::Light, sent, patience.max(queue))
    }

    fn failure(&self, now: Tick) -> Option<Tick> {
        self.failed.filter(|at| now - *at < FAILURE_MEMORY)
    }

    fn may_probe(&self, now: Tick) -> bool {
        self.avoided.is_none_or(|next_probe| next_probe <= now)
    }
}

impl Trip {
    /// The rank, but for the routes that are being avoided. A gateway that is only slow still comes before
    /// any server, whose link carries leases.
    fn preference(&self, now: Tick, id: RouteId, route: &Route) -> impl Ord + use<> {
        let ((failed, tier, hash), is_avoided) =
            (self.rank(now, id, route), route.avoided.is_some());
        let is_only_slow = tier == Tier::Gateway && route.heard > route.missed;
        (is_avoided && !is_only_slow, failed, tier, is_avoided, hash)
    }

    /// The lowest is the best.
    fn rank(&self, now: Tick, id: RouteId, route: &Route) -> (Option<Tick>, Tier, Reverse<u64>) {
        let failed = route.failure(now).filter(|_| self.store_failures > 0);
        let hash = match self.favourite == Some(id) {
            true => u64::MAX,
            false => xxh3_64_with_seed(&self.block.to_le_bytes(), id.0),
        };
        (failed, route.tier, Reverse(hash))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_leaves_a_frozen_route_however_late_another_begins_to_answer() {
        for late in [0, 300, 1000, 30_000].map(Duration::from_millis) {
            let mut router = Router::new(Leases::default());
            router.set_routes(["a", "b"].map(|it| (RouteId::of(it), Tier::Gateway)));
            let (mut now, mut trip) = (Tick(1), router.begin("data/a", Weight::Light));
            let Step::Send(frozen) = router.next(now, &mut trip) else { panic!("it is not sent") };
            let mut probe = None;
            loop {
                assert!(now < Tick(0) + late + Duration::from_secs(3), "after {late:?}");
                match router.next(now, &mut trip) {
                    Step::Probe(route) if route != frozen => probe = Some(route),
                    Step::Probe(_) => {}
                    Step::Wait(until) => {
                        if let Some(route) = probe.take() {
                            router.probed(now + LOOK / 2, route, now >= Tick(0) + late);
                        }
                        now = until;
                    }
                    Step::Send(_) => break,
                    Step::GiveUp => panic!("no route has failed"),
                }
            }
        }
    }

    #[test]
    fn in_a_crowd_a_request_waits_out_a_lost_packet_but_still_leaves_a_frozen_route() {
        let hedged_after = |is_crowded: bool| {
            let (mut router, mut now) = (Router::new(Leases::default()), Tick(1));
            router.set_routes(["a", "b"].map(|it| (RouteId::of(it), Tier::Gateway)));
            if is_crowded {
                router.heard_of_a_crowd(now);
            }
            let mut trip = router.begin("data/a", Weight::Light);
            let Step::Send(frozen) = router.next(now, &mut trip) else { panic!("it is not sent") };
            loop {
                match router.next(now, &mut trip) {
                    Step::Probe(route) if route != frozen => router.probed(now, route, true),
                    Step::Probe(_) => {}
                    Step::Wait(until) => now = until,
                    Step::Send(_) | Step::GiveUp => return now - Tick(1),
                }
            }
        };
        assert_eq!([false, true].map(hedged_after), [GATEWAY_PATIENCE, CROWDED_PATIENCE]);
    }

    #[test]
    fn an_upload_blames_its_route_when_another_overtakes_it_but_not_when_a_read_does() {
        let is_hedged = |overtaker| {
            let (store, mut router) = (RouteId::of("store"), Router::new(Leases::default()));
            router.set_routes([(store, Tier::Store), (RouteId::of("server"), Tier::Server)]);
            let mut upload = router.begin("data/a", Weight::LargeUpload);
            assert_eq!(router.next(Tick(1), &mut upload), Step::Send(store));
            let (mut now, mut later) = (Tick(1) + RECOVERY_GAP, router.begin("data/b", overtaker));
            assert_eq!(router.next(now, &mut later), Step::Send(store));
            router.ended(now, &mut later, store, Ending::Answered);
            while now < Tick(0) + Duration::from_secs(60) {
                router.heard(now, store);
                match router.next(now, &mut upload) {
                    Step::Probe(route) => router.probed(now, route, true),
                    Step::Wait(until) => now = until,
                    Step::Send(_) | Step::GiveUp => return true,
                }
            }
            false
        };
        let overtakers = [Weight::Light, Weight::SmallUpload, Weight::LargeUpload];
        assert_eq!(overtakers.map(is_hedged), [false, false, true]);
    }

    #[test]
    fn read_ahead_is_overtaken_only_once_its_link_has_had_time_to_carry_it() {
        let (id, mut router) = (RouteId::of("gateway"), Router::new(Leases::default()));
        router.set_routes([(id, Tier::Gateway)]);
        router.carried(Tick(1), id, Direction::Down, 640_000, Duration::from_millis(10));
        let mut answer_at = |seconds| {
            let (now, mut tile) =
                (Tick(1) + RECOVERY_GAP * seconds, router.begin("data/a", Weight::Light));
            assert_eq!(router.next(now, &mut tile), Step::Send(id));
            router.ended(now, &mut tile, id, Ending::Answered);
            [Weight::Light, Weight::Ahead]
                .map(|it| router.routes[&id].has_overtaken(it, Tick(1), RECOVERY_GAP / 2))
        };
        assert_eq!([answer_at(1), answer_at(3)], [[true, false], [true, true]]);
    }

    #[test]
    fn retries_reach_the_one_route_that_works_and_then_go_to_it_at_the_second_attempt() {
        let routes = Vec::from_iter((0..6).map(|number| RouteId::of(&number.to_string())));
        let (well, mut router, mut now) = (routes[5], Router::new(Leases::default()), Tick(1));
        let tier = |id| if id == well { Tier::Server } else { Tier::Gateway };
        router.set_routes(routes.iter().map(|&id| (id, tier(id))));
        let mut arrives = |key: &str| {
            let mut trip = router.begin(key, Weight::SmallUpload);
            while let Step::Send(route) = router.next(now, &mut trip) {
                if route == well {
                    return true;
                }
                now = now + LOOK;
                router.ended(now, &mut trip, route, Ending::StoreFailed);
            }
            false
        };
        assert!((0..routes.len()).any(|_| arrives("data/a")));
        assert!((0..100).all(|block| arrives(&format!("data/{block}"))));
    }

    #[test]
    fn a_slow_route_that_was_away_is_taken_back_once_the_quick_ones_have_lost_the_store() {
        let [slow, one, other] = ["slow", "one", "other"].map(RouteId::of);
        let (mut router, mut now) = (Router::new(Leases::default()), Tick(1));
        router.set_routes([(slow, Tier::Server), (one, Tier::Gateway), (other, Tier::Gateway)]);
        router.route(one).last_probe = Some((now, LOOK));
        router.route(slow).avoided = Some(now);
        let arrives = |_| {
            now = now + RECOVERY_GAP;
            let mut trip = router.begin("data/a", Weight::SmallUpload);
            loop {
                match router.next(now, &mut trip) {
                    Step::Send(route) if route == slow => return true,
                    Step::Send(route) => router.ended(now, &mut trip, route, Ending::StoreFailed),
                    Step::Probe(route) => router.probed(now + GATEWAY_PATIENCE, route, true),
                    Step::Wait(_) | Step::GiveUp => return false,
                }
            }
        };
        assert!((0..10).any(arrives));
    }

    #[test]
    fn a_gateway_that_is_only_slow_keeps_its_blocks_from_the_servers() {
        let [gateway, server] = ["gateway", "server"].map(RouteId::of);
        let (mut router, mut now) = (Router::new(Leases::default()), Tick(1));
        router.set_routes([(gateway, Tier::Gateway), (server, Tier::Server)]);
        let mut trip = router.begin("data/a", Weight::Light);
        loop {
            match router.next(now, &mut trip) {
                Step::Send(route) if route == server => break,
                Step::Probe(route) if route == server => router.probed(now, route, true),
                Step::Wait(until) => now = until,
                _ => {}
            }
        }
        let first_choice = |router: &mut Router| {
            let mut trip = router.begin("data/b", Weight::Light);
            router.next(now + LOOK, &mut trip)
        };
        assert_eq!(first_choice(&mut router), Step::Send(server));
        router.heard(now + LOOK, gateway);
        assert_eq!(first_choice(&mut router), Step::Send(gateway));
    }

    #[test]
    fn a_client_with_keys_goes_straight_back_to_the_store_after_an_outage() {
        let (store, mut router) = (RouteId::of("store"), Router::new(Leases::default()));
        let servers = (0..24).map(|number| (RouteId::of(&number.to_string()), Tier::Server));
        router.set_routes(servers.chain([(store, Tier::Store)]));
        let (mut now, mut trip, mut probes) =
            (Tick(1), router.begin("data/a", Weight::Light), Vec::new());
        assert_eq!(router.next(now, &mut trip), Step::Send(store));
        while now < Tick(0) + Duration::from_secs(3) {
            match router.next(now, &mut trip) {
                Step::Probe(route) => probes.push(route),
                Step::Wait(until) => now = until,
                step => panic!("{step:?}, although no route has done better"),
            }
        }
        assert_eq!(probes.len(), 1 + ALTERNATIVES_MAX);
        probes.into_iter().for_each(|route| router.probed(now, route, false));

        let mut trip = router.begin("data/b", Weight::Light);
        assert_eq!(router.next(now, &mut trip), Step::Send(store));
    }
}
