//! The work that the ledger hands to the mount.

use baton_protocol::{Id, Tick};
use rustc_hash::FxHashSet;

use crate::errands::Version;
use crate::node_id::NodeId;
use crate::places::Place;

/// What the kernel must forget before a revocation is acknowledged.
#[derive(Debug, Default, PartialEq)]
pub struct Recall {
    pub attrs: FxHashSet<NodeId>,
    pub pages: Vec<NodeId>,
    /// Directories with revoking names. Dropping their attributes shuts their gates, so nobody but a
    /// path walk has to wait while the names are dropped.
    pub gates: FxHashSet<NodeId>,
}

impl Recall {
    /// For an `unlink`. As a rule the next walk is its own thread's, which needs no drop.
    pub fn leave_drops_to_walks(&mut self) {
        self.attrs.extend(std::mem::take(&mut self.gates));
    }
}

/// Work that may wait for a directory's lock, and so has a task of its own.
#[derive(Clone, Debug, PartialEq)]
pub enum Chore {
    /// Drop the revoking names in this directory.
    Drop(NodeId),
    /// Expire those that are long without its lock, which a slow change is holding.
    Expire(NodeId),
    /// Give long timeouts to the names there that the kernel keeps asking for.
    RenewNames(NodeId),
    /// Find out whether the kernel has stored this version of a directory's attributes.
    Look(NodeId, Version),
    /// End the timeout of a directory's attributes, while they are still right.
    EndTimeout(NodeId),
    /// Wait for the lock of the directory in which this file is losing a name.
    Unlink { dir: NodeId, file: Id },
    /// Bring the kernel's copy of `dir` to this place, trying until then.
    Move { dir: NodeId, to: Place, until: Tick, mover: Mover },
}

/// For whose sake a directory is moved.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mover {
    /// A walk by the new path, which can make do with a stand-in.
    Lookup,
    /// Whoever is using the directory. The move waits for its locks. If the directory `is_named_next`, by a
    /// lookup of its true name, it keeps what is mounted below it.
    User { is_named_next: bool },
}
