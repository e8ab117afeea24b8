use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use baton_protocol::{Leases, ShardId};
use baton_server::{Server, Superblock, name_shards, open_logs};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::task::spawn_blocking;
use tokio::time::{timeout, timeout_at};

use crate::local::{Local, Process};
use crate::losses::kept_and_lost;
use crate::output::progress;

const SYNC: Duration = Duration::from_secs(60);
const STOP: Duration = Duration::from_secs(5);
const READING: Duration = Duration::from_secs(10);
const FILES_NAMED: usize = 10;

/// Sync, unmount and stop a cluster that `baton up` started. Its data stays. It fails if
/// the store may lack anything that was synced
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton down /tmp/farm")]
pub struct Args {
    /// As it was given to `baton up`
    dir: PathBuf,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let local = Local::open(&args.dir)?;
    let _lock = local.with_its_ceph_conf(Local::lock(&local.dir)?)?;
    let (servers, mounts) = (local.servers(), local.mounts());
    let (gateways, keepers) = (local.gateways(), local.keepers());
    let all = [&servers, &gateways, &keepers, &mounts];
    all.into_iter().flatten().for_each(|process| process.signal(Signal::CONT));
    // A takeover may need any of them, and only a server that stops cleanly leaves all of its log in the store.
    let is_any_running = servers.iter().chain(&mounts).any(Process::is_running);
    if is_any_running
        && !keepers.iter().all(Process::is_running)
        && let Err(error) = local.start_keepers().await.flatten()
    {
        complain!("baton: {error:#}");
    }
    if mounts.iter().any(Process::is_running) && !servers.iter().any(Process::is_running) {
        complain!("Starting the servers, so that the mounts can sync.");
        if let Err(error) = crate::up::start_servers(&local).await {
            complain!("baton: {error:#}");
        }
    }

    progress("syncing and unmounting");
    let deadline = Instant::now() + SYNC;
    let running = mounts.iter().enumerate().filter(|(_, mount)| mount.is_running());
    let running: Vec<_> =
        running.map(|(number, mount)| (number, mount, mount.log_length())).collect();
    let syncs = running.iter().map(|(number, ..)| sync(&local, *number, deadline));
    let mut failures = try_join_all(syncs).await.inspect_err(|_| progress(""))?;
    let killed = stop(&mounts, STOP.max(deadline.saturating_duration_since(Instant::now()))).await;
    progress("stopping the servers");
    stop(&gateways, STOP).await;
    let servers_stopped = stop_servers(&local, &servers).await;
    stop(&keepers, STOP).await;
    progress("");
    (0..mounts.len()).try_for_each(|number| local.detach(number))?;

    // A program may have written since the sync.
    for ((_, mount, logged), failure) in running.into_iter().zip(&mut failures) {
        let name = &mount.name;
        let why = match killed.contains(&name.as_str()) {
            true => Some("could not sync, and had to be killed".into()),
            false => {
                failure.take().or(mount.last_words(logged).map(|why| format!("failed: {why}")))
            }
        };
        *failure = why.map(|why| format!("{name} {why}"));
    }
    let dir = args.dir.display();
    failures.push(servers_stopped.err().map(|why| {
        format!(
            "the store may lack synced changes, since {why:#}. Keep {dir}/keepers, mend the store, and \
             run `baton up {dir}` and `baton down {dir}` before you copy or move it"
        )
    }));
    let failures = Vec::from_iter(failures.into_iter().flatten());
    ensure!(failures.is_empty(), "{}; see {dir}/log", failures.join("; "));
    say!("Stopped. `baton up {dir}` starts it again.");
    Ok(())
}

/// Fails if the mount has writes that stopping it would lose. Returns what is lost already.
async fn sync(local: &Local, number: usize, deadline: Instant) -> anyhow::Result<Option<String>> {
    let at = local.mountpoint(number);
    if !local.is_mounted(number) {
        return Ok(None);
    }
    let root = at.clone();
    let synced = spawn_blocking(move || io::Result::Ok(rustix::fs::syncfs(File::open(root)?)?));
    // One that does not answer gets its last chance when it is told to stop.
    let Ok(Ok(Err(error))) = timeout_at(deadline.into(), synced).await else { return Ok(None) };
    let Ok(Ok([kept, lost])) = timeout_at(deadline.into(), kept_and_lost(&at)).await else {
        return Ok(Some(format!("could not sync: {error}")));
    };
    ensure!(
        kept.is_empty(),
        "nothing was stopped, since the store does not take the writes to {} ({error}); make room \
         or mend the store, and try again, or give them up with `umount {}`",
        some_of(&kept),
        at.display()
    );
    Ok((!lost.is_empty()).then(|| format!("has lost writes to {}", some_of(&lost))))
}

fn some_of(files: &[String]) -> String {
    let named = files[..files.len().min(FILES_NAMED)].join(", ").escape_debug().to_string();
    match files.len().saturating_sub(FILES_NAMED) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}

/// Fails unless the store shows that it has all that the running ones have answered. Their logs may be on a
/// full disk, and their statuses are their parent's, so neither of those would tell.
async fn stop_servers(local: &Local, servers: &[Process]) -> anyhow::Result<()> {
    let running = Vec::from_iter(servers.iter().filter(|it| it.is_running()).map(|it| &it.name));
    if running.is_empty() {
        stop(servers, STOP).await;
        return Ok(());
    }
    let url = local.store();
    let opened = in_time(async {
        let store = baton_store::open(&url).await?;
        let superblock = Superblock::find(&*store).await?.context("it has no superblock")?;
        Ok((store, superblock))
    })
    .await;
    let leases = opened.as_ref().map_or(Leases::default(), |(_, superblock)| superblock.leases);
    stop(servers, Server::time_to_leave(leases) + STOP).await;
    if local.settings.keepers.is_empty()
        && !opened.as_ref().is_ok_and(|it| it.1.level.has_keepers())
    {
        return Ok(());
    }
    let (store, _) = opened?;
    let shards = (0..servers.len() as u16).map(ShardId);
    let open = in_time(open_logs(&*store, shards)).await?;
    let open =
        Vec::from_iter(open.iter().filter(|it| running.contains(&&it.host)).map(|it| it.shard));
    ensure!(open.is_empty(), "only the keepers may have the last ones of {}", name_shards(&open));
    Ok(())
}

async fn in_time<T>(read: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let read = timeout(READING, read).await.unwrap_or_else(|_| Err(anyhow!("it does not answer")));
    read.context("it cannot be read")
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
