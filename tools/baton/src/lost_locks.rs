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
    locks.retain(|it| below.is_none_or(|below| path(it).is_some_and(|it| it.starts_with(below))));
    if acknowledge && !locks.is_empty() {
        tracing::warn!(count = locks.len(), "lost locks are acknowledged");
        all.acknowledge(&locks).await;
    }
    let row = |lock: LostLock| Row {
        path: path(&lock).map(|it| it.display().to_string()),
        acknowledged: acknowledge || lock.is_acknowledged,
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
            lock.path.clone().unwrap_or_else(|| "(unknown)".into()),
        ]
    };
    let mut text =
        format!("\n{}", output::table(["LOCK", "PROCESSES", "PATH"], locks.iter().map(row)));
    text +=
        "These processes and their children can change nothing here until they close the file.\n";
    if locks.iter().any(|it| !it.acknowledged) {
        text +=
            "Nor can newer processes that may be their daemons. --acknowledge lets those go on.\n";
    }
    text
}
