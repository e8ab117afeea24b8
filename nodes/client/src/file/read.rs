//! Reading: a view of one version of the file, then the blocks that it names.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;

use baton_client_core::{Excerpt, Guessed, View};
use baton_protocol::block::Span;
use baton_protocol::codec::Damaged;
use baton_protocol::{BlockId, Error as Refusal, Extent, Id, Op, Source, WINDOW};
use bytes::Bytes;

use crate::blocks::{Block, Claim, Fault, Intent};
use crate::driver::{Driver, TINY_FILE};
use crate::{Error, File, Result};

static ZEROS: [u8; 128 << 10] = [0; 128 << 10];
/// How much of a layout to ask for, when it is likely to be cached.
pub(crate) const LAYOUT_SPAN: u64 = 64 * WINDOW;
/// For a read that takes several layouts, while the file keeps changing between them.
const ATTEMPTS_AT_ONE_VERSION: u32 = 8;
const ATTEMPTS_MAX: u32 = 64;

pub(crate) enum Piece {
    Bytes(Bytes),
    Zeros(u64),
    Block(Vec<Claim>),
    /// Its extent goes beyond its block.
    Impossible,
}

impl Piece {
    fn is_coming(&self) -> bool {
        matches!(self, Piece::Block(claims) if claims.iter().any(|it| matches!(it, Claim::Coming(_))))
    }
}

impl Driver {
    /// Reports that the store has lost a block.
    pub fn lacks(self: &Arc<Self>, file: Id, block: BlockId) -> Error {
        let key = block.key(file);
        self.store.report_damage(&key, "it is missing");
        Error::Damaged { key, why: Damaged::Missing }
    }
}

impl File {
    /// Short only at the end of the file.
    pub async fn read(&self, offset: u64, len: usize) -> Result<Bytes> {
        let mut pieces = self.read_pieces(offset, len).await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Like [`File::read`], without copying.
    pub async fn read_pieces(&self, offset: u64, len: usize) -> Result<Vec<Bytes>> {
        let range = offset..offset.saturating_add(len as u64);
        let mut missing: Option<BlockId> = None;
        loop {
            let view = self.whole_view(range.clone(), missing.is_some()).await?;
            let pieces = self.claim_and_read_ahead(&view);
            let waits = pieces.iter().any(Piece::is_coming);
            let (driver, is_tiny) = (self.client.driver(), view.size <= TINY_FILE);
            if waits && is_tiny {
                let is_lavish = driver.has_bandwidth_to_spare();
                let files = if is_lavish { Guessed::SmallFiles } else { Guessed::TinyFiles };
                driver.fetch_neighbours(self.id, files);
            }
            let gathered = gather(driver, pieces).await;
            // The neighbours of a larger file would have slowed its own fetch down.
            let is_lavish = waits && driver.has_bandwidth_to_spare();
            if !is_tiny && (is_lavish || self.readahead.lock().has_taken_whole(waits, view.size)) {
                driver.fetch_neighbours(self.id, Guessed::SmallFiles);
            }
            match gathered {
                Ok(pieces) => return Ok(pieces),
                Err(Fault::Failed(error)) => return Err(error),
                // Compaction or another writer has replaced it since we got the layout.
                Err(Fault::Missing(block)) if missing.replace(block) != Some(block) => {}
                Err(Fault::Missing(block)) => return Err(driver.lacks(self.id, block)),
            }
        }
    }

    /// It may end before `range` does, and is empty only at the end of the file.
    pub(crate) async fn excerpt(&self, range: Range<u64>) -> Result<Excerpt> {
        let View { range, extents, .. } = self.view(range, false).await?;
        Ok(Excerpt { file: self.id, range, extents })
    }

    /// `SEEK_DATA`.
    pub async fn seek_data(&self, mut offset: u64) -> Result<u64> {
        let mut spans = seek_spans();
        loop {
            let view = self.view(spans(offset), false).await?;
            match view.extents.first() {
                Some(extent) => return Ok(extent.offset),
                None if view.range.is_empty() => return Err(Error::NoData),
                None => offset = view.range.end,
            }
        }
    }

    /// `SEEK_HOLE`. The end of the file counts as one.
    pub async fn seek_hole(&self, start: u64) -> Result<u64> {
        let (mut offset, mut spans) = (start, seek_spans());
        loop {
            let view = self.view(spans(offset), false).await?;
            if view.size <= start {
                return Err(Error::NoData);
            }
            for extent in &view.extents {
                if extent.offset == offset {
                    offset = extent.end();
                }
            }
            if offset < view.range.end || offset >= view.size {
                return Ok(offset.min(view.size));
            }
        }
    }

    /// A view of one version, which may take several layouts. If the file changes between them again and
    /// again, as a log does, it is enough that nothing has changed in what they cover.
    async fn whole_view(&self, range: Range<u64>, afresh: bool) -> Result<View> {
        for attempt in 0..ATTEMPTS_MAX {
            let (view, is_of_one_version) = self.joined_views(range.clone(), afresh).await?;
            if is_of_one_version {
                return Ok(view);
            }
            if attempt >= ATTEMPTS_AT_ONE_VERSION {
                let (again, _) = self.joined_views(view.range.clone(), afresh).await?;
                if again.range == view.range && again.extents == view.extents {
                    return Ok(view);
                }
            }
        }
        Err(Refusal::Raced.into())
    }

    /// Also says whether they were all of one version.
    async fn joined_views(&self, range: Range<u64>, afresh: bool) -> Result<(View, bool)> {
        let (mut view, mut is_of_one_version) = (self.view(range.clone(), afresh).await?, true);
        while view.range.end < range.end.min(view.size) {
            let more = self.view(view.range.end..range.end, afresh).await?;
            is_of_one_version &= more.data_version == view.data_version;
            view.extents.extend(more.extents);
            (view.range.end, view.size) = (more.range.end, more.size);
        }
        Ok((view, is_of_one_version))
    }

    /// May end before `range` does. With `afresh`, the cached layout is not to be believed.
    async fn view(&self, range: Range<u64>, afresh: bool) -> Result<View> {
        loop {
            let look = self.client.begin_to_look();
            let view = self.own_view(range.clone(), afresh).await?;
            if !view.shows_growth() || self.client.may_show(self.id, look).await? {
                return Ok(view);
            }
        }
    }

    /// The same, but other clients may yet find the file shorter.
    async fn own_view(&self, range: Range<u64>, afresh: bool) -> Result<View> {
        let (driver, id) = (self.client.driver(), self.id);
        let cached = || {
            driver.with(|core| {
                core.check_open(self.handle)?;
                Ok::<_, Error>(if afresh { None } else { core.cached_view(id, range.clone()) })
            })
        };
        let mut may_be_packed = !afresh;
        loop {
            if let Some(view) = cached()? {
                return Ok(view);
            }
            // A shard's answer would lack what we have buffered.
            let flushed = driver.flush_for_reading(id).await?;
            if let Some(view) = cached()? {
                return Ok(view);
            }
            let span = if self.readahead.lock().contended { 1 } else { LAYOUT_SPAN };
            let len = (range.end - range.start).max(span).min(u64::MAX - range.start);
            let neighbours = driver.wants_neighbours(id);
            if std::mem::take(&mut may_be_packed) && driver.unpack_layout(id, neighbours).await {
                continue;
            }
            let op = Op::Layout { id, offset: range.start, len, neighbours };
            let began = driver.host.now();
            let (answer, kept_when) = match driver.ask_about(&flushed, op).await {
                Err(Error::Refused(Refusal::Truncated)) => continue,
                answer => answer?,
            };
            driver.waited_for_a_layout(driver.host.now() - began);
            let view = cached()?;
            self.readahead.lock().contended = view.is_none();
            let view = match (view, kept_when) {
                (Some(view), _) => Some(view),
                (None, None) => Some(answer.view(id, range.clone())?),
                (None, Some(asked)) => driver
                    .with(|core| core.view_with_kept_writes(id, range.clone(), asked, &answer))?,
            };
            if let Some(view) = view {
                return Ok(view);
            }
        }
    }
}

/// The range that each step of a seek looks at, from where the step starts. Most seeks end nearby,
/// and a view costs as much as the extents in it, so the ranges start short and grow quickly.
fn seek_spans() -> impl FnMut(u64) -> Range<u64> {
    let mut span = 1u64;
    move |offset| {
        span = span.saturating_mul(64);
        offset..offset.saturating_add(span)
    }
}

/// Starts every fetch that a range of the file needs, given its extents there.
pub(crate) fn claim(
    driver: &Arc<Driver>,
    file: Id,
    range: Range<u64>,
    extents: impl IntoIterator<Item = impl Borrow<Extent>>,
    intent: Intent,
) -> Vec<Piece> {
    let (mut pieces, mut position) = (Vec::new(), range.start);
    for extent in extents {
        let extent: &Extent = extent.borrow();
        pieces.extend((position < extent.offset).then(|| Piece::Zeros(extent.offset - position)));
        position = extent.end();
        match extent.source {
            Source::Inline(ref bytes) => pieces.push(Piece::Bytes(bytes.clone())),
            Source::Hole => pieces.push(Piece::Zeros(extent.len)),
            Source::Block { block, at, block_len: len, hash } => {
                let end = u64::from(at).checked_add(extent.len).filter(|it| *it <= len.into());
                let block = Block { id: block, file, len, hash };
                pieces.push(end.map_or(Piece::Impossible, |end| {
                    let span = Span { start: at, end: end as u32 };
                    Piece::Block(driver.blocks.claim(&driver.store, block, span, intent))
                }));
            }
        }
    }
    pieces.extend((position < range.end).then(|| Piece::Zeros(range.end - position)));
    pieces
}

pub(crate) async fn gather(driver: &Driver, pieces: Vec<Piece>) -> Result<Vec<Bytes>, Fault> {
    let mut gathered = Vec::with_capacity(pieces.len());
    for piece in pieces {
        match piece {
            Piece::Bytes(bytes) => gathered.push(bytes),
            Piece::Zeros(len) => gathered.extend((0..len).step_by(ZEROS.len()).map(|done| {
                Bytes::from_static(&ZEROS[..(len - done).min(ZEROS.len() as u64) as usize])
            })),
            Piece::Block(claims) => {
                driver.blocks.gather(&driver.store, claims, &mut gathered).await?
            }
            Piece::Impossible => return Err(Fault::Failed(Error::BadAnswer)),
        }
    }
    Ok(gathered)
}
