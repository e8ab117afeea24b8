//! Mounts a child of the kernel's root inode in the place of that inode.
//!
//! Linux makes the root inode of a FUSE mount before the handshake has agreed on ACLs, and therefore
//! never caches its ACL. Every path that an ordinary user resolves would cost a `GETXATTR`. So the
//! kernel's root is a hidden directory, whose one child is the file system's real root, and only that
//! child is attached at the mount point. The hidden directory is mounted just for a moment, in a mount
//! namespace of our own, so no other process ever sees it.

use std::os::fd::OwnedFd;
use std::path::Path;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::CWD;
use rustix::io::Errno;
use rustix::mount::{MountPropagationFlags, MoveMountFlags, OpenTreeFlags};

use crate::request::{Header, opcode};
use crate::wire::Fields;
use crate::{Attr, Entry, Kernel, NodeId, Reply, sys};

/// The name of the real root in the hidden directory. `/proc/self/mountinfo` shows it.
pub const ROOT_NAME: &str = ".mount-root";
/// The kernel's number for the real root. No file system may use it for another inode.
pub(crate) const REAL_ROOT: NodeId = NodeId(u64::MAX - 1);

/// Translates a number that the kernel has sent.
pub(crate) fn from_kernel(number: u64) -> NodeId {
    if NodeId(number) == REAL_ROOT { NodeId::ROOT } else { NodeId(number) }
}

/// The number to send to a kernel that knows the file system's root as `root`.
pub(crate) fn for_kernel(node: NodeId, root: NodeId) -> u64 {
    if node == NodeId::ROOT { root.0 } else { node.0 }
}

/// Moves the calling thread, for good, into a mount namespace that shares no mounts with any other.
pub(crate) fn enter_private_namespace() -> Result<(), Errno> {
    sys::unshare_mounts()?;
    rustix::mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
}

/// Returns a mount of the real root that is attached nowhere. The hidden directory must be mounted
/// at `mountpoint`, and nobody else may be reading the kernel's requests.
pub(crate) fn detach_real_root(
    kernel: &Kernel,
    mountpoint: &Path,
    buffer: &mut [u8],
) -> Result<OwnedFd, Errno> {
    const LOOK_AGAIN: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    std::thread::scope(|scope| {
        let walk = scope.spawn(|| rustix::mount::open_tree(CWD, mountpoint.join(ROOT_NAME), flags));
        while !walk.is_finished() {
            match rustix::io::read(&kernel.device, &mut *buffer) {
                Ok(len) => answer_walk(kernel, &buffer[..len]),
                Err(_) => {
                    _ = poll(&mut [PollFd::new(&kernel.device, PollFlags::IN)], Some(&LOOK_AGAIN))
                }
            }
        }
        walk.join().expect("a system call does not panic")
    })
}

pub(crate) fn attach(real_root: &OwnedFd, mountpoint: &Path) -> Result<(), Errno> {
    let flags = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_SYMLINKS;
    rustix::mount::move_mount(real_root, "", CWD, mountpoint, flags)
}

/// The attributes given here are placeholders, so the kernel may not keep them.
fn answer_walk(kernel: &Kernel, request: &[u8]) {
    let Ok(header) = Header::decode(&mut Fields(request)) else { return };
    let reply = Reply::new(kernel.clone(), header.id, header.takes_a_reply());
    let attr = Attr { ino: 1, mode: libc::S_IFDIR | 0o755, nlink: 2, ..Attr::default() };
    match header.opcode {
        opcode::LOOKUP => reply.entry(&Entry {
            node: REAL_ROOT,
            attr,
            name_timeout: Duration::from_secs(u32::MAX.into()),
            attr_timeout: Duration::ZERO,
        }),
        opcode::GETATTR => reply.attr(&attr, Duration::ZERO),
        // A security module may ask for a label.
        opcode::GETXATTR => reply.error(Errno::NODATA),
        _ => {}
    }
}
