//! Tells the requests that may have been made before an expiry from those that cannot have been.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_client::Generation;
use baton_fuse::{Caller, InodeProbe, Kernel, Operation, Session};

use super::held_back::{Began, HeldBack};
use crate::kernel::Caches;
use crate::threads::on_a_new_thread;

const QUEUE_LOOK_EVERY: Duration = Duration::from_millis(1);
/// No request comes from this thread.
const NO_THREAD: u32 = u32::MAX;

/// Gives each of the kernel's requests the generation in which it may have been made.
///
/// Requests carry no time, and those made while this process was frozen wait in the kernel's queue.
/// So after an expiry, requests count as old until that queue has once been seen empty. On a busy
/// mount it may never be, so it is also enough that a marker of our own has passed through it.
pub struct Arrivals {
    kernel: Kernel,
    caches: Arc<Caches>,
    inode_probe: InodeProbe,
    held_back: HeldBack,
    generation: AtomicU64,
    /// The thread whose request is the marker. It is [`NO_THREAD`] again once that has been read.
    marker: AtomicU32,
    /// The last generation for which [`Arrivals::catch_up`] has done all its work.
    caught_up: tokio::sync::Mutex<Generation>,
}

impl Arrivals {
    pub fn new(session: &Session, caches: Arc<Caches>) -> Arc<Arrivals> {
        Arc::new(Arrivals {
            kernel: session.kernel(),
            caches,
            inode_probe: session.inode_probe(),
            held_back: HeldBack::new(),
            generation: AtomicU64::new(0),
            marker: AtomicU32::new(NO_THREAD),
            caught_up: Generation(0).into(),
        })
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

    /// The thread's call fails, so its next is a new one, however like this it is.
    pub fn failed(&self, thread: u32) {
        self.held_back.end(thread);
    }

    /// The thread's call is old, and is answered all the same.
    pub fn goes_on(&self, thread: u32) {
        self.held_back.note_call(thread);
    }

    /// A request of this thread has been read.
    pub fn note(&self, thread: u32) {
        self.held_back.remember(thread);
        if self.marker.load(SeqCst) == thread {
            let _ = self.marker.compare_exchange(thread, NO_THREAD, SeqCst, SeqCst);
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
        if self.kernel.has_unread_requests() {
            self.send_marker().await;
            while self.kernel.has_unread_requests() && self.marker.load(SeqCst) != NO_THREAD {
                tokio::time::sleep(QUEUE_LOOK_EVERY).await;
            }
        }
        let before = self.generation.swap(generation.0, SeqCst);
        assert!(before <= generation.0, "a stamp has gone back");
        self.take_back_names().await;
        *caught_up = generation;
    }

    /// Pages are left to the next sweep. Dropping one can wait for a request that is waiting for us.
    pub async fn take_back_names(&self) {
        let mut recall = self.caches.ledger().revoke_all();
        recall.pages.clear();
        self.caches.recall(recall).await;
    }

    async fn send_marker(self: &Arc<Self>) {
        let (this, (started, has_started)) = (self.clone(), tokio::sync::oneshot::channel());
        // A new thread, since one from a pool could have an older request in the queue.
        on_a_new_thread(move || {
            this.marker.store(rustix::thread::gettid().as_raw_pid() as u32, SeqCst);
            let _ = started.send(());
            let _ = this.inode_probe.send_a_request();
        });
        let _ = has_started.await;
    }
}
