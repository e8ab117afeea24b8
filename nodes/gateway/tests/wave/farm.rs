//! A model of a farm in a launch wave, around the real [`Router`], [`Load`], [`Queue`] and [`Pace`].
//!
//! Each gateway's link is one queue. A task makes one read after another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use baton_gateway::pace::Pace;
use baton_gateway::queue::{Queue, Sounding};
use baton_net::blocks::ECHO_AFTER;
use baton_protocol::block::Hint;
use baton_protocol::{Leases, Tick};
use baton_router::{Load, NO_DETOUR, RouteId, Router, Step, Tier, Weight, is_worth_a_detour};
use fastrand::Rng;

const FETCH: Duration = Duration::from_millis(10);
const THINK: Duration = Duration::from_millis(50);
/// What any answer costs a gateway, in bytes.
const OVERHEAD: u32 = 27 << 10;
const TASKS_OF_A_SHOT: usize = 2000;
/// How many whole blocks a client keeps.
const CACHED: usize = 24;

/// What a task of `baton bench night` reads.
pub const RENDER: &[Files] = &[
    Files { name: "scene", are_shared: false, among: 16, read: 4, parts: 1, kib: (64, 64) },
    Files { name: "cache", are_shared: false, among: 8, read: 3, parts: 16, kib: (4, 768) },
    Files { name: "texture", are_shared: true, among: 128, read: 13, parts: 4, kib: (16, 512) },
];

/// Files of one kind, each of which is one block. They are popular by Zipf's law.
pub struct Files {
    pub name: &'static str,
    /// Otherwise each shot has its own.
    pub are_shared: bool,
    pub among: u32,
    /// How many of them a task reads, and how many parts of each.
    pub read: u32,
    pub parts: u32,
    /// Of a part, and of the whole.
    pub kib: (u32, u32),
}

#[derive(Clone)]
pub struct Night {
    pub task: &'static [Files],
    pub clients: usize,
    /// Otherwise they ask each block's first gateway.
    pub clients_heed_hints: bool,
    /// Each gateway's, in MB a second.
    pub speeds: Vec<f64>,
    /// How often a quarter of the gateways trade their speeds.
    pub trades: Duration,
    pub round_trip: Duration,
    /// The median of what the network and the clients add to it. That varies by moment, gateway and read.
    pub jitter: Duration,
    /// Tasks a second, and for how long. The last phase is the one that is measured.
    pub phases: Vec<(f64, Duration)>,
    pub seed: u64,
}

#[derive(Default)]
pub struct Outcome {
    /// What each task has waited for its reads, the shortest first.
    waits: Vec<Duration>,
    /// By gateway.
    pub bytes: Vec<u64>,
    pub reads: usize,
    pub detours: usize,
    /// By block, which gateways have fetched it, and when they had it.
    fetched: BTreeMap<Block, BTreeMap<usize, Tick>>,
}

/// Its kind, its shot and its rank in popularity.
type Block = (&'static str, usize, u32);

#[derive(Clone, Copy)]
struct Read {
    block: Block,
    needed: u32,
    whole: u32,
    /// How many more reads the whole block saves.
    saves: u32,
    pause: Duration,
}

struct Task {
    client: usize,
    reads: VecDeque<Read>,
    answer: Option<Answer>,
    is_on_a_detour: bool,
    waited: Duration,
    is_measured: bool,
}

struct Answer {
    gateway: usize,
    sent: u32,
    hint: Hint,
}

struct Gateway {
    id: RouteId,
    /// When its link has sent all that it has.
    free: Tick,
    /// By when each arrives, and by which link.
    echoes: BTreeMap<(Tick, u64), Sounding>,
    queue: Queue,
    pace: Pace,
    load: Load<Block>,
}

struct Client {
    router: Router,
    cached: VecDeque<Block>,
}

struct Farm {
    night: Night,
    random: Rng,
    gateways: Vec<Gateway>,
    clients: Vec<Client>,
    outcome: Outcome,
}

/// About log-normal: the median is 1, one in ten is above 3.6, and one in a hundred above 10.
fn unsteady(random: &mut Rng) -> f64 {
    ((0..12).map(|_| random.f64()).sum::<f64>() - 6.0).exp()
}

impl Outcome {
    pub fn tasks(&self) -> usize {
        self.waits.len()
    }

    pub fn wait(&self, percentile: usize) -> Duration {
        self.waits[self.tasks() * percentile / 100]
    }

    /// How many gateways have fetched a block: the mean, and the most.
    pub fn fetches(&self) -> (f64, usize) {
        let each = || self.fetched.values().map(BTreeMap::len);
        (each().sum::<usize>() as f64 / each().len() as f64, each().max().unwrap_or(0))
    }
}

impl Night {
    pub fn play(&self) -> Outcome {
        let (mut farm, mut tasks, mut due) = (Farm::new(self), Vec::new(), BinaryHeap::new());
        let (mut begins, mut traded) = (Tick(1), Tick(1));
        for (phase, &(rate, length)) in self.phases.iter().enumerate() {
            let count = (rate * length.as_secs_f64()) as usize;
            let mut delays = Vec::from_iter((0..count).map(|_| length.mul_f64(farm.random.f64())));
            delays.sort();
            for delay in delays {
                due.push(Reverse((begins + delay, tasks.len())));
                let is_measured = phase + 1 == self.phases.len();
                tasks.push(farm.task(tasks.len() / TASKS_OF_A_SHOT, is_measured));
            }
            begins = begins + length;
        }
        while let Some(Reverse((now, number))) = due.pop() {
            if now - traded >= self.trades {
                farm.trade_speeds();
                traded = now;
            }
            due.extend(farm.step(now, &mut tasks[number]).map(|next| Reverse((next, number))));
        }
        farm.outcome.waits.sort();
        farm.outcome
    }
}

impl Farm {
    fn new(night: &Night) -> Farm {
        let gateways = Vec::from_iter((0..night.speeds.len()).map(|number| {
            let (free, echoes, queue, pace, load) = Default::default();
            Gateway {
                id: RouteId::of(&format!("{} {number}", night.seed)),
                free,
                echoes,
                queue,
                pace,
                load,
            }
        }));
        let mut random = Rng::with_seed(night.seed);
        let clients = Vec::from_iter((0..night.clients).map(|_| {
            let mut router = Router::with_seed(Leases::default(), random.u64(..));
            router.set_routes(gateways.iter().map(|it| (it.id, Tier::Gateway)));
            Client { router, cached: VecDeque::new() }
        }));
        let outcome = Outcome { bytes: vec![0; gateways.len()], ..Outcome::default() };
        Farm { night: night.clone(), random, gateways, clients, outcome }
    }

    fn task(&mut self, shot: usize, is_measured: bool) -> Task {
        let mut reads = VecDeque::new();
        for &Files { name, are_shared, among, read, parts, kib } in self.night.task {
            for _ in 0..read {
                let block = (name, if are_shared { 0 } else { shot }, self.popular(among));
                let (needed, whole) = (kib.0 << 10, kib.1 << 10);
                let pause = |part| if part == parts { THINK } else { Duration::ZERO };
                reads.extend((1..=parts).map(|it| Read {
                    block,
                    needed,
                    whole,
                    saves: parts - 1,
                    pause: pause(it),
                }));
            }
        }
        let client = self.random.usize(..self.clients.len());
        let (answer, is_on_a_detour, waited) = Default::default();
        Task { client, reads, answer, is_on_a_detour, waited, is_measured }
    }

    fn popular(&mut self, among: u32) -> u32 {
        let weights = || (1..=among).map(|rank| 1.0 / f64::from(rank));
        let mut left = self.random.f64() * weights().sum::<f64>();
        let reached = weights().position(|weight| {
            left -= weight;
            left <= 0.0
        });
        reached.unwrap_or(0) as u32
    }

    fn trade_speeds(&mut self) {
        let speeds = &mut self.night.speeds;
        for _ in 0..speeds.len() / 8 {
            let [one, other] = [(); 2].map(|()| self.random.usize(..speeds.len()));
            speeds.swap(one, other);
        }
    }

    /// Returns when the task takes its next step, unless it is done.
    fn step(&mut self, now: Tick, task: &mut Task) -> Option<Tick> {
        let Some(&read) = task.reads.front() else {
            self.outcome.waits.extend(task.is_measured.then_some(task.waited));
            return None;
        };
        if let Some(answer) = task.answer.take() {
            task.is_on_a_detour = answer.sent == 0;
            self.receive(now, task.client, read, answer);
            if task.is_on_a_detour {
                return Some(now);
            }
        } else if !self.clients[task.client].cached.contains(&read.block) {
            let (gateway, width) = self.route(now, task, read);
            let (arrives, answer) = self.serve(now, gateway, read, width);
            if task.is_measured {
                self.outcome.bytes[gateway] += u64::from(answer.sent);
                self.outcome.reads += 1;
                self.outcome.detours += usize::from(answer.sent == 0);
            }
            (task.answer, task.waited) = (Some(answer), task.waited + (arrives - now));
            return Some(arrives);
        }
        task.reads.pop_front();
        Some(now + read.pause)
    }

    fn route(&mut self, now: Tick, task: &Task, read: Read) -> (usize, u8) {
        let router = &mut self.clients[task.client].router;
        let mut trip = router.begin(&format!("{:?}", read.block), Weight::Light);
        let width = match self.night.clients_heed_hints {
            true => router.steer(now, &mut trip, task.is_on_a_detour),
            false => NO_DETOUR,
        };
        let Step::Send(id) = router.next(now, &mut trip) else { panic!("no gateway has failed") };
        (self.gateways.iter().position(|it| it.id == id).unwrap(), width)
    }

    /// Returns when the answer arrives.
    fn serve(&mut self, now: Tick, number: usize, read: Read, width: u8) -> (Tick, Answer) {
        let (gateway, Read { block, needed, whole, .. }) = (&mut self.gateways[number], read);
        while let Some(echo) = gateway.echoes.first_entry().filter(|it| it.key().0 <= now) {
            let ((at, link), sounding) = echo.remove_entry();
            gateway.queue.echoed(at, link, sounding);
        }
        let delay = gateway.queue.delay(now);
        let hint = gateway.load.hint(now, delay.queue, &block);
        let (sent, ready) = if is_worth_a_detour(hint, needed, width) {
            (0, now)
        } else {
            let has_room = gateway.pace.has_room(
                now,
                delay,
                self.night.round_trip * read.saves,
                (needed, whole),
            );
            let fetched = self.outcome.fetched.entry(block).or_default();
            (if has_room { whole } else { needed }, *fetched.entry(number).or_insert(now + FETCH))
        };
        gateway.load.count(block, sent.max(needed));
        let speed = self.night.speeds[number] * 1e6;
        let takes = |bytes: u32| Duration::from_secs_f64(f64::from(bytes + OVERHEAD) / speed);
        let moment =
            unsteady(&mut Rng::with_seed((now.0 / 50_000_000) << 8 | number as u64)).sqrt();
        let begins = gateway.free.max(now);
        gateway.free = begins + takes(sent);
        let round_trip =
            self.night.round_trip + self.night.jitter.mul_f64(unsteady(&mut self.random) * moment);
        if ready <= now
            && let Some(sounding) = gateway.queue.sound(now, sent as usize)
        {
            let echoed = begins + takes(sent.min(ECHO_AFTER as u32)) + round_trip;
            gateway.echoes.insert((echoed, self.random.u64(..)), sounding);
        }
        (gateway.free.max(ready) + round_trip, Answer { gateway: number, sent, hint })
    }

    fn receive(&mut self, now: Tick, number: usize, read: Read, answer: Answer) {
        let (client, gateway) = (&mut self.clients[number], &self.gateways[answer.gateway]);
        client.router.hinted(now, gateway.id, &format!("{:?}", read.block), answer.hint);
        if answer.sent == read.whole {
            client.cached.truncate(CACHED - 1);
            client.cached.push_front(read.block);
        }
    }
}
