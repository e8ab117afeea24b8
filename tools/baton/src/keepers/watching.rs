//! What operators see of keepers: a table, and a keeper's own metrics and health.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_net::keepers::{Keeper, KeeperReport, KeeperStatus, LogReport, Overview};
use baton_net::problems::Problem;
use baton_server::KeeperProcess;
use bytesize::ByteSize;
use futures::future::BoxFuture;

use crate::metrics::{Metrics, Watched};
use crate::output::table;

pub fn describe(reports: &[KeeperReport]) -> String {
    let rows = reports.iter().map(|report @ KeeperReport { keeper, status, .. }| {
        let figure = |of: fn(&KeeperStatus) -> Option<String>| {
            status.as_ref().and_then(of).unwrap_or("-".into())
        };
        [
            keeper.name.clone(),
            keeper.address.clone(),
            keeper.machine.clone(),
            figure(|it| Some(it.contents.appends.to_string())),
            figure(|it| Some(format!("{:.2} ms", it.sync_latency.quantile_ms(0.5)?))),
            figure(|it| Some(ByteSize(it.contents.undrained_bytes).to_string())),
            figure(|it| Some(it.build.name())),
            report.state(),
        ]
    });
    table(
        ["KEEPER", "ADDRESS", "MACHINE", "RECORDS", "SYNC", "UNDRAINED", "RELEASE", "STATE"],
        rows,
    )
}

/// Empty for a file system without keepers.
pub fn describe_with_logs(Overview { keepers, logs }: &Overview) -> String {
    if keepers.is_empty() {
        return String::new();
    }
    let mut shards = BTreeMap::<_, Vec<_>>::new();
    for LogReport { shard, replication, .. } in logs {
        let mut way = match &replication.waits {
            Some(wait) => format!("waiting, since {wait}"),
            None if replication.members.is_empty() => "committing through the store".into(),
            None => {
                let members = BTreeSet::from_iter(replication.members.iter().map(|it| &*it.0));
                format!("committing through {}", Vec::from_iter(members).join(", "))
            }
        };
        let has = |name: &str| replication.keepers.iter().any(|it| *it.0 == *name);
        let unlike =
            keepers.iter().map(|it| &it.keeper).filter(|it| has(&it.name) == it.is_leaving);
        for Keeper { name, is_leaving, .. } in unlike.filter(|_| !replication.keepers.is_empty()) {
            way += &format!(
                "; {} {name}",
                if *is_leaving { "still needing" } else { "not yet counting" }
            );
        }
        shards.entry(way).or_default().push(shard.to_string());
    }
    let lines = shards.iter().map(|(way, shards)| {
        format!(
            "{} {}: {way}.\n",
            if shards.len() == 1 { "Shard" } else { "Shards" },
            shards.join(", ")
        )
    });
    format!("{}\n{}\n", describe(keepers), String::from_iter(lines))
}

impl Watched for Arc<KeeperProcess> {
    fn measure(&self, metrics: &mut Metrics) {
        let status = self.status();
        let contents = &status.contents;
        for (name, help, value) in [
            ("uptime_seconds", "Since the process started", status.uptime_s),
            ("memory_bytes", "Resident memory", status.memory_bytes as f64),
            ("links", "Connections from servers", status.links as f64),
            ("stalled_seconds", "Its present wait for its disk", status.stalled_ms / 1e3),
            ("undrained_bytes", "Records that the store may lack", contents.undrained_bytes as f64),
            (
                "room_bytes",
                "Its room for records that the store may lack",
                contents.room_bytes as f64,
            ),
            ("subjects", "Logs and objects that it has notes of", contents.subjects as f64),
            (
                "subjects_behind",
                "Logs and objects for which it has yet to catch up",
                contents.subjects_behind as f64,
            ),
            (
                "ring_was_damaged",
                "1 if it found its ring damaged when it started",
                u8::from(status.was_damaged).into(),
            ),
        ] {
            metrics.gauge(&format!("keeper_{name}"), help, value);
        }
        metrics.counter("keeper_cpu_seconds", "CPU time of the process", status.cpu_s);
        metrics.counter("keeper_records", "Records that it has taken", contents.appends as f64);
        metrics.counter("keeper_refusals", "Calls that it has refused", contents.refusals as f64);
        metrics.waits("keeper_sync_seconds", "Writing a batch and syncing it", status.sync_latency);
    }

    fn problems(&self) -> Vec<Problem> {
        Vec::new()
    }

    fn health(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(std::future::ready(self.status().stall().map_or(Ok(()), Err)))
    }
}
