//! The one program that may sync a file which lacks a lost write.
//!
//! SQLite is built to survive the loss of whatever it had not synced. But it recovers by syncing its
//! journal and its database as it finds them, and reads nothing until that has succeeded. If those
//! syncs failed, no program on this client could ever open the database again. The descriptors that
//! made the lost writes go on failing, and so does any other program's sync of the database. SQLite's
//! own fails too if the lost writes were not made under its locks, as by `cp`.

use std::sync::atomic::Ordering::Relaxed;

use baton_protocol::{Id, Name};

use crate::File;

const DATABASE_HEADER: &[u8] = b"SQLite format 3\0";
const JOURNAL_SUFFIXES: [&[u8]; 2] = [b"-journal", b"-wal"];

impl File {
    /// Whether this is a SQLite database that this handle has locked, or the journal of one that
    /// this client has locked.
    pub(crate) async fn is_recovered_by_sqlite(&self) -> bool {
        let is_locked = |id| self.client.driver().with(|core| core.has_record_lock(id));
        if self.has_locked.load(Relaxed) && is_locked(self.id) {
            self.client.driver().with(|core| core.lacks_only_lockers_writes(self.id))
                && self.read(0, DATABASE_HEADER.len()).await.is_ok_and(|it| it == DATABASE_HEADER)
        } else {
            self.database().await.is_some_and(is_locked)
        }
    }

    /// The file whose journal this would be, by its name.
    async fn database(&self) -> Option<Id> {
        let dir = self.id.home();
        let (_, name) = self.client.names_in(dir, [self.id].into()).await.ok()?.remove(&self.id)?;
        let stem = JOURNAL_SUFFIXES.iter().find_map(|it| name.as_bytes().strip_suffix(*it))?;
        Some(self.client.lookup(dir, &Name::new(stem).ok()?).await.ok()?.value?.id)
    }
}
