//! Changes of attributes, which concern open files when they set the size.

use std::sync::Arc;

use baton_client::{Attr, Leased};
use baton_fuse::{Caller, Errno, HandleId, NodeId, SetAttr};
use baton_kernel_cache::{Busy, Pages, duties};
use baton_protocol::Id;
use tokio::time::timeout;

use super::Files;
use super::erasures::Eraser;
use crate::caller::stacks;
use crate::convert::Result;
use crate::kernel::LOCK_PATIENCE;

impl Files {
    pub async fn setattr(
        self: &Arc<Self>,
        (node, id): (NodeId, Id),
        caller: Caller,
        asked: SetAttr,
    ) -> Result<Leased<Attr>> {
        let change = async || {
            let changed = self.attrs.set((node, id), caller, &asked).await?;
            changed.map_or_else(|| self.attrs.of_a_removed_file(node, &asked), Ok)
        };
        let Some(size) = asked.size else {
            // A later write-back would raise the mtime again.
            if asked.mtime.is_some() {
                self.follow_stores(node).await;
            }
            let mut attr = change().await?;
            duties::outwait_timeout(&*self.caches, node).await;
            self.caches.before_setting((node, caller.thread), &mut attr).await;
            return Ok(attr);
        };
        if asked.handle.is_none() {
            self.refuse_if_running(node).await?;
        } else if !stacks::changes_attributes(caller.thread).await {
            // After a failed asynchronous write the kernel truncates the file to the size that it believes,
            // which may be older than another mount's data. It ignores our answer.
            return Err(Errno::IO.into());
        }
        let _transfer = self.caches.busy(node, Busy::Truncate);
        let truncate = async {
            let attr = change().await?;
            self.drop_page_to_be_cut(node, size).await;
            self.client.let_others_catch_up(id).await?;
            if self.caches.pages(node, |pages| pages.has_fetches()) {
                _ = timeout(self.read_lease / 2, self.hold_size((node, id), asked.handle)).await;
            }
            // A cut may be waiting for a write-back that this call holds back.
            _ = timeout(LOCK_PATIENCE, self.caches.until_cut(node, size)).await;
            Ok(attr)
        };
        self.mappings.truncating(node, truncate).await
    }

    /// A truncate that has had its answer waits for every fetch, and until then the kernel takes in no smaller
    /// size. A fetch that found one could only fail. So the answer has the newest size, which nobody may change.
    async fn hold_size(
        self: &Arc<Self>,
        (node, id): (NodeId, Id),
        by: Option<HandleId>,
    ) -> Result<()> {
        if let Some(handle) = by {
            self.keep_others_out(&*self.get(handle)?, self.erasures.begin(node, Eraser::Punch))
                .await?;
        }
        let inode = self.client.getattr(id).await?.value;
        self.drop_page_to_be_cut(node, inode.size).await;
        self.caches.size(node, |size| size.rely_on(&inode));
        Ok(())
    }

    /// The kernel would fill the rest of the new last page with zeros, under a reader that has found
    /// it already. A dirty page goes only once we have answered, but the drop has it locked until then.
    /// A fetch may be waiting for our answer too, and brings the page only once the kernel has the size.
    async fn drop_page_to_be_cut(&self, node: NodeId, size: u64) {
        if size == 0 {
            return;
        }
        self.caches.overtake_fetches(node, &(size..size + 1));
        let is_cut = |it: &mut Pages| it.may_be_mapped() && it.size().may_seem_longer_than(size);
        if self.caches.pages(node, is_cut) {
            let may_need_the_answer = || {
                self.may_be_stored_into(node)
                    || self.caches.pages(node, |pages| pages.has_fetches())
            };
            self.caches.drop_page_or_wait_at_it((node, size), may_need_the_answer).await;
        }
    }

    /// Answers a truncate to no bytes without making it, and fails unless the file is empty anyway.
    pub async fn truncate_nothing(&self, (node, id): (NodeId, Id)) -> Result<Leased<Attr>> {
        let _transfer = self.caches.busy(node, Busy::Truncate);
        let look = async {
            let attr = self.client.getattr_for_reading(id).await?;
            if attr.value.size == 0 { Ok(attr) } else { Err(Errno::IO.into()) }
        };
        self.mappings.truncating(node, look).await
    }
}
