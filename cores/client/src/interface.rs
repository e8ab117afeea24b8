//! The words between a [`Core`](crate::Core) and its driver.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Entry, Id, Inode, Leases, Name, NextBatch, Seq, SessionId, ShardId};
use serde::{Deserialize, Serialize};

use crate::Error;

// The switches here are off by default. What each gains, and when to turn it on, stands beside its
// flag in tools/baton/src/mount/args.rs.
#[derive(Clone, Debug)]
pub struct Config {
    pub session: SessionId,
    pub leases: Leases,
    /// Names and inodes in the cache. Inline data counts as one for every 256 bytes.
    pub cached_facts: usize,
    /// Writes wait while this much is buffered, or less if it could not be flushed in time.
    pub dirty_bytes: usize,
    /// Up to this much of one window travels in the flush instead of a block.
    pub inline_bytes: usize,
    /// No write returns before it is committed.
    pub write_through: bool,
    /// Somebody keeps our answers, and must be told [`Effect::Forget`](crate::Effect::Forget).
    pub has_upper_cache: bool,
    /// For a client whose callers can outlive it. It buffers only what its shards have a mark for.
    pub origin: Option<baton_protocol::Origin>,
    /// When it was made.
    pub began: baton_protocol::Tick,
    /// By how many nanoseconds its ticks are ahead of its machine's, as in a time namespace.
    pub clock_lead: i64,
}

/// One connection. A successor to a shard is always reached by another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId {
    pub shard: ShardId,
    pub number: u32,
}

/// A shard's question, whose answer must go back by the same link with the same nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inquiry {
    pub link: LinkId,
    pub nonce: u64,
}

/// One opening of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OpenFile {
    pub id: Id,
    pub handle: Handle,
}

/// A request, as it has gone out by one link.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub link: LinkId,
    pub seq: Seq,
}

/// How a block that is being uploaded stands towards its file's next commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// No flush will name it.
    Unwanted,
    /// An earlier batch of its file has blocks to upload too.
    Later,
    /// Its batch can commit as soon as its own blocks are stored.
    Next { batch: NextBatch },
}

/// Chosen by the driver to pair a call with its [`Effect::Done`](crate::Effect::Done).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// How many times the client has expired. A handle or a call belongs to the generation in which it
/// was opened or begun, and changes nothing in a later one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// One opening of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Handle(pub(crate) u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    Read,
    /// May read too.
    Write,
}

/// Size and mtime include this client's buffered writes.
pub type Attr = Arc<Inode>;

/// An answer, and how long the caller may keep it unless it is told to forget it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leased<T> {
    pub value: T,
    pub valid_for: Duration,
}

impl<T> Leased<T> {
    pub fn uncached(value: T) -> Leased<T> {
        Leased { value, valid_for: Duration::ZERO }
    }
}

/// Part of a directory, in order of [`Name::hashed`], which is each name's cookie.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DirPage {
    pub names: Vec<(Name, Entry)>,
    pub more: bool,
}

/// An answer that must no longer be used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stale {
    Name(Id, Name),
    /// Attributes and data.
    Inode(Id),
}

/// Since the client began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub requests: u64,
    pub resends: u64,
    pub redirects: u64,
    pub renewals: u64,
    pub revocations: u64,
    /// Sent and received.
    pub messages: u64,
    pub cache_hits: u64,
    pub blocks_fetched: u64,
    pub blocks_uploaded: u64,
    pub expiries: u64,
    /// How many times some unsynced changes to a file were lost.
    pub lost_writes: u64,
}

/// A file that lacks writes which have returned to their callers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unstored {
    pub file: Id,
    /// How many bytes it lacks. Names, attributes and a whole file count as none.
    pub bytes: u64,
    /// The client still has the writes, and sends them when the store takes them. Otherwise they are lost.
    pub is_kept: bool,
    pub why: Error,
}
