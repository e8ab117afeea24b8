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
    /// Replay starts from this checkpoint.
    pub(crate) checkpoint: Option<Checkpoint>,
    /// What the last checkpoint made useless, in case its writer did not live to delete it.
    pub(crate) trimmed: Trimmed,
}

impl Claim {
    pub fn key(shard: ShardId) -> String {
        format!("shard/{shard}")
    }

    /// Records before this position may have been trimmed.
    pub fn replay_from(&self) -> u64 {
        self.checkpoint.map_or(0, |checkpoint| checkpoint.position)
    }

    /// Where the log's objects end, if replay starts beyond them, in the replicated log. Until then a claim
    /// trims all objects that its checkpoint covers.
    pub fn objects_end(&self) -> Option<u64> {
        Some(self.trimmed.records.end).filter(|end| *end < self.replay_from())
    }
}

impl Stored for Claim {
    /// A claim that trimmed beyond its checkpoint would delete the live log.
    fn is_sound(&self) -> bool {
        are_counts([self.term, self.replay_from()])
            && self.trimmed.records.end <= self.replay_from()
            && self
                .trimmed
                .checkpoint
                .is_none_or(|old| !self.checkpoint.is_some_and(|it| it.is(old)))
            && self.checkpoint.iter().chain(&self.trimmed.checkpoint).all(|it| it.parts > 0)
    }
}

/// Names the objects of one checkpoint. Their contents, end to end, are the encoded state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// It covers the log up to here.
    pub position: u64,
    /// Its writer's.
    pub term: u64,
    pub parts: u16,
}

impl Checkpoint {
    fn is(self, other: Checkpoint) -> bool {
        (self.position, self.term) == (other.position, other.term)
    }

    pub fn key(self, shard: ShardId, part: u16) -> String {
        let Checkpoint { position, term, parts } = self;
        match parts {
            1 => format!("snap/{shard}/{position:016x}.{term}"),
            _ => format!("snap/{shard}/{position:016x}-{part:04x}.{term}"),
        }
    }

    pub fn keys(self, shard: ShardId) -> impl Iterator<Item = String> {
        (0..self.parts).map(move |part| self.key(shard, part))
    }

    /// The shard and the position of the checkpoint that has this key.
    pub fn place(key: &str) -> Option<(ShardId, u64)> {
        let (shard, rest) = key.strip_prefix("snap/")?.split_once('/')?;
        Some((ShardId(shard.parse().ok()?), u64::from_str_radix(rest.get(..16)?, 16).ok()?))
    }

    /// Whether the object with this key is one of several, and so cannot be decoded by itself.
    pub fn is_part(key: &str) -> bool {
        key.contains('-')
    }
}

/// The log records and the older checkpoint that a checkpoint has made useless.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trimmed {
    pub records: std::ops::Range<u64>,
    /// The records that must stay.
    pub fences: Vec<u64>,
    pub checkpoint: Option<Checkpoint>,
}
