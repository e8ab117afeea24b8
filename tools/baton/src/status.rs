use std::collections::BTreeMap;

use baton_net::admin::{ClusterProblem, MoveReport, ServerStatus, Space, Status};
use baton_net::keepers::Overview;
use baton_net::problems::{Kind, Severity};
use baton_net::{Cluster, Dialer};
use bytesize::ByteSize;

use crate::losses;
use crate::output::{Output, age, table};
use crate::paths::Paths;
use crate::target::Target;

const MOVES_SHOWN: usize = 5;
const LOSSES_SHOWN: usize = 20;

/// Show the servers, gateways and keepers, their load, any problems, and the latest moves
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton status --cluster 10.0.0.1:7420 --json")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(serde::Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    status: &'a Status,
    #[serde(flatten)]
    keepers: &'a Overview,
    losses: &'a [losses::File],
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let dialer = args.target.connect().await?;
    let mut status = dialer.status().await?;
    let moves = if args.output.json { String::new() } else { moves(&dialer, &status).await };
    let (keepers, cluster) = (dialer.keepers(&status).await, dialer.cluster());
    let has_losses = losses::are_among(&status.problems);
    let losses = if has_losses { losses::recorded(&dialer).await } else { Vec::new() };
    losses::put_paths_in(&mut status.problems, &losses);
    let mut report =
        serde_json::to_value(Report { status: &status, keepers: &keepers, losses: &losses })?;
    if !any_is_up(&status) {
        report["level"] = serde_json::Value::Null;
    }
    args.output.print(&report, || {
        let heading = [
            "SERVER",
            "ADDRESS",
            "SUBTREES",
            "CLIENTS",
            "REQUESTS/S",
            "MEMORY",
            "RELEASE",
            "STATE",
        ];
        let servers = table(heading, status.servers.iter().map(|s| row(&cluster, &status, s)));
        format!(
            "{servers}\n{}{}{}{}{}{}{}{}{moves}",
            gateways(&status),
            crate::keepers::describe_with_logs(&keepers),
            volumes(&status),
            problems(&status),
            describe_losses(&losses),
            space(&status),
            level(&status),
            orders(&cluster, &status)
        )
    });
    Ok(())
}

fn row(cluster: &Cluster, status: &Status, server: &ServerStatus) -> [String; 8] {
    let shards = || server.shards.iter();
    let figure = |figure: String| if server.up { figure } else { "-".into() };
    [
        server.name.clone(),
        server.address.clone(),
        figure(shards().map(|shard| shard.subtrees.len()).sum::<usize>().to_string()),
        figure(shards().filter_map(|shard| shard.gauges.get("clients")).sum::<u64>().to_string()),
        figure(format!("{:.0}", server.requests_per_s)),
        figure(ByteSize(server.memory_bytes).to_string()),
        figure(server.build.name()),
        state(cluster, status, server),
    ]
}

fn state(cluster: &Cluster, status: &Status, server: &ServerStatus) -> String {
    let mut words = vec![if server.up { "up" } else { "DOWN" }.to_owned()];
    let own = cluster.server_named(&server.name).map(|server| server.shard).unwrap_or_default();
    if status.orders.drained.contains(&own) {
        words.push("drained".into());
    }
    if let Some(foster) = cluster.host_of(own).filter(|host| host.name != server.name) {
        words.push(format!("{} stands in", foster.name));
    }
    let stalled_ms = server.shards.iter().map(|shard| shard.stalled_ms).fold(0.0, f64::max);
    if stalled_ms > 1000.0 && server.problems.iter().all(|it| it.kind != Kind::LogWaits) {
        words.push(format!("waiting {:.0} s for the store", stalled_ms / 1000.0));
    } else if server.shards.iter().any(|shard| !shard.serving) {
        words.push("taking over".into());
    }
    let errors = server.problems.iter().filter(|problem| problem.severity == Severity::Error);
    words.extend(errors.map(|problem| problem.kind.name().replace('_', " ").to_uppercase()));
    words.dedup();
    words.join(", ")
}

fn volumes(Status { volumes, .. }: &Status) -> String {
    if volumes.is_empty() { String::new() } else { crate::volume::describe(volumes) + "\n" }
}

fn gateways(status: &Status) -> String {
    let rows = status.gateways.iter().map(|gateway| {
        let (blocks, figure) =
            (gateway.blocks, |it: String| if gateway.up { it } else { "-".into() });
        let hit_bytes = blocks.read_bytes.saturating_sub(blocks.fetched_bytes);
        [
            gateway.name.clone(),
            gateway.address.clone(),
            figure(blocks.links.to_string()),
            figure(ByteSize(blocks.read_bytes).to_string()),
            figure(format!("{}%", 100 * hit_bytes / blocks.read_bytes.max(1))),
            figure(ByteSize(blocks.written_bytes).to_string()),
            figure(ByteSize(gateway.memory_bytes).to_string()),
            figure(gateway.build.name()),
            if gateway.up { "up" } else { "DOWN" }.into(),
        ]
    });
    let heading = [
        "GATEWAY",
        "ADDRESS",
        "CLIENTS",
        "READ",
        "FROM CACHE",
        "WRITTEN",
        "MEMORY",
        "RELEASE",
        "STATE",
    ];
    if status.gateways.is_empty() { String::new() } else { table(heading, rows) + "\n" }
}

fn problems(status: &Status) -> String {
    let paragraphs = status.problems.iter().map(|ClusterProblem { problem, servers }| {
        let severity = if problem.severity == Severity::Error { "ERROR" } else { "WARNING" };
        let (age, servers) = (age(problem.since), servers.join(", "));
        format!("{severity} for {age}, says {servers}:\n  {problem}\n\n")
    });
    paragraphs.collect()
}

fn describe_losses(files: &[losses::File]) -> String {
    match files.len() {
        0 => String::new(),
        1..=LOSSES_SHOWN => losses::describe(files) + "\n",
        all => {
            losses::describe(&files[..LOSSES_SHOWN])
                + &format!("`baton losses` lists all {all}.\n\n")
        }
    }
}

/// How full each store is, by its name.
pub fn stores(status: &Status) -> BTreeMap<String, Space> {
    status.servers.iter().flat_map(|server| server.space.clone()).collect()
}

fn space(status: &Status) -> String {
    let lines = stores(status).into_iter().map(|(store, space)| {
        match (space.used_bytes.map(ByteSize), space.capacity_bytes.map(ByteSize)) {
            (Some(used), Some(capacity)) => format!("In {store}, {used} of {capacity} are used.\n"),
            (Some(used), None) => format!("In {store}, {used} are used. It tells of no limit.\n"),
            (None, _) => format!("How full {store} is, it does not tell.\n"),
        }
    });
    lines.collect()
}

/// Only a server that is up tells the level.
fn any_is_up(status: &Status) -> bool {
    status.servers.iter().any(|server| server.up)
}

fn level(status: &Status) -> String {
    if !any_is_up(status) {
        return "No server answers at its listed address. This machine must resolve and reach \
                those, or the servers need --advertise.\n"
            .into();
    }
    let up = status.servers.iter().filter(|server| server.up);
    match up
        .map(|server| server.build.newest_level.without_keepers())
        .min()
        .filter(|it| *it > status.level)
    {
        Some(next) => format!("Level {}. `baton upgrade` raises it to {next}.\n", status.level),
        None => format!("Level {}.\n", status.level),
    }
}

fn orders(cluster: &Cluster, status: &Status) -> String {
    let switch = if status.orders.balancer_off { "off" } else { "on" };
    let mut text = format!("Balancer {switch}. Moves completed: {}.\n", status.moves_completed);
    for pin in &status.orders.pins {
        let to = cluster.server(pin.to).map_or("?", |server| &server.name);
        text += &format!("{} is pinned to {to}.\n", pin.path);
    }
    text
}

async fn moves(dialer: &Dialer, status: &Status) -> String {
    let (mut paths, mut rows) = (Paths::start(dialer), Vec::new());
    let latest = status.moves.iter().rev().take(MOVES_SHOWN);
    paths.learn(latest.clone().map(|report| report.dir).collect()).await;
    for report in latest {
        let MoveReport { at, dir, from, to, pause_ms, reason, .. } = report.clone();
        rows.push([paths.of(dir), from, to, age(at), format!("{pause_ms:.1} ms"), reason]);
    }
    if rows.is_empty() {
        return String::new();
    }
    format!("\n{}", table(["MOVED", "FROM", "TO", "AGO", "PAUSE", "REASON"], rows.into_iter()))
}
