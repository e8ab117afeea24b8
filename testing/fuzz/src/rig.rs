//! Two real shards on a store and a network that take no time and never fail.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::codec::encode;
use baton_protocol::message::{Deadline, Reply, Request, Rights, ToClient, ToShard};
use baton_protocol::store::{Condition, StoreError, StoreOp, StoreReply, StoreResult, Version};
use baton_protocol::{Leases, Now, Op, Seq, SessionId, ShardId, Timestamp};
use baton_shard::{Config, Effect, Input, Limits, LinkId, Shard};
use bytes::Bytes;

/// Each object with its version.
pub type Objects = BTreeMap<String, (Bytes, u64)>;

pub const LEASES: Leases = Leases { read: Duration::from_secs(1), write: Duration::from_secs(3) };
const STRIDE: Duration = Duration::from_millis(250);
/// A shard that has more to do than this in one instant is looping.
const EFFECTS_MAX: usize = 100_000;
pub const SESSIONS: [SessionId; 2] = [SessionId(1), SessionId(2)];

pub struct Rig {
    pub objects: Objects,
    /// `None` once it has stopped.
    shards: [Option<Shard>; 2],
    inputs: VecDeque<(usize, Input)>,
    now: Now,
    /// For each session.
    seqs: [Seq; 2],
    other_links: BTreeMap<SessionId, LinkId>,
    answers: Vec<(LinkId, ToClient)>,
    /// Every message that a shard has sent, encoded.
    pub sent: Vec<Vec<u8>>,
}

impl Rig {
    pub fn formatted() -> Rig {
        let mut objects = Objects::new();
        for write in baton_shard::format(Timestamp(0)) {
            execute(&mut objects, write).expect("the store is empty");
        }
        Rig::start(objects, 0)
    }

    /// `life` tells this start from earlier ones on the same objects.
    pub fn start(objects: Objects, life: u64) -> Rig {
        // So small that a short story splits pages and takes checkpoints.
        let limits = Limits {
            page_bytes: 512,
            dirty_age: Duration::from_secs(1),
            log_records: 16,
            fragments: 4,
            ..Limits::default()
        };
        let shards = [0, 1].map(|id| {
            let (host, nonce) = (format!("server-{id}"), life);
            let config = Config {
                permit_key: baton_protocol::permission::PermitKey::derived_from(b""),
                file_system: 0,
                is_copy: false,
                marks: Vec::new(),
                has_spare_ends: false,
                generation: 0,
                id: ShardId(id),
                host,
                nonce,
                succeeds: None,
                sighting: None,
                leases: LEASES,
                limits,
            };
            let mut shard = Shard::new(config);
            shard.set_peers(vec![ShardId(1 - id)]);
            Some(shard)
        });
        let mut inputs = VecDeque::new();
        for (shard, session) in (0..2).flat_map(|shard| SESSIONS.map(|session| (shard, session))) {
            let (link, name, rights) = (LinkId(session.0), "fuzz".into(), Rights::ALL);
            inputs.push_back((shard, Input::Linked { link, session, name, rights }));
            let message = ToShard::Deadline(Deadline::UNLIMITED);
            inputs.push_back((shard, Input::Client { link, message }));
        }
        let (now, seqs) = (Now::default(), [Seq(life * 1000); 2]);
        let mut rig = Rig {
            objects,
            shards,
            inputs,
            now,
            seqs,
            other_links: BTreeMap::new(),
            answers: Vec::new(),
            sent: Vec::new(),
        };
        rig.wait(LEASES.read + STRIDE);
        rig
    }

    /// Makes new links to both shards for one more session, in place of any that it had.
    pub fn link(&mut self, session: SessionId, rights: Rights) {
        let last = self.other_links.values().map(|link| link.0).max().unwrap_or(100);
        let link = LinkId(last + 1);
        self.other_links.insert(session, link);
        for shard in 0..2 {
            let (name, rights) = (String::new(), rights.clone());
            self.inputs.push_back((shard, Input::Linked { link, session, name, rights }));
        }
        self.tell_as(session, &ToShard::Deadline(Deadline::UNLIMITED));
    }

    /// Returns the replies that have come for that session.
    pub fn tell_as(&mut self, session: SessionId, message: &ToShard) -> Vec<Reply> {
        let link = self.other_links[&session];
        let inputs = (0..2).map(|shard| (shard, Input::Client { link, message: message.clone() }));
        self.inputs.extend(inputs);
        self.settle();
        let reply = |(_, it)| if let ToClient::Reply(reply) = it { Some(reply) } else { None };
        self.answers.extract_if(.., |(on, _)| *on == link).filter_map(reply).collect()
    }

    pub fn check_invariants(&self) {
        self.shards.iter().flatten().for_each(Shard::check_invariants);
    }

    pub fn is_whole(&self) -> bool {
        self.shards.iter().all(Option::is_some)
    }

    pub fn request(&mut self, client: usize, op: Op) -> ToShard {
        self.seqs[client].0 += 1;
        let seq = self.seqs[client];
        ToShard::Request(Request {
            seq,
            answered_below: seq,
            age: 0,
            handled: Vec::new(),
            permit: None,
            has_locks: false,
            op,
        })
    }

    /// To both shards, which saves following redirects.
    pub fn tell(&mut self, client: usize, message: &ToShard) {
        for shard in 0..2 {
            let (link, message) = (LinkId(SESSIONS[client].0), message.clone());
            self.inputs.push_back((shard, Input::Client { link, message }));
        }
        self.settle();
    }

    /// Nobody acknowledges a revocation here, so an answer may take a lease or two.
    pub fn answer(&mut self, client: usize, request: &ToShard) -> Option<Reply> {
        let ToShard::Request(Request { seq, .. }) = *request else { return None };
        let link = LinkId(SESSIONS[client].0);
        for _ in 0..4 * LEASES.write.div_duration_f32(STRIDE) as u32 {
            self.tell(client, request);
            let reply = self.answers.drain(..).find_map(|answer| match answer {
                (on, ToClient::Reply(reply)) if on == link && reply.seq == seq => Some(reply),
                _ => None,
            });
            if reply.is_some() || !self.is_whole() {
                return reply;
            }
            self.wait(STRIDE);
        }
        None
    }

    pub fn ask(&mut self, client: usize, op: Op) -> Option<Reply> {
        let request = self.request(client, op);
        self.answer(client, &request)
    }

    pub fn wait(&mut self, time: Duration) {
        let end = self.now.tick + time;
        while self.now.tick < end {
            self.settle();
            self.now.tick = self.now.tick + STRIDE;
            self.now.wall = Timestamp(self.now.tick.0 as i64);
        }
        self.settle();
    }

    fn settle(&mut self) {
        let (mut effects, mut total) = (Vec::new(), 0);
        loop {
            let before = total;
            for id in 0..2 {
                let (mine, others) = self.inputs.drain(..).partition(|(to, _)| *to == id);
                let mine: VecDeque<_> = mine;
                self.inputs = others;
                let Some(shard) = &mut self.shards[id] else { continue };
                mine.into_iter().for_each(|(_, input)| shard.step(self.now, input, &mut effects));
                shard.poll(self.now, &mut effects);
                total += effects.len();
                effects.drain(..).for_each(|effect| self.carry_out(id, effect));
            }
            assert!(total < EFFECTS_MAX, "a shard is going round in circles");
            if total == before {
                return;
            }
        }
    }

    fn carry_out(&mut self, id: usize, effect: Effect) {
        match effect {
            Effect::Send { link, message } => {
                self.sent.push(encode(&message));
                self.answers.push((link, message));
            }
            Effect::Peer { to, message } => {
                self.sent.push(encode(&message));
                let input = Input::Peer { from: ShardId(id as u16), message };
                self.inputs.extend((to.0 < 2).then_some((to.0.into(), input)));
            }
            Effect::Store { ticket, op } => {
                let result = execute(&mut self.objects, op);
                self.inputs.push_back((id, Input::Stored { ticket, result }));
            }
            Effect::Stop(_) => self.shards[id] = None,
            Effect::Close(_) | Effect::Keeper { .. } | Effect::Report(_) => {}
        }
    }
}

fn execute(objects: &mut Objects, op: StoreOp) -> StoreResult {
    let version = |number: u64| Version(number.to_string());
    let found = |objects: &Objects, key: &String, offset: u64, len: u64| {
        objects.get(key).map_or(StoreReply::Missing, |(body, number)| {
            let clip = |at: u64| at.min(body.len() as u64) as usize;
            let body = body.slice(clip(offset)..clip(offset.saturating_add(len)));
            StoreReply::Found { body, version: version(*number) }
        })
    };
    Ok(match op {
        StoreOp::Get { key } => found(objects, &key, 0, u64::MAX),
        StoreOp::GetRange { key, offset, len } => found(objects, &key, offset, len),
        StoreOp::Put { key, body, when } => {
            let present = objects.get(&key).map(|(_, number)| *number);
            match when {
                Condition::Absent | Condition::Next | Condition::Fence if present.is_some() => {
                    return Err(StoreError::Lost);
                }
                Condition::Matches(seen) if present.map(version) != Some(seen.clone()) => {
                    return Err(StoreError::Lost);
                }
                _ => {}
            }
            let number = present.map_or(0, |number| number + 1);
            objects.insert(key, (body, number));
            StoreReply::Written(version(number))
        }
        StoreOp::Delete { key } => {
            objects.remove(&key);
            StoreReply::Deleted
        }
    })
}
