//! Changes of attributes, which concern open files when they set the size.

use std::time::Duration;

use baton_client::{Attr, Leased};
use baton_fuse::{Caller, Errno, HandleId, NodeId, SetAttr};
use baton_protocol::Id;
use tokio::time::timeout;

use super::Files;
use crate::caller::{self, Truncater};
use crate::convert::Result;
use crate::kernel::Transfer;

const MAPPED_TRUNCATE_PATIENCE: Duration = Duration::from_millis(250);

impl Files {
    pub async fn setattr(
        &self,
        (node, id): (NodeId, Id),
        caller: Caller,
        asked: SetAttr,
    ) -> Result<Leased<Attr>> {
        if let Some(handle) = asked.handle.filter(|_| asked.size.is_some())
            && self.is_rollback(handle, caller).await?
        {
            return Ok(self.client.getattr(id).await?);
        }
        let change = self.attrs.complete(id, caller, &asked).await?;
        // Until we answer a truncate, the kernel cannot drop the file's dirty pages. Another mount
        // that is truncating it too may be waiting for just that, so neither may wait long for the other.
        let mapped = asked.size.map(|_| node).filter(|node| self.is_mapped_for_writing(*node));
        let holds_pages = mapped.map(|node| Transfer::start(&self.caches, node));
        let attr = self.attrs.change(id, change).await?.ok_or(Errno::STALE)?;
        // During a truncate the kernel writes no page back, so dropping one could wait for ever.
        if asked.size.is_none() {
            self.caches.before_telling(node, &attr.value).await;
        } else if holds_pages.is_some() {
            timeout(MAPPED_TRUNCATE_PATIENCE, self.client.let_others_catch_up(id))
                .await
                .unwrap_or(Ok(()))?;
        } else {
            self.client.let_others_catch_up(id).await?;
        }
        Ok(attr)
    }

    /// After a failed asynchronous write the kernel truncates the file to the size that it
    /// remembers, which may be older than another mount's data. The request is that of `ftruncate`.
    /// If we cannot see which it is and a write has just failed, we fail: a rollback ignores that.
    async fn is_rollback(&self, handle: HandleId, caller: Caller) -> Result<bool> {
        let follows_a_failed_write = self.get(handle)?.take_failed_write();
        match caller::truncater(caller.thread).await {
            None if follows_a_failed_write => Err(Errno::AGAIN.into()),
            truncater => Ok(truncater == Some(Truncater::Rollback)),
        }
    }
}
