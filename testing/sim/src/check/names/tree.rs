//! The namespace as one process would keep it: the model that answers are compared with.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

use baton_client::RenameMode;
use baton_protocol::{Error, Id, NameHash};

pub type Place = (Id, NameHash);

#[derive(Clone, Debug)]
pub enum Step {
    Lookup(Place),
    /// How many names a file has.
    Links(Id),
    /// Where a directory is.
    Parent(Id),
    Create(Place, Id),
    Link(Place, Id),
    Remove {
        place: Place,
        directory: bool,
    },
    Rename {
        from: Place,
        to: Place,
        mode: RenameMode,
    },
}

impl Step {
    pub fn places(&self) -> Vec<Place> {
        match *self {
            Step::Lookup(place)
            | Step::Create(place, _)
            | Step::Link(place, _)
            | Step::Remove { place, .. } => vec![place],
            Step::Rename { from, to, .. } => vec![from, to],
            Step::Links(_) | Step::Parent(_) => Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Done,
    Id(Option<Id>),
    Count(u32),
    Refused(Error),
}

/// The part of the tree that a step reads or changes, as the tree is now. Whatever could bring
/// another file into that part conflicts with the step already.
pub struct Footprint {
    places: Vec<Place>,
    /// The files and directories whose names, or whose emptiness, it reads or changes.
    ids: Vec<Id>,
    is_change: bool,
    changes_directory: bool,
    /// Whether that would make a cycle depends on where all other directories are.
    moves_directory: bool,
}

impl Footprint {
    /// Whether the order of the two steps may matter.
    pub fn conflicts_with(&self, other: &Footprint) -> bool {
        let reaches = |one: &Footprint, other: &Footprint| {
            one.places.iter().any(|it| other.places.contains(it) || other.ids.contains(&it.0))
                || one.ids.iter().any(|id| other.ids.contains(id))
                || one.moves_directory && other.changes_directory
        };
        (self.is_change || other.is_change) && (reaches(self, other) || reaches(other, self))
    }
}

/// Names to set or clear.
pub type Edits = Vec<(Place, Option<Id>)>;

#[derive(Default)]
pub struct Tree {
    names: BTreeMap<Place, Id>,
    places: BTreeMap<Id, Vec<Place>>,
    /// Equal trees have equal fingerprints, however they came about.
    pub fingerprint: u64,
}

pub fn hash(value: impl Hash) -> u64 {
    xxhash_rust::xxh3::Xxh3DefaultBuilder.hash_one(value)
}

impl Tree {
    /// Returns the edits that undo these.
    pub fn edit(&mut self, edits: &Edits) -> Edits {
        let mut undo = Edits::new();
        for &(place, id) in edits {
            let old = self.names.remove(&place);
            if let Some(old) = old {
                self.places.entry(old).or_default().retain(|other| *other != place);
                self.fingerprint ^= hash((place, old));
            }
            if let Some(id) = id {
                self.names.insert(place, id);
                self.places.entry(id).or_default().push(place);
                self.fingerprint ^= hash((place, id));
            }
            undo.insert(0, (place, old));
        }
        undo
    }

    pub fn at(&self, place: Place) -> Option<Id> {
        self.names.get(&place).copied()
    }

    fn places(&self, id: Id) -> &[Place] {
        self.places.get(&id).map_or(&[], Vec::as_slice)
    }

    fn is_gone(&self, id: Id) -> bool {
        id != Id::ROOT && self.places(id).is_empty()
    }

    fn parent(&self, dir: Id) -> Option<Id> {
        self.places(dir).first().map(|(parent, _)| *parent)
    }

    fn is_empty(&self, dir: Id) -> bool {
        self.names.range((dir, NameHash(0))..=(dir, NameHash(u64::MAX))).next().is_none()
    }

    fn is_inside(&self, dir: Id, outer: Id) -> bool {
        std::iter::successors(Some(dir), |dir| self.parent(*dir)).any(|dir| dir == outer)
    }

    pub fn footprint(&self, step: &Step, answer: Answer) -> Footprint {
        let places = step.places();
        let mut ids: Vec<Id> = match *step {
            Step::Links(id) | Step::Parent(id) | Step::Create(_, id) | Step::Link(_, id) => {
                vec![id]
            }
            Step::Lookup(_) | Step::Remove { .. } | Step::Rename { .. } => Vec::new(),
        };
        if !matches!(step, Step::Lookup(_)) {
            ids.extend(places.iter().filter_map(|place| self.at(*place)));
        }
        let is_change = answer == Answer::Done;
        let changes_directory = is_change && ids.iter().any(|id| id.is_directory());
        let moves_directory = changes_directory && matches!(step, Step::Rename { .. });
        Footprint { places, ids, is_change, changes_directory, moves_directory }
    }

    /// What a change would do now, if it would succeed.
    pub fn edits(&self, step: &Step) -> Option<Edits> {
        let free = |place: Place| !self.is_gone(place.0) && self.at(place).is_none();
        let removable = |id: Id, directory| id.is_directory() == directory && self.is_empty(id);
        match *step {
            Step::Create(place, id) => {
                (free(place) && self.is_gone(id)).then(|| vec![(place, Some(id))])
            }
            Step::Link(place, id) => {
                (free(place) && !self.is_gone(id)).then(|| vec![(place, Some(id))])
            }
            Step::Remove { place, directory } => {
                removable(self.at(place)?, directory).then(|| vec![(place, None)])
            }
            Step::Rename { from, to, mode } => {
                let (id, other) = (self.at(from)?, self.at(to));
                let (allowed, left) = match (mode, other) {
                    (RenameMode::Exchange, None) | (RenameMode::NoReplace, Some(_)) => {
                        (false, None)
                    }
                    (_, Some(other)) if other == id => return Some(Edits::new()),
                    (RenameMode::Exchange, Some(other)) => {
                        (!self.is_inside(from.0, other), Some(other))
                    }
                    (_, Some(other)) => (removable(other, id.is_directory()), None),
                    (_, None) => (!self.is_gone(to.0), None),
                };
                (allowed && !self.is_inside(to.0, id)).then(|| vec![(from, left), (to, Some(id))])
            }
            Step::Lookup(_) | Step::Links(_) | Step::Parent(_) => None,
        }
    }

    /// Whether an answer that changes nothing is true now.
    pub fn agrees(&self, step: &Step, answer: Answer) -> bool {
        use Error::{Exists, IsDirectory, NotDirectory, NotEmpty, NotFound, Stale};
        let Answer::Refused(refusal) = answer else {
            return match *step {
                Step::Lookup(place) => answer == Answer::Id(self.at(place)),
                Step::Links(id) => answer == Answer::Count(self.places(id).len() as u32),
                Step::Parent(dir) => answer == Answer::Id(self.parent(dir)),
                _ => false,
            };
        };
        let holds = |place, test: &dyn Fn(Id) -> bool| self.at(place).is_some_and(test);
        match (step.clone(), refusal) {
            (Step::Links(id) | Step::Parent(id), NotFound | Stale) => self.is_gone(id),
            (Step::Lookup(place) | Step::Create(place, _), NotFound | Stale) => {
                self.is_gone(place.0)
            }
            (Step::Link(place, id), NotFound | Stale) => self.is_gone(place.0) || self.is_gone(id),
            (Step::Create(place, _) | Step::Link(place, _), Exists) => self.at(place).is_some(),
            (Step::Remove { place, .. }, NotFound | Stale) => self.at(place).is_none(),
            (Step::Remove { place, .. }, NotEmpty) => holds(place, &|id| !self.is_empty(id)),
            (Step::Remove { place, directory }, IsDirectory | NotDirectory) => {
                holds(place, &|id| id.is_directory() != directory)
            }
            (Step::Rename { from, to, mode }, NotFound | Stale) => {
                let needs_both = matches!(mode, RenameMode::Exchange);
                self.at(from).is_none() || self.is_gone(to.0) || needs_both && self.at(to).is_none()
            }
            (Step::Rename { to, .. }, Exists | NotEmpty) => self.at(to).is_some(),
            // A client works these out from several lookups, which need not be true at once.
            (Step::Rename { .. }, IsDirectory | NotDirectory | Error::Invalid) => true,
            _ => false,
        }
    }
}
