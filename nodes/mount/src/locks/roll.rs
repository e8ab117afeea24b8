//! Some locks of one mount, and the processes that hold them.
//!
//! A process's own lock is held by the process that took it, while that has the file open. The lock of a description
//! may be held by every process that has the file open by the node on which it was taken, and likewise for writing or
//! not. Only a comparison with the descriptor that [took it](super::taking) clears such a process. One that is in doubt
//! is stopped as a holder is, but never killed.

use std::sync::{Arc, Once, OnceLock, Weak};
use std::time::Duration;

use baton_fuse::{Descriptor, Device, Generation, NodeId};
use baton_protocol::Id;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::register::Entry;
use super::spans::Spans;
use crate::caller::mappers;
use crate::caller::processes::{self, Descriptors, Moment};

/// A search that still finds new processes after so many passes is given up.
const PASSES_MAX: usize = 64;
const UNLOCKED_MAX: usize = 1 << 12;
/// After this, the doubt that a search of containers was to settle stays.
const WAIT_FOR_CONTAINERS: Duration = Duration::from_secs(5);

pub struct Roll {
    device: Device,
    /// Those that [stop everybody](Entry::stops_everybody) come first.
    entries: Vec<Entry>,
    /// Places in `entries` by inode number, which is all that a descriptor shows at little cost.
    by_ino: FxHashMap<u64, Vec<usize>>,
    /// The processes that took any, and those from which they had the descriptor.
    takers: FxHashSet<u32>,
    /// For each lock, the processes that are worth a look before a search of all: at first its takers. It is empty once
    /// a search has shown that there is no holder, since only a holder can hand a lock on.
    likely: Mutex<Vec<Vec<u32>>>,
    /// The processes that are worth a [thorough](Depth::Thorough) look.
    suspects: Mutex<FxHashSet<u32>>,
    /// For each lock, the descriptors that have been compared with its own. They outlast that.
    compared: Mutex<Vec<Vec<Compared>>>,
    survey: Once,
    /// When the first lock of a description was taken. Any process may have got that since.
    shared_since: Option<Moment>,
    /// Children, with their parents and starts, that are known to have been started under none of these locks.
    unlocked: Mutex<FxHashSet<(u32, u32, Option<Moment>)>>,
    /// That of their mount's file handles, once it has ended.
    remains: OnceLock<Generation>,
    /// For the thread that searches containers. It is taken while that runs.
    for_a_searcher: Mutex<Option<Weak<Roll>>>,
}

/// The locks that processes hold, as far as they have been looked at.
pub type Looks = FxHashMap<u32, FxHashSet<usize>>;

#[derive(Clone, Copy)]
struct Compared {
    descriptor: Descriptor,
    /// Its process had started by then, unlike the next with its number.
    at: Moment,
    has_the_lock: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Depth {
    /// One table of descriptors.
    Quick,
    /// Those of all threads, and the mappings, which keep a description too. This can wait for a page.
    Thorough,
}

struct Search {
    /// Each lock's holders.
    found: Vec<Vec<u32>>,
    has_seen_all: bool,
    signs: Signs,
}

/// What tells whether a description may be where `/proc` does not show it.
#[derive(Default)]
struct Signs {
    /// Some socket or ring keeps a descriptor, and Linux does not say of what.
    has_any_in_flight: bool,
    /// The locked files that somebody has been seen to use, with the lock or without.
    in_sight: FxHashSet<NodeId>,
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
        let witnesses = |Entry { taking, .. }: &Entry| {
            let at = taking.at;
            let all = taking.witnesses();
            all.map(|descriptor| Compared { descriptor, at, has_the_lock: true }).collect()
        };
        let suspects = entries.iter().filter(|it| !it.is_private).map(|it| it.process).collect();
        Arc::new_cyclic(|this| Roll {
            device,
            by_ino,
            takers: entries.iter().flat_map(Entry::takers).collect(),
            likely: Mutex::new(entries.iter().map(|it| it.takers().collect()).collect()),
            suspects: Mutex::new(suspects),
            compared: Mutex::new(entries.iter().map(witnesses).collect()),
            survey: Once::new(),
            shared_since: entries
                .iter()
                .filter(|it| !it.is_private)
                .map(|it| it.taking.since)
                .min(),
            unlocked: Mutex::default(),
            remains: OnceLock::new(),
            for_a_searcher: Mutex::new(Some(this.clone())),
            entries,
        })
    }

    pub fn note_end_of_mount(&self, file_system: u64) {
        self.remains.get_or_init(|| Generation::new(file_system, Id::ROOT));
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
        let all = self.places(lost.ino()).map(|at| &self.entries[at]);
        all.filter(|it| it.bytes.is_whole && lost.may_be_a(it.kind))
            .filter(|it| Spans::from(it.bytes).cover(&lost.bytes.into()))
            .map(|it| it.process)
    }

    fn places(&self, ino: u64) -> impl Iterator<Item = usize> {
        self.by_ino.get(&ino).into_iter().flatten().copied()
    }

    /// The locks that this process may count on, each with its holder: its own, and those that an ancestor had
    /// when it started the next in line.
    pub fn counted_on_by(&self, process: u32, thread: u32) -> Vec<(&Entry, u32)> {
        let own = self.held_by(process, thread).into_iter();
        let mut all = Vec::from_iter(own.map(|at| (&self.entries[at], process)));
        let mut child = process;
        while let Some(parent) = processes::parent_of(child) {
            all.extend(self.started_under(child, parent));
            child = parent;
        }
        all
    }

    /// An orphan may be of any taker in its process group.
    fn started_under(&self, child: u32, parent: u32) -> Vec<(&Entry, u32)> {
        let started = processes::start_of(child);
        let is_older = |since| started.is_none_or(|started| since <= started);
        if self.unlocked.lock().contains(&(child, parent, started)) {
            return Vec::new();
        }
        let may_hold =
            |it: &u32| self.takers.contains(it) || self.shared_since.is_some_and(is_older);
        let mut elders = Vec::from_iter(Some(parent).filter(may_hold));
        if processes::is_adopted(child, parent)
            && let group @ Some(_) = processes::group_of(child)
        {
            elders.extend(self.takers.iter().filter(|it| processes::group_of(**it) == group));
        }
        let held = |elder| {
            self.held_by(elder, elder).into_iter().map(move |at| (&self.entries[at], elder))
        };
        let all = Vec::from_iter(
            elders.into_iter().flat_map(held).filter(|it| is_older(it.0.taking.since)),
        );
        if all.is_empty() && !self.takers.contains(&parent) {
            let unlocked = &mut *self.unlocked.lock();
            if unlocked.len() == UNLOCKED_MAX {
                unlocked.clear();
            }
            unlocked.insert((child, parent, started));
        }
        all
    }

    /// The places of the locks that this process may hold. It takes no longer for there being very many others.
    fn held_by(&self, process: u32, thread: u32) -> FxHashSet<usize> {
        let is_suspect = self.suspects.lock().contains(&process);
        let depth = if is_suspect { Depth::Thorough } else { Depth::Quick };
        self.look_at(process, thread, depth, &mut Signs::default())
    }

    fn look_at(
        &self,
        process: u32,
        thread: u32,
        depth: Depth,
        signs: &mut Signs,
    ) -> FxHashSet<usize> {
        let is_taker = |at: &usize| self.entries[*at].process == process;
        let Some(first) = Descriptors::of_process(thread) else {
            let may_hold = !processes::has_ended(process);
            return (0..self.entries.len()).filter(|at| may_hold && is_taker(at)).collect();
        };
        let (mut held, mut tables) = (FxHashSet::default(), vec![first]);
        if depth == Depth::Thorough {
            tables.extend(tables[0].others_of(process));
            for (ino, node, is_writable) in mappers::files(process, self.device) {
                signs.in_sight.extend(node.filter(|_| self.by_ino.contains_key(&ino)));
                held.extend(self.places(ino).filter(|at| {
                    let entry = &self.entries[*at];
                    !entry.is_private
                        && node.is_none_or(|it| it == entry.node)
                        && entry.is_writable.zip(is_writable).is_none_or(|it| it.0 == it.1)
                }));
            }
        }
        for table in &tables {
            let nodes =
                table.all_inos().flat_map(|ino| self.places(ino)).map(|at| self.entries[at].node);
            signs.in_sight.extend(nodes.filter(|it| table.uses(self.device, *it)));
            signs.has_any_in_flight |= table.has_any_in_flight && depth == Depth::Thorough;
            held.extend(table.inos().flat_map(|ino| self.places(ino)).filter(|at| {
                let Entry { is_private, node, is_writable, .. } = self.entries[*at];
                let may_have_it = |it: Descriptor| self.has_the_lock(*at, it) != Some(false);
                let open = || table.of_node(self.device, node, is_writable);
                (!is_private || is_taker(at))
                    && open().is_none_or(|all| all.into_iter().any(may_have_it))
            }));
        }
        held
    }

    /// Whether a descriptor of the lock's node is of the description that has the lock, if a comparison tells.
    fn has_the_lock(&self, at: usize, descriptor: Descriptor) -> Option<bool> {
        let (known, now) = (self.compared.lock()[at].clone(), Moment::now());
        let has_the_lock = known.iter().find_map(|other| {
            let is_the_same = descriptor.is_the_same_as(other.descriptor)?;
            // Its process may have ended, or have opened something else under its number.
            let is_as_it_was = || {
                processes::start_of(other.descriptor.thread).is_some_and(|it| it <= other.at)
                    && processes::leads_to(other.descriptor, self.device, self.entries[at].node)
            };
            ((is_the_same || other.has_the_lock) && is_as_it_was())
                .then_some(is_the_same && other.has_the_lock)
        })?;
        let known = &mut self.compared.lock()[at];
        if known.iter().all(|it| it.descriptor != descriptor) {
            known.retain(|it| !processes::has_ended(it.descriptor.thread));
            known.push(Compared { descriptor, at: now, has_the_lock });
        }
        Some(has_the_lock)
    }

    /// Whether one of its [holders](Roll::holders) is known to be one. One user's lock condemns nobody else's process,
    /// even if it was taken through a descriptor that came from that.
    pub fn is_proven(&self, at: usize, process: u32) -> bool {
        let entry @ Entry { node, is_writable, taking, .. } = &self.entries[at];
        let has_the_lock = || {
            let open =
                Descriptors::of_process(process)?.of_node(self.device, *node, *is_writable)?;
            Some(open.into_iter().any(|it| self.has_the_lock(at, it) == Some(true)))
        };
        let is_theirs = || taking.user == 0 || processes::runs_as(process, taking.user);
        entry.id.is_some()
            && (entry.process == process
                || is_theirs() && (taking.is_alone || has_the_lock() == Some(true)))
    }

    /// Tells the holders of locks from those who only have their files open, while the takers still show which is which.
    pub fn survey(&self) {
        let is_due = |it: &Entry| !it.taking.is_alone && it.taking.witnesses().next().is_some();
        self.survey.call_once(|| {
            if self.stopping_everybody().iter().any(is_due) {
                let found = self.search(|_| Depth::Quick).found;
                let likely = &mut *self.likely.lock();
                likely
                    .iter_mut()
                    .zip(found)
                    .filter(|it| !it.1.is_empty())
                    .for_each(|it| *it.0 = it.1);
            }
        });
    }

    /// Those of the lock in this place, though perhaps not all of them. `None` if it is sure to have none.
    pub fn holders(&self, at: usize, looks: &mut Looks) -> Option<Vec<u32>> {
        self.survey();
        let likely = &mut *self.likely.lock();
        let mut holders = likely[at].clone();
        holders
            .retain(|it| looks.entry(*it).or_insert_with(|| self.held_by(*it, *it)).contains(&at));
        if holders.is_empty() && !likely[at].is_empty() {
            let hidden_from = |Search { found, signs, .. }: &Search| {
                let is_unfound = |at: &usize| found[*at].is_empty() && !likely[*at].is_empty();
                self.may_be_hidden((0..found.len()).filter(is_unfound), signs)
            };
            // Any stranger in a container that is frozen could hold a thorough look up.
            let is_close = |it| self.takers.contains(&it) || !processes::is_contained(it);
            let mut search =
                self.search(|it| if is_close(it) { Depth::Thorough } else { Depth::Quick });
            let mut hidden = hidden_from(&search);
            if hidden.iter().any(|at| !search.signs.in_sight.contains(&self.entries[*at].node))
                && let Some(wider) = self.search_containers_too()
            {
                (hidden, search) = (hidden_from(&wider), wider);
            }
            let Search { found, has_seen_all, .. } = search;
            holders = found[at].clone();
            self.suspects.lock().extend(found.iter().flatten());
            for (at, (likely, found)) in likely.iter_mut().zip(found).enumerate() {
                if !found.is_empty() || has_seen_all && !hidden.contains(&at) {
                    *likely = found;
                }
            }
        }
        Some(holders).filter(|_| !likely[at].is_empty())
    }

    /// Which of these locks, of which no holder has been found, may still have a description. Linux tells
    /// whether a dead mount's file is in use at all. If it is, and we have seen nobody use it, somebody is hidden.
    fn may_be_hidden(
        &self,
        places: impl Iterator<Item = usize>,
        signs: &Signs,
    ) -> FxHashSet<usize> {
        let places = Vec::from_iter(places.filter(|at| !self.entries[*at].is_private));
        let nodes = Vec::from_iter(places.iter().map(|at| self.entries[*at].node));
        let remains = self.remains.get().filter(|_| !nodes.is_empty());
        let in_use = remains.and_then(|it| baton_fuse::are_in_use(self.device, *it, &nodes).ok());
        let may_be_hidden = |number: usize| match in_use.as_ref().map(|it| it[number]) {
            Some(false) => false,
            Some(true) if !signs.in_sight.contains(&nodes[number]) => true,
            _ => signs.has_any_in_flight,
        };
        (0..places.len()).filter(|it| may_be_hidden(*it)).map(|it| places[it]).collect()
    }

    /// For a file whose user has not been seen. `None` if it is held up, or the last such search still is.
    fn search_containers_too(&self) -> Option<Search> {
        let roll = self.for_a_searcher.lock().take()?.upgrade()?;
        let (done, outcome) = std::sync::mpsc::channel();
        let thread = std::thread::Builder::new().name("lock-holders".into());
        let this = Arc::downgrade(&roll);
        let searcher = thread.spawn(move || {
            let search = roll.search(|_| Depth::Thorough);
            *roll.for_a_searcher.lock() = Some(Arc::downgrade(&roll));
            _ = done.send(search);
        });
        if searcher.is_err() {
            *self.for_a_searcher.lock() = Some(this);
        }
        outcome.recv_timeout(WAIT_FOR_CONTAINERS).ok()
    }

    /// A holder may fork and end while we look. So the search has seen all only with a pass that finds no new process.
    /// On a crowded machine it takes seconds.
    fn search(&self, depth_for: impl Fn(u32) -> Depth) -> Search {
        // We may have inherited a descriptor from whoever started us, and count on no lock.
        let mut seen = processes::with_descendants(vec![std::process::id()]);
        let (mut found, mut signs) = (vec![Vec::new(); self.entries.len()], Signs::default());
        let has_seen_all = (0..PASSES_MAX).any(|_| {
            let mut new = match self.entries.iter().all(|it| it.is_private) {
                true => Vec::from_iter(self.takers.iter().copied()),
                false => processes::all().collect(),
            };
            new.retain(|it| seen.insert(*it));
            for process in &new {
                let held = self.look_at(*process, *process, depth_for(*process), &mut signs);
                held.into_iter().for_each(|at| found[at].push(*process));
            }
            new.is_empty()
        });
        Search { found, has_seen_all, signs }
    }
}
