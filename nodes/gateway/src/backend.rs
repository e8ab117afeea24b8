//! The store as a gateway uses it. This is all that a client can make a gateway do to the store.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_net::blocks::HEARTBEAT;
use baton_net::clock;
use baton_protocol::{Original, Tick};
use baton_store::{Store, StoreError, StoreOp, StoreReply, Usage};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

/// However many clients are waiting, the store is probed no more often than this.
const PROBE_GAP: Duration = Duration::from_millis(5);
/// A probe may have met a frozen daemon, so another follows before clients give the gateway up.
const PROBE_AGAIN: Duration = HEARTBEAT;
const PROBE_PATIENCE: Duration = Duration::from_secs(2);
/// Asking how full the store is can be a request to Ceph's monitors.
const USAGE_LASTS: Duration = Duration::from_millis(200);

pub struct Backend {
    store: Arc<dyn Store>,
    activity: Mutex<Activity>,
    answered: Notify,
    probe_wanted: Notify,
    usage: tokio::sync::Mutex<Option<(Tick, Result<Usage, StoreError>)>>,
}

#[derive(Default)]
struct Activity {
    under_way: usize,
    /// When the store last answered, or was asked something while it owed no answer.
    silent_since: Tick,
}

struct UnderWay<'a>(&'a Mutex<Activity>);

impl<'a> UnderWay<'a> {
    fn begin(shared: &'a Mutex<Activity>) -> UnderWay<'a> {
        let mut activity = shared.lock();
        if activity.under_way == 0 {
            activity.silent_since = clock::tick();
        }
        activity.under_way += 1;
        UnderWay(shared)
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.lock().under_way -= 1;
    }
}

impl Backend {
    pub fn start(store: Arc<dyn Store>) -> Arc<Backend> {
        let (activity, answered, probe_wanted, usage) = Default::default();
        let backend = Arc::new(Backend { store, activity, answered, probe_wanted, usage });
        tokio::spawn(backend.clone().probe_when_wanted());
        backend
    }

    /// `None` if there is no such object. The bytes are fewer where the object ends.
    pub async fn read(&self, key: String, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        let (offset, len) = (range.start, range.end - range.start);
        Ok(match self.watch(self.store.execute(StoreOp::GetRange { key, offset, len })).await? {
            StoreReply::Found { body, .. } => Some(body),
            _ => None,
        })
    }

    /// Never replaces an object.
    pub async fn create(&self, key: String, body: Bytes) -> Result<(), StoreError> {
        self.watch(baton_store::create_block(&*self.store, key, body)).await
    }

    /// Nor does this. Returns whether there was a whole original.
    pub async fn copy(&self, original: Original, key: String) -> Result<bool, StoreError> {
        self.watch(baton_store::copy_block(&*self.store, original, key)).await
    }

    pub async fn usage(&self) -> Result<Usage, StoreError> {
        let mut latest = self.usage.lock().await;
        if let Some((at, usage)) = &*latest
            && clock::tick() - *at < USAGE_LASTS
        {
            return usage.clone();
        }
        let usage = self.store.usage().await;
        *latest = Some((clock::tick(), usage.clone()));
        usage
    }

    /// Whether the store owes an answer, and has given none for a while.
    pub fn is_stalled(&self) -> bool {
        let activity = self.activity.lock();
        activity.under_way > 0 && clock::tick() - activity.silent_since > HEARTBEAT
    }

    /// Returns when the store next answers anything, and sees to it that the store is asked.
    pub async fn next_answer(&self) {
        let answered = self.answered.notified();
        self.probe_wanted.notify_one();
        answered.await;
    }

    /// It waits for as long as the store does. To give up on an operation that is only queued would
    /// have the client send it again, to the end of the same queue.
    async fn watch<T>(
        &self,
        work: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let _under_way = UnderWay::begin(&self.activity);
        let result = work.await;
        if !matches!(result, Err(StoreError::Unavailable(_))) {
            self.note_answer();
        }
        result
    }

    fn note_answer(&self) {
        self.activity.lock().silent_since = clock::tick();
        self.answered.notify_waiters();
    }

    async fn probe_when_wanted(self: Arc<Self>) {
        loop {
            self.probe_wanted.notified().await;
            loop {
                let (answered, backend) = (self.answered.notified(), self.clone());
                tokio::spawn(async move {
                    let probe = baton_store::answers(&*backend.store);
                    if timeout(PROBE_PATIENCE, probe).await == Ok(true) {
                        backend.note_answer();
                    }
                });
                if timeout(PROBE_AGAIN, answered).await.is_ok() {
                    break;
                }
            }
            sleep(PROBE_GAP).await;
        }
    }
}
