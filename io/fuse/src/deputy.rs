//! A tiny process that shuts the [read gate](crate::ReadGate) and drops pages in time if this one stands still.
//!
//! Mappings, `sendfile` and their like use cached pages and consult no timeout. So we keep a table, in memory
//! that the **deputy** shares, of when the gate must be shut and each file's pages are due to go. While we
//! give signs of life it leaves the pages, since we drop them ourselves.
//!
//! A drop stops at a page that is dirty or is being fetched, until we answer. That loses nothing. But
//! each drop needs a task of its own, and one that is slow is begun again in parts, to go around that page.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, Signal, WaitOptions, getppid};
use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::read_gate::{self, Group};
use crate::side_process::{self, Alarm, Writers};
use crate::{ALL_PAGES, Kernel, NodeId, page_size, sys};

/// Signs of life must come more often than this.
const SILENCE: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(25);
const BUSY_LOOK_EVERY: Duration = Duration::from_millis(1);
/// A drop that has taken this long is begun again in so many parts.
const SLOW: Duration = Duration::from_millis(8);
const PARTS: u64 = 4;
/// Parts get only half of the tasks for drops, so that they hold no other file up.
const TASKS_MAX: usize = 256;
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
    shut_at: &'static AtomicU64,
}

impl Table {
    pub(crate) fn new() -> io::Result<Table> {
        let (head, rest) = sys::shared_words(3 + 3 * FILES_MAX)?.split_at(3);
        head[2].store(NEVER, SeqCst);
        Ok(Table {
            last_sign: &head[0],
            used: &head[1],
            shut_at: &head[2],
            entries: rest.as_chunks().0,
        })
    }

    fn in_use(self) -> &'static [Entry] {
        &self.entries[..self.used.load(SeqCst) as usize]
    }

    /// All files that have a post, and some that have had one.
    pub(crate) fn files(self) -> impl Iterator<Item = NodeId> {
        self.in_use().iter().map(|[node, ..]| NodeId(node.load(SeqCst)))
    }
}

pub struct Deputy {
    table: Table,
    free: Vec<usize>,
}

/// A file's place in the table.
#[derive(Clone, Copy)]
pub struct Post(usize);

/// In nanoseconds since the machine's start.
fn now() -> u64 {
    let now = clock_gettime(ClockId::Boottime);
    now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64
}

impl Deputy {
    pub(crate) fn of(table: Table) -> Deputy {
        Deputy { table, free: Vec::new() }
    }

    /// Something else must abort the connection if we die, since the deputy's tasks may be waiting for us.
    pub(crate) fn start(kernel: &Kernel, gate: Group, table: Table) -> io::Result<()> {
        let mut duty = Duty {
            table,
            writers: Writers::new(TASKS_MAX),
            tasks: [const { None }; TASKS_MAX],
            parts: VecDeque::with_capacity(PARTS_MAX),
        };
        let descriptors = [sys::clone_connection(&kernel.device)?, gate.descriptor];
        side_process::keep_running((c"fuse-deputy", Signal::KILL), descriptors, move |mount, it| {
            if getppid() == Some(mount) {
                duty.serve(it)
            }
        })
    }

    pub fn give_sign_of_life(&self) {
        self.table.last_sign.store(now(), SeqCst);
    }

    /// In nanoseconds since the machine's start. From then on the deputy keeps shutting the gate.
    pub fn shut_gate_at(&self, time: Option<u64>) {
        self.table.shut_at.store(time.unwrap_or(NEVER), SeqCst);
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

struct Task {
    id: Pid,
    /// Until it has been divided.
    stretch: Option<Stretch>,
    began: u64,
}

/// The deputy's own state. It is a fork of many threads, so it may neither allocate nor lock.
struct Duty {
    table: Table,
    writers: Writers,
    tasks: [Option<Task>; TASKS_MAX],
    parts: VecDeque<Stretch>,
}

impl Duty {
    /// Returns once the connection has ended.
    fn serve(&mut self, [connection, gate]: [BorrowedFd; 2]) {
        let (mut pause, alarm) = (LOOK_EVERY, Alarm::new());
        loop {
            // Whoever stops the mount may stop its children too.
            alarm.set(2 * LOOK_EVERY);
            let time = Timespec { tv_sec: 0, tv_nsec: pause.as_nanos() as _ };
            if poll(&mut [PollFd::new(&connection, PollFlags::empty())], Some(&time)) == Ok(1) {
                return read_gate::shut(gate);
            }
            if self.table.shut_at.load(SeqCst) <= now() {
                read_gate::shut(gate);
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
        let now = now();
        for [node, size, due] in self.table.in_use() {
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
        while self.tasks.iter().flatten().count() < TASKS_MAX / 2
            && let Some(part) = self.parts.pop_front()
        {
            self.start(connection, part);
        }
    }

    fn start(&mut self, connection: BorrowedFd, stretch: Stretch) -> bool {
        let Some(at) = self.tasks.iter().position(Option::is_none) else { return false };
        let notice = Kernel::notice_of_pages(stretch.node, &stretch.bytes);
        let id = self.writers.start(at, connection, notice);
        self.tasks[at] = id.map(|id| Task { id, stretch: Some(stretch), began: now() });
        id.is_some()
    }
}
