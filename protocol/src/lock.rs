use serde::{Deserialize, Serialize};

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
