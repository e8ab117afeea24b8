//! A tiny process that aborts the connection when this one dies.
//!
//! The kernel does that itself once our descriptor is closed. But a thread that is sending a
//! notice may be waiting, beyond the reach of `SIGKILL`, for a lock held by a request that we will
//! now never answer. It would keep the descriptor open for ever, and with it hang the mount's
//! users and every `sync` on the machine. After a crash it would keep the process from ending at all.
//!
//! An abort leaves the cached pages, which mappings and `sendfile` would go on using for ever. A recent
//! kernel takes no notice after it, so the watchdog first has them dropped, by tasks that may wait.
//! Those would keep the connection open if it were killed meanwhile, so where that is likely it aborts first.

use std::ffi::{CStr, CString};
use std::io::{self, Write};
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, UnmountFlags};
use rustix::process::{Pid, WaitOptions};
use rustix::time::Timespec;

use crate::abilities::is_in_the_first_pid_namespace;
use crate::attach::device_of;
use crate::deputy::Table;
use crate::handshake::BUFFER;
use crate::sys::Writers;
use crate::{ALL_PAGES, Kernel, NodeId, Notice, sys};

const TASKS_MAX: usize = 256;
/// If no task ends or runs for so long, all are waiting for requests that only the abort will end.
const TASK_PATIENCE: Duration = Duration::from_secs(2);
/// The time may also have passed while we had no processor.
const VAIN_LOOKS: u32 = 20;
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

/// Returns the table of the files that it will see to. Fails if we have no way to abort the connection.
pub(crate) fn start(kernel: &Kernel, mountpoint: &Path) -> io::Result<Table> {
    let device @ (major, minor) = device_of(rustix::fs::CWD, mountpoint)?;
    let (switch, path) = match open_abort_switch(major << 20 | minor) {
        Ok(switch) => (switch, None),
        // Whoever could hide the root can also unmount by force, even in a user namespace.
        Err(_) if kernel.root != NodeId::ROOT => {
            let path = CString::new(std::path::absolute(mountpoint)?.into_os_string().into_vec())?;
            (kernel.device.try_clone()?, Some(path))
        }
        Err(error) => return Err(error.into()),
    };
    // Beside a clone, the requests that we have read fail when our own descriptor closes.
    let connection =
        sys::clone_connection(&kernel.device).or_else(|_| kernel.device.try_clone())?;
    rustix::io::ioctl_fionbio(&connection, true)?;
    let (table, mut drops) = (Table::new()?, Drops::new());
    let aborts_first = must_abort_first(kernel);
    sys::when_we_die([switch, connection], move |[switch, connection]| {
        if !aborts_first {
            drops.run(connection, table.files());
        }
        _ = match &path {
            Some(path) => abort_by_unmounting(connection, path, device),
            None => rustix::io::write(switch, b"1").map(drop),
        };
        drops.run(connection, table.files().take_while(|_| aborts_first));
        // Freeing them could wait for a lock that another thread held at the fork.
        std::mem::forget((path, drops))
    })?;
    Ok(table)
}

/// Whether this child of ours has a processor, or wants one. It allocates nothing.
fn is_running(task: Pid) -> bool {
    let (mut path, mut line) = ([0; 32], [0; 128]);
    let mut look = || {
        write!(&mut path[..], "/proc/{}/stat", task.as_raw_pid()).ok()?;
        let path = CStr::from_bytes_until_nul(&path).ok()?;
        let stat = rustix::fs::open(path, OFlags::RDONLY, Mode::empty()).ok()?;
        let length = rustix::io::read(stat, &mut line[..]).ok()?;
        let after_name = line[..length].rsplit(|it| *it == b')').next()?;
        let mut words = str::from_utf8(after_name).ok()?.split_whitespace();
        let (state, parent) = (words.next()?, words.next()?.parse::<u32>().ok()?);
        // In another namespace's `/proc`, the number is somebody else's.
        Some(state == "R" && parent == std::process::id())
    };
    look() == Some(true)
}

/// A file, and the size that has been [offered](crate::Offers) for it.
type File = (NodeId, Option<u64>);

struct Drops {
    writers: Writers<File>,
    tasks: [Option<Pid>; TASKS_MAX],
    request: Vec<u8>,
}

impl Drops {
    fn new() -> Drops {
        let (writers, request) = (Writers::new(TASKS_MAX), vec![0; BUFFER]);
        Drops { writers, tasks: [None; TASKS_MAX], request }
    }

    /// Returns once all tasks have ended, or are stuck. Meanwhile it fails every request, as the abort will.
    fn run(&mut self, connection: BorrowedFd, files: impl Iterator<Item = File>) {
        let (mut files, mut last_end, mut vain_looks) = (files.peekable(), Instant::now(), 0);
        loop {
            for (at, task) in self.tasks.iter_mut().enumerate().filter(|(_, it)| it.is_none()) {
                let Some(file) = files.peek() else { break };
                *task = self.writers.start(at, connection, (Drops::see_to, *file));
                files.next_if(|_| task.is_some());
            }
            let requests = PollFd::new(&connection, PollFlags::IN);
            _ = poll(&mut [requests], Some(&LOOK_EVERY));
            match rustix::io::read(connection, &mut self.request[..]) {
                Ok(_) => _ = rustix::io::write(connection, &Kernel::refusal_of(&self.request)),
                // The connection has ended, and no longer lets us sleep.
                Err(Errno::NODEV) => _ = poll(&mut [], Some(&LOOK_EVERY)),
                Err(_) => {}
            }
            while let Ok(Some((ended, _))) = rustix::process::wait(WaitOptions::NOHANG) {
                self.tasks.iter_mut().for_each(|task| _ = task.take_if(|it| *it == ended));
                last_end = Instant::now();
            }
            vain_looks = if last_end.elapsed() > TASK_PATIENCE / 5 { vain_looks + 1 } else { 0 };
            if vain_looks > 0 && self.tasks.iter().flatten().any(|task| is_running(*task)) {
                (last_end, vain_looks) = (Instant::now(), 0);
            }
            let is_done = files.peek().is_none() && self.tasks.iter().all(Option::is_none);
            if is_done || last_end.elapsed() > TASK_PATIENCE && vain_looks > VAIN_LOOKS {
                return;
            }
        }
    }

    /// As the deputy does. With the greater size, a read at the file's old end has to ask, and fails.
    fn see_to((node, size): File, connection: BorrowedFd) {
        let dropped = rustix::io::write(connection, &Kernel::notice_of_pages(node, &ALL_PAGES));
        if let (Ok(_), Some(size)) = (dropped, size) {
            _ = rustix::io::write(connection, &Kernel::notice_of_lock(node));
            _ = sys::write_with_unreadable_byte(&connection, &Kernel::notice_of_size(node, size));
        }
    }
}

/// The mount stays in its place, since our own descriptor makes it busy.
fn abort_by_unmounting(
    connection: BorrowedFd,
    path: &CStr,
    device: (u32, u32),
) -> Result<(), Errno> {
    // It gets the lowest free number, which is 2.
    let root = rustix::fs::open(path, OFlags::PATH, Mode::empty())?;
    let has_our_number = device_of(&root, c"")? == device;
    // Once the connection has ended, another mount may have got our place and our number.
    let has_ended =
        poll(&mut [PollFd::new(&connection, PollFlags::empty())], Some(&Default::default()))? > 0;
    if has_our_number && !has_ended {
        rustix::mount::unmount(c"/proc/self/fd/2", UnmountFlags::FORCE)?;
    }
    Ok(())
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
