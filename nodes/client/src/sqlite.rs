//! The one program that may sync a file which lacks a lost write.
//!
//! SQLite is built to survive the loss of whatever it had not synced. But it recovers by syncing its
//! journal and its database as it finds them, and reads nothing until that has succeeded. If those
//! syncs failed, no program on this client could ever open the database again. The descriptors that
//! made the lost writes go on failing, and so does any other program's sync of the database. SQLite's
//! own fails too if the lost writes were not made under its locks, as by `cp`.

use std::sync::atomic::Ordering::Relaxed;

use baton_protocol::{Id, Name};

use crate::{Client, File};

const DATABASE_HEADER: &[u8] = b"SQLite format 3\0";
const INDEX: &[u8] = b"-shm";
const SUFFIXES: [&[u8]; 3] = [b"-journal", b"-wal", INDEX];

impl File {
    /// Whether this is a SQLite database that this handle has locked, or the journal of one that
    /// this client has locked.
    pub(crate) async fn is_recovered_by_sqlite(&self) -> bool {
        let is_locked = |id| self.client.driver().with(|core| core.has_record_lock(id));
        if self.has_locked.load(Relaxed) && is_locked(self.id) {
            self.client.driver().with(|core| core.lacks_only_lockers_writes(self.id))
                && self.read(0, DATABASE_HEADER.len()).await.is_ok_and(|it| it == DATABASE_HEADER)
        } else {
            let name = self.client.name_at_home(self.id).await;
            let Some(name) = name.filter(|it| !it.as_bytes().ends_with(INDEX)) else {
                return false;
            };
            self.client
                .database_beside(self.id.home(), name.as_bytes())
                .await
                .is_some_and(is_locked)
        }
    }
}

impl Client {
    /// The file's name in the directory in which it was created. It lists that directory.
    pub async fn name_at_home(&self, id: Id) -> Option<Name> {
        Some(self.names_in(id.home(), [id].into()).await.ok()?.remove(&id)?.1)
    }

    /// The SQLite database whose journal or index would have this name.
    pub async fn database_beside(&self, dir: Id, name: &[u8]) -> Option<Id> {
        let stem = SUFFIXES.iter().find_map(|it| name.strip_suffix(*it))?;
        Some(self.lookup(dir, &Name::new(stem).ok()?).await.ok()?.value?.id)
    }
}
