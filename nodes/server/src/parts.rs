//! The components that a caller can reach, and the status that they give together.

use std::sync::Arc;

use baton_gateway::Gateway;
use baton_net::admin::ServerStatus;
use baton_net::{Build, Connection, clock};
use baton_protocol::Tick;
use baton_store::Counted;
use tokio::sync::mpsc;

use crate::Roster;
use crate::host::{Hosted, Hosting, Reading};
use crate::memory::Seats;
use crate::process::resident_bytes;
use crate::settlement::IdleClients;

pub struct Parts {
    pub hosting: Arc<Hosting>,
    pub seats: Seats,
    pub gateway: Arc<Gateway>,
    /// Connections from shards that want this server as their witness.
    pub witness_callers: mpsc::Sender<Connection>,
    /// The server's store, for its figures.
    pub counted: Arc<Counted>,
    pub started: Tick,
    pub settlers: IdleClients,
}

impl Parts {
    pub fn status(&self) -> ServerStatus {
        let Hosting { node, witnessing, history, gauge, .. } = &*self.hosting;
        let Roster { revision, orders, .. } = node.roster.borrow().clone();
        let readings: Vec<_> = self.hosting.all().iter().map(Hosted::reading).collect();
        let answers_early =
            |it: &Reading| it.status.is_ahead_of_the_store || !it.report().witnesses.is_empty();
        let (waits, history) = (&history.waits, history.totals.lock());
        ServerStatus {
            name: node.me.name.clone(),
            address: node.me.address.clone(),
            up: true,
            build: Build::ours(),
            level: node.level(),
            uses_witnesses: witnessing.is_used(),
            answers_early: readings.iter().any(answers_early)
                || !witnessing.witness.lock().unsaved().is_empty(),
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
