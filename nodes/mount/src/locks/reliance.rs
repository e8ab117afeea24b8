//! Which processes may be counting on the locks that one mount has lost.
//!
//! A lock's *holders* have its descriptor, and the children that they have started under it work for them. But a child
//! whose parent ends is adopted by an ancestor, and nothing in `/proc` then tells it from that ancestor's own children.
//! So every child of a holder's ancestor that is newer than the lock is a *suspect*, with all of its descendants.
//! No other process can descend from a holder.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use baton_protocol::Id;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::register::{Device, Entry};
use super::spans::Spans;
use crate::caller::mappers;
use crate::caller::processes::{self, Descriptors, Moment, Process};

/// What one owner holds of one file, or believes that it does.
pub struct Held {
    pub entry: Entry,
    pub ranges: Spans,
    /// It has no suspects. That may have been said only to this mount, and so not be in the entry.
    is_acknowledged: AtomicBool,
}

/// The files whose lost locks matter to a request.
#[derive(Clone, Copy)]
pub enum Of {
    All,
    Only(Id),
    AllBut(Id),
}

impl Of {
    pub fn covers(self, ino: u64) -> bool {
        match self {
            Of::All => true,
            Of::Only(id) => !id.is_directory() && id.serial() == ino,
            Of::AllBut(id) => !Of::Only(id).covers(ino),
        }
    }

    pub fn covers_any<T>(self, files: &FxHashMap<u64, T>) -> bool {
        match self {
            Of::Only(id) => !id.is_directory() && files.contains_key(&id.serial()),
            Of::All | Of::AllBut(_) => files.keys().any(|ino| self.covers(*ino)),
        }
    }
}

/// Which suspects are stopped.
#[derive(Clone, Copy, PartialEq)]
pub enum Suspects {
    All,
    /// Those that show signs of it. A healthy mount at another path must let the lock's next holder in.
    Adopted,
}

/// Whoever asks for a change.
pub struct Asker<'a> {
    /// Its process, the parent of that, and so on.
    pub lineage: &'a [Process],
    /// The processes that have taken a lost lock anew, on this mount.
    pub successors: &'a dyn Fn(&Held) -> Vec<u32>,
}

pub struct LostLocks {
    device: Device,
    /// By inode number, which is all that a descriptor shows at little cost.
    files: FxHashMap<u64, Vec<Held>>,
    /// None was taken before then.
    since: Moment,
    /// The processes that took those which are not their own.
    takers: FxHashSet<u32>,
    /// Those among the descendants of a process, or of all, as of the last search. A descriptor is only handed down,
    /// and a process only loses ancestors, so this can come to show too many suspects and never too few.
    openers: Mutex<FxHashMap<Option<u32>, Arc<OnceLock<Openers>>>>,
}

/// For each file's inode number, the lineages of the processes that may hold its locks.
type Openers = FxHashMap<u64, Vec<Arc<[Process]>>>;

/// The files that a process has open.
struct Open {
    descriptors: Descriptors,
    /// By inode number. A mapping keeps a description's lock too. We look for that only in a process that has taken one.
    mapped: FxHashSet<u64>,
}

/// Those of processes, as far as they have been looked at. `None` for one that has gone.
type Tables = FxHashMap<u32, Option<Open>>;

impl LostLocks {
    /// They take the place of those `before`.
    pub fn new(
        device: Device,
        all: impl IntoIterator<Item = Held>,
        before: Option<Arc<LostLocks>>,
    ) -> Arc<LostLocks> {
        let mut openers = before.as_ref().map(|it| it.openers.lock().clone()).unwrap_or_default();
        let (mut files, mut since) = (FxHashMap::<u64, Vec<Held>>::default(), Moment(u64::MAX));
        for held in all {
            let mut known = before.iter().flat_map(|it| it.files.get(&held.ino())).flatten();
            match known.find(|it| it.entry == held.entry) {
                Some(known) if known.is_acknowledged() => held.acknowledge(),
                Some(_) => {}
                None => openers.clear(),
            }
            since = since.min(held.entry.since);
            files.entry(held.ino()).or_default().push(held);
        }
        let shared = files.values().flatten().filter(|it| !it.entry.is_private);
        let takers = shared.map(|it| it.entry.process).collect();
        Arc::new(LostLocks { device, files, since, takers, openers: Mutex::new(openers) })
    }

    pub fn all(&self) -> impl Iterator<Item = &Held> {
        self.files.values().flatten()
    }

    /// The processes that hold all of `lost` by one of these, if these stand.
    pub fn successors(&self, lost: &Held) -> impl Iterator<Item = u32> {
        let all = self.files.get(&lost.ino()).into_iter().flatten();
        let alike = all.filter(|it| it.entry.is_whole && it.entry.kind == lost.entry.kind);
        alike.filter(|it| it.ranges.cover(&lost.ranges)).map(|it| it.entry.process)
    }

    pub fn has_any(&self, of: Of) -> bool {
        of.covers_any(&self.files)
    }

    /// Those on which the asker may be counting.
    pub fn relied_on(&self, asker: &Asker, of: Of, suspects: Suspects) -> Vec<&Held> {
        if !self.has_any(of) {
            return Vec::new();
        }
        if asker.lineage.is_empty() {
            // Nothing shows that it does not.
            return self.all_of(of).collect();
        }
        let held = self.held_for(asker, of);
        if held.is_empty() { Vec::from_iter(self.suspicion(asker, of, suspects)) } else { held }
    }

    fn all_of(&self, of: Of) -> impl Iterator<Item = &Held> {
        self.all().filter(move |it| of.covers(it.ino()))
    }

    /// Those of the asker's process, and those under which an ancestor has started it. This takes no longer for
    /// there being very many others.
    fn held_for(&self, Asker { lineage, successors }: &Asker, of: Of) -> Vec<&Held> {
        let mut found = Vec::new();
        for (at, process) in lineage.iter().enumerate() {
            let child_started = at.checked_sub(1).map(|child| lineage[child].started);
            let is_concerned = |since| child_started.is_none_or(|started| since <= started);
            if !is_concerned(self.since) {
                continue;
            }
            let open = self.files_of(process.id, process.thread);
            let perhaps: Vec<_> = match &open {
                Some(open) => self.of_files_in(open).filter(|it| of.covers(it.ino())).collect(),
                None => self.all_of(of).filter(|it| it.entry.process == process.id).collect(),
            };
            found.extend(perhaps.into_iter().filter(|held| {
                let is_taker = |process: &Process| process.id == held.entry.process;
                let anew = successors(held);
                // A `flock` belongs to all who share its descriptor. So does the lock of an open file
                // description, which any is taken for unless we saw its call.
                is_concerned(held.entry.since)
                    && !lineage[..=at].iter().any(|it| anew.contains(&it.id))
                    && open
                        .as_ref()
                        .and_then(|it| self.is_in(it, held))
                        .unwrap_or(is_taker(process))
                    && (!held.entry.is_private || lineage.iter().any(is_taker))
            }));
        }
        found
    }

    /// One whose holder may have started the asker's process, or an ancestor of that.
    fn suspicion(&self, asker: &Asker, of: Of, suspects: Suspects) -> Option<&Held> {
        let Asker { lineage, successors } = asker;
        if lineage[0].started < self.since {
            return None;
        }
        let (mut tables, mut renewed) = (Tables::default(), FxHashSet::default());
        self.all_of(of).filter(|it| !it.is_acknowledged()).find(|held| {
            let newer = lineage.iter().take_while(|it| held.entry.since <= it.started).count();
            let links = lineage.windows(2).take(newer).filter(|link| {
                suspects == Suspects::All && held.entry.id.is_some()
                    || link[0].seems_adopted_by(&link[1])
            });
            let adopters = Vec::from_iter(links.map(|link| &link[1]));
            let Some(eldest) = adopters.last().map(|it| Some(it.id)) else { return false };
            let anew = successors(held);
            if lineage[..newer].iter().any(|it| anew.contains(&it.id)) {
                return false;
            }
            loop {
                let known = self.openers.lock().entry(eldest).or_default().clone();
                let is_kin = |holder: &&[Process]| {
                    holder.iter().any(|it| adopters.iter().any(|adopter| adopter.is(it)))
                };
                let holders = held.holders_among(known.get_or_init(|| self.search(eldest)));
                let kin =
                    Vec::from_iter(holders.filter(is_kin).filter(|it| !anew.contains(&it[0].id)));
                // One that has closed the file may have handed it down first.
                if kin.is_empty()
                    || kin.iter().any(|it| self.has(it[0].id, held, &mut tables))
                    || !renewed.insert(eldest)
                {
                    return !kin.is_empty();
                }
                self.openers.lock().remove(&eldest);
            }
        })
    }

    /// Looks at the descriptors of a process and its descendants, or of all, unless each lock is its taker's own.
    fn search(&self, eldest: Option<u32>) -> Openers {
        let (mut openers, mut seen) = (Openers::default(), FxHashSet::default());
        // The second pass finds the child of one that forked and ended during the first.
        let passes = if self.all().all(|it| it.entry.is_private) { 0 } else { 2 };
        let takers = self.all().map(|it| it.entry.process);
        for process in
            takers.chain((0..passes).flat_map(|_| {
                eldest.map_or_else(|| processes::all().collect(), processes::family_of)
            }))
        {
            let open = seen.insert(process).then(|| self.files_of(process, process));
            let Some(open) = open.flatten() else { continue };
            let held = self.of_files_in(&open).filter(|it| self.is_in(&open, it) != Some(false));
            let inos = FxHashSet::from_iter(held.map(Held::ino));
            if inos.is_empty() {
                continue;
            }
            let lineage = Arc::<[Process]>::from(processes::lineage(process));
            // We may have inherited the descriptor from whoever started us, and count on no lock.
            if !lineage.is_empty() && lineage.iter().all(|it| it.id != std::process::id()) {
                inos.into_iter()
                    .for_each(|it| openers.entry(it).or_default().push(lineage.clone()));
            }
        }
        openers
    }

    /// Each that is still open, with the processes that may hold it.
    pub fn with_holders(&self) -> Vec<(&Held, Vec<u32>)> {
        let openers = self.search(None);
        let holders = |held: &Held| Vec::from_iter(held.holders_among(&openers).map(|it| it[0].id));
        let all = self.all().map(|held| (held, holders(held)));
        all.filter(|(_, holders)| !holders.is_empty()).collect()
    }

    pub fn is_any_open(&self) -> bool {
        let is_any_in = |known: &Openers| {
            let mut tables = Tables::default();
            self.all().any(|held| {
                held.holders_among(known).any(|it| self.has(it[0].id, held, &mut tables))
            })
        };
        let known = self.openers.lock().get(&None).cloned();
        if known.is_some_and(|it| it.get().is_some_and(is_any_in)) {
            return true;
        }
        let found = self.search(None);
        let is_any = self.all().any(|it| it.holders_among(&found).next().is_some());
        self.openers.lock().insert(None, Arc::new(found.into()));
        is_any
    }

    fn files_of(&self, process: u32, thread: u32) -> Option<Open> {
        let mapped = self.takers.contains(&process).then(|| mappers::inos(process, self.device));
        let mapped = mapped.into_iter().flatten().collect();
        Some(Open { descriptors: Descriptors::of_process(thread)?, mapped })
    }

    fn of_files_in<'a>(&'a self, open: &Open) -> impl Iterator<Item = &'a Held> {
        let inos = open.descriptors.inos().chain(open.mapped.iter().copied());
        inos.filter_map(|ino| self.files.get(&ino)).flatten()
    }

    /// `None` if we may not look.
    fn is_in(&self, open: &Open, held: &Held) -> Option<bool> {
        match open.mapped.contains(&held.ino()) && !held.entry.is_private {
            true => Some(true),
            false => open.descriptors.has(self.device, held.entry.node),
        }
    }

    /// Whether the process may have the lock's file open.
    fn has(&self, process: u32, held: &Held, tables: &mut Tables) -> bool {
        match tables.entry(process).or_insert_with(|| self.files_of(process, process)) {
            Some(open) => self.is_in(open, held) != Some(false),
            None => !processes::has_ended(process),
        }
    }
}

impl From<Entry> for Held {
    fn from(entry: Entry) -> Held {
        Held::new(entry.bytes.into(), entry)
    }
}

impl Held {
    pub fn new(ranges: Spans, entry: Entry) -> Held {
        Held { is_acknowledged: entry.is_acknowledged.into(), entry, ranges }
    }

    pub fn ino(&self) -> u64 {
        self.entry.node.ino().0
    }

    pub fn is_acknowledged(&self) -> bool {
        self.is_acknowledged.load(Relaxed)
    }

    pub fn acknowledge(&self) {
        self.is_acknowledged.store(true, Relaxed);
    }

    fn holders_among<'a>(&self, openers: &'a Openers) -> impl Iterator<Item = &'a [Process]> {
        let all = openers.get(&self.ino()).into_iter().flatten().map(|it| &**it);
        all.filter(|it| !self.entry.is_private || it[0].id == self.entry.process)
    }
}
