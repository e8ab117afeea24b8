//! Keeps the kernel's caches in step with the [`Ledger`]: sends the replies that make promises,
//! and the notices that take them back.
//!
//! A notice can block on a lock that the kernel holds for a request which we have not answered, so
//! notices go out on blocking threads, and nobody waits for one beyond the point where it matters.

mod pages;
mod size;

use std::sync::Arc;
use std::time::Duration;

use baton_client::Client;
use baton_fuse::{Errno, InodeProbe, Kernel, NodeId, Notice};
use baton_kernel_cache::{Doubt, Ledger, MARGIN, NAME_IS_GONE_IN, Recall};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Tick};
use futures::future::{OptionFuture, join_all};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub use self::pages::Transfer;
use crate::caller::threads;
use crate::convert::Result;

/// How long we wait for a kernel lock whose holder may itself be waiting for us.
pub const LOCK_PATIENCE: Duration = Duration::from_millis(50);
const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// With long names the kernel is asked to keep no more inodes than this, and sheds so many at a time.
const INODES_MAX: usize = 500_000;
const PRUNED_AT_ONCE: usize = 32 << 10;

pub struct Caches {
    kernel: Kernel,
    inode_probe: Option<InodeProbe>,
    ledger: Mutex<Ledger>,
    /// Shared from the making of a promise until its reply is written.
    promising: RwLock<()>,
    /// Notified whenever doubtful long names have been dropped.
    dropped: Notify,
    /// Notified whenever the kernel is known to have taken in an answer that set a size.
    settled: Notify,
    /// The nodes for which [`Caches::try_to_drop_pages`] is waiting for the kernel.
    being_dropped: Mutex<FxHashSet<NodeId>>,
}

/// While this lasts, the kernel asks us for the node's attributes each time.
pub struct Changing<'a>(&'a Caches, NodeId);

impl Drop for Changing<'_> {
    fn drop(&mut self) {
        self.0.ledger().attrs_changed(self.1);
    }
}

impl Caches {
    pub fn new(kernel: Kernel, inode_probe: Option<InodeProbe>) -> Arc<Caches> {
        Arc::new(Caches {
            kernel,
            inode_probe,
            ledger: Mutex::new(Ledger::new()),
            promising: RwLock::new(()),
            dropped: Notify::new(),
            settled: Notify::new(),
            being_dropped: Mutex::default(),
        })
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    pub fn inode_probe(&self) -> Option<&InodeProbe> {
        self.inode_probe.as_ref()
    }

    pub fn id(&self, node: NodeId) -> Result<Id> {
        Ok(self.ledger().id(node).ok_or(Errno::STALE)?)
    }

    /// Returns whether the kernel has the inode.
    pub fn forget_attrs(&self, node: NodeId) -> bool {
        self.kernel.notify(Notice::Attributes(node))
    }

    /// Nobody revokes our own change from us, and others may see it before the kernel hears that
    /// it is made. So the kernel forgets the old attributes first.
    pub async fn changing(self: &Arc<Self>, node: NodeId) -> Changing<'_> {
        let recall = self.ledger().attrs_changing(node);
        let changing = Changing(self, node);
        if !recall.attrs.is_empty() {
            self.recall(recall).await;
        }
        changing
    }

    /// No recall can come between the promises that `make` records and their being sent.
    pub fn promise<T>(&self, make: impl FnOnce(&mut Ledger, Tick) -> T, send: impl FnOnce(T)) {
        let _promising = self.promising.read();
        let made = make(&mut self.ledger(), now());
        send(made);
    }

    /// Returns once the kernel will no longer use what is recalled.
    pub async fn recall(self: &Arc<Self>, mut recall: Recall) {
        let (began, threads) = (now(), std::mem::take(&mut recall.threads));
        for dir in std::mem::take(&mut recall.gates) {
            let caches = self.clone();
            spawn_blocking(move || caches.drop_doubtful_names(dir));
        }
        let mut all_have_run = true;
        if !threads.is_empty() {
            let caches = self.clone();
            let watching = spawn_blocking(move || caches.watch(&threads));
            all_have_run = watching.await.unwrap_or(false);
        }
        let threads_took = now() - began;
        let names_until = recall.names_time_out_at(all_have_run.then(now));
        let Recall { attrs, names, pages, .. } = recall;
        let directories: Vec<u64> = names.keys().map(|dir| dir.0).collect();
        for node in attrs {
            self.kernel.notify(Notice::Attributes(node));
        }
        let names = join_all(names.into_iter().map(|(dir, names)| {
            let kernel = self.kernel.clone();
            spawn_blocking(move || {
                for name in names {
                    kernel.notify(Notice::Name(dir, name.as_bytes()));
                }
            })
        }));
        let names = timeout(names_until - now(), names);
        let pages = join_all(pages.into_iter().map(|node| async move {
            let mut dropped = std::pin::pin!(self.drop_pages(node, None));
            // If we give up on locked pages, `read` stays exact; only mappings can lag.
            while timeout(LOCK_PATIENCE, &mut dropped).await.is_err()
                && self.pages(node, |pages| !pages.has_transfers())
            {}
        }));
        let (names, _) = tokio::join!(names, pages);
        let took = now() - began;
        if names.is_err() || took > NAME_IS_GONE_IN {
            tracing::info!(?took, ?threads_took, ?directories, "the kernel was slow to forget");
        }
    }

    /// Blocks for a while. Returns whether the threads have taken in what they were told.
    fn watch(&self, threads: &FxHashMap<u32, Tick>) -> bool {
        drop(self.promising.write());
        let moved_on = |thread| !self.ledger().last_told_at(thread, threads[&thread]);
        threads::wait_until_they_have_run(threads.keys().copied(), moved_on)
    }

    /// Blocks for as long as the directory is locked.
    fn drop_doubtful_names(&self, dir: NodeId) {
        loop {
            let Some(doubtful) = self.ledger().start_drop(dir) else { return };
            while !self.watch(&doubtful.threads) {}
            for name in &doubtful.names {
                self.kernel.notify(Notice::Name(dir, name.as_bytes()));
            }
            self.ledger().end_drop(doubtful);
            self.dropped.notify_waiters();
        }
    }

    /// Returns once the names that were doubtful at `doubt` have left the directory.
    pub async fn until_dropped(&self, dir: NodeId, doubt: Doubt) {
        loop {
            let dropped = self.dropped.notified();
            if !self.ledger().is_shut_by(dir, doubt) {
                return;
            }
            dropped.await;
        }
    }

    /// Keeps the ledger's records of threads and inodes bounded, where long names keep the kernel
    /// from coming back to us. Never returns.
    pub async fn shed(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SWEEP_EVERY).await;
            let silent = self.ledger().silent_threads(now());
            let surplus = self.ledger().surplus(INODES_MAX, PRUNED_AT_ONCE);
            if silent.is_empty() && surplus.is_empty() {
                continue;
            }
            let caches = self.clone();
            let shedding = spawn_blocking(move || {
                if !surplus.is_empty() {
                    caches.kernel.notify(Notice::Prune(&surplus));
                }
                if caches.watch(&silent) {
                    silent.into_iter().for_each(|(thread, at)| caches.ledger().has_run(thread, at));
                }
            });
            let _ = shedding.await;
        }
    }

    /// Starts to drop the name that a directory had before another mount moved it into `parent`.
    /// Unless it is in use, the kernel then forgets it, and has nothing to move.
    pub fn make_way(&self, dir: NodeId, parent: NodeId) -> impl Future<Output = ()> + use<> {
        let old = self.ledger().places().outside(dir, parent);
        let dropping = old.map(|(old_parent, name)| {
            self.ledger().places().uproot(&[dir, parent, old_parent], now());
            let kernel = self.kernel.clone();
            spawn_blocking(move || kernel.notify(Notice::NameGone(old_parent, name.as_bytes())))
        });
        async { drop(timeout(LOCK_PATIENCE, OptionFuture::from(dropping)).await) }
    }

    /// Looks after what no revocation announces. Never returns.
    pub async fn sweep(self: Arc<Self>, client: Client) {
        loop {
            let asleep_at = now();
            tokio::time::sleep(SWEEP_EVERY).await;
            let woken_at = now();
            // The kernel's timeouts stand still while the machine is suspended, and start late if
            // we are frozen just before we send one.
            if woken_at - asleep_at > MARGIN {
                let (caches, recall) = (self.clone(), self.ledger().revoke_timeouts());
                tokio::spawn(async move { caches.recall(recall).await });
            }
            for (node, id) in self.ledger().sweep(woken_at) {
                tokio::spawn(self.clone().check_pages(client.clone(), node, id));
            }
            self.settle_sizes();
        }
    }
}
