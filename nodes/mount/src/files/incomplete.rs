//! What may be done with a file that lacks a write which this machine has lost.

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
        _ = self.collect_stores_of_twins(open.node).await;
        if open.is_writable() {
            open.file.learn_of_losses().await;
        } else if let Err(why) = open.file.check_readable().await {
            if open.file.attr().await?.value.stored == 0 {
                return Err(why.into());
            }
            self.caches.drop_pages(open.node, None).await;
        }
        Ok(())
    }
}

impl OpenFile {
    /// A mapping must have a page before it can store into it. So a writer gets pages if it is likely to mend the file.
    pub(super) async fn check_fetchable(&self) -> Result<()> {
        match self.file.check_readable().await {
            Err(_) if self.is_writable() && self.file.may_be_mapped() => Ok(()),
            checked => Ok(checked?),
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
