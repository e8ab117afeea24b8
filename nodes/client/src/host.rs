//! All that a client knows of the world.

use std::ops::Range;
use std::time::Duration;

use baton_net::problems::Report;
use baton_protocol::block::{PartRead, Span};
use baton_protocol::message::{Rights, ToClient, ToShard};
use baton_protocol::pack::PackId;
use baton_protocol::store::{Condition, StoreError, StoreOp, StoreReply, StoreResult};
use baton_protocol::{
    BlockId, Id, Leases, NextBatch, Original, SessionId, ShardId, Tick, Timestamp,
};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;

use crate::{Generation, Stale};

/// Given the same answers in the same order, a client does the same things. No method may call
/// back into the client, or poll a task, before it returns.
pub trait Host: Send + Sync + 'static {
    /// A steady clock that counts suspend.
    fn now(&self) -> Tick;

    /// By how many nanoseconds that clock is ahead of the machine's own.
    fn clock_lead(&self) -> i64 {
        0
    }

    fn wall(&self) -> Timestamp;

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;

    fn spawn(&self, task: BoxFuture<'static, ()>);

    fn leases(&self) -> Leases;

    /// What the credential allows.
    fn rights(&self) -> Rights {
        Rights::ALL
    }

    /// Whether the client is to check its own state as it goes, which is slow.
    fn checks_invariants(&self) -> bool {
        false
    }

    /// Random, and never zero.
    fn new_session(&self) -> SessionId;

    /// The session will dial no more.
    fn end_session(&self, _: SessionId) {}

    /// One attempt. The client tries again, with backoff.
    fn dial(
        &self,
        shard: ShardId,
        session: SessionId,
        name: &str,
    ) -> BoxFuture<'static, Result<Link, String>>;

    /// Why dials fail, if calls should not wait for that to pass.
    fn denial(&self) -> Option<baton_protocol::Denial> {
        None
    }

    /// Whether the shard's server says that it is, so that a link to it is not given up for being slow.
    fn is_overloaded(&self, _: ShardId) -> bool {
        false
    }

    /// One attempt to read or to discard a file's block.
    fn store(&self, op: StoreOp) -> BoxFuture<'static, StoreResult>;

    /// One attempt to read a part of a file's block. `None` if the block is missing.
    fn read_part(&self, read: PartRead) -> BoxFuture<'static, Result<Option<Proven>, StoreError>> {
        let stored = self.store(read.of_the_store());
        Box::pin(async move { Ok(Proven::of_reply(read, stored.await?)) })
    }

    /// One attempt to create a file's block.
    fn upload(&self, upload: Upload) -> Uploading;

    /// One attempt to create a file's block as a copy of another.
    fn copy(&self, _: BlockCopy) -> BoxFuture<'static, Result<Copied, StoreError>> {
        Box::pin(async { Ok(Copied::Declined) })
    }

    /// Whether a block's name decides which of the store's daemons it waits for, so that a late one is worth
    /// sending under another.
    fn hedges_uploads(&self) -> bool {
        false
    }

    /// An upload by way of a gateway or a server. `None` if uploads go that way anyhow.
    fn upload_by_gateway(&self, _: Upload) -> Option<Uploading> {
        None
    }

    /// Like [`Host::store`], for a read that no cache on the way may answer.
    fn read_afresh(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        self.store(op)
    }

    /// Whether the gateways have no bandwidth to spare for guesses.
    fn is_crowded(&self) -> bool {
        false
    }

    /// One attempt to read a part of a pack by way of a gateway.
    fn read_pack(&self, _: PackId, _: Range<u32>) -> BoxFuture<'static, Option<Bytes>> {
        Box::pin(async { None })
    }

    /// Dials the gateways before any block needs them.
    fn dial_early(&self) {}

    /// The shards that there are.
    fn shards(&self) -> Vec<ShardId> {
        Vec::new()
    }

    fn space(&self) -> BoxFuture<'static, Result<Space, StoreError>>;

    /// Tells the operators of a failure that no server can see. It may be called at every failure.
    fn report(&self, _: Report) {}
}

/// What is said to be the [proven form](baton_protocol::block::part) of a span. It has not been checked.
#[derive(Clone, Debug)]
pub struct Proven {
    pub span: Span,
    pub body: Bytes,
}

impl Proven {
    /// From the reply to [`PartRead::of_the_store`]. `None` if the block is missing.
    pub(crate) fn of_reply(read: PartRead, reply: StoreReply) -> Option<Proven> {
        let StoreReply::Found { body, .. } = reply else { return None };
        Some(Proven { span: read.wanted.in_whole_stripes(read.block_len), body })
    }
}

/// A block on its way to the store.
#[derive(Clone, Debug)]
pub struct Upload {
    pub file: Id,
    pub block: BlockId,
    pub body: Bytes,
    /// Its batch, if that asks to go beyond a gateway's limit on uncommitted blocks.
    pub overdraft: Option<NextBatch>,
}

pub type Uploading = BoxFuture<'static, Result<Uploaded, StoreError>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uploaded {
    Stored,
    /// A gateway has too many blocks of this session or credential that are not committed.
    OverLimit,
}

impl Upload {
    /// For a client that has keys to the store.
    pub fn into_put(self) -> StoreOp {
        StoreOp::Put { key: self.block.key(self.file), body: self.body, when: Condition::Always }
    }

    /// What its route is chosen by. All overdrafts go by the same gateway, or two batches could each
    /// hold the overdraft of one gateway and wait for that of the other.
    pub fn routing_key(&self) -> String {
        self.overdraft.map_or_else(|| self.block.key(self.file), |_| "overdraft".into())
    }
}

#[derive(Clone, Copy, Debug)]
pub struct BlockCopy {
    pub file: Id,
    pub block: BlockId,
    pub original: Original,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copied {
    Stored,
    /// See [`Uploaded::OverLimit`].
    OverLimit,
    /// The original is missing or damaged, or the route makes no copies.
    Declined,
}

/// One connection to one shard. The client closes it by dropping both halves.
pub struct Link {
    /// Never blocks. Returns false if the link is broken, or too far behind.
    pub send: Box<dyn FnMut(ToShard) -> bool + Send>,
    /// Must end when the shard is taken over or the path to it dies, since a client bears with
    /// a quiet link for half a write lease.
    pub receive: BoxStream<'static, ToClient>,
}

/// The room for file data, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Space {
    pub total: u64,
    pub available: u64,
}

/// Whoever keeps a client's [leased](crate::Leased) answers, as the kernel does for a mount.
pub trait UpperCache: Send + Sync + 'static {
    /// The client has stopped giving these answers. It calls this before it gives any other, so this
    /// must not call back into the client. The future runs in a task of its own, and may. A
    /// revocation is acknowledged when the future ends; nothing else waits for it.
    ///
    /// It is also called when the client drops something for its own reasons, and for each open
    /// file when a lease lapses. It is not called for a name or attribute that this client has
    /// just changed, if the call that changed it gave the new answer.
    ///
    /// The future must not wait for pages that cannot be dropped before they are written back. No other
    /// client changes their file before they have been [taken back](UpperCache::take_pages_back).
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, ()>;

    /// The right under which pages were [handed out](crate::Client::prepare_to_map) is to be given up.
    /// The future ends when they are gone and their write-backs have returned. It must neither give
    /// up nor wait for a fetch. Like `forget`, this must not call back into the client.
    fn take_pages_back(&self, _file: Id) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// The client has expired, and `generation` has begun. It must not call back into the client.
    fn expired(&self, _generation: Generation) {}

    /// Another client has changed an open file that no capability covers, or was refused a lock on
    /// it. That client's call waits for the future, but for no longer than a read lease.
    fn catch_up(&self, _file: Id) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }

    /// Another client has writes to an open file in its buffer, none of which begins a new page. It is enough
    /// to ask before any of the file's bytes is next shown. That client's write waits as for a catch-up.
    fn heed_warning(&self, file: Id) -> BoxFuture<'static, ()> {
        self.catch_up(file)
    }

    /// Another client keeps writes to the file, and reads that need them fail with `why`. Returns whether
    /// the size must include them. Nobody will say so if they are lost, or if their writer falls silent.
    fn kept_elsewhere(&self, _file: Id, _why: &crate::Error) -> bool {
        true
    }

    /// Whether it is certain that the machine's dead mount, whose record this is, had committed every store into the file's pages.
    fn knows_stores_saved(&self, _record: baton_protocol::MarkReport) -> BoxFuture<'static, bool> {
        Box::pin(async { false })
    }

    /// The attributes of a directory that has been removed, if somebody may still be working in it.
    fn remains(&self, _dir: Id) -> Option<crate::Attr> {
        None
    }

    /// The names by which the file was last reached, to tell a person when the servers cannot.
    fn last_path(&self, _file: Id) -> Option<Vec<baton_protocol::Name>> {
        None
    }
}
