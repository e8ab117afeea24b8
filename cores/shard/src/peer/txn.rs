//! The messages of a transaction. Each is addressed to an id, so it follows that id when it moves.

use baton_protocol::{Error, Id, Watermark};
use serde::{Deserialize, Serialize};

use crate::state::{Call, Step, TxnId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Prepare { steps: Vec<Step>, later: Vec<(Id, Vec<Step>)> },
    Commit,
    Abort,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TxnCommand {
    pub txn: TxnId,
    pub coordinator: Id,
    pub call: Call,
    pub credential: u64,
    pub part: u16,
    /// The part changes nothing, so it does no harm if it is carried out twice, and needs no record.
    pub only_checks: bool,
    pub answered: Watermark,
    pub phase: Phase,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TxnMessage {
    Command(TxnCommand),
    /// With `goes_on`, the next part needs no command of its own.
    Prepared {
        txn: TxnId,
        call: Call,
        part: u16,
        by: Id,
        vote: Result<(), Error>,
        goes_on: bool,
    },
    Finished {
        txn: TxnId,
        call: Call,
        part: u16,
    },
    /// A part cannot carry out the verdict until damage or a quarantine has ended.
    Stuck {
        txn: TxnId,
        call: Call,
    },
}
