//! Hears of `sync` and `syncfs` under a kernel that sends no request for them.
//!
//! Both calls end by writing the dirty pages of the mount's block device, and waiting for them. So
//! that device always has one page that is dirty or being written, and we serve the file behind it.
//! When the write comes, we first dirty the next page, then sync, and only then let the write end.
//! Whenever a caller looks, it therefore finds a page whose sync has not begun, and waits for it.
//! It does not matter who writes the page, or why: the kernel's own write-back costs only a sync.
//!
//! `journal/sync-on-old-kernels.md` goes through the races.

mod sync_guard;
mod trigger;

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::io::Errno;

use self::sync_guard::SyncGuard;
pub(crate) use self::trigger::Trigger;
use self::trigger::{Device, Firing};
use crate::unstarted::Unstarted;
use crate::wire::OWN_FILE;
use crate::{
    Custody, InodeProbe, Kernel, Operation, Reply, RequestId, own_file, side_process, sys,
};

pub(crate) struct Sentinel {
    kernel: Kernel,
    inode_probe: InodeProbe,
    device: Device,
    guard: Option<SyncGuard>,
    /// Passes a `SyncFs` to the file system.
    pub ask: OnceLock<Box<dyn Fn(Reply) + Send + Sync>>,
    syncs: AtomicU64,
    /// With which the write-back of our own file is to fail.
    error: Mutex<Option<Errno>>,
}

impl Sentinel {
    pub fn post(
        loop_device: File,
        Trigger(firings, backing): Trigger,
        (kernel, custody): (Kernel, Custody),
        inode_probe: InodeProbe,
    ) -> Arc<Sentinel> {
        let (ask, syncs, error) = Default::default();
        let guard = sync_guard::start(&loop_device, backing, custody).inspect_err(|error| {
            tracing::warn!(%error, "if this mount dies, only the first sync after that will fail");
        });
        let (device, guard) = (Device(loop_device), guard.ok());
        let sentinel = Arc::new(Sentinel { kernel, inode_probe, device, guard, ask, syncs, error });
        let posted = Arc::downgrade(&sentinel);
        // Firings come one at a time. But the thread of one may be the last to use the mount or the
        // device, and letting go of those waits for the next firing. So each gets its own thread.
        std::thread::spawn(move || {
            for (firing, posted) in firings.into_iter().zip(std::iter::repeat(posted)) {
                Unstarted::new(move || _ = posted.upgrade().map(|it| it.handle(firing))).start();
            }
        });
        sentinel
    }

    /// The file system must be mounted already, since mounting drops the device's pages.
    pub fn arm(&self) {
        self.device.arm(None);
    }

    /// The loop device, and the connection that serves its file.
    pub fn bequeath(&self) -> io::Result<[OwnedFd; 2]> {
        let guard = self.guard.as_ref().ok_or(Errno::SRCH)?;
        Ok([self.device.0.try_clone()?.into(), guard.lend_backing()?])
    }

    fn handle(&self, firing: Firing) {
        // It stays open until the firing has ended, since closing it may end the mount.
        let (mut root, mut outcome) = (None, Ok(()));
        if !self.kernel.is_unmounted() {
            self.device.arm(Some(&firing));
            if let Some(error) = self.sync().err().filter(|_| !self.kernel.is_unmounted()) {
                root = self.inode_probe.open_attached_root();
                outcome = root.as_ref().and_then(|it| self.record(error, it).ok()).ok_or(error);
            }
        }
        _ = firing.outcome.send(outcome);
        drop(root);
    }

    /// Has a serving thread pass a `SyncFs` to the file system, and waits for the answer.
    fn sync(&self) -> Result<(), Errno> {
        let (tell, outcome) = mpsc::channel();
        // The kernel numbers its requests evenly. The last sync may not be over, though it is answered.
        let id = RequestId(2 * self.syncs.fetch_add(1, SeqCst) + 3);
        let mut reply = Reply::new(self.kernel.clone(), id, false);
        reply.observer = Some(Box::new(move |outcome| _ = tell.send(outcome)));
        Some(reply).filter(|_| !self.kernel.has_ended()).map(self.ask.wait());
        outcome.recv().unwrap_or(Err(Errno::IO))
    }

    /// Records an error in the mount's superblock, where `syncfs` finds it once through each open
    /// file. The device could tell only one of several callers, and only `EIO`. What records an
    /// error there is a failed write-back, so we make one, in a file that has no name.
    fn record(&self, error: Errno, root: &OwnedFd) -> Result<(), Errno> {
        let file = File::from(sys::open_node(root, (OWN_FILE.0, 0), OFlags::RDWR)?);
        *self.error.lock() = Some(error);
        // The store can wait for a write-back of that page, with its address space locked. If that space
        // were ours, the threads that are to answer the write-back could be waiting for the lock.
        let child = side_process::fork(c"fuse-store", [file.as_fd()], sys::store_through_a_mapping);
        let status = child.ok().and_then(side_process::wait_for);
        status.filter(|it| it.exit_status() == Some(0)).ok_or(Errno::FAULT)?;
        let _ = file.sync_data();
        if self.error.lock().take().is_none() { Ok(()) } else { Err(Errno::IO) }
    }

    pub fn answer_for_own_file(&self, operation: &Operation, reply: Reply) {
        let is_write = matches!(operation, Operation::WriteBack(_));
        let error = self.error.lock().take_if(|_| is_write);
        match error {
            Some(error) => reply.error(error),
            None => own_file::answer(operation, reply, false),
        }
    }

    /// The connection has ended. If it was aborted, the trigger stays armed, and syncs fail.
    pub fn stand_down(&self) {
        // Otherwise the kernel might write the page after we have gone, and log an I/O error.
        if self.kernel.is_unmounted() {
            _ = self.device.0.sync_data();
        }
    }
}
