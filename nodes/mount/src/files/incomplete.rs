//! What may be done with a file that lacks a write which this machine has lost.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use baton_client::Part;
use baton_fuse::Caller;

use super::{Files, OpenFile};
use crate::convert::Result;

impl Files {
    /// A writer may be about to mend it, or to append. A reader's reads fail. But a program can copy a file that
    /// has no stored bytes without any read, so that cannot even be opened.
    pub async fn admit_opener(&self, open: &OpenFile, caller: Caller) -> Result<()> {
        if !self.client.is_suspect(open.file.id()) || caller.is_the_mount() {
            return Ok(());
        }
        // The stores that an expiry has cost come to light only when they are written back.
        let collected = self.collect_stores_of_twins(open.node).await;
        let checked = open.file.check_readable().await;
        open.was_opened_whole.store(collected.is_ok() && checked.is_ok(), Relaxed);
        if let (Err(why), false) = (checked, open.is_writable()) {
            if open.file.attr().await?.value.stored == 0 {
                return Err(why.into());
            }
            self.caches.drop_pages(open.node, None).await;
        }
        Ok(())
    }

    /// A fetch does not say whether it is for a store or for a copy. So a writer gets pages only of a file that is
    /// being made anew, or that others had taken over whole before an expired task stored into its old mapping.
    pub(super) async fn check_fetchable(&self, open: &OpenFile) -> Result<()> {
        let is_a_successor = |it: &OpenFile| it.is_writable() && it.was_opened_whole.load(Relaxed);
        let is_taken_over = || {
            open.file.lacks_only_old_stores()
                && open.file.check_generation().is_ok()
                && self.any_of(open.node, is_a_successor)
        };
        match open.file.check_readable().await {
            Err(_) if open.is_writable() && (open.file.is_stub() || is_taken_over()) => Ok(()),
            checked => Ok(checked?),
        }
    }
}

impl OpenFile {
    /// A part that continues the file from the end that this descriptor has sought counts as an append.
    pub(super) async fn put(&self, offset: u64, part: Part) -> Result<u64> {
        let continues = *self.sought_end.lock() == Some(offset);
        Ok(match continues {
            true => self.file.put_at_the_end(offset, part).await?,
            false => self.file.put(offset, part).await?,
        })
    }

    /// A call has moved the descriptor on over these bytes.
    pub(super) fn went_over(&self, bytes: Range<u64>) {
        let mut end = self.sought_end.lock();
        if !bytes.is_empty() {
            *end = end.filter(|it| *it == bytes.start).map(|_| bytes.end);
        }
    }

    /// A descriptor through which somebody has appended vouches only for its own writes, since nobody rewrites a log.
    pub(super) async fn sync(&self) -> baton_client::Result<()> {
        if self.file.has_written() { self.sync_its_writes().await } else { self.file.sync().await }
    }

    /// For a sync that a `write` or a `close` implies.
    pub(super) async fn sync_its_writes(&self) -> baton_client::Result<()> {
        let appends =
            self.is_writable() && self.flags & libc::O_APPEND != 0 || self.file.has_only_appended();
        if appends { self.file.sync_own_writes().await } else { self.file.sync().await }
    }
}
