//! Taking names back: from revocations, and for our own changes, which nobody revokes from us.
//!
//! The ledger does not time long names out. Each is also in the client's cache, whose size is
//! bounded, and is revoked when it leaves that cache.

use baton_client_core::Stale;
use baton_protocol::{Entry, Id, Kind, Name, Tick};

use super::{Ledger, Node, RequestContext};
use crate::name_gate::{NameGate, Revocation};
use crate::node_id::NodeId;
use crate::places::Place;
use crate::recall::Recall;
use crate::renewal::Renewal;

/// A change of names that the kernel has asked for. Meanwhile it is promised no name in their
/// directories.
#[derive(Debug, Default)]
#[must_use = "a change must be ended"]
pub struct Change {
    pub(super) places: Vec<Place>,
    pub thread: u32,
    pub held: Vec<Held>,
    /// The call has had `ESTALE` already.
    pub(super) is_repeated: bool,
    /// For each name, what the kernel may have taken it to lead to without asking.
    believed: Vec<Vec<Option<NodeId>>>,
    /// Those of their directories of which the kernel named only a stand-in.
    unlocked: Vec<NodeId>,
    /// The inodes that the change may touch without the kernel's knowing, or the other way round.
    pub(super) misled: Vec<NodeId>,
}

/// What one of a change's names leads to in the kernel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Held {
    Nothing,
    Node(NodeId),
    Unknown,
}

impl Held {
    pub fn node(&self) -> Option<NodeId> {
        if let Held::Node(node) = self { Some(*node) } else { None }
    }
}

impl Change {
    /// Whether the kernel may leave some directory in the wrong place.
    pub fn misleads(&self) -> bool {
        !self.misled.is_empty()
    }

    /// Whether a rename would carry a timeout along from its first name, or from its second.
    pub fn carries_a_timeout(&self, from: usize) -> bool {
        self.believed.get(from).is_some_and(|nodes| !nodes.is_empty())
    }

    pub(crate) fn source(&self, from: usize) -> (&Place, &[Option<NodeId>]) {
        (&self.places[from], &self.believed[from])
    }
}

impl Node {
    /// Adds the directory to the recall if its gate is shut, even if an earlier recall shut it:
    /// that recall may still be at work.
    pub(super) fn recall_gate(&self, node: NodeId, recall: &mut Recall) {
        recall.gates.extend(self.gate.as_ref().is_some_and(|gate| gate.is_shut()).then_some(node));
    }
}

impl Ledger {
    pub(crate) fn gate(&self, dir: NodeId) -> Option<&NameGate> {
        self.nodes.get(&dir)?.gate.as_deref()
    }

    /// Acts on the directory's gate, which is kept only while it has something in it.
    pub(crate) fn with_name_gate<T>(
        &mut self,
        dir: NodeId,
        act: impl FnOnce(&mut NameGate) -> T,
    ) -> Option<T> {
        let slot = &mut self.nodes.get_mut(&dir)?.gate;
        let outcome = act(slot.get_or_insert_default());
        if slot.take_if(|gate| gate.is_idle()).is_none() {
            self.live.insert(dir);
        }
        Some(outcome)
    }

    /// The request's thread is about to hear that it has removed this name.
    pub fn tell_removed(&mut self, context: &RequestContext, name: Name) {
        self.with_name_gate(context.node, |gate| gate.remover = Some((context.thread, name)));
    }

    pub(crate) fn renewal(&self, dir: NodeId) -> Option<&Renewal> {
        self.nodes.get(&dir)?.renewal.as_deref()
    }

    pub(crate) fn renewal_mut(&mut self, dir: NodeId) -> Option<&mut Renewal> {
        self.nodes.get_mut(&dir)?.renewal.as_deref_mut()
    }

    /// Later revocations need not hold up a walk that has already arrived.
    pub(crate) fn last_revocation(&self) -> Revocation {
        self.last_revocation
    }

    pub(super) fn next_revocation(&mut self) -> Revocation {
        self.last_revocation.0 += 1;
        self.last_revocation
    }

    pub(super) fn recall_name(&mut self, place: &Place, recall: &mut Recall) {
        let revocation = self.next_revocation();
        self.each(&[place.0], |node, dir| {
            let Some(gate) = &mut dir.gate else { return };
            gate.revoke(&place.1, revocation);
            dir.recall_gate(node, recall);
        });
        let named = self.gate(place.0).and_then(|gate| gate.last_node(&place.1)).flatten();
        self.each(named.as_slice(), |_, it| it.revoked_name = Some(Box::new(place.clone())));
    }

    /// The client has the directory's attributes, but no lease that would cover its long names.
    pub(crate) fn lacks_lease(&mut self, dir: NodeId) -> Recall {
        let (mut recall, revocation) = (Recall::default(), self.next_revocation());
        self.with_name_gate(dir, |gate| gate.revoke_long_names(revocation));
        self.each(&[dir], |node, dir| dir.recall_gate(node, &mut recall));
        recall
    }

    /// Whether the directory is promised under any name but this. Told of it here, the kernel would
    /// move its dentry, timeout and all.
    pub(crate) fn is_trusted_elsewhere(&self, dir: NodeId, here: &Place) -> bool {
        self.places.of(dir).iter().filter(|place| *place != here).any(|(parent, name)| {
            self.gate(*parent).is_some_and(|it| it.trusted_node(name) == Some(Some(dir)))
        })
    }

    /// Whether the kernel would have to be told of a stand-in there: this is a directory that it may
    /// have under another parent, or under another name that has a timeout.
    pub fn has_moved(&self, entry: Entry, here: &Place) -> bool {
        let dir = self.node_for(entry.ino);
        let is_revoking = |place: &Place| {
            place != here
                && self.gate(place.0).is_some_and(|it| it.revoking_nodes(&place.1).count() > 0)
        };
        entry.kind == Kind::Directory
            && (self.places.has_moved(dir, here.0)
                || self.is_trusted_elsewhere(dir, here)
                || self.places.of(dir).iter().any(is_revoking))
    }

    /// What the kernel may take the name to lead to, without asking.
    pub(super) fn believed_nodes(&self, (dir, name): &Place) -> Vec<Option<NodeId>> {
        let gate = self.gate(*dir).into_iter();
        gate.flat_map(|it| it.trusted_node(name).into_iter().chain(it.revoking_nodes(name)))
            .collect()
    }

    /// The kernel has locked the directories of these names, and asks us to change them. Others may see
    /// the change before the kernel does, so the recall must be carried out first. Walks there then
    /// wait until the kernel has let go of the lock.
    pub fn begin_change(&mut self, places: Vec<Place>, thread: u32) -> (Change, Recall) {
        let (mut change, mut recall) = (Change { thread, ..Change::default() }, Recall::default());
        (change.held, change.is_repeated) = self.take_held(thread, &places);
        // A rename carries each name's timeout to the other.
        let has_a_timeout =
            |(dir, name): &Place| self.gate(*dir).is_some_and(|it| it.last_node(name).is_some());
        let is_carried = places.iter().any(has_a_timeout);
        change.believed = places.iter().map(|place| self.believed_nodes(place)).collect();
        self.renames.extend(<[Place; 2]>::try_from(places.clone()));
        for place in places {
            let (revocation, occupant) = (self.next_revocation(), self.places.occupant(&place));
            let real = self.stands_in_for(place.0);
            self.with_name_gate(place.0, |gate| {
                gate.begin_change();
                if is_carried {
                    gate.revoke_as_promised(&place.1, occupant, revocation);
                }
            });
            self.each(&[place.0], |node, dir| dir.recall_gate(node, &mut recall));
            // The kernel does not know that a change in a stand-in is one in the real directory too.
            if let Some(real) = real {
                recall.attrs.extend(self.attrs_changing(real).attrs);
                self.recall_name(&(real, place.1.clone()), &mut recall);
                self.each(&[real], |_, real| real.changes_elsewhere += 1);
                change.unlocked.push(real);
            }
            change.places.push(place);
        }
        (change, recall)
    }

    /// Whether the kernel has the directory locked for a change that we have yet to answer.
    pub fn is_locked_for_us(&self, dir: NodeId) -> bool {
        self.gate(dir).is_some_and(NameGate::is_changing)
    }

    pub fn end_change(&mut self, change: Change, now: Tick) {
        let rename = self.renames.iter().position(|it| it[..] == change.places);
        rename.into_iter().for_each(|at| drop(self.renames.swap_remove(at)));
        for (dir, name) in change.places {
            self.with_name_gate(dir, NameGate::end_change);
            self.each(&[dir], |_, dir| dir.unrest.changed_by_us(now));
            self.id(dir).into_iter().for_each(|id| self.overtake(Stale::Name(id, name.clone())));
        }
        change.misled.into_iter().for_each(|node| self.attrs_changed(node));
        for real in change.unlocked {
            self.each(&[real], |_, it| {
                it.changes_elsewhere = it.changes_elsewhere.saturating_sub(1)
            });
            self.attrs_changed(real);
        }
    }

    /// The name by which the kernel last found the inode. Another mount may have renamed it since.
    pub fn last_place(&self, node: NodeId) -> Option<(Id, Name)> {
        let (dir, name) = self.nodes.get(&node)?.found_by.clone()?;
        Some((self.id(dir)?, name))
    }

    /// The path by which the kernel last found the inode. It may have been renamed since.
    pub fn last_path(&self, id: Id) -> Option<Vec<Name>> {
        let (dir, name) = self.nodes.get(&self.node(id)?)?.found_by.clone()?;
        Some(self.path(dir)?.into_iter().chain([name]).collect())
    }

    /// The names by which the kernel reaches the directory from the root, if we know them.
    pub fn path(&self, dir: NodeId) -> Option<Vec<Name>> {
        let places = Vec::from_iter(self.places.ancestry(dir));
        let top = places.last().map_or(dir, |place| place.0);
        (top == NodeId::ROOT).then(|| places.iter().rev().map(|place| place.1.clone()).collect())
    }
}
