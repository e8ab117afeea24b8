//! Compares two multisets of any size in a fixed room, and says roughly where they differ.

use std::hash::{BuildHasher, Hash};

use baton_protocol::{Id, NameHash};
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};

const BUCKETS: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bucket(u32);

impl Bucket {
    pub fn of(subject: &[u8]) -> Bucket {
        Bucket((NameHash::of(subject).0 % BUCKETS as u64) as u32)
    }

    pub fn of_id(id: Id) -> Bucket {
        Bucket::of(id.as_bytes())
    }
}

/// For each bucket of subjects, the sum of the hashes of what one set says of them, less that of the other.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sums(Vec<u64>);

impl Default for Sums {
    fn default() -> Sums {
        Sums(vec![0; BUCKETS])
    }
}

impl Sums {
    pub fn add(&mut self, subject: &[u8], said: impl Hash, times: i64) {
        let both = [NameHash::of(subject).0, FxBuildHasher.hash_one(said)].map(u64::to_le_bytes);
        let sum = &mut self.0[Bucket::of(subject).0 as usize];
        *sum = sum.wrapping_add(NameHash::of(both.as_flattened()).0.wrapping_mul(times as u64));
    }

    pub fn differing(&self) -> FxHashSet<Bucket> {
        (0..).zip(&self.0).filter(|(_, sum)| **sum != 0).map(|(at, _)| Bucket(at)).collect()
    }
}
