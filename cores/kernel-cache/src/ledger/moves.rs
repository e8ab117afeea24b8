//! Which directories the kernel has under a parent that they have left.

use std::time::Duration;

use baton_client_core::{Attr, Stale};
use baton_protocol::{Id, Inode, Name, Tick};
use rustc_hash::FxHashSet;

use super::Ledger;
use crate::node_id::NodeId;
use crate::places::{MADE_UP, Place};

/// A use is noted no more often than this.
const USE_NOTED_EVERY: Duration = Duration::from_millis(100);

impl Ledger {
    /// Some process may keep the directory from now on, and with it those above.
    pub fn note_use(&mut self, dir: NodeId, now: Tick) {
        let mut next = Some(dir);
        while let Some(dir) = next.filter(|it| !self.was_used_within(*it, USE_NOTED_EVERY, now))
            && let Some(known) = self.nodes.get_mut(&dir)
        {
            known.used_at = Some(now);
            next = self.places.of(dir).last().map(|place| place.0);
        }
    }

    pub fn was_used_within(&self, dir: NodeId, time: Duration, now: Tick) -> bool {
        self.nodes.get(&dir).and_then(|it| it.used_at).is_some_and(|at| now < at + time)
    }

    /// The directories that the kernel has above this one, but for the root, from the nearest up.
    pub fn ancestors(&self, dir: NodeId) -> impl Iterator<Item = NodeId> {
        self.places.ancestry(dir).map(|it| it.0).filter(|it| *it != NodeId::ROOT)
    }

    /// Whether `..` may lead elsewhere than these attributes say. If so they get no timeout, so that each
    /// walk asks first.
    pub fn is_misplaced(&self, dir: NodeId, inode: &Inode) -> bool {
        inode.parent.filter(|_| inode.nlink > 0).is_some_and(|parent| {
            let is_other = |place: &Place| self.id(place.0).is_some_and(|id| id != parent);
            self.places.is_moving(dir) || self.places.of(dir).iter().any(is_other)
        })
    }

    /// Where the kernel may have the directory. The last is the likeliest.
    pub fn places_of(&self, dir: NodeId) -> Vec<Place> {
        self.places.of(dir).to_vec()
    }

    /// Whether the kernel was last told of the directory there, and of nothing else since.
    pub fn is_named(&self, dir: NodeId, place: &Place) -> bool {
        self.places.is_named(dir, place)
    }

    /// The kernel is being told that it cannot have the name, and drops what it has there.
    pub fn refuse_name(&mut self, place: &Place) {
        self.places.displace(place);
    }

    /// Notes the directory's attributes, unless they are older than those that we have.
    pub fn keep_remains(&mut self, dir: Id, inode: &Inode) {
        self.each(self.node(dir).as_slice(), |_, known| {
            if known.remains.as_ref().is_none_or(|it| it.ctime <= inode.ctime && **it != *inode) {
                known.remains = Some(inode.clone().into());
            }
        });
    }

    /// What is left of a directory that the shards have forgotten. Nothing tells them who still works in it.
    pub fn remains(&self, dir: Id) -> Option<Attr> {
        let last = self.nodes.get(&self.node(dir)?)?.remains.as_deref()?;
        Some(Inode { nlink: 0, ..last.clone() }.into())
    }

    /// Whether the mount may move the directory into `parent`. If it is trusted anywhere but `here`, our
    /// news is out of date. And the kernel would refuse to make a directory its own ancestor.
    pub(crate) fn may_move(&self, dir: NodeId, here: &Place) -> bool {
        !self.is_trusted_elsewhere(dir, here)
            && here.0 != dir
            && !self.places.ancestry(here.0).any(|place| place.0 == dir)
    }

    /// Whether the kernel has asked us to change one of the directory's names, and will act on that itself.
    pub(crate) fn is_being_renamed(&self, dir: NodeId) -> bool {
        self.renames.iter().flatten().any(|place| self.places.of(dir).contains(place))
    }

    /// The kernel moves no directory to another parent meanwhile.
    pub fn is_renaming_between_directories(&self) -> bool {
        self.renames.iter().any(|[from, to]| from.0 != to.0)
    }

    /// Whether a change that we have yet to answer may have a lock that the directory's move needs.
    pub fn may_hold_up_a_move(&self, dir: NodeId) -> bool {
        !self.renames.is_empty() || self.places.of(dir).iter().any(|it| self.is_locked_for_us(it.0))
    }

    pub fn has_directories(&self) -> bool {
        self.places.all().next().is_some()
    }

    pub fn names_a_directory(&self, subject: &Stale) -> bool {
        let Stale::Name(dir, name) = subject else { return false };
        self.node(*dir).is_some_and(|dir| self.places.occupant(&(dir, name.clone())).is_some())
    }

    /// Those of the names that the kernel may have for some directory.
    pub fn directories_called(&self, names: &FxHashSet<Name>) -> FxHashSet<Name> {
        let made_up = names.iter().filter(|name| name.as_bytes().starts_with(MADE_UP.as_bytes()));
        let known = self.places.all().map(|place| &place.1).filter(|name| names.contains(name));
        known.chain(made_up).cloned().collect()
    }

    /// The directories, and those that the kernel has above them, but for the root.
    pub fn with_ancestors(&self, dirs: impl Iterator<Item = NodeId>) -> FxHashSet<NodeId> {
        let mut all = FxHashSet::default();
        for mut dir in dirs {
            while let Some((parent, _)) = self.places.of(dir).last()
                && all.insert(dir)
            {
                dir = *parent;
            }
        }
        all
    }
}
