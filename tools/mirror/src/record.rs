//! What a head says of its snapshots: their order in time, and whether the mirror is whole.

use crate::format::{Head, Kept, Taken};

/// Why a mirror is not whole.
#[derive(Debug, PartialEq, Eq)]
pub enum Shortfall<'a> {
    /// The source could not give some files of it, and no operator has given those up.
    Lacking(&'a Kept),
    /// The last run that came to its end had no room for it.
    Missing(&'a Taken),
}

impl Taken {
    /// A clock may go back, and so may the eras of a restored file system. So both must agree.
    pub(crate) fn is_older_than(&self, other: &Taken) -> bool {
        self.era < other.era && self.at < other.at
    }
}

/// Oldest first. Otherwise they stay in the order in which they were copied.
pub(crate) fn by_age<'a, T>(
    all: impl IntoIterator<Item = &'a T>,
    taken: fn(&T) -> &Taken,
) -> Vec<&'a T> {
    let mut sorted = Vec::new();
    for next in all {
        let before = sorted.iter().rposition(|it: &&T| !taken(next).is_older_than(taken(it)));
        sorted.insert(before.map_or(0, |at| at + 1), next);
    }
    sorted
}

impl Kept {
    pub fn is_whole(&self) -> bool {
        self.lost.files.is_empty()
    }
}

impl Head {
    /// Its snapshots, oldest first.
    pub fn by_age(&self) -> Vec<&Kept> {
        by_age(&self.snapshots, |it| &it.taken)
    }

    pub fn newest(&self) -> Option<&Kept> {
        self.by_age().pop()
    }

    pub(crate) fn has(&self, snapshot: &Taken) -> bool {
        self.snapshots.iter().rev().any(|it| it.taken == *snapshot)
    }

    pub fn is_held(&self, kept: &Kept) -> bool {
        self.notes.held.contains(&kept.batch)
    }

    pub fn falls_short(&self, kept: &Kept) -> bool {
        !kept.is_whole() && !self.notes.given_up.contains(&kept.batch)
    }

    /// The one check behind a run's outcome, `restore --verify`, `/health` and the metrics. It reads no object.
    pub fn shortfalls(&self) -> Vec<Shortfall<'_>> {
        let lacking = self.by_age().into_iter().filter(|it| self.falls_short(it));
        let missing = self.notes.missing.iter().filter(|it| !self.has(it));
        lacking.map(Shortfall::Lacking).chain(missing.map(Shortfall::Missing)).collect()
    }
}
