use crate::output::Output;

/// Let restored or relocated metadata take over a data store. Blocks that it does not know of will be deleted
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  baton adopt rados://restored,data=rados://blocks --discard-newer"
)]
pub struct Args {
    /// The store, as its servers will be given it
    url: String,
    /// Confirm that whatever was written after this metadata was copied may be lost for good
    #[arg(long)]
    discard_newer: bool,
    /// Confirm that a backup has been put back into the very store that the servers have used
    #[arg(long)]
    in_place: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(Args { url, discard_newer, in_place, output }: Args) -> anyhow::Result<()> {
    anyhow::ensure!(
        discard_newer,
        "the servers of {url} will delete all blocks that were written after its metadata was \
         copied, and any other copy, and all mounts and credentials, will be refused; if you mean that, add --discard-newer"
    );
    baton_server::adopt(&url, in_place).await?;
    let next = format!(
        "Adopted, as a file system of its own, in which no earlier mount or credential is good. \
         Next: issue credentials, start the servers with {url}, and run `baton fsck --deep`"
    );
    output.print(&serde_json::json!({ "adopted": url }), || next);
    Ok(())
}
