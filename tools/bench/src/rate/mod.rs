//! Requests that no client's cache answers, each sent as soon as the last one is answered.
//!
//! ```text
//! p07/c103.0/f103.0.5     a private directory
//! shared/f103.0.5
//! ```

mod archive;
mod fill;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use rand::Rng;
use serde::{Deserialize, Serialize};

use self::archive::{Archive, PARTS, part};
use self::fill::{Filler, weigh_store};
use crate::content::Content;
use crate::fs::{self, Ailment, Driver, FileSystem};
use crate::operator::Operator;
use crate::populate::populate;
use crate::record::{Count, Phase, Record, Timing};
use crate::report::Report;
use crate::run::{Run, Settings, Tally, Workload};

const SYNCED_BYTES: u64 = 4096;
/// Of each stream's new files, another client reads back this many, the last among them.
const AUDITED: u64 = 16;
const COLD_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Kind {
    /// Stat files at random among --files
    Lookup,
    /// The same, but one file in each directory in turn, 32 at once, so that servers have none in memory
    Cold,
    /// Create empty files, each client in a directory of its own
    Create,
    /// Create empty files, all in one directory
    CreateShared,
    /// Create, write 4 KiB and fsync
    CreateFsync,
    /// Create --files within --seconds, for a later `--kind lookup --prepared` with the same flags.
    /// With --prepared, it goes on where an earlier run has stopped
    Fill,
}

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Flags {
    #[arg(long, value_enum, default_value_t = Kind::Lookup)]
    pub kind: Kind,
    #[command(flatten)]
    archive: Archive,
    /// Calls that each client keeps in flight
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=64))]
    depth: u32,
    /// Leave everything on one server
    #[arg(long)]
    unspread: bool,
    /// Have two of the 48 top directories trade servers so often. In a fill, a slow server then does less of the work
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=6000))]
    trades_per_minute: u32,
}

pub struct Rate {
    flags: Flags,
    settings: Settings,
}

/// One of a client's `--depth` loops, numbered across all clients.
#[derive(Clone, Copy)]
struct Stream(u64);

impl Rate {
    pub fn new(flags: Flags, settings: Settings) -> Rate {
        Rate { flags, settings }
    }

    fn filler<'a, F>(&'a self, fs: &'a F) -> Filler<'a, F> {
        Filler { archive: &self.flags.archive, seed: self.settings.seed, fs }
    }

    fn groups(&self, stream: Stream) -> impl Iterator<Item = u64> + Clone + use<> {
        let streams = self.settings.clients as usize * self.flags.depth as usize;
        (stream.0..self.flags.archive.groups()).step_by(streams)
    }

    /// Whether a fill has come to the last groups of all parts.
    async fn is_all_begun(&self, operator: &Operator) -> Result<bool> {
        let groups = self.flags.archive.groups();
        for number in 0..PARTS.min(groups) {
            let all = (groups - number).div_ceil(PARTS);
            if self.flags.kind != Kind::Fill || operator.subdirectories(&part(number)).await? < all
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn home(&self, Stream(stream): Stream) -> String {
        match self.flags.kind {
            Kind::CreateShared => "shared".into(),
            _ => format!("{}/c{stream}", part(stream)),
        }
    }

    fn new_file(&self, stream: Stream, serial: u64) -> (String, Bytes) {
        let path = format!("{}/f{}.{serial}", self.home(stream), stream.0);
        let size = if self.flags.kind == Kind::CreateFsync { SYNCED_BYTES } else { 0 };
        let data = Content::of(self.settings.seed, &path).bytes(0, size);
        (path, data)
    }

    async fn look_up<F: FileSystem>(
        &self,
        tally: &mut Tally,
        fs: &F,
        stream: Stream,
    ) -> Result<u64> {
        let mut random = self.settings.random("lookup", stream.0 as u32);
        while tally.goes_on() {
            let file = random.random_range(0..self.flags.archive.files);
            let (path, written) = (self.flags.archive.path(file), self.flags.archive.size(file));
            let size =
                tally.time(Timing::Wait, fs.size(&path)).await.with_context(|| path.clone())?;
            ensure!(size == written, "{path} has {size} bytes, and {written} were written");
        }
        Ok(0)
    }

    /// One listing of a group spares the lookups of its directories, which are in memory.
    async fn look_up_cold<F: FileSystem>(
        &self,
        tally: &mut Tally,
        fs: &F,
        stream: Stream,
    ) -> Result<u64> {
        let (archive, mut random) =
            (&self.flags.archive, self.settings.random("cold", stream.0 as u32));
        for group in self.groups(stream).cycle() {
            let numbers = Vec::from_iter(archive.directories_in(group));
            let (parent, _) = archive.place(numbers[0]);
            let listed = fs.subdirectories(&parent).await.context(parent)?;
            let listed = &HashMap::<_, _>::from_iter(listed.iter().map(|it| (&it.path, it)));
            for numbers in numbers.chunks(COLD_AT_ONCE) {
                if !tally.goes_on() {
                    return Ok(0);
                }
                let files =
                    numbers.iter().map(|it| (*it, random.random_range(archive.files_in(*it))));
                let all = try_join_all(files.map(|(number, file)| async move {
                    let (path, written) = (|| archive.path(file), archive.size(file));
                    let dir = listed.get(&archive.directory(number));
                    let dir = dir.with_context(|| format!("no directory of {}", path()))?;
                    let size = fs.size_in(dir, &archive.name(file)).await.with_context(path)?;
                    ensure!(size == written, "{} has {size} bytes, not {written}", path());
                    Ok(())
                }));
                tally.time_many(Timing::Wait, numbers.len() as u64, all).await?;
            }
        }
        Ok(0)
    }

    /// Returns how many files it made.
    async fn create<F: FileSystem>(
        &self,
        tally: &mut Tally,
        fs: &F,
        stream: Stream,
    ) -> Result<u64> {
        if self.flags.kind != Kind::CreateShared {
            fs.mkdir(&self.home(stream)).await?;
        }
        let mut made = 0;
        while tally.goes_on() {
            let (path, data) = self.new_file(stream, made);
            let put = fs::put(fs, &path, data, self.flags.kind == Kind::CreateFsync);
            tally.time(Timing::Wait, put).await.with_context(|| path.clone())?;
            made += 1;
        }
        Ok(made)
    }

    /// Returns how many groups it has filled, if that is all of its own.
    async fn fill<F: FileSystem>(&self, tally: &mut Tally, fs: &F, stream: Stream) -> Result<u64> {
        for group in self.groups(stream) {
            if !self.filler(fs).fill(tally, group).await? {
                tally.record.count(Phase::Measured, Count::Unfinished, 1);
                return Ok(0);
            }
        }
        let now = tally.run.now();
        tally.record.time(Phase::Measured, Timing::Finish, now);
        Ok(self.groups(stream).count() as u64)
    }

    async fn audit<F: FileSystem>(&self, fs: &F, stream: Stream, made: u64) -> Result<()> {
        if self.flags.kind == Kind::Fill {
            let Some(last) = self.groups(stream).take(made as usize).last() else { return Ok(()) };
            return self.filler(fs).audit(last).await;
        }
        if made > 0 && self.flags.kind != Kind::CreateShared {
            let listed = fs.list(&self.home(stream)).await?.len() as u64;
            ensure!(listed == made, "{} lists {listed} files, not {made}", self.home(stream));
        }
        for serial in (0..made).rev().step_by(made.div_ceil(AUDITED).max(1) as usize) {
            let (path, data) = self.new_file(stream, serial);
            ensure!(
                fs::get(fs, &path, SYNCED_BYTES + 1).await? == Some(data),
                "lost write: {path}"
            );
        }
        Ok(())
    }
}

impl Workload for Rate {
    async fn prepare<D: Driver>(self: &Arc<Self>, driver: &D, operator: &Operator) -> Result<()> {
        let top: Vec<_> = (0..PARTS).map(part).chain(["shared".into()]).collect();
        populate(driver, self.settings.clients, top.clone(), 0, |_| unreachable!()).await?;
        operator.spread(top.into_iter().filter(|_| !self.flags.unspread)).await?;
        if matches!(self.flags.kind, Kind::Lookup | Kind::Cold) {
            let (archive, seed) = (self.flags.archive.clone(), self.settings.seed);
            let groups = (0..archive.groups()).filter_map(|it| archive.group(it));
            let all = groups.chain((0..archive.directories()).map(|it| archive.directory(it)));
            let (directories, files) = (all.collect(), archive.files as usize);
            let file = move |it| (archive.path(it as u64), archive.data(seed, it as u64));
            populate(driver, self.settings.clients, directories, files, file).await?;
        }
        Ok(())
    }

    async fn play<D: Driver>(self: Arc<Self>, run: Arc<Run>, driver: Arc<D>, number: u32) {
        let fs = driver.client(number, Some(Ailment::Forgets));
        let lanes = (0..self.flags.depth).map(u64::from);
        let streams =
            lanes.map(|lane| Stream(lane * u64::from(self.settings.clients) + u64::from(number)));
        run.sleep_until(Duration::ZERO).await;
        let made = join_all(streams.clone().map(|stream| {
            let (this, client, mut tally) = (self.clone(), fs.clone(), Tally::new(&run));
            run.supervise(&fs, async move {
                match this.flags.kind {
                    Kind::Lookup => this.look_up(&mut tally, &client, stream).await,
                    Kind::Cold => this.look_up_cold(&mut tally, &client, stream).await,
                    Kind::Fill => this.fill(&mut tally, &client, stream).await,
                    _ => this.create(&mut tally, &client, stream).await,
                }
            })
        }))
        .await;
        run.dismiss(&fs).await;

        let auditor = driver.client(number + 1, Some(Ailment::Forgets));
        for (stream, made) in streams.zip(made) {
            let (this, client, made) = (self.clone(), auditor.clone(), made.unwrap_or(0));
            run.supervise(&auditor, async move { this.audit(&client, stream, made).await }).await;
        }
        run.dismiss(&auditor).await;
    }

    async fn conduct(&self, run: &Arc<Run>, operator: &Operator) {
        let mut random = self.settings.random("trades", 0);
        for (turn, at) in (0..).zip(self.settings.spread(self.flags.trades_per_minute.into())) {
            run.sleep_until(at).await;
            if run.now() >= self.settings.end()
                || self.is_all_begun(operator).await.unwrap_or(false)
            {
                break;
            }
            let parts = [turn, turn + random.random_range(1..PARTS)].map(part);
            // Two that left one server together would leave it idle for the rest of the fill.
            let places = try_join_all(parts.iter().map(|it| operator.place_of(it))).await;
            if places.is_ok_and(|it| it[0] != it[1]) {
                operator.trade(run, parts).await;
            }
        }
    }

    async fn conclude(&self, operator: &Operator, report: &mut Report) {
        if let (Kind::Fill, Ok(dialer)) = (self.flags.kind, operator.dialer())
            && report.counts()
            && let Err(why) =
                weigh_store(dialer, self.settings.patience, self.flags.archive.files, report).await
        {
            complain!("the store was not weighed: {why:#}");
        }
    }

    fn report(&self, record: &Record, report: &mut Report) {
        let wait = record.timed(Phase::Measured, Timing::Wait);
        let fills = self.flags.kind == Kind::Fill;
        let ops = match self.flags.kind {
            Kind::Fill => record.total(Count::Done),
            Kind::Cold => record.measured(Count::Done) as u64,
            _ => wait.count(),
        };
        let (calls, requests) = (ops as f64, record.measured(Count::ServerRequests));
        let finish = record.timed(Phase::Measured, Timing::Finish);
        let filled = finish.count() > 0 && record.total(Count::Unfinished) == 0;
        let seconds =
            if filled { finish.max_ms() / 1e3 } else { self.settings.measured.as_secs_f64() };
        let cpu = record.measured(Count::ServerCpuMicros) / 1e6;
        report.add("kind", format!("{:?}", self.flags.kind));
        report.add("ops", ops);
        if self.flags.trades_per_minute > 0 {
            report.moves(record);
        }
        report.costs(record, calls);
        report.number("server_memory_mb", record.measured(Count::ServerResidentBytes) / 1e6);
        if fills {
            let (archive, files) = (&self.flags.archive, self.flags.archive.files);
            report.add("files_in_all", ops + record.total(Count::Found));
            report.add("files_with_data", filled.then(|| archive.with_data(files)));
            for (name, share) in [("half", 0.5), ("90_percent", 0.9), ("all", 1.0)] {
                report.number(&format!("{name}_of_streams_done_s"), finish.ms(share) / 1e3);
            }
            report.number("store_writes_per_s", record.measured(Count::StoreWrites) / seconds);
        }
        report.number(
            "busiest_thread_us_per_op",
            record.measured(Count::BusiestThreadMicros) / calls,
        );
        report.number("pages_loaded_per_op", record.measured(Count::PagesLoaded) / calls);
        report.number("pages_loaded_per_request", record.measured(Count::PagesLoaded) / requests);
        report.number("op_p50_ms", wait.ms(0.5));
        report.number("op_p99_ms", wait.ms(0.99));
        report.number("op_max_ms", wait.max_ms());
        report.number("ops_per_server_cpu_s", calls / cpu);
        report.number("requests_per_server_cpu_s", requests / cpu);
        report.number("requests_per_s", requests / seconds);
        report.number("ops_per_s", calls / seconds);
    }
}
