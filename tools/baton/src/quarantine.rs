use baton_server::{Roster, Strikes};

/// List the requests and background jobs that are refused because they have killed a server
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton quarantine rados://batonfs --clear")]
pub struct Args {
    /// The servers' store
    url: String,
    /// Let them be tried again, as after an upgrade that mends the cause
    #[arg(long)]
    clear: bool,
}

pub async fn run(Args { url, clear }: Args) -> anyhow::Result<()> {
    let store = &*baton_store::open(&url).await?;
    let mut count = 0;
    for shard in Roster::read(store).await?.servers.iter().map(|server| server.shard) {
        for task in Strikes::read(store, shard).await?.fatal() {
            println!("shard {shard}: {task}");
            count += 1;
        }
        if clear {
            Strikes::clear(store, shard).await?;
        }
    }
    println!("{count} {}.", if clear { "released" } else { "in quarantine" });
    Ok(())
}
