//! Finding again what a mount shows.
//!
//! No path leads through a dead mount. What lay in one is found by another mount of its file system, or by its device.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use baton_fuse::{Device, real_root};
use rustix::fs::{CWD, ResolveFlags};
use rustix::mount::{MountFlags, OpenTreeFlags, UnmountFlags, unmount};
use rustix::process::chdir;

use super::calls::{attach, clone, open, open_below, open_mount};
use super::note::{Inner, Inode};
use crate::mounts::{Mount, Table};

pub const THIS_THREAD: &str = "/proc/thread-self";

/// For a thread in a private namespace.
pub struct Sources<'a> {
    /// That namespace's.
    pub table: Table,
    /// A directory that may be covered for a moment.
    pub spare: &'a Path,
    /// The process in whose table the wanted mounts are, unless Linux has detached them.
    pub task: &'a Path,
}

impl Sources<'_> {
    /// A mount that shows the same inode as this one.
    pub fn copy_of(&self, inner: &Inner) -> Option<OwnedFd> {
        let mount = &inner.mount;
        // The note of one that has been detached may name a device that is another's by now.
        let is_alike = |it: &&Mount| (it.kind(), it.source()) == (mount.kind(), mount.source());
        let mut alike = Vec::from_iter(self.table.with_device(mount.device()).filter(is_alike));
        alike.first()?;
        alike.sort_by_key(|it| it.point() != mount.point());
        alike
            .into_iter()
            .find_map(|it| self.by_another(inner, it))
            .or_else(|| self.by_device(inner))
    }

    fn by_another(&self, inner: &Inner, other: &Mount) -> Option<OwnedFd> {
        let below = inner.mount.root().strip_prefix(other.root()).ok()?;
        let top = open_mount(Path::new(THIS_THREAD), other)?;
        if below.as_os_str().is_empty() {
            return self.find(inner, &top, below);
        }
        // A clone has no mount that covers the path. Before Linux 6.15, it must be attached to be cloned.
        let bare = clone(&top, OpenTreeFlags::empty()).ok()?;
        attach(&bare, &open(self.spare).ok()?).ok()?;
        let copy = self.find(inner, &bare, below);
        unmount(self.spare, UnmountFlags::DETACH).ok().and(copy)
    }

    /// Given the device of a file system that is mounted, Linux mounts the same one.
    fn by_device(&self, inner: &Inner) -> Option<OwnedFd> {
        let (mount, spare) = (&inner.mount, self.spare);
        let (source, kind) = (mount.source(), OsStr::from_bytes(mount.kind()));
        let number = rustix::fs::stat(&source).ok()?.st_rdev;
        let (major, minor) = (rustix::fs::major(number), rustix::fs::minor(number));
        (Device { major, minor } == mount.device()).then_some(())?;
        let again = |flags| rustix::mount::mount(&source, spare, kind, flags, None);
        again(MountFlags::empty()).or_else(|_| again(MountFlags::RDONLY)).ok()?;
        // One of batonfs then shows its hidden directory, in which no name may be looked up.
        let top = match mount.is_ours() {
            true => chdir(spare).ok().and_then(|()| real_root(CWD, mount.generation()?).ok()),
            false => open(spare).ok(),
        };
        let copy = top.and_then(|top| self.find(inner, &top, mount.root()));
        unmount(spare, UnmountFlags::DETACH).ok().and(copy)
    }

    /// Clones what is at `below`, if it is the root of that mount.
    fn find(&self, inner: &Inner, top: &OwnedFd, below: &Path) -> Option<OwnedFd> {
        let below = if inner.mount.has_lost_its_root() { below.parent()? } else { below };
        let found = match below.as_os_str().is_empty() {
            true => top.try_clone().ok()?,
            false => open_below(top, below, ResolveFlags::NO_XDEV).ok()?,
        };
        let is_noted = inner.inodes.is_some_and(|it| Inode::of(&found) == Some(it.root));
        // Had the walk found another inode under that name, Linux would have taken the name from this one.
        let has_that_name = || {
            let is_same = |it: &Mount| {
                (it.device(), it.root()) == (inner.mount.device(), inner.mount.root())
                    && !it.has_lost_its_root()
            };
            Table::of(self.task).is_ok_and(|now| now.get(inner.mount.id()).is_some_and(is_same))
        };
        (is_noted || has_that_name()).then(|| clone(&found, OpenTreeFlags::empty()).ok())?
    }
}
