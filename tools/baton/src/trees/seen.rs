//! Remembers the files that have several names. They can be too many for memory, so this is a table in a
//! temporary file, which is made when the first one is met.

use anyhow::{Context, Result};
use baton_protocol::Entry;
use baton_protocol::codec::{decode, encode};
use parking_lot::Mutex;
use redb::{Database, ReadableTable, Table, TableDefinition, WriteTransaction};
use serde::Serialize;

const CACHE_BYTES: usize = 64 << 20;
const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("seen");

/// The transaction is never committed.
#[derive(Default)]
pub struct Seen(Mutex<Option<(WriteTransaction, Database)>>);

impl Seen {
    pub fn get(&self, key: &impl Serialize) -> Result<Option<Entry>> {
        self.with(|it| Ok(it.get(&encode(key)[..])?.map(|it| decode(it.value())).transpose()?))
    }

    /// Returns whether the key is new.
    pub fn insert(&self, key: &impl Serialize, entry: Entry) -> Result<bool> {
        self.with(|it| Ok(it.insert(&encode(key)[..], &encode(&entry)[..])?.is_none()))
    }

    fn with<T>(&self, act: impl FnOnce(&mut Table<&[u8], &[u8]>) -> Result<T>) -> Result<T> {
        let attempt = || {
            let mut open = self.0.lock();
            let (transaction, _) = match &mut *open {
                Some(open) => open,
                None => {
                    let mut builder = Database::builder();
                    let it =
                        builder.set_cache_size(CACHE_BYTES).create_file(tempfile::tempfile()?)?;
                    open.insert((it.begin_write()?, it))
                }
            };
            act(&mut transaction.open_table(TABLE)?)
        };
        attempt()
            .context("cannot keep the table of hard links; set TMPDIR to a directory with room")
    }
}
