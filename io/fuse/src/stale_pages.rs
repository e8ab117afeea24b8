//! Gets rid of a dead mount's pages where the kernel takes no more notices. It neither allocates nor locks.
//!
//! Nothing can then unmap a page but the end of its process. So every process that maps a file of the mount is
//! killed, where a notice would have left it to die of `SIGBUS`. That signal could be caught, and the page read again.
//! The pages of files that are merely open are dropped, since they could be mapped at any time.

use std::ffi::CStr;
use std::io::Write;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::fs::{Advice, CWD, Mode, OFlags, RawDir, fadvise, openat};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, getpid, pidfd_getfd, pidfd_open, pidfd_send_signal,
};

use crate::attach::device_of;
use crate::sys;

/// Goes through all processes once, and returns whether it has met no page. `is_ours` says whether
/// the file system still exists: after that, its device's number may be another mount's.
pub(crate) fn sweep(device: (u32, u32), is_ours: impl Fn() -> bool) -> bool {
    let (mut mark, mut is_clean) = ([0; 24], true);
    _ = write!(&mut mark[..], " {:02x}:{:02x} ", device.0, device.1);
    let mark = CStr::from_bytes_until_nul(&mark).unwrap_or_default().to_bytes();
    for_each_number(CWD, c"/proc", |proc, name, number| {
        let pid = Pid::from_raw(number).filter(|it| *it != getpid()).ok_or(Errno::SRCH)?;
        let (process, dir) = (pidfd_open(pid, PidfdFlags::empty())?, open(proc, name)?);
        // Its first thread may have ended, and then shows no mappings.
        let mut maps_a_file = None;
        for_each_number(dir.as_fd(), c"task", |tasks, name, _| {
            if maps_a_file.is_none() {
                maps_a_file = has_a_line_with(open(open(tasks, name)?.as_fd(), c"maps")?, mark);
            }
            Ok(())
        });
        if maps_a_file == Some(true) && is_ours() {
            is_clean = false;
            return pidfd_send_signal(&process, Signal::KILL);
        }
        for_each_number(dir.as_fd(), c"fd", |descriptors, name, number| {
            if device_of(descriptors, name)? == device && is_ours() {
                let file = pidfd_getfd(&process, number, PidfdGetfdFlags::empty())?;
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

/// Visits the entries whose names are numbers. Any may go meanwhile, so a failure only ends its own visit.
fn for_each_number(
    parent: BorrowedFd,
    name: &CStr,
    mut visit: impl FnMut(BorrowedFd, &CStr, i32) -> Result<(), Errno>,
) {
    let Ok(dir) = open(parent, name) else { return };
    let mut buffer = [MaybeUninit::uninit(); 4 << 10];
    let mut entries = RawDir::new(&dir, &mut buffer);
    while let Some(Ok(entry)) = entries.next() {
        let number = entry.file_name().to_str().ok().and_then(|it| it.parse().ok());
        _ = number.map(|number| visit(dir.as_fd(), entry.file_name(), number));
    }
}

/// Whether a line of `/proc/PID/maps` has this device, which is its fourth field. `None` if there is no line.
fn has_a_line_with(maps: OwnedFd, device: &[u8]) -> Option<bool> {
    let (mut text, mut spaces, mut matched, mut outcome) = ([0; 16 << 10], 0, 0, None);
    while let Ok(len @ 1..) = rustix::io::read(&maps, &mut text) {
        outcome = Some(false);
        for &byte in &text[..len] {
            spaces = if byte == b'\n' { 0 } else { spaces + u32::from(byte == b' ') };
            let goes_on = byte == device[matched] && (matched > 0 || spaces == 3);
            matched = if goes_on { matched + 1 } else { 0 };
            if matched == device.len() {
                return Some(true);
            }
        }
    }
    outcome
}
