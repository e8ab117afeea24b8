//! What is logged of a transaction: the coordinator's record of it, and each participant's intent.

use std::collections::BTreeSet;

use baton_protocol::message::Cap;
use baton_protocol::{Entry, Error, Id, Name, Tick};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub parts: Vec<(Id, Vec<Step>)>,
    pub verdict: Option<Result<(), Error>>,
    /// Lost in a move or a takeover, after which the same commands are simply given again.
    #[serde(skip)]
    pub acknowledged: BTreeSet<u16>,
    #[serde(skip)]
    pub resend_at: Tick,
}

impl Transaction {
    pub fn resumed(self) -> Transaction {
        Transaction { acknowledged: BTreeSet::new(), resend_at: Tick(0), ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub steps: Vec<Step>,
    pub coordinator: Id,
    pub part: u16,
    /// The last round of reminders saw it too.
    #[serde(skip)]
    pub lingers: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// In this directory, a name that leads to `from` comes to lead to `to`, `or` fails thus.
    Name { name: Name, from: Option<Entry>, to: Option<Entry>, or: Error },
    /// This file, as a name describes it, gains or loses a link, or is merely renamed.
    Relink { entry: Entry, by: i8 },
    /// This directory is now named in that one.
    Reparent(Id),
    /// This directory is empty, and loses its name.
    Retire,
    /// This directory is still named in that one.
    Verify(Id),
    /// Somebody other than root may write to this directory.
    Unprivileged,
}

impl Step {
    /// What nobody may see while a transaction intends this step.
    pub fn ends(&self, id: Id) -> Option<Cap> {
        match self {
            Step::Name { name, .. } => Some(Cap::Name(id, name.hashed())),
            Step::Relink { .. } | Step::Reparent(_) | Step::Retire => Some(Cap::Inode(id)),
            Step::Verify(_) | Step::Unprivileged => None,
        }
    }
}
