//! What a server says of itself, gathered from its components.

use baton_net::admin::ServerStatus;
use baton_net::{Build, clock};

use super::Server;
use crate::host::{Hosted, Hosting, Reading};
use crate::process::resident_bytes;
use crate::stored::Roster;

impl Server {
    pub fn status(&self) -> ServerStatus {
        let Hosting { node, history, gauge, .. } = &*self.hosting;
        let Roster { revision, orders, .. } = node.roster.borrow().clone();
        let readings: Vec<_> = self.hosting.all().iter().map(Hosted::reading).collect();
        let (waits, history) = (&history.waits, history.totals.lock());
        ServerStatus {
            name: node.me.name.clone(),
            address: node.me.address.clone(),
            up: true,
            build: Build::ours(),
            level: node.level(),
            uses_witnesses: false,
            answers_early: false,
            pid: std::process::id(),
            uptime_s: (clock::tick() - self.started).as_secs_f64(),
            cpu_s: clock::cpu_seconds(),
            memory_bytes: resident_bytes().unwrap_or(0),
            requests: history.requests,
            requests_per_s: readings.iter().fold(0.0, |sum, reading| sum + reading.requests_per_s),
            moves_completed: history.moves_completed,
            takeovers: history.takeovers,
            store_read_bytes: self.counted.read_bytes(),
            store_writes: self.counted.writes(),
            blocks: self.gateway.traffic(),
            request_latency: waits.requests.read(),
            append_latency: waits.appends.read(),
            move_pauses: waits.moves.read(),
            shards: readings.iter().map(Reading::report).collect(),
            volumes: readings.iter().flat_map(|it| it.status.volumes.clone()).collect(),
            problems: node.problems.list(),
            space: gauge.space.lock().clone(),
            moves: history.moves.iter().cloned().collect(),
            revision,
            orders,
        }
    }
}
