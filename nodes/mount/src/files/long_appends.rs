//! Keeps other mounts from appending between the pieces of one call.
//!
//! No piece is marked as the last. But the call has the inode's lock throughout, so the right to buffer
//! is kept until somebody else has had that lock.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_client::File;
use baton_fuse::NodeId;
use baton_kernel_cache::duties::Driver;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::kernel::Caches;

/// Each takes a thread. One is not enough, since it may have had the lock before the call began.
const WAITS_MAX: usize = 8;
/// How long a piece waits for another mount to be given its turn, in case it begins a call.
const TURN_PATIENCE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct LongAppends {
    /// Has the waits for the lock give the right up at once.
    let_go: watch::Sender<()>,
    /// Until then the right is not kept, since another mount could not catch up without it.
    gives_way_until: Mutex<Option<Instant>>,
}

impl LongAppends {
    /// The wait for the end of the call in hand, during which other mounts are to be kept out. `None`
    /// if there are enough of those, or if the others are to have their turn.
    pub async fn wait_for_end(
        &self,
        file: &File,
        node: NodeId,
        caches: Arc<Caches>,
    ) -> Option<impl Future<Output = ()> + use<>> {
        let (LongAppends { let_go, gives_way_until }, began) = (self, Instant::now());
        gives_way_until.lock().take_if(|until| *until <= began);
        if self.gave_way() {
            return None;
        }
        // Otherwise one call after another could keep them out for ever.
        while file.is_taking_pages_back() && began.elapsed() < TURN_PATIENCE {
            sleep(Duration::from_millis(1)).await;
        }
        let mut told = (let_go.receiver_count() < WAITS_MAX).then(|| let_go.subscribe())?;
        Some(async move {
            tokio::select! {
                () = Driver::pass_lock(&*caches, node) => {}
                _ = told.changed() => {}
            }
        })
    }

    /// Whether other mounts may have been let in since the last piece.
    pub fn gave_way(&self) -> bool {
        self.gives_way_until.lock().is_some()
    }

    /// The piece in hand is the last of its call.
    pub fn end(&self) {
        self.let_go.send_replace(());
    }

    /// Runs a wait for other mounts to catch up. One may be unable to, because a page is locked
    /// there whose fetch waits for the right. So that is given up before the shard stops waiting.
    pub async fn giving_way<T>(&self, file: &File, wait: impl Future<Output = T>) -> T {
        let (mut wait, read_lease) = (pin!(wait), file.read_lease());
        while self.let_go.receiver_count() > 0 {
            match timeout(read_lease * 3 / 4, &mut wait).await {
                Ok(outcome) => return outcome,
                Err(_) if file.is_taking_pages_back() => {
                    *self.gives_way_until.lock() = Some(Instant::now() + 4 * read_lease);
                    self.end();
                    break;
                }
                Err(_) => {}
            }
        }
        wait.await
    }
}
