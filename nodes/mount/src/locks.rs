//! File locks. The shard decides who gets one; we release them on `close`, and end a wait when a
//! signal arrives.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_fuse::{Errno, HandleId, LockRequest, NodeId, RequestId};
use baton_protocol::{Lock, LockKind, LockMode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::convert::{self, Result};
use crate::files::OpenFile;

/// An interrupt can overtake its request, when two threads read them.
const INTERRUPTS_KEPT: usize = 1024;

/// Whoever may hold locks on one file, and the handle through which it last asked. It stays locked
/// while an owner's locks are released, so that a late release cannot take a newer lock with it.
type Owners = Arc<tokio::sync::Mutex<Vec<Owner>>>;

#[derive(Clone, Copy)]
struct Owner {
    kind: LockKind,
    owner: u64,
    handle: HandleId,
}

#[derive(Default)]
pub struct Locks {
    owners: Mutex<FxHashMap<NodeId, Owners>>,
    interrupted: Mutex<VecDeque<RequestId>>,
    interruption: Notify,
}

impl Locks {
    /// Waits for the lock if `waiting` names the request that a signal would interrupt.
    pub async fn set(
        &self,
        open: &OpenFile,
        request: LockRequest,
        waiting: Option<RequestId>,
    ) -> Result<()> {
        let lock = convert::lock(&request);
        if lock.mode == LockMode::Unlock {
            return Ok(open.file.lock(lock, false).await?);
        }
        let owner = Owner { kind: lock.kind, owner: lock.owner, handle: request.handle };
        self.note(open.node, owner).await;
        match waiting {
            None => open.file.lock(lock, false).await?,
            Some(request) => tokio::select! {
                biased;
                locked = open.file.lock(lock, true) => locked?,
                () = self.until_interrupted(request) => return Err(Errno::INTR.into()),
            },
        }
        // Another thread of the owner may have closed the file meanwhile, and struck it out.
        self.note(open.node, owner).await;
        Ok(())
    }

    async fn note(&self, node: NodeId, owner: Owner) {
        let owners = self.owners.lock().entry(node).or_default().clone();
        let mut owners = owners.lock().await;
        owners.retain(|known| (known.kind, known.owner) != (owner.kind, owner.owner));
        owners.push(owner);
    }

    pub fn interrupt(&self, request: RequestId) {
        let mut interrupted = self.interrupted.lock();
        interrupted.truncate(INTERRUPTS_KEPT - 1);
        interrupted.push_front(request);
        self.interruption.notify_waiters();
    }

    async fn until_interrupted(&self, request: RequestId) {
        loop {
            let interruption = self.interruption.notified();
            if self.interrupted.lock().contains(&request) {
                return;
            }
            interruption.await;
        }
    }

    /// A process loses its `fcntl` locks when it closes any descriptor of the file.
    pub async fn closed_by(&self, open: &OpenFile, owner: u64) {
        self.unlock(open, |known| (known.kind, known.owner) == (LockKind::Range, owner)).await;
    }

    pub async fn released(&self, open: &OpenFile, handle: HandleId) {
        self.unlock(open, |known| known.handle == handle).await;
    }

    async fn unlock(&self, open: &OpenFile, is_ended: impl Fn(&Owner) -> bool) {
        let Some(shared) = self.owners.lock().get(&open.node).cloned() else { return };
        let mut owners = shared.lock().await;
        let ended: Vec<Owner> = owners.extract_if(.., |known| is_ended(known)).collect();
        for Owner { kind, owner, .. } in ended {
            let all =
                Lock { kind, mode: LockMode::Unlock, owner, pid: 0, first: 0, last: u64::MAX };
            // This fails only where the lease has ended, and the locks with it.
            let _ = open.file.lock(all, false).await;
        }
        let mut by_node = self.owners.lock();
        let only_we_and_the_map = Arc::strong_count(&shared) == 2;
        if owners.is_empty() && only_we_and_the_map {
            by_node.remove(&open.node);
        }
    }
}
