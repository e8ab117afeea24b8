//! The names that the kernel has been promised in one directory, and the gate in front of them.
//!
//! Before the kernel uses any name in a directory, it checks the directory's permissions, and asks
//! us first if the directory's attributes have timed out. That check is the **gate**.
//!
//! Dropping a name needs the directory's lock, and dropping attributes does not. So a name that is
//! taken back first becomes **doubtful**, which shuts the gate: the directory's attributes are dropped
//! and get no new timeout, and path walks wait until the name has been dropped too, or has timed out.

use baton_protocol::{Name, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::node_id::NodeId;

/// A place in the order in which a ledger's names became doubtful.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubt(pub(crate) u64);

/// How long the kernel may go on using a name unless it gets a notice.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Life {
    pub is_long: bool,
    /// Any short timeout has run out by then.
    pub short_until: Tick,
}

impl Life {
    pub fn or(self, other: Life) -> Life {
        Life {
            is_long: self.is_long || other.is_long,
            short_until: self.short_until.max(other.short_until),
        }
    }
}

/// A name, and the node that it leads to, if any.
type Lead = (Name, Option<NodeId>);
/// When a short name is gone, and the node that it leads to, if any.
type Timed = (Tick, Option<NodeId>);

/// Doubtful names that are dropped together. Even without any, the drop waits for the lock.
#[derive(Default)]
struct Batch {
    long: FxHashMap<Name, Option<NodeId>>,
    short: FxHashMap<Name, Option<NodeId>>,
    short_until: Tick,
    oldest: Doubt,
}

#[derive(Default)]
pub struct Gate {
    long: FxHashMap<Name, Option<NodeId>>,
    short: FxHashMap<Name, Timed>,
    /// One batch is dropped at a time, while the next gathers.
    dropping: Option<Batch>,
    waiting: Option<Batch>,
    /// Our own changes under way here, and how many have ended.
    changing: u32,
    changes_ended: u64,
    /// Doubtful long names that have been expired without the lock, during one of those changes.
    expired: FxHashSet<Name>,
    is_expiring: bool,
}

impl Gate {
    pub fn promise_long(&mut self, name: &Name, node: Option<NodeId>) {
        assert!(self.changing == 0, "a name was promised during a change");
        self.long.insert(name.clone(), node);
    }

    pub fn promise_short(&mut self, name: &Name, (until, node): Timed) {
        assert!(self.changing == 0, "a name was promised during a change");
        let promised = self.short.entry(name.clone()).or_default();
        *promised = (until.max(promised.0), node);
    }

    pub fn has_long(&self, name: &Name) -> bool {
        self.long.contains_key(name)
    }

    pub fn long_names(&self) -> usize {
        self.long.len()
    }

    /// What is promised of the name, doubtful or not.
    pub fn life(&self, name: &Name) -> Life {
        self.batches().fold(self.trusted_life(name), |life, batch| {
            let short_until = batch.short.get(name).map_or(Tick(0), |_| batch.short_until);
            life.or(Life { is_long: batch.long.contains_key(name), short_until })
        })
    }

    fn trusted_life(&self, name: &Name) -> Life {
        let short_until = self.short.get(name).map_or(Tick(0), |promise| promise.0);
        Life { is_long: self.has_long(name), short_until }
    }

    /// What the name has been promised to lead to, unless that promise is doubtful or has run out.
    pub fn trusted_nodes(&self, name: &Name, now: Tick) -> impl Iterator<Item = Option<NodeId>> {
        let timed = self.short.get(name).filter(|promise| promise.0 > now).map(|promise| promise.1);
        self.long.get(name).copied().into_iter().chain(timed)
    }

    pub fn doubtful_nodes(&self, name: &Name) -> impl Iterator<Item = Option<NodeId>> {
        self.batches().flat_map(|it| [it.long.get(name), it.short.get(name)]).flatten().copied()
    }

    /// What the name was last promised to lead to, if it is long, short or doubtful.
    pub fn last_node(&self, name: &Name) -> Option<Option<NodeId>> {
        let short = || self.short.get(name).map(|promise| promise.1);
        self.long.get(name).copied().or_else(short).or_else(|| self.doubtful_nodes(name).last())
    }

    /// Makes the name doubtful, if it is promised.
    pub fn doubt(&mut self, name: &Name, doubt: Doubt) {
        self.doubt_as(name, self.trusted_life(name), None, doubt);
    }

    /// Makes the name doubtful as if it had been promised that life, which covers any that it has.
    /// Unless it is promised, it is taken to lead to `node`.
    pub fn doubt_as(&mut self, name: &Name, life: Life, node: Option<NodeId>, doubt: Doubt) {
        if life == Life::default() {
            return;
        }
        let node = self.last_node(name).unwrap_or(node);
        self.long.remove(name);
        self.short.remove(name);
        let batch = self.shut(life.short_until, doubt);
        batch.long.extend(life.is_long.then(|| (name.clone(), node)));
        batch.short.extend((life.short_until > Tick(0)).then(|| (name.clone(), node)));
    }

    pub fn doubt_long_names(&mut self, doubt: Doubt) {
        if !self.long.is_empty() {
            let names = std::mem::take(&mut self.long);
            self.shut(Tick(0), doubt).long.extend(names);
        }
    }

    pub fn doubt_short_names(&mut self, doubt: Doubt) {
        if let Some(until) = self.short.values().map(|promise| promise.0).max() {
            let names = std::mem::take(&mut self.short);
            self.shut(until, doubt).short.extend(names.into_iter().map(|(name, it)| (name, it.1)));
        }
    }

    fn shut(&mut self, short_until: Tick, oldest: Doubt) -> &mut Batch {
        let batch = self.waiting.get_or_insert_with(|| Batch { oldest, ..Batch::default() });
        batch.short_until = batch.short_until.max(short_until);
        batch
    }

    fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.dropping.iter().chain(&self.waiting)
    }

    pub fn is_shut(&self) -> bool {
        self.batches().next().is_some()
    }

    /// How long the names that were doubtful by `doubt` may still be used: `None` for as long as
    /// they have not been dropped.
    pub fn bars_until(&self, doubt: Doubt) -> Option<Tick> {
        self.batches().filter(|batch| batch.oldest <= doubt).try_fold(Tick(0), |until, batch| {
            let are_expired = batch.long.keys().all(|name| self.expired.contains(name));
            are_expired.then_some(until.max(batch.short_until))
        })
    }

    /// `None` if nothing is doubtful, or if another drop is under way.
    pub fn start_drop(&mut self) -> Option<(Vec<Name>, Doubt)> {
        if self.dropping.is_some() {
            return None;
        }
        self.dropping = self.waiting.take();
        let batch = self.dropping.as_ref()?;
        Some((batch.long.keys().chain(batch.short.keys()).cloned().collect(), batch.oldest))
    }

    pub fn end_drop(&mut self, oldest: Doubt) {
        self.dropping.take_if(|batch| batch.oldest == oldest);
    }

    pub fn is_changing(&self) -> bool {
        self.changing > 0
    }

    pub fn begin_change(&mut self) {
        self.changing += 1;
    }

    /// The kernel has locked the directory for a change, so it has taken in every name that it was
    /// given under that lock. The doubtful short ones are gone by `until`.
    pub fn was_locked(&mut self, until: Tick) {
        for batch in self.dropping.iter_mut().chain(&mut self.waiting) {
            batch.short_until = batch.short_until.min(until);
        }
    }

    /// The kernel may only now be taking in some short name.
    pub fn prolong(&mut self, until: Tick) {
        self.short.values_mut().for_each(|promise| promise.0 = promise.0.max(until));
        let batches = self.dropping.iter_mut().chain(&mut self.waiting);
        for batch in batches.filter(|batch| !batch.short.is_empty()) {
            batch.short_until = batch.short_until.max(until);
        }
    }

    /// A rename may be about to bring a long timeout to a name that has been expired.
    pub fn end_change(&mut self) {
        self.changing = self.changing.saturating_sub(1);
        self.changes_ended += 1;
        self.expired.clear();
    }

    /// The doubtful long names, and a mark for [`Gate::end_expiry`]. `None` if somebody else is
    /// expiring them.
    pub fn start_expiry(&mut self) -> Option<(Vec<Lead>, u64)> {
        if std::mem::replace(&mut self.is_expiring, true) {
            return None;
        }
        let doubtful = FxHashSet::from_iter(self.batches().flat_map(|batch| batch.long.keys()));
        let left = doubtful.into_iter().filter(|name| !self.expired.contains(*name));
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

    /// Strikes the names that have timed out. Returns whether any are left that will.
    pub fn sweep(&mut self, now: Tick) -> bool {
        self.short.retain(|_, promise| promise.0 >= now);
        if self.short.is_empty() {
            self.short.shrink_to_fit();
        }
        self.has_timeouts()
    }

    pub fn has_timeouts(&self) -> bool {
        !self.short.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        let is_busy = self.is_shut() || self.is_changing() || self.is_expiring;
        !is_busy && self.long.is_empty() && !self.has_timeouts()
    }

    pub fn check_invariants(&self) {
        assert!(self.is_changing() || self.expired.is_empty(), "an expiry outlasted its change");
        if let (Some(dropping), Some(waiting)) = (&self.dropping, &self.waiting) {
            assert!(dropping.oldest < waiting.oldest, "doubts are dropped out of order");
        }
    }
}
