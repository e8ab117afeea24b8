//! The file data that gateways and servers carry. No server hears of the bytes that a mount reads
//! from or writes to the store itself.

use std::collections::BTreeMap;

use baton_net::admin::{BlockTraffic, Status};
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Bandwidth {
    pub read_bytes_per_s: f64,
    pub written_bytes_per_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Gateway {
    pub name: String,
    pub address: String,
    pub up: bool,
    pub links: u64,
    #[serde(flatten)]
    pub bandwidth: Bandwidth,
    /// The share of all that it has read for clients which its cache had.
    pub from_cache: Option<f64>,
    pub cache_bytes: u64,
    pub throttled: u64,
    pub memory_bytes: u64,
}

/// By address, the uptime of each process when it last answered, and its counts then.
#[derive(Default)]
pub struct Traffic(BTreeMap<String, (f64, BlockTraffic)>);

impl Traffic {
    /// Each gateway, and the whole cluster's bandwidth since the last status.
    pub fn measure(&mut self, status: &Status) -> (Vec<Gateway>, Bandwidth) {
        let (earlier, mut total) = (std::mem::take(&mut self.0), Bandwidth::default());
        let mut measure = |address: &String, uptime_s: f64, now: BlockTraffic| {
            self.0.insert(address.clone(), (uptime_s, now));
            // One that is down has no uptime, and one that has restarted has less than before.
            let (then_s, then) = earlier.get(address).filter(|it| 0.0 < it.0 && it.0 < uptime_s)?;
            let rate = |now: u64, then| now.saturating_sub(then) as f64 / (uptime_s - then_s);
            let own = Bandwidth {
                read_bytes_per_s: rate(now.read_bytes, then.read_bytes),
                written_bytes_per_s: rate(now.written_bytes, then.written_bytes),
            };
            total.read_bytes_per_s += own.read_bytes_per_s;
            total.written_bytes_per_s += own.written_bytes_per_s;
            Some(own)
        };
        for server in &status.servers {
            measure(&server.address, server.uptime_s, server.blocks);
        }
        let gateways = Vec::from_iter(status.gateways.iter().map(|it| {
            let BlockTraffic { read_bytes, fetched_bytes, cache_bytes, throttled, .. } = it.blocks;
            let hit_bytes = read_bytes.saturating_sub(fetched_bytes);
            Gateway {
                name: it.name.clone(),
                address: it.address.clone(),
                up: it.up,
                links: it.blocks.links,
                bandwidth: measure(&it.address, it.uptime_s, it.blocks).unwrap_or_default(),
                from_cache: (read_bytes > 0).then(|| hit_bytes as f64 / read_bytes as f64),
                cache_bytes,
                throttled,
                memory_bytes: it.memory_bytes,
            }
        }));
        (gateways, total)
    }
}

#[cfg(test)]
mod tests {
    use baton_net::admin::{GatewayStatus, ServerStatus};

    use super::*;

    #[test]
    fn servers_count_too_and_a_silence_or_a_restart_makes_no_spike() {
        let mut traffic = Traffic::default();
        let mut rates = |uptime_s, read_bytes| {
            let blocks = BlockTraffic { read_bytes, ..BlockTraffic::default() };
            let gateway = GatewayStatus { address: "g".into(), ..GatewayStatus::default() };
            let (gateways, total) = traffic.measure(&Status {
                servers: vec![ServerStatus { uptime_s, blocks, ..ServerStatus::default() }],
                gateways: vec![GatewayStatus { uptime_s, blocks, ..gateway }],
                ..Status::default()
            });
            (gateways[0].bandwidth.read_bytes_per_s, total.read_bytes_per_s)
        };
        assert_eq!(rates(10.0, 5000), (0.0, 0.0));
        assert_eq!(rates(12.0, 5600), (300.0, 600.0));
        assert_eq!(rates(0.0, 0), (0.0, 0.0), "it is silent");
        assert_eq!(rates(15.0, 9000), (0.0, 0.0));
        assert_eq!(rates(1.0, 100), (0.0, 0.0), "it has restarted");
        assert_eq!(rates(2.0, 150), (50.0, 100.0));
    }
}
