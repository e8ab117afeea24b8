//! The nodes that have promises, and the files that are open through the page cache.

use rustc_hash::FxHashSet;

use super::Ledger;
use crate::node_id::NodeId;

#[derive(Default)]
pub(super) struct Live {
    all: FxHashSet<NodeId>,
    /// Those that a sweep must look at. A file that is merely open is left out until it is next used,
    /// since there may be a hundred thousand.
    restless: FxHashSet<NodeId>,
}

pub(super) enum Standing {
    Restless,
    MerelyOpen,
    Idle,
}

impl Ledger {
    /// Otherwise there is nothing to sweep, and no timeout to take back.
    pub fn has_live_nodes(&self) -> bool {
        !self.live.all.is_empty()
    }
}

impl Live {
    pub fn insert(&mut self, node: NodeId) {
        self.all.insert(node);
        self.restless.insert(node);
    }

    pub fn remove(&mut self, node: &NodeId) {
        self.all.remove(node);
        self.restless.remove(node);
    }

    /// Has the next sweep look at the node, if it is live.
    pub fn stir(&mut self, node: NodeId) {
        if self.all.contains(&node) {
            self.restless.insert(node);
        }
    }

    pub fn is_restless(&self, node: &NodeId) -> bool {
        self.restless.contains(node)
    }

    pub fn iter(&self) -> impl Iterator<Item = &NodeId> {
        self.all.iter()
    }

    pub fn restless(&self) -> impl Iterator<Item = &NodeId> {
        self.restless.iter()
    }

    pub fn sweep(&mut self, mut look: impl FnMut(&NodeId) -> Standing) {
        self.restless.retain(|node| match look(node) {
            Standing::Restless => true,
            Standing::MerelyOpen => false,
            Standing::Idle => !self.all.remove(node),
        });
    }
}
