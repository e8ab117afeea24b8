//! `baton mirror`.

mod address;
mod place;
pub mod verdict;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Client, RealHost};
use baton_mirror::{
    Head, Kept, Mark, Mirror, Options, Progress, Source, Taken, Vault, unmarked_taker,
};
use baton_net::problems::Problem;
use baton_net::{AdminClient, Dialer, clock};
use baton_protocol::snapshot::{Keep, Schedule};
use baton_protocol::{Level, Name, Timestamp};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::Serialize;

pub use self::address::Address;
use self::place::Place;
use self::verdict::Incomplete;
use crate::metrics::{Endpoint, Metrics, Watched, Watching};
use crate::object::Purpose;
use crate::output::{self, Output, bytes, count};
use crate::target::Target;
use crate::volume::Chosen;
use crate::{input, schedule, snapshot};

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
    /// Once: another mirror of the volume has been at this URL, and this one is meant to follow it
    #[arg(long)]
    new: bool,
    /// Once: accept that a snapshot of the mirror lacks files. `all` is every one
    #[arg(long, value_name = "SNAPSHOT", conflicts_with = "every")]
    give_up: Vec<String>,
    /// Once: let a snapshot expire that the mirror holds because the volume has lost it. `all` is every one
    #[arg(long, value_name = "SNAPSHOT", conflicts_with = "every")]
    release: Vec<String>,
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
    let named = Keep::PERIODS.iter().find(|it| it.0.eq_ignore_ascii_case(text));
    let time = match named {
        Some(&(_, seconds)) => Duration::from_secs(seconds.into()),
        None => input::time_or_forever(text)?,
    };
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
    /// How many files its snapshots lack, because the volume had lost their bytes. At most 256 of each are counted.
    lost_files: usize,
    /// How many snapshots stay until they are released, because the volume has gone back to a state without them.
    held: usize,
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
    let place = Place::parse(&args.url)?;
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
    let job = Job { args: &args, place, dialer, source, status: &status };
    let Some(every) = args.every else { return job.once().await };
    loop {
        let began = tokio::time::Instant::now();
        let failure = match job.once().await {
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

struct Job<'a> {
    args: &'a Args,
    place: Place,
    dialer: Dialer,
    source: Source,
    status: &'a Status,
}

impl Job<'_> {
    async fn once(&self) -> Result<()> {
        let (Job { args, dialer, source, .. }, began) = (self, Instant::now());
        let host = match args.keyless {
            true => RealHost::keyless(dialer.clone()),
            false => RealHost::through(dialer.clone()).await?,
        };
        let name = AdminClient::NAME.into();
        let client = Client::new(host, baton_client::Options { name, ..Default::default() });
        let outcome = self.copy(client.clone()).await;
        // It has changed no file, so its goodbye only spares others a wait.
        drop(client.shutdown().await);
        let cannot = || format!("cannot mirror /{} to {}", source.name, self.place.url);
        let (mirror, done) = outcome.with_context(cannot)?;
        conclude(args, &mirror, done, began)
    }

    async fn copy(&self, client: Client) -> Result<(Mirror, baton_mirror::Report)> {
        let Job { args, place, source, status, .. } = self;
        let last = status.progress.lock().head.lock().clone();
        let (vault, found) = self.open(&client, last.as_ref()).await?;
        let chosen = |names: &[String], is_changed: fn(&Head, &Kept) -> bool| match &found {
            Some(head) => address::chosen(head, names, is_changed),
            None => Ok(Vec::new()),
        };
        let options = Options {
            source: source.clone(),
            place: place.url.clone(),
            id: found.as_ref().map(|it| it.id),
            given_up: chosen(&args.give_up, Head::falls_short)?,
            released: chosen(&args.release, Head::is_held)?,
            keep: args.keep.clone(),
            takes_snapshots: !args.no_snapshot,
            is_adopted: args.adopted,
        };
        let progress = Arc::new(Progress { head: last.into(), ..Progress::default() });
        *status.progress.lock() = progress.clone();
        let mirror = Mirror { client, vault, options, progress };
        let run = mirror.claim(clock::wall()).await?;
        self.meet(run.mirror_id());
        let done = tokio::select! {
            outcome = run.finish() => outcome?,
            never = show_progress(&mirror) => never,
        };
        Ok((mirror, done))
    }

    /// Returns no head if a mirror is to be begun. `last` is the one that this process has had.
    async fn open(
        &self,
        client: &Client,
        last: Option<&Head>,
    ) -> Result<(Arc<Vault>, Option<Head>)> {
        let Job { args, place, source, .. } = self;
        place.check_that_it_outlives(source)?;
        let snapshots = client.snapshots(source.volume).await?.0;
        let marks = snapshots.iter().filter_map(|it| Mark::of(&it.name));
        // Release 0.3.0 made no marks, so one of its mirrors may have been at any place.
        let mut unplaced = Vec::from_iter(
            snapshots.iter().filter_map(|it| Some((unmarked_taker(&it.name)?, &it.name))),
        );
        unplaced.retain(|(id, _)| marks.clone().all(|it| it.id != *id));
        let top = client.stat(source.volume).await?.value.ctime;
        let since = snapshots.iter().map(|it| it.taken).fold(top, Timestamp::min);
        let mut known = place.remembered(source, since);
        known.extend(
            marks.filter(|it| it.is_for(&place.url)).map(|it| it.id).chain(last.map(|it| it.id)),
        );
        let (found, is_new) = (place.find().await?, args.new && last.is_none());
        let is_known = found.as_ref().is_some_and(|(_, it)| known.contains(&it.id));
        ensure!(!(is_new && is_known), "its mirror is not new any more, so leave --new out");
        let is_unplaced = |head: &Head| unplaced.iter().any(|it| it.0 == head.id);
        let is_known = is_known || found.as_ref().is_some_and(|(_, it)| is_unplaced(it));
        ensure!(
            is_new || is_known || known.is_empty(),
            "the mirror that was there has gone; mount its disk or put it back, or else run this once with --new"
        );
        ensure!(
            found.is_some()
                || is_new
                || !args.adopted && args.give_up.is_empty() && args.release.is_empty(),
            "no mirror is there to go on with; mount its disk, or check the URL"
        );
        if let Some((_, name)) = unplaced.last().filter(|_| found.is_none() && !is_new) {
            bail!(
                "no mirror is there, and @{name} tells of one that release 0.3.0 has made, perhaps there; mount its \
                 disk, or else run this once with --new"
            );
        }
        if last.is_none() {
            place.check_that_swaps_are_atomic().await?;
        }
        Ok(match found {
            Some((vault, head)) => (vault, Some(head)),
            None => (place.prepare().await?, None),
        })
    }

    /// Notes the mirror on this machine, and closes it the first time.
    fn meet(&self, id: u32) {
        let Job { place, source, .. } = self;
        if !place.has_had(source, id)
            && let Err(error) = place.close()
        {
            tracing::warn!(
                "other users may read all files of /{} in {}: {error}",
                source.name,
                place.url
            );
        }
        if let Err(error) = place.remember(source, id) {
            tracing::warn!(
                "a later run may not notice if the mirror has gone, since this machine cannot note it ({error}); \
                 name a directory for that in STATE_DIRECTORY"
            );
        }
    }
}

/// Reports a run that has come to its end, and fails unless the mirror is whole.
fn conclude(
    args: &Args,
    mirror: &Mirror,
    done: baton_mirror::Report,
    began: Instant,
) -> Result<()> {
    let Options { source, place, id, .. } = &mirror.options;
    let head = mirror.progress.head.lock().clone().expect("the run has claimed it");
    let Some(newest) = head.newest().map(|it| &it.taken) else {
        verdict::of(&head)?;
        bail!("/{} has no snapshot to copy; take one, or leave --no-snapshot out", source.name)
    };
    let lacking = head.snapshots.iter().filter(|it| head.falls_short(it));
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
        lost_files: lacking.map(|it| it.lost.files.len()).sum(),
        held: head.notes.held.len(),
        bytes_written: mirror.vault.bytes_written.load(Relaxed),
        objects_deleted: mirror.vault.objects_deleted.load(Relaxed),
        seconds: began.elapsed().as_secs_f64(),
    };
    let in_words = || {
        let begun =
            if id.is_none() { format!(" It is a new mirror, at {place}.") } else { String::new() };
        let held = match report.held {
            0 => String::new(),
            held => format!(" It holds {held} that the volume has lost, until they are released."),
        };
        format!(
            "Copied {} of /{}, with {} in {}, in {:.1} s. The mirror has {} up to {}, and has dropped {}.{begun}{held}",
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
    Ok(verdict::of(&head)?)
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

impl Status {
    /// A mirror that is not whole fails from the start of a process, and not only from the end of its first run.
    fn verdict(&self) -> Result<(), String> {
        self.failure.lock().clone().map_or(Ok(()), Err)?;
        let progress = self.progress.lock().clone();
        let head = progress.head.lock();
        head.as_ref().map_or(Ok(()), verdict::of).map_err(|it| it.to_string())
    }
}

impl Watched for Arc<Status> {
    fn measure(&self, metrics: &mut Metrics) {
        let is_failing = self.verdict().is_err();
        let progress = self.progress.lock().clone();
        let head = progress.head.lock();
        let snapshots = head.as_ref().map(Head::by_age).unwrap_or_default();
        let whole =
            snapshots.iter().rfind(|it| head.as_ref().is_some_and(|head| !head.falls_short(it)));
        let made = head.as_ref().map_or(self.began, |it| it.made);
        let mut gauge =
            |name, help, value| metrics.gauge_of_volume(name, help, &self.volume, value);
        let age = seconds_since(whole.map_or(made, |it| it.taken.at));
        gauge(
            "mirror_age_seconds",
            "Since its newest whole snapshot was taken, or else since it was made",
            age,
        );
        gauge("mirror_snapshots", "The snapshots that it keeps", snapshots.len() as f64);
        gauge("mirror_failing", "Whether its last run has failed", is_failing.into());
        if let Some(every) = self.every {
            gauge("mirror_interval_seconds", "The interval between its runs", every.as_secs_f64());
        }
    }

    fn problems(&self) -> Vec<Problem> {
        Vec::new()
    }

    fn health(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async { self.verdict() })
    }
}
