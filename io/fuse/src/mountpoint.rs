//! Entering and leaving the path at which programs find the mount.
//!
//! A dead mount fails every call, while the directory below it would take writes and deny that files exist.
//! So a dead mount is detached only when another lies beneath it, or once its successor has been unmounted.
//! `journal/bugs/L1006-restart-uncovers-the-disk.md` has the alternatives.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{
    MountPropagationFlags, MoveMountFlags, UnmountFlags, mount_change, move_mount,
};
use serde::{Deserialize, Serialize};

use crate::attach::device_of;
use crate::{Device, MountError, MountRow};

/// Returns the directory's path without links or `..`. Those can lead through the mount itself, and a
/// mount that followed them would wait for its own answer. A dead mount may be there.
pub fn resolve_mountpoint(given: &Path) -> Result<PathBuf, MountError> {
    let resolve = || {
        let top = Top::of(given)?;
        let real = std::fs::read_link(top.link())?;
        // The text of a link in `/proc` may be a path of another mount namespace.
        let is_same = Top::of(&real).and_then(|it| it.identity()) == top.identity();
        if is_same { Ok(real) } else { std::path::absolute(given) }
    };
    resolve().map_err(|error| MountError::Mountpoint(given.into(), error))
}

/// Whether the path leads to a mount whose connection has ended. It waits for one that is frozen.
pub fn is_dead(mountpoint: &Path) -> bool {
    Top::of(mountpoint).is_ok_and(|it| it.is_dead())
}

/// Takes the mount out of the namespace at once. It ends when its last open file is closed.
pub fn unmount(mountpoint: &Path) -> io::Result<()> {
    Top::of(mountpoint)?.spare_outsiders()?;
    Ok(rustix::mount::unmount(mountpoint, UnmountFlags::DETACH)?)
}

/// Detaches the dead mounts that lie on another. An old kernel leaves such a pile, and so does a mount that is
/// killed as it enters.
pub fn uncover(mountpoint: &Path) -> Result<(), Errno> {
    let mut top = Top::of(mountpoint)?;
    while top.covers_its_kind() && top.is_dead() {
        top.detach()?;
        top = Top::of(mountpoint)?;
    }
    Ok(())
}

/// The device of the dead mount that lies beneath ours, if one does.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Covered(Option<Device>);

/// Attaches `root`, in the place of any dead mount.
pub(crate) fn enter(root: &OwnedFd, mountpoint: &Path) -> Result<Covered, Errno> {
    uncover(mountpoint)?;
    let (top, from) = (Top::of(mountpoint)?, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH);
    let (is_dead, how) = (top.is_dead(), from | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS);
    let beneath = how | MoveMountFlags::MOVE_MOUNT_BENEATH;
    if is_dead && move_mount(root, "", CWD, mountpoint, beneath).is_ok() {
        return top.detach().map(|()| Covered(None));
    }
    let device = device_of(&top.0, "")?;
    // Before Linux 6.5 a mount can only go on top.
    move_mount(root, "", CWD, mountpoint, how)?;
    Ok(Covered(is_dead.then_some(device)))
}

impl Covered {
    /// Detaches it if an unmount has brought it to light.
    pub(crate) fn clear(&self, mountpoint: &Path) {
        let is_it = |top: &Top| device_of(&top.0, "").is_ok_and(|it| self.0 == Some(it));
        _ = Top::of(mountpoint).map(|top| (is_it(&top) && top.is_dead()).then(|| top.detach()));
    }
}

/// The uppermost directory at a path, as it was when we looked. Only `is_dead` sends it a request.
struct Top(OwnedFd);

#[derive(PartialEq)]
struct Identity {
    mount: u64,
    inode: u64,
}

impl Top {
    fn of(path: &Path) -> Result<Top, Errno> {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        rustix::fs::open(path, flags, Mode::empty()).map(Top)
    }

    fn link(&self) -> String {
        format!("/proc/thread-self/fd/{}", self.0.as_raw_fd())
    }

    fn identity(&self) -> Result<Identity, Errno> {
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
        let stat = rustix::fs::statx(&self.0, "", flags, StatxFlags::MNT_ID | StatxFlags::INO)?;
        Ok(Identity { mount: stat.stx_mnt_id, inode: stat.stx_ino })
    }

    fn is_dead(&self) -> bool {
        // The kernel would answer `stat` from its cache.
        matches!(rustix::fs::fstatfs(&self.0), Err(Errno::NOTCONN | Errno::CONNABORTED))
    }

    /// Whether its parent is a mount of the same type on the same path.
    fn covers_its_kind(&self) -> bool {
        let table = MountRow::all().unwrap_or_default();
        let row = |id| table.iter().find(|it| it.id == id);
        let Some(own) = self.identity().ok().and_then(|it| row(it.mount)) else { return false };
        row(own.parent).is_some_and(|it| it.point == own.point && it.kind == own.kind)
    }

    /// By its descriptor, so that nothing beneath it is detached if another process has been quicker.
    fn detach(&self) -> Result<(), Errno> {
        self.spare_outsiders()?;
        rustix::mount::unmount(self.link(), UnmountFlags::DETACH)
    }

    /// Linux repeats each unmount in the peers of that mount's parent, and a bind is a peer of its original. So
    /// before a tree with mounts in its mounts goes, all become slaves. Any other tree stays as it is, so that its
    /// copies in containers go with it.
    fn spare_outsiders(&self) -> Result<(), Errno> {
        let (id, table) = (self.identity()?.mount, MountRow::all().unwrap_or_default());
        let inside = |outer| table.iter().filter(move |it| it.parent == outer);
        let is_flat = inside(id).all(|it| inside(it.id).next().is_none());
        if is_flat && table.iter().any(|it| it.id == id) {
            return Ok(());
        }
        mount_change(self.link(), MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)
    }
}
