//! Ranges of a directory's keys in which everything has been removed.
//!
//! A removed key stays among the dirty keys, as a tombstone, until its page is written. A scan that
//! crosses many tombstones records the range here, and later scans jump over it. That also lets a
//! scan stop when its budget is spent and get further on its next try.
//!
//! Gaps are only a cache. They are not logged, and forgetting one costs only time.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::{Mutex, MutexGuard};

use crate::format::Key;

/// The start of each gap, by its end. Gaps do not overlap. Scans record them while they only read
/// the state, which may be shared with the thread that sends a bundle; hence the lock.
#[derive(Debug, Default)]
pub struct Gaps(Mutex<BTreeMap<Key, Key>>);

impl Clone for Gaps {
    fn clone(&self) -> Gaps {
        Gaps::default()
    }
}

impl Gaps {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Key, Key>> {
        self.0.lock().expect("a panic stops the shard")
    }

    /// The gap that contains `key`, or else the first gap after it.
    pub fn at_or_after(&self, key: Key) -> Option<Range<Key>> {
        let gaps = self.lock();
        let (end, start) = gaps.range((Bound::Excluded(key), Bound::Unbounded)).next()?;
        Some(*start..*end)
    }

    /// Notes that no key exists in `keys`.
    pub fn record(&self, mut keys: Range<Key>) {
        while let Some(old) = self.at_or_after(keys.start).filter(|old| old.start <= keys.end) {
            self.lock().remove(&old.end);
            keys = keys.start.min(old.start)..keys.end.max(old.end);
        }
        self.lock().insert(keys.end, keys.start);
    }

    /// Takes `keys` out of any gaps that they are in.
    pub fn forget(&mut self, keys: Range<Key>) {
        while let Some(old) = self.at_or_after(keys.start).filter(|old| old.start < keys.end) {
            let mut gaps = self.lock();
            gaps.remove(&old.end);
            gaps.extend((old.start < keys.start).then_some((keys.start, old.start)));
            gaps.extend((keys.end < old.end).then_some((old.end, keys.end)));
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::NameHash;

    use super::*;

    fn names(hashes: Range<u64>) -> Range<Key> {
        Key::Name(NameHash(hashes.start))..Key::Name(NameHash(hashes.end))
    }

    #[test]
    fn gaps_that_overlap_are_joined_and_a_new_key_splits_one() {
        let mut gaps = Gaps::default();
        [10..20, 30..40, 15..30].into_iter().for_each(|hashes| gaps.record(names(hashes)));
        assert_eq!(gaps.at_or_after(Key::Directory), Some(names(10..40)));

        gaps.forget(names(25..26));
        assert_eq!(gaps.at_or_after(Key::Name(NameHash(24))), Some(names(10..25)));
        assert_eq!(gaps.at_or_after(Key::Name(NameHash(25))), Some(names(26..40)));
        assert_eq!(gaps.at_or_after(Key::Name(NameHash(40))), None);
    }
}
