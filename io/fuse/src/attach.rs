//! Making a mount.
//!
//! Only a FUSE file system that sits on a block device can hear of `sync` and `syncfs`,
//! so we mount on a loop device that holds no data.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::MountAttrFlags;

use crate::{Device, sys};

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
         and each mount takes three of the groups that `sysctl fs.fanotify.max_user_groups` allows"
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

/// Returns a mount of the hidden directory that is attached nowhere.
pub(crate) fn mount(
    device: &OwnedFd,
    loop_device: &Path,
    options: &MountOptions,
) -> Result<OwnedFd, Errno> {
    let mut flags = MountAttrFlags::MOUNT_ATTR_NOATIME;
    flags.set(MountAttrFlags::MOUNT_ATTR_RDONLY, options.read_only);
    flags.set(MountAttrFlags::MOUNT_ATTR_NOSUID, !options.suid);
    flags.set(MountAttrFlags::MOUNT_ATTR_NODEV, !options.dev);
    flags.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, options.no_exec);
    flags.set(MountAttrFlags::MOUNT_ATTR_NOSYMFOLLOW, options.no_symfollow);
    let mut settings = vec![("subtype", options.name), ("blksize", "4096")];
    settings.extend([("allow_other", ""), ("default_permissions", "")]);
    settings.extend(options.read_only.then_some(("ro", "")));
    settings.extend(options.sync.then_some(("sync", "")));
    // `df -l` and its like take a file system for a remote one if its source has a colon. So the path of the
    // device leads through a link of such a name, in a working directory of its own.
    let mount = || {
        let (dir, link) = (sys::mount_nowhere("tmpfs", &[])?, format!("{}:", options.name));
        rustix::fs::symlinkat("/", &dir, &link)?;
        sys::enter_alone(&dir)?;
        let source = link + &loop_device.to_string_lossy();
        sys::mount_connection(device, Some(source.as_ref()), &settings, flags)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, mount);
        thread.map_err(|_| Errno::AGAIN)?.join().expect("a system call does not panic")
    })
}

/// The device of a file system. An empty path means `dir` itself.
pub(crate) fn device_of(dir: impl AsFd, path: impl rustix::path::Arg) -> Result<Device, Errno> {
    // Asking for no field keeps the kernel from sending a request, which nobody may be reading.
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    let stat = rustix::fs::statx(dir, path, flags, StatxFlags::empty())?;
    Ok(Device { major: stat.stx_dev_major, minor: stat.stx_dev_minor })
}

/// The handshake cannot set this. The mount works without it.
pub(crate) fn raise_read_ahead(device: Device) {
    let read_ahead = format!("/sys/class/bdi/{device}-fuseblk/read_ahead_kb");
    if let Err(error) = std::fs::write(read_ahead, READ_AHEAD_KIB) {
        tracing::debug!(%error, "read-ahead stays at the kernel's default");
    }
}

/// The node to which a link of `/proc` leads, if it is on that device. No request is sent.
pub fn node_at(link: &Path, device: Device) -> Result<Option<crate::NodeId>, Errno> {
    use rustix::path::Arg;
    if device_of(rustix::fs::CWD, link)? != device {
        return Ok(None);
    }
    Ok(Some(crate::NodeId(link.into_with_c_str(sys::handle_of)?.0)))
}
