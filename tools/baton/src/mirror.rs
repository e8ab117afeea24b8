//! `baton mirror`.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Client, RealHost};
use baton_fuse::Identity;
use baton_mirror::{Lost, Mirror, Options, Progress, Source, Taken, Vault};
use baton_net::problems::Problem;
use baton_net::{AdminClient, Dialer, clock};
use baton_protocol::snapshot::Schedule;
use baton_protocol::{Entry, Id, Ino, Level, Name, Timestamp};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Serialize;

use crate::metrics::{Endpoint, Metrics, Watched, Watching};
use crate::object::Purpose;
use crate::output::{self, Output, bytes, count};
use crate::target::Target;
use crate::volume::Chosen;
use crate::{input, landing, schedule, snapshot};

/// With `--every`, a run that has failed is tried again after this, if the next is not due before.
const RETRY: Duration = Duration::from_secs(60);

/// Copy a volume's snapshots to another store, from which `baton restore` brings them back
///
/// It takes a snapshot, and copies that and all others that are new. After the first time it reads only what has
/// changed. Run it again to go on after an interruption.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  baton mirror moana s3://vault/moana --every 1h --keep hourly=24,daily=30"
)]
pub struct Args {
    /// Such as moana, or its path in a mount
    volume: String,
    /// An empty store, or this volume's mirror: /a/directory, rados://POOL[/NAMESPACE] or s3://BUCKET/PREFIX
    url: String,
    /// Keep running, and begin again this often
    #[arg(long, value_name = "TIME", value_parser = interval)]
    every: Option<Duration>,
    /// Which snapshots the mirror keeps from now on, such as hourly=24,daily=30,monthly=12 [at first: all]
    #[arg(long, value_name = "SCHEDULE", value_parser = keep)]
    keep: Option<Schedule>,
    /// Take no snapshot, and copy only those that are there. A read-only credential will do for that
    #[arg(long)]
    no_snapshot: bool,
    /// Go on with the mirror of the file system from which `baton adopt` has made this one
    #[arg(long)]
    adopted: bool,
    /// Read the data through the servers, as a machine without the store's keys must. With gateways it needs none
    #[arg(long)]
    keyless: bool,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    pub watching: Watching,
}

fn interval(text: &str) -> Result<Duration> {
    ensure!(!input::has_unit(text, "m"), "`{text}` is unclear; write `min` for minutes");
    let time = input::time_or_forever(text)?;
    let range = Duration::from_secs(1)..=Duration::from_secs(366 * 86_400);
    ensure!(range.contains(&time), "give a time from a second to a year, such as 15min or 1h");
    Ok(time)
}

fn keep(text: &str) -> Result<Schedule> {
    if text.eq_ignore_ascii_case("all") {
        return Ok(Schedule::default());
    }
    let schedule = schedule::parse(text)?;
    ensure!(
        !schedule.0.is_empty(),
        "write `all` to keep every snapshot, or rules such as daily=30"
    );
    Ok(schedule)
}

#[derive(Serialize)]
struct Report {
    copied: Vec<Name>,
    expired: Vec<Name>,
    /// How many snapshots it has now.
    kept: usize,
    newest: Name,
    age_seconds: f64,
    resumed: bool,
    /// No snapshot had to be read whole.
    incremental: bool,
    /// Files and directories that were new, changed or removed.
    changed: u64,
    /// How many files of the newest it lacks, because the volume has lost their bytes. At most 256 are counted.
    lost_files: usize,
    bytes_written: u64,
    objects_deleted: u64,
    seconds: f64,
}

/// What `/metrics` and `/health` show.
struct Status {
    volume: String,
    every: Option<Duration>,
    began: Timestamp,
    /// Of the present run, or of the last that had a head.
    progress: Mutex<Arc<Progress>>,
    failure: Mutex<Option<String>>,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        args.every.is_none() || !args.output.json,
        "--json reports one run, so leave --every out"
    );
    let endpoint = Endpoint::bind(&args.watching).await?;
    let (dialer, volume) = Chosen::find(&args.target, &args.volume, Purpose::ReadTree).await?;
    ensure!(
        dialer.rights().admin || args.no_snapshot,
        "taking a snapshot takes an admin's credential; name one in --credential, or add --no-snapshot"
    );
    let source = Source {
        file_system: dialer.cluster().identity.id,
        volume: volume.id()?,
        name: volume.name,
    };
    ensure!(args.no_snapshot || dialer.status().await?.level >= Level::L15, schedule::NEEDS_LEVEL);
    let (progress, failure) = Default::default();
    let status = Status {
        volume: source.name.to_string(),
        every: args.every,
        began: clock::wall(),
        progress,
        failure,
    };
    let status = Arc::new(status);
    endpoint.serve(status.clone());
    let Some(every) = args.every else { return once(&args, &dialer, &source, &status).await };
    loop {
        let began = tokio::time::Instant::now();
        let failure = match once(&args, &dialer, &source, &status).await {
            // It has never had the mirror, so it was probably given the wrong one.
            Err(error) if status.progress.lock().head.lock().is_none() => return Err(error),
            outcome => outcome.err(),
        };
        failure.iter().for_each(|it| tracing::error!("{it:#}"));
        let next = match failure.as_ref().is_some_and(|it| !it.is::<Incomplete>()) {
            true => tokio::time::Instant::now() + every.min(RETRY),
            false => began + every,
        };
        *status.failure.lock() = failure.map(|it| format!("{it:#}"));
        tokio::time::sleep_until(next).await;
    }
}

async fn once(args: &Args, dialer: &Dialer, source: &Source, status: &Status) -> Result<()> {
    let (began, url) = (Instant::now(), &args.url);
    let cannot = || format!("cannot mirror /{} to {url}", source.name);
    let vault = open(url, source).await.with_context(cannot)?;
    let host = match args.keyless {
        true => RealHost::keyless(dialer.clone()),
        false => RealHost::through(dialer.clone()).await?,
    };
    let name = AdminClient::NAME.into();
    let client = Client::new(host, baton_client::Options { name, ..Default::default() });
    let options = Options {
        source: source.clone(),
        keep: args.keep.clone(),
        takes_snapshots: !args.no_snapshot,
        is_adopted: args.adopted,
    };
    let head = status.progress.lock().head.lock().clone();
    let progress = Arc::new(Progress { head: head.into(), ..Progress::default() });
    *status.progress.lock() = progress.clone();
    let mirror = Mirror { client, vault, options, progress };
    let outcome = tokio::select! {
        outcome = mirror.run(clock::wall()) => outcome,
        never = show_progress(&mirror) => never,
    };
    // It has changed no file, so its goodbye only spares others a wait.
    drop(mirror.client.shutdown().await);
    let done = outcome.with_context(cannot)?;

    let head = mirror.progress.head.lock().clone().expect("the run has claimed it");
    let Some(newest) = head.snapshots.last().map(|it| &it.taken) else {
        bail!("/{} has no snapshot to copy; take one, or leave --no-snapshot out", source.name)
    };
    let names = |all: &[Taken]| Vec::from_iter(all.iter().map(|it| it.name.clone()));
    let report = Report {
        copied: names(&done.copied),
        expired: names(&done.expired),
        kept: head.snapshots.len(),
        newest: newest.name.clone(),
        age_seconds: seconds_since(newest.at),
        resumed: done.has_resumed,
        incremental: !done.has_read_all,
        changed: mirror.progress.inodes.load(Relaxed),
        lost_files: head.lost().map_or(0, |it| it.files.len()),
        bytes_written: mirror.vault.bytes_written.load(Relaxed),
        objects_deleted: mirror.vault.objects_deleted.load(Relaxed),
        seconds: began.elapsed().as_secs_f64(),
    };
    let in_words = || {
        format!(
            "Copied {} of /{}, with {} in {}, in {:.1} s. The mirror has {} up to {}, and has dropped {}.",
            count(report.copied.len() as u64, "snapshot", "snapshots"),
            source.name,
            count(report.changed, "change", "changes"),
            bytes(report.bytes_written),
            report.seconds,
            report.kept,
            output::time(newest.at),
            report.expired.len(),
        )
    };
    match args.every {
        Some(_) => tracing::info!("{}", in_words()),
        None => args.output.print(&report, in_words),
    }
    for it in done.copied.iter().filter(|it| it.unflushed > 0) {
        tracing::warn!("in @{}, {}", it.name, snapshot::note(it.unflushed));
    }
    head.lost().map_or(Ok(()), |lost| bail!(Incomplete(lost_files(lost))))
}

/// The run has done all that it can.
#[derive(Debug)]
struct Incomplete(String);

impl std::fmt::Display for Incomplete {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            f,
            "the mirror has all but {}, whose blocks the volume's own store has lost or damaged, and drops no snapshot \
             until it has all; `baton fsck --deep` names them, so have the store repair them, or replace them",
            self.0
        )
    }
}

pub fn lost_files(lost: &Lost) -> String {
    let files = count(lost.files.len() as u64, "file", "files");
    if lost.has_more { format!("over {files}") } else { files }
}

fn seconds_since(at: Timestamp) -> f64 {
    clock::wall().0.saturating_sub(at.0).max(0) as f64 / 1e9
}

async fn show_progress(mirror: &Mirror) -> ! {
    let bar = output::counter("").with_finish(indicatif::ProgressFinish::AndClear);
    loop {
        bar.set_position(mirror.progress.inodes.load(Relaxed));
        let written = bytes(mirror.vault.bytes_written.load(Relaxed));
        bar.set_message(format!("files and directories copied, in {written}"));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// A directory store lists only its own files, so others are looked for here.
async fn open(url: &str, source: &Source) -> Result<Arc<Vault>> {
    let place = baton_store::absolute_url(url)?;
    ensure!(
        baton_store::data_url(url)? == place,
        "a mirror is in one store, so leave `,data=` out"
    );
    if place.starts_with('/') {
        let path = Path::new(&place);
        let nearest = path.ancestors().find_map(|it| std::fs::File::open(it).ok());
        let mount = nearest.map(|it| landing::identity_of(&it.into())).transpose()?.flatten();
        ensure!(
            mount.is_none_or(|it| !is_in(it, source)),
            "it is in the file system that it should outlive; name another place"
        );
        let names =
            std::fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.file_name());
        let mut foreign = names.filter(|it| it != "lost+found");
        if let Some(name) = foreign.next().filter(|_| !baton_store::is_directory_store(path)) {
            bail!("it has files that are no mirror's, such as {name:?}; name an empty directory");
        }
    }
    Ok(Vault::new(baton_store::create(url).await?))
}

fn is_in(directory: Identity, source: &Source) -> bool {
    let ino = if let Identity::Below(_, ino) = directory { ino } else { Ino::ROOT };
    [Id::ROOT, source.volume]
        .iter()
        .any(|&id| directory.is(source.file_system, Entry { id, ino, ..Entry::ROOT }))
}

impl Watched for Arc<Status> {
    fn measure(&self, metrics: &mut Metrics) {
        let progress = self.progress.lock().clone();
        let head = progress.head.lock();
        let snapshots = head.as_ref().map_or(&[][..], |it| &it.snapshots);
        let made = head.as_ref().map_or(self.began, |it| it.made);
        let mut gauge =
            |name, help, value| metrics.gauge_of_volume(name, help, &self.volume, value);
        let age = seconds_since(snapshots.last().map_or(made, |it| it.taken.at));
        gauge(
            "mirror_age_seconds",
            "Since its newest whole snapshot was taken, or else since it was made",
            age,
        );
        gauge("mirror_snapshots", "The snapshots that it keeps", snapshots.len() as f64);
        gauge(
            "mirror_failing",
            "Whether its last run has failed",
            self.failure.lock().is_some().into(),
        );
        if let Some(every) = self.every {
            gauge("mirror_interval_seconds", "The interval between its runs", every.as_secs_f64());
        }
    }

    fn problems(&self) -> Vec<Problem> {
        Vec::new()
    }

    fn health(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async { self.failure.lock().clone().map_or(Ok(()), Err) })
    }
}
