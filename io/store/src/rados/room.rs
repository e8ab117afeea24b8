//! Tells the [pace](super::pace) what Ceph and the other uploaders say, beside the uploads and not ahead of them.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::aio::Write;
use super::ffi;
use super::pace::{Figures, Pace, TALLY_MAX};
use super::pool::Pool;
use crate::backend::{failure, on_a_thread, unavailable};
use crate::{StoreError, Usage};

/// For fresh figures and for the tally. After that, uploads go by what is known.
const PATIENCE: Duration = Duration::from_millis(250);
/// Its length is the tally. It lies with the blocks, and is no key of the store.
pub const TALLY: &str = "data/tally";

pub struct Room {
    pool: &'static Pool,
    pace: Mutex<Pace>,
    has_had_figures: AtomicBool,
    /// All uploaders append to one object, so each has one append under way at most.
    tallying: Arc<tokio::sync::Mutex<()>>,
}

impl Room {
    pub fn new(pool: &'static Pool) -> Arc<Room> {
        let pace = Mutex::new(Pace::new(Instant::now()));
        Arc::new(Room { pool, pace, has_had_figures: false.into(), tallying: Arc::default() })
    }

    fn pace(&self) -> MutexGuard<'_, Pace> {
        self.pace.lock().expect("nothing panics under this lock")
    }

    /// Returns once a block of this size may be uploaded.
    pub async fn admit(self: &Arc<Self>, bytes: u64) -> Result<(), StoreError> {
        let figures = self.pace().figures(Instant::now(), bytes);
        match figures {
            Figures::Good => {}
            Figures::Ageing => drop(tokio::spawn(self.clone().learn())),
            Figures::Doubtful => self.clone().learn().await,
        }
        let wait = self.pace().admit(Instant::now(), bytes)?;
        if !wait.is_zero() {
            sleep(wait).await;
        }
        let has_marks = self.pace().count(bytes);
        if has_marks && let Ok(turn) = self.tallying.clone().try_lock_owned() {
            let room = self.clone();
            tokio::spawn(async move {
                while !matches!(timeout(PATIENCE, room.tally()).await, Ok(Ok(false))) {}
                drop(turn);
            });
        }
        Ok(())
    }

    async fn learn(self: Arc<Self>) {
        if let Ok(Ok(usage)) = timeout(PATIENCE, self.usage()).await {
            self.pace().learn(Instant::now(), usage.available);
        }
    }

    /// Tells the other uploaders of our blocks, and hears of theirs. Returns whether there was anything to tell.
    async fn tally(&self) -> io::Result<bool> {
        let marks = vec![0; self.pace().take_marks() as usize];
        if !marks.is_empty() {
            self.pool.write(TALLY, Write::Append(&marks), ffi::FULL_TRY).await?;
            let length = self.pool.read(TALLY, 0, 0).await?.size;
            self.pace().tallied(Instant::now(), length);
            if length > TALLY_MAX {
                self.pool.write(TALLY, Write::Remove, ffi::EVEN_IF_FULL).await?;
            }
        }
        Ok(!marks.is_empty())
    }

    pub async fn usage(&self) -> Result<Usage, StoreError> {
        let pool = self.pool;
        let df = on_a_thread(move || pool.df().map_err(failure)).await?;
        let df = serde_json::from_slice(&df).map_err(unavailable)?;
        let usage = usage_of(pool.id, &df);
        match (usage, self.has_had_figures.fetch_or(usage.is_some(), Relaxed)) {
            (Some(usage), _) => Ok(usage),
            (None, true) => Err(unavailable("Ceph no longer gives figures for the pool")),
            (None, false) => Ok(Usage::unbounded(0)),
        }
    }
}

/// A cluster without a manager daemon has no figures.
fn usage_of(pool: i64, df: &Value) -> Option<Usage> {
    let stats = &df["pools"].as_array()?.iter().find(|entry| entry["id"] == pool)?["stats"];
    let (stored, mut available) = (stats["stored"].as_u64()?, stats["max_avail"].as_u64()?);
    if let Some(quota @ 1..) = stats["quota_bytes"].as_u64() {
        available = available.min(quota.saturating_sub(stored));
    }
    (stored + available > 0).then(|| Usage::short_of_reserve(stored + available, available))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pools_quota_bounds_its_capacity() {
        let usage = |quota: u64| {
            let stats = serde_json::json!({"stored": 30, "max_avail": 900, "quota_bytes": quota});
            usage_of(7, &serde_json::json!({"pools": [{"id": 7, "stats": stats}]}))
        };
        assert_eq!(
            usage(0),
            Some(Usage { total: 814, available: 784, spare: 842, is_exact: false })
        );
        assert_eq!(
            usage(100),
            Some(Usage { total: 88, available: 58, spare: 64, is_exact: false })
        );
        assert_eq!(usage(20), Some(Usage { total: 27, available: 0, spare: 0, is_exact: false }));
    }
}
