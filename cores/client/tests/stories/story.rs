use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_client_core::{
    Access, Answer, Config, Core, Effect, Error, Handle, LinkId, Stale, Ticket, Write,
};
use baton_protocol::message::{Fact, Listing, Reply, Request, ToClient, ToShard};
use baton_protocol::{
    BlockId, Entry, Grant, Id, Ino, Inode, Kind, Leases, MoveId, Name, Op, Outcome, Region,
    SessionId, ShardId, Tick, Timestamp, Token, codec,
};

pub const A: ShardId = ShardId(0);
pub const B: ShardId = ShardId(1);
pub const LEASE: Duration = Duration::from_secs(2);
pub const BUFFERING: Grant = Grant { size: 1 << 30, buffer: true, delegation: None };

pub fn shot() -> Id {
    Id::ROOT.subdirectory(1, Ino(2))
}

pub fn frame() -> Entry {
    Entry { id: shot().file(Ino(3)), ino: Ino(3), kind: Kind::File }
}

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn name_fact(text: &str, entry: Option<Entry>) -> Fact {
    Fact::Name { dir: shot(), name: name(text), entry, granted: true }
}

pub fn frame_fact(size: u64, data_version: u64) -> Fact {
    let inode = Inode { size, data_version, nlink: 1, ..Inode::default() };
    Fact::Inode { id: frame().id, inode, layout: None, granted: true, times_granted: false }
}

pub fn listing_fact() -> Fact {
    let files = vec![(frame().id, Inode { nlink: 1, ..Inode::default() }, None)];
    let listing =
        codec::encode(&Listing { names: vec![(name("frame"), frame())], files, packed: None });
    Fact::Listing { dir: shot(), listing: listing.into(), granted: true }
}

pub fn moved(number: u64) -> ToClient {
    let region = Region { root: shot(), holes: Vec::new() };
    ToClient::Moved { id: MoveId { exporter: A, number }, region, to: B }
}

pub fn adopted(number: u64) -> ToClient {
    let region = Region { root: shot(), holes: Vec::new() };
    ToClient::Adopted { id: MoveId { exporter: A, number }, region }
}

/// Every dial is greeted at once. Everything else waits for the test.
pub struct Story {
    pub core: Core,
    now: Tick,
    tickets: u64,
    links: BTreeMap<ShardId, LinkId>,
    sent: VecDeque<(ShardId, ToShard)>,
    done: BTreeMap<Ticket, Result<Answer, Error>>,
    pub uploads: Vec<BlockId>,
    pub discards: Vec<BlockId>,
    pub catch_ups: usize,
    pub polls: usize,
    pub dials: usize,
    pub is_overloaded: bool,
    pub forgets: Vec<(u64, Vec<Stale>)>,
}

impl Story {
    pub fn new() -> Story {
        Story::with(|_| {})
    }

    pub fn with(adjust: impl FnOnce(&mut Config)) -> Story {
        let mut config = Config {
            session: SessionId(1),
            leases: Leases::default(),
            cached_facts: 1000,
            dirty_bytes: 64 << 20,
            inline_bytes: 16,
            write_through: false,
            has_upper_cache: false,
            origin: None,
            began: Default::default(),
            clock_lead: 0,
        };
        adjust(&mut config);
        let mut story = Story {
            core: Core::new(config),
            now: Tick(0),
            tickets: 0,
            links: BTreeMap::new(),
            sent: VecDeque::new(),
            done: BTreeMap::new(),
            uploads: Vec::new(),
            discards: Vec::new(),
            catch_ups: 0,
            polls: 0,
            dials: 0,
            is_overloaded: false,
            forgets: Vec::new(),
        };
        story.wait(1);
        story
    }

    pub fn act<T>(&mut self, act: impl FnOnce(&mut Core) -> T) -> T {
        let result = act(self.core.at(self.now));
        for effect in self.core.effects() {
            match effect {
                Effect::Dial(link) => {
                    self.dials += 1;
                    self.links.insert(link.shard, link);
                    self.hear(link.shard, ToClient::Greeting(Default::default()));
                }
                Effect::Send(_, ToShard::Deadline(_)) => {}
                Effect::Send(link, message) => self.sent.push_back((link.shard, message)),
                Effect::Done(ticket, result) => assert!(self.done.insert(ticket, result).is_none()),
                Effect::Upload { block, .. } | Effect::Copy { block, .. } => {
                    self.uploads.push(block)
                }
                Effect::Discard { block, .. } => self.discards.push(block),
                Effect::Watched { .. } | Effect::Warn(..) => {}
                Effect::CatchUp(..) => self.catch_ups += 1,
                Effect::Forget { number, stale } => self.forgets.push((number, stale)),
                Effect::Close(_)
                | Effect::Unlocked { .. }
                | Effect::Expired
                | Effect::Refused(_)
                | Effect::Forgotten { .. }
                | Effect::Keeping { .. }
                | Effect::TakePagesBack(_)
                | Effect::Lost { .. } => {}
            }
        }
        self.core.check_invariants();
        result
    }

    pub fn begin(&mut self, call: impl FnOnce(&mut Core, Ticket)) -> Ticket {
        self.tickets += 1;
        let ticket = Ticket(self.tickets);
        self.act(|core| call(core, ticket));
        ticket
    }

    /// Where it landed, or why it failed. `None` while it has not returned.
    pub fn outcome(&self, ticket: Ticket) -> Option<Result<u64, Error>> {
        Some(self.done.get(&ticket)?.clone().map(|answer| answer.offset))
    }

    pub fn wait(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        while let Some(wake) = self.core.wake().filter(|wake| *wake <= end) {
            self.now = self.now.max(wake);
            self.polls += 1;
            let is_overloaded = self.is_overloaded;
            self.act(|core| core.bear_with(|_| is_overloaded));
            self.act(Core::poll);
        }
        self.now = end;
    }

    /// The clock runs and the client does not.
    pub fn freeze(&mut self, milliseconds: u64) {
        self.now = self.now + Duration::from_millis(milliseconds);
    }

    pub fn hear(&mut self, from: ShardId, message: ToClient) {
        let link = self.links[&from];
        self.act(|core| core.receive(link, message));
    }

    pub fn break_link(&mut self, shard: ShardId) {
        let link = self.links[&shard];
        self.act(|core| core.unlinked(link));
    }

    /// Takes all that has been sent.
    pub fn said(&mut self) -> Vec<(ShardId, ToShard)> {
        self.sent.drain(..).collect()
    }

    /// Takes the requests that have been sent, and leaves the rest.
    pub fn requests(&mut self) -> Vec<(ShardId, Request)> {
        let mut requests = Vec::new();
        self.sent.retain(|(shard, message)| {
            let ToShard::Request(request) = message else { return true };
            requests.push((*shard, request.clone()));
            false
        });
        requests
    }

    #[track_caller]
    pub fn request(&mut self, to: ShardId) -> Request {
        let mut requests = self.requests();
        assert_eq!(requests.iter().map(|(to, _)| *to).collect::<Vec<_>>(), [to], "{requests:?}");
        requests.remove(0).1
    }

    pub fn reply(&mut self, from: ShardId, to: &Request, outcome: Outcome, facts: Vec<Fact>) {
        let reply = Reply {
            seq: to.seq,
            outcome: Ok(outcome),
            facts,
            lease: LEASE,
            early: None,
            reach: Default::default(),
        };
        self.hear(from, ToClient::Reply(reply));
    }

    pub fn refuse(&mut self, to: &Request, error: baton_protocol::Error) {
        let reply = Reply {
            seq: to.seq,
            outcome: Err(error),
            facts: Vec::new(),
            lease: LEASE,
            early: None,
            reach: Default::default(),
        };
        self.hear(A, ToClient::Reply(reply));
    }

    /// The shard answers the last renewal that it was sent.
    #[track_caller]
    pub fn renew(&mut self, shard: ShardId) {
        let nonce = self.sent.iter().rev().find_map(|sent| match sent {
            (to, ToShard::Renew { nonce }) if *to == shard => Some(*nonce),
            _ => None,
        });
        self.hear(shard, ToClient::Renewed { nonce: nonce.expect("a renewal"), lease: LEASE });
    }

    pub fn ask(&mut self, to: ShardId, op: Op) -> Request {
        self.begin(|core, ticket| core.call(ticket, op));
        self.request(to)
    }

    pub fn look_up(&mut self, to: ShardId) -> Request {
        self.ask(to, Op::Lookup { dir: shot(), name: name("frame"), whole: true })
    }

    pub fn learn(&mut self, facts: Vec<Fact>) {
        let lookup = self.look_up(A);
        self.reply(A, &lookup, Outcome::Done, facts);
    }

    /// Whether the name is there, if the cache may say.
    pub fn cached(&mut self, text: &str) -> Option<bool> {
        self.act(|core| core.cached_name(shot(), &name(text))).map(|name| name.value.is_some())
    }

    pub fn cached_size(&mut self) -> Option<u64> {
        self.act(|core| core.cached_attr(frame().id)).map(|attr| attr.value.size)
    }

    pub fn append(&mut self, handle: Handle, text: &'static str) -> Ticket {
        let write = Write::Append(text.into());
        self.begin(|core, ticket| core.write(ticket, handle, write, Timestamp(1)))
    }

    /// Opens the empty frame and appends "one", for which the shard gives `grant`.
    pub fn start_writing(&mut self, grant: Grant) -> (Handle, Ticket) {
        let handle = self.act(|core| core.open(frame().id, Access::Write));
        let write = self.append(handle, "one");
        let acquire = self.request(A);
        let held = Outcome::Held { token: Token(acquire.seq.0), grant: Some(grant) };
        self.reply(A, &acquire, held, vec![frame_fact(0, 0)]);
        (handle, write)
    }

    pub fn commit(&mut self, flush: &Request, offset: u64, size: u64, data_version: u64) {
        assert!(matches!(flush.op, Op::Flush(_)), "{flush:?}");
        let flushed =
            Outcome::Flushed { offset, size, mtime: Timestamp(9), data_version, watched: false };
        self.reply(A, flush, flushed, vec![frame_fact(size, data_version)]);
    }
}
