//! One file that the kernel has open.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use baton_client::{Access, File};
use baton_fuse::{Errno, NodeId};

use crate::convert::Result;

pub struct OpenFile {
    pub file: File,
    pub node: NodeId,
    pub is_direct: bool,
    /// The kernel tells us of each `close`, and not only of the last.
    pub reports_close: bool,
    pub(super) flags: i32,
    pub(super) last_write_failed: AtomicBool,
}

pub fn access(flags: i32) -> Access {
    if flags & libc::O_ACCMODE == libc::O_RDONLY { Access::Read } else { Access::Write }
}

impl OpenFile {
    pub fn is_writable(&self) -> bool {
        access(self.flags) == Access::Write
    }

    /// Whatever can be read can be mapped.
    pub fn uses_pages(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub fn may_be_stored_into(&self) -> bool {
        self.is_writable() && self.uses_pages()
    }

    pub fn note_write(&self, has_failed: bool) {
        self.last_write_failed.store(has_failed, Relaxed);
    }

    pub fn take_failed_write(&self) -> bool {
        self.last_write_failed.swap(false, Relaxed)
    }

    pub async fn seek(&self, offset: u64, whence: i32) -> Result<u64> {
        Ok(match whence {
            _ if offset > i64::MAX as u64 => return Err(Errno::NXIO.into()),
            libc::SEEK_DATA => self.file.seek_data(offset).await?,
            libc::SEEK_HOLE => self.file.seek_hole(offset).await?,
            _ => return Err(Errno::INVAL.into()),
        })
    }
}
