//! What the core alone costs, with no sockets and a store that answers at once: time per operation,
//! and memory per cached file and per capability.
//!
//!     cargo run --release -p baton-shard --example cost

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it times the core")]

use std::collections::HashMap;
use std::time::{Duration, Instant};

use baton_protocol::message::{Cap, Deadline, Request, Rights, ToClient, ToShard};
use baton_protocol::store::{StoreOp, StoreReply, Version};
use baton_protocol::*;
use baton_shard::{Config, Effect, Input, Limits, LinkId, Shard};
use bytes::Bytes;

const CLIENTS: u64 = 1000;
const FILES_EACH: u64 = 1000;

struct Rig {
    shard: Shard,
    store: HashMap<String, Bytes>,
    now: Now,
    seq: u64,
    busy: Duration,
}

impl Rig {
    fn start(store: HashMap<String, Bytes>, limits: Limits) -> Rig {
        let (id, host, leases) = (ShardId(0), String::new(), Leases::default());
        let shard = Shard::new(Config {
            permit_key: baton_protocol::permission::PermitKey::derived_from(b""),
            file_system: 0,
            is_copy: false,
            marks: Vec::new(),
            has_spare_ends: false,
            generation: 0,
            id,
            host,
            nonce: 0,
            succeeds: None,
            sighting: None,
            leases,
            limits,
        });
        let wall = Timestamp(1_800_000_000_000_000_000);
        let now = Now { tick: Tick(0), wall };
        let mut rig = Rig { shard, store, now, seq: 0, busy: Duration::ZERO };
        let links = (1..=CLIENTS).flat_map(|client| {
            let (link, session) = (LinkId(client), SessionId(client));
            [
                Input::Linked { link, session, name: String::new(), rights: Rights::ALL },
                Input::Client { link, message: ToShard::Deadline(Deadline::UNLIMITED) },
            ]
        });
        rig.run(links.collect());
        rig
    }

    /// Takes 10 ms of the shard's time. Returns the outcomes by client.
    fn run(&mut self, mut inputs: Vec<Input>) -> HashMap<u64, Outcome> {
        self.now.tick = self.now.tick + Duration::from_millis(10);
        let mut outcomes = HashMap::new();
        loop {
            let (mut effects, began) = (Vec::new(), Instant::now());
            inputs.drain(..).for_each(|input| self.shard.step(self.now, input, &mut effects));
            self.shard.poll(self.now, &mut effects);
            self.busy += began.elapsed();
            for effect in effects {
                match effect {
                    Effect::Store { ticket, op } => {
                        inputs.push(Input::Stored {
                            ticket,
                            result: Ok(execute(&mut self.store, op)),
                        });
                    }
                    Effect::Send { link, message: ToClient::Reply(reply) } => {
                        outcomes.insert(link.0, reply.outcome.expect("nothing is refused"));
                    }
                    Effect::Send { link, message: ToClient::Revoke { number, .. } } => {
                        inputs.push(Input::Client { link, message: ToShard::Revoked { number } });
                    }
                    _ => {}
                }
            }
            if inputs.is_empty() {
                return outcomes;
            }
        }
    }

    /// Every client asks one thing.
    fn round(&mut self, ask: impl Fn(u64) -> (Op, Vec<Cap>)) -> HashMap<u64, Outcome> {
        self.seq += 1;
        let seq = Seq(self.seq);
        let requests = (1..=CLIENTS).map(|client| {
            let (op, handled) = ask(client);
            let request = Request {
                seq,
                answered_below: seq,
                age: 0,
                handled,
                permit: None,
                has_locks: false,
                op,
            };
            Input::Client { link: LinkId(client), message: ToShard::Request(request) }
        });
        let mut outcomes = self.run(requests.collect());
        while outcomes.len() < CLIENTS as usize {
            outcomes.extend(self.run(Vec::new()));
        }
        outcomes
    }

    fn micros_each(&mut self, operations: u64) -> f64 {
        std::mem::take(&mut self.busy).as_secs_f64() * 1e6 / operations as f64
    }
}

fn execute(store: &mut HashMap<String, Bytes>, op: StoreOp) -> StoreReply {
    let version = Version(String::new());
    match op {
        StoreOp::Put { key, body, .. } => {
            store.insert(key, body);
            StoreReply::Written(version)
        }
        StoreOp::Delete { key } => {
            store.remove(&key).map_or(StoreReply::Deleted, |_| StoreReply::Deleted)
        }
        StoreOp::Get { key } | StoreOp::GetRange { key, .. } => {
            let found = store.get(&key).cloned();
            found.map_or(StoreReply::Missing, |body| StoreReply::Found { body, version })
        }
    }
}

fn resident() -> f64 {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("this is Linux");
    statm.split(' ').nth(1).and_then(|pages| pages.parse::<f64>().ok()).expect("a number") * 4096.0
}

fn name(number: u64) -> Name {
    Name::new(format!("beauty.{number:06}.exr")).expect("a plain name")
}

fn create(dir: Id, number: u64, kind: Kind) -> (Op, Vec<Cap>) {
    let (name, new) = (name(number), NewInode { kind, mode: 0o644, ..NewInode::default() });
    let handled = vec![Cap::Name(dir, name.hashed()), Cap::Times(dir)];
    (Op::Create { dir, name, new, write: kind == Kind::File }, handled)
}

fn id_in(outcome: &Outcome) -> Id {
    let Outcome::Created { entry, .. } = outcome else { panic!("{outcome:?}") };
    entry.id
}

fn main() {
    let files = CLIENTS * FILES_EACH;
    let mut store = HashMap::new();
    for write in baton_shard::format(Timestamp(0)) {
        execute(&mut store, write);
    }
    let mut rig = Rig::start(store, Limits::default());
    let dirs = rig.round(|client| create(Id::ROOT, client, Kind::Directory));
    let dir = |client: u64| id_in(&dirs[&(client % CLIENTS + 1)]);
    for number in 0..FILES_EACH {
        let made = rig.round(|client| create(dir(client), number, Kind::File));
        let (token, release) = (Token(rig.seq), Release::Hold);
        rig.round(|client| (Op::Release { id: id_in(&made[&client]), token, release }, Vec::new()));
    }
    println!("create and close     {:6.2} µs", rig.micros_each(files));
    (0..2000).for_each(|_| _ = rig.run(Vec::new()));

    // Leaked, so that the allocator cannot hide the successor's growth in what this one frees.
    let mut next = Rig::start(
        std::mem::take(&mut rig.store),
        Limits { capabilities: usize::MAX, ..Limits::default() },
    );
    std::mem::forget(rig);
    let look_up = |dir, number| (Op::Lookup { dir, name: name(number), whole: false }, Vec::new());
    next.round(|client| (Op::GetAttr { id: dir(client), whole: true }, Vec::new()));
    let cached = next.shard.status(next.now).cache_bytes as f64;
    println!("a cached file        {:6.1} B", cached / files as f64);

    let before = resident();
    for what in ["one reader", "two", "three", "four", "five", "six"] {
        let (shift, _) = (next.seq, next.micros_each(1));
        for number in 0..FILES_EACH {
            next.round(|client| look_up(dir(client + shift), (number * 7 + client) % FILES_EACH));
        }
        let granted = next.shard.status(next.now).capabilities;
        let each = (resident() - before) / granted as f64;
        println!(
            "lookup               {:6.2} µs; {each:.1} B a capability with {what}",
            next.micros_each(files)
        );
        next.seq += 1;
    }
}
