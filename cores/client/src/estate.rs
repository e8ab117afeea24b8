//! What a client leaves to its **heir**, another process on its machine that goes on with its session.
//!
//! To the shards that is a broken link, so nothing that is cached is passed on. Nor is anything that is
//! buffered or unanswered: a client is handed over only at rest. Times are ticks of the machine's clock.
//! These types are pinned, since the heir may be of a later release.

use std::ops::Range;

use baton_protocol::events::Author;
use baton_protocol::message::Reach;
use baton_protocol::permission::Permit;
use baton_protocol::{Error as Refusal, Id, Lock, Seq, SessionId, ShardId, Timestamp, Token};
use serde::{Deserialize, Serialize};

use crate::{Access, Error, Generation, Handle};

#[derive(Clone, Serialize, Deserialize)]
pub struct Estate {
    pub session: SessionId,
    pub(crate) began: u64,
    pub(crate) last_request: Seq,
    pub(crate) lease: LeaseEstate,
    /// How far each shard's log had come.
    pub(crate) seen: Vec<(ShardId, Reach)>,
    pub(crate) changed_directories: Vec<Id>,
    pub(crate) losses: LossesEstate,
    pub(crate) files: Vec<FileEstate>,
    pub(crate) openings: Vec<OpeningEstate>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LeaseEstate {
    pub generation: Generation,
    pub void_below: Seq,
    pub evictions: Vec<Timestamp>,
    pub neighbours_until: u64,
    pub announced_until: u64,
    pub old_locks_until: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FileEstate {
    pub id: Id,
    pub hold: Option<HoldEstate>,
    pub locks: Vec<Lock>,
    pub was_written: bool,
    pub has_recorded_pages: bool,
    pub last_block: u64,
    pub author: Author,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HoldEstate {
    pub token: Token,
    /// It has no right to buffer.
    pub grant: Option<baton_protocol::Grant>,
    pub confirmed: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OpeningEstate {
    pub handle: Handle,
    pub id: Id,
    pub access: Access,
    pub generation: Generation,
    pub permit: Option<Permit>,
    pub has_written: bool,
    pub has_placed: bool,
    pub has_lost: bool,
    pub fails_reads: bool,
    pub fail_next_write: Option<Cause>,
    pub fail_next_sync: Option<Cause>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LossesEstate {
    pub files: Vec<LossEstate>,
    pub unreported: Option<Cause>,
    pub overflow: Option<Cause>,
    pub count: u64,
    pub without_expiry: u64,
    pub unrecorded: Vec<Id>,
    /// The version of each session's record that has been dealt with.
    pub recorded: Vec<(Id, Vec<(SessionId, u64)>)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LossEstate {
    pub id: Id,
    pub why: Cause,
    pub bytes: Vec<Range<u64>>,
    pub fails_sync_all: bool,
    pub is_unmarked: bool,
    pub is_stub: bool,
    pub lacks_only_old_stores: bool,
    pub is_rewritten: bool,
}

/// Of a lost write, as far as programs can tell.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Cause {
    Other,
    StoreFull,
    OverQuota,
}

impl Cause {
    pub fn of(error: &Error) -> Cause {
        match error.errno() {
            libc::ENOSPC => Cause::StoreFull,
            libc::EDQUOT => Cause::OverQuota,
            _ => Cause::Other,
        }
    }

    pub fn error(self) -> Error {
        match self {
            Cause::Other => Error::Lost,
            Cause::StoreFull => Error::StoreFull,
            Cause::OverQuota => Refusal::OverQuota.into(),
        }
    }
}
