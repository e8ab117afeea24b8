//! A tiny process that takes the sentinel's post when this one dies, so that every later sync fails.
//!
//! A sync fails only if it finds a page of the device that cannot be written, and each failure leaves
//! that page clean. So the sync guard serves the file behind the device as we did: it dirties the next page,
//! and only then fails the write. It ends once the mount has gone.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, getppid, pidfd_getfd, pidfd_open};

use super::trigger::{BLOCK, page_after};
use crate::handshake::BUFFER;
use crate::request::opcode;
use crate::{Custody, Kernel, side_process};

/// How often it looks whether we have died, and whether the mount has gone. A sync waits meanwhile.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// `backing` is a clone of the connection that serves the device's file. The device must be mounted.
pub(super) fn start(device: &File, backing: OwnedFd, custody: Custody) -> io::Result<SyncGuard> {
    let (parent, mut buffer) = (getpid(), vec![0; BUFFER]);
    rustix::io::ioctl_fionbio(&backing, true)?;
    let descriptors = [device.as_fd(), backing.as_fd()];
    let sync_guard = side_process::fork(c"fuse-sync-guard", descriptors, |[device, backing]| {
        let Ok(own) = rustix::fs::open(c"/proc/self/fd", OFlags::PATH, Mode::empty()) else {
            return;
        };
        // A mount has its device for itself alone.
        let flags = OFlags::RDONLY | OFlags::EXCL;
        let is_mounted =
            || matches!(rustix::fs::openat(&own, c"0", flags, Mode::empty()), Err(Errno::BUSY));
        // Later this could end the mount, which would wait for us.
        _ = side_process::let_go_of_all_mounts();
        while is_mounted() && getppid() == Some(parent) {
            let _ = poll(&mut [], Some(&LOOK_EVERY));
        }
        if is_mounted() && !custody.end() {
            return;
        }
        // We may have died between a write and dirtying the next page.
        if is_mounted() {
            arm(device, None);
        }
        while is_mounted() && fail_next_request(device, backing, &mut buffer).is_ok() {}
    })?;
    side_process::shelter(sync_guard);
    let process = pidfd_open(sync_guard, PidfdFlags::empty());
    std::thread::Builder::new().spawn(move || side_process::wait_for(sync_guard))?;
    Ok(SyncGuard(process?))
}

pub(super) struct SyncGuard(OwnedFd);

impl SyncGuard {
    /// We keep no such descriptor with our others, since closing those may wait for that connection to end.
    pub fn lend_backing(&self) -> io::Result<OwnedFd> {
        Ok(pidfd_getfd(&self.0, 1, PidfdGetfdFlags::empty())?)
    }
}

fn arm(device: BorrowedFd, after: Option<u64>) {
    let _ = rustix::io::pwrite(device, &[0; BLOCK], page_after(after));
}

fn fail_next_request(
    device: BorrowedFd,
    backing: BorrowedFd,
    buffer: &mut [u8],
) -> Result<(), Errno> {
    // The places of fields in `fuse_in_header`, and in the `fuse_write_in` that follows it.
    let (kind, offset) = (4..8, 48);
    let _ = poll(&mut [PollFd::new(&backing, PollFlags::IN)], Some(&LOOK_EVERY));
    match rustix::io::read(backing, &mut *buffer) {
        Err(Errno::AGAIN | Errno::INTR | Errno::NOENT) => return Ok(()),
        read => read?,
    };
    if buffer[kind] == opcode::WRITE.to_ne_bytes() {
        arm(device, buffer[offset..].first_chunk().copied().map(u64::from_ne_bytes));
    }
    // Some requests take no reply.
    let _ = rustix::io::write(backing, &Kernel::refusal_of(buffer, Errno::IO));
    Ok(())
}
