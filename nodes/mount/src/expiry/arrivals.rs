//! Tells the requests that may have been made before an expiry from those that cannot have been.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_client::Generation;
use baton_fuse::{Caller, Operation};
use futures::FutureExt;

use super::held_back::{Began, HeldBack};
use crate::kernel::Caches;
use crate::threads::Pool;

const QUEUE_LOOK_EVERY: Duration = Duration::from_millis(1);

/// Gives each of the kernel's requests the generation in which it may have been made.
///
/// Requests carry no time, and those made while this process was frozen wait in the kernel's queue.
/// So after an expiry, requests count as old until that queue has once been seen empty. On a busy
/// mount it may never be, so it is also enough that a marker of our own has passed through it.
pub struct Arrivals {
    caches: Arc<Caches>,
    pub held_back: HeldBack,
    generation: AtomicU64,
    /// The last generation for which [`Arrivals::catch_up`] has done all its work.
    caught_up: tokio::sync::Mutex<Generation>,
}

impl Arrivals {
    pub fn new(caches: Arc<Caches>, first: Generation) -> Arc<Arrivals> {
        let (generation, caught_up) = (first.0.into(), first.into());
        Arc::new(Arrivals { caches, held_back: HeldBack::new(), generation, caught_up })
    }

    /// Whether no request from before this generation can be left in the kernel's queue.
    pub fn has_caught_up_with(&self, generation: Generation) -> bool {
        self.caught_up.try_lock().is_ok_and(|it| *it == generation)
    }

    /// For the request that is about to be read.
    pub fn stamp(&self) -> Generation {
        Generation(self.generation.load(SeqCst))
    }

    /// The generation in which the call began that has sent this request.
    pub async fn date(
        self: &Arc<Self>,
        caller: Caller,
        operation: &Operation,
        stamp: Generation,
    ) -> Generation {
        match self.held_back.began(caller, operation, stamp).await {
            Began::By(generation) => generation.min(stamp),
            Began::After(generation) if stamp < generation => {
                self.catch_up(generation).await;
                generation
            }
            Began::After(_) | Began::Unknown => stamp,
        }
    }

    /// The client has begun `generation`. The nodes that are open are old from this moment.
    pub fn expired(self: &Arc<Self>, generation: Generation) {
        self.caches.ledger().expire(generation);
        let this = self.clone();
        tokio::spawn(async move { this.catch_up(generation).await });
    }

    /// Returns once new requests are stamped with `generation`, which has begun, and no name leads
    /// to an old node any more.
    pub async fn catch_up(self: &Arc<Self>, generation: Generation) {
        let mut caught_up = self.caught_up.lock().await;
        if generation <= *caught_up {
            return;
        }
        self.held_back.note_all(*caught_up, generation).await;
        if self.caches.kernel.has_unread_requests() {
            let probe = self.caches.inode_probe.clone();
            let mut marker = Pool::Own.run(move || probe.send_a_request()).fuse();
            let mut has_passed = || (&mut marker).now_or_never() == Some(true);
            while self.caches.kernel.has_unread_requests() && !has_passed() {
                tokio::time::sleep(QUEUE_LOOK_EVERY).await;
            }
        }
        let before = self.generation.swap(generation.0, SeqCst);
        assert!(before <= generation.0, "a stamp has gone back");
        self.take_back_names().await;
        *caught_up = generation;
        tracing::info!("new calls work again after the expiry");
    }

    /// Pages are left to the next sweep. Dropping one can wait for a request that is waiting for us.
    pub async fn take_back_names(&self) {
        let mut recall = self.caches.ledger().revoke_all();
        recall.pages.clear();
        self.caches.recall(recall).await;
    }
}
