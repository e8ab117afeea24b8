//! Writes on their way to a shard: first in a [`Buffer`], then sealed into a [`Batch`] whose
//! blocks are uploaded while the writer goes on. Batches commit in order, each whole or not at all.

use baton_protocol::{
    AttrChange, BATCH_BYTES_MAX, BlockHash, BlockId, Extent, FLUSH_INLINE_MAX, Op, Source, Tick,
    Timestamp, WINDOW,
};
use bytes::Bytes;

use crate::extents::Extents;
use crate::requests::Purpose;
use crate::{Generation, LinkId, Ticket};

/// With one write on top, this keeps a batch within one flush's limit on extents.
const PIECES_MAX: usize = 2048;
/// Scattered small writes beyond this become blocks, so that they do not flood the shard's log.
const INLINE_PER_BATCH: u64 = FLUSH_INLINE_MAX / 4;
/// What one piece and one batch cost in memory, roughly, beside their data.
const PIECE_COST: usize = 128;
const BATCH_COST: usize = 4096;

#[derive(Default)]
pub(super) struct Buffer {
    pub data: Extents,
    pub cost: usize,
    /// When the oldest write in it was made.
    pub since: Option<Tick>,
    pub marks: Marks,
}

/// What some changes do to an inode, beside its data and size.
#[derive(Clone, Default)]
pub(super) struct Marks {
    /// Of the last write.
    pub mtime: Option<Timestamp>,
    pub ctime: Timestamp,
    /// Applied after the writes.
    pub attrs: Option<Box<AttrChange>>,
}

impl Marks {
    pub fn wrote(&mut self, mtime: Timestamp) {
        self.mtime = self.mtime.max(Some(mtime));
        // It comes after that `utimensat`, so the `utimensat` must not undo it.
        self.attrs.iter_mut().flat_map(|attrs| &mut attrs.mtime).for_each(|set| *set = mtime);
    }

    pub fn mtime_over(&self, older: Timestamp) -> Timestamp {
        let set = self.attrs.as_ref().and_then(|attrs| attrs.mtime);
        set.unwrap_or(self.mtime.map_or(older, |written| written.max(older)))
    }
}

pub(super) struct Batch {
    /// What reads see until the commit. `None` if its writers are still waiting.
    pub visible: Option<Extents>,
    pub extents: Vec<Extent>,
    pub append: bool,
    pub size_at_least: u64,
    pub marks: Marks,
    /// In ascending order.
    pub uploading: Vec<BlockId>,
    pub waiters: Vec<Waiter>,
    pub cost: usize,
}

pub(super) enum Waiter {
    /// Fails with the batch. For an append, `offset` counts from where the batch lands.
    Write {
        ticket: Ticket,
        offset: u64,
    },
    /// Only waits until the batch is no longer on its way.
    Caller(Ticket),
    FlushRequest {
        link: LinkId,
        nonce: u64,
    },
    /// Must not overtake it.
    Request(Box<(Op, Purpose, Generation)>),
}

impl Buffer {
    pub fn write(&mut self, now: Tick, offset: u64, data: Bytes, mtime: Timestamp) {
        self.since.get_or_insert(now);
        self.cost += PIECE_COST + data.len();
        self.marks.wrote(mtime);
        self.data.write(Extent::inline(offset, data));
    }

    pub fn set_attr(&mut self, now: Tick, change: &AttrChange, at: Timestamp) {
        self.since.get_or_insert(now);
        self.marks.ctime = self.marks.ctime.max(at);
        let attrs = self.marks.attrs.get_or_insert_default();
        attrs.mode = change.mode.or(attrs.mode);
        attrs.uid = change.uid.or(attrs.uid);
        attrs.gid = change.gid.or(attrs.gid);
        attrs.atime = change.atime.or(attrs.atime);
        attrs.mtime = change.mtime.or(attrs.mtime);
    }

    pub fn is_empty(&self) -> bool {
        self.since.is_none()
    }

    pub fn needs_a_block(&self, inline_bytes: usize) -> bool {
        self.data.iter().map(|piece| piece.len).sum::<u64>() > inline_bytes as u64
    }

    /// A streaming writer's batches end where windows do, so that each makes one whole block.
    pub fn is_full(&self, last_write: std::ops::Range<u64>) -> bool {
        let ends_window = last_write.start / WINDOW != last_write.end / WINDOW;
        let enough = if ends_window { WINDOW / 4 } else { WINDOW * 2 };
        self.cost as u64 >= enough || self.data.len() >= PIECES_MAX
    }

    /// `upload` starts the upload of a block's pieces, and names it.
    pub fn seal(self, inline_bytes: usize, mut upload: impl FnMut(Vec<Bytes>) -> BlockId) -> Batch {
        let mut batch = Batch::marked(self.marks);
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
            let block = upload(window.iter().map(bytes_of).cloned().collect());
            batch.uploading.push(block);
            let mut at = 0;
            for run in runs {
                let (offset, end) = (run[0].offset, run[run.len() - 1].end());
                // The upload computes the hash, and `Batch::uploaded` fills it in.
                let hash = BlockHash::default();
                let source = Source::Block { block, at, block_len: len as u32, hash };
                batch.extents.push(Extent { offset, len: end - offset, source });
                at += (end - offset) as u32;
            }
        }
        batch.visible = Some(self.data);
        batch
    }
}

impl Batch {
    pub fn marked(marks: Marks) -> Batch {
        Batch {
            visible: None,
            extents: Vec::new(),
            append: false,
            size_at_least: 0,
            marks,
            uploading: Vec::new(),
            waiters: Vec::new(),
            cost: BATCH_COST,
        }
    }

    pub fn uploaded(&mut self, uploaded: BlockId, its_hash: BlockHash) {
        self.uploading.retain(|other| *other != uploaded);
        for extent in &mut self.extents {
            if let Source::Block { block, hash, .. } = &mut extent.source
                && *block == uploaded
            {
                *hash = its_hash;
            }
        }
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
