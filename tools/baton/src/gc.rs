use baton_client::RealHost;
use baton_server::{Guarded, Swept};
use bytesize::ByteSize;

use crate::output::{Output, progress};
use crate::target::Target;

/// Delete what crashed clients and servers left in the store. The servers also do so once a day
///
/// It needs the keys to the store that has the data, as a gateway has them.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton gc --cluster 10.0.0.1:7420")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let dialer = args.target.connect().await?;
    let store = Guarded::new(RealHost::open_store(&dialer).await?, dialer.cluster().identity.id);
    let swept = baton_server::sweep(&dialer, &*store, |so_far| progress(&describe(so_far))).await?;
    args.output.print(&swept, || describe(swept));
    let doubtful = swept.blocks_in_doubt;
    anyhow::ensure!(doubtful == 0, "kept {doubtful} blocks of damaged files; run `baton fsck`");
    Ok(())
}

fn describe(Swept { blocks_seen, blocks_deleted, bytes_freed, .. }: Swept) -> String {
    format!(
        "Deleted {blocks_deleted} of {blocks_seen} blocks, and freed {}.",
        ByteSize(bytes_freed)
    )
}
