//! What differs between two snapshots of a volume, one [home](Id::home) at a time.
//!
//! A home's answer also names its **children**, the homes that were born in it. So a walk that begins at the volume's
//! id can reach every inode, and no rename disturbs it. It need enter only the children that [may have
//! changed](Child::may_have_changed), and those that were born after the older snapshot.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::snapshot::Era;
use crate::{Entry, Id, Inode, Layout, Name, NameHash};

/// A position among what a home holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Place {
    Directory,
    Name(NameHash),
    /// By its [serial](Id::serial).
    File(u64),
    /// By its [rank](Id::rank).
    Child(u64),
    End,
}

impl Place {
    pub const FIRST_NAME: Place = Place::Name(NameHash(0));
    pub const FIRST_FILE: Place = Place::File(0);
    pub const FIRST_CHILD: Place = Place::Child(0);
    pub const ALL: Range<Place> = Place::Directory..Place::End;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// The older snapshot. Without one, everything is new.
    pub since: Option<Era>,
    pub from: Place,
    /// The answer begins no kind of place from here on.
    pub until: Place,
    pub with_layouts: bool,
}

/// What was written between the two snapshots. At least one side is there, and they may be equal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change<T> {
    pub before: Option<T>,
    pub after: Option<T>,
}

impl<T> Default for Change<T> {
    fn default() -> Change<T> {
        Change { before: None, after: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named {
    pub name: Name,
    pub entry: Entry,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileChange {
    pub id: Id,
    pub inode: Change<Inode>,
    /// All of it, if that was asked for, is small, and [may differ](FileChange::may_have_other_data).
    pub layout: Option<Layout>,
}

impl FileChange {
    pub fn may_have_other_data(&self) -> bool {
        let data = |it: &Option<Inode>| it.as_ref().map(|it| (it.data_version, it.size));
        data(&self.inode.before) != data(&self.inode.after)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub id: Id,
    /// If not, nothing under it that the older snapshot has was changed.
    pub may_have_changed: bool,
}

/// All changes from the question's place to `reached`, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub directory: Option<Change<Inode>>,
    pub names: Vec<Change<Named>>,
    pub files: Vec<FileChange>,
    pub children: Vec<Child>,
    /// If not, no child can be new, and those that cannot have changed are left out.
    pub has_all_children: bool,
    pub reached: Place,
}
