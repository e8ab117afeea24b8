//! Mounting and unmounting.
//!
//! Only a FUSE file system that sits on a block device can hear of `sync` and `syncfs`,
//! so we mount on a loop device that holds no data.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};

const READ_AHEAD_KIB: &str = "4096";

// The switches here are off by default. What each gains, and when to turn it on, stands beside its
// flag in tools/baton/src/mount/args.rs.
#[derive(Clone, Debug, Default)]
pub struct MountOptions {
    /// Shown as the type's second half: `fuseblk.NAME`.
    pub name: &'static str,
    pub read_only: bool,
    /// Honour setuid and setgid programs.
    pub suid: bool,
    /// Let device nodes be opened.
    pub dev: bool,
    pub no_exec: bool,
    pub no_symfollow: bool,
    /// Every write is as if its file had been opened with `O_SYNC`.
    pub sync: bool,
    pub generation: crate::Generation,
}

#[derive(Debug, thiserror::Error)]
pub enum MountError {
    #[error(
        "/dev/fuse is missing: run `modprobe fuse`, or give the container `--device /dev/fuse`"
    )]
    NoDevice,
    #[error("cannot mount on {0}: {1}; name an existing directory")]
    Mountpoint(PathBuf, io::Error),
    #[error(
        "a mount needs the machine's root, and this process {0}: mount as root, or in a privileged \
         container, or mount on the host and bind that into the container"
    )]
    NotRoot(String),
    #[error(
        "/proc is not that of this pid namespace, so the mount could not see its callers: \
         run `mount -t proc proc /proc`, or give `unshare` its `--mount-proc`"
    )]
    ForeignProc,
    #[error(
        "cannot read {0} ({1}), so the mount could not see its callers: it needs a kernel with \
         CONFIG_STACKTRACE, kernel.yama.ptrace_scope below 3, and no security profile that forbids it"
    )]
    NoStacks(&'static str, io::Error),
    #[error(
        "cannot make a loop device ({0}), without which sync and syncfs would not reach the mount: \
         run `modprobe loop`, or make the container privileged"
    )]
    NoLoopDevice(io::Error),
    #[error("Linux has refused the mount ({0}): see `dmesg`, and the rules of any security module")]
    Refused(String),
    #[error(
        "this kernel lacks FUSE features ({0:#x}) without which reads and writes could be wrong: \
         use Linux 5.13 or later"
    )]
    LacksFeatures(u32),
    #[error(
        "cannot watch reads with fanotify ({0}): the kernel needs CONFIG_FANOTIFY_ACCESS_PERMISSIONS, \
         and each mount takes two of the groups that `sysctl fs.fanotify.max_user_groups` allows"
    )]
    NoReadGate(io::Error),
    #[error("the kernel broke off the FUSE handshake ({0}): see `dmesg`")]
    Handshake(Errno),
}

/// Opens what will be our end of a connection.
pub(crate) fn open_device() -> Result<OwnedFd, MountError> {
    let flags = OFlags::RDWR | OFlags::CLOEXEC;
    rustix::fs::open("/dev/fuse", flags, Mode::empty()).map_err(|error| match error {
        Errno::NOENT | Errno::NODEV => MountError::NoDevice,
        error => MountError::Refused(format!("/dev/fuse: {error}")),
    })
}

/// Clears away a mount whose daemon has died, so that starting again simply works.
fn prepare_mountpoint(mountpoint: &Path) -> io::Result<()> {
    // `statfs`, because the kernel would answer `stat` from its cache.
    if rustix::fs::statfs(mountpoint).is_err_and(|error| error == Errno::NOTCONN) {
        unmount(mountpoint)?;
    }
    if mountpoint.metadata()?.is_dir() { Ok(()) } else { Err(Errno::NOTDIR.into()) }
}

/// Prepares the mountpoint, and returns its path without links or `..`. Those can lead through the mount
/// itself, and a mount that followed them would wait for its own answer.
pub fn resolve_mountpoint(given: &Path) -> Result<PathBuf, MountError> {
    let resolve = || {
        prepare_mountpoint(given)?;
        let real = given.canonicalize()?;
        // The text of a link in `/proc` may be a path of another mount namespace.
        let inode = |it: &Path| it.metadata().map(|it| (it.dev(), it.ino())).ok();
        Ok(if inode(&real) == inode(given) { real } else { std::path::absolute(given)? })
    };
    resolve().map_err(|error| MountError::Mountpoint(given.into(), error))
}

pub(crate) fn mount(
    device: &OwnedFd,
    loop_device: &Path,
    mountpoint: &Path,
    options: &MountOptions,
) -> Result<(), Errno> {
    let mut flags = MountFlags::NOATIME;
    flags.set(MountFlags::RDONLY, options.read_only);
    flags.set(MountFlags::NOSUID, !options.suid);
    flags.set(MountFlags::NODEV, !options.dev);
    flags.set(MountFlags::NOEXEC, options.no_exec);
    flags.set(MountFlags::NOSYMFOLLOW, options.no_symfollow);
    flags.set(MountFlags::SYNCHRONOUS, options.sync);
    let data = format!(
        "fd={},rootmode=40000,user_id={},group_id={},allow_other,default_permissions,blksize=4096",
        device.as_raw_fd(),
        rustix::process::getuid().as_raw(),
        rustix::process::getgid().as_raw(),
    );
    let data = CString::new(data).map_err(|_| Errno::INVAL)?;
    rustix::mount::mount(
        loop_device,
        mountpoint,
        format!("fuseblk.{}", options.name),
        flags,
        &*data,
    )
}

/// Takes the mount out of the namespace at once. It ends when its last open file is closed.
pub fn unmount(mountpoint: &Path) -> io::Result<()> {
    Ok(rustix::mount::unmount(mountpoint, UnmountFlags::DETACH)?)
}

/// The major and minor number of a file system. An empty path means `dir` itself.
pub(crate) fn device_of(dir: impl AsFd, path: impl rustix::path::Arg) -> Result<(u32, u32), Errno> {
    // Asking for no field keeps the kernel from sending a request, which nobody may be reading.
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    let stat = rustix::fs::statx(dir, path, flags, StatxFlags::empty())?;
    Ok((stat.stx_dev_major, stat.stx_dev_minor))
}

/// The handshake cannot set this. The mount works without it.
pub(crate) fn raise_read_ahead((major, minor): (u32, u32)) {
    let read_ahead = format!("/sys/class/bdi/{major}:{minor}-fuseblk/read_ahead_kb");
    if let Err(error) = std::fs::write(read_ahead, READ_AHEAD_KIB) {
        tracing::debug!(%error, "read-ahead stays at the kernel's default");
    }
}

/// The node to which a link of `/proc` leads, if it is on that device. No request is sent.
pub fn node_at(link: &Path, device: (u32, u32)) -> Result<Option<crate::NodeId>, Errno> {
    use rustix::path::Arg;
    if device_of(rustix::fs::CWD, link)? != device {
        return Ok(None);
    }
    Ok(Some(crate::NodeId(link.into_with_c_str(crate::sys::handle_of)?.0)))
}
