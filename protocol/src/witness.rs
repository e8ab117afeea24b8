//! What the witnesses of release 0.2.0 have left in stores and on the wire.
//!
//! A shard of that release could answer **early**, ahead of the store, once two other servers, its
//! **witnesses**, held the edits in memory. A witness that was left holding edits wrote them to the store,
//! as a [`Deposit`]. No later shard answers early, but it may succeed one that did.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ShardId;

/// One start of one server. A server that has restarted has forgotten what it held, and so is
/// another witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessId {
    /// The server, known by its own shard.
    pub server: ShardId,
    pub incarnation: u64,
}

/// A place in a shard's log: after the edit numbered `lsn` of the start that has `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogMark {
    pub term: u64,
    pub lsn: u64,
}

/// The edits that follow the LSN `after`, up to and including `through`. A batch ends only where a
/// change is whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub after: u64,
    pub through: u64,
    /// Only a shard can read them.
    pub edits: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToWitness {
    pub shard: ShardId,
    /// The term whose edits are meant. A successor names its predecessor's.
    pub term: u64,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Keep these batches, and drop those up to `stored`, which the store has. Without batches it
    /// asks whether the witness is there. Answered by [`Testimony::Holding`].
    Hold { stored: u64, batches: Vec<Batch> },
    /// Acknowledge nothing more of this term. Answered by [`Testimony::Sealed`].
    Seal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromWitness {
    pub witness: WitnessId,
    pub term: u64,
    pub testimony: Testimony,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// Every edit up to `through` is with this witness or in the store.
    Holding { through: u64 },
    /// All that the witness holds of the term, in order. There may be gaps.
    Sealed { tail: Vec<Batch> },
}

/// A copy of a witness's tail in the store. A shard has one, which is only ever swapped for one that
/// reaches further. That loses nothing, since whatever the later one lacks is in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    /// Every edit of that term up to this one is in `tail` or in the log.
    pub reaches: LogMark,
    pub tail: Vec<Batch>,
}

impl Deposit {
    pub fn key(shard: ShardId) -> String {
        format!("tail/{shard}")
    }
}
