//! A loop device with one dirty page, whose write-back comes to us and waits for our word.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use rustix::io::Errno;

use crate::{Operation, Piece, own_file, sys};

/// The mount's block size. Writing a whole block reads nothing first.
pub(super) const BLOCK: usize = 4096;
const SECOND_PAGE: u64 = own_file::SIZE / 2;

/// It has a clone of the connection that serves the file, for the [sync guard](super::sync_guard).
pub(crate) struct Trigger(pub(super) Receiver<Firing>, pub(super) OwnedFd);

pub(super) struct Device(pub File);

/// The page is being written, and whoever syncs the device waits. Dropped, it fails the write.
pub(super) struct Firing {
    offset: u64,
    pub outcome: Sender<Result<(), Errno>>,
}

impl Trigger {
    /// Also returns the file that must be behind the loop device.
    pub fn new() -> io::Result<(File, Trigger)> {
        let (fire, firings) = mpsc::channel();
        let (backing, clone) = own_file::in_a_file_system_of_its_own(None, admit_by(fire))?;
        Ok((backing, Trigger(firings, clone)))
    }

    /// For a device whose file another process has been serving by this connection.
    pub fn inherit(connection: OwnedFd) -> io::Result<Trigger> {
        let (fire, firings) = mpsc::channel();
        own_file::inherit(&connection, admit_by(fire))?;
        Ok(Trigger(firings, sys::clone_connection(&connection)?))
    }
}

fn admit_by(fire: Sender<Firing>) -> impl FnMut(&Operation) -> Result<(), Errno> {
    move |operation| {
        let Operation::Write(Piece { offset, .. }) = *operation else { return Ok(()) };
        let (outcome, told) = mpsc::channel();
        let _ = fire.send(Firing { offset, outcome });
        told.recv().unwrap_or(Err(Errno::IO))
    }
}

/// Two pages take turns. The one that is being written will not do, because the kernel may have
/// locked it to move it in memory, and then keeps the lock until the write has ended.
pub(super) fn page_after(written: Option<u64>) -> u64 {
    if written.is_some_and(|offset| offset < SECOND_PAGE) { SECOND_PAGE } else { 0 }
}

impl Device {
    pub fn arm(&self, after: Option<&Firing>) {
        let offset = page_after(after.map(|it| it.offset));
        // Only a lack of memory can fail this, and no sync may pass until it has worked.
        while let Err(error) = self.0.write_all_at(&[0; BLOCK], offset) {
            tracing::error!(%error, "cannot write to the loop device, so syncs must wait");
            std::thread::sleep(Duration::from_secs(1));
        }
    }
}
