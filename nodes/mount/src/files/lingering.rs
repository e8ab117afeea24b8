//! The fetches that can keep a file open after its last `close`: Linux sends no release until they are answered.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Lingering {
    /// Each fetch that waits has a receiver.
    fetches: Mutex<Option<watch::Sender<()>>>,
    may_be_closed: AtomicBool,
}

/// It must last until its fetch has been answered.
pub struct Unanswered(watch::Receiver<()>);

impl Lingering {
    pub fn fetch_waits(&self) -> Unanswered {
        Unanswered(self.fetches.lock().get_or_insert_default().subscribe())
    }

    /// Linux does not say whether that was its last descriptor.
    pub fn closed(&self) {
        self.may_be_closed.store(true, Relaxed);
    }

    /// Gives up the fetches that are waiting now, and returns once they have been answered.
    pub async fn end(&self) {
        let fetches = self.fetches.lock().take_if(|_| self.may_be_closed.load(Relaxed));
        if let Some(fetches) = fetches {
            fetches.send_replace(());
            fetches.closed().await;
        }
    }
}

impl Unanswered {
    /// Only readahead can be given up. Any other fetch has a thread waiting, which keeps the file open anyway.
    pub async fn until_given_up<F: Future<Output = bool>>(&mut self, is_readahead: impl Fn() -> F) {
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
        while !is_readahead().await {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
