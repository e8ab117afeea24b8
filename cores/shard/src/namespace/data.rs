//! A file's extents: reading them, writing over them, and noticing which blocks that frees.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{
    BlockId, Error, Extent, FILE_SIZE_MAX, FLUSH_EXTENTS_MAX, FLUSH_INLINE_MAX, Flush, Id, Inode,
    Kind, Layout, SessionId, Source, WINDOW,
};

use super::draft::{Draft, read};
use crate::format::Key;
use crate::state::Edit;
use crate::waiting::Halt;

const EXTENTS_REAPED_PER_TURN: usize = 4096;

/// What a change did to one window, for deciding when to compact it.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Wear {
    pub extents: usize,
    pub inline_bytes: u64,
    /// A block is now partly unused.
    pub frayed: bool,
}

/// By the number of the window.
pub type Written = BTreeMap<u64, Wear>;

/// Blocks that lost an extent, by the number of their window.
type Cut = BTreeMap<u64, BTreeSet<BlockId>>;

/// The bytes that an extent adds to a message.
pub fn weight(extent: &Extent) -> u64 {
    32 + if matches!(extent.source, Source::Inline(_)) { extent.len } else { 0 }
}

impl Draft<'_> {
    /// Visits the extents that end after `offset`, for as long as `visit` returns true.
    fn extents_from(
        &self,
        file: Id,
        offset: u64,
        mut visit: impl FnMut(Extent) -> bool,
    ) -> Result<(), Halt> {
        let keys = Key::extent(file, offset.saturating_add(1))..Key::extent(file, u64::MAX);
        self.scan(file.home(), keys, |key, value| {
            let extent: Extent = read(value)?;
            let is_sound = extent.is_well_formed() && key == Key::extent(file, extent.end());
            if is_sound { Ok(visit(extent)) } else { Err(Error::Corrupt.into()) }
        })
    }

    pub fn extents(&self, file: Id, range: Range<u64>) -> Result<Vec<Extent>, Halt> {
        let mut extents = Vec::new();
        self.extents_from(file, range.start, |extent| {
            let goes_on = extent.end() < range.end;
            extents.extend((extent.offset < range.end).then_some(extent));
            goes_on
        })?;
        Ok(extents)
    }

    /// From the start of `range`, as much as `budget` bytes describe, and at least one extent.
    pub fn layout(
        &self,
        (file, inode): (Id, &Inode),
        range: Range<u64>,
        budget: u64,
    ) -> Result<Layout, Halt> {
        let mut layout = Layout { covers: range.start..u64::MAX, extents: Vec::new() };
        let mut spent = 0;
        if inode.stored > 0 && range.start < inode.size {
            self.extents_from(file, range.start, |extent| {
                spent += weight(&extent);
                let has_room = spent <= budget || layout.extents.is_empty();
                if extent.offset > range.start && (extent.offset >= range.end || !has_room) {
                    layout.covers.end = extent.offset;
                    return false;
                }
                let is_last = extent.end() >= inode.size;
                layout.extents.push(extent);
                !is_last
            })?;
        }
        Ok(layout)
    }

    /// The whole layout, if `budget` bytes describe it.
    pub fn small_layout(&self, file: (Id, &Inode), budget: u64) -> Result<Option<Layout>, Halt> {
        if file.1.kind != Kind::File {
            return Ok(None);
        }
        let layout = self.layout(file, 0..u64::MAX, budget)?;
        let fits = layout.covers.end == u64::MAX && layout_weight(&layout) <= budget;
        Ok(fits.then_some(layout))
    }

    /// Returns the new inode, and where an append landed.
    pub fn flush(
        &mut self,
        flush: &Flush,
        session: SessionId,
        granted: u64,
    ) -> Result<(Inode, u64, Written), Halt> {
        check_flush(flush, session)?;
        let mut inode = self.inode(flush.id)?;
        let base = if flush.append { inode.size } else { 0 };
        if flush.extents.is_empty() && flush.size_at_least <= inode.size {
            return Ok((inode, base, Written::new()));
        }
        let data = flush.extents.iter().filter(|extent| extent.source != Source::Hole);
        let end = data.map(|extent| base + extent.end()).fold(flush.size_at_least, u64::max);
        if end > FILE_SIZE_MAX {
            return Err(Error::TooLarge.into());
        }
        if end > inode.size.max(granted) && !is_off(Defence::SizeCheck) {
            return Err(Error::PastGrant.into());
        }
        let (mut written, mut cut) = (Written::new(), Cut::new());
        for extent in &flush.extents {
            let extent = Extent { offset: base + extent.offset, ..extent.clone() };
            self.punch(flush.id, &mut inode, extent.offset..extent.end(), &mut cut)?;
            if extent.source == Source::Hole {
                continue;
            }
            for window in extent.offset / WINDOW..extent.end().div_ceil(WINDOW) {
                let Some(piece) = extent.clipped(window_range(window)) else { continue };
                let wear = written.entry(window).or_default();
                wear.extents += 1;
                wear.inline_bytes += if piece.block().is_none() { piece.len } else { 0 };
                self.put_extent(flush.id, &piece);
            }
            inode.stored += extent.len;
            inode.size = inode.size.max(extent.end());
        }
        self.collect(flush.id, cut, &mut written)?;
        inode.size = inode.size.max(end);
        inode.data_version += 1;
        inode.drop_capabilities();
        inode.mtime = inode.mtime.raised_to(flush.mtime);
        inode.ctime = inode.ctime.raised_to(self.wall);
        self.set_inode(flush.id, &inode);
        Ok((inode, base, written))
    }

    pub fn truncate(&mut self, file: Id, inode: &mut Inode, size: u64) -> Result<Written, Halt> {
        let (mut written, mut cut) = (Written::new(), Cut::new());
        self.punch(file, inode, size..u64::MAX, &mut cut)?;
        self.collect(file, cut, &mut written)?;
        inode.size = size;
        inode.data_version += 1;
        Ok(written)
    }

    /// Puts `new` in the place of `old`, which are all in one window and hold the same bytes.
    pub fn replace_extents(
        &mut self,
        file: Id,
        old: &[Extent],
        new: &[Extent],
    ) -> Result<(), Halt> {
        let mut cut = Cut::new();
        old.iter().for_each(|extent| self.remove_extent(file, extent, &mut cut));
        new.iter().for_each(|extent| self.put_extent(file, extent));
        self.collect(file, cut, &mut Written::new())
    }

    /// Whether that was all of it.
    pub fn discard_some_data(&mut self, file: Id) -> Result<bool, Halt> {
        let mut extents = Vec::new();
        self.extents_from(file, 0, |extent| {
            extents.push(extent);
            extents.len() < EXTENTS_REAPED_PER_TURN
        })?;
        let mut cut = Cut::new();
        extents.iter().for_each(|extent| self.remove_extent(file, extent, &mut cut));
        let blocks = cut.into_values().flatten();
        self.change.edits.extend(blocks.map(|block| Edit::Garbage { file, block }));
        Ok(extents.len() < EXTENTS_REAPED_PER_TURN)
    }

    /// Those of the blocks that no extent uses.
    pub fn unused(&self, file: Id, mut blocks: BTreeSet<BlockId>) -> Result<Vec<BlockId>, Halt> {
        self.extents_from(file, 0, |extent| {
            extent.block().map(|block| blocks.remove(&block));
            !blocks.is_empty()
        })?;
        Ok(blocks.into_iter().collect())
    }

    fn punch(
        &mut self,
        file: Id,
        inode: &mut Inode,
        range: Range<u64>,
        cut: &mut Cut,
    ) -> Result<(), Halt> {
        if range.start >= inode.size || inode.stored == 0 {
            return Ok(());
        }
        for old in self.extents(file, range.clone())? {
            self.remove_extent(file, &old, cut);
            inode.stored = inode.stored.checked_sub(old.len).ok_or(Error::Corrupt)?;
            for rest in [old.clipped(0..range.start), old.clipped(range.end..u64::MAX)] {
                let Some(rest) = rest else { continue };
                inode.stored += rest.len;
                self.put_extent(file, &rest);
            }
        }
        Ok(())
    }

    fn put_extent(&mut self, file: Id, extent: &Extent) {
        self.put(file.home(), Key::extent(file, extent.end()), Some(extent));
    }

    fn remove_extent(&mut self, file: Id, extent: &Extent, cut: &mut Cut) {
        self.remove(file.home(), Key::extent(file, extent.end()));
        if let Some(block) = extent.block() {
            cut.entry(extent.offset / WINDOW).or_default().insert(block);
        }
    }

    fn collect(&mut self, file: Id, cut: Cut, written: &mut Written) -> Result<(), Halt> {
        for (window, mut blocks) in cut {
            for extent in self.extents(file, window_range(window))? {
                if extent.block().is_some_and(|block| blocks.remove(&block)) {
                    written.entry(window).or_default().frayed = true;
                }
            }
            self.change.edits.extend(blocks.into_iter().map(|block| Edit::Garbage { file, block }));
        }
        Ok(())
    }
}

pub fn window_range(window: u64) -> Range<u64> {
    window * WINDOW..(window + 1) * WINDOW
}

pub fn layout_weight(layout: &Layout) -> u64 {
    layout.extents.iter().map(weight).sum()
}

fn check_flush(flush: &Flush, session: SessionId) -> Result<(), Error> {
    let mut windows = BTreeMap::new();
    let mut is_sound = |extent: &Extent| match extent.source {
        _ if !extent.is_well_formed() => false,
        Source::Inline(_) => true,
        Source::Hole => !flush.append,
        Source::Block { block, .. } => {
            let window = extent.offset / WINDOW;
            (block.session, block.token) == (session, flush.token)
                && *windows.entry(block).or_insert(window) == window
                && !flush.append
        }
    };
    let inline = flush.extents.iter().filter(|extent| matches!(extent.source, Source::Inline(_)));
    let has_data = !flush.extents.is_empty() || flush.size_at_least > 0;
    let is_valid = flush.extents.len() <= FLUSH_EXTENTS_MAX
        && !(has_data && flush.id.is_directory())
        && flush.extents.iter().all(&mut is_sound)
        && inline.map(|extent| extent.len).sum::<u64>() <= FLUSH_INLINE_MAX;
    if is_valid { Ok(()) } else { Err(Error::Invalid) }
}
