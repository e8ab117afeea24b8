//! What pages hold for snapshots.
//!
//! In a volume that has any, each inode, name and extent ends with a [`Stamp`]. A value that a snapshot
//! still needs when it is replaced moves to a **past key**, which says when that was. So it **spans** the
//! eras from its stamp until then. Past keys sort after all others, and no live read looks at them.
//!
//! | Its upper and lower 64 bits | Value, before the stamp |
//! |---|---|
//! | Those of a live key | What that key had before it was changed in that era |
//! | 2 + inode number, 2^64 − 1 | The cuts that hid extents of the file when a snapshot was taken |
//! | 2^63 + inode number, the start of the BLAKE3 hash of the block's id | The file, and a block that only snapshots use. The block is deleted with this key |
//! | 2^64 − 2, 2 × serial + 1 if of kind 1 | A directory born here, which must be pruned with this one |
//!
//! A page that has any adds 2^30 to its count, and each of its slots has 4 more bytes: the era of a
//! past key, or zero. A removed directory keeps its head for as long as that has past keys.

use std::ops::Range;

use baton_protocol::codec::{Damaged, decode, encode, encode_onto};
use baton_protocol::snapshot::Era;
use baton_protocol::stored::Value;
use baton_protocol::{BlockId, Entry, Extent, Id, Inode, Name, block};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::page::{Key, Layer};

/// Added to a file's serial, it is the upper half of the keys of its blocks. No live key has this bit.
const BLOCKS: u64 = 1 << 63;
const MARKS: u64 = u64::MAX - 1;

/// A value without one has the first era for both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// When the value was written.
    pub era: Era,
    /// When the file first used the block of this extent.
    pub block_era: Era,
}

impl Stamp {
    pub fn of(era: Era) -> Stamp {
        Stamp { era, ..Stamp::default() }
    }

    pub fn onto(self, value: Vec<u8>) -> Bytes {
        encode_onto(&self, value).into_boxed_slice().into()
    }
}

/// The cuts that a file's backlog had when a snapshot was taken, oldest first.
#[derive(Serialize, Deserialize)]
pub struct PastCuts(pub Vec<(Range<u64>, Layer)>);

impl Value for PastCuts {}

/// What matters of a value to whoever keeps or drops it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relic {
    /// An inode, a name, a file's cuts, or an extent and the block that it is in.
    Version(Option<BlockId>),
    /// A block that only snapshots use. It is deleted with this key.
    Block(Id, BlockId),
    /// This directory was born here, and has past keys that span the same era.
    Mark(Id),
}

impl Key {
    /// Whether this is an inode, a name or an extent of the live tree.
    pub fn has_versions(self) -> bool {
        matches!(self, Key::Directory | Key::Name(_) | Key::File { .. })
    }

    /// The key of the version of this live key that was replaced in that era.
    pub fn until(self, era: Era) -> Key {
        let packed = self.pack();
        Key::Past { high: (packed >> 64) as u64, low: packed as u64, until: era.0 }
    }

    /// The reverse of [`Key::until`].
    pub fn version_of(self) -> Option<(Key, Era)> {
        let Key::Past { high, low, until } = self else { return None };
        Some((Key::unpack(u128::from(high) << 64 | u128::from(low)), Era(until)))
    }

    /// Only its versions exist, and they hold [`PastCuts`].
    pub fn cuts(file: Id) -> Key {
        Key::File { serial: file.serial(), end: u64::MAX }
    }

    /// For a block that the file stopped using in that era.
    pub fn past_block(file: Id, block: BlockId, until: Era) -> Key {
        // Writers choose the numbers of their blocks, and must not be able to aim at another's key.
        let (_, hash) = block::encode(&[encode(&block)]);
        let low = u64::from_le_bytes(*hash.0.first_chunk().expect("8 of 32"));
        Key::Past { high: BLOCKS | file.serial(), low, until: until.0 }
    }

    /// For a [`Relic::Mark`] in the birthplace of `dir`.
    pub fn mark(dir: Id, snapshot: Era) -> Key {
        Key::Past { high: MARKS, low: dir.rank(), until: snapshot.next().0 }
    }

    /// Decodes the value of a past key, or of one that has versions.
    pub fn examine(self, value: &[u8]) -> Result<(Stamp, Relic), Damaged> {
        fn read<T: Value>(
            value: &[u8],
            relic: impl Fn(T) -> Relic,
        ) -> Result<(Stamp, Relic), Damaged> {
            let (value, tail) = T::load_with_tail(value)?;
            Ok((if tail.is_empty() { Stamp::default() } else { decode(tail)? }, relic(value)))
        }
        let plain = Relic::Version(None);
        match (self, self.version_of().map_or(self, |(live, _)| live)) {
            (Key::Past { high: MARKS, .. }, _) => read(value, Relic::Mark),
            (Key::Past { high: BLOCKS.., .. }, _) => {
                read(value, |(file, block)| Relic::Block(file, block))
            }
            (_, Key::Directory | Key::File { end: 0, .. }) => read(value, |_: Inode| plain),
            (_, Key::Name(_)) => read(value, |_: (Name, Entry)| plain),
            (_, Key::File { end: u64::MAX, .. }) => read(value, |_: PastCuts| plain),
            (_, Key::File { .. }) => read(value, |it: Extent| Relic::Version(it.block())),
            _ => Err(Damaged::Malformed),
        }
    }
}
