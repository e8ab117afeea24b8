//! Drops the pages that may have been stored into, when another mount wants to change their file.
//!
//! Their stores must be in the file before the right to buffer is given up, or they could undo what
//! comes next. So unlike other drops a **take-back** never gives up. A fetch may be waiting for it with
//! a page locked, so it goes around the pages that [`InHand`](baton_kernel_cache::InHand) knows of.
//! Under an old kernel it must also pass the file's lock, whose holder may be waiting for such a page.
//! So it can **pause**: fetches go on under the right that we still have, and then it begins again.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{ALL_PAGES, NodeId};
use baton_kernel_cache::{Transit, Turn};
use baton_net::clock::tick as now;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::time::sleep;

use crate::kernel::{Caches, LOCK_PATIENCE, UNKNOWN_HOLDER_PATIENCE, drop_around};
use crate::threads::{Pool, until};

/// How soon a revocation looks again at what it is waiting for.
const FIRST_LOOK: Duration = Duration::from_millis(1);
/// A take-back that has lasted so long pauses no more, or each starved holder could make it begin again.
const PAUSING_MAX: Duration = UNKNOWN_HOLDER_PATIENCE;

pub struct Revocations {
    caches: Arc<Caches>,
    /// How many pauses each node has.
    paused: Mutex<FxHashMap<NodeId, usize>>,
    /// Notified whenever a take-back pauses.
    pausing: Notify,
}

impl Revocations {
    pub fn new(caches: Arc<Caches>) -> Arc<Revocations> {
        Arc::new(Revocations { caches, paused: Mutex::default(), pausing: Notify::new() })
    }

    /// The node's capability has just gone. The future ends when its pages have gone too, or once that
    /// is found to wait for a write-back. The right to buffer covers those, and the drop goes on.
    pub fn revoke(self: &Arc<Self>, node: NodeId) -> impl Future<Output = ()> + use<> {
        let (this, began) = (self.clone(), self.caches.pages(node, |it| it.in_hand.now()));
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
        let (this, mut began) = (self.clone(), self.caches.pages(node, |it| it.in_hand.now()));
        async move {
            let (since, mut is_holder_stuck) = (now(), false);
            loop {
                this.let_fetches_finish(node, began).await;
                this.caches.drop_around_fetches(node, ALL_PAGES).await;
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
                began = this.caches.pages(node, |it| it.in_hand.now());
            }
        }
    }

    /// While the result lasts, the node's fetches do not wait for a take-back. Its holder keeps the right to
    /// buffer until their pages have been taken back too.
    pub fn pause(self: &Arc<Self>, node: NodeId) -> impl Sized + use<> {
        *self.paused.lock().entry(node).or_default() += 1;
        self.pausing.notify_waiters();
        scopeguard::guard(self.clone(), move |this| {
            let mut paused = this.paused.lock();
            let left = paused.remove(&node).expect("it is counted") - 1;
            paused.extend((left > 0).then_some((node, left)));
        })
    }

    /// Once this returns, a fetch is as well off as if it had just been lent its pages.
    pub async fn until_paused(&self, node: NodeId) {
        until(&self.pausing, || self.paused.lock().contains_key(&node)).await
    }

    /// A thread whose page went the moment it came would never get anywhere. So each fetch that has
    /// its capability is given time to end, and then its thread a moment to use the page.
    async fn let_fetches_finish(&self, node: NodeId, began: Turn) {
        let since = now();
        let is_worth_waiting =
            || self.caches.pages(node, |it| it.in_hand.is_worth_waiting(began, now() - since));
        loop {
            let was_waiting = is_worth_waiting();
            sleep(FIRST_LOOK).await;
            if !was_waiting && !is_worth_waiting() {
                return self.caches.pages(node, |it| it.in_hand.void(began));
            }
        }
    }

    async fn drop_pages(&self, node: NodeId, says_has_stores: oneshot::Sender<()>) {
        let (caches, mut says_has_stores) = (&self.caches, Some(says_has_stores));
        let free = |waited: Duration| {
            // Nothing shows whether a truncate is holding a write-back back.
            let is_stuck = waited >= LOCK_PATIENCE;
            let has_stores = caches.pages(node, |it| {
                is_stuck && it.is_being_truncated() || it.in_hand.has(Transit::WriteBack)
            });
            drop(says_has_stores.take_if(|_| has_stores && !waited.is_zero()));
            caches.around_fetches(node, &ALL_PAGES)
        };
        let drop = |ranges| async move {
            caches.drop_from(Pool::Pages, node, ranges).await;
            caches.until_written_back(Pool::Pages, node).await;
        };
        drop_around(free, drop).await
    }
}
