//! A view of the namespace with some changes pencilled in. Nothing happens until it is committed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::codec::{decode, encode};
use baton_protocol::message::Cap;
use baton_protocol::{Entry, Error, FILE_SIZE_MAX, Id, Inode, Name, NameHash, Timestamp};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::format::{Key, are_counts, merge};
use crate::state::{Edit, Lsn, SubtreeState};
use crate::storage::Cache;
use crate::waiting::{Halt, Wait};

/// What a draft would do.
#[derive(Default)]
pub struct Change {
    pub puts: BTreeMap<(Id, Key), Option<Bytes>>,
    pub edits: Vec<Edit>,
    /// The capabilities that must be revoked first.
    pub ends: Vec<Cap>,
}

pub struct Draft<'a> {
    pub own: &'a SubtreeState,
    pub cache: &'a Cache,
    pub wall: Timestamp,
    /// Off only for a transaction that has already won its intents.
    pub heeds_intents: bool,
    pub change: Change,
    seen: Cell<Lsn>,
}

pub fn read<T: DeserializeOwned>(value: &[u8]) -> Result<T, Halt> {
    decode(value).map_err(|_| Error::Corrupt.into())
}

impl<'a> Draft<'a> {
    pub fn new(own: &'a SubtreeState, cache: &'a Cache, wall: Timestamp) -> Draft<'a> {
        let (change, seen) = Default::default();
        Draft { own, cache, wall, heeds_intents: true, change, seen }
    }

    /// The last edit that anything read so far depends on.
    pub fn seen(&self) -> Lsn {
        self.seen.get()
    }

    pub fn saw(&self, lsn: Lsn) {
        self.seen.set(self.seen.get().max(lsn));
    }

    pub fn get<T: DeserializeOwned>(&self, home: Id, key: Key) -> Result<Option<T>, Halt> {
        let value = if let Some(value) = self.change.puts.get(&(home, key)) {
            value.as_deref()
        } else if let Some(entry) = self.own.dirty.get(home, key) {
            self.saw(entry.lsn);
            entry.value.as_deref()
        } else {
            let next = self.cache.page(home, key)?.0.from(key).next();
            next.filter(|(found, _)| *found == key).map(|(_, value)| value)
        };
        value.map(read).transpose()
    }

    /// Visits the keys in order, for as long as `visit` returns true.
    pub fn scan(
        &self,
        home: Id,
        mut keys: Range<Key>,
        mut visit: impl FnMut(Key, &[u8]) -> Result<bool, Halt>,
    ) -> Result<(), Halt> {
        let mut crossed = 0;
        while keys.start < keys.end {
            let page = self.cache.page(home, keys.start);
            let (page, next) = page.inspect_err(|_| self.cache.expect(home, &keys, crossed))?;
            crossed += 1;
            let end = next.min(keys.end);
            let clean = page.from(keys.start).take_while(|(key, _)| *key < end);
            let dirty = self.own.dirty.range(home, keys.start..end);
            let drafted = self.change.puts.range((home, keys.start)..(home, end));
            let drafted = drafted.map(|((_, key), value)| (*key, value.as_deref()));
            for (key, value) in merge(merge(clean, dirty), drafted) {
                if !visit(key, value)? {
                    return Ok(());
                }
            }
            keys.start = end;
        }
        Ok(())
    }

    pub fn put<T: Serialize>(&mut self, home: Id, key: Key, value: Option<&T>) {
        let value = value.map(|value| Bytes::from(encode(value).into_boxed_slice()));
        self.change.puts.insert((home, key), value);
    }

    pub fn remove(&mut self, home: Id, key: Key) {
        self.change.puts.insert((home, key), None);
    }

    pub fn end(&mut self, cap: Cap) {
        if !self.change.ends.contains(&cap) {
            self.change.ends.push(cap);
        }
    }

    /// Waits for any transaction that has declared a matching step on `id`.
    fn heed(&self, id: Id, hides: impl Fn(Cap) -> bool) -> Result<(), Halt> {
        let mut ended = self.own.intents_on(id).filter_map(|step| step.ends(id));
        if self.heeds_intents && ended.any(hides) { Err(Wait::File(id).into()) } else { Ok(()) }
    }

    pub fn inode(&self, id: Id) -> Result<Inode, Halt> {
        self.heed(id, |cap| cap == Cap::Inode(id))?;
        let inode: Inode = self.get(id.home(), Key::inode(id))?.ok_or(Error::Stale)?;
        let is_sound =
            inode.size.max(inode.stored) <= FILE_SIZE_MAX && are_counts([inode.data_version]);
        if is_sound { Ok(inode) } else { Err(Error::Corrupt.into()) }
    }

    pub fn set_inode(&mut self, id: Id, inode: &Inode) {
        self.put(id.home(), Key::inode(id), Some(inode));
        self.end(Cap::Inode(id));
    }

    /// Whichever name has this hash.
    pub fn name(&self, dir: Id, hash: NameHash) -> Result<Option<(Name, Entry)>, Halt> {
        self.heed(dir, |cap| cap == Cap::Name(dir, hash))?;
        self.get(dir, Key::Name(hash))
    }

    pub fn names(&self, dir: Id, after: NameHash, most: usize) -> Result<Vec<(Name, Entry)>, Halt> {
        self.heed(dir, |cap| matches!(cap, Cap::Name(..)))?;
        self.saw(self.own.dirty.homes.get(&dir).map_or_else(Lsn::default, |dirty| dirty.latest));
        let mut names = Vec::new();
        let first = Key::Name(NameHash(after.0.saturating_add(1)));
        self.scan(dir, first..Key::FIRST_FILE, |_, value| {
            names.push(read(value)?);
            Ok(names.len() < most)
        })?;
        Ok(names)
    }
}
