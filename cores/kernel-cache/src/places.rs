//! Where the kernel may have each directory.
//!
//! The kernel allows a directory one name. When another mount has given the directory a new parent,
//! the kernel has to move its copy, and fails the call that finds it there if a lock is busy.
//!
//! We cannot always know the name. The kernel does not act on an answer to a revalidation that names
//! another node, and a directory that is in use keeps its parent when it loses its name. So we keep
//! every place that is possible, until the mount has moved the directory itself.

use baton_protocol::Name;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::node_id::NodeId;

/// Of one directory. The oldest are forgotten, which can cost a call one of its two tries.
const PLACES_MAX: usize = 16;

/// Begins the name under which the mount moves a directory.
pub const MADE_UP: &str = ".baton-moving-";

pub fn made_up_name(dir: NodeId) -> Name {
    Name::new(format!("{MADE_UP}{}", dir.0)).expect("it is a valid name")
}

/// A name in a directory.
pub type Place = (NodeId, Name);

#[derive(Default, Serialize, Deserialize)]
struct Occupants {
    dirs: Vec<NodeId>,
    /// The kernel has since been told that the name leads elsewhere, or nowhere.
    are_displaced: bool,
}

/// In each list, the last is the one of which the kernel heard last.
#[derive(Default, Serialize, Deserialize)]
pub struct Places {
    places: FxHashMap<NodeId, Vec<Place>>,
    occupants: FxHashMap<Place, Occupants>,
    /// The mount is moving these, so they may be under any parent.
    #[serde(skip)]
    moving: FxHashSet<NodeId>,
}

impl Places {
    /// The kernel is being told of the directory there.
    pub fn add(&mut self, dir: NodeId, place: Place) {
        if self.is_named(dir, &place) {
            return;
        }
        let is_full = self.of(dir).len() >= PLACES_MAX;
        let oldest = self.of(dir).first().filter(|_| is_full).cloned();
        self.strike(dir, |it| *it == place || Some(it) == oldest.as_ref());
        let occupants = self.occupants.entry(place.clone()).or_default();
        occupants.are_displaced = false;
        occupants.dirs.push(dir);
        self.places.entry(dir).or_default().push(place);
    }

    /// The kernel is being told that no directory is there. One that is in use keeps its parent, but `getcwd`
    /// fails in it until it is found again.
    pub fn displace(&mut self, place: &Place) {
        self.occupants.get_mut(place).into_iter().for_each(|it| it.are_displaced = true);
    }

    pub fn is_named(&self, dir: NodeId, place: &Place) -> bool {
        let is_there = |it: &Occupants| it.dirs.last() == Some(&dir) && !it.are_displaced;
        self.of(dir).last() == Some(place) && self.occupants.get(place).is_some_and(is_there)
    }

    fn strike(&mut self, dir: NodeId, is_struck: impl Fn(&Place) -> bool) {
        let Some(places) = self.places.get_mut(&dir) else { return };
        for place in places.extract_if(.., |place| is_struck(place)) {
            let occupants = self.occupants.get_mut(&place).expect("the two maps agree");
            occupants.are_displaced |= occupants.dirs.last() == Some(&dir);
            occupants.dirs.retain(|it| *it != dir);
            if occupants.dirs.is_empty() {
                self.occupants.remove(&place);
            }
        }
        if places.is_empty() {
            self.places.remove(&dir);
        }
    }

    pub fn remove(&mut self, dir: NodeId) {
        self.strike(dir, |_| true);
    }

    pub fn of(&self, dir: NodeId) -> &[Place] {
        self.places.get(&dir).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = &Place> {
        self.occupants.keys()
    }

    /// The directory that most likely has this name.
    pub fn occupant(&self, place: &Place) -> Option<NodeId> {
        self.occupants.get(place)?.dirs.last().copied()
    }

    /// Whether the kernel may have the directory under another parent.
    pub fn has_moved(&self, dir: NodeId, parent: NodeId) -> bool {
        self.is_moving(dir) || self.of(dir).iter().any(|place| place.0 != parent)
    }

    /// Returns false if a move is under way already.
    pub fn start_move(&mut self, dir: NodeId) -> bool {
        self.moving.insert(dir)
    }

    pub fn is_any_moving(&self) -> bool {
        !self.moving.is_empty()
    }

    pub fn is_moving(&self, dir: NodeId) -> bool {
        self.moving.contains(&dir)
    }

    /// `to` is where the kernel now has the directory, if it has been moved.
    pub fn end_move(&mut self, dir: NodeId, to: Option<Place>) {
        self.moving.remove(&dir);
        let Some(to) = to.filter(|_| !self.of(dir).is_empty()) else { return };
        self.strike(dir, |place| place.0 != to.0);
        self.add(dir, to);
    }

    /// The directory's likeliest place, then its parent's, and so on.
    pub fn ancestry(&self, dir: NodeId) -> impl Iterator<Item = &Place> {
        let places = std::iter::successors(self.of(dir).last(), |it| self.of(it.0).last());
        // Places that are out of date can make a ring.
        places.take(self.places.len())
    }

    pub(crate) fn check_invariants(&self) {
        for (place, occupants) in &self.occupants {
            assert!(!occupants.dirs.is_empty());
            assert!(occupants.dirs.iter().all(|dir| self.of(*dir).contains(place)), "{place:?}");
        }
        assert!(self.places.values().all(|places| (1..=PLACES_MAX).contains(&places.len())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ARCHIVE: NodeId = NodeId(9);

    fn out(parent: NodeId) -> Place {
        (parent, Name::new("out").unwrap())
    }

    #[test]
    fn a_directory_that_has_lost_its_name_to_another_does_not_get_it_back_when_that_goes() {
        let (old, new, mut places) = (NodeId(2), NodeId(3), Places::default());
        places.add(old, out(ARCHIVE));
        assert!(places.is_named(old, &out(ARCHIVE)));
        places.add(new, out(ARCHIVE));
        places.remove(new);
        assert!(!places.is_named(old, &out(ARCHIVE)) && !places.has_moved(old, ARCHIVE));
        places.add(old, out(ARCHIVE));
        assert!(places.is_named(old, &out(ARCHIVE)));
        places.check_invariants();
    }

    #[test]
    fn a_directory_may_be_in_its_old_place_until_the_kernel_is_seen_to_have_moved_it() {
        let (dir, mut places) = (NodeId(2), Places::default());
        places.add(dir, out(NodeId::ROOT));
        assert!(places.start_move(dir));
        assert!(places.has_moved(dir, ARCHIVE) && places.has_moved(dir, NodeId::ROOT));
        places.end_move(dir, Some(out(ARCHIVE)));
        assert!(!places.has_moved(dir, ARCHIVE));
    }
}
