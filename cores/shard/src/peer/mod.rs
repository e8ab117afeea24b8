//! What shards say to each other. Any of it may be lost, repeated or overtaken.

mod caps;
mod txn;

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Id, SessionId};
use serde::{Deserialize, Serialize};

pub use self::caps::{ExportedCapTable, ExportedCaps, ExportedClient};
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
    Offer {
        dir: Id,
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
        /// Once this one is added.
        cursor: PrecopyCursor,
        dirty: Arc<Dirty>,
    },
    PrecopyAck(PrecopyCursor),
    /// The exported capabilities are missing if the exporter was taken over, in which case the
    /// successor has waited for the region's readers to lapse. `age` is theirs, or else how long
    /// that successor has served.
    Bundle {
        number: u64,
        exported: Arc<ExportedState>,
        counts_on: Option<PrecopyCursor>,
        exported_caps: Option<Arc<ExportedCaps>>,
        age: Duration,
    },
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
}

impl PeerMessage {
    /// For traces, and for tests that hold back one step of a protocol.
    pub fn kind(&self) -> &'static str {
        match &self.0 {
            Message::Owns { .. } => "owns",
            Message::Offer { .. } => "offer",
            Message::Accept { .. } => "accept",
            Message::Withdraw { .. } => "withdraw",
            Message::PrecopyChunk { .. } => "precopy",
            Message::PrecopyAck(_) => "precopy-ack",
            Message::Bundle { .. } => "bundle",
            Message::Imported { .. } => "imported",
            Message::Txn { txn_message: TxnMessage::TxnCommand(_), .. } => "order",
            Message::Txn { txn_message: TxnMessage::Prepared { .. }, .. } => "prepared",
            Message::Txn { txn_message: TxnMessage::Finished { .. }, .. } => "finished",
            Message::Goodbye(_) => "goodbye",
        }
    }
}

/// One shard's word on what it owns.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Subtrees {
    /// Its term, and a count within the term.
    pub version: (u64, u64),
    pub roots: Vec<Id>,
}
