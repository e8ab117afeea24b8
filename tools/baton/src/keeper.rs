use std::path::PathBuf;

use baton_net::security::{self, Credential};
use baton_server::{KeeperOptions, KeeperProcess};
use bytesize::ByteSize;
use tokio::signal::unix::{SignalKind, signal};

use crate::metrics::{Endpoint, Watching};

/// Run a keeper, which holds the last moments of the servers' logs on its own disk. It needs no keys
/// to the store, and may be killed at any time
#[derive(clap::Args)]
#[command(after_help = "Then list it with `baton keepers add`.\n\nExample:\n  baton keeper \
    --credential mon-a.pem --name mon-a --listen 10.0.0.21:7440 --dir /var/lib/baton-keeper")]
pub struct Args {
    /// A file from `baton credential issue URL NAME --role keeper`
    #[arg(long, env = security::VARIABLE, hide_env_values = true, value_name = "FILE")]
    credential: PathBuf,
    /// As in its credential. A keeper that starts under an earlier one's name takes its place
    #[arg(long, value_parser = crate::input::keeper)]
    name: String,
    /// Where it takes connections, by default on port 7440
    #[arg(long, value_name = "HOST[:PORT]", value_parser = crate::input::host_to_listen_at::<{ crate::input::KEEPER_PORT }>)]
    listen: String,
    /// Its own, on a local disk whose syncs are fast and honest. It is made if need be
    #[arg(long, value_name = "DIRECTORY")]
    dir: PathBuf,
    /// Of the one file there, when that is made. Records take a quarter of it in memory at most
    #[arg(long, default_value = "64MiB", value_name = "SIZE", value_parser = crate::input::size)]
    size: ByteSize,
    /// Keepers that can fail together must have the same [default: this machine's host name]
    #[arg(long, value_name = "NAME", value_parser = crate::input::keeper)]
    machine: Option<String>,
    // Lets `baton up` and tests run in any directory, so there is no gain to measure. It is off because a restart of
    // the machines then loses answered changes. Give it only if nothing that matters is kept. See
    // journal/bugs/L4344-keeper-in-memory.md.
    /// Nothing that matters is kept, so --dir may be in memory
    #[arg(long)]
    trial: bool,
    #[command(flatten)]
    pub watching: Watching,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    // A keeper with a dead thread would still accept callers, and nothing would restart it.
    crate::server::abort_at_a_panic();
    let Args { credential, name, listen, dir, size, machine, trial, watching } = args;
    let endpoint = Endpoint::bind(&watching).await?;
    let host_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
    let keeper = KeeperProcess::start(KeeperOptions {
        name,
        listen,
        dir,
        is_trial: trial,
        ring_bytes: size.as_u64(),
        machine: machine.unwrap_or_else(host_name),
        credential: Credential::read(&credential)?,
    })
    .await?;
    endpoint.serve(keeper.clone());
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    tokio::select! {
        why = keeper.failed() => Err(why),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
