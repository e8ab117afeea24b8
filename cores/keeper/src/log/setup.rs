//! What a log is given, and what it tells an operator.

use std::fmt;
use std::time::Duration;

use baton_protocol::{Level, ShardId};
use serde::{Deserialize, Serialize};

use crate::message::KeeperName;
use crate::notes::Doubt;

#[derive(Clone, Debug)]
pub struct Setup {
    pub file_system: u64,
    pub shard: ShardId,
    /// The term that the shard's claim has been won with.
    pub term: u64,
    /// Drawn at random for each start.
    pub nonce: u64,
    /// Stored objects are sealed with it.
    pub level: Level,
    /// Where the log begins, if it has never been trimmed. Only then may it lack an index.
    pub first: Option<u64>,
    pub limits: Limits,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A record that some member has not answered for after this long is drained at once. If that is quicker, the member is replaced.
    pub late: Duration,
    /// Calls that have no answer are repeated after this long.
    pub repeat: Duration,
    /// A record that nothing waits for is drained after this long.
    pub drain: Duration,
    /// No record is taken while the oldest undrained one is this much older than a slow store explains, or while they all have this weight.
    pub undrained_time: Duration,
    pub undrained_bytes: usize,
    /// The most that the records in the index weigh, except after one drain that something has waited for.
    pub tail_bytes: usize,
    /// They go into a run after this long, before pages have their edits. If a backup is copied over the store,
    /// that run then shows that the index is older than the pages.
    pub tail_time: Duration,
    /// The same of a run, unless it has only one.
    pub run_bytes: usize,
}

impl Limits {
    pub fn of_read_lease(lease: Duration) -> Limits {
        Limits {
            late: Duration::from_millis(40).min(lease / 16),
            repeat: lease / 16,
            drain: Duration::from_millis(100).min(lease / 8),
            undrained_time: lease,
            undrained_bytes: 8 << 20,
            tail_bytes: 16 << 10,
            tail_time: Duration::from_secs(4),
            run_bytes: 1 << 20,
        }
    }
}

/// A keeper that an operator wants logs to use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub name: KeeperName,
    /// No two members of a segment have the same.
    pub machine: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub waits: Option<Wait>,
    /// The keepers that the index names. One that is no longer listed is needed until it has left these.
    pub keepers: Vec<KeeperName>,
    /// Empty while commits go through the store.
    pub members: Vec<KeeperName>,
    pub away: Vec<KeeperName>,
    /// Most keepers are away, so the last answers are as safe as the store, and nobody vouches for that.
    pub is_unvouched: bool,
    pub undrained_records: u64,
    pub undrained_bytes: u64,
    /// These two count from the start of the term.
    pub swaps: u64,
    pub segments: u64,
}

/// Why a log has not been taken over yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    Store,
    NoKeepers,
    Vouching(Doubt),
    /// These members of the open segment have not answered, and the others cannot tell where it ends.
    Closing {
        silent: Vec<KeeperName>,
    },
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Wait::Store => write!(f, "the store has yet to answer"),
            Wait::NoKeepers => write!(f, "no keepers are listed"),
            Wait::Vouching(doubt) => doubt.fmt(f),
            Wait::Closing { silent } if silent.is_empty() => write!(
                f,
                "too many keepers have lost their disks or have older copies of them, so nobody knows where the log ends"
            ),
            Wait::Closing { silent } => {
                let names = Vec::from_iter(silent.iter().map(|it| &*it.0)).join(", ");
                write!(
                    f,
                    "the last records of the log may be only at {names}, which gave no answer"
                )
            }
        }
    }
}
