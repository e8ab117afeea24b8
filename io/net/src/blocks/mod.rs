//! The protocol by which blocks travel between a client and a gateway.
//!
//! Blocks have connections of their own, so that bulk never delays a lease. After the greeting, each
//! side sends frames: a small encoded header, and a body of raw bytes that is never copied into or
//! out of a message. Many calls are under way at once, and answers come in any order.

mod frame;
mod link;

use std::time::Duration;

use baton_protocol::block::{Hint, PartRead, Span};
use baton_protocol::pack::PackId;
use baton_protocol::store::StoreError;
use baton_protocol::{BlockId, Id, NextBatch, Original};
pub use frame::{FrameReader, FrameWriter, Progress};
pub use link::{BlockLink, Sign};
use serde::{Deserialize, Serialize};

use crate::security::SessionSecret;

/// A client keeps at most this many bytes under way in each [`Lane`] of a link.
/// A gateway has room for that, so it never has to stop reading from a polite client.
pub const LINK_WINDOW: u32 = 32 << 20;
/// Every call counts as at least this many bytes, which limits their number too.
pub const CALL_COST_MIN: u32 = 64 << 10;
/// While a link has calls under way and the store answers, a gateway is never quiet for much longer.
pub const HEARTBEAT: Duration = Duration::from_millis(20);
/// An answer that asks for an echo gets it when so much of its body has arrived, or all.
pub const ECHO_AFTER: usize = 256 << 10;
/// A longer [`Reply::Part`] comes in several frames, between which other answers can pass.
pub const FRAME_MAX: usize = ECHO_AFTER;
/// The first wire that has [`Request::Part`].
pub const WIRE_OF_PARTS: u16 = 21;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call {
    pub number: u64,
    pub request: Request,
}

/// A request names a block and never a key, so no metadata can be asked for. It names the block's
/// file too, whose id says where in the tree the block belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// A range of the stored object. A client whose last read failed its hash asks for a `fresh`
    /// one, which drops what the gateway has cached of the block. One that `may_go_elsewhere` can
    /// be answered with [`Reply::Hot`].
    Read { file: Id, block: BlockId, offset: u32, len: u32, fresh: bool, may_go_elsewhere: bool },
    /// The frame's body is the object. The secret shows that the block's session is the caller's.
    Write { file: Id, block: BlockId, secret: SessionSecret },
    /// A write that may go beyond the limits on uncommitted blocks. The block belongs to that batch.
    Overdraw { file: Id, block: BlockId, secret: SessionSecret, batch: NextBatch },
    /// Asks for the memory that a write of this length needs. The reply is [`Reply::Invited`].
    Announce { len: u32, secret: SessionSecret },
    /// The caller will never commit this block of its own. A server deletes it if no extent uses it.
    Discard { file: Id, block: BlockId, secret: SessionSecret },
    /// How full the store is.
    Space,
    /// Is answered as soon as the gateway's store answers anything.
    Probe,
    /// A range of a pack.
    Pack { pack: PackId, offset: u32, len: u32 },
    /// A write of the bytes that another block has. The reply is [`Reply::Missing`] if that is missing or damaged.
    Copy { file: Id, block: BlockId, secret: SessionSecret, original: Original },
    /// A part of a block's payload, with its proof. The reply is [`Reply::Part`], or as to a read. The gateway sends
    /// more than is needed only if its queue is short beside the `bid`, which is the wait that this would save the client.
    /// The client has chosen among `width` gateways. If the block needs far more, it may get nothing but the hint.
    Part { read: PartRead, bid: Duration, width: u8 },
    /// The answer to the call that has this one's number has arrived. It is not answered.
    Echo,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The call's number, and its reply. A heartbeat has neither.
    pub reply: Option<(u64, Reply)>,
    /// The gateway is waiting for a silent store, so this frame is no sign that it can do its work.
    pub is_stalled: bool,
    /// The gateway is sending so much that clients should ask only for what they need.
    pub is_crowded: bool,
    /// Of the client's bodies, since the last answer. The client's own socket would hide how slow they are.
    pub received: Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// The frame's body is what was read.
    Found,
    Missing,
    Done,
    /// The session or its credential has too many blocks here that are not committed.
    OverLimit,
    /// A write's turn for memory has come, and any body that it came with was dropped. The gateway
    /// keeps the memory for the next call that has the same number.
    Invited,
    Space {
        total: u64,
        available: u64,
    },
    Failed(StoreError),
    /// The block is read too much for one gateway. The client asks any, at random.
    Hot,
    /// The body is the proven form of this span. It has `rest` more bytes than this frame.
    Part {
        sent: Span,
        wants_echo: bool,
        hint: Hint,
        rest: u32,
    },
    /// The frame's body is the next of those bytes.
    More,
}

/// A call waits for room in a window, and for a gateway's memory, only behind others of its lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Awaited,
    /// Read-ahead and guesses.
    Ahead,
    Uploads,
}

impl Request {
    /// What the call counts for in windows and limits, given the length of its frame's body.
    pub fn cost(&self, body: usize) -> u32 {
        let to_come = match *self {
            Request::Read { len, .. }
            | Request::Pack { len, .. }
            | Request::Announce { len, .. } => len,
            Request::Copy { original, .. } => original.object_len().try_into().unwrap_or(u32::MAX),
            Request::Part { read, .. } if read.is_valid() => {
                let stored = read.wanted.stored(read.block_len);
                (stored.end - stored.start) as u32
            }
            _ => 0,
        };
        CALL_COST_MIN.max(to_come).max(body as u32)
    }

    /// What must be in the caller's scope.
    pub fn subject(&self) -> Option<Id> {
        match *self {
            Request::Read { file, .. }
            | Request::Write { file, .. }
            | Request::Overdraw { file, .. }
            | Request::Copy { file, .. }
            | Request::Discard { file, .. } => Some(file),
            Request::Pack { pack, .. } => Some(pack.dir),
            Request::Part { read, .. } => Some(read.file),
            Request::Announce { .. } | Request::Space | Request::Probe | Request::Echo => None,
        }
    }

    pub fn lane(&self) -> Lane {
        match self {
            Request::Part { read, .. } if !read.is_awaited => Lane::Ahead,
            _ if self.is_upload() => Lane::Uploads,
            _ => Lane::Awaited,
        }
    }

    pub fn is_upload(&self) -> bool {
        self.uploader().is_some()
    }

    /// The secret of the session that uploads, if this is an upload.
    pub fn uploader(&self) -> Option<SessionSecret> {
        match *self {
            Request::Write { secret, .. }
            | Request::Overdraw { secret, .. }
            | Request::Copy { secret, .. }
            | Request::Announce { secret, .. } => Some(secret),
            _ => None,
        }
    }
}
