//! Reads through the kernel's page cache.

use std::time::Duration;

use baton_fuse::{Caller, Errno, HandleId};
use baton_kernel_cache::{Size, Transit};
use baton_protocol::Inode;
use bytes::Bytes;
use tokio::time::timeout;

use super::{Files, OpenFile};
use crate::caller;
use crate::convert::Result;
use crate::kernel::{LOCK_PATIENCE, Transfer};

/// How long a caller that we cannot see waits for the inode's lock, which it may itself be holding.
const UNSEEN_PATIENCE: Duration = Duration::from_secs(1);
/// These take no lock.
const READS: [i64; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];

impl Files {
    /// The kernel wants the size for a `read` through its pages, or for an `lseek` to the end.
    pub async fn prepare_to_read(
        &self,
        handle: HandleId,
        caller: Caller,
        inode: &Inode,
    ) -> Result<()> {
        let open = self.get(handle)?;
        self.caches.size(open.node, |size| size.rely_on(inode));
        self.caches.look_for_mark(open.node).await;
        // No late answer may change the size under a reader. `lseek` has the inode's lock, so for
        // it there is none, and to wait for the lock would be to wait for ever.
        let mut settled = std::pin::pin!(self.caches.until_settled(open.node, inode));
        if !open.is_direct && timeout(LOCK_PATIENCE, &mut settled).await.is_err() {
            match caller::system_call(caller.thread).await {
                Some(call) if call.number == libc::SYS_lseek => {}
                Some(call) if READS.contains(&call.number) => settled.await,
                _ => timeout(UNSEEN_PATIENCE, settled).await.map_err(|_| Errno::AGAIN)?,
            }
        }
        self.caches.prepare_to_read(open.node, inode).await;
        Ok(())
    }

    /// Reads what the kernel will keep as pages.
    pub async fn fetch(
        &self,
        open: &OpenFile,
        offset: u64,
        len: usize,
        caller: Caller,
    ) -> Result<Vec<Bytes>> {
        let (node, asked) = (open.node, offset..offset + len as u64);
        let _transfer = Transfer::start(&self.caches, node);
        let held = self.revocations.hold(node, Transit::Fetch, asked.clone());
        let fetch = self.mappings.begin_fetch(node, asked.clone(), caller.thread).await;
        loop {
            // Whichever handle fetches a page, a mapping of another can store into it.
            if self.mappings.may_be_stored_into(node) {
                self.client.prepare_to_map(open.file.id()).await;
                open.file.check_room_for_stores()?;
            }
            if !held.begin_reading() {
                continue;
            }
            let began_at = self.caches.size(node, |size| size.newest_version());
            let pieces = open.file.read_pieces(offset, len).await?;
            let end = offset + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
            if end < asked.end {
                self.check_end(open, end)?;
            }
            // A short read would take back a greater size that some reader has since been told.
            let is_overtaken = |size: &mut Size| {
                size.may_end_at(end);
                size.newer_than(began_at).is_some_and(|newer| newer > end)
            };
            if (end == asked.end || !self.caches.size(node, is_overtaken)) && held.end_reading() {
                self.mappings.end_fetch(fetch, &pieces);
                return Ok(pieces);
            }
        }
    }
}
