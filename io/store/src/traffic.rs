//! Counts what a process asks of a store.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::{Store, StoreError, StoreOp, StoreReply, StoreResult, Wrapper};

/// A store that counts the operations that succeed.
pub struct Counted {
    store: Arc<dyn Store>,
    read_bytes: AtomicU64,
    writes: AtomicU64,
}

impl Counted {
    pub fn new(store: Arc<dyn Store>) -> Arc<Counted> {
        Arc::new(Counted { store, read_bytes: AtomicU64::new(0), writes: AtomicU64::new(0) })
    }

    pub fn read_bytes(&self) -> u64 {
        self.read_bytes.load(Relaxed)
    }

    /// Puts only. Deletions are not counted.
    pub fn writes(&self) -> u64 {
        self.writes.load(Relaxed)
    }
}

impl Wrapper for Counted {
    fn inner(&self) -> &dyn Store {
        &*self.store
    }

    async fn on_execute(&self, op: StoreOp) -> StoreResult {
        let reply = self.store.execute(op).await?;
        match &reply {
            StoreReply::Found { body, .. } => {
                _ = self.read_bytes.fetch_add(body.len() as u64, Relaxed)
            }
            StoreReply::Written(_) => _ = self.writes.fetch_add(1, Relaxed),
            StoreReply::Missing | StoreReply::Deleted => {}
        }
        Ok(reply)
    }

    async fn on_duplicate(&self, block: crate::Duplicate) -> Result<bool, StoreError> {
        let is_copied = self.store.duplicate(block).await?;
        self.writes.fetch_add(is_copied.into(), Relaxed);
        Ok(is_copied)
    }
}
