//! The claim: the one object of a shard that is rewritten in place. It says who runs the shard, and
//! where replay starts.

use baton_protocol::ShardId;
use serde::{Deserialize, Serialize};

use super::{Stored, are_counts};

/// Who runs a shard, as the store has it under [`Claim::key`], sealed. Its owner rewrites it with
/// each checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Rises with every attempt to take the shard.
    pub term: u64,
    pub host: String,
    pub(crate) nonce: u64,
    /// Replay starts from this checkpoint: (the log position it covers up to, its writer's term).
    pub(crate) checkpoint: Option<(u64, u64)>,
    /// What the last checkpoint made useless, in case its writer did not live to delete it.
    pub(crate) trimmed: Trimmed,
}

impl Claim {
    pub fn key(shard: ShardId) -> String {
        format!("shard/{shard}")
    }

    pub(crate) fn replay_from(&self) -> u64 {
        self.checkpoint.map_or(0, |(position, _)| position)
    }
}

impl Stored for Claim {
    /// A claim that trimmed beyond its checkpoint would delete the live log.
    fn is_sound(&self) -> bool {
        are_counts([self.term, self.replay_from()])
            && self.trimmed.records.end <= self.replay_from()
            && self.trimmed.checkpoint.is_none_or(|old| Some(old) != self.checkpoint)
    }
}

/// The log records and the older checkpoint that a checkpoint has made useless.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trimmed {
    pub records: std::ops::Range<u64>,
    /// The records that must stay.
    pub fences: Vec<u64>,
    pub checkpoint: Option<(u64, u64)>,
}
