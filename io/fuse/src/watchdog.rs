//! A tiny process that ends the connection when this one dies, and keeps the kernel's caches from outliving it.
//!
//! The kernel aborts the connection itself once our descriptor is closed. But a thread that is sending a
//! notice may be waiting, beyond the reach of `SIGKILL`, for a lock held by a request that we will
//! now never answer. It would keep the descriptor open for ever, and with it hang the mount's
//! users and every `sync` on the machine. After a crash it would keep the process from ending at all.
//!
//! An abort leaves the cached pages and sizes. So the watchdog shuts the [read gate](crate::ReadGate) for
//! good, and has the pages dropped for the sake of mappings. A recent kernel takes no notice after the abort,
//! so that comes once every drop has begun. Their tasks would keep the connection open if the watchdog
//! were killed meanwhile, so where that is likely it aborts first.

use std::ffi::{CStr, CString};
use std::io::{self, Write};
use std::iter::Peekable;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};
use rustix::process::{Pid, Signal, WaitOptions, getppid};
use rustix::time::Timespec;

use crate::abilities::is_in_the_first_pid_namespace;
use crate::deputy::Table;
use crate::handshake::{BUFFER, MAX_BACKGROUND};
use crate::kernel::has_ended;
use crate::read_gate::{self, Group};
use crate::side_process::{self, Writers};
use crate::{ALL_PAGES, Kernel, NodeId, Notice, sys};

/// A task sleeps until the abort if its file has a fetch that the mount had read.
const TASKS_MAX: usize = MAX_BACKGROUND as usize;
/// Of those that have yet to be seen in their notice.
const STARTING_MAX: usize = 256;
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// Fails if we have no way to abort the connection.
pub(crate) fn start(
    kernel: &Kernel,
    (major, minor): (u32, u32),
    Group { descriptor: group, most_waiting }: Group,
    table: Table,
) -> io::Result<()> {
    let switch = open_abort_switch(major << 20 | minor)?;
    // Beside a clone, the requests that we have read fail when our own descriptor closes.
    let connection = sys::clone_connection(&kernel.device)?;
    rustix::io::ioctl_fionbio(&connection, true)?;
    let (mut drops, aborts_first) = (Drops::new(), must_abort_first(kernel));
    let status = CString::new(format!("/proc/{}/status", std::process::id()))?;
    // This signal also wakes it if it has been stopped.
    let who = (c"fuse-watchdog", Signal::CONT);
    side_process::keep_running(who, [switch, connection, group], move |mount, descriptors| {
        let [switch, connection, group] = descriptors;
        while getppid() == Some(mount)
            && !has_ended(connection)
            && !is_dumping_core(&status)
            && !side_process::is_continued_by(mount)
        {}
        read_gate::shut(group);
        let mut files = table.files().peekable();
        while !aborts_first && drops.advance(connection, &mut files) {}
        _ = rustix::io::write(switch, b"1");
        read_gate::fail_all_reads(group, most_waiting);
        while drops.advance(connection, &mut files) || !drops.tasks.is_empty() {}
    })
}

/// Reads the start of a file in `/proc`, and allocates nothing.
fn peek<'a>(path: &CStr, text: &'a mut [u8]) -> &'a [u8] {
    let file = rustix::fs::open(path, OFlags::RDONLY, Mode::empty());
    let len = file.and_then(|file| rustix::io::read(file, &mut *text)).unwrap_or(0);
    &text[..len]
}

/// A process that crashes waits for all of its threads to stop, and until then none of them ends.
fn is_dumping_core(status: &CStr) -> bool {
    const SIGN: &[u8] = b"\nCoreDumping:\t1";
    peek(status, &mut [0; 16 << 10]).windows(SIGN.len()).any(|it| it == SIGN)
}

/// Whether this task is asleep in its notice, which an abort then no longer stops.
fn is_writing(task: Pid) -> bool {
    let (mut path, mut call) = ([0; 32], [0; 16]);
    _ = write!(&mut path[..], "/proc/{}/syscall", task.as_raw_pid());
    let call = peek(CStr::from_bytes_until_nul(&path).unwrap_or_default(), &mut call);
    let number = str::from_utf8(call).ok().and_then(|it| it.split(' ').next()?.parse().ok());
    number == Some(libc::SYS_write)
}

struct Task {
    id: Pid,
    place: usize,
    has_begun: bool,
}

/// Its vectors never grow.
struct Drops {
    writers: Writers,
    tasks: Vec<Task>,
    free: Vec<usize>,
    request: Vec<u8>,
}

impl Drops {
    fn new() -> Drops {
        let (tasks, free) = (Vec::with_capacity(TASKS_MAX), Vec::from_iter(0..TASKS_MAX));
        Drops { writers: Writers::new(TASKS_MAX), tasks, free, request: vec![0; BUFFER] }
    }

    /// Starts more drops, and fails a request as the abort will. Returns false once every drop has begun, or
    /// no more can until others have ended.
    fn advance(
        &mut self,
        connection: BorrowedFd,
        files: &mut Peekable<impl Iterator<Item = NodeId>>,
    ) -> bool {
        _ = poll(&mut [PollFd::new(&connection, PollFlags::IN)], Some(&LOOK_EVERY));
        match rustix::io::read(connection, &mut self.request[..]) {
            Ok(_) => _ = rustix::io::write(connection, &Kernel::refusal_of(&self.request)),
            // The connection has ended, and no longer lets us sleep.
            Err(Errno::NODEV) => _ = poll(&mut [], Some(&LOOK_EVERY)),
            Err(_) => {}
        }
        while let Ok(Some((ended, _))) = rustix::process::wait(WaitOptions::NOHANG) {
            self.free.extend(self.tasks.extract_if(.., |it| it.id == ended).map(|it| it.place));
        }
        let mut starting = 0;
        for task in self.tasks.iter_mut().filter(|it| !it.has_begun) {
            task.has_begun = is_writing(task.id);
            starting += usize::from(!task.has_begun);
        }
        while starting < STARTING_MAX
            && let (Some(&file), Some(&place)) = (files.peek(), self.free.last())
            && let notice = Kernel::notice_of_pages(file, &ALL_PAGES)
            && let Some(id) = self.writers.start(place, connection, notice)
        {
            self.tasks.push(Task { id, place, has_begun: false });
            _ = (files.next(), self.free.pop());
            starting += 1;
        }
        starting > 0
    }
}

/// A pid namespace ends with its first process, which is this one or may be waiting for it. An old
/// kernel takes notices after the abort too, so nothing is lost there if the watchdog does live on.
fn must_abort_first(kernel: &Kernel) -> bool {
    let is_old = !kernel.notify(Notice::Prune(&[]));
    std::process::id() == 1 || is_old && !is_in_the_first_pid_namespace()
}

fn open_abort_switch(connection: u32) -> Result<OwnedFd, Errno> {
    let (name, flags) = (format!("{connection}/abort"), OFlags::WRONLY | OFlags::CLOEXEC);
    rustix::fs::open(format!("/sys/fs/fuse/connections/{name}"), flags, Mode::empty()).or_else(
        |_| {
            // Containers seldom mount the control file system. Ours is attached nowhere.
            let context = rustix::mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
            rustix::mount::fsconfig_create(&context)?;
            let root = rustix::mount::fsmount(
                &context,
                FsMountFlags::FSMOUNT_CLOEXEC,
                MountAttrFlags::empty(),
            )?;
            rustix::fs::openat(root, name, flags, Mode::empty())
        },
    )
}
