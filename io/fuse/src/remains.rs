//! Which files of a dead mount are still in use.
//!
//! `/proc` does not show one that only a socket, a ring of io_uring or a loop device has. But once Linux has dropped the
//! names that nobody uses, it has an inode exactly as long as something refers to it, and no lookup can bring one back.

use std::path::Path;

use rustix::fs::{CWD, OFlags};
use rustix::io::Errno;
use rustix::mount::{FsPickFlags, fsconfig_reconfigure, fspick};

use crate::mountpoint::is_dead;
use crate::{Device, Generation, NodeId, hidden_root, sys};

/// For each node, whether anything refers to it. It fails for a mount that lives, and waits for one that is frozen.
pub fn are_in_use(
    device: Device,
    generation: Generation,
    nodes: &[NodeId],
) -> std::io::Result<Vec<bool>> {
    let link = std::fs::read_link(format!("/sys/dev/block/{device}"))?;
    let loop_device = Path::new("/dev").join(link.file_name().unwrap_or_default());
    let look = || {
        let hidden = hidden_root::mount_again(&loop_device.to_string_lossy())?;
        // A file handle is opened beside a working directory, since a dead mount opens nothing.
        sys::enter_alone(&hidden)?;
        is_dead(Path::new(".")).then_some(()).ok_or(Errno::BUSY)?;
        // This changes no option, and drops those names.
        let flags = FsPickFlags::FSPICK_EMPTY_PATH | FsPickFlags::FSPICK_CLOEXEC;
        fsconfig_reconfigure(fspick(&hidden, "", flags)?)?;
        let is_in_use =
            |node: &NodeId| match sys::open_node(CWD, (node.0, generation.of(*node)), OFlags::PATH)
            {
                Ok(_) => Ok(true),
                Err(Errno::STALE | Errno::NOTCONN) => Ok(false),
                Err(error) => Err(error),
            };
        nodes.iter().map(is_in_use).collect::<Result<_, Errno>>()
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, look)?;
        Ok(thread.join().expect("a system call does not panic")?)
    })
}
