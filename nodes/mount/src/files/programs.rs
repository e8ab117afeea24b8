//! Keeps the file of a running program from being changed, and one that is being written from being run.
//!
//! Linux does that itself, but a recent one not on a file system that has a [read gate](super::read_gate).

use baton_fuse::{Errno, NodeId};

use super::{Files, OpenFile};
use crate::caller::{mappers, processes};
use crate::convert::Result;
use crate::threads::Pool;

/// `__FMODE_EXEC`, which `execve` adds to the flags of its `open`.
const FOR_EXECUTION: i32 = 0x20;

impl Files {
    pub(super) async fn refuse_to_run_if_written(&self, node: NodeId, flags: i32) -> Result<()> {
        if flags & FOR_EXECUTION == 0 || !self.any_of(node, OpenFile::is_writable) {
            return Ok(());
        }
        // The release of a handle comes some time after its `close`.
        let device = self.caches.device;
        let look =
            move || processes::any_writes(device, node) || mappers::any_may_store(device, node);
        if Pool::Callers.run(look).await { Err(Errno::TXTBSY.into()) } else { Ok(()) }
    }

    pub(super) async fn refuse_if_running(&self, node: NodeId) -> Result<()> {
        if !self.any_of(node, |open| open.flags & FOR_EXECUTION != 0) {
            return Ok(());
        }
        // The handle may be that of an interpreter, and its release comes some time after its process has ended.
        let device = self.caches.device;
        let is_running = Pool::Callers.run(move || processes::any_runs(device, node)).await;
        if is_running { Err(Errno::TXTBSY.into()) } else { Ok(()) }
    }
}
