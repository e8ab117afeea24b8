//! The client's real choice and hedging of routes, against simulated gateways and a simulated store.
//!
//! A simulated gateway keeps the contract of the real one: it gives a sign of life every 20 ms for
//! as long as its store answers, and answers a probe after a tiny read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use baton_client::routing::{Failure, Routes, route};
use baton_protocol::{Leases, Tick, WINDOW};
use baton_router::{Direction, RouteId, Router, Tier, Weight};
use baton_sim::world::{Machine, Pid, ms, now, secs, simulate, sleep, world};
use futures::FutureExt;
use futures::future::{BoxFuture, Either, join_all, select};
use parking_lot::Mutex;

const GATEWAYS: usize = 4;
const SERVERS: usize = 3;
const SEEDS: u64 = 40;
const HEARTBEAT: Duration = ms(20);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Health {
    Well,
    Killed,
    /// Frozen, or cut off from us or from the store. To a client these look the same.
    Silent,
    /// Everything that it sends is this late.
    Late(Duration),
}

/// The shortest and the longest time that the store takes.
#[derive(Clone, Copy, Debug)]
struct Latency {
    probes: (Duration, Duration),
    blocks: (Duration, Duration),
}

const QUICK: Latency = Latency { probes: (ms(1), ms(3)), blocks: (ms(1), ms(5)) };

struct Farm {
    client: Pid,
    router: Mutex<Router>,
    /// The gateways, and then the servers.
    routes: Vec<RouteId>,
    health: Mutex<BTreeMap<RouteId, Health>>,
    latency: Mutex<Latency>,
    /// How many requests for blocks have reached the store.
    store_load: Mutex<usize>,
    wires: Mutex<Wires>,
}

/// For the stories in which blocks have a size. Rates are in MB/s.
#[derive(Default)]
struct Wires {
    /// Of the client's own link, which the routes that are busy share.
    own: f64,
    thin: Option<(RouteId, f64)>,
    /// Each route carries one body at a time.
    busy: BTreeSet<RouteId>,
}

impl Wires {
    /// In bytes a second.
    fn rate_of(&self, route: RouteId) -> f64 {
        let limit = self.thin.filter(|(it, _)| *it == route).map_or(self.own, |(_, rate)| rate);
        1e6 * limit.min(self.own / self.busy.len() as f64)
    }
}

struct Outcome {
    /// The place in [`Farm::routes`] of the one that answered.
    by: usize,
    took: Duration,
}

impl Farm {
    fn new(client: usize) -> Arc<Farm> {
        let routes: Vec<_> = (0..GATEWAYS + SERVERS).map(|n| RouteId::of(&n.to_string())).collect();
        let tier = |number| if number < GATEWAYS { Tier::Gateway } else { Tier::Server };
        let mut router = Router::new(Leases::default());
        router.set_routes(routes.iter().enumerate().map(|(number, id)| (*id, tier(number))));
        Arc::new(Farm {
            client: Pid::start(Machine::Client(client), 0),
            router: Mutex::new(router),
            health: Mutex::new(routes.iter().map(|id| (*id, Health::Well)).collect()),
            latency: Mutex::new(QUICK),
            store_load: Mutex::new(0),
            wires: Mutex::default(),
            routes,
        })
    }

    fn afflict(&self, number: usize, health: Health) {
        self.health.lock().insert(self.routes[number], health);
    }

    /// One message between the client and a gateway.
    async fn travel(&self, route: RouteId) -> Result<(), Failure> {
        loop {
            let health = self.health.lock()[&route];
            match health {
                Health::Well => return sleep(Duration::from_micros(100)).map(Ok).await,
                Health::Late(delay) => return sleep(delay).map(Ok).await,
                Health::Killed => return Err(Failure::Unreachable("refused".into())),
                Health::Silent => sleep(ms(10)).await,
            }
        }
    }

    async fn ask_the_store(&self, which: fn(Latency) -> (Duration, Duration)) {
        let (least, most) = which(*self.latency.lock());
        let latency = world().dice.spread(least, most);
        sleep(latency).await;
    }

    async fn attempt(&self, route: RouteId) -> Result<RouteId, Failure> {
        let work = async {
            self.travel(route).await?;
            *self.store_load.lock() += 1;
            self.ask_the_store(|latency| latency.blocks).await;
            self.travel(route).await
        };
        let heartbeats = async {
            loop {
                sleep(HEARTBEAT).await;
                self.ask_the_store(|latency| latency.probes).await;
                self.travel(route).await?;
                self.router.lock().heard(self.now(), route);
            }
        };
        let (Either::Left((ended, _)) | Either::Right((ended, _))) =
            select(work.boxed(), heartbeats.boxed()).await;
        ended.inspect(|()| self.router.lock().heard(self.now(), route)).map(|()| route)
    }

    /// A whole block crosses the route's link, and the client hears of that with each heartbeat.
    async fn carry(&self, route: RouteId, direction: Direction) {
        struct Turn<'a>(&'a Mutex<Wires>, RouteId);
        impl Drop for Turn<'_> {
            fn drop(&mut self) {
                self.0.lock().busy.remove(&self.1);
            }
        }
        while !self.wires.lock().busy.insert(route) {
            sleep(ms(1)).await;
            self.router.lock().heard(self.now(), route);
        }
        let (_turn, mut left) = (Turn(&self.wires, route), WINDOW);
        while left > 0 {
            let rate = self.wires.lock().rate_of(route);
            let bytes = left.min((rate * HEARTBEAT.as_secs_f64()) as u64);
            let took = Duration::from_secs_f64(bytes as f64 / rate);
            sleep(took).await;
            left -= bytes;
            let mut router = self.router.lock();
            router.heard(self.now(), route);
            router.carried(self.now(), route, direction, bytes, took);
        }
    }

    /// Asks for so many blocks, one every `gap`, and returns when all have been answered.
    async fn read(self: &Arc<Farm>, blocks: u32, gap: Duration) -> Vec<Outcome> {
        self.ask(blocks, gap, Weight::Light, |route| self.attempt(route)).await
    }

    /// The same, with whole blocks that travel in this direction.
    async fn stream(self: &Arc<Farm>, blocks: u32, gap: Duration, way: Direction) -> Vec<Outcome> {
        let attempt = async |route| match way {
            Direction::Up => self.carry(route, way).then(|()| self.attempt(route)).await,
            Direction::Down => {
                self.attempt(route).then(|it| self.carry(route, way).map(|()| it)).await
            }
        };
        let weight = if way == Direction::Up { Weight::LargeUpload } else { Weight::Light };
        self.ask(blocks, gap, weight, &attempt).await
    }

    async fn ask<F: Future<Output = Result<RouteId, Failure>>>(
        self: &Arc<Farm>,
        blocks: u32,
        gap: Duration,
        weight: Weight,
        attempt: impl Fn(RouteId) -> F,
    ) -> Vec<Outcome> {
        let read = async |number: u32| {
            sleep(gap * number).await;
            let (began, key) = (now(), format!("data/{number}"));
            let by = route(self, &key, weight, &attempt).await.expect("a route works");
            Outcome {
                by: self.routes.iter().position(|it| *it == by).unwrap(),
                took: now() - began,
            }
        };
        join_all((0..blocks).map(read)).await
    }
}

impl Routes for Farm {
    fn router(&self) -> &Mutex<Router> {
        &self.router
    }

    fn now(&self) -> Tick {
        self.client.now().tick
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        sleep(duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.client.detach(task);
    }

    async fn probe(&self, route: RouteId) -> bool {
        self.ask_the_store(|latency| latency.probes).await;
        self.travel(route).await.is_ok()
    }
}

fn with_every_seed<F: Future<Output = ()> + 'static>(story: fn() -> F) {
    for seed in 0..SEEDS {
        let ending = simulate(seed, false, async move {
            world().limit_steps(5_000_000);
            story().await;
        });
        ending.result.unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    }
}

fn routes_of(outcomes: &[Outcome]) -> Vec<usize> {
    outcomes.iter().map(|outcome| outcome.by).collect()
}

#[test]
fn clients_agree_on_the_gateway_for_a_block_and_use_all_gateways_and_no_server() {
    with_every_seed(|| async {
        let ours = routes_of(&Farm::new(0).read(400, ms(1)).await);
        assert_eq!(ours, routes_of(&Farm::new(1).read(400, ms(1)).await));
        let shares = (0..GATEWAYS).map(|gateway| ours.iter().filter(|it| **it == gateway).count());
        assert!(shares.clone().all(|share| share > 70) && shares.sum::<usize>() == 400);
    });
}

#[test]
fn a_dead_frozen_or_slow_gateway_costs_no_request_more_than_100_ms_and_is_taken_back() {
    with_every_seed(|| async {
        let farm = Farm::new(0);
        let before = routes_of(&farm.read(1000, ms(1)).await);
        let victim = world().dice.below(GATEWAYS as u64) as usize;
        let late = Health::Late(world().dice.spread(ms(120), secs(2)));
        let health = world().dice.pick(&[Health::Killed, Health::Silent, late]);
        let strike = sleep(world().dice.up_to(ms(500))).map(|()| farm.afflict(victim, health));
        let (during, ()) = futures::join!(farm.read(1000, ms(4)), strike);
        for (outcome, usual) in during.iter().zip(&before) {
            assert!(outcome.took <= ms(100), "{health:?} cost {:?}", outcome.took);
            assert!(outcome.by < GATEWAYS && (outcome.by == *usual || *usual == victim));
        }
        println!("{health:?} cost {:?}", during.iter().map(|it| it.took).max().unwrap());
        let delayed = during.iter().filter(|outcome| outcome.took > ms(10)).count();
        assert!(delayed < 25, "{delayed} requests waited for a gateway that is {health:?}");

        farm.afflict(victim, Health::Well);
        farm.read(500, ms(10)).await;
        assert_eq!(routes_of(&farm.read(1000, ms(1)).await), before);
    });
}

#[test]
fn a_gateway_with_too_little_bandwidth_costs_no_request_more_than_100_ms_and_is_taken_back() {
    with_every_seed(|| async {
        let (farm, dice) = (Farm::new(0), &world().dice);
        let way = dice.pick(&[Direction::Up, Direction::Down]);
        farm.wires.lock().own = 1200.0;
        let before = routes_of(&farm.stream(200, ms(20), way).await);
        let (victim, rate) = (dice.below(GATEWAYS as u64) as usize, dice.among(1..50) as f64);
        farm.wires.lock().thin = Some((farm.routes[victim], rate));
        let during = farm.stream(1000, ms(20), way).await;
        for (outcome, usual) in during.iter().zip(&before) {
            assert!(outcome.by < GATEWAYS && (outcome.by == *usual || *usual == victim));
        }
        let (longest, hedges) =
            (during.iter().map(|it| it.took).max(), farm.router.lock().stats().hedges);
        println!("{rate} MB/s {way:?} cost {longest:?}, and {hedges} hedges");
        assert!(
            longest <= Some(ms(100)) && hedges < 25,
            "{rate} MB/s: {longest:?}, {hedges} hedges"
        );

        farm.wires.lock().thin = None;
        farm.stream(200, ms(100), way).await;
        assert_eq!(routes_of(&farm.stream(200, ms(20), way).await), before);
    });
}

#[test]
fn neither_the_clients_own_thin_link_nor_a_slow_store_is_blamed_on_a_gateways_bandwidth() {
    with_every_seed(|| async {
        let (farm, dice) = (Farm::new(0), &world().dice);
        let way = dice.pick(&[Direction::Up, Direction::Down]);
        let own = dice.pick(&[12.0, 120.0, 1200.0]);
        farm.wires.lock().own = own;
        *farm.latency.lock() = Latency { blocks: SLOW, ..QUICK };
        let gap = Duration::from_secs_f64(WINDOW as f64 / 1e6 / own);
        // A client that knows nothing of the other gateways yet gives each one try.
        farm.stream(20, gap, way).await;
        let hedges = || farm.router.lock().stats().hedges;
        let at_first = hedges();
        farm.stream(200, gap, way).await;
        assert!(at_first < GATEWAYS as u64 && hedges() == at_first, "{at_first}, {}", hedges());
    });
}

/// Checks how many of 2,000 requests reach the store twice, when every gateway finds it this slow.
fn asked_twice_at_most(extra_max: usize, latency: Latency) {
    const REQUESTS: usize = 2000;
    let extra = |seed| {
        let ending = simulate(seed, false, async move {
            let farm = Farm::new(0);
            *farm.latency.lock() = latency;
            farm.read(REQUESTS as u32, ms(2)).await;
            *farm.store_load.lock() - REQUESTS
        });
        ending.result.unwrap()
    };
    let worst = (0..SEEDS / 4).map(extra).max().unwrap();
    println!("{worst} more requests with {latency:?}");
    assert!(worst <= extra_max);
}

const SLOW: (Duration, Duration) = (ms(300), ms(600));

#[test]
fn a_store_that_is_slow_with_blocks_is_never_asked_twice() {
    asked_twice_at_most(0, Latency { blocks: SLOW, ..QUICK });
}

#[test]
fn a_store_that_is_slow_with_everything_is_never_asked_twice() {
    asked_twice_at_most(0, Latency { probes: SLOW, blocks: SLOW });
}

#[test]
fn a_store_that_stalls_is_never_asked_twice() {
    let stall = (secs(10), secs(11));
    asked_twice_at_most(0, Latency { probes: stall, blocks: stall });
}

#[test]
fn an_erratic_store_is_asked_twice_for_at_most_a_tenth_and_a_first_burst() {
    let erratic = (ms(1), secs(2));
    asked_twice_at_most(200 + 128, Latency { probes: erratic, blocks: erratic });
}

#[test]
fn every_request_is_answered_while_one_route_works_whatever_befalls_the_others() {
    with_every_seed(|| async {
        let farm = Farm::new(0);
        let spared = world().dice.below((GATEWAYS + SERVERS) as u64) as usize;
        let strikes = async {
            for _ in 0..30 {
                sleep(world().dice.up_to(ms(200))).await;
                let victim = world().dice.below((GATEWAYS + SERVERS) as u64) as usize;
                let healths = [Health::Well, Health::Killed, Health::Silent, Health::Silent];
                if victim != spared {
                    farm.afflict(victim, world().dice.pick(&healths));
                }
            }
        };
        let (outcomes, ()) = futures::join!(farm.read(500, ms(10)), strikes);
        let longest = outcomes.iter().map(|outcome| outcome.took).max().unwrap();
        let used = BTreeSet::from_iter(routes_of(&outcomes));
        assert!(longest < secs(10), "{longest:?}, by way of {used:?}");
    });
}
