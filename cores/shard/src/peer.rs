//! What shards say to each other. Any of it may be lost, repeated or overtaken.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::{Id, SessionId};
use serde::{Deserialize, Serialize};

use crate::handoff::{Paid, Subtrees};
use crate::pages::Dirty;
use crate::readers::Roll;
use crate::state::Consignment;
use crate::transaction::Letter;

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
    Instalment {
        dir: Id,
        /// Once this one is added.
        paid: Paid,
        dirty: Arc<Dirty>,
    },
    Deposited(Paid),
    /// The roll is missing if the exporter was taken over, in which case the successor has waited
    /// for the region's readers to lapse. `age` is the roll's, or else how long that successor has served.
    Bundle {
        number: u64,
        consignment: Arc<Consignment>,
        counts_on: Option<Paid>,
        roll: Option<Arc<Roll>>,
        age: Duration,
    },
    Imported {
        number: u64,
        owns: Subtrees,
    },
    Letter {
        to: Id,
        letter: Letter,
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
            Message::Instalment { .. } => "instalment",
            Message::Deposited(_) => "deposited",
            Message::Bundle { .. } => "bundle",
            Message::Imported { .. } => "imported",
            Message::Letter { letter: Letter::Order(_), .. } => "order",
            Message::Letter { letter: Letter::Prepared { .. }, .. } => "prepared",
            Message::Letter { letter: Letter::Finished { .. }, .. } => "finished",
            Message::Goodbye(_) => "goodbye",
        }
    }
}
