//! Keepers, starts of one shard and a store, in steps of a millisecond.
//!
//! The judge is one rule: once a server has shown a record, by answering for it or by serving after a replay of
//! it, no server ever shows another at that position. A fence takes a position, so that catches every loss.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_keeper::keeper::Link;
use baton_keeper::keeper::ring::RING_BYTES_MIN;
use baton_keeper::log::{Finding, Limits, Listed, Repair, Setup};
use baton_keeper::{FromKeeper, Index, KeeperName, Replicated, ToKeeper};
use baton_log::{Answer, Log, Output, Tag};
use baton_protocol::store::{Condition, StoreOp, Version};
use baton_protocol::{Level, ShardId, Tick};
use bytes::Bytes;
use fastrand::Rng;

use crate::disk::Machine;
use crate::server::Server;

pub const FILE_SYSTEM: u64 = 7;
pub const SHARD: ShardId = ShardId(0);
pub const TAKEN_BACK: &str = "an answer has been taken back";
pub const LIMITS: Limits = Limits {
    late: Duration::from_millis(10),
    repeat: Duration::from_millis(30),
    drain: Duration::from_millis(25),
    undrained_time: Duration::from_millis(400),
    undrained_bytes: 24 << 10,
    tail_bytes: 600,
    tail_time: Duration::from_millis(300),
    run_bytes: 2000,
};

#[derive(Clone, Default)]
pub struct Store {
    pub objects: BTreeMap<String, (Bytes, Version)>,
    /// These two stand for the claim.
    term: u64,
    pub checkpoint: u64,
}

enum Packet {
    ToKeeper { server: usize, keeper: usize, message: ToKeeper },
    FromKeeper { server: usize, keeper: usize, message: FromKeeper },
    ToStore { server: usize, tag: Tag, op: StoreOp },
    FromStore { server: usize, tag: Tag, answer: Answer },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Node {
    Server(usize),
    Keeper(usize),
    Store,
}

pub struct World {
    pub rng: Rng,
    pub now: Tick,
    pub store: Store,
    pub keepers: Vec<Machine>,
    pub servers: BTreeMap<usize, Server>,
    listed: Vec<usize>,
    starts: usize,
    /// What is sent to these waits.
    pub frozen: BTreeSet<Node>,
    /// So do the store's operations on the keys of which this is true.
    pub is_unavailable: fn(&str) -> bool,
    /// Nothing passes between these servers and keepers.
    pub cut: BTreeSet<(usize, usize)>,
    /// These disks finish no sync.
    pub stalled: BTreeSet<usize>,
    /// These keepers' answers take so much longer.
    pub lags: BTreeMap<usize, Duration>,
    /// The percentage of packets that are slow, and of messages that are lost, repeated or overtaken.
    pub chaos: u8,
    /// A server dies where it would carry on without most keepers.
    pub forbids_unvouched_answers: bool,
    packets: BTreeMap<(Tick, u64), Packet>,
    sent: u64,
    shown: BTreeMap<u64, Bytes>,
    pub longest_wait: Duration,
    pub swaps: u64,
}

pub fn name(keeper: usize) -> KeeperName {
    format!("k{keeper}")[..].into()
}

impl World {
    /// The first three keepers are founded and listed.
    pub fn new(seed: u64, keepers: usize) -> World {
        let mut rng = Rng::with_seed(seed);
        let mut world = World {
            keepers: (0..keepers).map(|_| Machine::new(RING_BYTES_MIN, &mut rng)).collect(),
            rng,
            now: Tick(1),
            store: Store::default(),
            servers: BTreeMap::new(),
            listed: vec![0, 1, 2],
            starts: 0,
            frozen: BTreeSet::new(),
            is_unavailable: |_| false,
            cut: BTreeSet::new(),
            stalled: BTreeSet::new(),
            lags: BTreeMap::new(),
            chaos: 0,
            forbids_unvouched_answers: false,
            packets: BTreeMap::new(),
            sent: 0,
            shown: BTreeMap::new(),
            longest_wait: Duration::ZERO,
            swaps: 0,
        };
        (0..3).for_each(|keeper| world.found(keeper));
        world
    }

    pub fn found(&mut self, keeper: usize) {
        self.keepers[keeper].call(ToKeeper::Found { file_system: FILE_SYSTEM, replaces: None });
    }

    pub fn index(&self) -> Index {
        Index::open(SHARD, &self.store.objects[&Index::key(SHARD)].0).unwrap()
    }

    pub fn index_term(&self) -> u64 {
        self.index().stamp.writer.term
    }

    pub fn list(&mut self, keepers: &[usize]) {
        self.listed = keepers.to_vec();
        let listed = Vec::from_iter(
            keepers.iter().map(|it| Listed { name: name(*it), machine: format!("m{it}") }),
        );
        for server in self.servers.values_mut() {
            server.log.set_keepers(listed.clone());
            server.wake_at = Some(self.now);
        }
    }

    fn setup(&mut self) -> Setup {
        let (term, nonce) = (self.store.term, self.rng.u64(..));
        Setup {
            file_system: FILE_SYSTEM,
            shard: SHARD,
            term,
            nonce,
            level: Level::NEWEST,
            first: (self.store.checkpoint == 0).then_some(0),
            limits: LIMITS,
        }
    }

    /// An operator's repair, with direct lines to the store and the keepers.
    pub fn repair(&mut self) -> Finding {
        let mut out = Vec::new();
        let listed = self.listed.iter().copied().map(name).collect();
        let mut repair = Repair::begin(self.setup(), listed, &mut out);
        for _ in 0..100 {
            repair.poll(self.now, &mut out);
            for (to, message) in repair.take_messages() {
                let keeper = &mut self.keepers[to.0[1..].parse::<usize>().unwrap()];
                if keeper.core.is_some() {
                    repair.heard(self.now, &to, keeper.call(message));
                }
            }
            for output in std::mem::take(&mut out) {
                let Output::Store { tag, op } = output else { panic!("{output:?}") };
                repair.stored(self.now, tag, self.apply(op));
            }
            repair.poll(self.now, &mut out);
            repair.go_ahead(self.now);
            self.step();
        }
        if let Finding::Repaired { term } = repair.finding() {
            self.store.term = self.store.term.max(term);
        }
        repair.finding()
    }

    pub fn start_server(&mut self) -> usize {
        (self.store.term, self.starts) = (self.store.term + 1, self.starts + 1);
        let (term, setup) = (self.store.term, self.setup());
        let server = Server::start(self.now, Replicated::new(setup), term, self.store.checkpoint);
        self.servers.insert(self.starts, server);
        self.list(&self.listed.clone());
        self.starts
    }

    pub fn kill_keeper(&mut self, keeper: usize) {
        self.keepers[keeper].cut_power(&mut self.rng);
    }

    pub fn start_keeper(&mut self, keeper: usize) {
        self.keepers[keeper].start(&mut self.rng);
    }

    /// Restarts the keeper with this disk.
    pub fn swap_disk(&mut self, keeper: usize, image: Vec<u8>) {
        self.kill_keeper(keeper);
        self.keepers[keeper].image = image;
        self.start_keeper(keeper);
    }

    pub fn empty_disk(&mut self, keeper: usize) {
        self.swap_disk(keeper, vec![0; RING_BYTES_MIN]);
    }

    pub fn append(&mut self, server: usize, len: usize) -> bool {
        let record = Bytes::from(self.rng.u64(..).to_le_bytes().repeat(len.div_ceil(8)));
        let is_awake = !self.frozen.contains(&Node::Server(server));
        self.servers.get_mut(&server).is_some_and(|it| is_awake && it.append(self.now, record))
    }

    /// The claim's holder names a checkpoint of all that is drained.
    pub fn checkpoint(&mut self, server: usize) {
        let Some(it) = self.servers.get_mut(&server).filter(|it| it.is_serving) else { return };
        if it.term == self.store.term {
            self.store.checkpoint = it.log.progress().drained;
            it.log.trim(self.store.checkpoint, &mut it.out);
            it.wake_at = Some(self.now);
        }
    }

    pub fn run(&mut self, milliseconds: u64) {
        (0..milliseconds).for_each(|_| self.step());
    }

    pub fn step(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        let due = Vec::from_iter(self.packets.extract_if(..(self.now, u64::MAX), |_, packet| {
            !self.frozen.contains(&match *packet {
                Packet::ToKeeper { keeper, .. } => Node::Keeper(keeper),
                Packet::ToStore { ref op, .. } if (self.is_unavailable)(op.key()) => return false,
                Packet::ToStore { .. } => Node::Store,
                Packet::FromKeeper { server, .. } | Packet::FromStore { server, .. } => {
                    Node::Server(server)
                }
            })
        }));
        due.into_iter().for_each(|(_, packet)| self.deliver(packet));
        for keeper in 0..self.keepers.len() {
            if self.frozen.contains(&Node::Keeper(keeper)) {
                continue;
            }
            if !self.stalled.contains(&keeper) {
                self.keepers[keeper].sync();
            }
            self.keepers[keeper].poll();
            for (Link(server), message) in std::mem::take(&mut self.keepers[keeper].sent) {
                self.post(|| Packet::FromKeeper {
                    server: server as usize,
                    keeper,
                    message: message.clone(),
                });
            }
        }
        for server in Vec::from_iter(self.servers.keys().copied()) {
            if !self.frozen.contains(&Node::Server(server)) {
                self.turn(server);
            }
        }
    }

    fn post(&mut self, packet: impl Fn() -> Packet) {
        let copies = if self.rng.u8(..100) < self.chaos { self.rng.u8(..3) } else { 1 };
        (0..copies).for_each(|_| self.send(packet()));
    }

    fn send(&mut self, packet: Packet) {
        let delay = if self.rng.u8(..100) < self.chaos { self.rng.u64(..60) } else { 1 };
        let lag = match &packet {
            Packet::FromKeeper { keeper, .. } => self.lags.get(keeper).copied(),
            _ => None,
        };
        let arrives = self.now + Duration::from_millis(delay) + lag.unwrap_or_default();
        self.sent += 1;
        self.packets.insert((arrives, self.sent), packet);
    }

    fn deliver(&mut self, packet: Packet) {
        match packet {
            Packet::ToKeeper { server, keeper, .. } | Packet::FromKeeper { server, keeper, .. }
                if self.cut.contains(&(server, keeper)) => {}
            Packet::ToKeeper { server, keeper, message } => {
                self.keepers[keeper].hear(Link(server as u64), message)
            }
            Packet::FromKeeper { server, keeper, message } => {
                if let Some(it) = self.servers.get_mut(&server) {
                    it.log.heard(self.now, &name(keeper), message, &mut it.out);
                    it.wake_at = Some(self.now);
                }
            }
            Packet::ToStore { server, tag, op } => {
                let answer = self.apply(op);
                self.send(Packet::FromStore { server, tag, answer });
            }
            Packet::FromStore { server, tag, answer } => {
                if let Some(it) = self.servers.get_mut(&server) {
                    it.log.stored(self.now, tag, answer, &mut it.out);
                    it.wake_at = Some(self.now);
                }
            }
        }
    }

    fn apply(&mut self, op: StoreOp) -> Answer {
        let present = self.store.objects.get(op.key()).cloned();
        match op {
            StoreOp::Get { .. } => {
                present.map_or(Answer::Missing, |(body, version)| Answer::Found(body, version))
            }
            StoreOp::Put { key, body, when } => {
                let is_swap = when != Condition::Always;
                if is_swap
                    && when != present.map_or(Condition::Absent, |it| Condition::Matches(it.1))
                {
                    return Answer::Lost;
                }
                self.swaps += u64::from(is_swap);
                let version = Version(self.rng.u64(..).to_string());
                self.store.objects.insert(key, (body, version.clone()));
                Answer::Won(version)
            }
            StoreOp::Delete { key } => {
                self.store.objects.remove(&key);
                Answer::Deleted
            }
            StoreOp::GetRange { .. } => unreachable!("runs are read whole"),
        }
    }

    /// A server is polled only after an input and when it has asked, so a missing timer shows.
    fn turn(&mut self, server: usize) {
        let (now, mut it) = (self.now, self.servers.remove(&server).expect("it is listed"));
        while it.wake_at.is_some_and(|at| at <= now) {
            it.wake_at = it.log.poll(now, &mut it.out);
            assert!(it.wake_at.is_none_or(|at| now < at), "it would spin");
            it.log.check_invariants();
            if self.forbids_unvouched_answers && it.log.status().is_unvouched {
                return;
            }
            for (to, message) in it.log.take_messages() {
                let keeper = to.0[1..].parse().unwrap();
                self.post(|| Packet::ToKeeper { server, keeper, message: message.clone() });
            }
            for output in std::mem::take(&mut it.out) {
                match output {
                    Output::Store { tag, op } => self.send(Packet::ToStore { server, tag, op }),
                    Output::Cancel(_) => {}
                    Output::Event(event) => it.told(now, event, format!("fence {server}").into()),
                }
            }
        }
        for (position, (record, since)) in
            it.unshown.extract_if(..it.log.progress().committed, |_, _| true)
        {
            self.longest_wait = self.longest_wait.max(now - since);
            let first = self.shown.entry(position).or_insert(record.clone());
            assert!(
                *first == record,
                "{TAKEN_BACK}: server {server} has another record at {position}"
            );
        }
        self.servers.insert(server, it);
    }
}
