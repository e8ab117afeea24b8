//! The stores that must be in a file before it gets another name, a sync returns or the mount ends.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use baton_fuse::{ALL_PAGES, Caller, Errno, NodeId};
use baton_protocol::{Entry, Id};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};

use super::{Files, OpenFile};
use crate::caller;
use crate::convert::{Failure, Result};
use crate::kernel::LOCK_PATIENCE;

/// How long the rename of a directory waits for the mapped files that may be elsewhere.
const SLOW_WRITE_BACK: Duration = Duration::from_millis(250);
/// How long a mount that is ending waits for write-backs, while the store refuses writes.
const LAST_WRITE_BACK: Duration = Duration::from_secs(4);
const LOOK_FOR_REST: Duration = Duration::from_millis(2);
/// Of a look that takes longer, the rest was our own wait for a processor.
const LOOK_TAKES_MAX: Duration = Duration::from_millis(20);
/// All changes wait meanwhile.
const STORES_PATIENCE: Duration = Duration::from_secs(2);
/// How often a sync that waits for write-backs looks whether the store refuses writes.
const LOOK_FOR_REFUSALS: Duration = Duration::from_secs(1);
/// A sync has so many files written back at a time, each by a thread.
const FILES_AT_ONCE: usize = 64;

impl Files {
    /// The files that may have stores in a shared mapping which the kernel has not written back.
    pub fn mapped_for_writing(&self) -> Vec<NodeId> {
        self.mappings.with_stores()
    }

    /// The kernel has written back the pages that the call names. For `msync`, those need not be all.
    pub async fn fsync(&self, open: &OpenFile, caller: Caller) -> Result<()> {
        let (node, size) = (open.node, self.caches.size(open.node, |size| size.at_most()));
        if self.has_stores(node) && !caller::syncs_all_of(caller.thread, node.ino().0, size).await {
            return self.sync_with_stores(open).await;
        }
        self.sync(open).await
    }

    /// As `fsync`, for a caller that has the file's lock.
    pub(super) async fn sync_with_stores(&self, open: &OpenFile) -> Result<()> {
        if self.has_stores(open.node) {
            self.caches.drop_around_fetches(open.node, ALL_PAGES).await;
        }
        self.sync(open).await
    }

    async fn sync(&self, open: &OpenFile) -> Result<()> {
        self.collect_stores_of_twins(open.node).await?;
        open.sync().await?;
        self.note_if_saved(open.file.id());
        Ok(())
    }

    pub(super) fn has_stores(&self, node: NodeId) -> bool {
        self.may_be_stored_into(node) && self.caches.may_have_stores(node)
    }

    /// For a call that must come after the file's stores, although the kernel does not see to that.
    /// Its caller has the file's lock, or has waited for the write-backs that were held back.
    pub(super) async fn follow_stores(&self, node: NodeId) {
        if self.has_stores(node) {
            self.caches.drop_pages(node, None).await;
            self.caches.until_written_back(crate::threads::Pool::Pages, node).await;
        }
    }

    /// Has the kernel write back every mapping, which a recent one does not wait for in a sync, and
    /// may not even begin. Fails if that is slow and the store refuses writes, as the sync would.
    pub async fn collect_stores_for_sync(&self) -> Result<()> {
        let collect = async |node| loop {
            // A fetch may be waiting for the side door, which this sync keeps shut.
            if timeout(LOCK_PATIENCE, self.caches.drop_pages(node, None)).await.is_err() {
                self.caches.drop_around_fetches(node, ALL_PAGES).await;
            }
            match self.caches.until_collected(node).await {
                // A sync holds no file's lock, so whoever has it will let go.
                Err(Failure(Errno::STALE)) => {}
                collected => return collected,
            }
        };
        let all = stream::iter(self.mapped_for_writing()).map(collect);
        let mut collected = pin!(all.buffer_unordered(FILES_AT_ONCE).try_collect());
        loop {
            match timeout(LOOK_FOR_REFUSALS, &mut collected).await {
                Ok(collected) => return collected,
                Err(_) if self.client.unstored().await.iter().any(|file| file.is_kept) => {
                    self.client.store_and_show_all().await?;
                }
                Err(_) => {}
            }
        }
    }

    /// Returns once every store into a mapping is in its file, and no more can be made: the next gets `SIGBUS`.
    /// Only a full store can make that wait for ever.
    pub async fn end_all_stores(&self) {
        let mut have_ended = pin!(until_it_holds(|| self.client.come_to_rest_for_good()));
        while timeout(LAST_WRITE_BACK, &mut have_ended).await.is_err() {
            if self.client.unstored().await.iter().any(|file| file.is_kept) {
                return;
            }
        }
    }

    /// The same for a client that is about to expire, and lends no page until then. A call that waits for the
    /// expiry may be in the way, so this gives up once no write-back comes any more.
    pub async fn collect_all_stores(&self) {
        let (mut last, mut idle) = ((Instant::now(), 0), Duration::ZERO);
        until_it_holds(|| {
            let (looked, count) =
                std::mem::replace(&mut last, (Instant::now(), self.all_write_backs.load(Relaxed)));
            idle += looked.elapsed().min(LOOK_TAKES_MAX);
            if count != last.1 {
                idle = Duration::ZERO;
            }
            self.client.call_in_all_loans() || idle > STORES_PATIENCE
        })
        .await
    }

    /// Has the kernel write back what was stored into a file that is about to get another name, so
    /// that those stores are committed first as writes are. The caller has that file's lock, so
    /// nobody is holding them back. The file's nodes are taken out of `mapped`.
    pub async fn collect_stores_of(&self, file: Entry, mapped: &mut Vec<NodeId>) -> Result<()> {
        let nodes = Vec::from_iter(mapped.extract_if(.., |node| node.ino() == file.ino));
        let collect = async |node| {
            if self.caches.ledger().node_for(file.ino) != node {
                // No name leads to it, so its lock is not the caller's.
                return self.caches.collect_stores(node).await;
            }
            self.follow_stores(node).await;
            Ok(())
        };
        try_join_all(nodes.into_iter().map(collect)).await.map(drop)
    }

    /// The same for a directory, which is in `parent` and may hold any of these files.
    ///
    /// A write-back can wait a whole write lease for a dead writer. So if some are slow, we find out
    /// which files are really below the directory, and wait only for those.
    pub async fn collect_stores_below(
        &self,
        dir: Id,
        parent: Id,
        mut mapped: Vec<NodeId>,
    ) -> Result<()> {
        let tries = mapped.iter().map(|it| self.caches.try_to_collect_stores(*it, SLOW_WRITE_BACK));
        let mut were_collected = join_all(tries).await.into_iter();
        mapped.retain(|_| were_collected.next() == Some(false));
        let slow = mapped.iter().filter_map(|node| self.caches.id(*node).ok()).collect();
        if let Ok(below) = self.client.published_with(dir, parent, slow).await {
            mapped.retain(|node| self.caches.id(*node).is_ok_and(|id| below.contains(&id)));
        }
        try_join_all(mapped.into_iter().map(|node| self.caches.collect_stores(node)))
            .await
            .map(drop)
    }
}

async fn until_it_holds(mut step: impl FnMut() -> bool) {
    while let (began, false) = (Instant::now(), step()) {
        // A look at very many files must leave the client time to work.
        sleep(LOOK_FOR_REST.max(began.elapsed())).await;
    }
}
