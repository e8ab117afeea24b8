//! Drops of pages on behalf of a mount that is frozen or dead. Nothing here allocates or locks once it is made.
//!
//! A drop stops at a page that is dirty or is being fetched, until that is answered. That loses nothing. But
//! each drop needs a task of its own, and one that has stopped is begun again in parts, to go around that page.

use std::collections::VecDeque;
use std::ffi::CStr;
use std::io::Write;
use std::ops::Range;
use std::os::fd::BorrowedFd;

use rustix::process::{Pid, WaitOptions};

use crate::handshake::MAX_BACKGROUND;
use crate::side_process::{Writers, peek};
use crate::{ALL_PAGES, Kernel, NodeId, page_size};

/// As many as the kernel has requests under way at which they could stop.
const TASKS_MAX: usize = MAX_BACKGROUND as usize;
/// Of those that have not stopped.
const RUNNING_MAX: usize = 256;
/// Parts begin only while there are fewer tasks, since all pages of a file may be dirty.
const TASKS_FOR_PARTS: usize = 512;
const PARTS: u64 = 4;
const PARTS_MAX: usize = 4096;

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
    place: usize,
    /// Until it has been seen to stop.
    stretch: Option<Stretch>,
}

pub struct Drops {
    writers: Writers,
    tasks: Vec<Task>,
    free: Vec<usize>,
    parts: VecDeque<Stretch>,
    running: usize,
    /// Some task has been killed, perhaps before its notice was through.
    pub is_any_cut_short: bool,
}

impl Drops {
    pub fn new() -> Drops {
        Drops {
            writers: Writers::new(TASKS_MAX),
            tasks: Vec::with_capacity(TASKS_MAX),
            free: Vec::from_iter(0..TASKS_MAX),
            parts: VecDeque::with_capacity(PARTS_MAX),
            running: 0,
            is_any_cut_short: false,
        }
    }

    /// Finds out which tasks have ended or stopped.
    pub fn look(&mut self) {
        while let Ok(Some((ended, status))) = rustix::process::wait(WaitOptions::NOHANG) {
            self.is_any_cut_short |= !status.exited();
            self.free.extend(self.tasks.extract_if(.., |it| it.id == ended).map(|it| it.place));
        }
        for Task { id, stretch, .. } in &mut self.tasks {
            if let Some(stretch) = stretch.take_if(|_| sleeps_in_its_notice(*id)) {
                self.parts.extend(stretch.parts().take(PARTS_MAX - self.parts.len()));
            }
        }
        self.running = self.tasks.iter().filter(|it| it.stretch.is_some()).count();
    }

    /// Whether some task may have yet to send its notice.
    pub fn are_running(&self) -> bool {
        self.running > 0
    }

    pub fn have_ended(&self) -> bool {
        self.tasks.is_empty()
    }

    /// Returns false if no task is to be had just now. The size only guides the parts.
    pub fn begin(&mut self, connection: BorrowedFd, node: NodeId, size: u64) -> bool {
        self.start(connection, Stretch { node, bytes: ALL_PAGES, size })
    }

    pub fn begin_parts(&mut self, connection: BorrowedFd) {
        while self.tasks.len() < TASKS_FOR_PARTS
            && self.running < RUNNING_MAX
            && let Some(part) = self.parts.pop_front()
        {
            self.start(connection, part);
        }
    }

    pub fn forget_parts(&mut self) {
        self.parts.clear();
    }

    /// As [`Drops::begin`], for a task that only waits for the file's lock.
    pub fn begin_passing_lock(&mut self, connection: BorrowedFd, node: NodeId) -> bool {
        let nothing = Stretch { node, bytes: 0..0, size: 0 };
        self.send(connection, Kernel::notice_that_passes_lock(node), nothing)
    }

    fn start(&mut self, connection: BorrowedFd, stretch: Stretch) -> bool {
        self.send(connection, Kernel::notice_of_pages(stretch.node, &stretch.bytes), stretch)
    }

    fn send(&mut self, connection: BorrowedFd, notice: [u8; 40], stretch: Stretch) -> bool {
        let Some(&place) = self.free.last().filter(|_| self.running < RUNNING_MAX) else {
            return false;
        };
        let Some(id) = self.writers.start(place, connection, notice) else { return false };
        self.free.pop();
        self.tasks.push(Task { id, place, stretch: Some(stretch) });
        self.running += 1;
        true
    }
}

fn sleeps_in_its_notice(task: Pid) -> bool {
    let (mut path, mut call) = ([0; 32], [0; 16]);
    _ = write!(&mut path[..], "/proc/{}/syscall", task.as_raw_pid());
    let call = peek(CStr::from_bytes_until_nul(&path).unwrap_or_default(), &mut call);
    let number = str::from_utf8(call).ok().and_then(|it| it.split(' ').next()?.parse().ok());
    number == Some(libc::SYS_write)
}
