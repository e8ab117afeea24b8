//! Watches a cluster second by second, for `baton top` and `baton web`.

mod busiest;
mod keepers;
mod lost_files;
mod traffic;
mod users;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use baton_net::admin::{ClusterProblem, ServerStatus, Space, Status};
use baton_net::latency::Latencies;
use baton_net::{Dialer, clock};
use baton_protocol::volume::VolumeReport;
use serde::Serialize;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use self::busiest::{Busiest, Busy};
use self::keepers::Keeper;
use self::lost_files::LostFiles;
use self::traffic::{Bandwidth, Gateway, Traffic};
use self::users::{BusiestUsers, BusyUser};
use crate::clients::{self, Client};
use crate::paths::Paths;
use crate::schedule;

const PERIOD: Duration = Duration::from_secs(1);
const HISTORY: usize = 600;
/// Rows in each table but that of the servers.
const ROWS: usize = 12;
/// Listing thousands of clients is dear, so it is done in one period of this many.
const CLIENTS_EVERY: u64 = 5;
const STALLED_MS: f64 = 500.0;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Snapshot {
    pub at_ms: i64,
    /// Why the figures cannot be trusted, if they cannot.
    pub trouble: Option<String>,
    pub problems: Vec<ClusterProblem>,
    pub balancer: bool,
    pub moves_completed: u64,
    pub clients: usize,
    pub servers: Vec<Server>,
    pub gateways: Vec<Gateway>,
    pub keepers: Vec<Keeper>,
    /// By the name of the store.
    pub space: BTreeMap<String, Space>,
    pub volumes: Vec<Volume>,
    /// The busiest first.
    pub hot: Vec<Hot>,
    /// The latest first.
    pub moves: Vec<Move>,
    pub busiest_clients: Vec<Busy>,
    pub busiest_users: Vec<BusyUser>,
    pub slow_clients: Vec<Client>,
    /// The oldest first.
    pub history: VecDeque<Point>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Server {
    pub name: String,
    pub address: String,
    pub state: &'static str,
    /// The absent servers whose shards it runs.
    pub fosters: Vec<String>,
    pub requests_per_s: f64,
    /// Of its busiest shard, from 0 to 1.
    pub busy: f64,
    pub p99_ms: Option<f64>,
    pub memory_bytes: u64,
    pub subtrees: usize,
    pub clients: u64,
    pub capabilities: u64,
    pub waiting: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Volume {
    #[serde(flatten)]
    pub report: VolumeReport,
    /// Its schedule of snapshots, as `--keep` takes it.
    pub keep: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Hot {
    pub path: String,
    pub server: String,
    pub requests_per_s: f64,
    pub pinned: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Move {
    pub at_ms: i64,
    pub path: String,
    pub from: String,
    pub to: String,
    pub pause_ms: f64,
    pub bytes: u64,
    pub reason: String,
}

/// One period. A latency is absent when nothing was asked.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Point {
    pub at_ms: i64,
    pub requests_per_s: BTreeMap<String, f64>,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub append_p99_ms: Option<f64>,
    #[serde(flatten)]
    pub bandwidth: Bandwidth,
    pub moves: u64,
}

/// The snapshot changes once a second, for as long as anybody keeps the receiver.
pub fn start(dialer: Dialer) -> watch::Receiver<Snapshot> {
    let (publish, snapshots) = watch::channel(Snapshot::default());
    tokio::spawn(async move {
        let mut monitor = Monitor {
            paths: Paths::start(&dialer),
            lost_files: LostFiles::start(dialer.clone()),
            dialer,
            traffic: Traffic::default(),
            busiest: Busiest::default(),
            users: BusiestUsers::default(),
            before: BTreeMap::new(),
        };
        let mut snapshot = Snapshot::default();
        let mut periods = interval(PERIOD);
        periods.set_missed_tick_behavior(MissedTickBehavior::Delay);
        for period in 0.. {
            periods.tick().await;
            snapshot.at_ms = clock::wall().0 / 1_000_000;
            // The first two give `top --json` its rates.
            let with_clients = period < 2 || period % CLIENTS_EVERY == 0;
            let looked = monitor.look(&mut snapshot, with_clients).await;
            snapshot.trouble = looked.err().map(|error| error.to_string());
            if publish.send(snapshot.clone()).is_err() {
                return;
            }
        }
    });
    snapshots
}

struct Monitor {
    dialer: Dialer,
    paths: Paths,
    lost_files: LostFiles,
    traffic: Traffic,
    busiest: Busiest,
    users: BusiestUsers,
    /// What each server said when it last answered.
    before: BTreeMap<String, ServerStatus>,
}

impl Monitor {
    async fn look(&mut self, snapshot: &mut Snapshot, with_clients: bool) -> anyhow::Result<()> {
        let status = self.dialer.status().await?;
        let mut point = Point { at_ms: snapshot.at_ms, ..Point::default() };
        let (mut requests, mut appends) = (Latencies::default(), Latencies::default());
        snapshot.servers.clear();
        for server in &status.servers {
            let mut row = self.server_row(server, &status);
            if server.up
                && let Some(before) = self.before.insert(server.name.clone(), server.clone())
            {
                let recent = server.request_latency.since(&before.request_latency);
                row.p99_ms = recent.quantile_ms(0.99);
                requests.add(&recent);
                appends.add(&server.append_latency.since(&before.append_latency));
                point.moves += server.moves_completed.saturating_sub(before.moves_completed);
            }
            point.requests_per_s.insert(row.name.clone(), row.requests_per_s);
            snapshot.servers.push(row);
        }
        (point.p50_ms, point.p99_ms) = (requests.quantile_ms(0.5), requests.quantile_ms(0.99));
        point.append_p99_ms = appends.quantile_ms(0.99);
        (snapshot.gateways, point.bandwidth) = self.traffic.measure(&status);
        if snapshot.history.len() == HISTORY {
            snapshot.history.pop_front();
        }
        snapshot.history.push_back(point);
        snapshot.problems.clone_from(&status.problems);
        self.lost_files.name_in(&mut snapshot.problems);
        snapshot.space = crate::status::stores(&status);
        snapshot.volumes = Vec::from_iter(status.volumes.iter().map(|report| Volume {
            keep: report.snapshots.as_ref().map(|it| schedule::show(&it.schedule)),
            report: report.clone(),
        }));
        (snapshot.hot, snapshot.moves) = self.directories(&status).await;
        anyhow::ensure!(status.servers.iter().any(|server| server.up), "no server answers");

        snapshot.keepers = keepers::rows(&self.dialer.keepers(&status).await);
        snapshot.balancer = !status.orders.balancer_off;
        snapshot.moves_completed = status.moves_completed;
        if with_clients {
            let (all, users) = tokio::join!(clients::list(&self.dialer), self.dialer.users());
            snapshot.busiest_users = self.users.rank(Instant::now(), &users?);
            snapshot.busiest_users.truncate(ROWS);
            let all = all?;
            snapshot.clients = all.len();
            snapshot.busiest_clients = self.busiest.rank(Instant::now(), &all);
            snapshot.busiest_clients.truncate(ROWS);
            let slow = all.into_iter().filter(|client| client.slow_revocations > 0);
            snapshot.slow_clients = slow.take(ROWS).collect();
        }
        Ok(())
    }

    fn server_row(&self, server: &ServerStatus, status: &Status) -> Server {
        let cluster = self.dialer.cluster();
        let own = cluster.server_named(&server.name).map(|server| server.shard);
        let shards = || server.shards.iter();
        let gauge = |name| shards().filter_map(|shard| shard.gauges.get(name)).sum();
        let state = match () {
            () if !server.up => "down",
            () if shards().any(|shard| shard.stalled_ms > STALLED_MS) => "store slow",
            () if shards().next().is_none() || shards().any(|shard| !shard.serving) => "starting",
            () if own.is_some_and(|own| status.orders.drained.contains(&own)) => "drained",
            () => "up",
        };
        let fostered = shards().filter(|shard| Some(shard.id) != own);
        Server {
            name: server.name.clone(),
            address: server.address.clone(),
            state,
            fosters: fostered.filter_map(|s| Some(cluster.server(s.id)?.name.clone())).collect(),
            requests_per_s: server.requests_per_s,
            busy: shards().map(|shard| shard.busy).fold(0.0, f64::max),
            p99_ms: None,
            memory_bytes: server.memory_bytes,
            subtrees: shards().map(|shard| shard.subtrees.len()).sum(),
            clients: gauge("clients"),
            capabilities: gauge("capabilities"),
            waiting: gauge("waiting"),
        }
    }

    async fn directories(&mut self, status: &Status) -> (Vec<Hot>, Vec<Move>) {
        let mut all = Vec::new();
        for server in &status.servers {
            all.extend(server.shards.iter().flat_map(|shard| &shard.hot).map(|hot| (hot, server)));
        }
        all.sort_by(|(a, _), (b, _)| b.requests_per_s.total_cmp(&a.requests_per_s));
        all.truncate(ROWS);
        let moves = status.moves.iter().rev().take(ROWS);
        let dirs =
            all.iter().map(|(hot, _)| hot.dir).chain(moves.clone().map(|it| it.dir)).collect();
        self.paths.learn(dirs).await;

        let pinned = status.orders.pins.iter().flat_map(|pin| &pin.dirs);
        let hot = all.into_iter().map(|(hot, server)| Hot {
            path: self.paths.of(hot.dir),
            server: server.name.clone(),
            requests_per_s: hot.requests_per_s,
            pinned: pinned.clone().any(|pin| hot.dir.is_under(pin)),
        });
        let moves = moves.map(|report| Move {
            at_ms: report.at.0 / 1_000_000,
            path: self.paths.of(report.dir),
            from: report.from.clone(),
            to: report.to.clone(),
            pause_ms: report.pause_ms,
            bytes: report.bytes,
            reason: report.reason.clone(),
        });
        (hot.collect(), moves.collect())
    }
}
