//! File locks. The shard decides who gets one; we release them on `close`, and end a wait when a
//! signal arrives.

mod journals;

use std::sync::Arc;
use std::time::Duration;

use baton_client::{Client, Generation};
use baton_fuse::{Caller, Errno, HandleId, LockRequest};
use baton_protocol::{Id, Lock, LockKind, LockMode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::{Descriptor, Listener};
use crate::convert::{self, Failure, Result};
use crate::files::{Files, OpenFile};
use crate::kernel::Caches;

/// How often we look for abandoned locks on behalf of those who wait for one.
const WATCH_EVERY: Duration = Duration::from_millis(100);

/// Whoever may hold locks on one file, and the handle through which it last asked. It stays locked
/// while an owner's locks are released, so that a late release cannot take a newer lock with it.
type Owners = Arc<tokio::sync::Mutex<Vec<Owner>>>;

#[derive(Clone, Copy)]
struct Owner {
    kind: LockKind,
    owner: u64,
    pid: u32,
    handle: HandleId,
    /// Set if the kernel will not say when this descriptor is closed.
    watched: Option<Descriptor>,
}

pub struct Locks {
    client: Client,
    caches: Arc<Caches>,
    files: Arc<Files>,
    owners: Mutex<FxHashMap<Id, Owners>>,
    /// The files that had owners when we first looked in this generation, and may still have old ones.
    once_locked: Mutex<(Generation, Vec<Id>)>,
}

impl Locks {
    pub fn new(client: Client, caches: Arc<Caches>, files: Arc<Files>) -> Locks {
        let once_locked = Mutex::new((client.generation(), Vec::new()));
        Locks { client, caches, files, owners: Mutex::default(), once_locked }
    }

    pub async fn test_lock(&self, request: LockRequest) -> Result<baton_fuse::Lock> {
        let (open, lock) = (self.files.get(request.handle)?, convert::lock(&request));
        self.release_abandoned(open.file.id()).await;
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
        waiting: Option<&Listener>,
    ) -> Result<()> {
        let (open, lock) = (self.files.get(request.handle)?, convert::lock(&request));
        let (is_range, takes) = (lock.kind == LockKind::Range, lock.mode != LockMode::Unlock);
        let mut watched = None;
        if is_range && takes {
            self.caches.pages(open.node, |pages| pages.lock_requested());
            self.release_abandoned(open.file.id()).await;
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
            self.files.catch_up(open.node, open.file.id()).await;
        }
        Ok(())
    }

    /// Never returns.
    pub async fn watch_for_abandoned_locks(&self) {
        loop {
            tokio::time::sleep(WATCH_EVERY).await;
            let files: Vec<Id> = self.owners.lock().keys().copied().collect();
            futures::future::join_all(files.into_iter().map(|it| self.release_abandoned(it))).await;
        }
    }

    pub async fn release_abandoned(&self, id: Id) {
        let Some(owners) = self.owners.lock().get(&id).cloned() else { return };
        let is_abandoned = |known: &Owner| known.watched.is_some_and(|it| it.is_closed());
        let handle = owners.lock().await.iter().find(|it| is_abandoned(it)).map(|it| it.handle);
        drop(owners);
        if let Some(Ok(open)) = handle.map(|handle| self.files.get(handle)) {
            self.unlock(&open, is_abandoned).await;
        }
    }

    /// Waits for the lock if `waiting` is given, until that hears of a signal.
    async fn set(
        &self,
        open: &OpenFile,
        (request, watched): (LockRequest, Option<Descriptor>),
        waiting: Option<&Listener>,
    ) -> Result<()> {
        let lock = convert::lock(&request);
        if lock.mode == LockMode::Unlock {
            return Ok(open.file.lock(lock, false).await?);
        }
        // An old descriptor must not take the place of the one through which the owner has locks.
        open.file.check_generation()?;
        let Lock { kind, owner, pid, .. } = lock;
        let owner = Owner { kind, owner, pid, handle: request.handle, watched };
        self.note(open.file.id(), owner).await;
        match waiting {
            None => open.file.lock(lock, false).await?,
            Some(listener) => tokio::select! {
                biased;
                locked = open.file.lock(lock, true) => locked?,
                () = listener.until_interrupted() => return Err(Errno::INTR.into()),
            },
        }
        // Another thread of the owner may have closed the file meanwhile, and struck it out.
        self.note(open.file.id(), owner).await;
        Ok(())
    }

    async fn note(&self, id: Id, owner: Owner) {
        let owners = self.owners.lock().entry(id).or_default().clone();
        let mut owners = owners.lock().await;
        owners.retain(|known| (known.kind, known.owner) != (owner.kind, owner.owner));
        owners.push(owner);
    }

    /// A process loses its `fcntl` locks when it closes any descriptor of the file.
    pub async fn closed_by(&self, open: &OpenFile, owner: u64) {
        self.unlock(open, |known| (known.kind, known.owner) == (LockKind::Range, owner)).await;
    }

    pub async fn released(&self, open: &OpenFile, handle: HandleId) {
        self.unlock(open, |known| known.handle == handle).await;
    }

    async fn unlock(&self, open: &OpenFile, is_ended: impl Fn(&Owner) -> bool) {
        let Some(shared) = self.owners.lock().get(&open.file.id()).cloned() else { return };
        let mut owners = shared.lock().await;
        let ended: Vec<Owner> = owners.extract_if(.., |known| is_ended(known)).collect();
        for Owner { kind, owner, handle, .. } in ended {
            let all =
                Lock { kind, mode: LockMode::Unlock, owner, pid: 0, first: 0, last: u64::MAX };
            // `open` may be from before an expiry, and the locks from after it.
            let own = self.files.get(handle);
            // This fails only where the lease has ended, and the locks with it.
            let _ = own.as_deref().unwrap_or(open).file.lock(all, false).await;
        }
        let mut by_file = self.owners.lock();
        let only_we_and_the_map = Arc::strong_count(&shared) == 2;
        if owners.is_empty() && only_we_and_the_map {
            by_file.remove(&open.file.id());
        }
    }
}
