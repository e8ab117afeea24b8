//! Drops of pages on behalf of a mount that is frozen, late or dead. Nothing here allocates or locks once it is made.
//!
//! A few tasks take the drops from two queues, the urgent one first, and a large file is queued in pieces.
//! A drop stops at a page that is dirty or is being fetched, until that is answered. That loses nothing. But
//! its task is then replaced, and the drop is begun again in parts, to go around that page.

use std::collections::VecDeque;
use std::ffi::CStr;
use std::io::Write;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::SeqCst};

use rustix::process::{Pid, WaitOptions};

use crate::handshake::MAX_BACKGROUND;
use crate::side_process::{Writers, peek};
use crate::{ALL_PAGES, Kernel, NodeId, page_size};

/// As many as the kernel has requests under way at which they could stop.
const TASKS_MAX: usize = MAX_BACKGROUND as usize;
/// Of those that have not stopped.
const RUNNING_MAX: usize = 256;
/// More would only wait for each other's locks.
const CORES_MAX: usize = 8;
/// Parts begin only while there are fewer tasks, since all pages of a file may be dirty.
const TASKS_FOR_PARTS: usize = 512;
const PARTS: u64 = 4;
const PARTS_MAX: usize = 4096;
/// A piece takes a hundredth of a second, which is how long an urgent drop may wait for a task.
const PIECE_BYTES: u64 = 32 << 20;
const PIECES_MAX: u64 = 2048;
const QUEUED_MAX: usize = 4 * PIECES_MAX as usize;

/// All that the kernel has of one file.
#[derive(Clone, Copy)]
pub struct Cached {
    /// These two only guide the pieces and the parts.
    pub size: u64,
    pub bytes: u64,
    /// Otherwise its writers wait for a write lease.
    pub is_urgent: bool,
}

/// One without bytes only waits for the file's lock.
struct Stretch {
    node: NodeId,
    bytes: Range<u64>,
    size: u64,
}

impl Stretch {
    /// At most so many, and none if it is a single page.
    fn parts(&self, parts: u64) -> impl Iterator<Item = Stretch> {
        let (Range { start, end }, page) = (self.bytes.clone(), page_size() as u64);
        let pages = end.min(self.size).saturating_sub(start).div_ceil(page);
        let (step, last) = (pages.div_ceil(parts).max(1), pages.saturating_sub(1));
        (0..pages).step_by(step as usize).filter(move |_| pages > 1).map(move |first| {
            let end = if first + step > last { end } else { start + (first + step) * page };
            Stretch { bytes: start + first * page..end, ..*self }
        })
    }

    fn notice(&self) -> [u8; 40] {
        match self.bytes.is_empty() {
            true => Kernel::notice_that_passes_lock(self.node),
            false => Kernel::notice_of_pages(self.node, &self.bytes),
        }
    }
}

/// A stretch in memory that the tasks share.
#[derive(Default)]
struct Slot([AtomicU64; 4]);

impl Slot {
    fn get(&self) -> Stretch {
        let [node, start, end, size] = self.0.each_ref().map(|it| it.load(SeqCst));
        Stretch { node: NodeId(node), bytes: start..end, size }
    }

    fn set(&self, Stretch { node, bytes, size }: &Stretch) {
        let words = [node.0, bytes.start, bytes.end, *size];
        self.0.iter().zip(words).for_each(|(it, word)| it.store(word, SeqCst));
    }
}

/// We fill it, and the tasks empty it.
struct Queue {
    slots: Box<[Slot]>,
    given: AtomicUsize,
    taken: AtomicUsize,
}

impl Queue {
    fn new() -> Queue {
        let slots = (0..QUEUED_MAX).map(|_| Slot::default()).collect();
        Queue { slots, given: 0.into(), taken: 0.into() }
    }

    fn len(&self) -> usize {
        self.given.load(SeqCst) - self.taken.load(SeqCst)
    }

    fn has_room_for(&self, stretches: u64) -> bool {
        self.len() + stretches as usize <= QUEUED_MAX
    }

    fn give(&self, stretch: &Stretch) {
        self.slots[self.given.load(SeqCst) % QUEUED_MAX].set(stretch);
        self.given.fetch_add(1, SeqCst);
    }

    fn take(&self) -> Option<Stretch> {
        loop {
            let at = Some(self.taken.load(SeqCst)).filter(|at| *at < self.given.load(SeqCst))?;
            // A slot is used again only once it has been taken, and then this fails.
            let stretch = self.slots[at % QUEUED_MAX].get();
            if self.taken.compare_exchange(at, at + 1, SeqCst, SeqCst).is_ok() {
                return Some(stretch);
            }
        }
    }
}

/// What a task is at, and how many stretches it has begun.
#[derive(Default)]
struct Progress {
    stretch: Slot,
    begun: AtomicU64,
}

type Orders = (&'static [Queue; 2], &'static Progress);

fn work(connection: BorrowedFd, (queues, progress): Orders) {
    while let Some(stretch) = queues.iter().find_map(Queue::take) {
        progress.stretch.set(&stretch);
        progress.begun.fetch_add(1, SeqCst);
        _ = rustix::io::write(connection, &stretch.notice());
    }
}

struct Task {
    id: Pid,
    place: usize,
    /// How many stretches it had begun when it was last seen to stop.
    stopped_at: Option<u64>,
}

pub struct Drops {
    writers: Writers<Orders>,
    /// The urgent one, and the other.
    queues: &'static [Queue; 2],
    progress: &'static [Progress],
    cores: usize,
    tasks: Vec<Task>,
    free: Vec<usize>,
    parts: VecDeque<Stretch>,
    running: usize,
    /// Some task has been killed, perhaps before its notice was through.
    pub is_any_cut_short: bool,
}

impl Drops {
    /// It lasts as long as the process.
    pub fn new() -> Drops {
        Drops {
            writers: Writers::new(TASKS_MAX),
            queues: Box::leak(Box::new([Queue::new(), Queue::new()])),
            progress: Vec::from_iter((0..TASKS_MAX).map(|_| Progress::default())).leak(),
            cores: std::thread::available_parallelism().map_or(1, usize::from).min(CORES_MAX),
            tasks: Vec::with_capacity(TASKS_MAX),
            free: Vec::from_iter(0..TASKS_MAX),
            parts: VecDeque::with_capacity(PARTS_MAX),
            running: 0,
            is_any_cut_short: false,
        }
    }

    /// Finds out which tasks have ended or stopped, and starts others for what is queued.
    pub fn advance(&mut self, connection: BorrowedFd) {
        while let Ok(Some((ended, status))) = rustix::process::wait(WaitOptions::NOHANG) {
            self.is_any_cut_short |= !status.exited();
            self.free.extend(self.tasks.extract_if(.., |it| it.id == ended).map(|it| it.place));
        }
        self.running = 0;
        for Task { id, place, stopped_at } in &mut self.tasks {
            let Progress { stretch, begun } = &self.progress[*place];
            let (at, stretch) = (begun.load(SeqCst), stretch.get());
            if *stopped_at != Some(at) && sleeps_in_its_notice(*id) && begun.load(SeqCst) == at {
                *stopped_at = Some(at);
                self.parts.extend(stretch.parts(PARTS).take(PARTS_MAX - self.parts.len()));
            }
            self.running += usize::from(*stopped_at != Some(at));
        }
        // The more have stopped, the more of the next may.
        let wanted = (self.cores + self.tasks.len() - self.running).min(RUNNING_MAX);
        while self.running < wanted.min(self.queued() + self.running)
            && let Some(&place) = self.free.last()
            && let orders = (self.queues, &self.progress[place])
            && let Some(id) = self.writers.start(place, connection, (work, orders))
        {
            self.free.pop();
            self.tasks.push(Task { id, place, stopped_at: None });
            self.running += 1;
        }
    }

    fn queued(&self) -> usize {
        self.queues.iter().map(Queue::len).sum()
    }

    /// Whether some task is about to send a notice, or is in one that has not stopped.
    pub fn are_running(&self) -> bool {
        self.running > 0
    }

    /// Whether some notice has yet to be taken by a task.
    pub fn are_queued(&self) -> bool {
        self.queued() > 0
    }

    pub fn have_ended(&self) -> bool {
        self.tasks.is_empty() && !self.are_queued()
    }

    /// Queues the drop of all of a file's pages. Returns false if there is no room just now.
    pub fn begin(&mut self, node: NodeId, Cached { size, bytes, is_urgent }: Cached) -> bool {
        let pieces =
            if bytes > PIECE_BYTES { (size / PIECE_BYTES).clamp(1, PIECES_MAX) } else { 1 };
        let (queue, all) =
            (&self.queues[usize::from(!is_urgent)], Stretch { node, bytes: ALL_PAGES, size });
        let has_room = queue.has_room_for(pieces);
        match pieces {
            _ if !has_room => {}
            1 => queue.give(&all),
            _ => all.parts(pieces).for_each(|piece| queue.give(&piece)),
        }
        has_room
    }

    pub fn begin_parts(&mut self) {
        while self.tasks.len() + self.queues[0].len() < TASKS_FOR_PARTS
            && let Some(part) = self.parts.pop_front()
        {
            self.queues[0].give(&part);
        }
    }

    pub fn forget_parts(&mut self) {
        self.parts.clear();
    }

    /// As [`Drops::begin`], for a notice that only waits for the file's lock.
    pub fn begin_passing_lock(&mut self, node: NodeId) -> bool {
        let has_room = self.queues[0].has_room_for(1);
        if has_room {
            self.queues[0].give(&Stretch { node, bytes: 0..0, size: 0 });
        }
        has_room
    }
}

fn sleeps_in_its_notice(task: Pid) -> bool {
    let (mut path, mut call) = ([0; 32], [0; 16]);
    _ = write!(&mut path[..], "/proc/{}/syscall", task.as_raw_pid());
    let call = peek(CStr::from_bytes_until_nul(&path).unwrap_or_default(), &mut call);
    let number = str::from_utf8(call).ok().and_then(|it| it.split(' ').next()?.parse().ok());
    number == Some(libc::SYS_write)
}
