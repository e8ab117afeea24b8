//! The system calls on mounts, by descriptors.

use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::Path;

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, Statx, StatxFlags, openat2, statx};
use rustix::io::Errno;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};

use crate::mounts::Mount;

/// It sends a mount's root no request.
pub fn open(path: &Path) -> Result<OwnedFd, Errno> {
    rustix::fs::openat(CWD, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}

/// The same by a path without symbolic links, as those of the table are.
pub fn open_below(dir: impl AsFd, path: &Path, how: ResolveFlags) -> Result<OwnedFd, Errno> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    openat2(dir, path, flags, Mode::empty(), how | ResolveFlags::NO_SYMLINKS)
}

/// What the name is, beneath any mounts on it.
pub fn open_bare(dir: &OwnedFd, name: &Path, how: ResolveFlags) -> Result<OwnedFd, Errno> {
    // Nothing is mounted in a clone.
    open_below(clone(dir, OpenTreeFlags::empty())?, name, how)
}

/// The root of that very mount, if its path in the table of `task` leads to it.
pub fn open_mount(task: &Path, mount: &Mount) -> Option<OwnedFd> {
    walk_to(task, mount, ResolveFlags::empty())
}

/// The id that no other mount will ever have, from Linux 6.8 on. No file system on its path is asked.
pub fn unique_id(task: &Path, mount: &Mount) -> Option<u64> {
    const MNT_ID_UNIQUE: u32 = 0x4000;
    let root = walk_to(task, mount, ResolveFlags::CACHED)?;
    let stat = cached(&root, StatxFlags::from_bits_retain(MNT_ID_UNIQUE)).ok()?;
    (stat.stx_mask & MNT_ID_UNIQUE != 0).then_some(stat.stx_mnt_id)
}

fn walk_to(task: &Path, mount: &Mount, how: ResolveFlags) -> Option<OwnedFd> {
    let path = Path::new(".").join(mount.point().strip_prefix("/").ok()?);
    let found = open_below(open(&task.join("root")).ok()?, &path, how).ok()?;
    is_root_of(&found, mount).then_some(found)
}

pub fn is_root_of(file: &OwnedFd, mount: &Mount) -> bool {
    let is_a_root =
        |it: &Statx| it.stx_attributes.contains(rustix::fs::StatxAttributes::MOUNT_ROOT);
    cached(file, StatxFlags::MNT_ID).is_ok_and(|it| it.stx_mnt_id == mount.id() && is_a_root(&it))
}

/// What Linux knows of it without a request.
pub fn cached(file: &OwnedFd, fields: StatxFlags) -> Result<Statx, Errno> {
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, fields)
}

/// It leads to that very mount, even if it is covered.
pub fn link_to(file: &OwnedFd) -> String {
    format!("/proc/thread-self/fd/{}", file.as_raw_fd())
}

pub fn clone(of: impl AsFd, how: OpenTreeFlags) -> Result<OwnedFd, Errno> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    open_tree(of, "", how | flags | OpenTreeFlags::AT_EMPTY_PATH)
}

pub const BY_DESCRIPTORS: MoveMountFlags =
    MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH.union(MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH);

pub fn attach(mount: &OwnedFd, on: &OwnedFd) -> Result<(), Errno> {
    move_mount(mount, "", on, "", BY_DESCRIPTORS)
}

/// From Linux 6.5 on.
pub fn attach_beneath(mount: &OwnedFd, top: &OwnedFd) -> Result<(), Errno> {
    move_mount(mount, "", top, "", BY_DESCRIPTORS | MoveMountFlags::MOVE_MOUNT_BENEATH)
}

/// Runs `work` on a thread that has a private copy of the mount namespace.
pub fn in_private<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    let work = || {
        baton_fuse::enter_private_namespace()?;
        work()
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, work)?.join().expect("it does not panic")
    })
}
