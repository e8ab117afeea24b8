//! Counts what a process asks of a store.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use async_trait::async_trait;

use crate::{Listing, Share, Store, StoreError, StoreOp, StoreReply, StoreResult, Tour, Usage};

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

#[async_trait]
impl Store for Counted {
    async fn execute(&self, op: StoreOp) -> StoreResult {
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

    async fn duplicate(&self, block: crate::Duplicate) -> Result<bool, StoreError> {
        let is_copied = self.store.duplicate(block).await?;
        self.writes.fetch_add(is_copied.into(), Relaxed);
        Ok(is_copied)
    }

    fn list(&self, prefix: &str) -> Listing {
        self.store.list(prefix)
    }

    fn tour(&self, prefix: &str, from: &str, share: Share) -> Tour {
        self.store.tour(prefix, from, share)
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.store.usage().await
    }

    async fn metadata_usage(&self) -> Result<Usage, StoreError> {
        self.store.metadata_usage().await
    }

    async fn keep_reserve(&self) -> Result<(), StoreError> {
        self.store.keep_reserve().await
    }
}
