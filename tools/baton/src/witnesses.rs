use std::time::Duration;

use anyhow::Context;
use baton_net::admin::{Request, ServerStatus};

use crate::local::Local;
use crate::output::Output;
use crate::target::{self, Target};

const PATIENCE: Duration = Duration::from_secs(60);

/// Let the servers answer changes once two others hold them, ahead of the store, or stop them
#[derive(clap::Args)]
#[command(
    after_help = "Mounts go on working. With witnesses, losing three servers at once can lose the \
    last unsynced changes of names and attributes.\n\nExample:\n  baton witnesses on"
)]
pub struct Args {
    switch: Switch,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

pub async fn run(Args { switch, target, output }: Args) -> anyhow::Result<()> {
    let (dialer, on) = (target.connect().await?, switch == Switch::On);
    // `baton down` must know while the store is away. It is safe for it to expect them.
    let dir = target.cluster.as_deref().map(std::path::Path::new).filter(|dir| on && dir.is_dir());
    if let Some(dir) = dir {
        let (_lock, mut local) = (Local::lock(dir)?, Local::open(dir)?);
        local.settings.has_witnesses = true;
        local.save()?;
    }
    let has_followed = |it: &ServerStatus| it.uses_witnesses == on && (on || !it.answers_early);
    target::have_all_follow(&dialer, Request::Witnesses(on), has_followed, PATIENCE)
        .await?
        .context(
            "the setting is stored, but some servers have yet to follow it; see `baton status`",
        )?;
    output.print(&serde_json::json!({ "witnesses": on }), || match on {
        true => "Witnesses are on. A shard answers early while two other servers are up.".into(),
        false => "Witnesses are off, and the store has all that the running servers have answered."
            .into(),
    });
    Ok(())
}
