use baton_server::{FileSystem, Roster, Strikes};

use crate::output::Output;

/// List the requests and background jobs that are refused because they have killed a server
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton quarantine rados://batonfs --clear")]
pub struct Args {
    /// The servers' store
    url: String,
    /// Let them be tried again, as after an upgrade that mends the cause
    #[arg(long)]
    clear: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(Args { url, clear, output }: Args) -> anyhow::Result<()> {
    let store = &*FileSystem::open_even_if_damaged(&url).await?;
    let mut tasks = Vec::new();
    for shard in Roster::read(store).await?.shards() {
        let fatal = Strikes::read(store, shard).await?.fatal(baton_net::clock::wall());
        tasks.extend(fatal.iter().map(|task| format!("shard {shard}: {task}")));
        if clear {
            Strikes::clear(store, shard).await?;
        }
    }
    let total = format!("{} {}.", tasks.len(), if clear { "released" } else { "in quarantine" });
    let report = serde_json::json!({ "tasks": tasks, "released": clear });
    output.print(&report, || [&tasks[..], &[total]].concat().join("\n"));
    Ok(())
}
