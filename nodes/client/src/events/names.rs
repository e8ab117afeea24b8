//! What directories and files were called, as of some place among the events.

use baton_protocol::events::{Action, Dentry};
use baton_protocol::{Id, Name};
use rustc_hash::FxHashMap;

/// The names of at least so many files are remembered, and of at most twice as many.
pub const FILES_KEPT: usize = 1 << 17;
/// No more names of one file are remembered. The others are sought when they are needed.
const NAMES_KEPT: usize = 16;

/// An inode loses a name, gains one, or both.
#[derive(Clone, Copy)]
pub struct Renaming<'a> {
    pub id: Id,
    pub old: Option<&'a Dentry>,
    pub new: Option<&'a Dentry>,
}

pub fn renamings(action: &Action) -> impl Iterator<Item = Renaming<'_>> {
    let both = match action {
        Action::Create { at, entry } | Action::Link { at, entry } => {
            [Some(Renaming { id: entry.id, old: None, new: Some(at) }), None]
        }
        Action::Remove { at, entry } => {
            [Some(Renaming { id: entry.id, old: Some(at), new: None }), None]
        }
        Action::Rename { from, to, entry, replaced, is_exchange } => [
            Some(Renaming { id: entry.id, old: Some(from), new: Some(to) }),
            replaced.map(|it| Renaming {
                id: it.id,
                old: Some(to),
                new: is_exchange.then_some(from),
            }),
        ],
        Action::Write { .. } | Action::Abandon { .. } | Action::Truncate { .. } => [None, None],
    };
    both.into_iter().flatten()
}

/// The file that the event gives no name of.
pub fn unnamed_file(action: &Action) -> Option<Id> {
    match *action {
        Action::Write { file } | Action::Abandon { file } | Action::Truncate { file, .. } => {
            Some(file)
        }
        _ => None,
    }
}

/// Which of a file's names are known.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Known {
    #[default]
    Some,
    /// All that are at or below the paths that were asked for.
    Wanted,
    All,
}

/// The names of one file.
#[derive(Clone, Default)]
pub struct Names {
    pub present: Vec<Dentry>,
    /// The last that was removed.
    pub last: Option<Dentry>,
    pub known: Known,
}

impl Names {
    pub fn follow(&mut self, Renaming { old, new, .. }: Renaming) {
        self.present.retain(|it| Some(it) != old && Some(it) != new);
        match new {
            Some(new) => {
                self.present.reserve_exact(1);
                self.present.push(new.clone());
            }
            None => self.last = old.cloned(),
        }
    }

    pub fn is_removed(&self) -> bool {
        self.present.is_empty() && self.known == Known::All
    }

    pub fn directories(&self) -> impl Iterator<Item = Id> {
        self.present.iter().chain(&self.last).map(|it| it.dir)
    }
}

/// The names of the files that have lately been seen. Two of these that are told the same know the same.
#[derive(Default)]
pub struct FileNames {
    newer: FxHashMap<Id, Names>,
    older: FxHashMap<Id, Names>,
}

impl FileNames {
    pub fn get(&self, file: Id) -> Option<&Names> {
        self.newer.get(&file).or_else(|| self.older.get(&file))
    }

    pub fn follow(&mut self, action: &Action) {
        for renaming in renamings(action).filter(|it| !it.id.is_directory()) {
            self.take(renaming, matches!(action, Action::Create { .. }));
        }
    }

    /// With `is_alone`, the new name is the only one that the file has.
    pub fn take(&mut self, renaming: Renaming, is_alone: bool) {
        if self.newer.len() >= FILES_KEPT {
            self.older = std::mem::take(&mut self.newer);
        }
        let older = || self.older.remove(&renaming.id).unwrap_or_default();
        let names = self.newer.entry(renaming.id).or_insert_with(older);
        if is_alone {
            *names = Names { known: Known::All, ..Names::default() };
        }
        names.follow(renaming);
        if names.present.len() > NAMES_KEPT {
            names.present.pop();
            names.known = Known::Some;
        }
    }
}

/// The name of each directory. One that is removed keeps its last.
#[derive(Default)]
pub struct DirNames(FxHashMap<Id, Dentry>);

impl DirNames {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn parent(&self, dir: Id) -> Option<Id> {
        self.0.get(&dir).map(|it| it.dir)
    }

    /// For a name that the directory has at a later place, and has had all along unless one is known.
    pub fn presume(&mut self, dir: Id, name: &Dentry) {
        self.0.entry(dir).or_insert_with(|| name.clone());
    }

    pub fn follow(&mut self, Renaming { id, new, .. }: Renaming) {
        if let Some(new) = new.filter(|_| id.is_directory()) {
            self.0.insert(id, new.clone());
        }
    }

    /// From the top of the volume. Servers' clocks can put two renames out of order, and so make a cycle.
    pub fn path<'a>(&'a self, mut at: &'a Dentry) -> Option<Vec<&'a Name>> {
        let mut path = vec![&at.name];
        while !at.dir.is_volume() {
            at = self.0.get(&at.dir).filter(|_| path.len() <= self.0.len())?;
            path.push(&at.name);
        }
        path.reverse();
        Some(path)
    }
}
