//! Mounting and unmounting.
//!
//! Only a FUSE file system that sits on a block device can hear of `sync` and `syncfs`,
//! so we mount on a loop device that holds no data. Where that is not allowed we make a plain
//! FUSE mount, through `fusermount3` if we are not root, and tell the caller what is missing.

use std::ffi::CString;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};

const READ_AHEAD_KIB: &str = "4096";

// The switches here are off by default. What each gains, and when to turn it on, stands beside its
// flag in tools/baton/src/mount/mod.rs.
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
    /// Make a plain FUSE mount even where a loop device is to be had.
    pub plain: bool,
    /// Let files be mapped for writing even on a plain mount, where `syncfs` does not save their stores.
    pub loose_mappings: bool,
    /// Goes into every file handle, so that one of another file system with the same node ids is stale.
    pub generation: u32,
}

#[derive(Debug, thiserror::Error)]
pub enum MountError {
    #[error(
        "/dev/fuse is missing: run `modprobe fuse`, or give the container `--device /dev/fuse`"
    )]
    NoDevice,
    #[error("cannot mount on {0}: {1}; name an existing directory")]
    Mountpoint(PathBuf, io::Error),
    #[error("mounting is not allowed ({0}): run as root, or install the fuse3 package")]
    Refused(String),
    #[error(
        "this kernel lacks FUSE features ({0:#x}) without which reads and writes could be wrong: \
         use Linux 5.13 or later"
    )]
    LacksFeatures(u32),
    #[error("the kernel broke off the FUSE handshake ({0}): see `dmesg`")]
    Handshake(Errno),
}

/// Returns our end of the connection, and whether the mount sits on the loop device.
pub(crate) fn attach(
    mountpoint: &Path,
    loop_device: Option<&Path>,
    options: &MountOptions,
) -> Result<(OwnedFd, bool), MountError> {
    let device = match rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())
    {
        Ok(device) => device,
        Err(Errno::NOENT | Errno::NODEV) => return Err(MountError::NoDevice),
        Err(error) => return Err(MountError::Refused(format!("/dev/fuse: {error}"))),
    };
    if let Some(source) = loop_device {
        match mount(&device, "fuseblk", source, mountpoint, options) {
            Ok(()) => return Ok((device, true)),
            Err(error) => tracing::info!("cannot mount on a loop device: {error}"),
        }
    }
    let device = match mount(&device, "fuse", Path::new(options.name), mountpoint, options) {
        Ok(()) => device,
        Err(Errno::PERM) => mount_through_fusermount(mountpoint, options)
            .map_err(|error| MountError::Refused(format!("fusermount3: {error}")))?,
        Err(error) => return Err(MountError::Refused(error.to_string())),
    };
    Ok((device, false))
}

/// Clears away a mount whose daemon has died, so that starting again simply works.
pub(crate) fn prepare_mountpoint(mountpoint: &Path) -> io::Result<()> {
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
        Ok(if inode(&real) == inode(given) { real } else { given.into() })
    };
    resolve().map_err(|error| MountError::Mountpoint(given.into(), error))
}

fn mount(
    device: &OwnedFd,
    kind: &str,
    source: &Path,
    mountpoint: &Path,
    options: &MountOptions,
) -> Result<(), Errno> {
    let mut flags = MountFlags::NOATIME;
    flags.set(MountFlags::RDONLY, options.read_only);
    flags.set(MountFlags::NOSUID, !options.suid);
    flags.set(MountFlags::NODEV, !options.dev);
    flags.set(MountFlags::NOEXEC, options.no_exec);
    let data = format!(
        "fd={},rootmode=40000,user_id={},group_id={},allow_other,default_permissions{}",
        device.as_raw_fd(),
        rustix::process::getuid().as_raw(),
        rustix::process::getgid().as_raw(),
        if kind == "fuseblk" { ",blksize=4096" } else { "" },
    );
    let data = CString::new(data).map_err(|_| Errno::INVAL)?;
    rustix::mount::mount(source, mountpoint, format!("{kind}.{}", options.name), flags, &*data)
}

/// The setuid helper mounts, and passes the device back over a socket.
fn mount_through_fusermount(mountpoint: &Path, options: &MountOptions) -> io::Result<OwnedFd> {
    let mut list = format!("default_permissions,noatime,fsname={0},subtype={0}", options.name);
    list += if options.read_only { ",ro" } else { "" };
    list += if options.no_exec { ",noexec" } else { "" };
    let (ours, theirs) = UnixStream::pair()?;
    run(Command::new("fusermount3")
        .args(["-o", &list, "--"])
        .arg(mountpoint)
        .env("_FUSE_COMMFD", "0")
        .stdin(Stdio::from(OwnedFd::from(theirs))))?;

    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let (byte, flags) = (&mut [0], RecvFlags::CMSG_CLOEXEC);
    rustix::net::recvmsg(&ours, &mut [IoSliceMut::new(byte)], &mut control, flags)?;
    let device = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    device.ok_or_else(|| io::Error::other("it passed no descriptor back"))
}

fn run(command: &mut Command) -> io::Result<()> {
    let output = command.output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    if output.status.success() { Ok(()) } else { Err(io::Error::other(complaint.trim())) }
}

/// Takes the mount out of the namespace at once. It ends when its last open file is closed.
pub fn unmount(mountpoint: &Path) -> io::Result<()> {
    match rustix::mount::unmount(mountpoint, UnmountFlags::DETACH) {
        Err(Errno::PERM) => run(Command::new("fusermount3").args(["-uz", "--"]).arg(mountpoint)),
        result => Ok(result?),
    }
}

/// The major and minor number of a file system. An empty path means `dir` itself.
pub(crate) fn device_of(dir: impl AsFd, path: impl rustix::path::Arg) -> Result<(u32, u32), Errno> {
    // Asking for no field keeps the kernel from sending a request, which nobody may be reading.
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
    let stat = rustix::fs::statx(dir, path, flags, StatxFlags::empty())?;
    Ok((stat.stx_dev_major, stat.stx_dev_minor))
}

/// The handshake cannot set this. The mount works without it.
pub(crate) fn raise_read_ahead(mountpoint: &Path) {
    let Ok((major, minor)) = device_of(CWD, mountpoint) else { return };
    let suffix = if major == 0 { "" } else { "-fuseblk" };
    let read_ahead = format!("/sys/class/bdi/{major}:{minor}{suffix}/read_ahead_kb");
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
    Ok(Some(crate::NodeId(link.into_with_c_str(crate::sys::node_of)?)))
}
