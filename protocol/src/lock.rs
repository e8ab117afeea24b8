use serde::{Deserialize, Serialize};

use crate::{Timestamp, Token};

/// `flock` and `fcntl` locks never meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Flock,
    Range,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockMode {
    Shared,
    Exclusive,
    Unlock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub kind: LockKind,
    pub mode: LockMode,
    /// Tells one holder from another within a session.
    pub owner: u64,
    pub pid: u32,
    pub first: u64,
    /// Inclusive.
    pub last: u64,
}

/// What an operator's eviction asks of every shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Eviction {
    /// Changes nothing. It keeps its place on the wire.
    Survey,
    /// Breaks the session's link, and ends its holds but for their locks. The time tells one order
    /// from the next.
    Order(Timestamp),
    /// Changes nothing either, since the other mounts of the session's machine may count on its locks.
    FreeLocks(Token),
}
