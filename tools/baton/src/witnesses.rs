use std::time::Duration;

use anyhow::Context;
use baton_net::admin::{Request, ServerStatus};

use crate::output::Output;
use crate::target::{self, Target};

const PATIENCE: Duration = Duration::from_secs(60);

/// Stop servers of release 0.2.0 from answering changes ahead of the store, before an upgrade
#[derive(clap::Args)]
#[command(after_help = "Mounts go on working.\n\nExample:\n  baton witnesses off")]
pub struct Args {
    switch: Switch,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    Off,
}

pub async fn run(Args { switch: Switch::Off, target, output }: Args) -> anyhow::Result<()> {
    let dialer = target.connect().await?;
    let has_followed = |it: &ServerStatus| !it.uses_witnesses && !it.answers_early;
    target::have_all_follow(&dialer, Request::Witnesses(false), has_followed, PATIENCE)
        .await?
        .context(
            "the setting is stored, but some servers have yet to follow it; see `baton status`",
        )?;
    output.print(&serde_json::json!({ "witnesses": false }), || {
        "Witnesses are off, and the store has all that the running servers have answered.".into()
    });
    Ok(())
}
