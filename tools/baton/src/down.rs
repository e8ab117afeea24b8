use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use rustix::process::Signal;

use crate::local::{Local, Process};
use crate::output::progress;

const SYNC: Duration = Duration::from_secs(60);
const STOP: Duration = Duration::from_secs(5);

/// Sync, unmount and stop a cluster that `baton up` started. Its data stays
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton down /tmp/farm")]
pub struct Args {
    dir: PathBuf,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let local = Local::open(&args.dir)?;
    let _lock = Local::lock(&local.dir)?;
    let (servers, mounts) = (local.servers(), local.mounts());
    let gateways = local.gateways();
    servers.iter().chain(&gateways).chain(&mounts).for_each(|process| process.signal(Signal::CONT));
    if mounts.iter().any(Process::is_running) && !servers.iter().any(Process::is_running) {
        complain!("Starting the servers, so that the mounts can sync.");
        if let Err(error) = crate::up::start_servers(&local).await {
            complain!("baton: {error:#}");
        }
    }

    progress("syncing and unmounting");
    let unsynced = stop(&mounts, SYNC).await;
    progress("stopping the servers");
    stop(&gateways, STOP).await;
    stop(&servers, STOP).await;
    progress("");
    (0..mounts.len()).try_for_each(|number| local.detach(number))?;

    let (dir, unsynced) = (args.dir.display(), unsynced.join(" and "));
    ensure!(unsynced.is_empty(), "{unsynced} could not sync, and had to be killed; see {dir}/log");
    say!("Stopped. `baton up {dir}` starts it again.");
    Ok(())
}

/// Returns the names of those that had to be killed.
async fn stop(processes: &[Process], patience: Duration) -> Vec<&str> {
    processes.iter().for_each(|process| process.signal(Signal::TERM));
    let (deadline, mut killed) = (Instant::now() + patience, Vec::new());
    for process in processes {
        if !process.ended(deadline).await {
            killed.push(process.name.as_str());
        }
    }
    killed
}
