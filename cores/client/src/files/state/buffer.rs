//! Writes on their way to a shard: first in a [`Buffer`], then sealed into a [`Batch`] whose
//! blocks are uploaded while the writer goes on. Batches commit in order, each whole or not at all.

use std::collections::BTreeSet;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{
    BATCH_BYTES_MAX, BlockHash, BlockId, Extent, FLUSH_INLINE_MAX, Original, SessionId, Source,
    Tick, Timestamp, Token, WINDOW,
};
use bytes::Bytes;

use super::hold::Tenure;
use crate::BLOCK_NAMES;
use crate::extents::Extents;
use crate::{LinkId, Ticket};

/// With one write on top, this keeps a batch within one flush's limit on extents.
pub(crate) const PIECES_MAX: usize = 2048;
/// Scattered small writes beyond this become blocks, so that they do not flood the shard's log.
pub(crate) const INLINE_PER_BATCH: u64 = FLUSH_INLINE_MAX / 4;
/// What one piece and one batch cost in memory, roughly, beside their data.
const PIECE_COST: usize = 128;
const BATCH_COST: usize = 4096;
/// A block takes time to store however small it is, so each of a batch's blocks after the first counts
/// as this much more. Scattered writes could otherwise buffer a hundred thousand blocks.
const BLOCK_COST: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Buffer {
    pub data: Extents,
    pub cost: usize,
    /// The window of the last write, and how often that has changed.
    window: Option<u64>,
    jumps: usize,
    /// When the oldest write in it was made.
    pub since: Option<Tick>,
    pub marks: Marks,
}

/// What some changes assume of an inode, and do to it beside its data and size.
#[derive(Clone, Default)]
pub(crate) struct Marks {
    /// Of the last write.
    pub mtime: Option<Timestamp>,
    pub ctime: Timestamp,
    /// The least size that any of the writes took the file to have before the first of them.
    pub assumed_size: Option<u64>,
}

impl Marks {
    pub fn wrote(&mut self, mtime: Timestamp) {
        self.mtime = self.mtime.max(Some(mtime));
    }

    pub fn assume_size(&mut self, size: u64) {
        self.assumed_size = Some(self.assumed_size.map_or(size, |other| other.min(size)));
    }

    pub fn mtime_over(&self, older: Timestamp) -> Timestamp {
        self.mtime.map_or(older, |written| written.max(older))
    }
}

pub(crate) struct Batch {
    pub standing: Standing,
    /// What reads see from when it is accepted until it is committed.
    pub data: Extents,
    pub extents: Vec<Extent>,
    pub append: bool,
    /// Its commit makes up for lost bytes. A buffered write has done that when it returned.
    pub mends: bool,
    pub size_at_least: u64,
    /// It copies only holes, so no quota may refuse it. Its flush looks like that of a `fallocate`, which needs room.
    pub is_free: bool,
    /// Its write is right only within this.
    pub tenure: Option<Tenure>,
    pub was_past_its_grant: bool,
    pub marks: Marks,
    /// Its blocks that the store does not have yet, in ascending order.
    pub uploads: Vec<Upload>,
    /// None of them is waiting to be sent.
    pub is_all_sent: bool,
    /// How many flushes have named its blocks, and are not known to have changed nothing.
    pub flushes_in_doubt: u32,
    pub waiters: Vec<Waiter>,
    pub cost: usize,
    /// `None` unless it was made from a buffer.
    pub sealed: Option<Tick>,
}

/// Whether a batch's writers have been answered. Only a file's first batch can be unanswered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    /// They have returned, so the batch must be committed.
    Accepted,
    /// They wait for the commit, and fail if the store refuses it.
    WrittenThrough,
    /// They wait too, but are a mapping's stores and cannot fail. A refusal has the batch accepted.
    WrittenBack,
}

/// A block is named after the hold under which it is sent. Until then it has only its number.
pub(crate) struct Upload {
    /// How many of its numbers have been given out. None is given twice, since it may have been discarded.
    names: u64,
    pub number: u64,
    pub payload: Payload,
    pub is_sent: bool,
}

#[derive(Clone)]
pub(crate) enum Payload {
    Pieces(Vec<Bytes>),
    Copy(Original),
}

impl Upload {
    pub fn new(number: u64, payload: Payload) -> Upload {
        Upload { number, names: 1, payload, is_sent: false }
    }
}

pub(crate) enum Waiter {
    /// Fails with the batch. For an append, `offset` counts from where the batch lands.
    Write {
        ticket: Ticket,
        offset: u64,
    },
    /// Waits until the batch is committed or lost. Fails if the store refuses it.
    Caller(Ticket),
    /// The same, but is told that the batch is kept instead of failing.
    Reader(Ticket),
    FlushRequest {
        link: LinkId,
        nonce: u64,
    },
    /// Needs an answer only if the batch is kept.
    Recall {
        link: LinkId,
        nonce: u64,
    },
}

impl Buffer {
    pub fn write(&mut self, now: Tick, offset: u64, data: Bytes, mtime: Timestamp) {
        self.since.get_or_insert(now);
        self.cost += PIECE_COST + data.len();
        let window = offset / WINDOW;
        self.jumps += usize::from(self.window.replace(window).is_some_and(|last| last != window));
        self.marks.wrote(mtime);
        self.data.write(Extent::inline(offset, data));
    }

    /// With the blocks that it may become.
    pub fn cost_to_flush(&self) -> usize {
        self.cost + BLOCK_COST * self.jumps.min((self.data.end() / WINDOW) as usize)
    }

    /// Whether these would still fit into one flush with what is here.
    pub fn has_room_for(&self, runs: &[(u64, Bytes)]) -> bool {
        self.data.len() + runs.len() <= PIECES_MAX
    }

    pub fn write_runs(&mut self, now: Tick, runs: &[(u64, Bytes)], mtime: Timestamp) {
        runs.iter().for_each(|(offset, data)| self.write(now, *offset, data.clone(), mtime));
    }

    pub fn is_empty(&self) -> bool {
        self.since.is_none()
    }

    pub fn needs_a_block(&self, inline_bytes: usize) -> bool {
        self.data.bytes() > inline_bytes as u64
    }

    /// A streaming writer's batches end where windows do, so that each makes one whole block.
    pub fn is_full(&self, last_write: std::ops::Range<u64>) -> bool {
        let ends_window = last_write.start / WINDOW != last_write.end / WINDOW;
        let enough = if ends_window { WINDOW / 4 } else { WINDOW * 2 };
        self.cost as u64 >= enough || self.data.len() >= PIECES_MAX
    }

    /// Its blocks are numbered on from `last_block`.
    pub fn seal(self, now: Tick, inline_bytes: usize, last_block: &mut u64) -> Batch {
        let mut batch = Batch::new(Standing::Accepted, self.marks);
        // The other half is ample for the blocks' proofs.
        debug_assert!(self.cost as u64 <= BATCH_BYTES_MAX / 2, "no gateway need take so much");
        batch.cost += self.cost;
        let pieces: Vec<Extent> = self.data.iter().flat_map(split_at_windows).collect();
        let mut inline_left = INLINE_PER_BATCH;
        for window in pieces.chunk_by(|a, b| a.offset / WINDOW == b.offset / WINDOW) {
            let len: u64 = window.iter().map(|piece| piece.len).sum();
            let runs = window.chunk_by(|a, b| a.end() == b.offset);
            if len <= inline_left.min(inline_bytes as u64) {
                inline_left -= len;
                batch.extents.extend(runs.map(|run| Extent::inline(run[0].offset, joined(run))));
                continue;
            }
            let (number, pieces) =
                (*last_block + 1, window.iter().map(bytes_of).cloned().collect());
            *last_block += BLOCK_NAMES;
            batch.uploads.push(Upload::new(number, Payload::Pieces(pieces)));
            let mut at = 0;
            for run in runs {
                let (offset, end) = (run[0].offset, run[run.len() - 1].end());
                // `Batch::uploaded` fills in the hash, and the rest of the name.
                let hash = BlockHash::default();
                let block = BlockId { session: SessionId(0), token: Token(0), number };
                let source = Source::Block { block, at, block_len: len as u32, hash };
                batch.extents.push(Extent { offset, len: end - offset, source });
                at += (end - offset) as u32;
            }
        }
        batch.cost += BLOCK_COST * batch.uploads.len().saturating_sub(1);
        (batch.data, batch.sealed) = (self.data, Some(now));
        batch
    }
}

impl Batch {
    pub fn new(standing: Standing, marks: Marks) -> Batch {
        Batch {
            standing,
            data: Extents::default(),
            extents: Vec::new(),
            append: false,
            mends: standing == Standing::WrittenThrough,
            size_at_least: 0,
            is_free: false,
            tenure: None,
            was_past_its_grant: false,
            marks,
            uploads: Vec::new(),
            is_all_sent: false,
            flushes_in_doubt: 0,
            waiters: Vec::new(),
            cost: BATCH_COST,
            sealed: None,
        }
    }

    /// Notes such a refusal.
    pub fn is_first_past_its_grant(&mut self) -> bool {
        !std::mem::replace(&mut self.was_past_its_grant, true)
    }

    pub fn is_accepted(&self) -> bool {
        self.standing == Standing::Accepted
    }

    fn upload_of(&self, block: BlockId) -> Option<usize> {
        self.uploads.binary_search_by_key(&first_number(block), |upload| upload.number).ok()
    }

    pub fn awaits(&self, block: BlockId) -> bool {
        self.upload_of(block).is_some()
    }

    pub fn not_uploaded(&mut self, block: BlockId) {
        self.upload_of(block).inspect(|at| self.uploads[*at].is_sent = false);
        self.is_all_sent = false;
    }

    pub fn another_name(&mut self, block: BlockId) -> Option<BlockId> {
        let at = self.upload_of(block)?;
        let upload = Some(&mut self.uploads[at]).filter(|it| it.names < BLOCK_NAMES)?;
        upload.names += 1;
        Some(BlockId { number: upload.number + upload.names - 1, ..block })
    }

    pub fn uploaded(&mut self, uploaded: BlockId, its_hash: BlockHash) {
        self.uploads.retain(|upload| upload.number != first_number(uploaded));
        for extent in &mut self.extents {
            if let Source::Block { block, hash, .. } = &mut extent.source
                && block.number == first_number(uploaded)
            {
                (*block, *hash) = (uploaded, its_hash);
            }
        }
    }

    /// Its blocks that the store has, and that the file surely does not use. Only these may be deleted.
    pub fn unused_blocks(&self) -> BTreeSet<BlockId> {
        if self.flushes_in_doubt > 0 && !is_off(Defence::NamedBlocksAreSpared) {
            return BTreeSet::new();
        }
        self.extents.iter().filter_map(Extent::block).filter(|it| !self.awaits(*it)).collect()
    }

    /// Drops the bytes from `size` on. Returns the stored blocks that it no longer uses.
    pub fn cut_off(&mut self, size: u64) -> BTreeSet<BlockId> {
        let stored = self.unused_blocks();
        self.data.clear(size..u64::MAX);
        self.cost = self.cost.min(BATCH_COST + cost_of(&self.data));
        self.extents = self.extents.iter().filter_map(|it| it.clipped(0..size)).collect();
        let last = self.extents.iter().filter_map(Extent::block).map(|it| it.number).max();
        self.uploads.retain(|upload| Some(upload.number) <= last);
        &stored - &self.unused_blocks()
    }

    pub fn inline_bytes(&self) -> u64 {
        let inline = self.extents.iter().filter(|it| matches!(it.source, Source::Inline(_)));
        inline.map(|extent| extent.len).sum()
    }

    pub fn end(&self) -> u64 {
        let data = self.extents.iter().filter(|extent| extent.source != Source::Hole);
        data.map(Extent::end).fold(self.size_at_least, u64::max)
    }
}

/// The first of the numbers that the block may be stored under.
pub(crate) fn first_number(block: BlockId) -> u64 {
    block.number - block.number.saturating_sub(1) % BLOCK_NAMES
}

fn cost_of(data: &Extents) -> usize {
    PIECE_COST * data.len() + data.bytes() as usize
}

fn split_at_windows(extent: &Extent) -> impl Iterator<Item = Extent> {
    let windows = extent.offset / WINDOW..extent.end().div_ceil(WINDOW);
    windows.filter_map(|window| extent.clipped(window * WINDOW..(window + 1) * WINDOW))
}

fn bytes_of(piece: &Extent) -> &Bytes {
    match &piece.source {
        Source::Inline(bytes) => bytes,
        _ => unreachable!("a buffer holds only bytes"),
    }
}

/// Always a copy, since the cache keeps it and the original may be a slice of something large.
fn joined(run: &[Extent]) -> Bytes {
    run.iter().map(|piece| &bytes_of(piece)[..]).collect::<Vec<_>>().concat().into()
}
