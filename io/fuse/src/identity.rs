//! Which inode of which file system a descriptor has. Linux knows that without asking the mount, so it can be
//! told in any container, and while the mount is stuck.

use std::os::fd::{AsRawFd, OwnedFd};

use baton_protocol::{Entry, Id, Ino};
use rustix::fs::{AtFlags, StatxFlags};
use rustix::io::Errno;
use rustix::path::Arg;

use crate::wire::REAL_ROOT;

/// Each has the generation of the inode's file handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Identity {
    /// What the mount takes for its root. The kernel's number for that may still be a made-up one.
    Top(u32),
    Below(u32, Ino),
}

/// What a mount puts into file handles, so that those of another file system or volume are stale.
#[derive(Clone, Copy, Debug, Default)]
pub struct Generation {
    pub top: u32,
    pub(crate) below: u32,
}

impl Generation {
    /// `top` is the root or a volume.
    pub fn new(file_system: u64, top: Id) -> Generation {
        let below = file_system as u32;
        Generation { top: below ^ top.serial() as u32, below }
    }
}

impl Identity {
    /// The file must be in one of our mounts.
    pub fn of(file: &OwnedFd) -> Result<Identity, Errno> {
        let link = format!("/proc/self/fd/{}", file.as_raw_fd());
        let (node, generation) = link.into_with_c_str(crate::sys::handle_of)?;
        if node == REAL_ROOT.0 {
            return Ok(Identity::Top(generation));
        }
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
        let stat = rustix::fs::statx(file, "", flags, StatxFlags::INO)?;
        Ok(Identity::Below(generation, Ino(stat.stx_ino)))
    }

    pub fn is(self, file_system: u64, entry: Entry) -> bool {
        let Generation { top, below } = Generation::new(file_system, entry.id);
        let can_be_top = entry.id == Id::ROOT || entry.id.is_volume();
        self == Identity::Below(below, entry.ino) || can_be_top && self == Identity::Top(top)
    }
}
