//! What a balancer is told, and what it asks for. A server is known by the id of its own shard.

use std::collections::BTreeMap;
use std::fmt;

use baton_protocol::{Id, ShardId};
use serde::{Deserialize, Serialize};

/// The last second of one shard that serves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub shard: ShardId,
    /// Where it runs.
    pub server: ShardId,
    /// The share of a processor that its thread used.
    pub utilisation: f64,
    pub subtrees: Vec<Id>,
    /// Requests a second, as [`crate::summarise`] gives them.
    pub loads: Vec<(Id, f64)>,
}

/// What the operators want.
#[derive(Clone, Debug, Default)]
pub struct Rules {
    /// Pins and drains are obeyed all the same.
    pub off: bool,
    /// Requests a second that make a server busy, if not [`crate::BUSY`].
    pub busy_above: Option<u32>,
    /// The innermost pin decides.
    pub pins: BTreeMap<Id, ShardId>,
    pub drained: Vec<ShardId>,
}

impl Rules {
    pub(crate) fn busy(&self) -> f64 {
        self.busy_above.unwrap_or(crate::BUSY).into()
    }
}

/// A wish. The exporter may drop it, and the balancer sees from the reports whether it did.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub dir: Id,
    pub from: ShardId,
    pub to: ShardId,
    pub reason: Reason,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reason {
    Pinned,
    Drained,
    /// In requests a second.
    Imbalance {
        dir: f64,
        exporter: f64,
        importer: f64,
        mean: f64,
    },
    /// It is cold, and its siblings turned hot.
    Ahead,
    /// It is a stripe, and a crowd has begun to fill its directory.
    Crowded,
    /// It is a stripe, and has long been idle.
    Idle,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Reason::Pinned => f.write_str("pinned"),
            Reason::Drained => f.write_str("its server is drained"),
            Reason::Crowded => f.write_str("a stripe of a directory that a crowd is filling"),
            Reason::Idle => f.write_str("an idle stripe returns to its directory"),
            Reason::Ahead => f.write_str("placed ahead: its siblings turned hot"),
            Reason::Imbalance { dir, exporter, importer, mean } => write!(
                f,
                "balance: {dir:.0} requests/s, from a server with {exporter:.0} to one with \
                 {importer:.0} (mean {mean:.0})"
            ),
        }
    }
}
