//! Where a file's bytes are.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BlockHash, Id, SessionId, Token};

/// All the extents that use one block lie in one aligned window of one file, so a shard can tell
/// that a block is garbage by looking at that window alone.
pub const WINDOW: u64 = 4 << 20;
pub const FILE_SIZE_MAX: u64 = 1 << 60;

/// A block can be committed only under the hold that it names, and by one flush, and not after a
/// block with a higher number. Once that hold is gone or has committed such a block, a block that no
/// extent uses is garbage for certain, whatever its age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub session: SessionId,
    pub token: Token,
    pub number: u64,
}

impl Token {
    /// That of the blocks which a shard writes in one term.
    pub fn of_term(shard: crate::ShardId, term: u64) -> Token {
        Token(term << 16 | u64::from(shard.0))
    }
}

impl BlockId {
    /// A client numbers the blocks of a file from 1. Each has this many numbers, and is stored under one of
    /// them: the first, unless that upload was late.
    pub const NAMES: u64 = 12;

    /// No block sorts before this.
    pub const FIRST: BlockId = BlockId { session: SessionId(0), token: Token(0), number: 0 };

    pub fn key(&self, file: Id) -> String {
        format!("data/{file}.{}.{:x}.{:x}", self.session, self.token.0, self.number)
    }

    pub fn from_key(key: &str) -> Option<(Id, BlockId)> {
        let mut words = key.strip_prefix("data/")?.split('.');
        let file = words.next()?.parse().ok()?;
        let mut number = || u64::from_str_radix(words.next()?, 16).ok();
        let (session, token) = (SessionId(number()?), Token(number()?));
        Some((file, BlockId { session, token, number: number()? }))
    }
}

/// A committed block, of which another is to be a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub file: Id,
    pub block: BlockId,
    /// Of its payload.
    pub len: u32,
    pub hash: BlockHash,
}

impl Original {
    /// With its proofs.
    pub fn object_len(&self) -> u64 {
        crate::block::object_range(crate::block::stripes(0..self.len.into()), self.len).end
    }
}

/// The blocks that a hold commits next, all in one flush.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NextBatch {
    /// That of its first block.
    pub number: u64,
    /// The hold has the right to buffer. Otherwise the flush may have to wait for a writer that has.
    pub is_buffered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// As many bytes as the extent is long.
    Inline(Bytes),
    /// From offset `at` of a block that holds `block_len` bytes of payload. Every reader checks
    /// what it gets against `hash`.
    Block { block: BlockId, at: u32, block_len: u32, hash: BlockHash },
    /// Punches a hole. It appears in flushes, never in layouts, and may span windows.
    Hole,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub len: u64,
    pub source: Source,
}

impl Extent {
    pub fn inline(offset: u64, bytes: Bytes) -> Extent {
        Extent { offset, len: bytes.len() as u64, source: Source::Inline(bytes) }
    }

    pub fn end(&self) -> u64 {
        self.offset + self.len
    }

    pub fn block(&self) -> Option<BlockId> {
        match self.source {
            Source::Block { block, .. } => Some(block),
            Source::Inline(_) | Source::Hole => None,
        }
    }

    /// The part of this extent that lies in `range`.
    pub fn clipped(&self, range: Range<u64>) -> Option<Extent> {
        let (offset, end) = (self.offset.max(range.start), self.end().min(range.end));
        let len = end.checked_sub(offset).filter(|len| *len > 0)?;
        let skip = offset - self.offset;
        let source = match &self.source {
            Source::Inline(bytes) => Source::Inline(bytes.slice(skip as usize..(skip + len) as _)),
            &Source::Block { block, at, block_len, hash } => {
                Source::Block { block, at: at + skip as u32, block_len, hash }
            }
            Source::Hole => Source::Hole,
        };
        Some(Extent { offset, len, source })
    }

    /// Whether a shard can take this from a client.
    pub fn is_well_formed(&self) -> bool {
        let in_bounds = self.len > 0 && self.len <= FILE_SIZE_MAX && self.offset <= FILE_SIZE_MAX;
        in_bounds
            && match &self.source {
                Source::Inline(bytes) => bytes.len() as u64 == self.len,
                Source::Block { at, block_len, .. } => {
                    u64::from(*at) + self.len <= u64::from(*block_len)
                        && u64::from(*block_len) <= WINDOW
                        && self.offset / WINDOW == (self.end() - 1) / WINDOW
                }
                Source::Hole => true,
            }
    }
}

/// Every extent that overlaps `covers`, in order. What they leave out of it is holes.
///
/// Compaction rewrites extents without revoking anything, since the bytes stay the same. So a
/// block may be missing from the store: ask for the layout again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Ends at `u64::MAX` when nothing follows.
    pub covers: Range<u64>,
    pub extents: Vec<Extent>,
}
