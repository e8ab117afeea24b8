//! What directories and files were called, as of some place among the events.

use baton_protocol::events::{Action, Dentry};
use baton_protocol::{Id, Name};
use rustc_hash::FxHashMap;

/// At least so many names of files are remembered, and at most twice as many.
pub const FILES_KEPT: usize = 1 << 17;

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

/// One name of each file that has lately been seen. Two of these that are told the same know the same.
#[derive(Default)]
pub struct FileNames {
    newer: FxHashMap<Id, Dentry>,
    older: FxHashMap<Id, Dentry>,
}

impl FileNames {
    pub fn get(&self, file: Id) -> Option<&Dentry> {
        self.newer.get(&file).or_else(|| self.older.get(&file))
    }

    pub fn follow(&mut self, Renaming { id, old, new }: Renaming) {
        if id.is_directory() || self.get(id).is_some_and(|known| Some(known) != old) {
            return;
        }
        self.older.remove(&id);
        match new {
            Some(new) => drop(self.newer.insert(id, new.clone())),
            None => drop(self.newer.remove(&id)),
        }
        if self.newer.len() >= FILES_KEPT {
            self.older = std::mem::take(&mut self.newer);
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
