//! Some locks of one mount, and the processes that hold them.
//!
//! A process's own lock is held by the process that took it, while that has the file open. Linux does not show
//! which descriptors lead to one open file description. So the lock of a description counts as held by every
//! process that has the file open by the node on which it was taken, and likewise for writing or not.

use std::sync::Arc;

use baton_fuse::Device;
use baton_protocol::Id;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::register::Entry;
use super::spans::Spans;
use crate::caller::mappers;
use crate::caller::processes::{self, Descriptors};

/// A search that still finds new processes after so many passes is given up.
const PASSES_MAX: usize = 64;

pub struct Roll {
    device: Device,
    /// Those that [stop everybody](Entry::stops_everybody) come first.
    entries: Vec<Entry>,
    /// Places in `entries` by inode number, which is all that a descriptor shows at little cost.
    by_ino: FxHashMap<u64, Vec<usize>>,
    /// The processes that took those which are not their own.
    takers: FxHashSet<u32>,
    /// For each lock, the processes that are worth a look before a search of all: at first its taker. It is empty once
    /// a search has shown that there is no holder, since only a holder can hand a lock on.
    likely: Mutex<Vec<Vec<u32>>>,
}

/// The locks that processes hold, as far as they have been looked at.
pub type Looks = FxHashMap<u32, FxHashSet<usize>>;

struct Search {
    /// Each lock's holders.
    found: Vec<Vec<u32>>,
    is_complete: bool,
}

impl Roll {
    pub fn new(device: Device, all: impl IntoIterator<Item = Entry>) -> Arc<Roll> {
        let mut entries = Vec::from_iter(all);
        entries.sort_by_key(|it| !it.stops_everybody());
        let mut by_ino = FxHashMap::<u64, Vec<usize>>::default();
        entries
            .iter()
            .enumerate()
            .for_each(|(at, it)| by_ino.entry(it.ino()).or_default().push(at));
        let takers = entries.iter().filter(|it| !it.is_private).map(|it| it.process).collect();
        let likely = Mutex::new(entries.iter().map(|it| vec![it.process]).collect());
        Arc::new(Roll { device, entries, by_ino, takers, likely })
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    /// The first of [`Roll::entries`].
    pub fn stopping_everybody(&self) -> &[Entry] {
        &self.entries[..self.entries.partition_point(Entry::stops_everybody)]
    }

    pub fn has(&self, id: Id) -> bool {
        !id.is_directory() && self.by_ino.contains_key(&id.serial())
    }

    /// The processes that hold all of `lost` by one of these.
    pub fn successors(&self, lost: &Entry) -> impl Iterator<Item = u32> {
        let all = self.by_ino.get(&lost.ino()).into_iter().flatten().map(|at| &self.entries[*at]);
        all.filter(|it| it.bytes.is_whole && lost.may_be_a(it.kind))
            .filter(|it| Spans::from(it.bytes).cover(&lost.bytes.into()))
            .map(|it| it.process)
    }

    /// The places of the locks that this process holds. It takes no longer for there being very many others.
    pub fn held_by(&self, process: u32, thread: u32) -> FxHashSet<usize> {
        let is_taker = |at: &usize| self.entries[*at].process == process;
        let Some(descriptors) = Descriptors::of_process(thread) else {
            let may_hold = !processes::has_ended(process);
            return (0..self.entries.len()).filter(|at| may_hold && is_taker(at)).collect();
        };
        let places = |ino| self.by_ino.get(&ino).into_iter().flatten().copied();
        let open = descriptors.inos().flat_map(places).filter(|at| {
            let Entry { is_private, node, is_writable, .. } = self.entries[*at];
            (!is_private || is_taker(at))
                && descriptors.has(self.device, node, is_writable) != Some(false)
        });
        // A mapping keeps a description too. To look for one can wait for a page, so only takers are asked.
        let mapped = self.takers.contains(&process).then(|| mappers::inos(process, self.device));
        let mapped = mapped.into_iter().flatten().flat_map(places);
        open.chain(mapped.filter(|at| is_taker(at) && !self.entries[*at].is_private)).collect()
    }

    /// Those of the lock in this place, though perhaps not all of them. `None` if it is sure to have none.
    pub fn holders(&self, at: usize, looks: &mut Looks) -> Option<Vec<u32>> {
        let likely = &mut *self.likely.lock();
        let mut holders = likely[at].clone();
        holders
            .retain(|it| looks.entry(*it).or_insert_with(|| self.held_by(*it, *it)).contains(&at));
        if holders.is_empty() && !likely[at].is_empty() {
            let Search { found, is_complete } = self.search();
            holders = found[at].clone();
            for (likely, found) in likely.iter_mut().zip(found) {
                if is_complete || !found.is_empty() {
                    *likely = found;
                }
            }
        }
        Some(holders).filter(|_| !likely[at].is_empty())
    }

    /// A holder may fork and end while we look. So the search is complete only with a pass that finds no new process.
    /// On a crowded machine it takes seconds.
    fn search(&self) -> Search {
        // We may have inherited a descriptor from whoever started us, and count on no lock.
        let mut seen = processes::with_descendants(vec![std::process::id()]);
        let mut found = vec![Vec::new(); self.entries.len()];
        let is_complete = (0..PASSES_MAX).any(|_| {
            let mut new = match self.takers.is_empty() {
                true => Vec::from_iter(self.entries.iter().map(|it| it.process)),
                false => processes::all().collect(),
            };
            new.retain(|it| seen.insert(*it));
            for process in &new {
                self.held_by(*process, *process)
                    .into_iter()
                    .for_each(|at| found[at].push(*process));
            }
            new.is_empty()
        });
        Search { found, is_complete }
    }
}
