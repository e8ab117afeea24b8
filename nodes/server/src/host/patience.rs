//! How long a shard's operations on the store may take.
//!
//! One that has timed out is tried again, and if it was merely too large for a slow store, it would time
//! out for ever. So it is given longer each time, but only if the store answers a tiny read of its
//! object. In an outage nothing waits any longer, so its end is noticed as soon.

use std::time::Duration;

use baton_store::{Store, StoreError, StoreOp, StoreResult};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::stored::{self, PATIENCE};

const DOUBLINGS_MAX: u32 = 4;
/// Those that have been late twice may have been sharing one thin link, and take turns.
const TURNS: usize = 2;
/// What the shard has not tried again in this time, it has given up.
const MEMORY: Duration = Duration::from_secs(5);
/// A put of no more than this is not late because of its size.
const SMALL: usize = 16 << 10;

pub struct Patience {
    /// By key: how often it has timed out, and when it last did.
    late: Mutex<FxHashMap<String, (u32, Instant)>>,
    turns: Semaphore,
}

impl Default for Patience {
    fn default() -> Patience {
        Patience { late: Mutex::default(), turns: Semaphore::new(TURNS) }
    }
}

impl Patience {
    pub async fn execute(&self, store: &dyn Store, op: StoreOp) -> StoreResult {
        let may_be_large = match &op {
            StoreOp::Put { body, .. } => body.len() > SMALL,
            op => matches!(op, StoreOp::Get { .. }),
        };
        if !may_be_large {
            return stored::execute(store, op).await;
        }
        let key = op.key().to_owned();
        let times = self.late.lock().remove(&key).map_or(0, |(times, _)| times);
        if times > 0 && !stored::is_within_reach(store, &key).await {
            self.note_late(key, 1);
            return Err(StoreError::Unavailable("it cannot be reached".into()));
        }
        let _turn = if times > 1 { Some(self.turns.acquire().await) } else { None };
        let (began, patience) = (Instant::now(), PATIENCE * (1 << times.min(DOUBLINGS_MAX)));
        let timed_out = |_| Err(StoreError::Unavailable(format!("nothing for {patience:?}")));
        let result = timeout(patience, store.execute(op)).await.unwrap_or_else(timed_out);
        // The store's own client may have given up first.
        if matches!(result, Err(StoreError::Unavailable(_))) && began.elapsed() >= PATIENCE {
            self.note_late(key, times + 1);
        }
        result
    }

    fn note_late(&self, key: String, times: u32) {
        let mut late = self.late.lock();
        if late.len() == late.capacity() {
            late.retain(|_, (_, at)| at.elapsed() < MEMORY);
        }
        late.insert(key, (times, Instant::now()));
    }
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use baton_store::{Listing, StoreReply, Usage};

    use super::*;

    /// How long it takes for a whole object, and for one byte.
    struct Slow(Duration, Duration);

    #[async_trait]
    impl Store for Slow {
        async fn execute(&self, op: StoreOp) -> StoreResult {
            tokio::time::sleep(if let StoreOp::Get { .. } = op { self.0 } else { self.1 }).await;
            Ok(StoreReply::Missing)
        }

        fn list(&self, _: &str) -> Listing {
            Box::pin(futures::stream::empty())
        }

        async fn usage(&self) -> Result<Usage, StoreError> {
            Err(StoreError::Unavailable("it keeps nothing".into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_store_is_given_longer_each_time_and_one_that_is_away_is_not() {
        let patience = Patience::default();
        let read = async |store: Slow| {
            let began = Instant::now();
            let result = patience.execute(&store, StoreOp::Get { key: "log/0/0".into() }).await;
            (result.is_ok(), began.elapsed().as_secs())
        };
        for outcome in [(false, 10), (false, 20), (true, 30)] {
            assert_eq!(read(Slow(3 * PATIENCE, Duration::ZERO)).await, outcome);
        }
        for _ in 0..4 {
            assert_eq!(read(Slow(100 * PATIENCE, 100 * PATIENCE)).await, (false, 10));
        }
    }
}
