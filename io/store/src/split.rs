//! File blocks in one store and metadata in another, so that clients hold no key to the metadata.

use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, future::ready};

use crate::{
    Listing, OpenError, Share, Stop, Store, StoreError, StoreOp, StoreResult, Tour, Usage, key,
};

pub struct Split {
    pub metadata: Arc<dyn Store>,
    pub data: Arc<dyn Store>,
}

impl Split {
    fn half(&self, key: &str) -> &dyn Store {
        if key::is_block(key) { &*self.data } else { &*self.metadata }
    }
}

#[async_trait]
impl Store for Split {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        self.half(op.key()).execute(op).await
    }

    async fn duplicate(&self, block: crate::Duplicate) -> Result<bool, StoreError> {
        self.data.duplicate(block).await
    }

    fn list(&self, prefix: &str) -> Listing {
        if key::is_block(prefix) {
            return self.data.list(prefix);
        }
        let metadata = self.metadata.list(prefix).try_filter(|o| ready(!key::is_block(&o.key)));
        if key::BLOCKS.starts_with(prefix) {
            metadata.chain(self.data.list(key::BLOCKS)).boxed()
        } else {
            metadata.boxed()
        }
    }

    /// A mark in the data store begins as its keys do, and any other with a slash.
    fn tour(&self, prefix: &str, from: &str, share: Share) -> Tour {
        let half = |store: &dyn Store, prefix, sign: &'static str| {
            store.tour(prefix, from.strip_prefix(sign).unwrap_or(""), share).map_ok(move |stop| {
                match stop {
                    Stop::Mark(mark) => Stop::Mark(format!("{sign}{mark}")),
                    key => key,
                }
            })
        };
        let is_metadata = |it: &Stop| ready(!matches!(it, Stop::Key(key) if key::is_block(key)));
        let metadata = (!key::is_block(prefix) && !key::is_block(from))
            .then(|| half(&*self.metadata, prefix, "/").try_filter(is_metadata).boxed());
        let of_blocks = if key::BLOCKS.starts_with(prefix) { key::BLOCKS } else { prefix };
        let data =
            key::is_block(of_blocks).then(|| half(&*self.data, of_blocks, key::BLOCKS).boxed());
        futures::stream::iter(metadata.into_iter().chain(data)).flatten().boxed()
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.data.usage().await
    }

    async fn metadata_usage(&self) -> Result<Usage, StoreError> {
        self.metadata.usage().await
    }

    async fn keep_reserve(&self) -> Result<(), StoreError> {
        self.metadata.keep_reserve().await
    }

    async fn flaw(&self, beside: &str) -> Result<Option<OpenError>, StoreError> {
        self.half(beside).flaw(beside).await
    }
}
