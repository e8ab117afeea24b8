//! What shards say to each other. Any of it may be lost, repeated or overtaken.

mod caps;
mod snapshots;
mod stillness;
mod tally;
mod txn;

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Id, SessionId};
use serde::{Deserialize, Serialize};

pub use self::caps::{
    ExportedCapTable, ExportedCaps, ExportedClient, ExportedWaiter, ExportedWatcher,
};
pub use self::snapshots::{Readiness, SnapshotMessage, Stage, Ticket};
pub use self::stillness::Stillness;
pub use self::tally::{Tally, TallyMessage, TallyVersion};
pub use self::txn::{Phase, TxnCommand, TxnMessage};
use crate::state::{Dirty, ExportedState, PrecopyCursor};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Message);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Owns {
        subtrees: Subtrees,
        /// For how long this start of the shard has served.
        served_for: Duration,
    },
    /// The store refuses the sender's log, so it can take no step of a transaction.
    LogRefused {
        is_full: bool,
    },
    Offer {
        dir: Id,
        /// What the exporter's sessions weigh. Every move carries them all.
        records: usize,
    },
    Accept {
        dir: Id,
    },
    /// No bundle is coming, so the requests that were parked for it should go elsewhere.
    Withdraw {
        dir: Id,
    },
    PrecopyChunk {
        dir: Id,
        /// What the importer has once this chunk is added.
        cursor: PrecopyCursor,
        dirty: Arc<Dirty>,
    },
    PrecopyAck(PrecopyCursor),
    Bundle(Bundle),
    /// The importer does not have the chunks that the bundle with this number counts on.
    LacksPrecopy(u64),
    Imported {
        number: u64,
        owns: Subtrees,
    },
    Txn {
        to: Id,
        txn_message: TxnMessage,
        hops: u8,
    },
    Goodbye(SessionId),
    Tally(TallyMessage),
    /// Of this volume.
    Snapshot(Id, SnapshotMessage),
    /// Goes with the bundle of `dir`: those of its holders that will find the importer by themselves. From level 18.
    Seekers {
        dir: Id,
        sessions: Vec<SessionId>,
    },
    /// The sender's time of day. It is sent only while a volume is recorded.
    Clock(baton_protocol::Timestamp),
}

/// A committed move, as the exporter or its successor sends it until the importer has logged it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bundle {
    /// Counts the exporter's moves.
    pub number: u64,
    pub exported: Arc<ExportedState>,
    /// The chunks that `exported` leaves out, because they are in the importer's precopy buffer.
    pub counts_on: Option<PrecopyCursor>,
    /// Missing if the exporter was taken over. Its successor has then waited for them to lapse.
    pub exported_caps: Option<Arc<ExportedCaps>>,
    /// The age of the capabilities, or else for how long that successor has served.
    pub age: Duration,
    /// The exporter's, which the importer may not have heard of yet.
    pub level: baton_protocol::Level,
}

impl PeerMessage {
    /// The number of the move, if this is its bundle. A bundle is large and is sent again on a
    /// timer, so a driver does well to drop a copy of one that it has yet to write.
    pub fn bundle_number(&self) -> Option<u64> {
        if let Message::Bundle(bundle) = &self.0 { Some(bundle.number) } else { None }
    }

    /// A driver does well to send an offer by the way that its bundle will take. That way is then known to be
    /// open before the subtree stops being served.
    pub fn is_offer(&self) -> bool {
        matches!(self.0, Message::Offer { .. })
    }

    /// For traces, and for tests that hold back one step of a protocol.
    pub fn kind(&self) -> &'static str {
        match &self.0 {
            Message::Owns { .. } => "owns",
            Message::LogRefused { .. } => "log-refused",
            Message::Offer { .. } => "offer",
            Message::Accept { .. } => "accept",
            Message::Withdraw { .. } => "withdraw",
            Message::PrecopyChunk { .. } => "precopy",
            Message::PrecopyAck(_) => "precopy-ack",
            Message::Bundle(_) => "bundle",
            Message::LacksPrecopy(_) => "lacks-precopy",
            Message::Imported { .. } => "imported",
            Message::Txn { txn_message: TxnMessage::Command(_), .. } => "order",
            Message::Txn { txn_message: TxnMessage::Prepared { .. }, .. } => "prepared",
            Message::Txn { txn_message: TxnMessage::Finished { .. }, .. } => "finished",
            Message::Txn { txn_message: TxnMessage::Stuck { .. }, .. } => "stuck",
            Message::Goodbye(_) => "goodbye",
            Message::Seekers { .. } => "seekers",
            Message::Tally(_) => "tally",
            Message::Clock(_) => "clock",
            Message::Snapshot(_, message) => message.kind(),
        }
    }
}

/// The subtrees that one shard says it owns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Subtrees {
    /// The term of the shard, and a count within the term.
    pub version: (u64, u64),
    pub roots: Vec<Id>,
}
