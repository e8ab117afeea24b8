//! Stores into shared mappings, and their way from the kernel's pages into the file.

use std::time::Duration;

use baton_fuse::NodeId;
use baton_protocol::{Entry, Id};
use bytes::Bytes;
use futures::future::join_all;

use super::{Files, OpenFile};
use crate::convert::Result;

/// How long the rename of a directory waits for the mapped files that may be elsewhere.
const SLOW_WRITE_BACK: Duration = Duration::from_millis(250);

impl Files {
    /// The files that may have stores in a shared mapping which the kernel has not written back.
    pub fn mapped_for_writing(&self) -> Vec<NodeId> {
        let mut nodes = self.handles.nodes_with(OpenFile::may_be_stored_into);
        nodes.retain(|node| self.caches.pages(*node, |pages| pages.may_be_mapped()));
        nodes
    }

    pub fn is_mapped_for_writing(&self, node: NodeId) -> bool {
        self.caches.pages(node, |pages| pages.may_be_mapped())
            && self.handles.any_of(node, OpenFile::may_be_stored_into)
    }

    /// Has the kernel write back what was stored into a file that is about to get another name, so
    /// that those stores are committed first as writes are. A directory may hold any file.
    ///
    /// A write-back can wait a whole write lease for a dead writer. So if some are slow, we find out
    /// which files are really below the directory, which is in `parent`, and wait only for those.
    pub async fn collect_stores(&self, mut mapped: Vec<NodeId>, published: Entry, parent: Id) {
        mapped.retain(|node| published.id.is_directory() || node.ino() == published.ino);
        if published.id.is_directory() {
            let tries = mapped.iter().map(|it| self.caches.try_to_drop_pages(*it, SLOW_WRITE_BACK));
            let mut were_dropped = join_all(tries).await.into_iter();
            mapped.retain(|_| were_dropped.next() == Some(false));
            let slow = mapped.iter().filter_map(|node| self.caches.id(*node).ok()).collect();
            if let Ok(below) = self.client.published_with(published.id, parent, slow).await {
                mapped.retain(|node| self.caches.id(*node).is_ok_and(|id| below.contains(&id)));
            }
        }
        join_all(mapped.into_iter().map(|node| self.caches.drop_pages(node, None))).await;
    }

    /// Mapping a handle that bypasses the page cache drops the file's pages, so each page that is
    /// stored into has been filled while such a handle was open. Before Linux 6.6 that is not so.
    pub(super) fn keeps_originals(&self, node: NodeId) -> bool {
        self.maps_direct_files && self.handles.any_of(node, OpenFile::may_be_stored_into)
    }

    /// Writes what was stored into these pages, and leaves their other bytes as the file has them.
    async fn write_stores(
        &self,
        open: &OpenFile,
        offset: u64,
        pages: Bytes,
    ) -> baton_client::Result<()> {
        let Some(stores) = self.originals.compare(open.node, offset, &pages) else {
            return open.file.write_back(offset, pages).await;
        };
        let is_alone = || open.file.size_while_sole_writer().is_some();
        let was_alone = is_alone();
        let merged = stores.merge(&pages, &open.file.read(offset, pages.len()).await?);
        if was_alone && is_alone() {
            // No other mount can be writing, and whole pages make fewer extents.
            open.file.write_back(offset, merged).await?;
        } else {
            let write = |span: std::ops::Range<usize>| {
                open.file.write_back(offset + span.start as u64, merged.slice(span))
            };
            join_all(stores.spans().into_iter().map(write))
                .await
                .into_iter()
                .try_for_each(|it| it)?;
        }
        self.originals.remember(open.node, offset, &pages, pages.len());
        Ok(())
    }

    /// The stores into these pages have returned long ago, so a failure here is a lost write.
    pub(super) async fn write_back(&self, open: &OpenFile, offset: u64, data: Bytes) -> Result<()> {
        let bytes = offset..offset + data.len() as u64;
        // No writers of different generations share a node, so the handle is as old as the mapping.
        let written = self.write_stores(open, offset, data);
        Ok(written.await.inspect_err(|why| {
            open.file.lost(bytes, why);
            // The kernel keeps the pages as if they were clean, with the lost stores in them.
            self.caches.pages(open.node, |pages| pages.wrote(false));
        })?)
    }
}
