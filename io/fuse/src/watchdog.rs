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
//! were killed meanwhile, so where that is likely it aborts first. If the abort has come too soon
//! for some file, as with `umount -f`, it [kills the mappers](crate::stale_pages).
//!
//! If a file could be mapped for writing, the abort also waits for the drops to end, which shows [what is lost](LastStores).

use std::ffi::{CStr, CString};
use std::io;
use std::iter::Peekable;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, getpid, getppid};
use rustix::time::Timespec;

use crate::deputy::Table;
use crate::drops::Drops;
use crate::handshake::BUFFER;
use crate::kernel::has_ended;
use crate::read_gate::{self, Groups, Marks};
use crate::side_process::{self, peek};
use crate::stale_pages::{self, Files};
use crate::wire::REAL_ROOT;
use crate::{Device, Kernel, LastStores, Notice, sys};

const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
const SWEEP_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };
/// Once the drops have been stuck for so long the abort comes, and no word of the last stores is left.
const STUCK_MAX: Duration = Duration::from_secs(10);
/// An old kernel has waits that only the abort ends.
const STUCK_MAX_IF_OLD: Duration = Duration::from_secs(2);
/// Of a look that takes longer, the rest was our own wait for a processor.
const LOOK_TAKES_MAX: Duration = Duration::from_millis(5);

/// Fails if we have no way to abort the connection.
pub(crate) fn start(
    kernel: &Kernel,
    device: Device,
    Groups { descriptors: [group, second, files_group], most_waiting }: Groups,
    table: Table,
    stores: LastStores,
) -> io::Result<()> {
    let switch = open_abort_switch(device.major << 20 | device.minor)?;
    // Beside a clone, the requests that we have read fail when our own descriptor closes.
    let connection = sys::clone_connection(&kernel.device)?;
    rustix::io::ioctl_fionbio(&connection, true)?;
    let is_old = !kernel.notify(Notice::Prune(&[]));
    let (mut drops, mut request, aborts_first) =
        (Drops::new(), vec![0; BUFFER], must_abort_first(is_old));
    let status = CString::new(format!("/proc/{}/status", std::process::id()))?;
    let generation = kernel.generation.below;
    // This signal also wakes it if it has been stopped.
    let who = (c"fuse-watchdog", Signal::CONT);
    let descriptors = [switch, connection, group, second, files_group];
    side_process::keep_running(who, descriptors, move |mount, descriptors| {
        let [switch, connection, group, second, files_group] = descriptors;
        table.watchdog.store(getpid().as_raw_pid() as u32, SeqCst);
        while getppid() == Some(mount)
            && !has_ended(connection)
            && !is_ending(&status)
            && !side_process::is_continued_by(mount)
        {}
        table.watchdog.store(0, SeqCst);
        if !table.custody.end() {
            return;
        }
        read_gate::shut([group, second]);
        let word = if has_ended(connection) { None } else { stores.begin_word() };
        let mut files = table.files().peekable();
        let mut queue = Requests { connection, buffer: &mut request, stores, write_backs: 0 };
        let advance = |queue: &mut Requests, drops: &mut Drops, files: &mut Peekable<_>| {
            queue.refuse_one();
            while files.next_if(|&(node, cached)| drops.begin(node, cached)).is_some() {}
            drops.advance(connection);
            // The tasks may have emptied their queues since.
            drops.are_running() || files.peek().is_some() && !drops.are_queued()
        };
        while !aborts_first && !has_ended(connection) && advance(&mut queue, &mut drops, &mut files)
        {
        }
        if !aborts_first {
            table.dues.send_due(connection, u64::MAX);
        }
        if let Some(word) = word {
            word.finish(match stores.may_be_in_pages() {
                false => Ok(()),
                true if aborts_first || table.is_full() => {
                    Err("not all pages could be dropped first")
                }
                true => queue.see_last_write_backs(&mut drops, is_old.then_some((table, mount))),
            });
        }
        let is_too_soon = files.peek().is_some() || drops.are_queued() || has_ended(connection);
        _ = rustix::io::write(switch, b"1");
        read_gate::fail_all_reads([group, second, files_group], most_waiting);
        table.dues.send_due(connection, u64::MAX);
        let notice = Kernel::notice_of_attributes(REAL_ROOT.0);
        if is_too_soon && rustix::io::write(connection, &notice).is_err() {
            end_mappers(device, generation, group);
        }
        while advance(&mut queue, &mut drops, &mut files) || !drops.have_ended() {}
    })
}

fn end_mappers(device: Device, generation: u32, group: BorrowedFd) {
    let Ok(marks) = Marks::of(group) else { return };
    let is_ours = || marks.are_on_a_file_system();
    // A sweep can miss a descriptor that moves to a process which it has passed.
    let passes = [None, Some(generation), Some(generation)];
    let is_clean = |generation| stale_pages::sweep(Files { device, generation }, is_ours);
    while is_ours() && !passes.into_iter().all(is_clean) {
        _ = poll(&mut [], Some(&SWEEP_EVERY));
    }
}

/// Finds the deaths of which no signal tells. A process that crashes waits for all of its threads to stop, and
/// until then none of them ends. One that was killed before we asked for the signal has closed its descriptors,
/// and may be waiting for the answer to its own unmount.
fn is_ending(status: &CStr) -> bool {
    let mut text = [0; 16 << 10];
    let status = peek(status, &mut text);
    let shows = |sign: &[u8]| status.windows(sign.len()).any(|it| it == sign);
    shows(b"\nCoreDumping:\t1") || shows(b"\nFDSize:\t0")
}

/// Those that the kernel still makes of the dead mount.
struct Requests<'a> {
    connection: BorrowedFd<'a>,
    buffer: &'a mut [u8],
    stores: LastStores,
    write_backs: u64,
}

impl Requests<'_> {
    /// Fails the next as the abort will, or waits a moment. Returns whether the queue was found empty.
    fn refuse_one(&mut self) -> bool {
        _ = poll(&mut [PollFd::new(&self.connection, PollFlags::IN)], Some(&LOOK_EVERY));
        self.refuse_one_at_once()
    }

    fn refuse_one_at_once(&mut self) -> bool {
        let read = rustix::io::read(self.connection, &mut *self.buffer);
        match read {
            Ok(len) => {
                self.write_backs += u64::from(self.stores.note(&self.buffer[..len]));
                let refusal = Kernel::refusal_of(self.buffer, Errno::NOTCONN);
                _ = rustix::io::write(self.connection, &refusal);
            }
            // The connection has ended, and no longer lets us sleep.
            Err(Errno::NODEV) => _ = poll(&mut [], Some(&LOOK_EVERY)),
            Err(_) => {}
        }
        read == Err(Errno::AGAIN)
    }

    /// Every drop has begun. Counts all write-backs that they bring about, and all earlier ones, or says why it cannot.
    ///
    /// An `old` kernel's drop does not wait for those that are held back, by the holder of a file's lock or behind an
    /// answer that a thread of the mount is still giving.
    fn see_last_write_backs(
        &mut self,
        drops: &mut Drops,
        old: Option<(Table, Pid)>,
    ) -> Result<(), &'static str> {
        let (connection, limit) = (self.connection, old.map_or(STUCK_MAX, |_| STUCK_MAX_IF_OLD));
        let (mut stuck, mut last) = (Duration::ZERO, (Instant::now(), self.write_backs));
        // However slow we or the drops are, they are not stuck while they run or bring write-backs.
        let mut check = |this: &Self, drops: &Drops| {
            let (looked, write_backs) =
                std::mem::replace(&mut last, (Instant::now(), this.write_backs));
            if !drops.are_running() && write_backs == this.write_backs {
                stuck += looked.elapsed().min(LOOK_TAKES_MAX);
            }
            match stuck < limit {
                _ if has_ended(connection) => Err("the connection was aborted first"),
                true => Ok(()),
                false => Err("a drop of pages was stuck"),
            }
        };
        while !drops.have_ended() || old.is_some_and(|(_, mount)| getppid() == Some(mount)) {
            // A thread of the mount may be waiting, in a notice, for a request that only it could answer.
            if self.refuse_one() {
                _ = rustix::io::write(connection, &Kernel::notice_to_resend());
            }
            drops.advance(connection);
            check(self, drops)?;
        }
        let mut files = old.into_iter().flat_map(|(table, _)| table.files()).peekable();
        while files.peek().is_some() || !drops.have_ended() {
            while files.next_if(|(node, _)| drops.begin_passing_lock(*node)).is_some() {}
            self.refuse_one();
            drops.advance(connection);
            check(self, drops)?;
        }
        while !self.refuse_one_at_once() {
            check(self, drops)?;
        }
        match drops.is_any_cut_short {
            true => Err("a drop of pages was killed"),
            false if self.stores.may_have_missed_one() => Err("a thread died as it read a request"),
            false => Ok(()),
        }
    }
}

/// A pid namespace ends with its first process, which is this one or may be waiting for it. An old
/// kernel takes notices after the abort too, so nothing is lost there if the watchdog does live on.
fn must_abort_first(is_old: bool) -> bool {
    /// `PID_NS_INIT_INO` of `<linux/nsfs.h>`.
    const FIRST: u64 = 0xEFFF_FFFC;
    std::process::id() == 1
        || is_old && !rustix::fs::stat("/proc/self/ns/pid").is_ok_and(|it| it.st_ino == FIRST)
}

fn open_abort_switch(connection: u32) -> Result<OwnedFd, Errno> {
    let (name, flags) = (format!("{connection}/abort"), OFlags::WRONLY | OFlags::CLOEXEC);
    let open = |dir: BorrowedFd, path: &str| rustix::fs::openat(dir, path, flags, Mode::empty());
    // Containers seldom mount the control file system.
    open(rustix::fs::CWD, &format!("/sys/fs/fuse/connections/{name}"))
        .or_else(|_| open(sys::mount_nowhere("fusectl", &[])?.as_fd(), &name))
}
