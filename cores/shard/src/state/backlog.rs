//! What changes to a file have left for the background to do.
//!
//! A truncate, a punch or a write may remove more extents than fit in one turn. It then records a
//! **cut**: from now on, that range of the file is read and written in a new, empty **layer** of
//! keys, which hides the layers below it. The change is whole and durable at once, whatever it hides.
//!
//! In the background the oldest cut is **folded**, a bounded step at a time: the extents that it
//! hides are removed from the base layer, those written since are moved down, and the cut shrinks.
//! Folding changes no byte of the file. A file with no backlog has only the base layer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use baton_protocol::{BlockId, FILE_SIZE_MAX};
use serde::{Deserialize, Serialize};

use crate::format::Layer;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Oldest first. Where two cuts overlap, the newer has the higher layer.
    pub cuts: VecDeque<Cut>,
    pub checks: VecDeque<BlockCheck>,
    /// The bytes in the extents of all layers, less the inode's `stored`. It is added to the inode
    /// when the last cut has been folded, so that readers are disturbed once and not at every step.
    pub surplus: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub range: Range<u64>,
    pub layer: Layer,
}

/// Blocks that have lost an extent. They are garbage unless the rest of their window uses them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockCheck {
    pub unsearched: Range<u64>,
    pub blocks: BTreeSet<BlockId>,
}

impl Backlog {
    /// How many cuts and blocks it lists.
    pub fn entries(&self) -> usize {
        self.cuts.len() + self.checks.iter().map(|check| check.blocks.len()).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty() && self.checks.is_empty()
    }

    pub fn is_sound(&self) -> bool {
        let is_in_a_file = |it: &Range<u64>| it.start < it.end && it.end <= FILE_SIZE_MAX;
        let is_a_layer = |layer: Layer| Layer::BASE < layer && layer <= Layer::TOP;
        self.cuts.iter().all(|cut| is_in_a_file(&cut.range) && is_a_layer(cut.layer))
            && self.checks.iter().all(|check| is_in_a_file(&check.unsearched))
            && self.surplus.unsigned_abs() <= FILE_SIZE_MAX
    }

    pub fn layers(&self) -> Layers {
        let mut layers = Layers::default();
        self.cuts.iter().for_each(|cut| layers.add(cut));
        layers
    }
}

/// The layer that is visible at each offset of a file, by the offsets at which that changes.
#[derive(Default)]
pub struct Layers(BTreeMap<u64, Layer>);

impl Layers {
    /// The layer that is visible at `offset`, and the stretch of the file over which it stays so.
    pub fn at(&self, offset: u64) -> (Layer, Range<u64>) {
        let (start, layer) = self.0.range(..=offset).next_back().unwrap_or((&0, &Layer::BASE));
        let end = self.0.range(offset + 1..).next().map_or(u64::MAX, |(start, _)| *start);
        (*layer, *start..end)
    }

    /// A layer that is above all that are in use in `range`, and therefore empty there.
    pub fn above(&self, range: &Range<u64>) -> Option<Layer> {
        let within = self.0.range(range.clone()).map(|(_, layer)| *layer);
        within.fold(self.at(range.start).0, Layer::max).next()
    }

    pub fn add(&mut self, cut: &Cut) {
        let (after, _) = self.at(cut.range.end);
        self.0.extract_if(cut.range.clone(), |_, _| true).for_each(drop);
        self.0.extend([(cut.range.start, cut.layer), (cut.range.end, after)]);
    }
}
