//! Keeps the pages that the kernel has of a file from going stale.

use std::ops::{Deref, Range};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_client::{Attr, Leased, Stale};
use baton_fuse::{ALL_PAGES, Errno, NodeId, Notice, apart, this_thread};
use baton_kernel_cache::{Busy, Pages, Transit, Turn};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Inode, LARGE_FILE};
use futures::FutureExt;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::{Caches, LOCK_PATIENCE, UNKNOWN_HOLDER_PATIENCE};
use crate::caller::processes::{Activity, activity};
use crate::convert::Result;
use crate::threads::Pool;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Try {
    Drop,
    Collect,
}

impl Caches {
    /// The node that a name of this inode leads to.
    pub fn node_for(&self, inode: &Inode) -> NodeId {
        self.ledger().node_for(inode.ino)
    }

    /// A node that the kernel has forgotten has no pages to act on.
    pub fn pages<T: Default>(&self, node: NodeId, act: impl FnOnce(&mut Pages) -> T) -> T {
        self.ledger().pages(node).map(act).unwrap_or_default()
    }

    /// The work counts as under way while the result lasts.
    pub fn busy(&self, node: NodeId, work: Busy) -> impl Sized {
        self.pages(node, |pages| pages.start(work));
        scopeguard::guard((), move |()| self.pages(node, |pages| pages.end(work)))
    }

    /// The same for a request that has these pages locked.
    pub fn transfer(
        &self,
        (node, transit): (NodeId, Transit),
        locked: Range<u64>,
    ) -> impl Deref<Target = Turn> {
        let busy = self.busy(node, Busy::Transfer);
        let turn = self.pages(node, |pages| {
            pages.will_fill();
            pages.in_hand.arrived(transit, locked)
        });
        scopeguard::guard(turn, move |turn| {
            self.pages(node, |pages| pages.in_hand.answered(turn));
            drop(busy)
        })
    }

    /// Sends notices that may wait for one of the node's pages. They go on if the future is dropped.
    pub(super) async fn notify_from<T: Default + Send + 'static>(
        self: &Arc<Self>,
        pool: Pool,
        node: NodeId,
        send: impl FnOnce(&Caches) -> T + Send + 'static,
    ) -> T {
        let caches = self.clone();
        let notify = move || {
            let _notice = caches.busy(node, Busy::Notice);
            send(&caches)
        };
        pool.run(notify).await
    }

    /// `version`, if given, is a data version that was current before this call. Pages that are known to be
    /// the same in that version may then stay.
    pub async fn drop_pages(self: &Arc<Self>, node: NodeId, version: Option<u64>) {
        if let Some(to) = version
            && let dropping = self.pages(node, |pages| pages.start_drop())
            && let Some(changed) = self.changed_up_to(node, to).await
        {
            self.drop_from(Pool::Pages, node, changed).await;
            return self.pages(node, |pages| pages.end_drop_of_changes(dropping, version));
        }
        self.notify_from(Pool::Pages, node, move |it| it.send_drops(node, vec![ALL_PAGES], version))
            .await
    }

    /// Where the pages may differ from this data version, if that is worth asking and is soon known.
    pub async fn changed_up_to(&self, node: NodeId, version: u64) -> Option<Vec<Range<u64>>> {
        let if_large =
            |it: &mut Pages| it.oldest_version().filter(|_| it.cached_bytes() >= LARGE_FILE);
        let (oldest, id) = (self.pages(node, if_large)?, self.id(node).ok()?);
        let changed = Box::pin(self.client.changed_between(id, oldest, version));
        Some(timeout(self.read_lease / 8, changed).await.ok()??.iter().collect())
    }

    /// Returns once no page can be shown that has been read before this call. A drop stops at the first
    /// page that a waiting fetch has locked, so such fetches read again, and another drop goes around them.
    pub async fn drop_past_fetches(self: &Arc<Self>, node: NodeId) {
        let mut dropped = pin!(self.drop_pages(node, None));
        while timeout(LOCK_PATIENCE, &mut dropped).await.is_err() {
            if self.pages(node, |pages| pages.has_fetches()) {
                self.overtake_fetches(node, &ALL_PAGES);
                return self.drop_any_around_fetches(Pool::Own, node).await;
            }
        }
    }

    fn send_drops(&self, node: NodeId, ranges: Vec<Range<u64>>, version: Option<u64>) {
        let of_all = (ranges == [ALL_PAGES]).then(|| self.pages(node, |it| it.start_drop()));
        ranges.into_iter().for_each(|range| _ = self.kernel.notify(Notice::Pages(node, range)));
        of_all.into_iter().for_each(|it| self.pages(node, |pages| pages.end_drop(it, version)));
    }

    /// Whether something that was stored into the node's mappings may not be in the file yet. Under
    /// an old kernel a write-back can outlast its page, and wait where we do not see it.
    pub fn may_have_stores(&self, node: NodeId) -> bool {
        let outlasts = self.write_backs.is_some();
        self.pages(node, |it| it.may_be_mapped() || (outlasts && it.was_ever_filled()))
    }

    /// Waits for the write-backs that an old kernel had begun by itself, as its drop of their pages
    /// does not. It misses those that the holder of the file's lock is holding back.
    pub async fn until_written_back(&self, pool: Pool, node: NodeId) {
        if let Some(write_backs) = self.write_backs.clone() {
            _ = pool.run(move || write_backs.wait_for(&[node])).await;
        }
    }

    /// Returns once what has been stored into the node's mappings is in the file, or is lost. Fails as
    /// [`WriteBacks::wait_for_release`](baton_fuse::WriteBacks::wait_for_release) does.
    pub async fn collect_stores(self: &Arc<Self>, node: NodeId) -> Result<()> {
        self.drop_pages(node, None).await;
        self.until_collected(node).await
    }

    /// The rest of [`Caches::collect_stores`], once the pages have been dropped.
    pub async fn until_collected(&self, node: NodeId) -> Result<()> {
        let mut released = Ok(());
        if let Some(write_backs) = self.write_backs.clone() {
            let wait = move || write_backs.wait_for_release(node, UNKNOWN_HOLDER_PATIENCE);
            released = Pool::Pages.run(wait).await;
        }
        self.until_written_back(Pool::Pages, node).await;
        Ok(released?)
    }

    /// Returns whether [`Caches::collect_stores`] succeeded within `patience`.
    pub async fn try_to_collect_stores(self: &Arc<Self>, node: NodeId, patience: Duration) -> bool {
        let caches = self.clone();
        let collect = async move { caches.collect_stores(node).await.is_ok() };
        self.attempt((node, Try::Collect), patience, collect).await
    }

    /// Drops the node's pages, but waits for that only so long.
    pub async fn try_to_drop_pages(self: &Arc<Self>, node: NodeId, patience: Duration) {
        let caches = self.clone();
        let drop = async move { caches.drop_pages(node, None).await }.map(|()| true);
        self.attempt((node, Try::Drop), patience, drop).await;
    }

    /// Work that takes longer than `patience` goes on, and no more of its kind is begun for that node
    /// meanwhile, since each holds a thread.
    async fn attempt(
        self: &Arc<Self>,
        what: (NodeId, Try),
        patience: Duration,
        work: impl Future<Output = bool> + Send + 'static,
    ) -> bool {
        if !self.tries.lock().insert(what) {
            return false;
        }
        let caches = self.clone();
        let working = tokio::spawn(work.inspect(move |_| _ = caches.tries.lock().remove(&what)));
        matches!(timeout(patience, working).await, Ok(Ok(true)))
    }

    pub async fn drop_from(self: &Arc<Self>, pool: Pool, node: NodeId, ranges: Vec<Range<u64>>) {
        self.notify_from(pool, node, move |it| it.send_drops(node, ranges, None)).await
    }

    /// Drops the page of this byte, for a request whose own answer that `may_need`. It also returns if the
    /// drop has reached the page and sleeps there, with the page's lock or in line for it. It then goes on.
    pub async fn drop_page_or_wait_at_it(
        self: &Arc<Self>,
        (node, at): (NodeId, u64),
        may_need: impl Fn() -> bool,
    ) {
        let (caches, sender) = (self.clone(), Arc::new(OnceLock::new()));
        let its_sender = sender.clone();
        let introduce = move || _ = its_sender.set(this_thread());
        // A pool's threads may all be waiting for that answer.
        let mut is_done = Pool::Own.run(move || {
            _ = caches.kernel.notify_after(Notice::Pages(node, at..at + 1), introduce)
        });
        while timeout(LOCK_PATIENCE, &mut is_done).await.is_err() {
            if may_need() && sender.get().and_then(|it| activity(*it)) == Some(Activity::HeldUp) {
                return;
            }
        }
    }

    /// Waits for the write-backs that an old kernel is holding back for a truncate, an `fsync` or a
    /// `close`, although their pages have gone. It has a thread of its own, as the drop has.
    ///
    /// Returns false if some may be left. The file's lock then has a holder that makes no request: as a
    /// rule a write, a rename or a truncate that has had its answer. Those hold nothing back, and may be
    /// waiting for our caller.
    pub async fn until_released_and_written_back(
        self: &Arc<Self>,
        node: NodeId,
        patience: Duration,
    ) -> bool {
        let Some(write_backs) = self.write_backs.clone() else { return true };
        let wait = move |_: &Caches| {
            let released = write_backs.wait_for_release(node, patience);
            released.and(write_backs.wait_for(&[node])).is_ok()
        };
        self.notify_from(Pool::Own, node, wait).await
    }

    /// Waits for the write-backs in [`PROBED_BYTES`](baton_fuse::PROBED_BYTES) from each of `starts`, and for the file's lock
    /// only if there are some. Even one that is not held back makes a probe wait for that lock, so others follow it.
    pub async fn until_none_is_held_back(&self, node: NodeId, starts: impl Fn() -> Vec<u64>) {
        let (is_done, mut pause) = (Arc::new(Notify::new()), LOCK_PATIENCE);
        loop {
            let (probe, starts, says) = (self.inode_probe.clone(), starts(), is_done.clone());
            drop(Pool::Own.run(move || {
                let probe = || probe.wait_for_write_backs(node, &starts);
                if starts.is_empty() || matches!(apart(probe), Ok(()) | Err(Errno::NOTCONN)) {
                    says.notify_one();
                }
            }));
            if timeout(pause, is_done.notified()).await.is_ok() {
                return;
            }
            pause += pause / 4;
        }
    }

    /// The kernel pads a file's last page with zeros, and on hearing of a greater size believes the
    /// size before it drops that page. So the page must go first.
    pub async fn before_telling(self: &Arc<Self>, (node, thread): (NodeId, u32), inode: &Inode) {
        // Changes that are answered from here on have this size, and we wait for an earlier one.
        self.size(node, |size| size.rely_on(inode));
        while !self.outwait_late_answer(node, inode.size).await {}
        let (is_open, is_own_call) =
            self.pages(node, |pages| (pages.is_open(), pages.size().is_own_call(thread)));
        if is_open && !is_own_call {
            self.forestall_cut(node, inode).await;
        }
        match self.pages(node, |pages| (pages.would_show_padding(inode), pages.has(Busy::Sizing))) {
            (true, false) => self.drop_pages(node, Some(inode.data_version)).await,
            // A fetch may be waiting for these very attributes.
            (true, true) => {
                let dropping = self.pages(node, |pages| pages.start_drop());
                self.drop_any_around_fetches(Pool::DropsForFetches, node).await;
                self.pages(node, |pages| pages.unpadded(dropping, inode));
            }
            (false, _) => {}
        }
        // The caller gets this size even if the kernel ignores it, and may use a mapping up to there.
        if is_open && !is_own_call {
            self.let_mappings_reach(Pool::Pages, node, inode.data_version, inode.size).await;
        }
        // A fetch may be waiting for our own call, and the cut for that fetch.
        if self.size(node, |size| size.cut_below(inode.size)).is_some() {
            self.forget_attrs(node);
        }
    }

    /// The same for the answer to a change, whose size the kernel takes over whatever it has heard since. So that is the
    /// newest which anybody has found. It is fixed at a moment when the pages are ready for it, and later finders wait.
    pub async fn before_setting(
        self: &Arc<Self>,
        (node, thread): (NodeId, u32),
        attr: &mut Leased<Attr>,
    ) {
        let mut ready_for = Inode::clone(&attr.value);
        loop {
            self.before_telling((node, thread), &ready_for).await;
            let mut ledger = self.ledger();
            let is_greater =
                |it: &Inode| it.data_version > ready_for.data_version && it.size > ready_for.size;
            match ledger.as_last_told(node).filter(is_greater) {
                Some(newest) => ready_for = newest,
                None => return ledger.fix_size((node, thread), attr),
            }
        }
    }

    /// A mapping never asks us anything, so we ask on its behalf, and drop the pages unless we hear
    /// that they are current. Without a lease that holds only until the next sweep.
    pub(super) async fn check_pages(self: Arc<Self>, (node, id): (NodeId, Id), patience: Duration) {
        let Some(context) = self.ledger().begin(node, 0, now()) else { return };
        // The writers of a tethered file wait for us, and its deputy sees to the end of its cover.
        let patience = self.client.tethered_until(id).map_or(patience, |_| self.read_lease);
        let attr = timeout(patience, Box::pin(self.client.getattr_for_reading(id))).await;
        let attr = attr.ok().and_then(|attr| attr.ok());
        let are_current = attr.as_ref().is_some_and(|attr| {
            let mut ledger = self.ledger();
            let until = ledger.until(&context, &Stale::Inode(id), attr.valid_for);
            ledger.pages(node).is_some_and(|it| it.confirm(&attr.value, until))
        });
        if !are_current {
            let mut dropped = pin!(self.drop_pages(node, attr.map(|it| it.value.data_version)));
            // It stops at the first page that a waiting fetch has locked.
            while timeout(LOCK_PATIENCE, &mut dropped).await.is_err() {
                if self.pages(node, |pages| pages.has_fetches()) {
                    self.drop_any_around_fetches(Pool::Pages, node).await;
                    dropped.await;
                    break;
                }
            }
        }
        self.pages(node, Pages::end_check);
    }
}
