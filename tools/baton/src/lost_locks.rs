//! What `baton losses` says of the lost locks that stop changes on a mount.

use std::path::Path;
use std::time::Duration;

use baton_client::Client;
use baton_mount::{AllLostLocks, LostLock};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::output;

/// Locks must be listed and acknowledged even while no server can tell their paths.
const PATHS_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub struct Row {
    pub path: Option<String>,
    processes: Vec<u32>,
    acknowledged: bool,
    #[serde(default)]
    stops_everybody: bool,
}

/// Those of the files `below` a path, or else all.
pub async fn list(
    (client, all): (&Client, &AllLostLocks),
    below: Option<&Path>,
    acknowledge: bool,
) -> Vec<Row> {
    let mut locks = all.list().await;
    let paths = client.paths_of(locks.iter().filter_map(|it| it.id).collect());
    let paths = timeout(PATHS_PATIENCE, paths).await.unwrap_or_default();
    let path = |lock: &LostLock| paths.get(&lock.id?);
    let is_meant =
        |it: &LostLock| below.is_none_or(|below| path(it).is_some_and(|it| it.starts_with(below)));
    locks.retain(is_meant);
    if acknowledge && !locks.is_empty() {
        tracing::warn!(count = locks.len(), "lost locks are acknowledged");
        all.acknowledge(&locks).await;
        locks = all.list().await;
        locks.retain(is_meant);
    }
    let row = |lock: LostLock| Row {
        path: path(&lock).map(|it| it.display().to_string()),
        acknowledged: lock.is_acknowledged,
        stops_everybody: lock.stops_everybody,
        processes: lock.processes,
    };
    locks.into_iter().map(row).collect()
}

pub fn describe(locks: &[Row]) -> String {
    if locks.is_empty() {
        return String::new();
    }
    let row = |lock: &Row| {
        let processes = Vec::from_iter(lock.processes.iter().map(u32::to_string)).join(",");
        [
            if lock.acknowledged { "acknowledged" } else { "lost" }.into(),
            processes,
            if lock.stops_everybody { "everybody" } else { "them" }.into(),
            lock.path.clone().unwrap_or_else(|| "(unknown)".into()),
        ]
    };
    let mut text = format!(
        "\n{}",
        output::table(["LOCK", "PROCESSES", "STOPS", "PATH"], locks.iter().map(row))
    );
    text += "These processes can change nothing here until they close the file.\n";
    if locks.iter().any(|it| it.stops_everybody) {
        text += "Nor can anybody else on this machine. If nobody works for them, --acknowledge on the mount that lost the lock lets the others go on.\n";
    }
    text
}
