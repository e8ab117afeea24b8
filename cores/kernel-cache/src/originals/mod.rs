//! What each page of a file that may be mapped for writing would hold had nobody stored into it.
//!
//! The kernel writes a dirty page back whole, and does not say which bytes were stored. The others
//! may be older than what has been written since, by another mount or by this one. Comparing the
//! page with its **original** finds the stores, so that they alone are written.
//!
//! The originals are bounded by bounding the pages: before an original goes, the kernel is made to
//! drop its page, which writes the stores back. `journal/mapped-pages.md` has the alternatives.

mod page;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rustc_hash::FxHashMap;

use self::page::{Original, PAGE, indices, pieces};
use crate::node_id::NodeId;

/// In pages. A fetch may have to wait for the write-back of this many.
const SHED_AT_ONCE: u64 = 4096;

/// Orders the kernel's fetches and our writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Serial(u64);

#[derive(Default)]
pub struct Originals {
    files: FxHashMap<NodeId, File>,
    /// In pages. Three quarters are for pages that the kernel may have, and the rest for `dropped`.
    budget: u64,
    /// How much more the budget may grow, for files that come back to pages which they have shed.
    spare: u64,
    /// The sum of every file's `cached_pages`.
    cached_pages: u64,
    /// Before Linux 6.16 a drop does not wait for a write-back that is already on its way to us.
    /// So the originals of dropped pages stay for as long as there is room, oldest first.
    dropped: VecDeque<(NodeId, Fetch)>,
    dropped_pages: u64,
    last: Serial,
}

#[derive(Default)]
struct File {
    /// The open handles through which it could be mapped for writing.
    handles: u32,
    /// By the index of their page.
    originals: BTreeMap<u64, Original>,
    /// Oldest first. A page that has been fetched twice counts twice.
    cached: VecDeque<Fetch>,
    cached_pages: u64,
    /// The fetches whose pages the kernel is dropping just now.
    shedding: Vec<Fetch>,
    /// The pages that it has shed lie within these. What it has added to the budget goes when it is closed.
    shed: Option<Range<u64>>,
    allowance: u64,
    /// When the last write began and ended, and its bytes.
    last_overwritten: (Range<Serial>, Range<u64>),
}

/// Pages that the kernel got together.
#[derive(Clone)]
struct Fetch {
    serial: Serial,
    pages: Range<u64>,
}

/// What one write-back has to write.
#[derive(Debug, Default, PartialEq)]
pub struct Stores {
    found: Serial,
    /// The stretches of the file in which every byte has been stored, in order.
    pub runs: Vec<Range<u64>>,
    /// The stretches in which stores cannot be told from old bytes. They must be reported as lost.
    pub unknown: Vec<Range<u64>>,
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

fn hull(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.min(b.start)..a.end.max(b.end)
}

fn extend(runs: &mut Vec<Range<u64>>, run: Range<u64>) {
    match runs.last_mut() {
        Some(last) if last.end == run.start => last.end = run.end,
        _ => runs.push(run),
    }
}

impl Fetch {
    fn len(&self) -> u64 {
        self.pages.end - self.pages.start
    }
}

impl File {
    fn has_pages_of(&self, fetch: &Fetch) -> bool {
        self.originals.range(fetch.pages.clone()).any(|(_, it)| it.fetched() == fetch.serial)
    }
}

impl Originals {
    /// Keeps about `least` bytes of originals while files are read straight through, and up to `most`
    /// for those that are used again. Each file whose pages cannot be dropped just now may have as much on top.
    pub fn new(least: u64, most: u64) -> Originals {
        let (budget, spare) = ((least / PAGE).max(16), most.saturating_sub(least) / PAGE);
        Originals { budget, spare, ..Originals::default() }
    }

    /// A handle has been opened for reading and writing.
    pub fn opened(&mut self, node: NodeId) {
        self.files.entry(node).or_default().handles += 1;
    }

    /// The kernel releases a handle only when what was stored through it has been written back.
    pub fn closed(&mut self, node: NodeId) {
        let file = self.files.get_mut(&node).expect("only an open file is closed");
        file.handles -= 1;
        if file.handles == 0 {
            self.cached_pages -= file.cached_pages;
            self.budget -= file.allowance;
            self.spare += file.allowance;
            self.files.remove(&node);
            self.forget_dropped();
        }
    }

    pub fn may_be_stored_into(&self, node: NodeId) -> bool {
        self.files.contains_key(&node)
    }

    /// The files that may be stored into.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.files.keys().copied().collect()
    }

    /// A moment after all that has happened so far.
    pub fn now(&mut self) -> Serial {
        self.last.0 += 1;
        self.last
    }

    /// The kernel is about to get `data`, and will fill the rest of `bytes` with zeros. Its request
    /// `began` then. If the caller has died meanwhile and the kernel has asked again, the later fetch counts.
    pub fn end_fetch(&mut self, (node, began): (NodeId, Serial), bytes: Range<u64>, data: &[u8]) {
        let Some(file) = self.files.get_mut(&node) else { return };
        let (pages, mut contents) = (indices(&bytes), data.chunks(PAGE as usize));
        for index in pages.clone() {
            let content = contents.next().unwrap_or_default();
            if file.originals.get(&index).is_none_or(|it| it.fetched() < began) {
                file.originals.insert(index, Original::new(began, content));
            }
        }
        if file.shed.as_ref().is_some_and(|shed| overlap(shed, &pages)) {
            // Twice, so that there is room for it although a quarter is set aside.
            let more = self.spare.min(2 * (pages.end - pages.start));
            (self.spare, self.budget) = (self.spare - more, self.budget + more);
            file.allowance += more;
        }
        let fetch = Fetch { serial: began, pages };
        file.cached_pages += fetch.len();
        self.cached_pages += fetch.len();
        file.cached.push_back(fetch);
    }

    /// A write that `began` then has replaced these bytes, and with them whatever is stored there
    /// in pages that were fetched earlier. Those pages must be dropped before the write returns.
    pub fn overwritten(&mut self, node: NodeId, bytes: Range<u64>, began: Serial) {
        let now = self.now();
        let Some(file) = self.files.get_mut(&node) else { return };
        for (index, original) in file.originals.range_mut(indices(&bytes)) {
            if original.fetched() < began {
                let start = index * PAGE;
                original.void(bytes.start.saturating_sub(start)..(bytes.end - start).min(PAGE));
            }
        }
        file.last_overwritten = (began..now, bytes);
    }

    /// Cuts the file into stretches of `len` bytes, and returns the starts of those that have originals.
    pub fn stretches(&self, node: NodeId, len: u64) -> Vec<u64> {
        let pages = self.files.get(&node).into_iter().flat_map(|file| file.originals.keys());
        let mut starts = Vec::from_iter(pages.map(|index| index * PAGE / len * len));
        starts.dedup();
        starts
    }

    /// Finds the stores in a write-back that has just arrived. Its pages are their own originals from now on.
    pub fn written_back(&mut self, node: NodeId, offset: u64, pages: &[u8]) -> Stores {
        let mut stores = Stores { found: self.now(), ..Stores::default() };
        let mut file = self.files.get_mut(&node);
        for (index, within, piece) in pieces(offset, pages) {
            let start = index * PAGE + within as u64;
            match file.as_mut().and_then(|file| file.originals.get_mut(&index)) {
                Some(original) => original.take_stores(within, piece, |run| {
                    extend(&mut stores.runs, start + run.start as u64..start + run.end as u64)
                }),
                None => extend(&mut stores.unknown, start..start + piece.len() as u64),
            }
        }
        stores
    }

    /// Takes out the stores that a write has replaced while they waited for their turn. Those in a
    /// page that was fetched after it began stay, since whoever made them may have seen its bytes.
    pub fn revise(&self, node: NodeId, stores: &mut Stores) {
        let Some(file) = self.files.get(&node) else { return };
        let (during, bytes) = &file.last_overwritten;
        if during.end <= stores.found {
            return;
        }
        for run in std::mem::take(&mut stores.runs) {
            for index in indices(&run) {
                let (start, end) = (run.start.max(index * PAGE), run.end.min((index + 1) * PAGE));
                let left = match file.originals.get(&index) {
                    Some(original) if original.fetched() > during.start => [start..end, end..end],
                    _ => [start..end.min(bytes.start), start.max(bytes.end)..end],
                };
                left.into_iter()
                    .filter(|it| !it.is_empty())
                    .for_each(|it| extend(&mut stores.runs, it));
            }
        }
    }

    fn cached_max(&self) -> u64 {
        self.budget - self.budget / 4
    }

    /// If there are too many originals, returns the oldest pages of the file that has most. The
    /// caller has the kernel drop them, and then calls [`Originals::end_shedding`]. That can take
    /// as long as a write-back does, so meanwhile the other files share the budget among themselves.
    pub fn begin_shedding(&mut self) -> Option<(NodeId, Vec<Range<u64>>)> {
        while self.cached_pages > self.cached_max() {
            let is_free = |file: &File| file.shedding.is_empty();
            let free = self.files.values().filter(|it| is_free(it)).map(|it| it.cached_pages);
            if free.sum::<u64>() <= self.cached_max() {
                break;
            }
            let free = self.files.iter_mut().filter(|(_, file)| is_free(file));
            let (&node, file) = free.max_by_key(|(node, file)| (file.cached_pages, node.0))?;
            let mut shed = 0;
            while shed < (self.budget / 16).min(SHED_AT_ONCE)
                && let Some(fetch) = file.cached.pop_front()
            {
                shed += fetch.len();
                if file.has_pages_of(&fetch) {
                    file.shedding.push(fetch);
                }
            }
            file.cached_pages -= shed;
            self.cached_pages -= shed;
            let mut ranges = Vec::new();
            for Fetch { pages, .. } in &file.shedding {
                extend(&mut ranges, pages.start * PAGE..pages.end * PAGE);
                file.shed = Some(hull(file.shed.as_ref().unwrap_or(pages), pages));
            }
            if !ranges.is_empty() {
                // So that the file outlasts the drop.
                file.handles += 1;
                return Some((node, ranges));
            }
        }
        None
    }

    pub fn end_shedding(&mut self, node: NodeId) {
        let file = self.files.get_mut(&node).expect("a file is kept while it sheds");
        for fetch in file.shedding.drain(..) {
            self.dropped_pages += fetch.len();
            self.dropped.push_back((node, fetch));
        }
        self.closed(node);
        self.forget_dropped();
    }

    fn forget_dropped(&mut self) {
        while self.dropped_pages > self.budget / 4 {
            let (node, fetch) = self.dropped.pop_front().expect("the count is that of the queue");
            self.dropped_pages -= fetch.len();
            if let Some(file) = self.files.get_mut(&node) {
                file.originals
                    .extract_if(fetch.pages, |_, it| it.fetched() == fetch.serial)
                    .for_each(drop);
            }
        }
    }

    /// Whether the kernel may have these pages now. If not, it may once its file has shed others.
    /// It has locked them, so they cannot wait for a drop that is waiting for them.
    pub fn has_room(&self, node: NodeId, bytes: &Range<u64>) -> bool {
        let shedding = self.files.get(&node).map_or(&[][..], |file| &file.shedding);
        self.cached_pages <= self.cached_max()
            || shedding.is_empty()
            || shedding.iter().any(|fetch| overlap(&fetch.pages, &indices(bytes)))
    }

    /// Panics if an original could outlive the bound. It visits every page, so it is for tests.
    pub fn check_invariants(&self) {
        let pages_of =
            |fetches: &mut dyn Iterator<Item = &Fetch>| fetches.map(Fetch::len).sum::<u64>();
        assert_eq!(self.cached_pages, self.files.values().map(|it| it.cached_pages).sum::<u64>());
        assert_eq!(self.dropped_pages, pages_of(&mut self.dropped.iter().map(|(_, it)| it)));
        assert!(self.dropped_pages <= self.budget / 4);
        for (node, file) in &self.files {
            assert!(file.handles > 0, "{node:?} is closed");
            assert_eq!(file.cached_pages, pages_of(&mut file.cached.iter()));
            let dropped = self.dropped.iter().filter(|(of, _)| of == node).map(|(_, it)| it);
            let fetches: Vec<_> = file.cached.iter().chain(&file.shedding).chain(dropped).collect();
            for (index, original) in &file.originals {
                let has_it =
                    |it: &&Fetch| it.serial == original.fetched() && it.pages.contains(index);
                assert!(fetches.iter().any(has_it), "page {index} of {node:?} would never be shed");
            }
        }
    }
}
