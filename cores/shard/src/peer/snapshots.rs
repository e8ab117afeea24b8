//! What shards tell each other of one volume's snapshots. `snapshots/mod.rs` has the protocol.

use baton_protocol::Region;
use baton_protocol::snapshot::Era;
use serde::{Deserialize, Serialize};

use crate::state::Eras;

/// Names one answer of one shard for ever: its term, and a count within the term.
pub type Ticket = (u64, u64);

/// How far a shard has come with a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    /// Something has happened since it froze, so the attempt must be given up.
    Failed,
    Flushing,
    Flushed,
    Drained,
    Still,
    /// It has ended the era.
    Ending,
    /// And the store has that.
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    pub ticket: Ticket,
    pub stage: Stage,
    /// What it owns of the volume.
    pub regions: Vec<Region>,
    pub unflushed: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotMessage {
    Flush(Era),
    Drain(Era),
    Freeze(Era),
    /// Ends the era, if the volume has been still since the answer with this ticket.
    End {
        era: Era,
        ticket: Ticket,
        eras: Eras,
    },
    /// The answer to each of those. A failure names the last era that the shard has passed, if that is later.
    Ready(Era, Readiness),
    /// The eras as the stored catalog has them.
    Notice(Ticket, Eras),
    /// The store has that notice in the receiver's log.
    Noted(Ticket),
}

impl SnapshotMessage {
    pub fn kind(&self) -> &'static str {
        match self {
            SnapshotMessage::Flush(_) => "flush",
            SnapshotMessage::Drain(_) => "drain",
            SnapshotMessage::Freeze(_) => "freeze",
            SnapshotMessage::End { .. } => "end-era",
            SnapshotMessage::Ready(..) => "ready",
            SnapshotMessage::Notice(..) => "notice",
            SnapshotMessage::Noted(_) => "noted",
        }
    }
}
