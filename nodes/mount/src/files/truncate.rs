//! Changes of attributes, which concern open files when they set the size.

use baton_client::{Attr, Leased};
use baton_fuse::{Caller, Errno, NodeId, SetAttr};
use baton_kernel_cache::Size;
use baton_protocol::Id;
use tokio::time::timeout;

use super::Files;
use crate::caller;
use crate::convert::Result;
use crate::kernel::{LOCK_PATIENCE, Transfer};

impl Files {
    pub async fn setattr(
        &self,
        (node, id): (NodeId, Id),
        caller: Caller,
        asked: SetAttr,
    ) -> Result<Leased<Attr>> {
        let truncate = asked.size.map(|_| Transfer::truncate(&self.caches, node));
        if let Some(size) = asked.size.filter(|_| asked.handle.is_some())
            && self.caches.size(node, |believed| believed.may_be_believed(size))
            && !caller::truncates_to(caller.thread, size).await
        {
            return self.possible_rollback((node, id), size).await;
        }
        let change = self.attrs.complete(id, caller, &asked).await?;
        let attr = self.attrs.change(id, change).await?.ok_or(Errno::STALE)?;
        match truncate {
            Some(truncate) => truncate.wait_for_others(self.client.let_others_catch_up(id)).await?,
            None => self.caches.before_telling(node, &attr.value).await,
        }
        Ok(attr)
    }

    /// After a failed asynchronous write the kernel truncates the file to the size that it believes,
    /// which may be older than another mount's data. The request is that of `ftruncate`. So unless
    /// the file has that size anyway, we fail. A rollback ignores that, and a program can try again.
    async fn possible_rollback(&self, (node, id): (NodeId, Id), size: u64) -> Result<Leased<Attr>> {
        let attr = self.client.getattr(id).await?;
        if attr.value.size == size {
            return Ok(attr);
        }
        // This is what lets the next try succeed. A dirty page holds it up until we have answered.
        let (caches, inode) = (self.caches.clone(), attr.value);
        let correcting = tokio::spawn(async move { caches.show_new_bytes(node, &inode).await });
        let _ = timeout(LOCK_PATIENCE * 5, correcting).await;
        self.caches.size(node, Size::forget_doubts);
        Err(Errno::AGAIN.into())
    }
}
