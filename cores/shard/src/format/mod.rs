//! The objects that a shard keeps in the store.

mod claim;
mod head;
mod packing;
mod page;
mod past;
mod sections;
mod unpacked;

use baton_protocol::codec::{Damaged, unseal};
use serde::de::DeserializeOwned;

pub use self::claim::{Checkpoint, Claim, Trimmed};
pub use self::head::{Head, LeafId, OLDER, PageId, format, head_version_key, spent_leaves};
pub use self::page::{Key, Layer, Page, merge, overlay};
pub use self::past::{PastCuts, Relic, Stamp};
#[cfg(test)]
pub use self::sections::SectionHeader;
pub use self::sections::{StoredPage, cost_of};
pub use self::unpacked::UnpackedHead;

/// A good seal shows only that some server wrote the object. If a bug made it absurd, the shard
/// must call it damaged: a panic would take down each server that tried the shard, one by one.
pub trait Stored: DeserializeOwned {
    fn is_sound(&self) -> bool;
}

pub fn open<T: Stored>(key: &str, object: &[u8]) -> Result<T, Damaged> {
    Some(unseal(key, object)?).filter(T::is_sound).ok_or(Damaged::Malformed)
}

pub const COUNT_LIMIT: u64 = 1 << 50;
/// A serial number from here on does not fit in an id.
pub const SERIAL_LIMIT: u64 = 1 << 61;

/// Whether each number is small enough to be a real count, which can be raised without overflow.
pub fn are_counts<const N: usize>(counts: [u64; N]) -> bool {
    counts.iter().all(|count| *count < COUNT_LIMIT)
}
