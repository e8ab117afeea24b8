//! The keys that have changed since their pages were written.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::{Id, Region};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::gaps::Gaps;
use super::{Lsn, ServiceTime, ids_in};
use crate::format::Key;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    #[serde(skip)]
    pub lsn: Lsn,
    pub value: Option<Bytes>,
}

impl Entry {
    fn cost(&self) -> usize {
        64 + self.value.as_ref().map_or(0, Bytes::len)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DirtyHome {
    pub entries: BTreeMap<Key, Entry>,
    #[serde(skip)]
    pub bytes: usize,
    #[serde(skip)]
    pub latest: Lsn,
    #[serde(skip)]
    pub since: ServiceTime,
    /// A large directory is written a few leaves at a time. The next turn starts here.
    #[serde(skip)]
    pub resume: Key,
    #[serde(skip)]
    pub gaps: Gaps,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "BTreeMap<Id, DirtyHome>")]
pub struct Dirty {
    pub homes: BTreeMap<Id, DirtyHome>,
    #[serde(skip)]
    bytes: usize,
}

impl From<BTreeMap<Id, DirtyHome>> for Dirty {
    fn from(mut homes: BTreeMap<Id, DirtyHome>) -> Dirty {
        homes.values_mut().for_each(|it| it.bytes = it.entries.values().map(Entry::cost).sum());
        Dirty { bytes: homes.values().map(|dirty| dirty.bytes).sum(), homes }
    }
}

impl Dirty {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn bytes_in(&self, region: &Region) -> usize {
        ids_in(&self.homes, region).iter().map(|home| self.homes[home].bytes).sum()
    }

    /// Copies the keys of one home of `source` that have changed after that LSN, or else all.
    pub fn copy_changes(&mut self, source: &Dirty, home: Id, after: Option<Lsn>) {
        let Some(dirty) = source.homes.get(&home).filter(|it| Some(it.latest) > after) else {
            return;
        };
        let changed = dirty.entries.iter().filter(|(_, entry)| Some(entry.lsn) > after);
        let entries: BTreeMap<_, _> = changed.map(|(key, entry)| (*key, entry.clone())).collect();
        let bytes = entries.values().map(Entry::cost).sum();
        if !entries.is_empty() {
            self.bytes += bytes;
            self.homes.insert(home, DirtyHome { entries, bytes, ..DirtyHome::default() });
        }
    }

    pub fn overlay(&mut self, newer: &Dirty) {
        for (home, dirty) in &newer.homes {
            for (key, Entry { lsn, value }) in &dirty.entries {
                self.put(*home, *key, value.clone(), *lsn, dirty.since);
            }
        }
    }

    pub fn get(&self, home: Id, key: Key) -> Option<&Entry> {
        self.homes.get(&home)?.entries.get(&key)
    }

    /// Whether the dirty keys are all that the home holds. See [`Key::AllDirty`].
    pub fn is_all_dirty(&self, home: Id) -> bool {
        self.get(home, Key::AllDirty).is_some()
    }

    /// Whether any dirty key of the home exists.
    pub fn has_a_value(&self, home: Id) -> bool {
        self.range(home, Key::default()..Key::END).any(|(_, value)| value.is_some())
    }

    pub fn bytes_of(&self, home: Id, keys: Range<Key>) -> usize {
        match self.homes.get(&home) {
            None => 0,
            Some(dirty) if keys == (Key::default()..Key::END) => dirty.bytes,
            Some(dirty) => dirty.entries.range(keys).map(|(_, entry)| entry.cost()).sum(),
        }
    }

    /// Drops the keys of a dead home, except [`Key::AllDirty`], whose wait begins afresh.
    pub fn keep_only_evidence(&mut self, home: Id, now: ServiceTime) {
        let Some(&Entry { lsn, .. }) = self.get(home, Key::AllDirty) else { return };
        self.forget(home);
        self.put(home, Key::AllDirty, None, lsn, now);
    }

    /// Drops the keys of a home that no longer exists.
    pub fn forget(&mut self, home: Id) {
        self.bytes -= self.homes.remove(&home).map_or(0, |dirty| dirty.bytes);
    }

    pub fn range(&self, home: Id, keys: Range<Key>) -> impl Iterator<Item = (Key, Option<&[u8]>)> {
        let entries = self.homes.get(&home).map(|dirty| dirty.entries.range(keys));
        entries.into_iter().flatten().map(|(key, entry)| (*key, entry.value.as_deref()))
    }

    pub fn put(&mut self, home: Id, key: Key, value: Option<Bytes>, lsn: Lsn, now: ServiceTime) {
        let fresh = || DirtyHome { since: now, ..DirtyHome::default() };
        let dirty = self.homes.entry(home).or_insert_with(fresh);
        if value.is_some() {
            dirty.gaps.forget(key..key.next());
        }
        let entry = Entry { lsn, value };
        let added = entry.cost();
        let removed = dirty.entries.insert(key, entry).map_or(0, |old| old.cost());
        dirty.latest = lsn;
        dirty.bytes = dirty.bytes + added - removed;
        self.bytes = self.bytes + added - removed;
    }

    /// The key is once more as its page has it.
    pub(super) fn take_back(&mut self, home: Id, key: Key) {
        let Some(dirty) = self.homes.get_mut(&home) else { return };
        let freed = dirty.entries.remove(&key).map_or(0, |entry| entry.cost());
        dirty.bytes -= freed;
        self.bytes -= freed;
    }

    /// Keys that are newer than `through` came with an import, and so their exporter has stored them.
    pub(super) fn depend_on_nothing_after(&mut self, through: Lsn) {
        for dirty in self.homes.values_mut() {
            let imported = dirty.entries.values_mut().filter(|entry| entry.lsn > through);
            imported.for_each(|entry| entry.lsn = Lsn::default());
            dirty.latest = through;
        }
    }

    /// These keys are now in the home's pages, as they were at LSN `as_of`.
    pub fn written(&mut self, home: Id, keys: Range<Key>, as_of: Lsn, now: ServiceTime) {
        let Some(dirty) = self.homes.get_mut(&home) else { return };
        let clean = dirty.entries.extract_if(keys.clone(), |_, entry| entry.lsn <= as_of);
        let mut freed: usize = clean.map(|(_, entry)| entry.cost()).sum();
        freed += dirty.entries.remove(&Key::AllDirty).map_or(0, |entry| entry.cost());
        dirty.bytes -= freed;
        self.bytes -= freed;
        dirty.gaps.forget(keys.clone());
        dirty.resume = keys.end;
        if dirty.entries.is_empty() {
            self.homes.remove(&home);
        } else if dirty.entries.range(keys.end..).next().is_none() {
            (dirty.resume, dirty.since) = (Key::default(), now);
        }
    }

    pub fn split_off(&mut self, region: &Region) -> Dirty {
        let leaving = ids_in(&self.homes, region);
        let homes: BTreeMap<_, _> =
            leaving.iter().filter_map(|home| self.homes.remove_entry(home)).collect();
        let bytes = homes.values().map(|dirty| dirty.bytes).sum();
        self.bytes -= bytes;
        Dirty { homes, bytes }
    }

    pub fn absorb(&mut self, arriving: Dirty, lsn: Lsn, now: ServiceTime) {
        self.bytes += arriving.bytes;
        for (home, mut dirty) in arriving.homes {
            dirty.entries.values_mut().for_each(|entry| entry.lsn = lsn);
            self.homes.insert(home, DirtyHome { latest: lsn, since: now, ..dirty });
        }
    }
}
