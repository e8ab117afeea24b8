//! [`Originals`] against a model of the page cache as it is before Linux 6.16, where a drop does not
//! wait for a write-back that is already on its way.
//!
//! Each page has a byte for a mapping, one for another mount, and one that the mapping and this
//! mount's own writes share. In the end each must hold what was last put there.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use baton_kernel_cache::{NodeId, Originals, Stores};
use fastrand::Rng;

const NODE: NodeId = NodeId(2);
const PAGE: u64 = 4096;
const PAGES: u64 = 40;
const STORED: usize = 0;
const THEIRS: usize = 1;
const SHARED: usize = 2;

type Page = [u8; 3];

struct World {
    originals: Originals,
    file: Vec<Page>,
    expected: Vec<Page>,
    /// The kernel's pages, and whether each is dirty.
    cached: BTreeMap<u64, (Page, bool)>,
    /// Write-backs in the kernel's queue, and those that the mount has read.
    queued: VecDeque<(u64, Page)>,
    in_hand: VecDeque<(u64, Page, Stores)>,
    reported_lost: Vec<u64>,
    written_back: usize,
}

fn bytes_of(index: u64) -> Range<u64> {
    index * PAGE..(index + 1) * PAGE
}

impl World {
    fn read_write_back(&mut self) {
        if let Some((index, page)) = self.queued.pop_front() {
            let stores = self.originals.written_back(NODE, index * PAGE, &page);
            self.in_hand.push_back((index, page, stores));
        }
    }

    fn make_write_back(&mut self) {
        let Some((index, page, mut stores)) = self.in_hand.pop_front() else { return };
        self.originals.revise(NODE, &mut stores);
        for at in stores.runs.into_iter().flatten().map(|at| (at % PAGE) as usize) {
            self.file[index as usize][at] = page[at];
        }
        self.reported_lost.extend((!stores.unknown.is_empty()).then_some(index));
        self.written_back += 1;
    }

    fn wait_for_write_back(&mut self, index: u64) {
        while self.queued.iter().any(|it| it.0 == index)
            || self.in_hand.iter().any(|it| it.0 == index)
        {
            self.read_write_back();
            self.make_write_back();
        }
    }

    fn start_write_back(&mut self, index: u64) -> bool {
        let Some((page, is_dirty @ true)) = self.cached.get_mut(&index) else { return false };
        *is_dirty = false;
        self.queued.push_back((index, *page));
        true
    }

    fn drop_page(&mut self, index: u64) {
        if self.start_write_back(index) {
            self.wait_for_write_back(index);
        }
        self.cached.remove(&index);
    }

    fn store(&mut self, index: u64, at: usize) {
        self.wait_for_write_back(index);
        if !self.cached.contains_key(&index) {
            let (page, began) = (self.file[index as usize], self.originals.now());
            self.originals.end_fetch((NODE, began), bytes_of(index), &page);
            self.cached.insert(index, (page, false));
        }
        let (page, is_dirty) = self.cached.get_mut(&index).unwrap();
        let expected = &mut self.expected[index as usize][at];
        assert!(page[at] == *expected || self.reported_lost.contains(&index), "it has gone back");
        *expected += 1;
        (page[at], *is_dirty) = (*expected, true);
        while let Some((_, ranges)) = self.originals.begin_shedding() {
            let pages = ranges.into_iter().flat_map(|it| it.start / PAGE..it.end / PAGE);
            pages.for_each(|index| self.drop_page(index));
            self.originals.end_shedding(NODE);
        }
    }

    /// A write that bypasses the pages, which the kernel does not write back first.
    fn write(&mut self, index: u64, rng: &mut Rng) {
        let began = self.originals.now();
        while !self.in_hand.is_empty() {
            self.make_write_back();
        }
        if rng.bool() {
            self.start_write_back(index);
        }
        (0..rng.u8(..3)).for_each(|_| self.read_write_back());
        self.expected[index as usize][SHARED] += 1;
        self.file[index as usize][SHARED] = self.expected[index as usize][SHARED];
        let at = index * PAGE + SHARED as u64;
        self.originals.overwritten(NODE, at..at + 1, began);
        self.drop_page(index);
    }
}

#[test]
fn no_write_back_undoes_a_write_and_no_store_is_lost_in_silence() {
    let (mut written_back, mut lost) = (0, 0);
    for seed in 0..300 {
        let mut rng = Rng::with_seed(seed);
        let mut world = World {
            originals: Originals::new(24 * PAGE, 32 * PAGE),
            file: vec![[0; 3]; PAGES as usize],
            expected: vec![[0; 3]; PAGES as usize],
            cached: BTreeMap::new(),
            queued: VecDeque::new(),
            in_hand: VecDeque::new(),
            reported_lost: Vec::new(),
            written_back: 0,
        };
        world.originals.opened(NODE);
        for _ in 0..1000 {
            let index = rng.u64(..PAGES);
            match rng.u8(..8) {
                0 => world.store(index, STORED),
                1 => world.store(index, SHARED),
                2 => world.write(index, &mut rng),
                3 => {
                    world.expected[index as usize][THEIRS] += 1;
                    world.file[index as usize][THEIRS] += 1;
                }
                4 => _ = world.start_write_back(index),
                5 => world.drop_page(index),
                6 => world.read_write_back(),
                _ => world.make_write_back(),
            }
        }
        world.originals.check_invariants();
        for index in 0..PAGES {
            world.drop_page(index);
            world.wait_for_write_back(index);
            let [found, expected] = [&world.file, &world.expected].map(|it| it[index as usize]);
            let is_excused =
                world.reported_lost.contains(&index) && found[THEIRS] == expected[THEIRS];
            assert!(found == expected || is_excused, "seed {seed}: {found:?} for {expected:?}");
        }
        (written_back, lost) =
            (written_back + world.written_back, lost + world.reported_lost.len());
    }
    assert!(lost * 100 < written_back, "{lost} of {written_back} write-backs came too late");
}
