//! Keeps the kernel from judging a rename by two names that were never so together.
//!
//! The kernel looks up a rename's source, and then its target. If both lead to one inode it reports success
//! without asking us, and if the target is above the source it reports `ENOTEMPTY`. But another mount may have
//! moved the inode in between. So the rename is then shown a **double**, a stand-in for that call alone, which
//! the kernel takes for another inode. That leaves the verdict to the shards.

use baton_protocol::{Entry, Inode, Kind};

use super::{Ledger, Node};
use crate::node_id::NodeId;
use crate::places::Place;
use crate::recall::Chore;

/// The kernel asks for a name that it has twice: to revalidate it, and afresh when that finds another node.
const LOOKUPS_OF_A_TARGET: u8 = 2;

/// They pile up only while a lock is held for long.
const LEFT_NAMES_MAX: usize = 1024;

/// A name that an inode has lost, and the thread that has found its new one.
pub(super) struct LeftName {
    node: NodeId,
    place: Place,
    thread: u32,
}

impl Ledger {
    /// The other names by which the thread may have found the inode, if it is in a rename.
    pub fn other_names(&self, entry: Entry, here: &Place, thread: u32) -> Vec<Place> {
        let node = self.node_for(entry.ino);
        let Some(known) = self.nodes.get(&node) else { return Vec::new() };
        let last = self.last_name(node);
        let revoked = known.revoked_name.as_deref().filter(|(dir, name)| {
            self.gate(*dir).is_some_and(|it| it.doubtful_nodes(name).any(|it| it == Some(node)))
        });
        let left = self.left_names.iter().filter(|it| it.node == node && it.thread != thread);
        let left = left.map(|it| &it.place);
        last.into_iter().chain(revoked).chain(left).filter(|it| *it != here).cloned().collect()
    }

    /// Whether the kernel may have another directory than this one there.
    pub fn is_anothers(&self, place: &Place, dir: NodeId) -> bool {
        self.places.occupant(place).is_some_and(|it| it != dir)
    }

    /// The thread is about to hear of an inode's new name, while another's rename may be holding the old one.
    /// Returns the chore that ends that doubt, unless it is running.
    #[must_use]
    pub fn leave(&mut self, node: NodeId, place: Place, thread: u32) -> Option<Chore> {
        let (dir, has_room) = (place.0, self.left_names.len() < LEFT_NAMES_MAX);
        let is_first = self.names_left_in(dir) == 0;
        self.left_names.extend(has_room.then_some(LeftName { node, place, thread }));
        (has_room && is_first).then_some(Chore::Leave(dir))
    }

    pub(crate) fn names_left_in(&self, dir: NodeId) -> usize {
        self.left_names.iter().filter(|it| it.place.0 == dir).count()
    }

    /// We have had the directory's lock since so many of its names were left. Returns how many are still in doubt.
    pub(crate) fn have_left(&mut self, dir: NodeId, count: usize) -> usize {
        self.left_names.extract_if(.., |it| it.place.0 == dir).take(count).for_each(drop);
        self.names_left_in(dir)
    }

    /// A stand-in or a double for this directory is about to be sent. If the kernel has `parent` below its own
    /// copy, and this is a rename's source, that copy must not become the target.
    pub(super) fn expect_a_target(&mut self, entry: Entry, parent: NodeId) {
        let real = NodeId(entry.ino.0);
        if parent == real || self.places.ancestry(parent).any(|it| it.0 == real) {
            self.each(&[real], |_, it| it.doubles_due = LOOKUPS_OF_A_TARGET);
        }
    }

    /// Whether a stand-in for the directory has just been found below the kernel's own copy.
    pub fn was_inside_itself(&self, entry: Entry) -> bool {
        self.nodes.get(&NodeId(entry.ino.0)).is_some_and(|it| it.doubles_due > 0)
    }

    fn last_name(&self, node: NodeId) -> Option<&Place> {
        let known = self.nodes.get(&node)?;
        if known.kind == Kind::Directory {
            self.places.of(node).last()
        } else {
            known.found_by.as_ref()
        }
    }

    /// Counts a double that is about to be sent, and returns its node.
    pub fn tell_double(&mut self, place: Place, entry: Entry, inode: &Inode) -> NodeId {
        let real = self.node_for(entry.ino);
        self.each(&[real], |_, it| it.doubles_due = it.doubles_due.saturating_sub(1));
        let double = if entry.kind == Kind::Directory {
            let double = self.stand_in(entry, inode);
            self.places.add(double, place.clone());
            self.expect_a_target(entry, place.0);
            double
        } else {
            self.last_stand_in.0 += 1;
            self.nodes.insert(self.last_stand_in, Node { lookups: 1, ..Node::new(entry, inode) });
            self.places.add_rival(&place);
            self.last_stand_in
        };
        self.each(&[double], |_, it| it.found_by = Some(place.clone()));
        self.doubles.insert(place, (double, real));
        double
    }

    /// The kernel has forgotten this node, which may be a double.
    pub(super) fn strike_double(&mut self, node: NodeId) {
        let place = self.nodes.get(&node).and_then(|it| it.found_by.as_ref());
        if let Some(place) = place.filter(|it| self.doubles.get(*it).is_some_and(|it| it.0 == node))
        {
            self.doubles.remove(place);
        }
    }
}
