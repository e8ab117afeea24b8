//! `baton du`.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use baton_client::Client;
use baton_protocol::{Entry, Inode, Kind, NameHash};
use parking_lot::Mutex;
use serde::Serialize;

use super::faults::{self, Faults, unless_gone};
use super::jobs::{Jobs, Work};
use super::place::{Needs, Place, inside};
use super::seen::Seen;
use crate::object::Purpose;
use crate::output::{Output, bytes, table};
use crate::target::Target;

/// Count the bytes and the files in a tree. For a whole volume, `baton volume list` knows at once
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton du /moana/seq010 --depth 1", disable_help_flag = true)]
pub struct Args {
    /// From the file system's root, or inside one of this machine's mounts
    path: String,
    /// Also show each directory down to this many levels below
    #[arg(long, short, visible_alias = "max-depth", default_value_t = 0, value_name = "LEVELS")]
    depth: usize,
    #[arg(short, long, hide = true, conflicts_with = "depth")]
    summarize: bool,
    /// As in `du -sh`. Sizes always are
    #[arg(short, long, hide = true)]
    human_readable: bool,
    /// Print help
    #[arg(long, action = clap::ArgAction::HelpShort)]
    help: Option<bool>,
    #[command(flatten)]
    jobs: Jobs,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    output: Output,
}

/// A file with several names counts once, where it is met first.
#[derive(Clone, Default, Serialize)]
struct Tally {
    path: String,
    /// Without holes, as a quota counts them.
    bytes: u64,
    apparent_bytes: u64,
    /// All but directories.
    files: u64,
    /// Those below.
    directories: u64,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    total: Tally,
    below: Vec<Tally>,
    seconds: f64,
    #[serde(flatten)]
    faults: faults::Report,
}

struct Counting {
    client: Client,
    depth: usize,
    tallies: Mutex<Vec<Tally>>,
    seen: Seen,
    faults: Faults,
}

struct Job {
    entry: Entry,
    path: Box<Path>,
    /// The numbers of the tallies in which it counts.
    tallies: Arc<[usize]>,
    after: NameHash,
}

pub async fn run(Args { path, depth, jobs, target, output, .. }: Args) -> Result<()> {
    let place = Place::find(&target, &path, Purpose::ReadTree, Needs::default()).await?;
    place.leave(count(&place, depth, &jobs, &output).await).await
}

async fn count(place: &Place, depth: usize, jobs: &Jobs, output: &Output) -> Result<()> {
    let (began, (tallies, seen, faults)) = (Instant::now(), Default::default());
    let work = Arc::new(Counting { client: place.client.clone(), depth, tallies, seen, faults });
    let first =
        work.job(place.object.existing()?, place.object.path.as_path().into(), &Arc::default());
    jobs.run(&work, first).await?;
    let mut below = std::mem::take(&mut *work.tallies.lock());
    let total = below.swap_remove(0);
    below.sort_by(|a, b| a.path.cmp(&b.path));
    let (seconds, faults) = (began.elapsed().as_secs_f64(), work.faults.report());
    let report = Report { total, below, seconds, faults };
    output.print(&report, || {
        let rows = report.below.iter().chain([&report.total]).map(|it| {
            [bytes(it.bytes), it.files.to_string(), it.directories.to_string(), it.path.clone()]
        });
        table(["USED", "FILES", "DIRECTORIES", "PATH"], rows)
    });
    work.faults.verdict("counted")
}

impl Work for Counting {
    type Job = Job;

    async fn work(&self, job: Job) -> Result<Vec<Job>> {
        let mut sum = Tally::default();
        let more = self.look_at(&job, &mut sum).await;
        let mut tallies = self.tallies.lock();
        for number in job.tallies.iter() {
            let tally = &mut tallies[*number];
            tally.bytes = tally.bytes.saturating_add(sum.bytes);
            tally.apparent_bytes = tally.apparent_bytes.saturating_add(sum.apparent_bytes);
            tally.files += sum.files;
            tally.directories += sum.directories;
        }
        Ok(self.faults.judge(|| job.path, more)?.unwrap_or_default())
    }

    fn progress(&self) -> (u64, String) {
        let total = &self.tallies.lock()[0];
        (total.files, format!("files hold {}", bytes(total.bytes)))
    }
}

impl Counting {
    fn job(&self, entry: Entry, path: Box<Path>, above: &Arc<[usize]>) -> Job {
        let mut tallies = above.clone();
        if above.is_empty() || entry.kind == Kind::Directory && above.len() <= self.depth {
            let mut all = self.tallies.lock();
            tallies = above.iter().copied().chain([all.len()]).collect();
            all.push(Tally { path: path.display().to_string(), ..Tally::default() });
        }
        Job { entry, path, tallies, after: NameHash::default() }
    }

    async fn look_at(&self, job: &Job, sum: &mut Tally) -> Result<Vec<Job>> {
        let (Job { entry, path, tallies, after }, mut more) = (job, Vec::new());
        if entry.kind != Kind::Directory {
            let inode = unless_gone(self.client.getattr(entry.id).await)?;
            inode.map(|it| self.add(*entry, &it.value, sum)).transpose()?;
            return Ok(more);
        }
        let scanned = unless_gone(self.client.scan(entry.id, *after).await)?.unwrap_or_default();
        if let Some(after) = scanned.goes_on_after() {
            more.push(Job { entry: *entry, path: path.clone(), tallies: tallies.clone(), after });
        }
        for found in scanned.found {
            sum.directories += u64::from(found.entry.kind == Kind::Directory);
            match &found.inode {
                Some(inode) => self.add(found.entry, inode, sum)?,
                None => more.push(self.job(found.entry, inside(path, &found.name), tallies)),
            }
        }
        Ok(more)
    }

    fn add(&self, entry: Entry, inode: &Inode, sum: &mut Tally) -> Result<()> {
        if inode.nlink < 2 || self.seen.insert(&entry.id, entry)? {
            sum.bytes = sum.bytes.saturating_add(inode.stored);
            sum.apparent_bytes = sum.apparent_bytes.saturating_add(inode.size);
            sum.files += 1;
        }
        Ok(())
    }
}
