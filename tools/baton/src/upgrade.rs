use std::time::Duration;

use anyhow::Context;
use baton_net::Dialer;
use baton_net::admin::Request;
use baton_net::problems::Kind;
use baton_protocol::Level;

use crate::output::Output;
use crate::target::Target;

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
    raise(&dialer, level).await?;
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

/// Has one server store the level, and gives the others a moment to follow.
async fn raise(dialer: &Dialer, level: Level) -> anyhow::Result<()> {
    // Only one that reads a level can raise it, or name all who keep it from that.
    let up = dialer.status().await?.servers.into_iter().filter(|it| it.up);
    let server = up.min_by_key(|it| std::cmp::Reverse(it.build.newest_level));
    dialer.ask_at(&server.context("no server is up")?.address, &Request::Upgrade(level)).await?;
    let all_follow = async {
        while dialer.status().await?.servers.iter().any(|it| it.up && it.level < level) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    // Once the level is in the store, a server that lags only uses it later.
    tokio::time::timeout(SPREADING, all_follow).await.unwrap_or(Ok(()))
}
