//! What the store has of a log: its **index**, and the immutable **runs** of records that the index names.
//!
//! The last few records are in the index itself, so that a small drain is one write.

use std::ops::Range;

use baton_protocol::codec::{Damaged, unseal};
use baton_protocol::{Level, ShardId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::message::{DiskId, KeeperName, Life};
use crate::stamp::{Stamp, Writer};

pub const MEMBERS: usize = 3;
pub const KEEPERS_MAX: usize = 16;
/// No count is higher in a sound index, so no sum of them overflows.
const COUNT_MAX: u64 = 1 << 62;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Index {
    pub stamp: Stamp,
    /// The keepers that vouch for this log, in order. A swap adds or removes at most one.
    /// An adopted index names none, and its first owner names all that are listed.
    pub keepers: Vec<KeeperName>,
    /// The members of the open segment, which may have committed records from the stamp's end on.
    pub members: Option<[Member; MEMBERS]>,
    /// Each begins where the one before it ends, and `tail` follows the last.
    pub runs: Vec<Run>,
    /// The records just below the stamp's end.
    pub tail: Vec<Bytes>,
    /// Each member had synced its note of this swap, so a disk with an earlier one is an older copy. From level 18 on.
    #[serde(skip)]
    pub noted: [u64; MEMBERS],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: KeeperName,
    pub disk: DiskId,
    pub life: Life,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub positions: Range<u64>,
    /// The number of the swap for which it was written, and its writer's nonce or, in a spare name, one made from that.
    pub swap: u64,
    pub nonce: u64,
}

/// A later level adds a variant to these two.
#[derive(Serialize, Deserialize)]
pub enum StoredIndex {
    First(Index),
    /// With [`Index::noted`].
    Noted(Index, [u64; MEMBERS]),
}

#[derive(Serialize, Deserialize)]
pub enum StoredRun {
    Records(Vec<Bytes>),
}

impl Index {
    pub fn key(shard: ShardId) -> String {
        format!("index/{shard}")
    }

    pub fn shard_of_key(key: &str) -> Option<ShardId> {
        key.strip_prefix("index/")?.parse().ok().map(ShardId)
    }

    pub fn open(shard: ShardId, body: &[u8]) -> Result<Index, Damaged> {
        let index = match unseal(&Index::key(shard), body)? {
            StoredIndex::First(index) => index,
            StoredIndex::Noted(index, noted) => Index { noted, ..index },
        };
        if index.is_sound() { Ok(index) } else { Err(Damaged::Malformed) }
    }

    pub fn seal(&self, shard: ShardId, level: Level) -> Bytes {
        assert!(self.is_sound(), "{self:?}");
        let stored = match self.level_needed() {
            needed @ Level::L18 if needed <= level => StoredIndex::Noted(self.clone(), self.noted),
            _ => StoredIndex::First(self.clone()),
        };
        level.seal(&Index::key(shard), &stored)
    }

    /// To store all of it.
    pub fn level_needed(&self) -> Level {
        if self.members.is_some() && self.noted != [0; MEMBERS] { Level::L18 } else { Level::L17 }
    }

    fn is_sound(&self) -> bool {
        let Stamp { writer, swaps, end, keeper_changes } = self.stamp;
        let ends = self.runs.iter().map(|run| run.positions.end);
        let starts = self.runs.iter().map(|run| run.positions.start);
        swaps.max(end).max(keeper_changes) < COUNT_MAX
            && (1..=swaps).contains(&writer.first_swap)
            && self.tail.len() as u64 <= end
            && self.runs.iter().all(|run| !run.positions.is_empty())
            && ends.eq(starts.chain([self.tail_start()]).skip(1))
            && self.keepers.len() <= KEEPERS_MAX
            && self.keepers.is_sorted_by(|a, b| a < b)
            && self.members.iter().flatten().all(|it| self.keepers.contains(&it.name))
    }

    /// The positions of the records that the store has.
    pub fn positions(&self) -> Range<u64> {
        self.runs.first().map_or(self.tail_start(), |run| run.positions.start)..self.stamp.end
    }

    pub fn tail_start(&self) -> u64 {
        self.stamp.end - self.tail.len() as u64
    }

    /// The index of the file system that an operator makes of this one, with a term below all that it will
    /// have. This gives up whatever only the members of an open segment have.
    pub fn adopted(self, term: u64) -> Index {
        let swaps = self.stamp.swaps + 1;
        let writer = Writer { term, nonce: 0, first_swap: swaps };
        let stamp = Stamp { writer, swaps, ..self.stamp };
        Index { stamp, keepers: Vec::new(), members: None, ..self }
    }

    /// Whether this is the key of one of the shard's runs that neither this index nor any later one names.
    pub fn has_spent(&self, shard: ShardId, key: &str) -> bool {
        Run::of_key(key).is_some_and(|(its_shard, run)| {
            its_shard == shard && run.swap <= self.stamp.swaps && !self.runs.contains(&run)
        })
    }
}

impl Run {
    pub fn key(&self, shard: ShardId) -> String {
        let Run { positions: Range { start, end }, swap, nonce } = self;
        format!("run/{shard}/{start:016x}.{end:x}.{swap:x}.{nonce:x}")
    }

    pub fn of_key(key: &str) -> Option<(ShardId, Run)> {
        let (shard, name) = key.strip_prefix("run/")?.split_once('/')?;
        let mut numbers = name.split('.').map(|it| u64::from_str_radix(it, 16).ok());
        let mut next = || numbers.next().flatten();
        let run = Run { positions: next()?..next()?, swap: next()?, nonce: next()? };
        let shard = ShardId(shard.parse().ok()?);
        (run.key(shard) == key).then_some((shard, run))
    }

    pub fn open(&self, shard: ShardId, body: &[u8]) -> Result<Vec<Bytes>, Damaged> {
        let StoredRun::Records(records) = unseal(&self.key(shard), body)?;
        let is_whole =
            self.positions.start.checked_add(records.len() as u64) == Some(self.positions.end);
        if is_whole { Ok(records) } else { Err(Damaged::Malformed) }
    }

    pub fn seal(&self, shard: ShardId, level: Level, records: Vec<Bytes>) -> Bytes {
        level.seal(&self.key(shard), &StoredRun::Records(records))
    }
}

/// No encoding of a record, in a message, a run or a ring, takes more room than this.
pub(crate) fn weight(record: &Bytes) -> usize {
    record.len() + 24
}

/// How many of these records, from the first, fit in that room. The first always does.
pub(crate) fn how_many_fit<'a>(records: impl IntoIterator<Item = &'a Bytes>, room: usize) -> usize {
    let totals = records.into_iter().scan(0, |total, record| {
        *total += weight(record);
        Some(*total)
    });
    totals.enumerate().take_while(|(number, total)| *number == 0 || *total <= room).count()
}
