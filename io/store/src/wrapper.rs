//! What the stores that wrap another have in common.

use async_trait::async_trait;

use crate::{
    Duplicate, Listing, OpenError, Share, Store, StoreError, StoreOp, StoreResult, Tour, Usage,
};

/// A [`Store`] that checks or counts the operations on objects, and passes every other call straight on.
pub trait Wrapper: Send + Sync + 'static {
    fn inner(&self) -> &dyn Store;

    /// Stands for [`Store::execute`].
    fn on_execute(&self, op: StoreOp) -> impl Future<Output = StoreResult> + Send;

    /// Stands for [`Store::duplicate`]. It writes, so it has no default that a guard could overlook.
    fn on_duplicate(
        &self,
        block: Duplicate,
    ) -> impl Future<Output = Result<bool, StoreError>> + Send;
}

#[async_trait]
impl<W: Wrapper> Store for W {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        self.on_execute(op).await
    }

    async fn duplicate(&self, block: Duplicate) -> Result<bool, StoreError> {
        self.on_duplicate(block).await
    }

    fn list(&self, prefix: &str) -> Listing {
        self.inner().list(prefix)
    }

    fn tour(&self, prefix: &str, from: &str, share: Share) -> Tour {
        self.inner().tour(prefix, from, share)
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.inner().usage().await
    }

    async fn metadata_usage(&self) -> Result<Usage, StoreError> {
        self.inner().metadata_usage().await
    }

    async fn keep_reserve(&self) -> Result<(), StoreError> {
        self.inner().keep_reserve().await
    }

    async fn flaw(&self, beside: &str) -> Result<Option<OpenError>, StoreError> {
        self.inner().flaw(beside).await
    }
}
