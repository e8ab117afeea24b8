//! How many more reads of a block are likely to follow one that misses, and so what the rest of it is worth.
//!
//! A program that maps a file touches many of its pages, and one that reads tiles takes a few. The length of a read
//! tells them apart, and only experience tells how many. A **visit** is the reads of a block from a miss on.

use std::collections::VecDeque;

use super::Block;

/// A visit has ended when so many later ones have begun.
const OPEN_MAX: usize = 8;
/// Older visits count half as much whenever there are so many.
const REMEMBERED: u32 = 32;
/// What a visit is taken to have before there has been any.
const READS_AT_FIRST: u32 = 8;
const READS_MAX: u32 = 64;

#[derive(Default)]
pub(super) struct Visits {
    open: VecDeque<Visit>,
    /// By the bits in the length of a visit's first read: the visits that have ended, and their reads.
    ended: [(u32, u32); u32::BITS as usize],
}

struct Visit {
    block: Block,
    kind: usize,
    reads: u32,
}

impl Visits {
    /// Counts a read, whether it misses or not.
    pub fn count(&mut self, block: Block) {
        if let Some(visit) = self.open.iter_mut().find(|it| it.block == block) {
            visit.reads = READS_MAX.min(visit.reads + 1);
        }
    }

    /// The read that has just been counted has missed. Returns how many more are expected.
    pub fn miss(&mut self, block: Block, len: u32) -> u8 {
        if !self.open.iter().any(|it| it.block == block) {
            self.open.push_front(Visit { block, kind: len.ilog2() as usize, reads: 1 });
            self.end_the_oldest();
        }
        let visit = self.open.iter().find(|it| it.block == block).expect("it has begun");
        let (visits, reads) = self.ended[visit.kind];
        let usual = (reads + READS_AT_FIRST).div_ceil(visits + 1);
        // One that has outlasted the usual is taken to go on for as long again.
        usual.abs_diff(visit.reads) as u8
    }

    fn end_the_oldest(&mut self) {
        for Visit { kind, reads, .. } in self.open.drain(OPEN_MAX.min(self.open.len())..) {
            let (visits, all) = self.ended[kind];
            let fade = if visits < REMEMBERED { 1 } else { 2 };
            self.ended[kind] = (visits / fade + 1, all / fade + reads);
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{BlockId, Id};

    use super::*;

    /// Each of its reads misses. Returns what was expected after each.
    fn visit(visits: &mut Visits, number: u64, len: u32, reads: u32) -> Vec<u8> {
        let id = BlockId { number, ..BlockId::FIRST };
        let block = Block { id, file: Id::ROOT, len: 1 << 20, hash: Default::default() };
        let read = |_| {
            visits.count(block);
            visits.miss(block, len)
        };
        (0..reads).map(read).collect()
    }

    #[test]
    fn each_length_of_read_has_its_own_habit_which_can_change() {
        let mut visits = Visits::default();
        assert_eq!(visit(&mut visits, 0, 4096, 3), [7, 6, 5]);
        for number in 1..200 {
            visit(&mut visits, 2 * number, 4096, 20);
            visit(&mut visits, 2 * number + 1, 65_536, 2);
        }
        assert_eq!(visit(&mut visits, 1000, 4096, 2), [19, 18]);
        assert_eq!(visit(&mut visits, 1001, 65_536, 7), [2, 1, 0, 1, 2, 3, 4]);
        (2000..2200).for_each(|number| drop(visit(&mut visits, number, 4096, 1)));
        assert_eq!(visit(&mut visits, 3000, 4096, 1), [1]);
    }
}
