//! A tiny process that drops the kernel's pages in time if this one stands still.
//!
//! Mappings, `sendfile` and their like use cached pages and consult no timeout. So we keep a table,
//! in memory that the **deputy** shares, of when each file's pages are due to go. While we give signs
//! of life it does nothing, since we drop them ourselves.
//!
//! A drop stops at a page that is dirty or is being fetched, until we answer. That loses nothing. But
//! each drop needs a task of its own, and one that is slow is begun again in parts, to go around that page.
//!
//! It also raises sizes, as far as we have [offered](Offers) that.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, WaitOptions};
use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::offers::Offer;
use crate::sys::{self, Writers};
use crate::{ALL_PAGES, Kernel, NodeId, Offers, page_size};

/// Signs of life must come more often than this.
const SILENCE: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(25);
const BUSY_LOOK_EVERY: Duration = Duration::from_millis(1);
/// A drop that has taken this long is begun again in so many parts.
const SLOW: Duration = Duration::from_millis(8);
const PARTS: u64 = 4;
/// Parts get only half of the tasks for drops, so that they hold no other file up.
const TASKS_MAX: usize = 256 + RAISINGS_MAX;
/// Sizes get so many, and wait until all drops that are due have begun. Files whose pages are not
/// yet due get half of them, since those may be dirty.
const RAISINGS_MAX: usize = 64;
const PARTS_MAX: usize = 4096;
/// Only the entries that have been used take memory.
const FILES_MAX: usize = 1 << 20;
const NEVER: u64 = u64::MAX;

/// A file's node and size, and when its pages are due.
type Entry = [AtomicU64; 3];

#[derive(Clone, Copy)]
pub(crate) struct Table {
    last_sign: &'static AtomicU64,
    used: &'static AtomicU64,
    entries: &'static [Entry],
    offers: Offers,
}

impl Table {
    pub(crate) fn new() -> io::Result<Table> {
        let (head, rest) = sys::shared_words(4 + 6 * FILES_MAX)?.split_at(4);
        let ((entries, offers), used) = (rest.as_chunks().0.split_at(FILES_MAX), &head[1]);
        let offers = Offers { decisions: &head[2], has_news: &head[3], used, offers };
        Ok(Table { last_sign: &head[0], used, entries, offers })
    }

    /// All files that have a post, and some that have had one, each with the size that is offered for it.
    pub(crate) fn files(self) -> impl Iterator<Item = (NodeId, Option<u64>)> {
        let posts = self.entries.iter().zip(self.offers.in_use());
        posts.map(|([node, ..], offer)| (NodeId(node.load(SeqCst)), Offers::size(offer)))
    }
}

pub struct Deputy {
    table: Table,
    free: Vec<usize>,
}

/// A file's place in the table.
#[derive(Clone, Copy)]
pub struct Post(pub(crate) usize);

/// In nanoseconds since the machine's start.
fn now() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

impl Deputy {
    /// Something else must abort the connection if we die, since the deputy's tasks may be waiting for us.
    pub(crate) fn start(kernel: &Kernel, table: Table) -> io::Result<Deputy> {
        let mut duty = Duty {
            table,
            writers: Writers::new(TASKS_MAX),
            tasks: [const { None }; TASKS_MAX],
            parts: VecDeque::with_capacity(PARTS_MAX),
            decisions: (0, 0),
        };
        let connection = sys::clone_connection(&kernel.device)?;
        sys::while_we_live(connection, move |connection| duty.serve(connection))?;
        Ok(Deputy { table, free: Vec::new() })
    }

    pub fn give_sign_of_life(&self) {
        self.table.last_sign.store(now(), SeqCst);
    }

    pub fn offers(&self) -> Offers {
        self.table.offers
    }

    /// `None` if the table is full.
    pub fn post(&mut self, node: NodeId) -> Option<Post> {
        let used = self.table.used.load(SeqCst) as usize;
        let at = self.free.pop().or((used < FILES_MAX).then_some(used))?;
        let [its_node, _, due] = &self.table.entries[at];
        due.store(NEVER, SeqCst);
        its_node.store(node.0, SeqCst);
        self.table.used.store(used.max(at + 1) as u64, SeqCst);
        Some(Post(at))
    }

    /// `due` is in nanoseconds since the machine's start. The size only guides the parts.
    pub fn plan(&self, post: &Post, due_and_size: Option<(u64, u64)>) {
        let (due, size) = due_and_size.unwrap_or((NEVER, 0));
        let [_, its_size, its_due] = &self.table.entries[post.0];
        its_size.store(size, SeqCst);
        its_due.store(due, SeqCst);
    }

    /// Its offer must have been withdrawn.
    pub fn relieve(&mut self, post: Post) {
        self.plan(&post, None);
        self.free.push(post.0);
    }
}

struct Stretch {
    node: NodeId,
    bytes: Range<u64>,
    size: u64,
}

impl Stretch {
    /// None if it is a single page.
    fn parts(&self) -> impl Iterator<Item = Stretch> {
        let (Range { start, end }, page) = (self.bytes.clone(), page_size() as u64);
        let pages = end.min(self.size).saturating_sub(start).div_ceil(page);
        let (step, last) = (pages.div_ceil(PARTS).max(1), pages.saturating_sub(1));
        (0..pages).step_by(step as usize).filter(move |_| pages > 1).map(move |first| {
            let end = if first + step > last { end } else { start + (first + step) * page };
            Stretch { bytes: start + first * page..end, ..*self }
        })
    }
}

#[derive(Clone, Copy)]
enum Work {
    Drop([u8; 40]),
    Raise(Offers, &'static Offer),
}

impl Work {
    fn run(self, connection: BorrowedFd) {
        match self {
            Work::Drop(notice) => _ = rustix::io::write(connection, &notice),
            Work::Raise(offers, offer) => offers.take(offer, connection),
        }
    }
}

struct Task {
    id: Pid,
    raises: bool,
    /// Until it has been divided.
    stretch: Option<Stretch>,
    began: u64,
}

/// The deputy's own state. It is a fork of many threads, so it may neither allocate nor lock.
struct Duty {
    table: Table,
    writers: Writers<Work>,
    tasks: [Option<Task>; TASKS_MAX],
    parts: VecDeque<Stretch>,
    /// How many decisions the mount has made, and since when we have seen that number.
    decisions: (u64, u64),
}

impl Duty {
    /// Returns once the connection has ended.
    fn serve(&mut self, connection: BorrowedFd) {
        let mut pause = LOOK_EVERY;
        loop {
            let time = Timespec { tv_sec: 0, tv_nsec: pause.as_nanos() as _ };
            if poll(&mut [PollFd::new(&connection, PollFlags::empty())], Some(&time)) == Ok(1) {
                return;
            }
            self.look_at_tasks();
            if self.table.last_sign.load(SeqCst) + SILENCE.as_nanos() as u64 > now() {
                self.parts.clear();
            } else {
                self.start_tasks(connection);
            }
            let young_since = now().saturating_sub(SLOW.as_nanos() as u64);
            let is_young = |task: &Task| task.stretch.is_some() || task.began > young_since;
            let is_busy = self.tasks.iter().flatten().any(is_young);
            pause = if is_busy { BUSY_LOOK_EVERY } else { LOOK_EVERY };
        }
    }

    fn look_at_tasks(&mut self) {
        while let Ok(Some((ended, _))) = rustix::process::wait(WaitOptions::NOHANG) {
            self.tasks.iter_mut().for_each(|task| _ = task.take_if(|task| task.id == ended));
        }
        let slow_before = now().saturating_sub(SLOW.as_nanos() as u64);
        for task in self.tasks.iter_mut().flatten().filter(|task| task.began < slow_before) {
            if let Some(stretch) = task.stretch.take() {
                self.parts.extend(stretch.parts().take(PARTS_MAX - self.parts.len()));
            }
        }
    }

    fn start_tasks(&mut self, connection: BorrowedFd) {
        let (now, used) = (now(), self.table.used.load(SeqCst) as usize);
        for [node, size, due] in &self.table.entries[..used] {
            let was_due = due.load(SeqCst);
            if was_due <= now {
                let (node, size) = (NodeId(node.load(SeqCst)), size.load(SeqCst));
                if !self.start(connection, Stretch { node, bytes: ALL_PAGES, size }) {
                    return;
                }
                // No page comes back before the next plan.
                _ = due.compare_exchange(was_due, NEVER, SeqCst, SeqCst);
            }
        }
        let mut raisings = self.tasks.iter().flatten().filter(|task| task.raises).count();
        while self.tasks.iter().flatten().count() - raisings < (TASKS_MAX - RAISINGS_MAX) / 2
            && let Some(part) = self.parts.pop_front()
        {
            self.start(connection, part);
        }
        // A mount that is only slow would void each try, and each try its answers.
        let (offers, decisions) = (self.table.offers, self.table.offers.decisions.load(SeqCst));
        if decisions != self.decisions.0 {
            self.decisions = (decisions, now);
        }
        if now - self.decisions.1 < SILENCE.as_nanos() as u64 {
            return;
        }
        for (offer, [_, _, pages_due]) in offers.in_use().iter().zip(self.table.entries) {
            let is_early = (now + 1..NEVER).contains(&pages_due.load(SeqCst));
            let tasks_max = if is_early { RAISINGS_MAX / 2 } else { RAISINGS_MAX };
            if raisings < tasks_max && Offers::begin(offer, now) {
                if !self.start_work(connection, Work::Raise(offers, offer), None) {
                    return Offers::put_back(offer);
                }
                raisings += 1;
            }
        }
    }

    fn start(&mut self, connection: BorrowedFd, stretch: Stretch) -> bool {
        let notice = Kernel::notice_of_pages(stretch.node, &stretch.bytes);
        self.start_work(connection, Work::Drop(notice), Some(stretch))
    }

    fn start_work(&mut self, connection: BorrowedFd, work: Work, stretch: Option<Stretch>) -> bool {
        let Some(at) = self.tasks.iter().position(Option::is_none) else { return false };
        let (id, raises) =
            (self.writers.start(at, connection, (Work::run, work)), stretch.is_none());
        self.tasks[at] = id.map(|id| Task { id, raises, stretch, began: now() });
        id.is_some()
    }
}
