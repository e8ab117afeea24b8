//! Keeping the last of the store for deletions.
//!
//! The store refuses blocks by itself. But names and small files go into the log, which it takes to
//! the last byte, and a shard that cannot append cannot even delete. So shards have to stop first.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_net::problems::Kind;

use crate::Node;

/// Asking Ceph is a request to its monitors, so we ask often only close to the end.
const CLOSE: u64 = 1 << 30;
const WHEN_CLOSE: Duration = Duration::from_millis(100);
const OTHERWISE: Duration = Duration::from_secs(2);

pub async fn run(node: Arc<Node>) {
    loop {
        let mut pause = OTHERWISE;
        if let Ok(usage) = node.store.metadata_usage().await {
            node.room.store(usage.available, Relaxed);
            match usage.available {
                0 => node.problems.raise(Kind::StoreFull, "metadata", "no room for new files"),
                _ => node.problems.clear(Kind::StoreFull, "metadata"),
            }
            if usage.available < CLOSE {
                pause = WHEN_CLOSE;
            }
        }
        tokio::time::sleep(pause).await;
    }
}
