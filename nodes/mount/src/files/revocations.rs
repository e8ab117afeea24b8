//! Drops the pages that may have been stored into, when another mount wants to change their file.
//!
//! Their stores must be in the file before the right to buffer is given up, or they could undo what
//! comes next. So unlike other drops a **take-back** never gives up. A fetch may be waiting for it with
//! a page locked, so it goes around the pages that [`InHand`] knows of.
//! Under an old kernel it must also pass the file's lock, whose holder may be waiting for such a page.
//! So it can **pause**: fetches go on under the right that we still have, and then it begins again.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{ALL_PAGES, NodeId, page_size};
use baton_kernel_cache::{InHand, Transit, Turn};
use baton_net::clock::tick as now;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use crate::kernel::{Caches, LOCK_PATIENCE, UNKNOWN_HOLDER_PATIENCE};

/// How soon a revocation looks again at what it is waiting for.
const FIRST_LOOK: Duration = Duration::from_millis(1);
/// A take-back that has lasted so long pauses no more, or each starved holder could make it begin again.
const PAUSING_MAX: Duration = UNKNOWN_HOLDER_PATIENCE;

pub struct Revocations {
    caches: Arc<Caches>,
    in_hand: Mutex<InHand>,
    /// How many [`Pause`]s each node has.
    paused: Mutex<FxHashMap<NodeId, usize>>,
    /// Notified whenever a take-back pauses.
    pausing: Notify,
}

/// A request that revocations must reckon with for as long as this lasts.
pub struct Held<'a> {
    in_hand: &'a Mutex<InHand>,
    node: NodeId,
    name: Turn,
}

impl Held<'_> {
    /// See [`InHand::begin_reading`].
    pub fn begin_reading(&self) -> bool {
        self.in_hand.lock().begin_reading(self.node, self.name)
    }

    /// See [`InHand::end_reading`].
    pub fn end_reading(&self) -> bool {
        self.in_hand.lock().end_reading(self.node, self.name)
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.in_hand.lock().answered(self.node, self.name);
    }
}

/// While this lasts, the node's fetches do not wait for a take-back. Its holder keeps the right to buffer
/// until their pages have been taken back too.
pub struct Pause(Arc<Revocations>, NodeId);

impl Drop for Pause {
    fn drop(&mut self) {
        let mut paused = self.0.paused.lock();
        let left = paused.remove(&self.1).expect("it is counted") - 1;
        paused.extend((left > 0).then_some((self.1, left)));
    }
}

impl Revocations {
    pub fn new(caches: Arc<Caches>) -> Arc<Revocations> {
        let (in_hand, paused, pausing) = Default::default();
        Arc::new(Revocations { caches, in_hand, paused, pausing })
    }

    pub fn hold(&self, node: NodeId, transit: Transit, pages: Range<u64>) -> Held<'_> {
        let name = self.in_hand.lock().arrived(node, transit, pages);
        Held { in_hand: &self.in_hand, node, name }
    }

    /// See [`InHand::has_locked_beyond`].
    pub fn has_locked_beyond(&self, node: NodeId, from: u64) -> bool {
        self.in_hand.lock().has_locked_beyond(node, from)
    }

    /// See [`InHand::overtake`].
    pub fn overtake_fetches(&self, node: NodeId, bytes: &Range<u64>) {
        self.in_hand.lock().overtake(node, bytes);
    }

    /// Drops the pages of a write through the page cache that is still in hand. If the kernel has no copy
    /// of the last, it keeps that locked until we answer. Returns false if the drop is waiting there.
    pub async fn drop_under_a_write(&self, node: NodeId, bytes: &Range<u64>) -> bool {
        let page = page_size() as u64;
        let last = bytes.end.saturating_sub(1) / page * page;
        self.overtake_fetches(node, bytes);
        if bytes.start < last {
            self.drop_around_fetches(node, bytes.start..last).await;
        }
        self.caches.drop_page_or_wait_at_it((node, last), || true).await
    }

    /// The node's capability has just gone. The future ends when its pages have gone too, or once that
    /// is found to wait for a write-back. The right to buffer covers those, and the drop goes on.
    pub fn revoke(self: &Arc<Self>, node: NodeId) -> impl Future<Output = ()> + use<> {
        let (this, began) = (self.clone(), self.in_hand.lock().now());
        async move {
            let (says, has_stores) = oneshot::channel();
            tokio::spawn(async move {
                this.let_fetches_finish(node, began).await;
                this.drop_pages(node, says).await;
            });
            _ = has_stores.await;
        }
    }

    /// The right to buffer is to be given up. The future ends when the node's pages have gone, but for
    /// those whose fetches are waiting for that right. No write or truncate of ours waits meanwhile,
    /// so this need go around nothing else. It returns whether all write-backs are sure to have come.
    pub fn take_back(self: &Arc<Self>, node: NodeId) -> impl Future<Output = bool> + use<> {
        let (this, mut began) = (self.clone(), self.in_hand.lock().now());
        async move {
            let (since, mut is_holder_stuck) = (now(), false);
            loop {
                this.let_fetches_finish(node, began).await;
                this.drop_around_fetches(node, ALL_PAGES).await;
                let is_last = is_holder_stuck || now() - since >= PAUSING_MAX;
                let is_sure =
                    this.caches.until_released_and_written_back(node, LOCK_PATIENCE).await;
                if is_sure || is_last {
                    return is_sure;
                }
                let pause = this.pause(node);
                let passed =
                    this.caches.until_released_and_written_back(node, UNKNOWN_HOLDER_PATIENCE);
                is_holder_stuck = !passed.await;
                drop(pause);
                began = this.in_hand.lock().now();
            }
        }
    }

    pub fn pause(self: &Arc<Self>, node: NodeId) -> Pause {
        *self.paused.lock().entry(node).or_default() += 1;
        self.pausing.notify_waiters();
        Pause(self.clone(), node)
    }

    /// Once this returns, a fetch is as well off as if it had just been lent its pages.
    pub async fn until_paused(&self, node: NodeId) {
        loop {
            let pausing = self.pausing.notified();
            if self.paused.lock().contains_key(&node) {
                return;
            }
            pausing.await;
        }
    }

    /// Whatever a take-back may be waiting for must drop pages in this way, since a fetch may be
    /// waiting for that take-back.
    pub async fn drop_around_fetches(&self, node: NodeId, pages: Range<u64>) {
        let around = || {
            let free = self.in_hand.lock().around(node, &[Transit::Fetch]).into_iter();
            let free = free.map(|it| it.start.max(pages.start)..it.end.min(pages.end));
            Vec::from_iter(free.filter(|it| !it.is_empty()))
        };
        let (since, mut ranges) = (now(), around());
        let mut dropping = self.caches.drop_pages_by_own_thread(node, ranges.clone());
        let next_look = || (now() - since).clamp(FIRST_LOOK, LOCK_PATIENCE);
        while timeout(next_look(), &mut dropping).await.is_err() {
            let free = around();
            if !ranges.iter().all(|it| free.iter().any(|f| f.start <= it.start && it.end <= f.end))
            {
                (dropping, ranges) =
                    (self.caches.drop_pages_by_own_thread(node, free.clone()), free);
            }
        }
    }

    /// A thread whose page went the moment it came would never get anywhere. So each fetch that has
    /// its capability is given time to end, and then its thread a moment to use the page.
    async fn let_fetches_finish(&self, node: NodeId, began: Turn) {
        let since = now();
        let is_worth_waiting = || self.in_hand.lock().is_worth_waiting(node, began, now() - since);
        loop {
            let was_waiting = is_worth_waiting();
            sleep(FIRST_LOOK).await;
            if !was_waiting && !is_worth_waiting() {
                return self.in_hand.lock().void(node, began);
            }
        }
    }

    async fn drop_pages(&self, node: NodeId, says_has_stores: oneshot::Sender<()>) {
        let (since, mut says_has_stores) = (now(), Some(says_has_stores));
        let mut say_has_stores = || says_has_stores.take().map(|it| it.send(()));
        let next_look = || (now() - since).clamp(FIRST_LOOK, LOCK_PATIENCE);
        let start = |ranges: Vec<Range<u64>>| {
            Box::pin(async move {
                match ranges == [ALL_PAGES] {
                    true => self.caches.drop_pages(node, None).await,
                    false => self.caches.drop_some_pages(node, ranges).await,
                }
                self.caches.until_written_back(node).await;
            })
        };
        let mut ranges = self.in_hand.lock().around(node, &[Transit::Fetch]);
        let mut dropping = start(ranges.clone());
        while timeout(next_look(), &mut dropping).await.is_err() {
            // Nothing shows whether a write has its page locked, or a truncate is holding one back.
            let is_stuck = now() - since >= LOCK_PATIENCE;
            let is_held_back = is_stuck && self.caches.pages(node, |it| it.is_being_truncated());
            let mut in_hand = self.in_hand.lock();
            let moment = in_hand.now();
            if is_held_back || in_hand.has_write_back(node, moment) {
                say_has_stores();
            }
            let kinds = [Transit::Fetch, Transit::Write];
            let free = in_hand.around(node, if is_stuck { &kinds } else { &kinds[..1] });
            if !ranges.iter().all(|it| free.iter().any(|f| f.start <= it.start && it.end <= f.end))
            {
                // The drop may be waiting for a page that has been locked since it began.
                (dropping, ranges) = (start(free.clone()), free);
            }
        }
    }
}
