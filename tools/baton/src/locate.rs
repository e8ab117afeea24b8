//! `baton where`.

use anyhow::Context;
use baton_bench::print::line;
use baton_net::AdminClient;
use baton_protocol::stripes::Policy;
use serde_json::json;

use crate::object::{Object, Purpose};
use crate::output::Output;
use crate::target::Target;

/// Say which server serves a file or directory
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton where /shows/a/shot010")]
pub struct Args {
    /// From the file system's root, or inside one of this machine's mounts
    path: String,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

pub async fn run(Args { path, target, output }: Args) -> anyhow::Result<()> {
    let (dialer, object) = Object::find(&target, &path, Purpose::Any).await?;
    let mut admin_client = AdminClient::new(&dialer);
    let (id, path) = (object.existing()?.id, object.shown());
    let (shard, subtree) = admin_client.locate(id).await?;
    let mut stripes = Vec::new();
    for stripe in id.stripes() {
        stripes.push(admin_client.locate(stripe).await?.0);
    }
    dialer.refresh().await;
    let cluster = dialer.cluster();
    let name_of = |shard| {
        let host = cluster.host_of(shard).context("its server has only just joined; try again");
        host.map(|it| it.name.as_str())
    };
    let (server, stripes) =
        (name_of(shard)?, anyhow::Result::<Vec<_>>::from_iter(stripes.into_iter().map(name_of))?);
    let mut report =
        json!({"path": path, "server": server, "shard": shard, "id": id, "subtree": subtree});
    let path = line(&path);
    let mut text = match cluster.server(shard).filter(|own| own.name != server) {
        Some(own) => format!("{path} is served by {server}, which stands in for {}", own.name),
        None => format!("{path} is served by {server}"),
    };
    if id.is_striped() {
        report["stripes"] = json!(stripes);
        text += &format!(", and its stripes by {}", stripes.join(", "));
    } else if let Some((dir, name)) = object.named.filter(|_| id.is_directory())
        && Policy::of(&admin_client.inode(dir).await?).is_some_and(|it| it.covers(&name))
    {
        report["stripes"] = json!([]);
        text += ". It has no stripes, although the policy names it: it lies too deep, or was not made by that \
                 name under that policy";
    }
    output.print(&report, || text);
    Ok(())
}
