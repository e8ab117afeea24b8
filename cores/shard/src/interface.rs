//! All that a driver, real or simulated, knows of a shard.
//!
//! ```text
//! let mut shard = Shard::new(config);          // begins by claiming, replaying and fencing the log
//! loop {
//!     for input in whatever_has_arrived { shard.step(now, input, &mut effects) }
//!     let wake = shard.poll(now, &mut effects); // timers, and one append for all those inputs
//!     carry out the effects in order, then sleep until `wake` or the next input
//! }
//! ```

use std::time::Duration;

use baton_keeper::{FromKeeper, KeeperName, ToKeeper};
use baton_protocol::codec::{Damaged, Newer};
use baton_protocol::message::{Rights, ToClient, ToShard};
use baton_protocol::permission::PermitKey;
use baton_protocol::store::{Delayed, StoreOp, StoreResult};
use baton_protocol::volume::VolumeReport;
use baton_protocol::witness::LogMark;
use baton_protocol::{Eviction, Id, Leases, SessionId, ShardId, Sighting, Token};
use serde::{Deserialize, Serialize};

use crate::peer::PeerMessage;
use crate::timing::Timing;

#[derive(Clone, Debug)]
pub struct Config {
    pub id: ShardId,
    /// The id of the file system, by which keepers know it.
    pub file_system: u64,
    /// The name of the server that runs it, for its [`Claim`].
    pub host: String,
    /// Different for every start of every shard.
    pub nonce: u64,
    /// Stop with [`Stop::Deposed`] rather than displace a claim with a later term than this, so
    /// that of several servers who saw the same failure only one takes over.
    pub succeeds: Option<u64>,
    /// A sighting of the predecessor's clock. Without one, the wait for old leases begins only
    /// after replay.
    pub sighting: Option<Sighting>,
    /// How far this machine has seen the log come. No shorter log is served.
    pub marks: Vec<Mark>,
    pub leases: Leases,
    pub limits: Limits,
    pub permit_key: PermitKey,
    /// How often the file system has been adopted, which gives up an unknown stretch of its past.
    /// Each generation has terms, inode numbers and directory ids of its own.
    pub generation: u64,
    /// The metadata is a copy whose original has the same blocks, so the shard must not serve.
    pub is_copy: bool,
    /// The store can stall some objects and not others, so the note of the log's end has spares.
    pub has_spare_ends: bool,
}

/// The store has had all records of a log before `position`, the last of them from this term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Mark {
    pub term: u64,
    pub position: u64,
    /// Where that term began, if it ran on this machine.
    pub fence: Option<baton_protocol::message::Reach>,
}

/// Beyond it, the numbers of a generation would no longer fit.
pub const GENERATION_MAX: u64 = 1 << 13;

impl Config {
    pub(crate) fn least_term(&self) -> u64 {
        self.generation << 32
    }

    /// Moves a count of the inode numbers drawn into this generation, to a random place in its first half.
    /// Two adoptions of one backup have the same generation, and only chance can keep their numbers apart.
    pub(crate) fn within_generation(&self, inos_drawn: u64) -> u64 {
        let first = self.generation << 36;
        if inos_drawn >= first { inos_drawn } else { first + self.nonce % (1 << 35) }
    }

    pub(crate) fn timing(&self) -> Timing {
        Timing::new(self.leases)
    }
}

/// Tests shrink these, so that a few operations split pages, evict them and trim the log.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Clean pages in memory.
    pub cache_bytes: usize,
    /// A directory page splits above this.
    pub page_bytes: usize,
    /// Changes not yet in pages. Write-back hurries at half of it, and changes wait at all of it.
    pub dirty_bytes: usize,
    /// How long a directory stays dirty when there is no hurry.
    pub dirty_age: Duration,
    /// A checkpoint trims the log after this many records, or after `dirty_bytes` of them.
    pub log_records: u64,
    /// Read capabilities. Beyond it the shard recalls the coldest directories, and a quarter further
    /// on it grants no more to readers.
    pub capabilities: usize,
    /// Extents in one window that make it worth compacting.
    pub fragments: usize,
    /// The keys that one request, or one step of a background job, may step over. A turn takes on
    /// no more work once it has done about this much.
    pub keys_per_turn: usize,
    /// No log record is longer. A group commit that would be is spread over several records.
    /// Nor does a part of a checkpoint hold more.
    pub record_bytes: usize,
    /// Holds and locks together. A checkpoint, a move and an eviction each pass over all of them in
    /// one turn. One session may have a quarter, and each credential may have a sixteenth even when
    /// others have taken the rest.
    pub holds: usize,
    /// One credential's requests that are waiting. Its clients are told to send any more again later.
    /// All credentials together have twice as much.
    pub waiting_bytes: usize,
    /// One credential's completion records, and half of those of all. A session counts as eight at least.
    pub records: usize,
    /// Replies that have been made and that no socket has taken yet. Requests wait for room here.
    pub reply_bytes: usize,
    /// Messages that the driver has begun to read, and has yet to hand over.
    pub arriving_bytes: usize,
    /// Listings that are kept ready to be sent.
    pub listing_bytes: usize,
    /// A directory whose listing so many clients have is served in a pack.
    pub crowd: usize,
    /// When more clients than this are to be told the same, only so many are unanswered at a time. A shard with
    /// more links is crowded, and so is a file with more readers.
    pub notices: usize,
    /// A directory with this many leaves takes nothing new, since its head is rewritten whole.
    pub leaves: usize,
    /// Heads whose count of writes the state keeps. Beyond it, counts go to their birthplaces.
    pub head_counts: usize,
    /// How often directories are listed as having something that a snapshot keeps. Their birthplaces
    /// stand in for the rest.
    pub kept_homes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            cache_bytes: 1 << 30,
            page_bytes: 128 << 10,
            dirty_bytes: 48 << 20,
            dirty_age: Duration::from_secs(10),
            log_records: 1000,
            capabilities: 4 << 20,
            fragments: 128,
            keys_per_turn: 1 << 16,
            record_bytes: 4 << 20,
            holds: 1 << 19,
            waiting_bytes: 256 << 20,
            records: 1 << 21,
            reply_bytes: 1 << 30,
            arriving_bytes: 256 << 20,
            listing_bytes: 64 << 20,
            crowd: 8,
            notices: 128,
            leaves: 1 << 16,
            head_counts: 1 << 14,
            kept_homes: 1 << 14,
        }
    }
}

impl Limits {
    /// What a shard takes, besides its cache of pages, when it is at all of the default limits at once.
    const BYTES: u128 = 3800 << 20;

    /// Removed files and directories that are not freed yet. Any further removal waits. It is more than
    /// holds can keep alive.
    pub(crate) fn orphans(&self) -> usize {
        self.holds.saturating_mul(4)
    }

    /// Unused blocks that are yet to be deleted. Any more are left to the sweep.
    pub(crate) fn garbage(&self) -> usize {
        self.holds.max(1 << 16)
    }

    /// The default limits, made smaller alike until the shard takes no more than this besides its cache.
    pub fn within(bytes: usize) -> Limits {
        let most = Limits::default();
        let part = |of: usize| of.min((of as u128 * bytes as u128 / Limits::BYTES) as usize);
        Limits {
            dirty_bytes: part(most.dirty_bytes),
            capabilities: part(most.capabilities),
            holds: part(most.holds),
            waiting_bytes: part(most.waiting_bytes),
            records: part(most.records),
            reply_bytes: part(most.reply_bytes),
            arriving_bytes: part(most.arriving_bytes),
            listing_bytes: part(most.listing_bytes),
            ..most
        }
    }
}

/// Chosen by the driver, and never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Pairs a store result with the operation that caused it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

#[derive(Clone, Debug)]
pub enum Input {
    /// A client connected. It may do so while the shard is still replaying.
    Linked {
        link: LinkId,
        session: SessionId,
        name: String,
        rights: Rights,
    },
    /// Comes with each of the session's links: the version of the wire that its client speaks.
    Speaks {
        session: SessionId,
        wire: u16,
    },
    Client {
        link: LinkId,
        message: ToShard,
    },
    /// The client has sent something that the driver has yet to read, so it is not silent.
    Unread(LinkId),
    /// A client has had to wait long for its link, so others may still be waiting.
    CallersWaited,
    /// The session has just called, and the server has not let it in. So it is not silent either.
    KeptOut(SessionId),
    /// A link is gone. This also comes when the driver broke the link itself, because its queue to
    /// the client was full.
    Unlinked(LinkId),
    Peer {
        from: ShardId,
        message: PeerMessage,
    },
    Keeper {
        from: KeeperName,
        message: FromKeeper,
    },
    /// What was on its way to or from that keeper may be lost.
    KeeperUnlinked(KeeperName),
    /// The result of a store operation. It comes exactly once for each [`Effect::Store`], if only
    /// to say that it timed out.
    Stored {
        ticket: Ticket,
        result: StoreResult,
    },
    /// The balancer asks for a move. The request is dropped if it cannot be met now.
    Move {
        dir: Id,
        to: ShardId,
    },
    /// One step of ending the session's holds. Answered by [`Event::Evicted`] with the same number.
    Evict {
        session: SessionId,
        step: Eviction,
        number: u64,
    },
    /// Wanted about once in a read lease, for as long as [`Status::overdue_flushes`] is not zero.
    Canary(Canary),
    /// Another server may be about to take the shard. For a moment the shard gives shorter leases,
    /// which a successor has less long to wait for.
    Warn,
    /// Serves on while its leases run out, and then stops with [`Stop::Resigned`].
    Resign,
    /// Another server has claimed the shard. It stops with [`Stop::Deposed`].
    Deposed,
}

/// What has become of a block that the driver sent to the store by the way that clients' blocks take.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Canary {
    /// It was stored within a read lease. It vouches for every writer but those that were `delayed`.
    Prompt {
        took: Duration,
        delayed: Delayed,
    },
    Slow,
    /// The store is full, or says no.
    Refused,
}

#[derive(Clone, Debug)]
pub enum Effect {
    Send {
        link: LinkId,
        message: ToClient,
    },
    Close(LinkId),
    /// A message to whoever hosts that shard. It may be lost, repeated or overtaken, and may be 64
    /// MB long.
    Peer {
        to: ShardId,
        message: PeerMessage,
    },
    /// It may be lost too. Each keeper should get its messages in order, or commits go through the store.
    Keeper {
        to: KeeperName,
        message: ToKeeper,
    },
    Store {
        ticket: Ticket,
        op: StoreOp,
    },
    Report(Event),
    /// The shard is finished: close its links and drop it.
    Stop(Stop),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stop {
    #[error("another server has taken the shard over")]
    Deposed,
    #[error("it has resigned, and its successor need not wait")]
    Resigned,
    #[error("{key} is damaged ({why}); restore it from a replica or a backup")]
    Damaged { key: String, why: String },
    #[error("cannot read {key}: {why}")]
    Newer { key: String, why: Newer },
}

impl Stop {
    pub(crate) fn unreadable(key: String, why: Damaged) -> Stop {
        match why {
            Damaged::Newer(why) => Stop::Newer { key, why },
            _ => Stop::Damaged { key, why: why.to_string() },
        }
    }
}

/// For logs, metrics and the simulator's counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Serving {
        term: u64,
        replayed: u64,
        took: Duration,
    },
    /// The fence has taken over this many edits that only a deposit had.
    TailRecovered {
        edits: u64,
    },
    /// The predecessor was of release 0.2.0. Whatever it answered early after `kept` is lost.
    FencedBlind {
        kept: LogMark,
    },
    /// Several clients are filling a striped directory, and these of its stripes are still with it. It is reported
    /// with each of their creates.
    Crowded {
        dir: Id,
        stripes: Vec<Id>,
    },
    MoveDropped {
        dir: Id,
        to: ShardId,
    },
    /// The export record is durable.
    Exported {
        dir: Id,
        to: ShardId,
    },
    Imported {
        dir: Id,
        from: ShardId,
    },
    /// The importer has logged the bundle. The subtree was unserved for at most `pause`.
    Moved {
        dir: Id,
        to: ShardId,
        pause: Duration,
        bytes: u64,
    },
    Expired {
        session: SessionId,
        file: Id,
    },
    /// A writer's hold has expired. It may have uploaded this block and later ones, which are now garbage.
    Abandoned {
        file: Id,
        next: baton_protocol::BlockId,
    },
    /// The file lacks changes that the client of this name had buffered, or may. It is repeated for as long
    /// as that is recorded.
    Loss {
        client: String,
        file: Id,
    },
    /// The step of an eviction is durable, and no hold of that session had been on its way from here to another
    /// shard for this long before it. `None` if the shard could not take it.
    Evicted {
        number: u64,
        settled_for: Option<Duration>,
        /// Of the session's holds that have locks.
        newest: Option<Token>,
    },
    /// The session has been evicted, because it did not flush this file although the store was well.
    Defaulted {
        session: SessionId,
        file: Id,
    },
    /// A revocation had to wait out this reader's lease.
    SlowReader {
        session: SessionId,
        home: Id,
    },
    Checkpointed {
        position: u64,
        bytes: u64,
    },
    Split {
        dir: Id,
        pages: u64,
    },
    Compacted {
        file: Id,
        extents: u64,
    },
    /// The background has freed what a large truncate, punch or write had replaced.
    Freed {
        file: Id,
    },
    Reaped {
        id: Id,
    },
    Transacted {
        committed: bool,
    },
    Damaged {
        key: String,
        why: String,
    },
    StoreFailed {
        why: String,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Zero until the claim is won.
    pub term: u64,
    /// Replay is over, the shard is within a lease, and an append has succeeded lately.
    pub serving: bool,
    /// How long the store has kept the current append, or a step of replay, waiting.
    pub stalled_for: Duration,
    /// That step is the read of its anchor, from the data store.
    pub awaits_anchor: bool,
    /// The store says no to that append or step, so the shard fails the calls that need it.
    pub is_refused: bool,
    pub log_position: u64,
    /// How long the store has kept a checkpoint, or the deletions that follow one, waiting.
    pub untrimmed_for: Duration,
    pub subtrees: Vec<Id>,
    pub moves_in_flight: u64,
    pub transactions_in_flight: u64,
    pub clients: u64,
    pub capabilities: u64,
    pub holds: u64,
    pub waiting: u64,
    /// Files whose writers were asked to flush more than a read lease ago, and have not.
    pub overdue_flushes: u64,
    pub cache_bytes: u64,
    pub dirty_bytes: u64,
    /// Objects that were missing or corrupt when they were last read.
    pub damaged_objects: u64,
    /// The keys of the first few of them, each with what is wrong.
    pub damage: Vec<(String, String)>,
    /// How many takeovers of this shard have fenced blind, as far as its log remembers.
    pub blind_fences: u64,
    /// Those whose top directory it owns. What other shards have added may be half a read lease old.
    pub volumes: Vec<VolumeReport>,
    pub counters: Counters,
}

/// Counts since this start of the shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub requests: u64,
    pub changes: u64,
    /// Changes answered from their completion records.
    pub repeats: u64,
    pub redirects: u64,
    pub revocations: u64,
    pub listings: u64,
    /// Messages to and from clients and other shards.
    pub messages: u64,
    pub appends: u64,
    pub pages_loaded: u64,
    pub pages_written: u64,
    pub exports: u64,
    pub imports: u64,
    /// Holds with a right to write that have expired.
    pub expiries: u64,
    /// How often a request was tried, and how many keys and holds all work has looked at.
    pub tries: u64,
    pub keys_visited: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientStatus {
    pub session: SessionId,
    pub name: String,
    pub credential: u64,
    pub lease_left: Duration,
    pub requests: u64,
    /// Revocations that had to wait out its lease.
    pub slow_revocations: u64,
}
