//! Changes to a map, and what they make of its nodes.

use std::ops::Range;

use bytes::Bytes;

use crate::format::Item;

/// Before it is compressed. Changing one key reads and writes a leaf, so that is the least that a change costs.
pub const NODE_BYTES: usize = 64 << 10;

/// All of `cleared` is removed, and then the items are put. The ranges do not overlap.
#[derive(Default)]
pub struct Updates {
    pub cleared: Vec<Range<Bytes>>,
    pub puts: Vec<Item>,
}

/// Some of those, in order.
#[derive(Clone, Copy)]
pub struct Sorted<'a> {
    cleared: &'a [Range<Bytes>],
    puts: &'a [Item],
}

impl Updates {
    pub fn sorted(&mut self) -> Sorted<'_> {
        self.cleared.retain(|it| !it.is_empty());
        self.cleared.sort_by(|a, b| a.start.cmp(&b.start));
        self.puts.sort_by(|a, b| a.key.cmp(&b.key));
        self.puts.dedup_by(|a, b| a.key == b.key);
        Sorted { cleared: &self.cleared, puts: &self.puts }
    }
}

impl<'a> Sorted<'a> {
    pub fn is_empty(self) -> bool {
        self.cleared.is_empty() && self.puts.is_empty()
    }

    /// Returns those that concern the keys before this one, and keeps those that concern the others.
    pub fn take_before(&mut self, key: &Bytes) -> Sorted<'a> {
        let (puts, later) = self.puts.split_at(self.puts.partition_point(|it| it.key < key));
        let cleared = &self.cleared[..self.cleared.partition_point(|it| it.start < key)];
        let ended = self.cleared.partition_point(|it| it.end <= key);
        *self = Sorted { cleared: &self.cleared[ended..], puts: later };
        Sorted { cleared, puts }
    }

    pub fn applied_to(self, old: &[Item]) -> Vec<Item> {
        let is_cleared = |key: &Bytes| {
            let next = self.cleared.partition_point(|it| it.end <= key);
            self.cleared.get(next).is_some_and(|it| it.start <= key)
        };
        let (mut new, mut puts) = (Vec::new(), self.puts.iter().peekable());
        for item in old.iter().filter(|it| !is_cleared(&it.key)) {
            new.extend(std::iter::from_fn(|| puts.next_if(|it| it.key < item.key)).cloned());
            new.push(puts.next_if(|it| it.key == item.key).unwrap_or(item).clone());
        }
        new.extend(puts.cloned());
        new
    }
}

/// Into the contents of nodes of about equal size, with two or more entries each if there are so many.
pub fn split<T>(entries: Vec<T>, bytes: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let total: usize = entries.iter().map(&bytes).sum();
    let share = total.div_ceil(((total + NODE_BYTES / 2) / NODE_BYTES).max(1));
    let (mut nodes, mut filled) = (Vec::<Vec<T>>::new(), 0);
    for entry in entries {
        if nodes.last().is_none_or(|it| filled >= share && it.len() >= 2) {
            nodes.push(Vec::new());
            filled = 0;
        }
        filled += bytes(&entry);
        nodes.last_mut().expect("it has one").push(entry);
    }
    nodes
}
