//! Where the kernel has each directory.
//!
//! The kernel allows a directory one name, so when another mount has given the directory a new
//! parent, the kernel has to move its copy, and may fail to.

use std::time::Duration;

use baton_protocol::{Name, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::node_id::NodeId;

/// How long after a directory has changed parents we expect it to do so again.
const UPROOTED_FOR: Duration = Duration::from_secs(10);

/// A name in a directory.
pub type Place = (NodeId, Name);

#[derive(Default)]
pub struct Places {
    /// A directory that is in use keeps its parent even when it has lost its name there.
    place_of: FxHashMap<NodeId, Place>,
    occupant: FxHashMap<Place, NodeId>,
    /// The kernel was told of a new parent, and may have failed to move its copy.
    in_doubt: FxHashSet<NodeId>,
    uprooted_at: FxHashMap<NodeId, Tick>,
}

impl Places {
    /// The kernel is about to be told of `dir` there.
    pub fn found(&mut self, dir: NodeId, place: Place) {
        if self.has_moved(dir, place.0) {
            self.in_doubt.insert(dir);
        }
        self.put(dir, place);
    }

    /// The kernel has its copy where it was last told.
    pub fn settled(&mut self, dir: NodeId, place: &Place) {
        if self.place_of.get(&dir) == Some(place) {
            self.in_doubt.remove(&dir);
        }
    }

    fn put(&mut self, dir: NodeId, place: Place) {
        self.leave(dir);
        self.occupant.insert(place.clone(), dir);
        self.place_of.insert(dir, place);
    }

    fn leave(&mut self, dir: NodeId) {
        let place = self.place_of.remove(&dir).filter(|it| self.occupant.get(it) == Some(&dir));
        place.and_then(|place| self.occupant.remove(&place));
    }

    pub fn remove(&mut self, dir: NodeId) {
        self.leave(dir);
        self.in_doubt.remove(&dir);
    }

    pub fn renamed(&mut self, from: Place, to: Place, exchange: bool) {
        let (moved, replaced) = (self.occupant.remove(&from), self.occupant.remove(&to));
        for (dir, place) in [(moved, to), (replaced.filter(|_| exchange), from)] {
            dir.into_iter().for_each(|dir| self.put(dir, place.clone()));
        }
    }

    /// A directory has just moved, and these are it and its parents. They cache no names for a while.
    pub fn uproot(&mut self, dirs: &[NodeId], now: Tick) {
        self.uprooted_at.extend(dirs.iter().map(|dir| (*dir, now)));
    }

    pub fn is_uprooted(&self, dir: NodeId) -> bool {
        self.uprooted_at.contains_key(&dir)
    }

    pub fn sweep(&mut self, now: Tick) {
        self.uprooted_at.retain(|_, at| now - *at < UPROOTED_FOR);
    }

    pub fn occupant(&self, parent: NodeId, name: &[u8]) -> Option<NodeId> {
        self.occupant.get(&(parent, Name::new(name).ok()?)).copied()
    }

    /// Whether the kernel may have the directory under another parent.
    pub fn has_moved(&self, dir: NodeId, parent: NodeId) -> bool {
        self.in_doubt.contains(&dir) || self.parent(dir).is_some_and(|old| old != parent)
    }

    /// The kernel's name for the directory, if that is under another parent.
    pub fn outside(&self, dir: NodeId, parent: NodeId) -> Option<Place> {
        let place = self.place_of.get(&dir).filter(|place| place.0 != parent)?;
        (self.occupant.get(place) == Some(&dir)).then(|| place.clone())
    }

    pub fn is_above(&self, dir: NodeId, other: NodeId) -> bool {
        let ancestors = std::iter::successors(self.parent(other), |it| self.parent(*it));
        // Places that are in doubt can make a ring.
        ancestors.take(self.place_of.len()).any(|it| it == dir)
    }

    pub(crate) fn check_invariants(&self) {
        for (place, dir) in &self.occupant {
            assert_eq!(self.place_of.get(dir), Some(place), "{dir:?} occupies a place not its own");
        }
    }

    fn parent(&self, dir: NodeId) -> Option<NodeId> {
        self.place_of.get(&dir).map(|place| place.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_another_directory_has_taken_over_is_left_alone() {
        let (old, new, archive) = (NodeId(2), NodeId(3), NodeId(4));
        let out = (NodeId::ROOT, Name::new("out").unwrap());
        let mut places = Places::default();
        places.found(old, out.clone());
        assert_eq!(places.outside(old, archive), Some(out.clone()));
        places.found(new, out);
        assert_eq!(places.outside(old, archive), None);
        assert!(places.has_moved(old, archive));
    }

    #[test]
    fn a_directory_may_be_in_its_old_place_until_the_kernel_is_seen_to_have_moved_it() {
        let (dir, archive, name) = (NodeId(2), NodeId(3), Name::new("out").unwrap());
        let mut places = Places::default();
        places.found(dir, (NodeId::ROOT, name.clone()));
        places.found(dir, (archive, name.clone()));
        assert!(places.has_moved(dir, archive));
        places.settled(dir, &(archive, name));
        assert!(!places.has_moved(dir, archive));
    }
}
