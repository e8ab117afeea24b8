use std::time::Duration;

use baton_net::admin::Request;
use baton_net::problems::Kind;
use baton_protocol::Level;

use crate::output::Output;
use crate::target::{self, Target};

/// Each server reads the superblock once a second.
const SPREADING: Duration = Duration::from_secs(5);

/// Let the servers store all that this release knows. No earlier release can serve the store afterwards
#[derive(clap::Args)]
#[command(
    after_help = "It refuses unless every server and gateway is running, and can read the new \
    level. It rewrites no files.\n\nExample:\n  baton upgrade --cluster 10.0.0.1:7420"
)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let dialer = args.target.connect().await?;
    let was = dialer.status().await?.level;
    let level =
        if was.has_keepers() { Level::ceiling() } else { Level::ceiling().without_keepers() };
    // Once the level is in the store, a server that lags only uses it later.
    target::have_all_follow(&dialer, Request::Upgrade(level), |it| it.level >= level, SPREADING)
        .await?;
    let level = level.max(was);
    args.output.print(&serde_json::json!({ "level": level, "was": was }), || {
        let outcome = match was < level {
            true => format!("The cluster has gone from level {was} to level {level}."),
            false => format!("The cluster is at level {was} already."),
        };
        match level.has_keepers() {
            true => outcome,
            false => {
                format!("{outcome}\nThe next level needs keepers. {}.", Kind::NoKeepers.advice())
            }
        }
    });
    Ok(())
}
