//! Keeps the kernel's caches in step with the [`Ledger`]: sends the replies that make promises,
//! and the notices that take them back.
//!
//! A notice can block on a lock that the kernel holds for a request which we have not answered, so
//! notices go out on blocking threads, and nobody waits for one beyond the point where it matters.

use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use baton_client::{Client, Generation, Stale, UpperCache};
use baton_fuse::{ALL_PAGES, InodeProbe, Kernel, NodeId, Notice};
use baton_kernel_cache::{Doubt, Ledger, MARGIN, NAME_IS_GONE_IN, Pages, Recall};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Inode, Tick};
use futures::future::{BoxFuture, OptionFuture, join_all};
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::expiry::Arrivals;
use crate::serve::FileSystem;
use crate::threads;

/// How long we wait for a kernel lock whose holder may itself be waiting for us.
const LOCK_PATIENCE: Duration = Duration::from_millis(50);
/// Each fails only if something else touches the inode at that very time.
const SHORTENING_ATTEMPTS: usize = 1000;
const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// With long names the kernel is asked to keep no more inodes than this, and sheds so many at a time.
const INODES_MAX: usize = 500_000;
const PRUNED_AT_ONCE: usize = 32 << 10;

pub struct Caches {
    kernel: Kernel,
    pub inode_probe: Option<InodeProbe>,
    ledger: Mutex<Ledger>,
    /// Shared from the making of a promise until its reply is written.
    promising: RwLock<()>,
    /// Notified whenever doubtful long names have been dropped.
    dropped: Notify,
    /// The nodes for which [`Caches::try_to_drop_pages`] is waiting for the kernel.
    being_dropped: Mutex<FxHashSet<NodeId>>,
}

/// What the client calls when it loses a capability or expires, and when another client has changed a file.
pub struct KernelCache {
    caches: Arc<Caches>,
    arrivals: Arc<Arrivals>,
    file_system: OnceLock<Weak<FileSystem>>,
}

impl KernelCache {
    pub fn new(caches: Arc<Caches>, arrivals: Arc<Arrivals>) -> KernelCache {
        KernelCache { caches, arrivals, file_system: OnceLock::new() }
    }

    pub fn serve(&self, file_system: &Arc<FileSystem>) {
        self.file_system.get_or_init(|| Arc::downgrade(file_system));
    }
}

impl UpperCache for KernelCache {
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, ()> {
        let caches = self.caches.clone();
        let recall = caches.ledger().revoke(stale, now());
        Box::pin(async move { caches.recall(recall).await })
    }

    fn expired(&self, generation: Generation) {
        let arrivals = self.arrivals.clone();
        tokio::spawn(async move { arrivals.catch_up(generation).await });
    }

    fn catch_up(&self, id: Id) -> BoxFuture<'static, ()> {
        let file_system = self.file_system.get().and_then(Weak::upgrade);
        let found = file_system.zip(self.caches.ledger().node(id));
        Box::pin(async move {
            if let Some((file_system, node)) = found {
                file_system.release_abandoned_locks(node).await;
                file_system.catch_up(id).await;
            }
        })
    }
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
            being_dropped: Mutex::default(),
        })
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    /// A node that the kernel has forgotten has no pages to act on.
    pub fn pages<T: Default>(&self, node: NodeId, act: impl FnOnce(&mut Pages) -> T) -> T {
        self.ledger().pages(node).map(act).unwrap_or_default()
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

    /// `version`, if given, is a data version that was current before this call.
    pub async fn drop_pages(self: &Arc<Self>, node: NodeId, version: Option<u64>) {
        let caches = self.clone();
        let _ = spawn_blocking(move || {
            let dropping = caches.pages(node, |pages| pages.start_drop());
            caches.kernel.notify(Notice::Pages(node, ALL_PAGES));
            caches.pages(node, |pages| pages.end_drop(dropping, version));
        })
        .await;
    }

    /// Returns whether the node's pages were dropped within `patience`. A drop that takes longer goes
    /// on, and no other is begun here meanwhile, since each holds a thread.
    pub async fn try_to_drop_pages(self: &Arc<Self>, node: NodeId, patience: Duration) -> bool {
        if !self.being_dropped.lock().insert(node) {
            return false;
        }
        let caches = self.clone();
        let dropping = tokio::spawn(async move {
            caches.drop_pages(node, None).await;
            caches.being_dropped.lock().remove(&node);
        });
        timeout(patience, dropping).await.is_ok()
    }

    /// For a write of our own, which may lengthen the file once it is answered.
    pub async fn drop_some_pages(self: &Arc<Self>, node: NodeId, range: Range<u64>) {
        let caches = self.clone();
        let _ = spawn_blocking(move || {
            caches.kernel.notify(Notice::Pages(node, range));
            caches.wait_for_users_of_the_size(node);
        })
        .await;
    }

    /// The kernel pads a file's last page with zeros, and on hearing of a greater size believes the
    /// size before it drops that page. So the page must go first.
    pub async fn before_telling(self: &Arc<Self>, inode: &Inode) {
        let node = NodeId(inode.ino.0);
        if self.pages(node, |pages| pages.would_show_padding(inode)) {
            self.drop_pages(node, Some(inode.data_version)).await;
            let caches = self.clone();
            let _ = spawn_blocking(move || caches.wait_for_users_of_the_size(node)).await;
        }
    }

    /// The kernel is about to read or seek, as far as it believes the file to go.
    ///
    /// It ignores the attributes that it is waiting for if any notice, write or other reply comes
    /// first, and carries on with its old size and pages. So we set both right by other means.
    pub async fn prepare_to_read(self: &Arc<Self>, inode: &Inode) {
        let node = NodeId(inode.ino.0);
        let has_shrunk = self.pages(node, |pages| {
            pages.size().rely_on(inode);
            pages.size().may_seem_longer_than(inode.size)
        });
        if has_shrunk {
            let caches = self.clone();
            let _ = spawn_blocking(move || caches.shorten(node)).await;
        }
        self.show_new_bytes(inode).await;
    }

    /// Drops the pages that are older than this inode, and makes the file at least as long.
    pub async fn show_new_bytes(self: &Arc<Self>, inode: &Inode) {
        let node = NodeId(inode.ino.0);
        self.pages(node, |pages| pages.size().rely_on(inode));
        if self.pages(node, |pages| pages.is_stale(inode)) {
            self.drop_pages(node, Some(inode.data_version)).await;
        }
        if self.pages(node, |pages| pages.size().may_seem_shorter_than(inode.size)) {
            let (caches, wanted) = (self.clone(), (inode.data_version, inode.size));
            let _ = spawn_blocking(move || caches.lengthen(node, wanted)).await;
        }
    }

    fn lengthen(&self, node: NodeId, (data_version, size): (u64, u64)) {
        let began = self.pages(node, |pages| pages.size().mark());
        self.wait_for_users_of_the_size(node);
        let size = self.pages(node, |pages| {
            // Buffered writes lengthen a file without changing its version.
            let newest = pages.size().newer_than(data_version).unwrap_or(size);
            pages.size().may_grow_to(newest);
            newest
        });
        if size > 0 {
            self.kernel.notify(Notice::AtLeast(node, size));
            self.pages(node, |pages| pages.size().grown(began, size));
        }
    }

    /// No notice shortens a file, so we have the kernel ask until we see that it has listened.
    fn shorten(&self, node: NodeId) {
        let Some(inode_probe) = &self.inode_probe else { return };
        self.pages(node, |pages| pages.size().start_look());
        self.wait_for_users_of_the_size(node);
        let seen = inode_probe.visit(node).and_then(|file| {
            let mut size = file.true_size()?;
            for _ in 0..SHORTENING_ATTEMPTS {
                let believed = file.believed_size()?;
                if believed > size {
                    size = file.true_size()?;
                }
                if believed <= size {
                    return Ok(believed);
                }
            }
            Err(baton_fuse::Errno::AGAIN)
        });
        if let Err(error) = seen {
            tracing::debug!(%error, node = node.0, "the kernel may believe a file too long");
        }
        self.pages(node, |pages| pages.size().end_look(seen.ok()));
    }

    fn wait_for_users_of_the_size(&self, node: NodeId) {
        let users = self.pages(node, |pages| pages.size().threads());
        if !users.is_empty() {
            drop(self.promising.write());
        }
        threads::wait_until_they_have_run(users, |_| false);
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
        }
    }

    /// A mapping never asks us anything, so we ask on its behalf, and drop the pages unless a
    /// lease covers them.
    async fn check_pages(self: Arc<Self>, client: Client, node: NodeId, id: Id) {
        let Some(context) = self.ledger().begin(node, 0, now()) else { return };
        let attr = timeout(MARGIN, client.getattr(id)).await.ok().and_then(Result::ok);
        let covered = attr.as_ref().is_some_and(|attr| {
            let mut ledger = self.ledger();
            let until = ledger.until(&context, &Stale::Inode(id), attr.valid_for);
            until > now() && ledger.pages(node).is_some_and(|it| it.confirm(&attr.value, until))
        });
        if !covered {
            self.drop_pages(node, attr.map(|attr| attr.value.data_version)).await;
        }
        self.pages(node, Pages::end_check);
    }
}
