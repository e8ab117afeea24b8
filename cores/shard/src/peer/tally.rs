//! What shards tell each other of volumes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::state::{Sums, VolumeTable};

/// The term of a shard, and a count within the term.
pub type TallyVersion = (u64, u64);

/// One shard's part of each volume's usage.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub version: TallyVersion,
    pub used: Sums,
    /// The part of that which is in removed files that are still being written.
    pub removed: Sums,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TallyMessage {
    pub tally: Arc<Tally>,
    /// The last of the receiver's that the sender had when it made this one.
    pub has_heard: TallyVersion,
    pub wants_answer: bool,
    /// That of the newest table which the sender knows.
    pub revision: u64,
    /// That table, unless the receiver has said that it knows it.
    pub table: Option<Arc<VolumeTable>>,
}
