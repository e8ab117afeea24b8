//! The one program that may sync a file which lacks a lost write.
//!
//! SQLite is built to survive the loss of whatever it had not synced. But it recovers by syncing its
//! journal and its database as it finds them, and reads nothing until that has succeeded. If those
//! syncs failed, no program on this client could ever open the database again. The descriptors that
//! made the lost writes go on failing, and so does any other program's sync of the database. SQLite's
//! own fails too if the lost writes were not made under its locks, as by `cp`.

use std::sync::atomic::Ordering::Relaxed;

use baton_protocol::{Id, Name};

use crate::{Access, Client, File};

const DATABASE_HEADER: &[u8] = b"SQLite format 3\0";
const JOURNAL_HEADER: &[u8] = &[0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
const INDEX: &[u8] = b"-shm";
const SUFFIXES: [&[u8]; 3] = [b"-journal", b"-wal", INDEX];

impl File {
    /// Whether this is a SQLite database that this handle has locked, or the journal of one that
    /// this client has locked.
    pub(crate) async fn is_recovered_by_sqlite(&self) -> bool {
        let is_locked = |id| self.client.driver().with(|core| core.has_record_lock(id));
        if self.has_locked.load(Relaxed) && is_locked(self.id) {
            self.client.driver().with(|core| core.lacks_only_lockers_writes(self.id))
                && self.begins_with(DATABASE_HEADER).await
        } else {
            let name = self.client.name_at_home(self.id).await;
            let Some(name) = name.filter(|it| !it.as_bytes().ends_with(INDEX)) else {
                return false;
            };
            let database = self.client.database_beside(self.id.home(), name.as_bytes()).await;
            let Some(database) = database.filter(|it| is_locked(*it)) else { return false };
            // A database whose first transaction was cut short may have no header yet.
            self.client.open(database, Access::Read).begins_with(DATABASE_HEADER).await
                || self.begins_with(JOURNAL_HEADER).await
        }
    }

    async fn begins_with(&self, header: &[u8]) -> bool {
        self.read(0, header.len()).await.is_ok_and(|it| it == header)
    }
}

impl Client {
    /// The file's name in the directory in which it was created. It lists that directory.
    async fn name_at_home(&self, id: Id) -> Option<Name> {
        Some(self.names_in(id.home(), [id].into()).await.ok()?.remove(&id)?.1)
    }

    /// The SQLite database whose journal or index would have this name.
    async fn database_beside(&self, dir: Id, name: &[u8]) -> Option<Id> {
        let stem = SUFFIXES.iter().find_map(|it| name.strip_suffix(*it))?;
        Some(self.lookup(dir, &Name::new(stem).ok()?).await.ok()?.value?.id)
    }
}
