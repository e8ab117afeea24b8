//! When a thread that waits for the cluster is let go without an answer.
//!
//! Answering `EINTR` to every signal would break programs that expect no such thing of `stat`, so
//! only a dying thread is let go. `/proc` says which those are.

use std::time::Duration;

use baton_fuse::{Errno, Operation};
use baton_net::clock::tick as now;
use tokio::time::sleep;

use super::FileSystem;
use crate::caller::{self, Listener};

/// How often we look at a thread that has had a signal. A later one sends no second interrupt.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// One fault delays a call by a read lease and this much.
const BEYOND_THE_READ_LEASE: Duration = Duration::from_secs(2);

/// What a request may be waiting for.
#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    /// An answer that changes nothing.
    Answer,
    Change,
    /// A change that may have to wait until a silent writer has lost its lease.
    Write,
    /// Writes that were made earlier.
    Sync,
    /// The release of a process's locks, which others expect to be free once it has gone.
    Close,
    /// A lock, which any signal gives up. `Locks` sees to that.
    Lock,
}

impl Wait {
    pub fn of(operation: &Operation) -> Wait {
        use Operation::*;
        match operation {
            SetLock { wait: true, .. } => Wait::Lock,
            Flush { .. } => Wait::Close,
            Fsync { .. } | FsyncDir | SyncFs => Wait::Sync,
            Write(_) | WriteBack(_) | Fallocate { .. } | CopyRange { .. } | SetAttr(_) => {
                Wait::Write
            }
            SetXattr { .. } | RemoveXattr { .. } | SetLock { .. } => Wait::Change,
            _ if operation.changes_names() => Wait::Change,
            _ => Wait::Answer,
        }
    }

    /// Whether the request may still change something after its thread has been let go.
    pub fn may_take_effect(self) -> bool {
        matches!(self, Wait::Change | Wait::Write | Wait::Lock)
    }

    /// What a thread that is let go hears. Programs repeat a call after `EINTR`, and a change must
    /// not be made twice.
    pub fn errno(self) -> Errno {
        if self.may_take_effect() { Errno::IO } else { Errno::INTR }
    }
}

impl FileSystem {
    /// Returns once the thread should wait no longer, which for most is never.
    pub(super) async fn run_out_of_patience(&self, wait: Wait, thread: u32, listener: &Listener) {
        let (began, one_fault) = (now(), self.leases.read + BEYOND_THE_READ_LEASE);
        let bound = began + one_fault + self.leases.write;
        if wait == Wait::Close {
            // A process that is exiting takes no more signals. Once our lease is over, its locks have
            // gone without us.
            while now() < bound && self.client.standing().1 < Some(one_fault) {
                sleep(LOOK_EVERY).await;
            }
        } else {
            listener.until_interrupted().await;
        }
        loop {
            sleep(LOOK_EVERY).await;
            // One that we cannot see can only be closing, syncing or looking, which it may do again.
            if caller::is_dying(thread).unwrap_or_else(|| thread == 0 && now() >= bound) {
                return;
            }
        }
    }
}
