//! Tells [`LastStores`](baton_fuse::LastStores) which write-backs are committed, so that our death leaves their files whole on this machine.

use std::collections::hash_map::Entry;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use baton_fuse::were_stores_saved;
use baton_protocol::{Id, Ino, MarkReport, SessionId, Tick};
use parking_lot::Mutex;

use super::Files;

/// A watchdog may have tens of GiB to drop on a busy machine. One that takes longer is asked again by later calls.
const WATCHDOG_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(5);

impl Files {
    /// The client has taken it. One that it has not taken stays unsaved for good.
    pub(super) fn note_write_back(&self, id: Id) {
        *self.write_backs.lock().entry(id).or_default() += 1;
        self.all_write_backs.fetch_add(1, Relaxed);
    }

    pub(super) fn note_if_saved(&self, id: Id) {
        if let Entry::Occupied(count) = self.write_backs.lock().entry(id)
            && self.client.has_committed_all_of(id)
        {
            self.mappings.last_stores.saved(Ino(id.serial()), count.remove());
        }
    }

    pub fn note_all_that_are_saved(&self) {
        let files = Vec::from_iter(self.write_backs.lock().keys().copied());
        files.into_iter().for_each(|id| self.note_if_saved(id));
    }
}

/// See [`UpperCache::knows_stores_saved`](baton_client::UpperCache::knows_stores_saved).
pub async fn knows_stores_saved(MarkReport { id, session, mark, .. }: MarkReport) -> bool {
    /// Since when the last watchdog has been asked, so that all calls and files share one wait for it.
    static ASKED: Mutex<Option<(SessionId, Instant)>> = Mutex::new(None);
    let asked_for = || {
        let mut asked = ASKED.lock();
        asked.take_if(|(of, _)| *of != session);
        asked.get_or_insert((session, Instant::now())).1.elapsed()
    };
    let began = Instant::now();
    loop {
        match were_stores_saved(session, Ino(id.serial()), Tick(mark.since)) {
            None if asked_for().max(began.elapsed()) < WATCHDOG_PATIENCE => {
                tokio::time::sleep(LOOK_EVERY).await
            }
            known => return known == Some(true),
        }
    }
}
