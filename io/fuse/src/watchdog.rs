//! A tiny process that aborts the connection when this one dies.
//!
//! The kernel does that itself once our descriptor is closed. But a thread that is sending a
//! notice may be waiting, beyond the reach of `SIGKILL`, for a lock held by a request that we will
//! now never answer. It would keep the descriptor open for ever, and with it hang the mount's
//! users and every `sync` on the machine. After a crash it would keep the process from ending at all.

use std::ffi::{CStr, CString};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, UnmountFlags};

use crate::attach::device_of;
use crate::{Kernel, NodeId, sys};

/// Fails if we have no way to abort the connection.
pub(crate) fn start(kernel: &Kernel, mountpoint: &Path) -> io::Result<()> {
    let device @ (major, minor) = device_of(rustix::fs::CWD, mountpoint)?;
    match open_abort_switch(major << 20 | minor) {
        Ok(switch) => sys::when_we_die(switch, |switch| _ = rustix::io::write(switch, b"1")),
        // Whoever could hide the root can also unmount by force, even in a user namespace.
        Err(_) if kernel.root != NodeId::ROOT => {
            let path = CString::new(std::path::absolute(mountpoint)?.into_os_string().into_vec())?;
            sys::when_we_die(kernel.device.try_clone()?, move |connection| {
                let _ = abort_by_unmounting(connection, &path, device);
                // Freeing it could wait for a lock that another thread held at the fork.
                std::mem::forget(path)
            })
        }
        Err(error) => Err(error.into()),
    }
}

/// The mount stays in its place, since our own descriptor makes it busy.
fn abort_by_unmounting(
    connection: BorrowedFd,
    path: &CStr,
    device: (u32, u32),
) -> Result<(), Errno> {
    // It gets the lowest free number, which is 1.
    let root = rustix::fs::open(path, OFlags::PATH, Mode::empty())?;
    let has_our_number = device_of(&root, c"")? == device;
    // Once the connection has ended, another mount may have got our place and our number.
    let has_ended =
        poll(&mut [PollFd::new(&connection, PollFlags::empty())], Some(&Default::default()))? > 0;
    if has_our_number && !has_ended {
        rustix::mount::unmount(c"/proc/self/fd/1", UnmountFlags::FORCE)?;
    }
    Ok(())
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
