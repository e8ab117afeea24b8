//! Where a file's bytes are, as far as this client knows.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::{Extent, Inode, Layout, Source};

/// Bounds the work that one view of a shredded file does while the core is locked.
const VIEW_EXTENTS_MAX: usize = 4096;

/// Disjoint extents, where the last one written wins, and the sum of their lengths.
#[derive(Clone, Debug, Default)]
pub(crate) struct Extents(BTreeMap<u64, Extent>, u64);

impl Extents {
    pub fn write(&mut self, extent: Extent) {
        self.clear(extent.offset..extent.end());
        if extent.source != Source::Hole {
            self.1 += extent.len;
            self.0.insert(extent.offset, extent);
        }
    }

    pub fn clear(&mut self, range: Range<u64>) {
        while let Some((&start, last)) = self.0.range(..range.end).next_back()
            && last.end() > range.start
        {
            let kept = [last.clipped(0..range.start), last.clipped(range.end..u64::MAX)];
            self.1 -= last.len - kept.iter().flatten().map(|part| part.len).sum::<u64>();
            self.0.remove(&start);
            self.0.extend(kept.into_iter().flatten().map(|part| (part.offset, part)));
        }
    }

    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        let first = self.0.range(..=range.start).next_back().map_or(range.start, |(at, _)| *at);
        self.0.range(first..range.end).filter_map(move |(_, extent)| extent.clipped(range.clone()))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Extent> {
        self.0.values()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> u64 {
        self.1
    }

    pub fn end(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(_, extent)| extent.end())
    }
}

/// One version of a stretch of a file. What its extents leave out is holes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// Starts where the question did, and may end sooner. Empty only at the end of the file.
    pub range: Range<u64>,
    pub extents: Vec<Extent>,
    pub size: u64,
    /// The size without the buffered writes.
    pub committed_size: u64,
    pub data_version: u64,
}

impl View {
    /// Whether it proves that the file is longer than its shard knows.
    pub fn shows_growth(&self) -> bool {
        !self.range.is_empty() && self.range.end > self.committed_size
    }

    /// Lays newer extents over the view, oldest first. The view is cut short if they are too many.
    pub(crate) fn overlay<'a>(&mut self, layers: impl Iterator<Item = &'a Extents>) {
        let layers: Vec<_> = layers.collect();
        let share = VIEW_EXTENTS_MAX.div_ceil(layers.len().max(1));
        for layer in &layers {
            if let Some(first_left_out) = layer.within(self.range.clone()).nth(share) {
                self.range.end = first_left_out.offset;
            }
        }
        let mut merged = Extents::default();
        let committed = self.extents.drain(..).filter_map(|it| it.clipped(self.range.clone()));
        committed.for_each(|extent| merged.write(extent));
        for layer in layers {
            layer.within(self.range.clone()).for_each(|extent| merged.write(extent));
        }
        self.extents.extend(merged.0.into_values());
    }
}

/// The parts of one version's layout that have been asked for.
#[derive(Clone, Debug, Default)]
pub(crate) struct KnownLayout {
    extents: Extents,
    /// The end of each range that is known, by its start. They are disjoint, and never adjacent.
    covered: BTreeMap<u64, u64>,
}

impl KnownLayout {
    pub fn learn(&mut self, layout: &Layout) {
        let mut covers = layout.covers.clone();
        if covers.is_empty() {
            return;
        }
        self.extents.clear(covers.clone());
        self.apply(&layout.extents);
        while let Some((&start, &end)) = self.covered.range(..=covers.end).next_back()
            && end >= covers.start
        {
            self.covered.remove(&start);
            covers = covers.start.min(start)..covers.end.max(end);
        }
        self.covered.insert(covers.start, covers.end);
    }

    /// There is nothing past the end of a file, so that much is known without asking.
    pub fn learn_end(&mut self, size: u64) {
        self.learn(&Layout { covers: size..u64::MAX, extents: Vec::new() });
    }

    pub fn apply(&mut self, extents: &[Extent]) {
        for extent in extents.iter().filter(|extent| extent.is_well_formed()) {
            self.extents.write(extent.clone());
        }
    }

    /// `size` may pass the inode's, if writes are buffered.
    pub fn view(&self, inode: &Inode, size: u64, range: Range<u64>) -> Option<View> {
        let mut range = range.start..range.end.min(size).max(range.start);
        let mut extents = Vec::new();
        if !range.is_empty() && range.start < inode.size {
            let (_, known_to) = self.covered.range(..=range.start).next_back()?;
            range.end = range.end.min(*known_to);
            if range.is_empty() {
                return None;
            }
            extents.extend(self.extents.within(range.clone()).take(VIEW_EXTENTS_MAX));
            if let Some(last) = extents.get(VIEW_EXTENTS_MAX - 1) {
                range.end = last.end();
            }
        }
        Some(View {
            range,
            extents,
            size,
            committed_size: inode.size,
            data_version: inode.data_version,
        })
    }

    pub fn weight(&self) -> usize {
        weight(self.extents.iter()) + self.covered.len() / 8
    }
}

/// About what a cached fact takes.
pub(crate) const FACT_BYTES: usize = 256;

/// In cached facts.
pub(crate) fn weight<'a>(extents: impl IntoIterator<Item = &'a Extent>) -> usize {
    let bytes = |extent: &Extent| match &extent.source {
        Source::Inline(bytes) => size_of::<Extent>() + bytes.len(),
        _ => size_of::<Extent>(),
    };
    extents.into_iter().map(bytes).sum::<usize>() / FACT_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(offset: u64, text: &'static str) -> Extent {
        Extent::inline(offset, text.into())
    }

    #[test]
    fn a_write_splits_what_it_lands_on_and_a_hole_leaves_nothing() {
        let mut extents = Extents::default();
        extents.write(text(0, "abcdefgh"));
        extents.write(text(2, "XY"));
        extents.write(Extent { offset: 3, len: 3, source: Source::Hole });
        let left: Vec<_> = extents.within(1..100).collect();
        assert_eq!(left, [text(1, "b"), text(2, "X"), text(6, "gh")]);
    }

    #[test]
    fn a_view_over_very_many_buffered_pieces_is_cut_short_and_misses_none() {
        let mut buffer = Extents::default();
        (0..3 * VIEW_EXTENTS_MAX as u64).for_each(|number| buffer.write(text(2 * number, "x")));
        let extents = vec![text(1 << 20, "far")];
        let mut view =
            View { range: 0..1 << 30, extents, size: 1 << 30, committed_size: 0, data_version: 0 };
        view.overlay([&buffer].into_iter());
        assert_eq!(view.range, 0..2 * VIEW_EXTENTS_MAX as u64);
        assert_eq!(view.extents.len(), VIEW_EXTENTS_MAX);
    }

    #[test]
    fn a_view_stops_where_knowledge_does() {
        let inode = Inode { size: 30, ..Inode::default() };
        let mut known = KnownLayout::default();
        known.learn(&Layout { covers: 0..10, extents: vec![text(0, "ab")] });
        known.learn(&Layout { covers: 20..u64::MAX, extents: vec![] });
        assert_eq!(known.view(&inode, 30, 0..99).unwrap().range, 0..10);
        assert_eq!(known.view(&inode, 30, 10..99), None);

        known.learn(&Layout { covers: 10..20, extents: vec![] });
        assert_eq!(known.view(&inode, 30, 0..99).unwrap().range, 0..30);
    }
}
