//! Putting a part into a file at an offset. All kinds of part follow the same rules, and differ only in where
//! their bytes come from.

use std::ops::Range;

use baton_client_core::{Edit, Excerpt, Write};
use baton_protocol::FILE_SIZE_MAX;
use bytes::Bytes;

use crate::{File, Result};

pub enum Part {
    Bytes(Bytes),
    /// A range of another file, which the store copies.
    Excerpt(Excerpt),
    /// So many zeros, as far as the file reaches.
    Hole(u64),
    /// So many zeros, for which the file grows.
    Zeros(u64),
    /// The file grows to hold so many bytes, and keeps those that it has.
    Room(u64),
}

impl Part {
    pub fn is_empty(&self) -> bool {
        match self {
            Part::Bytes(it) => it.is_empty(),
            Part::Excerpt(it) => it.range.is_empty(),
            Part::Hole(len) | Part::Zeros(len) | Part::Room(len) => *len == 0,
        }
    }
}

impl File {
    /// Writes the part at `offset`, and returns how many bytes that were. Of an excerpt it writes only the beginning,
    /// durably and atomically. That may be nothing, and the caller then puts a [window](crate::Reader::window).
    pub async fn put(&self, offset: u64, part: Part) -> Result<u64> {
        self.put_as(Write::At, Write::Edit, offset, part).await
    }

    /// For a part that follows a seek to the end. It mends no loss, and counts as an append for a sync.
    pub async fn put_at_the_end(&self, offset: u64, part: Part) -> Result<u64> {
        self.put_as(Write::AtTheEnd, Write::EditAtTheEnd, offset, part).await
    }

    async fn put_as(
        &self,
        of_bytes: fn(u64, Bytes) -> Write,
        of_edit: fn(Edit) -> Write,
        offset: u64,
        part: Part,
    ) -> Result<u64> {
        let end = |len: u64| offset.saturating_add(len);
        let (len, edit) = match part {
            Part::Bytes(bytes) => {
                let len = bytes.len() as u64;
                return self.write_parts(of_bytes, offset, bytes).await.map(|()| len);
            }
            Part::Excerpt(excerpt) => return self.copy(of_edit, offset, &excerpt).await,
            Part::Hole(len) if offset >= end(len).min(FILE_SIZE_MAX) => return Ok(len),
            Part::Hole(len) => (len, Edit::Punch(offset..end(len).min(FILE_SIZE_MAX))),
            Part::Zeros(len) => (len, Edit::Zero(offset..end(len))),
            Part::Room(len) => (len, Edit::ExtendTo(end(len))),
        };
        self.change(of_edit(edit)).await?;
        self.end_write().await.map(|()| len)
    }

    /// Makes the file at least this long. No space is set aside, since no block is ever rewritten.
    pub async fn allocate(&self, end: u64) -> Result<()> {
        self.put(0, Part::Room(end)).await.map(drop)
    }

    /// Never changes the size.
    pub async fn punch_hole(&self, offset: u64, len: u64) -> Result<()> {
        self.put(offset, Part::Hole(len)).await.map(drop)
    }

    /// Punches the hole and makes the file reach its end, or does neither.
    pub async fn zero_range(&self, hole: Range<u64>) -> Result<()> {
        self.put(hole.start, Part::Zeros(hole.end - hole.start)).await.map(drop)
    }
}
