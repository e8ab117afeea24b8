//! What changes to a file have left for the background to do.
//!
//! A truncate, a punch or a write may remove more extents than fit in one turn. It then records a
//! **cut**: from now on, that range of the file is read and written in a new, empty **layer** of
//! keys, which hides what was there. The change is whole and durable at once, whatever it hides.
//!
//! In the background the newest cut is **folded**, a bounded step at a time: the extents that it
//! hides are removed from the layer below, those written since are moved down, and the cut shrinks.
//! The newest goes first so that a program which keeps rewriting a file does not run out of layers
//! while the millions of extents that the file once had are being freed.
//! Folding changes no byte of the file. A file with no backlog has only the base layer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use baton_protocol::{BlockId, FILE_SIZE_MAX};
use serde::{Deserialize, Serialize};

use crate::format::Layer;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Oldest first. Cuts that overlap have different layers, and the newer hides the older.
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

    /// Queues a check, or joins it to the last one if that is of the same window. Freeing a crowded
    /// window takes many steps, and the window is then searched once rather than after each.
    pub fn defer(&mut self, check: BlockCheck) {
        match self.checks.back_mut().filter(|last| last.unsearched.end == check.unsearched.end) {
            Some(last) => {
                last.unsearched.start = last.unsearched.start.min(check.unsearched.start);
                last.blocks.extend(check.blocks);
            }
            None => self.checks.push_back(check),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty() && self.checks.is_empty()
    }

    pub fn is_sound(&self) -> bool {
        let is_in_a_file = |it: &Range<u64>| it.start < it.end && it.end <= FILE_SIZE_MAX;
        let is_a_layer = |layer: Layer| Layer::for_cuts().any(|it| it == layer);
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

/// The layers in each stretch of a file, by the offset at which the stretch starts.
#[derive(Default)]
pub struct Layers(BTreeMap<u64, Stack>);

#[derive(Clone, Copy)]
struct Stack {
    visible: Layer,
    /// One bit for each layer that a cut uses here, hidden or not.
    used: u16,
}

impl Layers {
    fn stack_at(&self, offset: u64) -> (u64, Stack) {
        let last = self.0.range(..=offset).next_back();
        last.map_or((0, Stack { visible: Layer::BASE, used: 0 }), |(start, stack)| (*start, *stack))
    }

    /// The layer that is visible at `offset`, and a stretch of the file over which it stays so.
    pub fn at(&self, offset: u64) -> (Layer, Range<u64>) {
        let (start, stack) = self.stack_at(offset);
        let end = self.0.range(offset + 1..).next().map_or(u64::MAX, |(start, _)| *start);
        (stack.visible, start..end)
    }

    /// A layer that no cut uses in `range`, and that is therefore empty there.
    pub fn unused(&self, range: &Range<u64>) -> Option<Layer> {
        let stacks = self.0.range(self.stack_at(range.start).0..range.end);
        let used = stacks.fold(0, |used, (_, stack)| used | stack.used);
        Layer::for_cuts().find(|layer| used & layer.bit() == 0)
    }

    pub fn add(&mut self, cut: &Cut) {
        for edge in [cut.range.start, cut.range.end] {
            self.0.insert(edge, self.stack_at(edge).1);
        }
        for (_, stack) in self.0.range_mut(cut.range.clone()) {
            *stack = Stack { visible: cut.layer, used: stack.used | cut.layer.bit() };
        }
    }
}
