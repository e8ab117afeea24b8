//! A map that clients can fill, and of which no credential may take all.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use baton_protocol::Holdings;

struct Charged<V> {
    value: V,
    credential: u64,
    cost: usize,
}

pub struct SharedMap<K, V> {
    entries: BTreeMap<K, Charged<V>>,
    holdings: Holdings,
}

impl<K, V> Default for SharedMap<K, V> {
    fn default() -> Self {
        SharedMap { entries: BTreeMap::new(), holdings: Holdings::default() }
    }
}

impl<K: Ord, V> SharedMap<K, V> {
    /// Whether the credential may insert this key, if all entries together may cost `limit`.
    pub fn has_room(&self, key: &K, credential: u64, limit: usize) -> bool {
        self.holdings.has_room(credential, limit) || self.contains_key(key)
    }

    pub fn insert(&mut self, key: K, value: V, credential: u64, cost: usize) {
        self.holdings.take(credential, cost);
        if let Some(old) = self.entries.insert(key, Charged { value, credential, cost }) {
            self.holdings.give_back(old.credential, old.cost);
        }
    }

    pub fn remove(&mut self, key: &K) {
        if let Some(old) = self.entries.remove(key) {
            self.holdings.give_back(old.credential, old.cost);
        }
    }

    pub fn retain(&mut self, mut stays: impl FnMut(&K, &V) -> bool) {
        for (_, old) in self.entries.extract_if(.., |key, it| !stays(key, &it.value)) {
            self.holdings.give_back(old.credential, old.cost);
        }
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.entries.contains_key(key)
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.entries.get(key).map(|it| &it.value)
    }

    /// The entries from this key on, each with its credential.
    pub fn charged_from(&self, first: K) -> impl Iterator<Item = (&K, &V, u64)> {
        self.entries.range(first..).map(|(key, it)| (key, &it.value, it.credential))
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = (&K, &V)> {
        self.entries.range(keys).map(|(key, it)| (key, &it.value))
    }
}
