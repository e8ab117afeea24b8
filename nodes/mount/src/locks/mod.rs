//! File locks. The shard decides who gets one; we release them on `close`, and end a wait when a
//! signal arrives.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_client::Client;
use baton_fuse::{Caller, Errno, HandleId, LockRequest, NodeId, RequestId};
use baton_protocol::{Lock, LockKind, LockMode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::caller::Descriptor;
use crate::convert::{self, Failure, Result};
use crate::files::{Files, OpenFile};
use crate::kernel::Caches;

/// An interrupt can overtake its request, when two threads read them.
const INTERRUPTS_KEPT: usize = 1024;
/// How often we look for abandoned locks on behalf of those who wait for one.
const WATCH_EVERY: Duration = Duration::from_millis(100);

/// Whoever may hold locks on one file, and the handle through which it last asked. It stays locked
/// while an owner's locks are released, so that a late release cannot take a newer lock with it.
type Owners = Arc<tokio::sync::Mutex<Vec<Owner>>>;

#[derive(Clone, Copy)]
struct Owner {
    kind: LockKind,
    owner: u64,
    handle: HandleId,
    /// Set if the kernel will not say when this descriptor is closed.
    watched: Option<Descriptor>,
}

pub struct Locks {
    client: Client,
    caches: Arc<Caches>,
    files: Arc<Files>,
    owners: Mutex<FxHashMap<NodeId, Owners>>,
    interrupted: Mutex<VecDeque<RequestId>>,
    interruption: Notify,
}

impl Locks {
    pub fn new(client: Client, caches: Arc<Caches>, files: Arc<Files>) -> Locks {
        let (owners, interrupted, interruption) = Default::default();
        Locks { client, caches, files, owners, interrupted, interruption }
    }

    pub async fn test_lock(&self, request: LockRequest) -> Result<baton_fuse::Lock> {
        let (open, lock) = (self.files.get(request.handle)?, convert::lock(&request));
        self.release_abandoned(open.node).await;
        let mut conflict = open.file.test_lock(lock).await?;
        if conflict.is_some_and(|held| held.mode == LockMode::Shared) {
            self.client.let_others_catch_up(open.file.id()).await?;
            conflict = open.file.test_lock(lock).await?;
        }
        Ok(convert::conflict(conflict))
    }

    pub async fn set_lock(
        &self,
        caller: Caller,
        request: LockRequest,
        waiting: Option<RequestId>,
    ) -> Result<()> {
        let (open, lock) = (self.files.get(request.handle)?, convert::lock(&request));
        let (is_range, takes) = (lock.kind == LockKind::Range, lock.mode != LockMode::Unlock);
        let mut watched = None;
        if is_range && takes {
            self.caches.pages(open.node, |pages| pages.lock_requested());
            self.release_abandoned(open.node).await;
            if !open.reports_close {
                watched = Descriptor::being_locked(caller.thread, lock.pid).await;
            }
        }
        match self.set(&open, (request, watched), waiting).await {
            // An abandoned lock is always a shared one, and only its own mount can tell.
            Err(Failure(Errno::AGAIN)) if is_range && lock.mode == LockMode::Exclusive => {
                self.client.let_others_catch_up(open.file.id()).await?;
                self.set(&open, (request, watched), waiting).await?
            }
            outcome => outcome?,
        }
        if takes && open.uses_pages() {
            // The last holder need not have synced what it wrote.
            self.files.catch_up(open.file.id()).await;
        }
        Ok(())
    }

    /// Never returns.
    pub async fn watch_for_abandoned_locks(&self) {
        loop {
            tokio::time::sleep(WATCH_EVERY).await;
            let nodes: Vec<NodeId> = self.owners.lock().keys().copied().collect();
            futures::future::join_all(nodes.into_iter().map(|it| self.release_abandoned(it))).await;
        }
    }

    pub async fn release_abandoned(&self, node: NodeId) {
        let Some(owners) = self.owners.lock().get(&node).cloned() else { return };
        let is_abandoned = |known: &Owner| known.watched.is_some_and(|it| it.is_closed());
        let handle = owners.lock().await.iter().find(|it| is_abandoned(it)).map(|it| it.handle);
        drop(owners);
        if let Some(Ok(open)) = handle.map(|handle| self.files.get(handle)) {
            self.unlock(&open, is_abandoned).await;
        }
    }

    /// Waits for the lock if `waiting` names the request that a signal would interrupt.
    async fn set(
        &self,
        open: &OpenFile,
        (request, watched): (LockRequest, Option<Descriptor>),
        waiting: Option<RequestId>,
    ) -> Result<()> {
        let lock = convert::lock(&request);
        if lock.mode == LockMode::Unlock {
            return Ok(open.file.lock(lock, false).await?);
        }
        let owner = Owner { kind: lock.kind, owner: lock.owner, handle: request.handle, watched };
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
