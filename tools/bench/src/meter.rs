//! What a run costs: the servers' requests and messages, and everybody's CPU time.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_net::admin::Status;
use baton_protocol::{Id, Timestamp};
use baton_store::Counted;
use tokio::process::Command;

use crate::operator::{Operator, System, output_of};
use crate::record::{Count, Phase, Timing};
use crate::run::Run;

/// A server that is killed takes its counters along, so they are read often.
const POLL: Duration = Duration::from_secs(1);

pub struct Meter<'a> {
    operator: Option<&'a Operator>,
    /// As the clients of this process use it.
    store: Option<Arc<Counted>>,
    processes: Vec<(Count, u32)>,
    mounts: &'a [PathBuf],
    /// By what is counted and who counts it. A source that is new has counted from zero.
    last: HashMap<(Count, String), u64>,
    moves: BTreeSet<(Timestamp, Id)>,
    /// By server, in this phase.
    requests: HashMap<String, u64>,
    /// CPU time by thread of a server, in this phase.
    threads: HashMap<String, u64>,
}

impl<'a> Meter<'a> {
    /// Only one process of a run reads the servers.
    pub fn new(operator: Option<&'a Operator>, store: Option<Arc<Counted>>) -> Meter<'a> {
        let (processes, last, moves, requests, threads) = Default::default();
        Meter { operator, store, processes, mounts: &[], last, moves, requests, threads }
    }

    pub fn watch(&mut self, count: Count, pids: &[u32]) {
        self.processes.extend(pids.iter().map(|&pid| (count, pid)));
    }

    pub fn watch_mounts(&mut self, mounts: &'a [PathBuf]) {
        self.mounts = mounts;
    }

    /// Measures until the run's end, or until `work` is done if that is sooner.
    pub async fn during<T>(&mut self, run: &Run, work: impl Future<Output = T>) -> T {
        let (done, mut is_done) = tokio::sync::watch::channel(false);
        let work = async {
            let result = work.await;
            done.send_replace(true);
            result
        };
        let measure = async {
            let often = self.operator.is_some_and(|operator| operator.servers() > 0);
            for phase in [Phase::WarmUp, Phase::Calm, Phase::Measured] {
                let span = run.settings.span(phase);
                let mut over = span.is_empty() && phase != Phase::WarmUp;
                while !over {
                    let next = if often { span.end.min(run.now() + POLL) } else { span.end };
                    over = tokio::select! {
                        () = run.sleep_until(next) => next == span.end,
                        _ = is_done.wait_for(|&done| done) => true,
                    };
                    self.read(run, phase, over).await;
                }
            }
        };
        tokio::join!(work, measure).0
    }

    async fn read(&mut self, run: &Run, phase: Phase, last_of_phase: bool) {
        let mut readings: Vec<_> = (self.processes.iter())
            .filter_map(|&(count, pid)| Some((count, pid.to_string(), cpu_micros(pid)?)))
            .collect();
        for mount in self.mounts.iter().filter(|_| last_of_phase) {
            let source = mount.display().to_string();
            readings.extend(fuse_requests(mount).map(|n| (Count::FuseRequests, source, n)));
        }
        if let Some(store) = &self.store {
            readings.extend(store_traffic("clients", store.read_bytes(), store.writes()));
        }
        match self.operator.map(|operator| &operator.system) {
            Some(System::Peer(program)) => {
                let told = output_of(Command::new(program).arg("requests")).await;
                let requests = told.ok().and_then(|text| text.trim().parse().ok());
                readings.extend(requests.map(|n| (Count::ServerRequests, String::new(), n)));
            }
            Some(System::Baton(dialer)) => {
                let status = dialer.status().await.unwrap_or_default();
                readings.extend(counters(&status));
                let mut record = run.record();
                for moved in status.moves.iter().filter(|it| self.moves.insert((it.at, it.dir))) {
                    record.time(
                        phase,
                        Timing::Pause,
                        Duration::from_secs_f64(moved.pause_ms / 1e3),
                    );
                }
                for server in status.servers.iter().filter(|_| last_of_phase) {
                    let subtrees = server.shards.iter().map(|shard| shard.subtrees.len() as u64);
                    record.count(phase, Count::Subtrees, subtrees.sum());
                    record.count(phase, Count::ServerResidentBytes, server.memory_bytes);
                }
            }
            _ => {}
        }
        for (count, source, now) in readings {
            let before = self.last.insert((count, source.clone()), now).unwrap_or_default();
            if count == Count::BusiestThreadMicros {
                *self.threads.entry(source).or_default() += now.saturating_sub(before);
                continue;
            }
            run.record().count(phase, count, now.saturating_sub(before));
            if count == Count::ServerRequests && !source.is_empty() {
                let lately = Count::RequestsAt { second: run.now().as_secs() };
                run.record().count(phase, lately, now.saturating_sub(before));
                *self.requests.entry(source).or_default() += now.saturating_sub(before);
            }
        }
        if last_of_phase && let Some(most) = self.requests.drain().map(|(_, it)| it).max() {
            run.record().count(phase, Count::BusiestServerRequests, most);
        }
        if last_of_phase && let Some(most) = self.threads.drain().map(|(_, it)| it).max() {
            run.record().count(phase, Count::BusiestThreadMicros, most);
        }
    }
}

fn counters(status: &Status) -> Vec<(Count, String, u64)> {
    let mut counters = Vec::new();
    for server in status.servers.iter().filter(|server| server.up) {
        let process = format!("{} {}", server.name, server.pid);
        counters.extend(store_traffic(&process, server.store_read_bytes, server.store_writes));
        counters.push((Count::ServerCpuMicros, process.clone(), (server.cpu_s * 1e6) as u64));
        counters.push((Count::ServerRequests, process, server.requests));
        if server.address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback()) {
            counters.extend(thread_micros(server.pid));
        }
        for shard in &server.shards {
            let loaded = shard.counters.get("pages_loaded").copied().unwrap_or_default();
            counters.push((Count::PagesLoaded, format!("{} {}", shard.id, shard.term), loaded));
            let messages = shard.counters.get("messages").copied().unwrap_or_default();
            counters.push((
                Count::ServerMessages,
                format!("{} {}", shard.id, shard.term),
                messages,
            ));
        }
    }
    for gateway in status.gateways.iter().filter(|gateway| gateway.up) {
        let process = format!("{} {}", gateway.name, gateway.pid);
        counters.extend(store_traffic(&process, gateway.store_read_bytes, gateway.store_writes));
        counters.push((Count::GatewayCpuMicros, process, (gateway.cpu_s * 1e6) as u64));
    }
    counters
}

fn thread_micros(pid: u32) -> impl Iterator<Item = (Count, String, u64)> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| {
        let times = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        let nanos: u64 = times.split(' ').next()?.parse().ok()?;
        Some((Count::BusiestThreadMicros, thread.path().display().to_string(), nanos / 1000))
    })
}

/// Other file systems, and older releases of batonfs, have no such attribute.
fn fuse_requests(mount: &Path) -> Option<u64> {
    let mut value = [0; 32];
    let len = rustix::fs::getxattr(mount, baton_fuse::REQUEST_COUNT_XATTR, &mut value[..]).ok()?;
    str::from_utf8(&value[..len]).ok()?.parse().ok()
}

fn store_traffic(source: &str, read_bytes: u64, writes: u64) -> [(Count, String, u64); 2] {
    [
        (Count::StoreReadBytes, source.into(), read_bytes),
        (Count::StoreWrites, source.into(), writes),
    ]
}

/// User and system time: the 14th and 15th fields of `/proc/PID/stat`, counting the name as the 2nd.
fn cpu_micros(pid: u32) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = fields.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    Some(ticks * 1_000_000 / rustix::param::clock_ticks_per_second())
}
