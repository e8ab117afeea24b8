//! `/metrics` for Prometheus and `/health` for whatever restarts things, on servers, gateways and mounts.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use baton_client::RealHost;
use baton_mount::{Mount, RequestCount, RequestCounts};
use baton_net::admin::{BlockTraffic, ServerStatus, ShardReport, Space};
use baton_net::latency::{Latencies, Recorder};
use baton_net::problems::{DATA_STORE, Kind, METADATA_STORE, Problem, Severity};
use baton_protocol::Id;
use baton_protocol::volume::VolumeReport;
use clap::builder::BoolishValueParser;
use futures::future::BoxFuture;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::task::AbortHandle;

use crate::web::password::Password;

const SHUT: &str = "/metrics is shut; give --metrics-password-file FILE, or --metrics-open";
/// How long a mount's cluster may take to answer before the mount is called unwell.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Args, Debug)]
pub struct Watching {
    // Lets Prometheus and health checks watch the node; nothing was measured. It is off because it
    // opens a port. Turn it on in production. It has no journal entry; docs/operations.md says what it shows.
    /// Serve /metrics for Prometheus, and /health, here. /metrics also needs --metrics-password-file or --metrics-open
    #[arg(long, env = "BATON_METRICS", value_name = "HOST:PORT", value_parser = crate::input::resolved_address)]
    metrics: Option<SocketAddr>,
    /// Have /metrics ask for the password in this file's first line, with any user name
    #[arg(long, env = "BATON_METRICS_PASSWORD_FILE", value_name = "FILE")]
    metrics_password_file: Option<PathBuf>,
    // Spares the monitors a password, so there is no gain to measure. It is off because /metrics has the
    // names and sizes of volumes. Turn it on where only monitors reach it. See journal/bugs/U30-guesses-and-metrics.md.
    /// Show /metrics to whoever reaches it
    #[arg(long, env = "BATON_METRICS_OPEN", value_parser = BoolishValueParser::new())]
    metrics_open: bool,
    #[arg(long, env = "BATON_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    pub log_format: crate::logging::Format,
}

/// A process that can be watched.
pub trait Watched: Send + Sync + 'static {
    fn measure(&self, metrics: &mut Metrics);

    fn problems(&self) -> Vec<Problem>;

    /// Whether it can do its work. The error says what is wrong, for a person.
    fn health(&self) -> BoxFuture<'_, Result<(), String>>;
}

/// Bound before the process does anything else, so that a port in use stops it at once. It answers
/// from then on, because a start lasts for as long as the store is away.
#[derive(Clone, Default)]
pub struct Endpoint(Arc<OnceLock<Box<dyn Watched>>>);

/// What is watched until the process has started.
struct Starting;

impl Watched for Starting {
    fn measure(&self, _: &mut Metrics) {}

    fn problems(&self) -> Vec<Problem> {
        Vec::new()
    }

    fn health(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async { Err("starting, or waiting for the store; the log says which".into()) })
    }
}

impl Endpoint {
    pub async fn bind(watching: &Watching) -> Result<Endpoint> {
        let endpoint = Endpoint::default();
        endpoint.listen(watching).await.map(|_| endpoint)
    }

    /// Returns what frees the port again.
    pub async fn listen(&self, watching: &Watching) -> Result<Option<AbortHandle>> {
        let Some(address) = watching.metrics else { return Ok(None) };
        let taken = || format!("cannot listen on {address}; choose another with --metrics");
        let listener = TcpListener::bind(address).await.with_context(taken)?;
        tracing::info!(address = %listener.local_addr()?, "serving /metrics and /health");
        let open = Router::new().route("/metrics", get(scrape));
        let routes = match &watching.metrics_password_file {
            Some(file) => Password::read(file)?.protect(open),
            None if watching.metrics_open => open,
            None => {
                tracing::info!("{SHUT}");
                Router::new().route("/metrics", get((StatusCode::FORBIDDEN, SHUT)))
            }
        };
        let routes = routes.route("/health", get(health)).with_state(self.clone());
        let service = routes.into_make_service_with_connect_info::<SocketAddr>();
        Ok(Some(tokio::spawn(axum::serve(listener, service).into_future()).abort_handle()))
    }

    /// The process has started.
    pub fn serve(self, watched: impl Watched) {
        self.0.get_or_init(|| Box::new(watched));
    }

    fn watched(&self) -> &dyn Watched {
        self.0.get().map_or(&Starting, Box::as_ref)
    }
}

async fn scrape(State(endpoint): State<Endpoint>) -> impl axum::response::IntoResponse {
    let watched = endpoint.watched();
    let (mut metrics, mut body) = (Metrics::default(), String::new());
    watched.measure(&mut metrics);
    metrics.problems(&watched.problems());
    let mut registry = Registry::with_prefix("baton");
    registry.register_collector(Box::new(metrics));
    text::encode(&mut body, &registry).expect("a string takes anything");
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], to_prometheus_text(&body))
}

/// The library writes OpenMetrics, which describes a counter under its name without `_total`.
/// Prometheus's own format, which more programs read, describes it under its full name.
fn to_prometheus_text(open_metrics: &str) -> String {
    let mut text = open_metrics.replace("# EOF\n", "");
    let types = open_metrics.lines().filter_map(|line| line.strip_prefix("# TYPE "));
    for name in types.filter_map(|line| line.strip_suffix(" counter")) {
        for word in ["HELP", "TYPE"] {
            text = text.replace(&format!("# {word} {name} "), &format!("# {word} {name}_total "));
        }
    }
    text
}

async fn health(State(endpoint): State<Endpoint>) -> (StatusCode, String) {
    let watched = endpoint.watched();
    let (health, mut problems) = (watched.health().await, watched.problems());
    problems.retain(|problem| !problem.is_a_past_event());
    let has_errors = problems.iter().any(|problem| problem.severity == Severity::Error);
    let (code, verdict) = match health {
        Ok(()) if has_errors => (StatusCode::SERVICE_UNAVAILABLE, String::new()),
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
    };
    (code, problems.iter().fold(verdict, |text, problem| format!("{text}{problem}\n")))
}

/// One scrape. The figures are kept where they arise, and copied here only when asked for.
#[derive(Debug, Default)]
pub struct Metrics(Vec<(String, String, Samples)>);

#[derive(Debug)]
enum Samples {
    One(MetricType, f64),
    /// With the name of the label, and a sample for each of its values.
    Labelled(MetricType, &'static str, Vec<(String, f64)>),
    Waits(Latencies),
}

impl Metrics {
    pub fn counter(&mut self, name: &str, help: &str, value: f64) {
        self.add(name, help, Samples::One(MetricType::Counter, value));
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.add(name, help, Samples::One(MetricType::Gauge, value));
    }

    pub fn gauge_of_volume(&mut self, name: &str, help: &str, volume: &str, value: f64) {
        let sample = vec![(volume.into(), value)];
        self.add(name, help, Samples::Labelled(MetricType::Gauge, "volume", sample));
    }

    pub fn waits(&mut self, name: &str, help: &str, waits: Latencies) {
        self.add(name, help, Samples::Waits(waits));
    }

    /// Every kind has a sample, so that an alert can tell "none" from "not scraped".
    fn problems(&mut self, problems: &[Problem]) {
        let count = |kind| problems.iter().filter(|problem| problem.kind == kind).count() as f64;
        let counts = Kind::ALL.map(|kind| (kind.name().to_owned(), count(kind)));
        let samples = Samples::Labelled(MetricType::Gauge, "kind", counts.into());
        self.add("problems", "Problems, which `baton status` describes", samples);
    }

    fn add(&mut self, name: &str, help: &str, samples: Samples) {
        self.0.push((name.into(), help.into(), samples));
    }
}

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, help, samples) in &self.0 {
            let kind = match samples {
                Samples::One(kind, _) | Samples::Labelled(kind, ..) => *kind,
                Samples::Waits(_) => MetricType::Histogram,
            };
            let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
            let number = |metric: &mut MetricEncoder, value: &f64| match kind {
                MetricType::Counter => metric.encode_counter::<NoLabelSet, _, f64>(value, None),
                _ => metric.encode_gauge(value),
            };
            match samples {
                Samples::One(_, value) => number(&mut metric, value)?,
                Samples::Labelled(_, label, values) => {
                    for (which, value) in values {
                        number(&mut metric.encode_family(&[(*label, which.as_str())])?, value)?;
                    }
                }
                Samples::Waits(waits) => {
                    let mut buckets: Vec<_> = waits.buckets().collect();
                    buckets.last_mut().into_iter().for_each(|(bound, _)| *bound = f64::INFINITY);
                    metric.encode_histogram::<NoLabelSet>(
                        waits.total_s,
                        waits.count(),
                        &buckets,
                        None,
                    )?;
                }
            }
        }
        Ok(())
    }
}

impl Watched for Arc<baton_server::Server> {
    fn measure(&self, metrics: &mut Metrics) {
        let status = self.status();
        metrics.gauge("server_uptime_seconds", "Since the process started", status.uptime_s);
        metrics.counter("server_cpu_seconds", "CPU time of the process", status.cpu_s);
        metrics.gauge("server_memory_bytes", "Resident memory", status.memory_bytes as f64);
        metrics.counter("server_requests", "Requests from clients", status.requests as f64);
        metrics.counter("server_takeovers", "Shards taken over", status.takeovers as f64);
        let vacant = self.vacant_shards();
        let shards = status.shards.iter().filter(|it| !vacant.contains(&it.id)).count();
        metrics.gauge(
            "server_shards",
            "Shards that it runs, but for those of forgotten servers",
            shards as f64,
        );
        let waits = [
            ("request", "From a request to its reply, for a sample", &status.request_latency),
            ("append", "Appends to the log", &status.append_latency),
            ("move_pause", "How long a subtree that left was unserved", &status.move_pauses),
        ];
        for (name, help, waits) in waits {
            metrics.waits(&format!("server_{name}_seconds"), help, waits.clone());
        }
        measure_blocks(status.blocks, metrics);
        measure_shards(&status, metrics);
        measure_space(&status, metrics);
        measure_volumes(&status, metrics);
    }

    fn problems(&self) -> Vec<Problem> {
        self.status().problems
    }

    fn health(&self) -> BoxFuture<'_, Result<(), String>> {
        let shards = self.status().shards;
        let health = match shards.iter().find(|shard| !shard.serving) {
            Some(shard) => Err(format!(
                "shard {} is not serving, and has waited {:.0} ms for the store",
                shard.id, shard.stalled_ms
            )),
            None if shards.is_empty() => Err("it runs no shard".into()),
            None => Ok(()),
        };
        Box::pin(std::future::ready(health))
    }
}

impl Watched for Arc<baton_server::GatewayProcess> {
    fn measure(&self, metrics: &mut Metrics) {
        let status = self.status();
        metrics.gauge("gateway_uptime_seconds", "Since the process started", status.uptime_s);
        metrics.counter("gateway_cpu_seconds", "CPU time of the process", status.cpu_s);
        metrics.gauge("gateway_memory_bytes", "Resident memory", status.memory_bytes as f64);
        measure_blocks(status.blocks, metrics);
    }

    fn problems(&self) -> Vec<Problem> {
        self.status().problems
    }

    fn health(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.reaches_the_store().await.then_some(()).ok_or("the store does not answer".into())
        })
    }
}

/// A server has these too, for the gateway inside it.
fn measure_blocks(blocks: BlockTraffic, metrics: &mut Metrics) {
    for (name, help, count) in [
        ("reads", "Reads of blocks by clients", blocks.reads),
        ("read_bytes", "Bytes that clients have read", blocks.read_bytes),
        ("fetched_bytes", "Bytes that it has read from the store", blocks.fetched_bytes),
        ("writes", "Blocks created", blocks.writes),
        ("written_bytes", "The size of the blocks that it has created", blocks.written_bytes),
        ("denied", "Calls that the caller had no right to make", blocks.denied),
        ("throttled", "Calls that met a limit", blocks.throttled),
    ] {
        metrics.counter(&format!("gateway_{name}"), help, count as f64);
    }
    for (name, help, value) in [
        ("links", "Connections from clients", blocks.links),
        ("cache_bytes", "Hot blocks in memory", blocks.cache_bytes),
        ("buffer_bytes", "Memory held by calls under way", blocks.buffer_bytes),
        ("uncommitted_bytes", "Uploads not known to be committed", blocks.uncommitted_bytes),
    ] {
        metrics.gauge(&format!("gateway_{name}"), help, value as f64);
    }
}

/// A store that does not tell a figure has no sample for it.
fn measure_space(status: &ServerStatus, metrics: &mut Metrics) {
    let mut add = |name, help, figure: fn(&Space) -> Option<u64>| {
        let stores = [("metadata", METADATA_STORE), ("data", DATA_STORE)].into_iter();
        let values = stores.filter_map(|(label, store)| {
            Some((label.to_owned(), figure(status.space.get(store)?)? as f64))
        });
        metrics.add(name, help, Samples::Labelled(MetricType::Gauge, "store", values.collect()));
    };
    add("store_used_bytes", "What the store holds", |space| space.used_bytes);
    add("store_capacity_bytes", "What the store can hold", |space| space.capacity_bytes);
}

fn measure_volumes(status: &ServerStatus, metrics: &mut Metrics) {
    let mut add = |name, help, figure: fn(&VolumeReport) -> Option<u64>| {
        let values =
            status.volumes.iter().filter_map(|it| Some((it.name.clone(), figure(it)? as f64)));
        metrics.add(name, help, Samples::Labelled(MetricType::Gauge, "volume", values.collect()));
    };
    add("volume_used_bytes", "What the volume's files hold", |it| Some(it.bytes));
    add("volume_quota_bytes", "Its quota of bytes", |it| it.quota.bytes);
    add("volume_used_files", "Its files, links and directories", |it| Some(it.files));
    add("volume_quota_files", "Its quota of files", |it| it.quota.files);
    add("volume_snapshots", "Its snapshots", |it| Some(it.snapshots.as_ref()?.count.into()));
    add("volume_newest_snapshot_timestamp_seconds", "When its newest snapshot was taken", |it| {
        Some(it.snapshots.as_ref()?.newest.as_ref()?.taken.0.max(0) as u64 / 1_000_000_000)
    });
    add("volume_schedule_failing", "1 while a snapshot that is due cannot be taken", |it| {
        Some(it.snapshots.as_ref()?.is_failing.into())
    });
}

fn measure_shards(status: &ServerStatus, metrics: &mut Metrics) {
    use MetricType::{Counter, Gauge};
    let mut add = |name: &str, help, kind, value: &dyn Fn(&ShardReport) -> f64| {
        let values = status.shards.iter().map(|shard| (shard.id.to_string(), value(shard)));
        metrics.add(
            &format!("shard_{name}"),
            help,
            Samples::Labelled(kind, "shard", values.collect()),
        );
    };
    add("serving", "1 while it may answer", Gauge, &|shard| u8::from(shard.serving).into());
    add("busy_ratio", "The share of its thread's time spent on work", Gauge, &|shard| shard.busy);
    add("stalled_seconds", "Its present wait for the store", Gauge, &|s| s.stalled_ms / 1e3);
    add("subtrees", "Subtrees that it owns", Gauge, &|shard| shard.subtrees.len() as f64);
    let Some(any) = status.shards.first() else { return };
    for name in any.gauges.keys() {
        add(name, meaning_of_shard_figure(name), Gauge, &|shard| shard.gauges[name] as f64);
    }
    for name in any.counters.keys() {
        add(name, meaning_of_shard_figure(name), Counter, &|shard| shard.counters[name] as f64);
    }
}

/// A shard reports its figures by name, so that they can change without a change of the wire.
fn meaning_of_shard_figure(name: &str) -> &'static str {
    match name {
        "appends" => "Appends to its log",
        "blind_fences" => "Takeovers under release 0.2.0 that may have undone answers",
        "cache_bytes" => "Pages in its memory",
        "capabilities" => "What its clients may cache",
        "changes" => "Requests that have changed something",
        "clients" => "Clients that it knows",
        "damaged_objects" => "Objects that were missing or corrupt when last read",
        "dirty_bytes" => "Changes that are in its log and not yet in pages",
        "expiries" => "Rights to write that have expired",
        "exports" => "Subtrees that have moved away",
        "holds" => "Files that a client has open, counted once for each client",
        "imports" => "Subtrees that have moved here",
        "keepers" => "Keepers that it commits through, or 0 if it goes through the store",
        "keys_visited" => "Keys and holds that its work has looked at",
        "listings" => "Listings of directories that it has sent",
        "log_position" => "The end of its log",
        "messages" => "Messages to and from clients and other shards",
        "moves_in_flight" => "Moves under way",
        "overdue_flushes" => "Files whose writers have not flushed a read lease after being asked",
        "pages_loaded" => "Pages read from the store",
        "pages_written" => "Pages written to the store",
        "redirects" => "Requests that belonged to another shard",
        "repeats" => "Changes that were sent again, and answered from their records",
        "requests" => "Requests from clients",
        "revocations" => "Capabilities taken back",
        "transactions_in_flight" => "Changes under way that span shards",
        "tries" => "Attempts at requests, of which one that waits makes several",
        "undrained_bytes" => "Records that only the keepers have",
        "waiting" => "Work that waits for a client, the store or another shard",
        _ => "A figure of the shard",
    }
}

pub struct WatchedMount {
    client: baton_client::Client,
    waits: Arc<Recorder>,
    requests: Arc<RequestCounts>,
    host: Arc<RealHost>,
}

impl WatchedMount {
    pub fn new(mount: &Mount, host: Arc<RealHost>) -> WatchedMount {
        let (client, waits, requests) = (mount.client().clone(), mount.waits(), mount.requests());
        WatchedMount { client, waits, requests, host }
    }
}

impl Watched for WatchedMount {
    fn measure(&self, metrics: &mut Metrics) {
        if let Some(at) = self.host.dialer().credential_expires() {
            let left = (at.0 - baton_net::clock::wall().0) as f64 / 1e9;
            metrics.gauge("mount_credential_left_seconds", "Until its credential expires", left);
        }
        let stats = self.client.stats();
        let counters = [
            ("requests", "Requests to servers", stats.requests),
            ("resends", "Requests sent again for want of an answer", stats.resends),
            ("redirects", "Requests that went to the wrong server", stats.redirects),
            ("renewals", "Renewals of a read lease", stats.renewals),
            ("revocations", "Capabilities taken back", stats.revocations),
            ("cache_hits", "Answers from the client's cache, below the kernel's", stats.cache_hits),
            ("blocks_fetched", "Blocks read from a gateway or the store", stats.blocks_fetched),
            ("blocks_uploaded", "Blocks written to a gateway or the store", stats.blocks_uploaded),
            ("expiries", "Times that the mount has lost its write lease", stats.expiries),
            ("lost_writes", "Times that a file's unsynced changes were lost", stats.lost_writes),
        ];
        for (name, help, count) in counters {
            metrics.counter(&format!("mount_{name}"), help, count as f64);
        }
        metrics.waits("mount_wait_seconds", "Calls that no cache could answer", self.waits.read());
        let mut by_operation = |name, help, figure: fn(&RequestCount) -> f64| {
            let samples =
                self.requests.by_operation().map(|it| (it.operation.clone(), figure(&it)));
            metrics.add(
                name,
                help,
                Samples::Labelled(MetricType::Counter, "operation", samples.collect()),
            );
        };
        by_operation("mount_fuse_requests", "Requests of the kernel", |it| it.requests as f64);
        by_operation(
            "mount_fuse_seconds",
            "Time from reading the kernel's requests to answering them",
            |it| it.time.as_secs_f64(),
        );
    }

    fn problems(&self) -> Vec<Problem> {
        self.host.problems().list()
    }

    fn health(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            let root = tokio::time::timeout(PATIENCE, self.client.locate(Id::ROOT)).await;
            root.map_err(|_| "the root's server does not answer")?
                .map_err(|why| why.to_string())?;
            let store = tokio::time::timeout(PATIENCE, self.client.statfs()).await;
            store.map_err(|_| "the store does not answer")?.map(drop).map_err(|why| why.to_string())
        })
    }
}
