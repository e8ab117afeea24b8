//! Turns the store's refusals into problems, which operators see.

use std::sync::Arc;

use async_trait::async_trait;
use baton_net::problems::{Problems, Report};
use baton_store::{Listing, Share, Store, StoreError, StoreOp, StoreResult, Tour, Usage};

/// Raises a problem whenever the store says no, whichever part of the server asked.
pub struct Reporting {
    pub store: Arc<dyn Store>,
    pub problems: Arc<Problems>,
}

#[async_trait]
impl Store for Reporting {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        let key = op.key().to_owned();
        let result = self.store.execute(op).await;
        if let Err(error @ (StoreError::Full | StoreError::Refused(_))) = &result {
            self.problems.record(&Report::of_store(&key, error));
        }
        result
    }

    async fn duplicate(&self, block: baton_store::Duplicate) -> Result<bool, StoreError> {
        self.store.duplicate(block).await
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
