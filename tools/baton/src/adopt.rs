use baton_server::Consent;

use crate::output::Output;

/// Let restored or relocated metadata take over a data store. Blocks that it does not know of will be deleted
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  baton adopt rados://restored,data=rados://blocks --discard-newer"
)]
pub struct Args {
    /// The store, as its servers will be given it
    url: String,
    // Lets older metadata take over, so there is no gain to measure. It is off because newer data
    // is then lost for good. Give it only for a restore, once the original is given up. See
    // journal/bugs/L5-drill-joins-production.md.
    /// Confirm that whatever was written after this metadata was copied may be lost for good
    #[arg(long)]
    discard_newer: bool,
    // Lets a store be adopted where it stands, so there is no gain to measure. It is off because an
    // `adopt` that was meant for a copy could then harm the original. Give it only when a backup
    // has been put back into this very store. See journal/bugs/L5-drill-joins-production.md.
    /// Confirm that a backup has been put back into the very store that the servers have used
    #[arg(long)]
    in_place: bool,
    // Lets damaged metadata take over, so there is no gain to measure. It is off because files of any
    // age may then be lost for good. Give it only when no whole copy is left. See
    // journal/bugs/L441-adopt-of-an-incomplete-copy.md.
    /// Adopt metadata that lacks some of its objects. Files that are older than the copy may be lost for good
    #[arg(long)]
    accept_incomplete: bool,
    // Lets metadata take over that was copied after a crash, so there is no gain to measure. It is off because
    // changes that only the keepers have are then lost for good. Give it only when the original cannot be
    // served once more. See journal/bugs/L3001-stop-that-leaves-records-on-the-keepers.md.
    /// Adopt metadata whose servers did not stop cleanly. Its last synced changes may be lost for good. --accept-incomplete includes this
    #[arg(long)]
    accept_unclean: bool,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { url, discard_newer, in_place, accept_incomplete, accept_unclean, output } = args;
    anyhow::ensure!(
        discard_newer,
        "the servers of {url} will delete all blocks that were written after its metadata was \
         copied, and any other copy, and all mounts and credentials, will be refused; if you mean that, add --discard-newer"
    );
    let consent = Consent {
        is_in_place: in_place,
        may_be_incomplete: accept_incomplete,
        may_be_unclean: accept_unclean,
    };
    baton_server::adopt(&url, consent).await?;
    let next = format!(
        "Adopted, as a file system of its own, in which no earlier mount or credential is good. \
         Next:\n\
         1. Issue new credentials, those of the keepers too.\n\
         2. Restart the keepers with theirs, and add them again with `baton keepers add`.\n\
         3. Let the keys of the servers and the gateways use {url}, and set STORE to that for each.\n\
         4. Start the servers and the gateways, run `baton fsck --deep`, and mount again."
    );
    output.print(&serde_json::json!({ "adopted": url }), || next);
    Ok(())
}
