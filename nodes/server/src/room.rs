//! Watching how full the store is, and keeping the last of it for deletions.
//!
//! The store refuses blocks by itself. But names and small files go into the log, which it takes to
//! the last byte, and a shard that cannot append cannot even delete. So shards have to stop first.

use std::sync::Arc;
use std::time::Duration;

use baton_net::admin::Space;
use baton_net::clock;
use baton_net::problems::{DATA_STORE, Kind, METADATA_STORE};
use baton_protocol::{Tick, WINDOW};
use baton_store::{StoreError, Usage};
use tokio::time::{sleep, timeout};

use crate::Node;

/// Asking Ceph is a request to its monitors, so we ask often only close to the end.
const CLOSE: u64 = 1 << 30;
const WHEN_CLOSE: Duration = Duration::from_millis(100);
/// A shard has an exact figure measured again before it refuses a change, but no more often than this.
pub const WHEN_AWAITED: Duration = Duration::from_millis(1);
const OTHERWISE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(10);
/// A store with less than this part of its capacity left is nearly full.
const NEARLY_FULL: u64 = 10;
/// Logs grow and are trimmed, so a full store has a little room every other moment. It is reported
/// as full until it has had room for this long.
const STILL_FULL: Duration = Duration::from_secs(5);
/// A shard that has waited this long for the store is reported.
const STALL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub struct Room {
    /// What the store can still take for metadata, short of its reserve.
    pub bytes: u64,
    /// When the measurement began, if the store's figures are exact.
    pub measured: Option<Tick>,
}

pub fn start(node: &Arc<Node>) {
    tokio::spawn(watch_metadata(node.clone()));
    tokio::spawn(watch_data(node.clone()));
    tokio::spawn(watch_stalls(node.clone()));
}

async fn watch_metadata(node: Arc<Node>) {
    let (mut lives_on_reserve, mut reserve_check_due) = (false, Tick(0));
    let mut shown_full_until = Tick(0);
    loop {
        if clock::tick() >= reserve_check_due {
            match timeout(PATIENCE, node.store.keep_reserve()).await {
                Ok(Ok(())) => lives_on_reserve = false,
                Ok(Err(StoreError::Full)) => lives_on_reserve = true,
                Ok(Err(_)) | Err(_) => {}
            }
            reserve_check_due = clock::tick() + OTHERWISE;
        }
        let began = clock::tick();
        if let Ok(Ok(usage)) = timeout(PATIENCE, node.store.metadata_usage()).await {
            let room = if lives_on_reserve { 0 } else { usage.available };
            *node.room.lock() = Room { bytes: room, measured: usage.is_exact.then_some(began) };
            let now = clock::tick();
            if room == 0 {
                shown_full_until = now + STILL_FULL;
            }
            publish(&node, METADATA_STORE, usage, now < shown_full_until);
        }
        let pause = if node.room.lock().bytes < CLOSE { WHEN_CLOSE } else { OTHERWISE };
        sleep(WHEN_AWAITED).await;
        let _ = timeout(pause - WHEN_AWAITED, node.room_is_awaited.notified()).await;
    }
}

async fn watch_data(node: Arc<Node>) {
    loop {
        if let Ok(Ok(usage)) = timeout(PATIENCE, node.store.usage()).await {
            publish(&node, DATA_STORE, usage, usage.available < WINDOW);
        }
        sleep(OTHERWISE).await;
    }
}

/// A store that is silent gives no error to report, so we go by how long the shards have waited.
async fn watch_stalls(node: Arc<Node>) {
    loop {
        let statuses = Vec::from_iter(node.hosted().iter().map(|hosted| hosted.reading().status));
        let longest = |awaits_anchor: bool| {
            let waiting = statuses.iter().filter(|it| it.awaits_anchor == awaits_anchor);
            waiting.map(|it| it.stalled_for).max().filter(|stall| *stall > STALL)
        };
        if let Some(stall) = longest(false) {
            let why = format!("changes have waited {} s for it", stall.as_secs());
            node.problems.raise(Kind::StoreUnavailable, METADATA_STORE, why);
        } else {
            node.problems.clear(Kind::StoreUnavailable, METADATA_STORE);
        }
        if let Some(stall) = longest(true) {
            let why = format!("a takeover has waited {} s for it", stall.as_secs());
            node.problems.raise_for(OTHERWISE, Kind::StoreUnavailable, DATA_STORE, why);
        }
        sleep(OTHERWISE / 2).await;
    }
}

fn publish(node: &Node, store: &'static str, usage: Usage, is_full: bool) {
    let used = usage.total - usage.available;
    let space = Space {
        used_bytes: (usage.is_bounded() || used > 0).then_some(used),
        capacity_bytes: usage.is_bounded().then_some(usage.total),
    };
    node.space.lock().insert(store.into(), space);

    match is_full {
        true => node.problems.raise(Kind::StoreFull, store, "only the room to delete is left"),
        false => node.problems.clear(Kind::StoreFull, store),
    }
    if !is_full && usage.is_bounded() && usage.available < usage.total / NEARLY_FULL {
        let why = format!("{} MiB of {} are left", usage.available >> 20, usage.total >> 20);
        node.problems.raise(Kind::StoreNearlyFull, store, why);
    } else {
        node.problems.clear(Kind::StoreNearlyFull, store);
    }
}
