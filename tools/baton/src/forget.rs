use std::time::{Duration, Instant};

use anyhow::ensure;
use baton_net::admin::{Order, ShardReport, Status};
use baton_protocol::ShardId;

use crate::output::Output;
use crate::target::{self, Target};

/// Long enough for a takeover.
const PATIENCE: Duration = Duration::from_secs(30);

/// Take a server that is drained and stopped off the list, so that nothing waits for its return
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  baton drain server-2    # and then stop it\n  baton forget server-2"
)]
pub struct Args {
    /// A name from `baton status`
    server: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub async fn run(Args { server: name, target, output }: Args) -> anyhow::Result<()> {
    let dialer = target.connect().await?;
    let server = target::server_named(&dialer, &name)?.shard;
    let deadline = Instant::now() + PATIENCE;
    loop {
        let status = dialer.status().await?;
        ensure!(status.orders.drained.contains(&server), "run `baton drain {name}` first");
        ensure!(!status.servers.iter().any(|it| it.name == name && it.up), "stop {name} first");
        if is_served_and_empty(&status, server) {
            break;
        }
        ensure!(
            Instant::now() < deadline,
            "the shard of {name} is not empty yet, or nobody serves it; see `baton status`"
        );
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    dialer.order(Order::Forget(server)).await?;
    while dialer
        .status()
        .await?
        .servers
        .iter()
        .any(|it| it.name == name || it.up && it.revision < dialer.cluster().revision)
        && Instant::now() < deadline
    {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    output.print(&serde_json::json!({ "forgotten": name, "vacant_shard": server }), || {
        format!("{name} is forgotten. The next new server takes its place.")
    });
    Ok(())
}

fn is_served_and_empty(status: &Status, shard: ShardId) -> bool {
    let runs = status.servers.iter().flat_map(|server| &server.shards).filter(|it| it.id == shard);
    let is_empty = |it: &ShardReport| it.serving && it.subtrees.is_empty();
    runs.max_by_key(|it| it.term).is_some_and(is_empty)
}
