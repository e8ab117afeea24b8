//! The ledger's rules for long names. The module `gate` explains the idea.
//!
//! The ledger does not time long names out. Each is also in the client's cache, whose size is
//! bounded, and is revoked when it leaves that cache.

use std::time::Duration;

use baton_protocol::{Name, Tick};
use rustc_hash::FxHashMap;

use super::{Ledger, Node, RequestContext, STAND_INS};
use crate::gate::{Doubt, Gate};
use crate::node_id::NodeId;
use crate::places::Place;
use crate::recall::Recall;
use crate::timing::{MARGIN, TAKEN_IN_WITHIN};

/// Two readings of one lease differ by the time that their requests took to be answered.
const SAME_LEASE_WITHIN: Duration = Duration::from_millis(20);
/// A listing renews the attributes that have less than this left.
const RENEWED_WITHIN: Duration = MARGIN.saturating_mul(2);

/// Doubtful names of one directory, which the mount must now drop.
#[derive(Debug)]
pub struct NameDrop {
    pub dir: NodeId,
    pub names: Vec<Name>,
    /// These threads were given long names there at these times. Each must have run before the
    /// first notice, however long that takes, or it would put the long timeout back.
    pub threads: FxHashMap<u32, Tick>,
    oldest: Doubt,
}

impl Node {
    /// Adds the directory to the recall if its gate is shut, even if an earlier recall shut it:
    /// that recall may still be at work.
    pub(super) fn recall_gate(&self, node: NodeId, recall: &mut Recall) {
        if self.gate.as_ref().is_some_and(|gate| gate.is_shut()) {
            recall.attrs.insert(node);
            recall.gates.insert(node);
        }
    }
}

impl Ledger {
    /// From now on names may be long. The mount must be able to hold path walks at a gate.
    pub fn allow_long_names(&mut self) {
        self.allows_long_names = true;
    }

    pub fn allows_long_names(&self) -> bool {
        self.allows_long_names
    }

    fn gate(&self, dir: NodeId) -> Option<&Gate> {
        self.nodes.get(&dir)?.gate.as_deref()
    }

    fn gate_mut(&mut self, dir: NodeId) -> Option<&mut Gate> {
        self.nodes.get_mut(&dir)?.gate.as_deref_mut()
    }

    pub(super) fn next_doubt(&mut self) -> Doubt {
        self.last_doubt.0 += 1;
        self.last_doubt
    }

    /// Returns whether the name, whose lease lasts `until`, has been recorded as a long one.
    pub(super) fn promise_long_name(
        &mut self,
        context: &RequestContext,
        name: &Name,
        until: Tick,
        now: Tick,
    ) -> bool {
        let Some(dir) = self.nodes.get_mut(&context.node) else { return false };
        // Thread 0 is in another pid namespace, where we cannot watch it. A directory's attributes
        // share a lease with its names, but revoked ones may hold the gate open under an older lease.
        let is_long = self.allows_long_names
            && context.thread != 0
            && !dir.names.is_ours_to_change(now)
            && dir.revoked_attrs_until <= until + SAME_LEASE_WITHIN
            && !dir.gate.as_ref().is_some_and(|gate| gate.is_shut());
        if is_long {
            dir.gate.get_or_insert_default().promise(name);
            self.tell(context, context.node, now).has_long_name = true;
        }
        is_long
    }

    pub fn has_long_names(&self, dir: NodeId) -> bool {
        self.gate(dir).is_some()
    }

    /// For a request for the directory's attributes, once the client is known to have a lease on
    /// the directory. If this returns a doubt, a path walk must wait for as long as the gate
    /// [`is_shut_by`](Ledger::is_shut_by) that doubt. Later doubts arose during the walk's own
    /// system call, so they need not hold it up.
    pub fn arrive_at_gate(&self, dir: NodeId) -> Option<Doubt> {
        self.gate(dir)?.is_shut().then_some(self.last_doubt)
    }

    pub fn is_shut_by(&self, dir: NodeId, doubt: Doubt) -> bool {
        self.gate(dir).is_some_and(|gate| gate.is_shut_by(doubt))
    }

    /// The client has the directory's attributes, but no lease that would cover its long names.
    pub fn lacks_lease(&mut self, dir: NodeId) -> Recall {
        let (mut recall, doubt) = (Recall::default(), self.next_doubt());
        self.each(&[dir], |node, dir| {
            dir.gate.iter_mut().for_each(|gate| gate.doubt_all(doubt));
            dir.recall_gate(node, &mut recall);
        });
        recall
    }

    /// We are about to change these names, and nobody revokes our own change from us. A rename
    /// carries a timeout from one name to the other, so if any of them is long, all are doubtful.
    pub fn withdraw_long_names(&mut self, places: &[Place], now: Tick) -> Recall {
        let (mut recall, doubt) = (Recall::default(), self.next_doubt());
        let is_long = |(dir, name): &Place| self.gate(*dir).is_some_and(|gate| gate.covers(name));
        let any_is_long = places.iter().any(is_long);
        for (dir, name) in places {
            self.each(&[*dir], |node, dir| {
                dir.names.touch(now);
                if any_is_long {
                    dir.gate.get_or_insert_default().doubt(name, doubt);
                    dir.recall_gate(node, &mut recall);
                }
            });
        }
        recall
    }

    /// The next names to drop behind a gate of some [`Recall`]. Whoever gets them must call
    /// [`Ledger::end_drop`], and then ask again.
    pub fn start_drop(&mut self, dir: NodeId) -> Option<NameDrop> {
        let (names, oldest) = self.gate_mut(dir)?.start_drop()?;
        // A rename may have brought the name here from another directory.
        let told = self.told.iter().filter(|(_, told)| told.has_long_name);
        let threads = told.map(|(&thread, told)| (thread, told.at)).collect();
        Some(NameDrop { dir, names, threads, oldest })
    }

    pub fn end_drop(&mut self, drop: NameDrop) {
        self.each(&[drop.dir], |_, dir| {
            dir.gate.iter_mut().for_each(|gate| gate.end_drop(drop.oldest));
            dir.gate.take_if(|gate| gate.is_empty());
        });
    }

    /// The threads that were given a long name a while ago, and have sent nothing since. They stay
    /// in the ledger until the mount has seen that each [`has_run`](Ledger::has_run).
    pub fn silent_threads(&self, now: Tick) -> FxHashMap<u32, Tick> {
        let silent = self.told.iter().filter(|(_, told)| now - told.at >= TAKEN_IN_WITHIN);
        silent.map(|(&thread, told)| (thread, told.at)).collect()
    }

    pub fn has_run(&mut self, thread: u32, told_at: Tick) {
        if self.last_told_at(thread, told_at) {
            self.told.remove(&thread);
        }
    }

    /// Counts a request for a file's attributes, which time out with the lease even where its name
    /// does not. May return a directory that the mount should list, and how many of its names,
    /// since a listing renews attributes in bulk. [`Ledger::end_renewal`] must follow.
    pub fn start_renewal(&mut self, file: &RequestContext, now: Tick) -> Option<(NodeId, usize)> {
        let dir = self.node(file.id.home()).filter(|dir| !self.is_contended(*dir, now))?;
        Some((dir, self.gate_mut(dir)?.start_renewal(now)?))
    }

    pub fn end_renewal(&mut self, dir: NodeId) {
        self.gate_mut(dir).into_iter().for_each(Gate::end_renewal);
    }

    /// Whether the entries in a listing of the directory are likely to be cached.
    pub fn is_worth_entries(&self, dir: NodeId, now: Tick) -> bool {
        let may_be_long = |dir: &Node| self.allows_long_names && !dir.names.is_ours_to_change(now);
        !self.is_contended(dir, now) || self.nodes.get(&dir).is_some_and(may_be_long)
    }

    /// Whether a listing can leave out the entry for this name, because the kernel probably has it.
    /// An entry would make the kernel drop the file's ACL, and ask for that again.
    pub fn is_fresh(&self, dir: NodeId, name: &Name, node: NodeId, now: Tick) -> bool {
        self.gate(dir).is_some_and(|gate| !gate.is_being_renewed() && gate.trusts(name))
            && self.nodes.get(&node).is_some_and(|it| it.attrs_until > now + RENEWED_WITHIN)
    }

    /// If the kernel has more than `limit` inodes, returns up to `batch` for it to let go of, those
    /// that it has had longest first. Any that are in use will stay, and get their turn again.
    pub fn surplus(&mut self, limit: usize, batch: usize) -> Vec<NodeId> {
        let excess = self.nodes.len().saturating_sub(limit);
        let mut surplus = Vec::new();
        for _ in 0..self.by_age.len() {
            if surplus.len() >= excess.min(batch) {
                break;
            }
            let node = self.by_age.pop_front().filter(|node| self.nodes.contains_key(node));
            self.by_age.extend(node);
            surplus.extend(node.filter(|node| *node != NodeId::ROOT && node.0 < STAND_INS));
        }
        surplus
    }

    /// Keeps `by_age` within twice the number of nodes.
    pub(super) fn compact_ages(&mut self) {
        if self.by_age.len() > 2 * self.nodes.len() {
            let mut seen = rustc_hash::FxHashSet::default();
            self.by_age.retain(|node| self.nodes.contains_key(node) && seen.insert(*node));
        }
    }
}
