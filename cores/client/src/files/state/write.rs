//! The changes to a file's data that a caller can ask for.

use std::ops::Range;

use baton_protocol::{Extent, FLUSH_INLINE_MAX, Source, WINDOW};
use bytes::Bytes;

use super::buffer::{Batch, PIECES_MAX};
use super::copy::Copy;
use super::hold::Tenure;

/// A change to a file's data. Each is atomic.
#[derive(Clone, Debug)]
pub enum Write {
    /// At most [`Write::AT_MAX`] bytes.
    At(u64, Bytes),
    /// Runs of bytes from a mapping's pages, in order: at most [`Write::RUNS_MAX`], with as many bytes
    /// in all as `At`. Their stores have returned long ago, so they are kept, and do not fail, if the
    /// store refuses. They mend no loss by themselves.
    Back(Vec<(u64, Bytes)>),
    /// At most [`Write::APPEND_MAX`] bytes.
    Append(Bytes),
    /// As `At`, but mends no loss.
    MaybeAppend(u64, Bytes),
    /// As `At`, by a caller that has sought the file's end. To a loss it is an append.
    AtTheEnd(u64, Bytes),
    /// As `At`, but fails with `Raced` if this tenure is over. It mends no loss either.
    Within(u64, Bytes, Tenure),
    /// As `Within`, of a mapping's runs and the bytes between them. Those were read from the file in
    /// this tenure, and might undo another client's write in a later one.
    Merged(u64, Bytes, Tenure),
    Edit(Edit),
    /// As `Edit`, by a caller that has sought the file's end. To a loss it is an append.
    EditAtTheEnd(Edit),
}

/// A change whose bytes the client does not have. It is never buffered.
#[derive(Clone, Debug)]
pub enum Edit {
    Punch(Range<u64>),
    /// A punch that also makes the file reach the hole's end.
    Zero(Range<u64>),
    ExtendTo(u64),
    /// It fails with `Raced`, and changes nothing, if a block is not copied.
    Copy(Copy),
}

impl Edit {
    fn end(&self) -> u64 {
        match self {
            Edit::Punch(_) => 0,
            Edit::Zero(hole) => hole.end,
            Edit::ExtendTo(size) => *size,
            Edit::Copy(copy) => copy.range().end,
        }
    }

    /// New blocks are numbered on from `last_block`.
    pub(crate) fn fill(&self, batch: &mut Batch, last_block: &mut u64) {
        batch.size_at_least = self.end();
        match self {
            Edit::Punch(hole) | Edit::Zero(hole) => {
                let (offset, len) = (hole.start, hole.end - hole.start);
                batch.extents.push(Extent { offset, len, source: Source::Hole });
            }
            Edit::ExtendTo(_) => {}
            Edit::Copy(copy) => copy.fill(batch, last_block),
        }
    }
}

impl Write {
    pub const AT_MAX: usize = WINDOW as usize;
    /// As many as one page can have.
    pub const RUNS_MAX: usize = PIECES_MAX;
    pub const APPEND_MAX: usize = FLUSH_INLINE_MAX as usize;

    /// Whether its bytes were stored into a mapping. The kernel hands those over a page at a time.
    pub(crate) fn is_of_a_mapping(&self) -> bool {
        matches!(self, Write::Back(_) | Write::Merged(..))
    }

    /// Whether it counts as going on from the file's end, wherever that is.
    pub(crate) fn is_an_append(&self) -> bool {
        matches!(self, Write::Append(_) | Write::AtTheEnd(..) | Write::EditAtTheEnd(_))
    }

    pub(crate) fn tenure(&self) -> Option<Tenure> {
        if let Write::Within(.., it) | Write::Merged(.., it) = self { Some(*it) } else { None }
    }

    /// How large the file must be allowed to be. An append needs its length on top of the size.
    pub(crate) fn end(&self) -> u64 {
        let end_of = |offset: u64, data: &Bytes| offset.saturating_add(data.len() as u64);
        match self {
            Write::At(offset, data)
            | Write::MaybeAppend(offset, data)
            | Write::AtTheEnd(offset, data)
            | Write::Within(offset, data, _)
            | Write::Merged(offset, data, _) => end_of(*offset, data),
            Write::Back(runs) => runs.last().map_or(0, |(offset, data)| end_of(*offset, data)),
            Write::Append(data) => data.len() as u64,
            Write::Edit(edit) | Write::EditAtTheEnd(edit) => edit.end(),
        }
    }
}
