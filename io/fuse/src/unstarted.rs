//! Starting a thread when the machine, or our control group, may have none to spare.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// Work for a new thread. Unlike `std::thread::spawn`, this neither panics nor loses it if none starts.
pub struct Unstarted<F>(Arc<Mutex<Option<F>>>);

impl<F: FnOnce() + Send + 'static> Unstarted<F> {
    /// How long to wait between two tries.
    const PAUSE: Duration = Duration::from_millis(20);

    pub fn new(work: F) -> Self {
        Unstarted(Arc::new(Mutex::new(Some(work))))
    }

    /// If no thread starts, it says when to try again.
    pub fn try_to_start(&self) -> Result<(), Duration> {
        let slot = self.0.clone();
        let work = move || slot.lock().take().into_iter().for_each(|work| work());
        std::thread::Builder::new().spawn(work).map(drop).map_err(|_| Self::PAUSE)
    }

    /// Blocks until it has started.
    pub(crate) fn start(self) {
        while let Err(pause) = self.try_to_start() {
            std::thread::sleep(pause);
        }
    }
}
