//! A tiny process that shuts the [read gate](crate::ReadGate) and drops pages, attributes and ACLs in time if this one stands still.
//!
//! Mappings, `sendfile` and their like use cached pages and consult no timeout. So we keep a table, in memory
//! that the **deputy** shares, of when the gate must be shut and each file's pages are due to go. While we
//! give signs of life it drops only those that we have found to be due, since its table may be behind.

use std::io;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use rustix::process::{Pid, Signal, getppid, kill_process};
use rustix::thread::futex;
use rustix::time::{ClockId, Timespec, clock_gettime};

use crate::drops::{Cached, Drops};
use crate::kernel::has_ended;
use crate::read_gate::{self, Groups};
use crate::side_process::{self, Alarm};
use crate::timeouts::Dues;
use crate::{Custody, Kernel, NodeId, sys, wire};

/// Signs of life must come more often than this.
const SILENCE: Duration = Duration::from_millis(100);
const LOOK_EVERY: Duration = Duration::from_millis(25);
const BUSY_LOOK_EVERY: Duration = Duration::from_millis(1);
/// Its alarm can be set for less than a second.
const REST_MAX: Duration = Duration::from_millis(900);
/// Only the entries that have been used take memory.
const FILES_MAX: usize = 1 << 20;
const NEVER: u64 = u64::MAX;

/// A file's node, when its pages are due, and its [`Cached`].
type Entry = [AtomicU64; 5];

fn file_of([node, _, size, bytes, is_urgent]: &Entry) -> (NodeId, Cached) {
    let [node, size, bytes, is_urgent] = [node, size, bytes, is_urgent].map(|it| it.load(SeqCst));
    (NodeId(node), Cached { size, bytes, is_urgent: is_urgent != 0 })
}

#[derive(Clone, Copy)]
pub(crate) struct Table {
    last_sign: &'static AtomicU64,
    used: &'static AtomicU64,
    entries: &'static [Entry],
    shut_at: &'static AtomicU64,
    /// For how many milliseconds the deputy may sleep, since nothing is planned. It is woken when that ends.
    rest: &'static AtomicU32,
    pub dues: Dues,
    /// Its process id, while it waits for the mount to end.
    pub watchdog: &'static AtomicU32,
    pub custody: Custody,
}

impl Table {
    pub(crate) fn new(custody: Custody) -> io::Result<Table> {
        let (head, rest) = sys::shared_words::<AtomicU64>(3 + 5 * FILES_MAX)?.split_at(3);
        head[2].store(NEVER, SeqCst);
        Ok(Table {
            last_sign: &head[0],
            used: &head[1],
            shut_at: &head[2],
            rest: &sys::shared_words(1)?[0],
            entries: rest.as_chunks().0,
            dues: Dues::new()?,
            custody,
            watchdog: &sys::shared_words(1)?[0],
        })
    }

    fn end_rest(self) {
        if self.rest.swap(0, SeqCst) > 0 {
            _ = futex::wake(self.rest, futex::Flags::empty(), 1);
        }
    }

    fn in_use(self) -> &'static [Entry] {
        &self.entries[..self.used.load(SeqCst) as usize]
    }

    /// Some file may have been refused a post.
    pub(crate) fn is_full(self) -> bool {
        self.in_use().len() == FILES_MAX
    }

    /// All files that have a post, and some that have had one. The urgent ones come first.
    pub(crate) fn files(self) -> impl Iterator<Item = (NodeId, Cached)> {
        let files = self.in_use().iter().map(file_of);
        files.clone().filter(|it| it.1.is_urgent).chain(files.filter(|it| !it.1.is_urgent))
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

/// Notices are sent so early, since one that came after its timeout had run out would void the next timeout.
fn next_look() -> u64 {
    now() + LOOK_EVERY.as_nanos() as u64
}

impl Deputy {
    /// The pages are due whether or not we give signs of life.
    pub const AT_ONCE: u64 = 0;

    pub(crate) fn of(table: Table) -> Deputy {
        Deputy { table, free: Vec::new() }
    }

    /// Something else must abort the connection if we die, since the deputy's tasks may be waiting for us.
    pub(crate) fn start(kernel: &Kernel, gates: Groups, table: Table) -> io::Result<()> {
        let mut drops = Drops::new();
        let [first, second, _] = gates.descriptors;
        let descriptors = [sys::clone_connection(&kernel.device)?, first, second];
        side_process::keep_running((c"fuse-deputy", Signal::KILL), descriptors, move |mount, it| {
            if getppid() == Some(mount) {
                serve(table, &mut drops, it)
            }
        })
    }

    pub fn give_sign_of_life(&self) {
        self.table.last_sign.store(now(), SeqCst);
    }

    /// In nanoseconds since the machine's start. From then on the deputy keeps shutting the gate.
    pub fn shut_gate_at(&self, time: Option<u64>) {
        self.table.shut_at.store(time.unwrap_or(NEVER), SeqCst);
        self.table.end_rest();
    }

    /// It need look only so often, until the next [`Deputy::shut_gate_at`].
    pub fn rest(&self, look_every: Duration) {
        self.table.rest.store(look_every.min(REST_MAX).as_millis() as u32, SeqCst);
    }

    /// `None` if the table is full.
    pub fn post(&mut self, node: NodeId) -> Option<Post> {
        let used = self.table.used.load(SeqCst) as usize;
        let at = self.free.pop().or((used < FILES_MAX).then_some(used))?;
        let [its_node, due, ..] = &self.table.entries[at];
        due.store(NEVER, SeqCst);
        its_node.store(node.0, SeqCst);
        self.table.used.store(used.max(at + 1) as u64, SeqCst);
        Some(Post(at))
    }

    /// When the drop must begin if we stand still, in nanoseconds since the machine's start, or [`Deputy::AT_ONCE`].
    pub fn plan(&self, post: &Post, plan: Option<(u64, Cached)>) {
        let [_, its_due, size, bytes, is_urgent] = &self.table.entries[post.0];
        let Some((due, cached)) = plan else { return its_due.store(NEVER, SeqCst) };
        size.store(cached.size, SeqCst);
        bytes.store(cached.bytes, SeqCst);
        is_urgent.store(cached.is_urgent.into(), SeqCst);
        its_due.store(due, SeqCst);
    }

    pub fn relieve(&mut self, post: Post) {
        self.plan(&post, None);
        self.free.push(post.0);
    }
}

/// The way to have the deputy drop attributes and ACLs.
pub struct Timeouts {
    pub(crate) table: Table,
    pub(crate) root: NodeId,
}

impl Timeouts {
    /// For before either is answered. Returns whether the kernel will keep it no longer than `due`, which is in
    /// nanoseconds since the machine's start.
    pub fn set(&mut self, node: NodeId, due: u64) -> bool {
        // The notice of an entry that is due sooner may have been sent already.
        let is_set = next_look() < due
            && self.table.dues.plan(wire::for_kernel(node, self.root), due, next_look);
        self.table.end_rest();
        is_set
    }
}

/// The deputy's own work. Returns once the connection has ended, or is another process's.
fn serve(table: Table, drops: &mut Drops, [connection, gate @ ..]: [BorrowedFd; 3]) {
    let alarm = Alarm::new();
    // The last deputy may have been killed in the middle of this.
    table.dues.send_due(connection, now());
    let mut was_silent = false;
    while !table.custody.is_over() {
        let rest = table.rest.load(SeqCst);
        let may_rest = if table.dues.soonest() == NEVER { rest } else { 0 };
        let pause = LOOK_EVERY.max(Duration::from_millis(may_rest.into()));
        // Whoever stops the mount may stop its children too.
        alarm.set(pause + LOOK_EVERY);
        let pause = if drops.are_running() { BUSY_LOOK_EVERY } else { pause };
        let pause = Timespec { tv_sec: 0, tv_nsec: pause.as_nanos() as _ };
        // Every request would wake whoever waits on the connection, for whatever event.
        _ = futex::wait(table.rest, futex::Flags::empty(), rest, Some(&pause));
        if has_ended(connection) {
            // By itself it would look only once a second.
            let watchdog = Pid::from_raw(table.watchdog.load(SeqCst) as i32);
            _ = watchdog.map(|it| kill_process(it, Signal::CONT));
            return read_gate::shut(gate);
        }
        let now = now();
        if table.shut_at.load(SeqCst) <= now {
            read_gate::shut(gate);
        }
        if table.dues.soonest() <= next_look() {
            table.dues.send_due(connection, next_look());
        }
        let is_silent = table.last_sign.load(SeqCst) + SILENCE.as_nanos() as u64 <= now;
        if std::mem::replace(&mut was_silent, is_silent) && !is_silent {
            drops.forget_parts();
        }
        let horizon = if is_silent { now } else { Deputy::AT_ONCE };
        for entry @ [_, due, ..] in table.in_use() {
            let was_due = due.load(SeqCst);
            if was_due <= horizon
                && let (node, cached) = file_of(entry)
                && drops.begin(node, cached)
            {
                // No page comes back before the next plan.
                _ = due.compare_exchange(was_due, NEVER, SeqCst, SeqCst);
            }
        }
        drops.begin_parts();
        drops.advance(connection);
    }
}
