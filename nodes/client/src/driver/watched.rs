//! The files that were lately flushed while open elsewhere, and how far the other mounts have caught up.

use baton_protocol::Id;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Each listed file has a task that removes it.
#[derive(Default)]
pub(crate) struct Watched(Mutex<List>);

/// Flushes are numbered across all files, so that a late answer cannot vouch for a newer entry.
#[derive(Default)]
struct List {
    files: FxHashMap<Id, Flushes>,
    last_flush: u64,
}

#[derive(Default)]
struct Flushes {
    committed: u64,
    /// The other mounts have caught up as far as this one.
    announced: u64,
    /// The last of writes that went through.
    through: u64,
}

impl Watched {
    pub fn files(&self) -> Vec<Id> {
        let mut files = Vec::from_iter(self.0.lock().files.keys().copied());
        files.sort_unstable();
        files
    }

    /// Returns whether that has put the file on the list.
    pub fn note_flush(&self, id: Id) -> bool {
        let List { files, last_flush } = &mut *self.0.lock();
        let is_new = !files.contains_key(&id);
        *last_flush += 1;
        files.entry(id).or_default().committed = *last_flush;
        is_new
    }

    /// The writers of the last flush have not returned yet.
    pub fn note_write_through(&self, id: Id) {
        self.0.lock().files.entry(id).and_modify(|it| it.through = it.committed);
    }

    /// Whether a write must wait for an announcement before it returns.
    pub fn holds_writers_up(&self, id: Id, all_go_through: bool) -> bool {
        self.0.lock().files.get(&id).is_some_and(|it| it.announced < it.through || all_go_through)
    }

    /// The last flush, unless it has been announced.
    pub fn owed(&self, id: Id) -> Option<u64> {
        self.0.lock().files.get(&id).filter(|it| it.announced < it.committed).map(|it| it.committed)
    }

    pub fn note_announced(&self, id: Id, flush: u64) {
        let list = &mut *self.0.lock();
        assert!(flush <= list.last_flush, "only a flush that has been made is announced");
        list.files.entry(id).and_modify(|it| it.announced = it.announced.max(flush));
    }

    /// Takes the file off the list if nothing is owed, or if that `is_moot`. Returns whether it has.
    pub fn retire(&self, id: Id, is_moot: bool) -> bool {
        let files = &mut self.0.lock().files;
        let is_done = is_moot || files.get(&id).is_none_or(|it| it.announced >= it.committed);
        if is_done {
            files.remove(&id);
        }
        is_done
    }
}
