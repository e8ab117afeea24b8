//! The table of keepers.

use baton_net::keepers::{KeeperReport, Overview};
use serde::Serialize;

/// The figures of one that does not answer are absent.
#[derive(Clone, Debug, Serialize)]
pub struct Keeper {
    pub name: String,
    pub address: String,
    pub machine: String,
    pub up: bool,
    pub state: String,
    /// How many commit through it.
    pub shards: usize,
    /// Since it started.
    pub sync_p50_ms: Option<f64>,
    pub sync_p99_ms: Option<f64>,
    pub undrained_bytes: Option<u64>,
}

pub fn rows(Overview { keepers, logs }: &Overview) -> Vec<Keeper> {
    let row = |report @ KeeperReport { keeper, status, .. }: &KeeperReport| {
        let members = logs.iter().flat_map(|log| &log.replication.members);
        let sync = |quantile| status.as_ref()?.sync_latency.quantile_ms(quantile);
        Keeper {
            name: keeper.name.clone(),
            address: keeper.address.clone(),
            machine: keeper.machine.clone(),
            up: report.fault().is_none(),
            state: report.state(),
            shards: members.filter(|it| *it.0 == keeper.name).count(),
            sync_p50_ms: sync(0.5),
            sync_p99_ms: sync(0.99),
            undrained_bytes: status.as_ref().map(|it| it.contents.undrained_bytes),
        }
    };
    keepers.iter().map(row).collect()
}
