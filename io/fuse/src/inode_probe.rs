//! Calls that we make on our own mount, to learn or change what no notice can.
//!
//! Each sends us requests, so it must not run on a thread that answers them. We reach an inode by
//! its file handle, and hold nothing open between calls, which would keep the mount busy.

use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, Mode, OFlags, RawDir, SeekFrom, Statx, StatxFlags, statx};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::attach::device_of;
use crate::hidden_root::SideDoor;
use crate::kernel::Generation;
use crate::pause::{Awaited, RENAME_LOCK};
use crate::probers::Probers;
use crate::reply::MARKED_TRANSFER;
use crate::{Device, MountRow, NodeId, sys, wire};

/// An extended attribute that no file has, and that [`Visited::pass_lock`] asks to remove.
pub(crate) const LOCK_XATTR: &str = "system.fuse_lock";
/// One look for write-backs covers so many bytes. Its buffer is never filled.
pub const PROBED_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub struct InodeProbe {
    pub mountpoint: PathBuf,
    pub device: Device,
    pub(crate) side_door: SideDoor,
    pub generation: Generation,
    pub(crate) probers: Arc<Probers>,
}

/// An inode that the kernel has.
pub struct Visited(pub(crate) OwnedFd, #[expect(dead_code)] Awaited);

impl InodeProbe {
    /// The kernel expires the name of what is visited.
    pub fn visit(&self, node: NodeId) -> Result<Visited, Errno> {
        let handle = (wire::for_kernel(node, wire::REAL_ROOT), self.generation.of(node));
        sys::open_node(&self.open_root()?, handle, OFlags::PATH)
            .map(|it| Visited(it, Awaited::new(node)))
    }

    /// An unmount fails while the result lasts. `None` if the mount is not in its place. This sends no request.
    pub fn keep_busy(&self) -> Option<OwnedFd> {
        let there =
            rustix::fs::open(&self.mountpoint, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        there.ok().filter(|it| device_of(it, "") == Ok(self.device))
    }

    /// Reaches a directory by its path, which leaves its name as it is.
    pub fn walk_to(&self, dir: NodeId, path: &Path) -> Result<Visited, Errno> {
        let flags = OFlags::DIRECTORY | OFlags::PATH | OFlags::CLOEXEC;
        self.if_it_is(dir, rustix::fs::open(path, flags, Mode::empty())?)
    }

    fn if_it_is(&self, node: NodeId, reached: OwnedFd) -> Result<Visited, Errno> {
        let found =
            statx(&reached, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        let is_right = (device_of(&reached, "")?, found.stx_ino) == (self.device, node.ino().0);
        is_right.then(|| Visited(reached, Awaited::new(node))).ok_or(Errno::NOENT)
    }

    /// The kernel passes on every `statfs`. Returns whether one has gone through its queue.
    pub fn send_a_request(&self) -> bool {
        self.side_door.open().and_then(rustix::fs::fstatfs).is_err_and(|it| it == Errno::NODATA)
    }

    /// Returns once the file's write-backs in [`PROBED_BYTES`] from each of `starts` have been answered.
    ///
    /// Before Linux 6.16 a page whose write-back is held back counts as clean. But a read past the page cache
    /// waits for the write-backs in its range if there are any, and takes no lock if there are none.
    pub fn wait_for_write_backs(&self, file: NodeId, starts: &[u64]) -> Result<(), Errno> {
        let file = self.open_unheard(file)?;
        let mut buffer = Box::<[u8]>::new_uninit_slice(PROBED_BYTES as usize);
        starts.iter().try_for_each(|at| rustix::io::pread(&file, &mut *buffer, *at).map(drop))
    }

    /// Its requests are answered without the cluster.
    fn open_unheard(&self, file: NodeId) -> Result<OwnedFd, Errno> {
        let root = self.open_attached_root().map_or_else(|| self.open_root(), Ok)?;
        let open = || sys::open_node(&root, (file.0, self.generation.of(file)), OFlags::RDONLY);
        self.probers.probe(Some(file), open)
    }

    /// A copy of another thread's descriptor, if that still leads to this file. It shares the offset.
    pub fn borrow(
        &self,
        (process, thread): (u32, u32),
        descriptor: i32,
        file: NodeId,
    ) -> Result<OwnedFd, Errno> {
        let open = |id, flags| pidfd_open(Pid::from_raw(id as i32).ok_or(Errno::SRCH)?, flags);
        // Before Linux 6.9 only a process's first thread can be asked, which may have ended.
        let holder = open(thread, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD))
            .or_else(|_| open(process, PidfdFlags::empty()))?;
        let copy = pidfd_getfd(holder, descriptor, PidfdGetfdFlags::empty())?;
        self.if_it_is(file, copy).map(|it| it.0)
    }

    /// Any directory of the file system will do. The side door is the slower way to one.
    fn open_root(&self) -> Result<OwnedFd, Errno> {
        let by_path = self.open_mount(&self.mountpoint);
        by_path.map_or_else(|| open_directory(&self.side_door.open()?), Ok)
    }

    /// For those whom a sync waits for, since the side door waits for every sync. The first mount may have
    /// been moved, or outlived by a bind mount. `None` if there is none in our mount namespace.
    pub(crate) fn open_attached_root(&self) -> Option<OwnedFd> {
        self.open_mount(&self.mountpoint).or_else(|| {
            let rows = MountRow::all().ok()?;
            rows.iter()
                .filter(|it| it.device == self.device)
                .find_map(|it| self.open_mount(&it.point))
        })
    }

    fn open_mount(&self, at: &Path) -> Option<OwnedFd> {
        // What is there may be another file system, which only an `O_PATH` open does not wait for.
        let open = |flags| {
            let there = rustix::fs::open(at, flags | OFlags::CLOEXEC, Mode::empty());
            there.ok().filter(|it| device_of(it, "") == Ok(self.device))
        };
        // To open `.` in our root would be a walk, and wait for the names there that are in doubt.
        open(OFlags::PATH).and_then(|_| open(OFlags::DIRECTORY))
    }
}

fn open_directory(dir: &OwnedFd) -> Result<OwnedFd, Errno> {
    rustix::fs::openat(dir, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
}

impl Visited {
    /// The last attributes that the kernel has taken in: where it ends a read, and by whom it tests ownership.
    pub fn believed(&self) -> Result<Statx, Errno> {
        statx(&self.0, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS)
    }

    /// Makes the kernel ask us. Returns our answer, which it may have ignored.
    pub fn ask(&self) -> Result<Statx, Errno> {
        statx(&self.0, "", AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC, StatxFlags::BASIC_STATS)
    }

    /// Makes the kernel ask us, and returns whether it then has a [marked](crate::Reply::marked_attr) answer.
    pub fn takes_in_a_marked_answer(&self) -> Result<bool, Errno> {
        self.ask()?;
        Ok(self.believed()?.stx_blksize == MARKED_TRANSFER)
    }

    /// Returns once the kernel has given us the inode's lock. Every call that had it before has then
    /// taken in its answer. Removing an attribute is the cheapest call that takes the lock.
    pub fn pass_lock(&self) -> Result<(), Errno> {
        let path = format!("/proc/thread-self/fd/{}", self.0.as_raw_fd());
        match rustix::fs::removexattr(path, LOCK_XATTR) {
            Ok(()) | Err(Errno::NODATA) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Reads the start of this directory's listing once for each of `times`. The kernel always asks
    /// for entries there.
    pub fn begin_listing(&self, mut times: impl Iterator) -> Result<(), Errno> {
        let (dir, mut buffer) = (open_directory(&self.0)?, Vec::with_capacity(4 << 10));
        times.try_for_each(|_| {
            rustix::fs::seek(&dir, SeekFrom::Start(0))?;
            RawDir::new(&dir, buffer.spare_capacity_mut()).next().transpose().map(drop)
        })
    }

    pub fn make_directory(&self, name: &[u8]) -> Result<(), Errno> {
        rustix::fs::mkdirat(&self.0, name, Mode::empty())
    }

    pub fn rename_into(&self, other: &Visited, name: &[u8]) -> Result<(), Errno> {
        let _awaited = Awaited::new(RENAME_LOCK);
        rustix::fs::renameat(&self.0, name, &other.0, name)
    }

    /// Makes the kernel find a name in this directory.
    pub fn look_up(&self, name: &[u8]) -> Result<(), Errno> {
        let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
        statx(&self.0, name, flags, StatxFlags::empty()).map(drop)
    }
}
