//! `baton accept-older`.

use anyhow::{Context, Result, bail};
use baton_client::Error;
use baton_protocol::{Error as Refusal, Id};
use serde_json::json;

use crate::output::Output;
use crate::target::Target;
use crate::volume;

/// Make do with an older copy of a directory's object, and give up the changes that it lacks
///
/// Those are the later changes of its names, and of the files that were made in it. They stay lost even if the
/// newer copy comes back, so try to restore that first. An object that is not older stays as it is.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton accept-older dir/i05")]
pub struct Args {
    /// As `baton status` or `baton fsck` names it
    #[arg(value_name = "dir/ID", value_parser = directory)]
    dir: Id,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

fn directory(key: &str) -> Result<Id> {
    let id = key.strip_prefix("dir/").and_then(|id| id.parse().ok());
    id.filter(Id::is_directory).context("name the object as `baton status` does, such as dir/i05")
}

pub async fn run(Args { dir, target, output }: Args) -> Result<()> {
    let dialer = target.connect().await?;
    let (client, key) = (volume::client_of(&dialer, true)?, baton_shard::head_key(dir));
    let accepted = client.accept_older_head(dir).await;
    client.shutdown().await?;
    match accepted {
        Err(Error::Refused(Refusal::Corrupt)) => {
            bail!("{key} is missing or corrupt; put some copy of it back first")
        }
        Err(Error::Refused(Refusal::NotFound)) => bail!("there is no {key}, and none is missed"),
        accepted => accepted?,
    }
    output.print(&json!({ "accepted": key }), || {
        format!("{key} is served as the store has it. Run `baton fsck` to see what that lacks.")
    });
    Ok(())
}
