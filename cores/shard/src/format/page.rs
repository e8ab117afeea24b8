//! A page stays packed in memory just as it is stored, and is searched in place.
//!
//! It has all the values, then for each a key of 16 bytes and the offset of its end in 4, and then
//! their number in 4, all little-endian.
//!
//! | Key | Its upper and lower 64 bits | Value |
//! |---|---|---|
//! | `Directory` | 0, 0 | The directory's inode |
//! | `DirAllocator` | 0, 1 | The count of its subdirectories' serial numbers |
//! | `AllDirty` | 0, 2 | None. It is only ever a dirty key, and says that the store need not have the head |
//! | `Child` | 0, 3 + 2 × serial + 1 if of kind 1 | A count of writes that the head of a directory born here has had |
//! | `Name` | 1, the upper 63 bits of the name's XXH3-64, and at least 3 | The name, and what it leads to |
//! | `File` | 2 + inode number, 0 | The file's inode. ACLs are extended attributes |
//! | `File` | 2 + inode number, layer × 2^60 + the offset of the extent's end | An extent: the bytes themselves, or a place in a block with its BLAKE3 hash. The layer is 0 unless the file is being freed |

use std::iter::Peekable;
use std::ops::Range;

use baton_protocol::codec::Damaged;
use baton_protocol::{FILE_SIZE_MAX, Id, Ino, NameHash};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    /// The directory's own inode.
    #[default]
    Directory,
    /// What it needs to give ids to its subdirectories.
    DirAllocator,
    /// Only ever dirty, and without a value, so it never reaches a page. While it is dirty, the
    /// dirty keys are all that the home holds, and the store need not have its head.
    AllDirty,
    /// A directory that was born here, and whose own head has not been deleted. The value is a count
    /// of writes that this head has had.
    Child(u64),
    Name(NameHash),
    /// A file's inode at `end` 0, and after it each of its extents under the offset where it ends.
    /// The first extent that overlaps an offset is then simply the next key. The extents of
    /// any other [`Layer`] follow those of the base layer.
    File {
        serial: u64,
        end: u64,
    },
    /// From level 15 on. What only snapshots need, as `past.rs` describes it.
    Past {
        high: u64,
        low: u64,
        until: u32,
    },
}

/// One of a file's sets of extents. Only a file with a backlog has any but the base layer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer(u8);

impl Layer {
    pub const BASE: Layer = Layer(0);

    /// The other layers whose keys fit in 64 bits.
    pub fn for_cuts() -> impl Iterator<Item = Layer> {
        (1..(u64::MAX / FILE_SIZE_MAX) as u8).map(Layer)
    }

    /// Stands for the layer in a set of layers.
    pub fn bit(self) -> u16 {
        1 << self.0
    }
}

impl Key {
    pub const FIRST_FILE: Key = Key::File { serial: 0, end: 0 };
    pub const FIRST_PAST: Key = Key::Past { high: 0, low: 0, until: 0 };
    pub const END: Key = Key::Past { high: u64::MAX, low: u64::MAX, until: u32::MAX };

    pub fn inode(id: Id) -> Key {
        if id.is_directory() { Key::Directory } else { Key::File { serial: id.serial(), end: 0 } }
    }

    /// The key that stands for `dir` in its birthplace.
    pub fn child(dir: Id) -> Key {
        Key::Child(u64::from(dir.is_volume()) << 62 | dir.rank())
    }

    /// The reverse of [`Key::child`].
    pub fn child_of(self, home: Id) -> Option<Id> {
        let Key::Child(number) = self else { return None };
        let serial = (number >> 1) % super::SERIAL_LIMIT;
        // Below anything but a subtree, a directory gets the id of one that is too deep.
        let deep = home.file(Ino(0)).subdirectory(0, Ino(serial));
        let kinds = [deep, home.subdirectory(serial, Ino(0)), Id::of_volume(serial)];
        kinds.into_iter().find(|id| Key::child(*id) == self && id.birthplace() == Some(home))
    }

    pub fn extent(file: Id, layer: Layer, end: u64) -> Key {
        Key::File { serial: file.serial(), end: u64::from(layer.0) * FILE_SIZE_MAX + end }
    }

    /// The keys of a file's extents, in all of its layers.
    pub fn extents(file: Id) -> Range<Key> {
        let serial = file.serial();
        Key::File { serial, end: 1 }..Key::File { serial, end: u64::MAX }
    }

    /// The least key that is greater than this one, which must be below [`Key::END`].
    pub fn next(self) -> Key {
        match self {
            Key::Directory => Key::DirAllocator,
            Key::DirAllocator => Key::AllDirty,
            Key::AllDirty => Key::Child(0),
            Key::Child(u64::MAX) => Key::Name(NameHash(0)),
            Key::Child(number) => Key::Child(number + 1),
            Key::Name(NameHash(u64::MAX)) => Key::FIRST_FILE,
            Key::Name(hash) => Key::Name(NameHash(hash.0 + 1)),
            Key::File { serial, end: u64::MAX } => {
                Key::File { serial: serial.saturating_add(1), end: 0 }
            }
            Key::File { serial, end } => Key::File { serial, end: end + 1 },
            // No era has the last number, so only a damaged page could have it.
            Key::Past { high, low, until } => {
                Key::Past { high, low, until: until.saturating_add(1) }
            }
        }
    }

    /// For a past key, it is that of the key which it is a version of.
    pub(super) fn pack(self) -> u128 {
        match self {
            Key::Directory => 0,
            Key::DirAllocator => 1,
            Key::AllDirty => 2,
            Key::Child(number) => u128::from(number.saturating_add(3)),
            Key::Name(hash) => 1 << 64 | u128::from(hash.0),
            Key::File { serial, end } => {
                u128::from(serial.saturating_add(2)) << 64 | u128::from(end)
            }
            Key::Past { high, low, .. } => u128::from(high) << 64 | u128::from(low),
        }
    }

    pub(super) fn unpack(packed: u128) -> Key {
        match ((packed >> 64) as u64, packed as u64) {
            (0, 0) => Key::Directory,
            (0, 1) => Key::DirAllocator,
            (0, 2) => Key::AllDirty,
            (0, number) => Key::Child(number - 3),
            (1, hash) => Key::Name(NameHash(hash)),
            (serial, end) => Key::File { serial: serial - 2, end },
        }
    }
}

/// A key, and where its value ends.
const SLOT: usize = 16 + 4;
/// In a page with past keys, each slot ends with the era of its key, or zero if that is live.
const WIDE_SLOT: usize = SLOT + 4;
/// Added to the count of such a page.
const IS_WIDE: u32 = 1 << 30;

/// The values, then a slot for each, then how many there are. No bytes at all is an empty page.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Page(Bytes);

impl Page {
    pub fn of(entries: &[(Key, &[u8])]) -> Page {
        let is_wide = entries.last().is_some_and(|(key, _)| *key >= Key::FIRST_PAST);
        let size = entries.iter().map(|(_, value)| Page::cost(value)).sum::<usize>() + 4;
        let mut bytes = Vec::with_capacity(size + usize::from(is_wide) * 4 * entries.len());
        entries.iter().for_each(|(_, value)| bytes.extend_from_slice(value));
        let mut end = 0;
        for (key, value) in entries {
            end += value.len() as u32;
            let (_, packed, until) = key.place();
            bytes.extend(packed.to_le_bytes());
            bytes.extend(end.to_le_bytes());
            if is_wide {
                bytes.extend(until.to_le_bytes());
            }
        }
        bytes.extend((entries.len() as u32 + u32::from(is_wide) * IS_WIDE).to_le_bytes());
        Page(bytes.into())
    }

    pub fn cost(value: &[u8]) -> usize {
        SLOT + value.len()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// The entries from `first` on.
    pub fn from(&self, first: Key) -> impl Iterator<Item = (Key, &[u8])> {
        let slots = self.slots().unwrap_or(Slots::Narrow(&[]));
        let start = slots.count_before(first.place());
        let mut offset = start.checked_sub(1).map_or(0, |before| slots.get(before).1);
        (start..slots.len()).map(move |at| {
            let (place, end) = slots.get(at);
            (Key::at(place), &self.0[std::mem::replace(&mut offset, end)..end])
        })
    }

    fn slots(&self) -> Option<Slots<'_>> {
        fn last<const N: usize>(bytes: &[u8], count: u32) -> Option<&[[u8; N]]> {
            Some(bytes[bytes.len().checked_sub(count as usize * N)?..].as_chunks().0)
        }
        let (rest, count) = self.0.split_last_chunk()?;
        match u32::from_le_bytes(*count) {
            count @ ..IS_WIDE => last(rest, count).map(Slots::Narrow),
            count => last(rest, count - IS_WIDE).map(Slots::Wide),
        }
    }
}

/// A key as a slot has it, in the same order: whether it is a past one, its 128 bits, and its era.
type Place = (bool, u128, u32);

impl Key {
    fn place(self) -> Place {
        match self {
            Key::Past { until, .. } => (true, self.pack(), until),
            _ => (false, self.pack(), 0),
        }
    }

    fn at((is_past, packed, until): Place) -> Key {
        let (high, low) = ((packed >> 64) as u64, packed as u64);
        if is_past { Key::Past { high, low, until } } else { Key::unpack(packed) }
    }
}

#[derive(Clone, Copy)]
enum Slots<'a> {
    Narrow(&'a [[u8; SLOT]]),
    Wide(&'a [[u8; WIDE_SLOT]]),
}

impl Slots<'_> {
    fn len(self) -> usize {
        match self {
            Slots::Narrow(slots) => slots.len(),
            Slots::Wide(slots) => slots.len(),
        }
    }

    fn bytes(self) -> usize {
        self.len() * if let Slots::Wide(_) = self { WIDE_SLOT } else { SLOT }
    }

    fn get(self, at: usize) -> (Place, usize) {
        match self {
            Slots::Narrow(slots) => read_slot(&slots[at]),
            Slots::Wide(slots) => read_slot(&slots[at]),
        }
    }

    fn count_before(self, place: Place) -> usize {
        match self {
            Slots::Narrow(slots) => slots.partition_point(|slot| read_slot(slot).0 < place),
            Slots::Wide(slots) => slots.partition_point(|slot| read_slot(slot).0 < place),
        }
    }
}

fn read_slot<const N: usize>(slot: &[u8; N]) -> (Place, usize) {
    let (key, rest) = slot.split_first_chunk().expect("16 of 20");
    let (end, era) = rest.split_first_chunk().expect("4 of 20");
    let until = era.first_chunk().copied().map_or(0, u32::from_le_bytes);
    ((until > 0, u128::from_le_bytes(*key), until), u32::from_le_bytes(*end) as usize)
}

impl TryFrom<Bytes> for Page {
    type Error = Damaged;

    fn try_from(bytes: Bytes) -> Result<Page, Damaged> {
        let page = Page(bytes);
        let is_sound = page.0.is_empty()
            || page.slots().is_some_and(|slots| {
                let mut all = (0..slots.len()).map(|at| slots.get(at));
                all.clone().is_sorted_by(|a, b| a.0 < b.0 && a.1 <= b.1)
                    && all.next_back().map_or(0, |it| it.1) == page.bytes() - 4 - slots.bytes()
            });
        is_sound.then_some(page).ok_or(Damaged::Malformed)
    }
}

/// Two sorted runs as one, where `above` replaces, or with `None` removes, what is `below`.
pub fn merge<'a>(
    below: impl Iterator<Item = (Key, &'a [u8])>,
    above: impl Iterator<Item = (Key, Option<&'a [u8]>)>,
) -> impl Iterator<Item = (Key, &'a [u8])> {
    overlay(below, above).filter_map(|(key, value)| Some((key, value?)))
}

/// Like [`merge`], but it yields the removed keys too, so that each call of `next` is one step.
pub fn overlay<'a>(
    below: impl Iterator<Item = (Key, &'a [u8])>,
    above: impl Iterator<Item = (Key, Option<&'a [u8]>)>,
) -> impl Iterator<Item = (Key, Option<&'a [u8]>)> {
    let (mut below, mut above): (Peekable<_>, Peekable<_>) = (below.peekable(), above.peekable());
    std::iter::from_fn(move || {
        let upper = above.peek().map(|(key, _)| *key);
        if let Some((key, value)) = below.next_if(|(key, _)| upper.is_none_or(|it| *key < it)) {
            return Some((key, Some(value)));
        }
        below.next_if(|(key, _)| Some(*key) == upper);
        above.next()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(hash: u64) -> Key {
        Key::Name(NameHash(hash))
    }

    #[test]
    fn dirty_keys_replace_remove_and_add_to_a_page() {
        let page = Page::of(&[(name(3), b"three"), (name(5), b"five"), (name(9), b"nine")]);
        let page = Page::try_from(page.0).unwrap();
        let dirty = [(name(4), Some(&b"four"[..])), (name(5), None), (name(9), Some(b"NINE"))];
        let seen: Vec<_> = merge(page.from(name(4)), dirty.into_iter()).collect();
        assert_eq!(seen, [(name(4), &b"four"[..]), (name(9), b"NINE")]);
    }

    #[test]
    fn a_page_whose_slots_lie_is_refused() {
        let page = Page::of(&[(name(3), b"three"), (name(5), b"five")]);
        assert!(Page::try_from(page.0.slice(1..)).is_err());
        let unsorted = Page::of(&[(name(5), b"five"), (name(3), b"three")]);
        assert!(Page::try_from(unsorted.0).is_err());
    }
}
