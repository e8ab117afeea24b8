//! Gets rid of a dead mount's pages where the kernel takes no more notices. It neither allocates nor locks.
//!
//! Nothing can then unmap a page but the end of its process. So every process that maps a file of the mount is
//! killed, where a notice would have left it to die of `SIGBUS`. That signal could be caught, and the page read again.
//! The pages of files that are merely open are dropped, since they could be mapped at any time.

use std::ffi::CStr;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{Advice, AtFlags, CWD, Mode, OFlags, RawDir, StatxFlags, fadvise, openat, statx};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, getpid, pidfd_getfd, pidfd_open, pidfd_send_signal,
};

use crate::attach::device_of;
use crate::{Device, sys};

/// The files of one mount, as links in `/proc` lead to them.
#[derive(Clone, Copy)]
pub(crate) struct Files {
    pub device: Device,
    /// That of its file handles, if the files that an overlay shows count too. To find those may wait for another mount.
    pub generation: Option<u32>,
}

impl Files {
    /// An overlay hides the device. But its handle ends with that of the file beneath, and it passes a `stat` on.
    fn have(self, dir: BorrowedFd, link: &CStr) -> bool {
        let ask = || statx(dir, link, AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS);
        let lies_beneath = |generation| {
            sys::generation_under_overlay(dir, link) == Some(generation)
                && ask().err() == Some(Errno::NOTCONN)
        };
        device_of(dir, link) == Ok(self.device) || self.generation.is_some_and(lies_beneath)
    }
}

/// Goes through all processes once, and returns whether it has met no page. `is_ours` says whether
/// the file system still exists: after that, its device's number may be another mount's.
pub(crate) fn sweep(files: Files, is_ours: impl Fn() -> bool) -> bool {
    let mut is_clean = true;
    for_each_entry(CWD, c"/proc", |proc, name| {
        let pid = Pid::from_raw(number(name)?).filter(|it| *it != getpid()).ok_or(Errno::SRCH)?;
        let (process, dir) = (pidfd_open(pid, PidfdFlags::empty())?, open(proc, name)?);
        // Its first thread may have ended, and then shows no mappings.
        let mut maps_a_file = None;
        for_each_entry(dir.as_fd(), c"task", |_, thread| {
            if maps_a_file.is_none() {
                for_each_entry(open(proc, thread)?.as_fd(), c"map_files", |mappings, name| {
                    maps_a_file = Some(maps_a_file == Some(true) || files.have(mappings, name));
                    Ok(())
                });
            }
            Ok(())
        });
        if maps_a_file == Some(true) && is_ours() {
            is_clean = false;
            return pidfd_send_signal(&process, Signal::KILL);
        }
        for_each_entry(dir.as_fd(), c"fd", |descriptors, name| {
            if files.have(descriptors, name) && is_ours() {
                let file = pidfd_getfd(&process, number(name)?, PidfdGetfdFlags::empty())?;
                // This leaves a page that is mapped or dirty, and begins to clean the second kind.
                fadvise(&file, 0, None, Advice::DontNeed)?;
                is_clean &= sys::cached_pages(&file)? == 0;
            }
            Ok(())
        });
        Ok(())
    });
    is_clean
}

fn open(dir: BorrowedFd, name: &CStr) -> Result<OwnedFd, Errno> {
    openat(dir, name, OFlags::RDONLY, Mode::empty())
}

fn number(name: &CStr) -> Result<i32, Errno> {
    name.to_str().ok().and_then(|it| it.parse().ok()).ok_or(Errno::SRCH)
}

/// Any entry may go meanwhile, so a failure only ends its own visit.
fn for_each_entry(
    parent: BorrowedFd,
    name: &CStr,
    mut visit: impl FnMut(BorrowedFd, &CStr) -> Result<(), Errno>,
) {
    let Ok(dir) = open(parent, name) else { return };
    let mut buffer = [MaybeUninit::uninit(); 4 << 10];
    let mut entries = RawDir::new(&dir, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        if !entry.file_name().to_bytes().starts_with(b".") {
            _ = visit(dir.as_fd(), entry.file_name());
        }
    }
}
