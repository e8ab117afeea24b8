//! What a core may ask of the object store, as plain data.
//!
//! The store's conditional write is the only consensus in batonfs. It has three outcomes: won,
//! lost ([`StoreError::Lost`]) and unknown ([`StoreError::Unavailable`]).

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::SessionId;

/// Names one state of one object. Only the backend knows what is inside.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version(pub String);

/// When a put may take effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// For immutable objects under names that nobody else can choose. The version that such a put
    /// returns means nothing.
    Always,
    Absent,
    /// Lost if the object has another version, or is gone. Not for the records of a log.
    Matches(Version),
    /// As `Absent`, for the owner of a log. Whoever else puts this record must use `Fence`, or the same
    /// bytes. A store can then take it while a part of the store is stalled.
    Next,
    /// As `Absent`, for a record that may be racing with a `Next`.
    Fence,
}

/// Keys are `/`-separated words of `[0-9a-z.-]`, at most 200 bytes. Keys that begin with `data/`
/// are file blocks, which clients read and write; all others are metadata, for servers only.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreOp {
    Get {
        key: String,
    },
    /// Returns fewer bytes where the object ends. The version it returns means nothing.
    GetRange {
        key: String,
        offset: u64,
        len: u64,
    },
    /// Atomic, and durable once it succeeds. No get sees it before it is durable.
    Put {
        key: String,
        body: Bytes,
        when: Condition,
    },
    /// Deleting what is not there succeeds.
    Delete {
        key: String,
    },
}

impl StoreOp {
    pub fn key(&self) -> &str {
        let (StoreOp::Get { key }
        | StoreOp::GetRange { key, .. }
        | StoreOp::Put { key, .. }
        | StoreOp::Delete { key }) = self;
        key
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreReply {
    Found { body: Bytes, version: Version },
    Missing,
    Written(Version),
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum StoreError {
    /// The condition did not hold. If the same put was ever tried before, by the caller or by a
    /// retry inside the backend, it may have lost to itself: read the object back.
    #[error("another writer was first")]
    Lost,
    /// The write did not happen.
    #[error("the store is full")]
    Full,
    /// The store answered, and said no: the keys lack the right, it is read-only, or the pool or
    /// bucket is gone. This says nothing of a condition, and a copy that the backend sent earlier
    /// may have landed. So the outcome of a write is unknown.
    #[error("the store refuses: {0}")]
    Refused(String),
    /// A write may have happened, or may still happen later.
    #[error("the store did not answer: {0}")]
    Unavailable(String),
}

pub type StoreResult = Result<StoreReply, StoreError>;

/// The sessions whose uploads a gateway has lately kept waiting, through no fault of their own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delayed {
    pub sessions: BTreeSet<SessionId>,
    /// There were too many to list.
    pub is_incomplete: bool,
}

impl Delayed {
    pub fn may_include(&self, session: SessionId) -> bool {
        self.is_incomplete || self.sessions.contains(&session)
    }

    pub fn merge(&mut self, other: Delayed) {
        self.sessions.extend(other.sessions);
        self.is_incomplete |= other.is_incomplete;
    }
}
