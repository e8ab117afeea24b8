use std::time::{Duration, Instant};

use anyhow::ensure;
use baton_net::admin::Order;

use crate::output::progress;
use crate::target::{self, Target};

/// For each subtree, not for all.
const PATIENCE: Duration = Duration::from_secs(60);

/// Move everything off a server and keep it empty, so that stopping it delays nobody
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton drain server-2\n  baton drain server-2 --undo")]
pub struct Args {
    /// A name from `baton status`
    server: String,
    /// Let it have directories again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { server: name, undo, target }: Args) -> anyhow::Result<()> {
    let dialer = target.connect().await?;
    let server = target::server_named(&dialer, &name)?.shard;
    dialer.order(Order::Drain { server, drain: !undo }).await?;
    if undo {
        say!("{name} may have directories again.");
        return Ok(());
    }
    let (mut fewest, mut deadline) = (u64::MAX, Instant::now() + PATIENCE);
    while fewest > 0 {
        ensure!(Instant::now() < deadline, "{name} is still draining; is another server up?");
        tokio::time::sleep(Duration::from_millis(100)).await;
        let status = dialer.status().await?;
        let hosted = status.servers.iter().filter(|it| it.name == name).flat_map(|it| &it.shards);
        for shard in hosted.filter(|it| it.id != server && !it.subtrees.is_empty()) {
            let cluster = dialer.cluster();
            let other = cluster.server(shard.id).map_or("another", |it| &it.name);
            let is_leaving = status.orders.drained.contains(&shard.id);
            ensure!(
                is_leaving,
                "{name} stands in for {other}; start or drain that, and run this again"
            );
        }
        let runs = status.servers.iter().flat_map(|server| &server.shards);
        let latest = runs.filter(|shard| shard.id == server).max_by_key(|shard| shard.term);
        let Some(shard) = latest.filter(|shard| shard.serving) else { continue };
        let left = shard.subtrees.len() as u64 + shard.gauges.get("moves_in_flight").unwrap_or(&0);
        if left < fewest {
            (fewest, deadline) = (left, Instant::now() + PATIENCE);
            progress(&format!("subtrees left on {name}: {left}"));
        }
    }
    progress("");
    say!("{name} is empty, and stays so until `baton drain {name} --undo`.");
    Ok(())
}
