//! The work that the ledger hands to the mount when promises have to be taken back.

use baton_protocol::{Name, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::node_id::NodeId;
use crate::timing::NAME_IS_GONE_IN;

/// What the kernel must forget before a revocation is acknowledged.
#[derive(Debug, Default, PartialEq)]
pub struct Recall {
    /// These threads were answered at these times, and must take their answers in before any notice.
    pub threads: FxHashMap<u32, Tick>,
    pub attrs: FxHashSet<NodeId>,
    pub names: FxHashMap<NodeId, Vec<Name>>,
    /// By when the names will have timed out anyway.
    pub names_until: Tick,
    /// A thread that has begun to take in a listing may not have reached the names yet.
    pub is_being_listed: bool,
    pub pages: Vec<NodeId>,
    /// Directories with doubtful long names. They are in `attrs` too, which shuts their gates, so
    /// nobody but a path walk has to wait while the names are dropped.
    pub gates: FxHashSet<NodeId>,
}

impl Recall {
    /// When the names are gone even if no notice gets through, given when the last of `threads`
    /// was seen to have run.
    pub fn names_time_out_at(&self, taken_in_at: Option<Tick>) -> Tick {
        let taken_in_at = taken_in_at.filter(|_| !self.is_being_listed);
        taken_in_at.map_or(self.names_until, |at| self.names_until.min(at + NAME_IS_GONE_IN))
    }

    pub(crate) fn add_name(&mut self, dir: NodeId, (name, until): (&Name, Tick)) {
        self.names.entry(dir).or_default().push(name.clone());
        self.names_until = self.names_until.max(until);
    }
}
