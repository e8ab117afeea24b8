//! The operations on a file's data: layouts, flushes, truncates and compaction.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{
    Error, Extent, FILE_SIZE_MAX, FLUSH_EXTENTS_MAX, FLUSH_INLINE_MAX, Flush, Id, Inode, Kind,
    Layout, SessionId, Source, Timestamp, WINDOW,
};

use super::draft::Draft;
use super::extents::RANGE_ALLOWANCE;
use super::window::{Written, window_range};
use crate::waiting::Halt;

/// Each layout costs its reader a round trip, so it has room for this many however small the budget.
const LAYOUT_EXTENTS_MIN: usize = 32;
/// How far behind the shard's clock a writer can date a change. Backups rely on ctime.
const CTIME_LAG_NANOS_MAX: i64 = 5_000_000_000;

/// The bytes that an extent adds to a message.
pub fn weight(extent: &Extent) -> u64 {
    32 + match extent.source {
        Source::Inline(_) => extent.len,
        Source::Block { hash, .. } => hash.0.len() as u64,
        Source::Hole => 0,
    }
}

impl Draft<'_> {
    /// From the start of `range`, as much as `budget` bytes describe, and at least one extent.
    pub fn layout(
        &self,
        (file, inode): (Id, &Inode),
        range: Range<u64>,
        budget: u64,
    ) -> Result<Layout, Halt> {
        self.layout_of_at_least(LAYOUT_EXTENTS_MIN, (file, inode), range, budget)
    }

    /// The turn's budget does not cut the layout short before it has `least` extents.
    fn layout_of_at_least(
        &self,
        least: usize,
        (file, inode): (Id, &Inode),
        range: Range<u64>,
        budget: u64,
    ) -> Result<Layout, Halt> {
        let mut layout = Layout { covers: range.start..u64::MAX, extents: Vec::new() };
        let mut spent = 0;
        if inode.stored > 0 && range.start < inode.size {
            let (file, mut next) = ((file, &self.layers(file)), None);
            let reached = self.visit_extents(file, range.start..inode.size, |extent| {
                if layout.extents.len() < least {
                    self.budget.refund(RANGE_ALLOWANCE);
                }
                spent += weight(&extent);
                let has_room = spent <= budget || layout.extents.is_empty();
                if extent.offset > range.start && (extent.offset >= range.end || !has_room) {
                    next = Some(extent.offset);
                } else {
                    layout.extents.push(extent);
                }
                next.is_none()
            })?;
            layout.covers.end =
                next.or((reached < inode.size).then_some(reached)).unwrap_or(u64::MAX);
        }
        Ok(layout)
    }

    /// The whole layout, if `budget` bytes describe it.
    pub fn small_layout(&self, file: (Id, &Inode), budget: u64) -> Result<Option<Layout>, Halt> {
        if file.1.kind != Kind::File || file.1.stored > 0 && self.budget.is_spent() {
            return Ok(None);
        }
        let layout = self.layout_of_at_least(0, file, 0..u64::MAX, budget)?;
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
        if flush.assumed_size.is_some_and(|assumed| assumed != inode.size) {
            return Err(Error::Raced.into());
        }
        let base = if flush.append { inode.size } else { 0 };
        // Writes that a truncate has cut off still raise mtime, since their writer has shown it.
        let raises_mtime =
            flush.size_at_least == 0 && flush.mtime > inode.mtime && inode.kind == Kind::File;
        if flush.extents.is_empty() && flush.size_at_least <= inode.size && !raises_mtime {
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
        let (mut written, mut editor) = (Written::new(), self.edit_extents(flush.id));
        let extents =
            flush.extents.iter().map(|it| Extent { offset: base + it.offset, ..it.clone() });
        let (visible, covered) = flatten(extents, |hidden| editor.suspect(hidden));
        editor.punch_all(&mut inode, &covered)?;
        for extent in visible.iter().filter(|extent| extent.source != Source::Hole) {
            for window in extent.offset / WINDOW..extent.end().div_ceil(WINDOW) {
                let Some(piece) = extent.clipped(window_range(window)) else { continue };
                let wear = written.entry(window).or_default();
                wear.extents += 1;
                wear.inline_bytes += if piece.block().is_none() { piece.len } else { 0 };
                editor.put(&piece);
            }
            inode.stored += extent.len;
        }
        editor.finish(&mut written)?;
        inode.size = inode.size.max(end);
        inode.data_version += 1;
        inode.drop_capabilities();
        inode.mtime = inode.mtime.raised_to(flush.mtime);
        // The writer has shown the time of its last write as the ctime, and a commit is no change.
        let lately = Timestamp(self.wall.0.saturating_sub(CTIME_LAG_NANOS_MAX))..=self.wall;
        let changed_at = if lately.contains(&flush.mtime) { flush.mtime } else { self.wall };
        inode.ctime = inode.ctime.raised_to(changed_at);
        self.set_inode(flush.id, &inode);
        Ok((inode, base, written))
    }

    pub fn truncate(&mut self, file: Id, inode: &mut Inode, size: u64) -> Result<Written, Halt> {
        let (mut written, mut editor) = (Written::new(), self.edit_extents(file));
        editor.punch(inode, size..u64::MAX)?;
        editor.finish(&mut written)?;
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
        let mut editor = self.edit_extents(file);
        old.iter().try_for_each(|extent| editor.remove_visible(extent))?;
        new.iter().for_each(|extent| editor.put(extent));
        editor.finish(&mut Written::new())
    }
}

/// Lays a flush's extents over one another, the last on top, and calls `hide` with each that is not
/// wholly visible. Returns the visible parts, and the end of each range that they cover by its start.
fn flatten(
    extents: impl DoubleEndedIterator<Item = Extent>,
    mut hide: impl FnMut(&Extent),
) -> (Vec<Extent>, BTreeMap<u64, u64>) {
    let (mut visible, mut covered) = (Vec::new(), BTreeMap::<u64, u64>::new());
    for extent in extents.rev() {
        let (mut joined, mut shown_to) = (extent.offset..extent.end(), extent.end());
        while let Some((&start, &end)) = covered.range(..=joined.end).next_back()
            && end >= joined.start
        {
            covered.remove(&start);
            visible.extend(extent.clipped(end..shown_to));
            if extent.clipped(start..end).is_some() {
                hide(&extent);
            }
            (joined, shown_to) = (joined.start.min(start)..joined.end.max(end), start);
        }
        visible.extend(extent.clipped(0..shown_to));
        covered.insert(joined.start, joined.end);
    }
    (visible, covered)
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
