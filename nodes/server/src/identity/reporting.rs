//! Turns the store's refusals into problems, which operators see.

use std::sync::Arc;

use baton_net::problems::{Problems, Report};
use baton_store::{Store, StoreError, StoreOp, StoreResult, Wrapper};

/// Raises a problem whenever the store says no, whichever part of the server asked.
pub struct Reporting {
    pub store: Arc<dyn Store>,
    pub problems: Arc<Problems>,
}

impl Wrapper for Reporting {
    fn inner(&self) -> &dyn Store {
        &*self.store
    }

    async fn on_execute(&self, op: StoreOp) -> StoreResult {
        let key = op.key().to_owned();
        let result = self.store.execute(op).await;
        if let Err(error @ (StoreError::Full | StoreError::Refused(_))) = &result {
            self.problems.record(&Report::of_store(&key, error));
        }
        result
    }

    async fn on_duplicate(&self, block: baton_store::Duplicate) -> Result<bool, StoreError> {
        self.store.duplicate(block).await
    }
}
