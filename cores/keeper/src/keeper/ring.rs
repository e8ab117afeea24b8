//! The layout of a keeper's disk: one file of fixed size, the **ring**, whose two halves are used in turn.
//!
//! A half begins with a **snapshot** of all that the keeper must not forget, and **batches** of changes follow.
//! So a shard that never drains pins nothing, and drained records stay until their half is used again.
//!
//! Only one batch is being written at any time, and each begins a new block, so a torn write harms only the
//! last. A bad last batch is dropped. It may also have rotted after its sync, which makes the disk an older
//! copy of itself, and the protocol allows for that. A bad batch before a good one is damage.
//!
//! ```text
//! batch:  "BKR1"  length:u32  disk:u64  number:u64  checksum:u64  entries  zeros to the end of the block
//! ```

use baton_protocol::ShardId;
use baton_protocol::codec::{Damaged, decode_stored, encode_onto};
use baton_protocol::sabotage::{Defence, is_off};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::message::{DiskId, Subject};
use crate::stamp::Stamp;

/// Every write begins and ends at a multiple of this.
pub const BLOCK: usize = 4096;
pub const RING_BYTES_MIN: usize = 16 * BLOCK;
pub const RING_BYTES_MAX: usize = 1 << 30;
const MAGIC: [u8; 4] = *b"BKR1";
const HEADER: usize = 32;

/// It is stored, so variants are only appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// Begins every snapshot. A file of another size has been cut, or has its second half elsewhere.
    Snapshot {
        ring_bytes: u64,
    },
    /// All that is known of another file system is forgotten.
    FileSystem {
        id: u64,
        is_founded: bool,
    },
    Note {
        subject: Subject,
        stamp: Stamp,
    },
    /// It is of the writer whose swap was last noted.
    Record {
        shard: ShardId,
        position: u64,
        record: Bytes,
    },
    /// The store has had it. No snapshot repeats it.
    Drained {
        shard: ShardId,
        position: u64,
        record: Bytes,
    },
}

/// What a keeper found on its disk when it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Whole,
    Empty,
    /// It goes on as if the disk were empty.
    Damaged,
}

/// The keeper must not start, and must leave the file as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unusable {
    #[error(
        "the ring has {0} bytes, and must have a multiple of {step} from {RING_BYTES_MIN} to {RING_BYTES_MAX}",
        step = 2 * BLOCK
    )]
    Size(usize),
    #[error("the ring cannot be read, since {0}")]
    Unreadable(Damaged),
}

/// Bytes to write to the ring, and then to sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub offset: u64,
    pub bytes: Vec<u8>,
}

pub(super) struct Ring {
    pub disk: DiskId,
    half: usize,
    next_number: u64,
    /// Where the next batch goes, and where its half ends.
    next: usize,
    limit: usize,
}

pub(super) struct Recovered {
    pub ring: Ring,
    /// Those of the last snapshot and after it.
    pub entries: Vec<Entry>,
    /// Those of the other half, as far as it is whole.
    pub older: Vec<Entry>,
    pub condition: Condition,
}

struct Batch<'a> {
    offset: usize,
    disk: DiskId,
    number: u64,
    body: &'a [u8],
}

impl<'a> Batch<'a> {
    /// A record can hold bytes that look like a batch, but whoever chose them does not know the disk's id.
    fn at(image: &'a [u8], offset: usize, is_ours: impl Fn(DiskId) -> bool) -> Option<Batch<'a>> {
        let (header, rest) = image[offset..].split_first_chunk::<HEADER>()?;
        let word = |at: usize| u64::from_le_bytes(header[at..at + 8].try_into().expect("a word"));
        let (length, disk, number) = ((word(0) >> 32) as usize, DiskId(word(8)), word(16));
        let body = rest.get(..length).filter(|_| header[..4] == MAGIC && is_ours(disk))?;
        let batch = Batch { offset, disk, number, body };
        (batch.checksum() == word(24) && number < u64::MAX / 2).then_some(batch)
    }

    fn checksum(&self) -> u64 {
        let place = [self.offset as u64, self.disk.0, self.number].map(u64::to_le_bytes);
        xxh3_64_with_seed(self.body, xxh3_64_with_seed(place.as_flattened(), 0))
    }

    fn end(&self) -> usize {
        self.offset + (HEADER + self.body.len()).next_multiple_of(BLOCK)
    }
}

fn entries_of(batches: &[Batch]) -> Result<Vec<Entry>, Unusable> {
    let decoded = batches.iter().map(|it| decode_stored::<Vec<Entry>>(it.body));
    Ok(decoded.collect::<Result<Vec<_>, _>>().map_err(Unusable::Unreadable)?.concat())
}

impl Ring {
    pub fn recover(image: &[u8], new_disk: DiskId) -> Result<Recovered, Unusable> {
        let size = image.len();
        if !size.is_multiple_of(2 * BLOCK) || !(RING_BYTES_MIN..=RING_BYTES_MAX).contains(&size) {
            return Err(Unusable::Size(size));
        }
        let half = size / 2;
        let afresh = |next_number, condition| Recovered {
            ring: Ring { disk: new_disk, half, next_number, next: size, limit: size },
            entries: Vec::new(),
            older: Vec::new(),
            condition,
        };
        let snapshots = [0, half].into_iter().filter_map(|at| Batch::at(image, at, |_| true));
        let Some(snapshot) = snapshots.max_by_key(|it| it.number) else {
            let is_blank = image.iter().all(|byte| *byte == 0);
            return Ok(afresh(0, if is_blank { Condition::Empty } else { Condition::Damaged }));
        };
        let disk = snapshot.disk;
        let batch_at = |offset| Batch::at(image, offset, |it| it == disk);
        let numbers = (0..size).step_by(BLOCK).filter_map(batch_at).map(|it| it.number);
        let last_number = numbers.fold(snapshot.number, u64::max);

        let half_at = |start: usize| {
            let follower =
                |before: &Batch| batch_at(before.end()).filter(|it| it.number == before.number + 1);
            let batches = std::iter::successors(batch_at(start), follower);
            Vec::from_iter(batches.take_while(|it| it.end() <= start + half))
        };
        let (batches, limit) = (half_at(snapshot.offset), snapshot.offset + half);
        let entries = entries_of(&batches)?;
        let (next, next_number) = batches.last().map_or((limit, 0), |it| (it.end(), it.number + 1));
        let has_a_gap = next_number <= last_number && !is_off(Defence::DamagedRingsCountAsEmpty);
        if has_a_gap || entries.first() != Some(&Entry::Snapshot { ring_bytes: size as u64 }) {
            return Ok(afresh(last_number + 1, Condition::Damaged));
        }
        let ring = Ring { disk, half, next_number, next, limit };
        Ok(Recovered {
            ring,
            entries,
            older: entries_of(&half_at(limit % size))?,
            condition: Condition::Whole,
        })
    }

    /// The most that records may weigh, and likewise notes, so that a snapshot of both fits in a half.
    pub fn room(&self) -> usize {
        (self.half - BLOCK) / 2
    }

    /// Returns nothing if this half has no room for the batch.
    pub fn append(&mut self, entries: &[Entry]) -> Option<Write> {
        let mut bytes = encode_onto(entries, vec![0; HEADER]);
        let (offset, disk, number) = (self.next, self.disk, self.next_number);
        let batch = Batch { offset, disk, number, body: &bytes[HEADER..] };
        let end = Some(batch.end()).filter(|end| *end <= self.limit)?;
        let first = u64::from(u32::from_le_bytes(MAGIC)) | (batch.body.len() as u64) << 32;
        let header = [first, disk.0, number, batch.checksum()].map(u64::to_le_bytes);
        bytes[..HEADER].copy_from_slice(header.as_flattened());
        bytes.resize(end - offset, 0);
        (self.next, self.next_number) = (end, number + 1);
        Some(Write { offset: offset as u64, bytes })
    }

    /// Begins the other half with entries that stand in for all earlier ones.
    pub fn snapshot(&mut self, entries: impl Iterator<Item = Entry>) -> Write {
        self.next = self.limit % (2 * self.half);
        self.limit = self.next + self.half;
        let first = Entry::Snapshot { ring_bytes: 2 * self.half as u64 };
        self.append(&Vec::from_iter([first].into_iter().chain(entries)))
            .expect("its room is bounded")
    }
}
