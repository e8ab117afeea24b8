//! Stores into shared mappings, and their way from the kernel's pages into the file.
//!
//! [`Originals`] finds the stores. This module tells it of every page that the kernel gets, sends
//! the notices that it asks for, and keeps each write-back apart from this mount's other writes.

use std::ops::Range;
use std::sync::Arc;

use baton_client::{Error, File};
use baton_fuse::{LastStores, NodeId};
use baton_kernel_cache::Busy;
use baton_kernel_cache::Originals;
use baton_net::clock::tick as now;
use baton_protocol::{SessionId, Tick};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, RwLock};

use crate::convert::Result;
use crate::kernel::{Caches, drop_around};
use crate::threads::{Pool, until};

/// What originals get before any page has been needed again. A quarter of it is how far fetches may
/// run ahead of a write-back that is on its way to us.
const ORIGINALS_BYTES: u64 = 256 << 20;

pub struct Mappings {
    caches: Arc<Caches>,
    originals: Mutex<Originals>,
    pub(super) last_stores: LastStores,
    /// Whose pages these are, and since when.
    life: (SessionId, Tick),
    /// Notified whenever a file begins or ends to shed pages.
    shedding: Notify,
    /// For the files that are being written just now.
    locks: Mutex<FxHashMap<NodeId, Arc<Locks>>>,
}

#[derive(Default)]
struct Locks {
    /// Write-backs share a turn, and a write has its own.
    turn: RwLock<()>,
    /// Shared by the requests behind which the kernel may be holding write-backs back: truncates,
    /// and other write-backs, for which an `fsync` may be waiting. A drop does not count until they end.
    backlog: RwLock<()>,
}

/// While this lasts, a file's pages have originals. Each handle that can read and write has one.
///
/// Older pages need none, since the kernel drops them when such a handle is mapped.
pub struct Mappable {
    mappings: Arc<Mappings>,
    node: NodeId,
}

impl Mappable {
    pub fn for_twin(&self, node: NodeId) -> Mappable {
        self.mappings.open(node)
    }
}

impl Drop for Mappable {
    fn drop(&mut self) {
        self.mappings.originals.lock().closed(self.node);
        self.mappings.last_stores.closed();
    }
}

impl Mappings {
    pub fn new(
        caches: Arc<Caches>,
        most_bytes: u64,
        last_stores: LastStores,
        session: SessionId,
    ) -> Arc<Mappings> {
        Arc::new(Mappings {
            last_stores,
            life: (session, now()),
            caches,
            originals: Mutex::new(Originals::new(ORIGINALS_BYTES, most_bytes)),
            shedding: Notify::new(),
            locks: Mutex::default(),
        })
    }

    pub fn open(self: &Arc<Self>, node: NodeId) -> Mappable {
        self.originals.lock().opened(node);
        self.last_stores.opened(self.life.0, self.life.1);
        Mappable { mappings: self.clone(), node }
    }

    pub fn may_be_stored_into(&self, node: NodeId) -> bool {
        self.originals.lock().may_be_stored_into(node)
    }

    /// The files that may have stores in a shared mapping which the kernel has not written back.
    pub fn with_stores(&self) -> Vec<NodeId> {
        let mut nodes = self.originals.lock().nodes();
        nodes.retain(|node| self.caches.may_have_stores(*node));
        nodes
    }

    /// The files of which a page may have been in a mapping that can be stored into.
    pub fn ever_mapped(&self) -> Vec<NodeId> {
        let mut nodes = self.originals.lock().nodes();
        nodes.retain(|node| self.caches.pages(*node, |pages| pages.was_ever_filled()));
        nodes
    }

    /// For a file whose pages have gone, and whose lock does not come.
    pub async fn until_none_is_held_back(&self, node: NodeId) {
        let starts = || self.originals.lock().stretches(node, baton_fuse::PROBED_BYTES);
        self.caches.until_none_is_held_back(node, starts).await
    }

    /// What it returns must be given the bytes before the kernel is.
    pub async fn begin_fetch(
        self: &Arc<Self>,
        node: NodeId,
        bytes: Range<u64>,
    ) -> impl FnOnce(&[Bytes]) {
        let began = self.originals.lock().now();
        until(&self.shedding, || self.originals.lock().has_room(node, &bytes)).await;
        move |data| {
            if self.may_be_stored_into(node) {
                let data = data.concat();
                self.originals.lock().end_fetch((node, began), bytes, &data);
                self.shed();
            }
        }
    }

    fn shed(self: &Arc<Self>) {
        loop {
            let Some((node, ranges)) = self.originals.lock().begin_shedding() else { return };
            self.shedding.notify_waiters();
            let this = self.clone();
            tokio::spawn(async move {
                this.caches.drop_from(Pool::DropsForFetches, node, ranges).await;
                drop(this.locks(node).backlog.write().await);
                this.originals.lock().end_shedding(node);
                this.shed();
                this.shedding.notify_waiters();
            });
        }
    }

    fn locks(&self, node: NodeId) -> Arc<Locks> {
        let mut locks = self.locks.lock();
        // Before the table grows, it sheds the files that nobody is writing any more.
        if locks.len() == locks.capacity() {
            locks.retain(|_, it| Arc::strong_count(it) > 1);
        }
        locks.entry(node).or_default().clone()
    }

    /// Runs a truncate, during which the kernel holds write-backs back.
    pub async fn truncating<T>(&self, node: NodeId, truncate: impl Future<Output = T>) -> T {
        let locks = self.locks(node);
        let _backlog = locks.backlog.read().await;
        truncate.await
    }

    /// Makes a change of which the kernel's pages know nothing, and drops those that it concerns.
    /// The change returns the bytes that it has replaced.
    pub async fn bypass(
        &self,
        node: NodeId,
        change: impl Future<Output = Result<Range<u64>>>,
    ) -> Result<Range<u64>> {
        let began = self.originals.lock().now();
        let locks = self.locks(node);
        let turn = locks.turn.write().await;
        let _bypass = self.caches.busy(node, Busy::Bypass);
        let changed = change.await?;
        let has_pages = self.caches.pages(node, |pages| {
            pages.wrote(pages.may_be_mapped());
            pages.may_be_mapped()
        });
        self.originals.lock().overwritten(node, changed.clone(), began);
        drop(turn);
        if has_pages {
            // A fetch may be waiting for a smaller size, which the kernel ignores until this change has ended.
            self.caches.overtake_fetches(node, &changed);
            let free = |_| self.caches.around_fetches(node, &changed);
            drop_around(free, |ranges| self.caches.drop_from(Pool::Pages, node, ranges)).await;
        }
        Ok(changed)
    }

    /// Writes what was stored into these pages, and leaves their other bytes as the file has them.
    /// The stores have returned long ago, so a failure here is a lost write.
    pub async fn write_back(
        &self,
        node: NodeId,
        file: &File,
        (offset, pages): (u64, &Bytes),
    ) -> Result<()> {
        let mut stores = self.originals.lock().written_back(node, offset, pages);
        if !stores.runs.is_empty() || !stores.unknown.is_empty() {
            file.note_stores();
        }
        let _changing = self.caches.changing(node).await;
        let locks = self.locks(node);
        let _held = (locks.backlog.read().await, locks.turn.read().await);
        self.originals.lock().revise(node, &mut stores);
        let mut outcome = file.write_back_runs(offset, pages, &stores.runs).await;
        if outcome.is_ok() && !stores.unknown.is_empty() {
            tracing::error!(?file, pages = ?stores.unknown, "the stores in a write-back cannot be told from old bytes");
            (outcome, stores.runs) = (Err(Error::Lost), Vec::new());
        }
        if let Err(why) = &outcome {
            stores.runs.into_iter().chain(stores.unknown).for_each(|bytes| file.lost(bytes, why));
        }
        // After a failure the kernel keeps the pages as if they were clean, with the lost stores in them.
        self.caches.pages(node, |pages| pages.wrote(outcome.is_ok()));
        Ok(outcome?)
    }
}
