//! Watching how full the store is, and keeping the last of it for deletions.
//!
//! The store refuses blocks by itself. But names and small files go into the log, which it takes to
//! the last byte, and a shard that cannot append cannot even delete. So shards have to stop first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_net::admin::Space;
use baton_net::clock;
use baton_net::problems::{DATA_STORE, Kind, METADATA_STORE};
use baton_protocol::{Tick, WINDOW};
use baton_store::{StoreError, Usage};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::node::Node;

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

#[derive(Clone, Copy)]
pub struct Room {
    /// What the store can still take for metadata, short of its reserve.
    pub bytes: u64,
    /// See [`Usage::spare`].
    pub spare: u64,
    /// When the measurement began, if the store's figures are exact.
    pub measured: Option<Tick>,
}

pub struct Gauge {
    pub room: Mutex<Room>,
    /// A shard waits for the next measurement.
    pub is_awaited: Notify,
    pub space: Mutex<BTreeMap<String, Space>>,
}

impl Gauge {
    pub fn start(node: &Arc<Node>) -> Arc<Gauge> {
        let room = Mutex::new(Room { bytes: u64::MAX, spare: u64::MAX, measured: None });
        let gauge = Arc::new(Gauge { room, is_awaited: Notify::new(), space: Mutex::default() });
        tokio::spawn(gauge.clone().watch_metadata(node.clone()));
        tokio::spawn(gauge.clone().watch_data(node.clone()));
        gauge
    }

    async fn watch_metadata(self: Arc<Self>, node: Arc<Node>) {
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
                let (room, spare) =
                    if lives_on_reserve { (0, 0) } else { (usage.available, usage.spare) };
                *self.room.lock() =
                    Room { bytes: room, spare, measured: usage.is_exact.then_some(began) };
                let now = clock::tick();
                if room == 0 {
                    shown_full_until = now + STILL_FULL;
                }
                self.publish(&node, METADATA_STORE, usage, now < shown_full_until);
            }
            let pause = if self.room.lock().bytes < CLOSE { WHEN_CLOSE } else { OTHERWISE };
            sleep(WHEN_AWAITED).await;
            let _ = timeout(pause - WHEN_AWAITED, self.is_awaited.notified()).await;
        }
    }

    async fn watch_data(self: Arc<Self>, node: Arc<Node>) {
        loop {
            if let Ok(Ok(usage)) = timeout(PATIENCE, node.store.usage()).await {
                self.publish(&node, DATA_STORE, usage, usage.available < WINDOW);
            }
            sleep(OTHERWISE).await;
        }
    }

    fn publish(&self, node: &Node, store: &'static str, usage: Usage, is_full: bool) {
        let used = usage.total - usage.available;
        let space = Space {
            used_bytes: (usage.is_bounded() || used > 0).then_some(used),
            capacity_bytes: usage.is_bounded().then_some(usage.total),
        };
        self.space.lock().insert(store.into(), space);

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
}
