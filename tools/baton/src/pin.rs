use anyhow::bail;
use baton_bench::print::line;
use baton_net::admin::{Order, Pin};

use crate::object::{Object, Purpose};
use crate::relocate::{self, Relocation};
use crate::target::Target;

/// Move a directory to a server, and keep it and all under it there
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton pin /shows/a/assets --to server-1")]
pub struct Args {
    #[command(flatten)]
    relocation: Relocation,
}

/// Leave a pinned directory to the balancer again
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton unpin /shows/a/assets")]
pub struct UnpinArgs {
    /// From the file system's root, or inside one of this machine's mounts
    path: String,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Args { relocation }: Args) -> anyhow::Result<()> {
    let (dialer, to, mut admin_client, mut plan) = relocation.survey().await?;
    let orders = relocate::await_server(&dialer, &to).await?;
    let top = plan.dirs[0];
    plan.dirs.retain(|&dir| dir == top || orders.pins.iter().all(|pin| pin.dirs[0] != dir));
    let (path, dirs) = (plan.path.clone(), plan.dirs.clone());
    dialer.order(Order::Pin(Pin { path, dirs, to: to.shard })).await?;
    plan.carry_out(&mut admin_client, &to).await?;
    relocation.output.print(&plan, || plan.describe("is pinned to"));
    Ok(())
}

pub async fn unpin(UnpinArgs { path, target }: UnpinArgs) -> anyhow::Result<()> {
    let (dialer, object) = Object::find(&target, &path, Purpose::Any).await?;
    let pins = dialer.status().await?.orders.pins;
    // It may have been renamed or removed since it was pinned, so either name will do.
    let (now, path) = (object.entry.map(|entry| entry.id), line(&object.shown()));
    let by_id = pins.iter().find(|pin| Some(pin.dirs[0]) == now);
    let Some(pin) = by_id.or(pins.iter().find(|pin| pin.path == path)) else {
        bail!("{path} is not pinned; `baton status` lists the pins");
    };
    dialer.order(Order::Unpin(pin.dirs[0])).await?;
    say!("{path} is no longer pinned.");
    Ok(())
}
