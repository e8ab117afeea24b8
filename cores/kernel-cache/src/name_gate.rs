//! The names that the kernel has been promised in one directory, and the gate in front of them.
//!
//! Before the kernel uses any name in a directory, it checks the directory's permissions, and asks
//! us first if the directory's attributes have timed out. That check is the **gate**.
//!
//! Dropping a name needs the directory's lock, and dropping attributes does not. So a name that is
//! taken back is first marked as **revoking**, which shuts the gate: the directory's attributes are dropped
//! and get no new timeout, and path walks wait until the name has been dropped too.

use baton_protocol::Name;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::node_id::NodeId;

/// A place in the order in which a ledger's names were revoked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation(pub(crate) u64);

/// A name, and the node that it leads to, if any.
type Lead = (Name, Option<NodeId>);

/// Revoking names that are dropped together. Even without any, the drop waits for the lock.
#[derive(Default, Serialize, Deserialize)]
struct Batch {
    long: FxHashMap<Name, Option<NodeId>>,
    oldest: Revocation,
}

#[derive(Default, Serialize, Deserialize)]
pub struct NameGate {
    long: FxHashMap<Name, Option<NodeId>>,
    /// One batch is dropped at a time, while the next gathers.
    dropping: Option<Batch>,
    waiting: Option<Batch>,
    /// Our own changes under way here, and how many have ended.
    #[serde(skip)]
    changing: u32,
    #[serde(skip)]
    changes_ended: u64,
    /// Revoking long names that have been expired without the lock, during one of those changes.
    #[serde(skip)]
    expired: FxHashSet<Name>,
    #[serde(skip)]
    is_expiring: bool,
    /// A thread that has been told of this name's removal, if no name has been revoked since.
    #[serde(skip)]
    pub remover: Option<(u32, Name)>,
}

impl NameGate {
    pub fn promise_long(&mut self, name: &Name, node: Option<NodeId>) {
        assert!(self.changing == 0, "a name was promised during a change");
        self.long.insert(name.clone(), node);
    }

    pub fn has_long(&self, name: &Name) -> bool {
        self.long.contains_key(name)
    }

    pub fn long_names(&self) -> usize {
        self.long.len()
    }

    /// What the name has been promised to lead to, unless that promise is revoking.
    pub fn trusted_node(&self, name: &Name) -> Option<Option<NodeId>> {
        self.long.get(name).copied()
    }

    pub fn revoking_nodes(&self, name: &Name) -> impl Iterator<Item = Option<NodeId>> {
        self.batches().filter_map(|it| it.long.get(name)).copied()
    }

    /// What the name was last promised to lead to, revoking or not.
    pub fn last_node(&self, name: &Name) -> Option<Option<NodeId>> {
        self.trusted_node(name).or_else(|| self.revoking_nodes(name).last())
    }

    /// Begins to revoke the name, if it is promised.
    pub fn revoke(&mut self, name: &Name, revocation: Revocation) {
        if self.has_long(name) {
            self.revoke_as_promised(name, None, revocation);
        }
    }

    /// Begins to revoke the name. Unless it has been promised, it is taken to lead to `node`.
    pub fn revoke_as_promised(
        &mut self,
        name: &Name,
        node: Option<NodeId>,
        revocation: Revocation,
    ) {
        let node = self.last_node(name).unwrap_or(node);
        self.long.remove(name);
        self.shut(revocation).long.insert(name.clone(), node);
    }

    pub fn revoke_long_names(&mut self, revocation: Revocation) {
        if !self.long.is_empty() {
            let names = std::mem::take(&mut self.long);
            self.shut(revocation).long.extend(names);
        }
    }

    /// Whoever was dropping names has gone, and may have dropped none.
    pub fn abandon_drop(&mut self) {
        if let Some(mut batch) = self.dropping.take() {
            batch.long.extend(self.waiting.take().into_iter().flat_map(|it| it.long));
            self.waiting = Some(batch);
        }
    }

    fn shut(&mut self, oldest: Revocation) -> &mut Batch {
        self.remover = None;
        self.waiting.get_or_insert_with(|| Batch { oldest, ..Batch::default() })
    }

    /// A thread drops the name that it has removed before it makes another request.
    pub fn stays_shut_for(&mut self, thread: u32) -> bool {
        if let Some((_, name)) = self.remover.take_if(|it| it.0 == thread) {
            self.waiting.take_if(|it| it.long.remove(&name).is_some() && it.long.is_empty());
        }
        self.is_shut()
    }

    fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.dropping.iter().chain(&self.waiting)
    }

    pub fn is_shut(&self) -> bool {
        self.batches().next().is_some()
    }

    /// Whether the kernel may still use a name that was revoking by `revocation`.
    pub fn bars(&self, revocation: Revocation) -> bool {
        let mut names =
            self.batches().filter(|it| it.oldest <= revocation).flat_map(|it| it.long.keys());
        names.any(|name| !self.expired.contains(name))
    }

    /// `None` if nothing is revoking, or if another drop is under way.
    pub fn start_drop(&mut self) -> Option<(Vec<Name>, Revocation)> {
        if self.dropping.is_some() {
            return None;
        }
        self.dropping = self.waiting.take();
        let batch = self.dropping.as_ref()?;
        Some((batch.long.keys().cloned().collect(), batch.oldest))
    }

    pub fn end_drop(&mut self, oldest: Revocation) {
        self.dropping.take_if(|batch| batch.oldest == oldest);
    }

    pub fn is_changing(&self) -> bool {
        self.changing > 0
    }

    pub fn begin_change(&mut self) {
        self.changing += 1;
    }

    /// A rename may be about to bring a long timeout to a name that has been expired.
    pub fn end_change(&mut self) {
        self.changing = self.changing.saturating_sub(1);
        self.changes_ended += 1;
        self.expired.clear();
    }

    /// The revoking long names, and a mark for [`NameGate::end_expiry`]. `None` if somebody else is
    /// expiring them.
    pub fn start_expiry(&mut self) -> Option<(Vec<Lead>, u64)> {
        if std::mem::replace(&mut self.is_expiring, true) {
            return None;
        }
        let unverified = FxHashSet::from_iter(self.batches().flat_map(|batch| batch.long.keys()));
        let left = unverified.into_iter().filter(|name| !self.expired.contains(*name));
        Some((
            left.map(|name| (name.clone(), self.last_node(name).flatten())).collect(),
            self.changes_ended,
        ))
    }

    pub fn end_expiry(&mut self, expired: Vec<Name>, mark: u64) {
        self.is_expiring = false;
        if self.is_changing() && self.changes_ended == mark {
            self.expired.extend(expired);
        }
    }

    pub fn is_idle(&self) -> bool {
        let is_busy = self.is_shut() || self.is_changing() || self.is_expiring;
        !is_busy && self.long.is_empty()
    }

    pub fn check_invariants(&self) {
        assert!(self.is_changing() || self.expired.is_empty(), "an expiry outlasted its change");
        if let (Some(dropping), Some(waiting)) = (&self.dropping, &self.waiting) {
            assert!(dropping.oldest < waiting.oldest, "doubts are dropped out of order");
        }
    }
}
