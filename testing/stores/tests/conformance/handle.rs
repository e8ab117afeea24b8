//! Shorthand for the store's operations.

use std::sync::Arc;

use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply, Version};
use bytes::Bytes;
use futures::TryStreamExt;

#[derive(Clone)]
pub struct Handle {
    pub store: Arc<dyn Store>,
    pub url: String,
}

impl Handle {
    pub async fn create(url: &str) -> Self {
        Self { store: baton_store::create(url).await.unwrap(), url: url.to_owned() }
    }

    pub async fn put(
        &self,
        key: &str,
        body: impl Into<Bytes>,
        when: Condition,
    ) -> Result<Version, StoreError> {
        match self.store.execute(StoreOp::Put { key: key.into(), body: body.into(), when }).await? {
            StoreReply::Written(version) => Ok(version),
            other => panic!("a put was answered with {other:?}"),
        }
    }

    pub async fn get(&self, key: &str) -> Option<(Bytes, Version)> {
        self.read(StoreOp::Get { key: key.into() }).await
    }

    pub async fn body(&self, key: &str) -> Bytes {
        self.get(key).await.unwrap_or_else(|| panic!("{key} is missing")).0
    }

    pub async fn range(&self, key: &str, offset: u64, len: u64) -> Option<Bytes> {
        self.read(StoreOp::GetRange { key: key.into(), offset, len }).await.map(|found| found.0)
    }

    pub async fn delete(&self, key: &str) {
        let deleted = self.store.execute(StoreOp::Delete { key: key.into() }).await;
        assert_eq!(deleted, Ok(StoreReply::Deleted));
    }

    /// Sorted keys with their sizes.
    pub async fn list(&self, prefix: &str) -> Vec<(String, u64)> {
        let listing = self.store.list(prefix).map_ok(|object| (object.key, object.size));
        let mut objects: Vec<_> = listing.try_collect().await.unwrap();
        objects.sort();
        objects
    }

    async fn read(&self, op: StoreOp) -> Option<(Bytes, Version)> {
        match self.store.execute(op).await {
            Ok(StoreReply::Found { body, version }) => Some((body, version)),
            Ok(StoreReply::Missing) => None,
            other => panic!("a get was answered with {other:?}"),
        }
    }
}
