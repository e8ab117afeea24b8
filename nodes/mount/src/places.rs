//! Where the kernel has each directory. No I/O happens here.
//!
//! The kernel allows a directory one name. When it meets under a new parent one that another mount
//! has moved, it must move its own copy, and fails the call with `ESTALE` if a lock that this takes
//! is busy. Inside a `rename` one always is. So we have the old name dropped first, and if it is in
//! use, look the new one up ourselves before the kernel tries again.

use std::time::Duration;

use baton_fuse::NodeId;
use baton_protocol::{Name, Tick};
use rustc_hash::FxHashMap;

/// How long after a directory has changed parents we expect it to do so again.
const UPROOTED_FOR: Duration = Duration::from_secs(10);

/// A name in a directory.
pub type Place = (NodeId, Name);

#[derive(Default)]
pub struct Places {
    place_of: FxHashMap<NodeId, Place>,
    occupant: FxHashMap<Place, NodeId>,
    uprooted_at: FxHashMap<NodeId, Tick>,
}

impl Places {
    pub fn put(&mut self, dir: NodeId, place: Place) {
        self.remove(dir);
        self.vacate(&place);
        self.occupant.insert(place.clone(), dir);
        self.place_of.insert(dir, place);
    }

    pub fn remove(&mut self, dir: NodeId) {
        self.place_of.remove(&dir).and_then(|place| self.occupant.remove(&place));
    }

    fn vacate(&mut self, place: &Place) -> Option<NodeId> {
        self.occupant.remove(place).inspect(|dir| drop(self.place_of.remove(dir)))
    }

    pub fn renamed(&mut self, from: Place, to: Place, exchange: bool) {
        let (moved, replaced) = (self.vacate(&from), self.vacate(&to));
        for (dir, place) in [(moved, to), (replaced.filter(|_| exchange), from)] {
            dir.into_iter().for_each(|dir| self.put(dir, place.clone()));
        }
    }

    /// A directory has changed parents. These are it and both of them.
    pub fn uproot(&mut self, dirs: [NodeId; 3], now: Tick) {
        self.uprooted_at.extend(dirs.map(|dir| (dir, now)));
    }

    /// A rename that meets a moved directory has no second try left in which to clear names, so
    /// none are promised in such a one.
    pub fn is_uprooted(&self, dir: NodeId) -> bool {
        self.uprooted_at.contains_key(&dir)
    }

    pub fn sweep(&mut self, now: Tick) {
        self.uprooted_at.retain(|_, at| now - *at < UPROOTED_FOR);
    }

    pub fn occupant(&self, parent: NodeId, name: &[u8]) -> Option<NodeId> {
        self.occupant.get(&(parent, Name::new(name).ok()?)).copied()
    }

    /// The kernel's name for the directory, if that is under another parent.
    pub fn outside(&self, dir: NodeId, parent: NodeId) -> Option<Place> {
        self.place_of.get(&dir).filter(|place| place.0 != parent).cloned()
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
        places.put(old, out.clone());
        assert_eq!(places.outside(old, archive), Some(out.clone()));
        places.put(new, out);
        assert_eq!(places.outside(old, archive), None);
    }
}
