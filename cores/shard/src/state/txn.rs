//! What is logged of a transaction: the coordinator's record of it, and each participant's intent.

use std::sync::Arc;

use baton_protocol::events::{Action, Actor};
use baton_protocol::message::Cap;
use baton_protocol::permission::{Identities, Need};
use baton_protocol::{AttrChange, Entry, Error, Id, Name, Rules};
use serde::{Deserialize, Serialize};

/// Names one transaction for ever. Its call does not, since a client can give two calls one number.
/// So its coordinator draws this from among its inode numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TxnId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub txn: TxnId,
    /// Whose share the records of its parts count against.
    pub credential: u64,
    /// The steps to take on each id, in the order in which they are prepared.
    pub parts: Vec<(Id, Vec<Step>)>,
    /// `None` until every part is prepared, or one has refused.
    #[serde(with = "baton_protocol::stored")]
    pub verdict: Option<Result<(), Error>>,
}

/// A prepared part of a transaction. It hides what its steps will change until the verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub txn: TxnId,
    pub steps: Vec<Step>,
    /// The id whose owner coordinates the transaction.
    pub coordinator: Id,
    pub part: u16,
    /// Its verdict has met damage or the quarantine, so nobody may wait for it. That is not logged.
    #[serde(skip)]
    pub is_stuck: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// In this directory, a name that leads to `from` comes to lead to `to`, `or` fails thus.
    Name {
        name: Name,
        from: Option<Entry>,
        to: Option<Entry>,
        #[serde(with = "baton_protocol::stored")]
        or: Error,
    },
    /// This file, as a name describes it, gains or loses a link, or is merely renamed.
    Relink { entry: Entry, by: i8 },
    /// This directory is now named in that one.
    Reparent(Id),
    /// This directory is empty, and loses its name.
    Retire,
    /// This directory is still named in that one.
    Verify(Id),
    /// One of these users has this permission here.
    Needs(Need, Arc<Identities>),
    /// The other steps of this part are only tried, and leave no intent. A later part takes them.
    Trial,
    /// This directory still has these rules.
    Ruled(Rules),
    /// From level 18 on. It does nothing. The coordinator adds this event as it decides to commit.
    Event(Box<Actor>, Box<Action>),
    /// This striped directory, or this stripe, takes the change. From level 18 on.
    SetAttr { change: Box<AttrChange>, is_touch: bool },
}

/// Whether these steps of one part change nothing, so that it leaves no record.
pub fn only_checks(id: Id, steps: &[Step]) -> bool {
    steps.iter().all(|step| step.ends(id).is_none())
}

impl Step {
    /// What nobody may see while a transaction intends this step.
    pub fn ends(&self, id: Id) -> Option<Cap> {
        match self {
            Step::Name { name, .. } => Some(Cap::Name(id, name.hashed())),
            Step::Relink { .. } | Step::Reparent(_) | Step::Retire => Some(Cap::Inode(id)),
            Step::Event(..) => None,
            Step::SetAttr { .. } => Some(Cap::Inode(id)),
            Step::Verify(_) | Step::Needs(..) | Step::Trial | Step::Ruled(_) => None,
        }
    }
}
