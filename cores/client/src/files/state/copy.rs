//! A write whose blocks the store copies from those of another file.
//!
//! No block is shared, since each belongs to one window of one file. A copy is a new block of the target's
//! hold with the old hash, and an ordinary flush commits it.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::{BlockId, Extent, Id, Original, SessionId, Source, Token, WINDOW};

use super::buffer::{Batch, INLINE_PER_BATCH, PIECES_MAX, Payload, Upload};
use crate::BLOCK_NAMES;

/// Where the bytes of a range of one version of a file are.
#[derive(Clone, Debug)]
pub struct Excerpt {
    pub file: Id,
    pub range: Range<u64>,
    /// In order, and within the range. What they leave out is holes.
    pub extents: Vec<Extent>,
}

/// An excerpt at its place in the target, which one flush can commit.
#[derive(Clone, Debug)]
pub struct Copy(Excerpt);

impl Excerpt {
    /// As many of its first windows as are worth copying to `offset`, and at most `windows`.
    pub fn copy_to(&self, offset: u64, windows: u64) -> Option<Copy> {
        let start = self.range.start;
        if offset % WINDOW != start % WINDOW {
            return None;
        }
        let (mut end, mut extents) = (start, Vec::new());
        let mut inline = 0;
        for window in (start / WINDOW..self.range.end.div_ceil(WINDOW)).take(windows as usize) {
            let bytes = end..self.range.end.min((window + 1) * WINDOW);
            let rest = &self.extents[self.extents.partition_point(|it| it.end() <= bytes.start)..];
            let within = rest.iter().map_while(|it| it.clipped(bytes.clone()));
            let within = Vec::from_iter(within.filter(|it| it.source != Source::Hole));
            inline += within.iter().filter(|it| it.block().is_none()).map(|it| it.len).sum::<u64>();
            // Each may have a hole before it.
            let is_too_many = 2 * (extents.len() + within.len()) >= PIECES_MAX;
            if is_too_many || inline > INLINE_PER_BATCH || is_mostly_overwritten(&within) {
                break;
            }
            extents.extend(within);
            end = bytes.end;
        }
        let range = offset..offset.checked_add(end - start)?;
        extents.iter_mut().for_each(|it| it.offset = it.offset - start + offset);
        (!range.is_empty()).then_some(Copy(Excerpt { file: self.file, range, extents }))
    }
}

/// Whole blocks are copied, so theirs would waste the store's room.
fn is_mostly_overwritten(window: &[Extent]) -> bool {
    let (mut blocks, mut used) = (BTreeMap::new(), 0);
    for extent in window {
        if let Source::Block { block, block_len, .. } = extent.source {
            blocks.insert(block, u64::from(block_len));
            used += extent.len;
        }
    }
    blocks.values().sum::<u64>() > 2 * used
}

impl Copy {
    /// In the target.
    pub fn range(&self) -> Range<u64> {
        self.0.range.clone()
    }

    /// Its blocks are numbered on from `last_block`.
    pub(crate) fn fill(&self, batch: &mut Batch, last_block: &mut u64) {
        let Excerpt { file, ref range, ref extents } = self.0;
        let hole = |from: u64, to: u64| {
            (from < to).then(|| Extent { offset: from, len: to - from, source: Source::Hole })
        };
        let (mut numbers, mut end) = (BTreeMap::new(), range.start);
        for mut extent in extents.iter().cloned() {
            batch.extents.extend(hole(end, extent.offset));
            end = extent.end();
            if let Source::Block { block, block_len: len, hash, .. } = &mut extent.source {
                let payload =
                    Payload::Copy(Original { file, block: *block, len: *len, hash: *hash });
                let number = *numbers.entry(*block).or_insert_with(|| {
                    batch.uploads.push(Upload::new(*last_block + 1, payload));
                    std::mem::replace(last_block, *last_block + BLOCK_NAMES) + 1
                });
                *block = BlockId { session: SessionId(0), token: Token(0), number };
            }
            batch.extents.push(extent);
        }
        batch.extents.extend(hole(end, range.end));
        batch.is_free = extents.is_empty();
    }
}

#[cfg(test)]
mod tests {
    use super::super::buffer::{Marks, Standing};
    use super::super::write::Edit;
    use super::*;

    const W: u64 = WINDOW;

    fn part(number: u64, bytes: Range<u64>) -> Extent {
        let block = BlockId { session: SessionId(7), token: Token(7), number };
        let (at, hash) = ((bytes.start % W) as u32, Default::default());
        let source = Source::Block { block, at, block_len: W as u32, hash };
        Extent { offset: bytes.start, len: bytes.end - bytes.start, source }
    }

    fn copied(range: Range<u64>, extents: Vec<Extent>, offset: u64) -> Option<Range<u64>> {
        Excerpt { file: Id::ROOT, range, extents }.copy_to(offset, 3).map(|it| it.range())
    }

    #[test]
    fn a_copy_ends_before_the_first_window_that_is_better_written_anew() {
        let whole = |n| part(n, n * W..(n + 1) * W);
        assert_eq!(copied(0..9 * W, (0..9).map(whole).collect(), W), Some(W..4 * W));
        assert_eq!(copied(0..W, vec![whole(0)], 1), None, "its block would span two windows");
        assert_eq!(copied(0..2 * W, vec![whole(0), part(1, W..W + 9)], 0), Some(0..W));
        assert_eq!(copied(0..9, vec![part(0, 0..9)], 0), None);
        let buffered = Extent::inline(W, vec![1; W as usize].into());
        assert_eq!(copied(0..2 * W, vec![whole(0), buffered], 0), Some(0..W));
        let crumbs = (0..2000).map(|it| Extent::inline(2 * it, vec![1].into()));
        assert_eq!(copied(0..W, crumbs.collect(), 0), None);
        assert_eq!(copied(0..W, vec![whole(0)], u64::MAX - W + 1), None);
    }

    #[test]
    fn each_block_is_copied_once_and_the_holes_are_punched() {
        let header = Extent::inline(100, vec![1; 100].into());
        let extents = vec![part(5, 0..100), header, part(5, 200..W), part(2, 2 * W..3 * W - 9)];
        let copy = Excerpt { file: Id::ROOT, range: 0..3 * W, extents }.copy_to(W, 3).unwrap();
        let (mut batch, mut last_block) =
            (Batch::new(Standing::WrittenThrough, Marks::default()), 0);
        Edit::Copy(copy).fill(&mut batch, &mut last_block);

        let second = 1 + BLOCK_NAMES;
        assert_eq!(Vec::from_iter(batch.uploads.iter().map(|it| it.number)), [1, second]);
        let shape = |it: &Extent| (it.offset - W, it.end() - W, it.block().map(|it| it.number));
        assert_eq!(
            Vec::from_iter(batch.extents.iter().map(shape)),
            [
                (0, 100, Some(1)),
                (100, 200, None),
                (200, W, Some(1)),
                (W, 2 * W, None),
                (2 * W, 3 * W - 9, Some(second)),
                (3 * W - 9, 3 * W, None)
            ]
        );
        assert_eq!((batch.end(), last_block), (4 * W, 2 * BLOCK_NAMES));
    }
}
