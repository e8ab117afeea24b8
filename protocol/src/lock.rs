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

/// The steps of an operator's eviction. Each is taken at every shard before the next begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Eviction {
    /// Changes nothing, and finds the newest hold that the session took before it was evicted.
    Survey,
    /// Breaks the session's link, and ends its holds but for their locks. The time tells one order
    /// from the next.
    Order(Timestamp),
    /// No shard will make the session's older changes now, so the locks of the holds up to this one
    /// may pass on. A later hold may be from after the client had heard of the order.
    FreeLocks(Token),
}
