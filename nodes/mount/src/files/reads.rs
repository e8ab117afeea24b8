//! Reads through the kernel's page cache, and the other calls that must agree with its pages.

use std::ops::Range;
use std::sync::Arc;

use baton_client::Attr;
use baton_fuse::{Caller, Errno, HandleId, NodeId};
use baton_kernel_cache::{Pages, Transit};
use baton_protocol::Inode;
use bytes::Bytes;
use tokio::time::timeout;

use super::{Files, OpenFile};
use crate::caller::{self, Reader, stacks};
use crate::convert::Result;
use crate::kernel::{Fetching, LOCK_PATIENCE};
use crate::threads::Pool;

/// One fails if it has waited through an expiry.
const SEEK_ATTEMPTS: usize = 10;

impl Files {
    /// The kernel wants the size for a `read` through its pages, or for an `lseek` to the end.
    pub async fn prepare_to_read(
        &self,
        handle: HandleId,
        caller: Caller,
        inode: &Inode,
    ) -> Result<()> {
        let open = self.get(handle)?;
        if open.is_writable() {
            *open.sought_end.lock() = Some(inode.size);
        } else if !caller.is_the_mount()
            && let Err(why) = open.file.check_readable().await
            // It shows no more than `fstat` does, and the next read asks again.
            && !stacks::seeks(caller.thread).await
        {
            return Err(why.into());
        }
        self.caches.size(open.node, |size| size.rely_on(inode));
        self.caches.look_for_mark(open.node).await;
        // Nobody else could pass the lock that an `lseek` has, and until then the size stays as it is.
        let seeks = || stacks::seeks(caller.thread);
        if self.caches.size(open.node, |size| size.has_late_cut()) && seeks().await {
            self.caches.hear_of_size(open.node, |size| size.heard_with_the_lock(None));
        }
        // No late answer may change the size under a reader. `lseek` has the inode's lock, so for
        // it there is none, and to wait for the lock would be to wait for ever.
        let mut settled = std::pin::pin!(self.caches.until_settled(open.node, inode));
        if !open.is_direct && timeout(LOCK_PATIENCE, &mut settled).await.is_err() && !seeks().await
        {
            settled.await;
        }
        // A read finds the end by itself, but an `lseek` gives the kernel's size to its program.
        for _ in 0..SEEK_ATTEMPTS {
            if self.caches.prepare_to_read(open.node, inode).await || !seeks().await {
                return Ok(());
            }
        }
        Err(Errno::IO.into())
    }

    /// Reads what the kernel will keep as pages.
    pub async fn fetch(
        &self,
        open: &OpenFile,
        offset: u64,
        len: usize,
        thread: u32,
    ) -> Result<Vec<Bytes>> {
        let (node, asked) = (open.node, offset..offset + len as u64);
        let turn = self.caches.transfer((node, Transit::Fetch), asked.clone());
        // A failure leaves the pages in the kernel too, empty, and a drop has to go through them. They count
        // only from the answer on, since until then drops go around them.
        scopeguard::defer! {
            self.caches.pages(node, |pages| pages.fetched(asked.clone()));
            self.set_deadline(open);
        }
        let (mut fetching, mut has_shown_size) =
            (Fetching::start(&self.caches, node, asked.clone(), thread), false);
        let keep_originals = self.mappings.begin_fetch(node, asked.clone()).await;
        self.deadlines.tethers.until_there_is_room().await;
        self.rest_during_a_pause(node).await;
        loop {
            // Whichever handle fetches a page, a mapping of another can store into it.
            if self.borrows_pages(node) {
                tokio::select! {
                    biased;
                    lent = self.client.prepare_to_map(open.file.id()) => lent?,
                    () = self.revocations.until_paused(node) => {
                        self.client.prepare_to_map_beside_a_write(open.file.id()).await?;
                    }
                    () = fetching.until_in_the_way() => return Err(Errno::IO.into()),
                }
                open.file.check_room_for_stores()?;
            }
            if !self.caches.ledger().pages(node).is_none_or(|it| it.in_hand.begin_reading(*turn)) {
                continue;
            }
            let began_at = self.caches.size(node, |size| size.newest_version());
            let pieces = open.file.read_pieces(offset, len).await?;
            self.check_fetchable(open).await?;
            // A fault passes no gate, and its thread's next may lie beyond the size that the kernel has.
            if !has_shown_size && self.is_unverified(open) {
                has_shown_size = true;
                fetching.show_size(&open.file.attr().await?.value).await?;
            }
            let end = offset + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
            fetching.check_cuts(end, self.may_be_stored_into(node)).await?;
            if fetching.may_show_padding_later(end) {
                let inode = open.file.attr().await?.value;
                if inode.size <= end {
                    fetching.outwait_overtaken_call(&inode).await?;
                }
            } else if fetching.would_show_padding(end).await? {
                if open.file.attr().await?.value.size <= end {
                    fetching.shorten(end).await?;
                }
            } else if self.prepare_for_stores(&fetching, (node, began_at), offset..end).await?
                && fetching.settle(*turn, began_at, end)
            {
                keep_originals(&pieces);
                return Ok(pieces);
            }
        }
    }

    /// The kernel is about to get these bytes, which are no older than this data version. Returns
    /// false if they must be read again.
    async fn prepare_for_stores(
        &self,
        fetching: &Fetching<'_>,
        (node, data_version): (NodeId, u64),
        bytes: Range<u64>,
    ) -> Result<bool> {
        if bytes.is_empty() || !self.mappings.may_be_stored_into(node) {
            return Ok(true);
        }
        fetching.until_no_answer_cuts(bytes.end).await?;
        if self.caches.pages(node, Pages::expect_stores) {
            self.caches.forget_attrs(node);
        }
        // A mapping can store into all of a page, but the write-back ends at the kernel's size.
        Ok(fetching.holds_up_a_cut(bytes.end).await
            || self
                .caches
                .let_mappings_reach(Pool::SizesForFetches, node, data_version, bytes.end)
                .await)
    }

    /// The attributes for a `stat`, or a check of permissions.
    pub async fn prepare_to_stat(&self, node: NodeId, caller: Caller, attr: &mut Attr) {
        self.caches.before_telling((node, caller.thread), attr).await;
        // While a call of ours may change the size, a recent kernel shows its own, and not that in the answer.
        let (is_short, is_changing) = self.caches.pages(node, |pages| {
            (
                !pages.is_open() && pages.size().may_seem_shorter_than(attr.size),
                pages.size().may_be_changing(),
            )
        });
        if is_short
            && (is_changing || self.any_of(node, OpenFile::is_writable))
            && caller::may_see_size(caller).await
        {
            self.caches.let_mappings_reach(Pool::Pages, node, attr.data_version, attr.size).await;
        }
        if self.caches.pages(node, |pages| pages.would_hide_stores(attr)) {
            Arc::make_mut(attr).stored = 1;
        }
    }

    /// Reads past the page cache.
    ///
    /// The kernel has pinned the caller's buffer. If that is a mapping of one of our files, its pages
    /// may be dropped before they are filled. So we store the bytes there too, as the caller could.
    pub async fn read(
        &self,
        open: &OpenFile,
        (offset, len): (u64, usize),
        (caller, flags): (Caller, i32),
    ) -> Result<Vec<Bytes>> {
        self.refuse_if_position_is_lost(open, caller.thread, flags).await?;
        let mut mapped = self.mappings.ever_mapped();
        if !mapped.is_empty() && stacks::works_for_a_ring(caller.thread).await {
            self.rule_out_buffer_in(std::mem::take(&mut mapped), caller.thread).await?;
        }
        let mapped = Vec::from_iter(mapped.iter().map(|it| it.ino().0));
        let reader = (!mapped.is_empty()).then(|| Reader::of(caller.thread));
        let pieces = open.file.read_pieces(offset, len).await?;
        open.file.check_readable().await?;
        // `sendfile` and its like end at the kernel's size, which lacks a write that has yet to return.
        let end = offset + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        if end > offset && self.caches.size(open.node, |size| size.may_seem_shorter_than(end)) {
            let inode = open.file.attr().await?.value;
            self.caches.before_telling((open.node, caller.thread), &inode).await;
        }
        if let Some(reader) = reader {
            let place = (open.node.ino().0, offset);
            let stored = reader.store_what_is_read(self.caches.device, place, &pieces, mapped);
            stored.await.map_err(|_| Errno::IO)?;
        }
        Ok(pieces)
    }

    /// Finds data or a hole. What a mapping has stored into a hole is data.
    pub async fn seek(&self, open: &OpenFile, offset: u64, whence: i32) -> Result<u64> {
        self.follow_stores(open.node).await;
        open.seek(offset, whence).await
    }
}
