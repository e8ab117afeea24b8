//! A file of very many extents is searched, rewritten, punched, truncated and removed. All the
//! while another client writes to a file in the same directory, and times each `fsync`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use baton_client::{Access, Client, Error, File, Options, Paths, RealHost};
use baton_net::Dialer;
use bytes::Bytes;
use tokio::time::sleep;

use crate::Cluster;
use crate::args::Common;
use crate::record::Record;
use crate::report::Report;

/// About this many extents, evenly spread, are read back after each change.
const SAMPLES: u64 = 500;
const PAUSE: Duration = Duration::from_millis(5);
/// A shard that has written no page for this long has finished reaping.
const QUIET: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub struct Flags {
    /// Extents in the file
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(100..=1 << 32))]
    extents: u64,
    /// From the start of one extent to the next. Each is 16 bytes long, or half of this if less
    #[arg(long, value_name = "BYTES", default_value_t = 4096, value_parser = clap::value_parser!(u64).range(2..=1 << 24))]
    stride: u64,
    /// How many directories deep the file lies. Deep files have long ids
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    depth: u32,
}

/// The longest `fsync` since the figure was last taken, in microseconds.
#[derive(Default)]
struct Bystander {
    longest: AtomicU64,
    syncs: AtomicU64,
    is_stopped: AtomicBool,
}

impl Bystander {
    async fn run(self: Arc<Self>, file: File) -> Result<()> {
        while !self.is_stopped.load(Relaxed) {
            let began = Instant::now();
            file.write(0, Bytes::from_static(b"still here")).await?;
            file.sync().await?;
            self.longest.fetch_max(began.elapsed().as_micros() as u64, Relaxed);
            self.syncs.fetch_add(1, Relaxed);
            sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Waits for the `fsync` that is under way, so that it counts for the phase that delayed it.
    async fn take_longest_ms(&self) -> f64 {
        let syncs = self.syncs.load(Relaxed);
        while self.syncs.load(Relaxed) == syncs && !self.is_stopped.load(Relaxed) {
            sleep(PAUSE).await;
        }
        self.longest.swap(0, Relaxed) as f64 / 1e3
    }
}

struct Run<'a> {
    flags: &'a Flags,
    dialer: &'a Dialer,
    path: String,
    writer: Paths,
    /// Another client, through which everything is checked.
    reader: Paths,
    bystander: Arc<Bystander>,
    longest_ms: f64,
    report: Report,
}

pub async fn run(flags: &Flags, common: &Common, cluster: Option<Cluster>) -> Result<Report> {
    let dialer = &cluster.context("this needs a batonfs cluster; name it with --cluster")?.dialer;
    let host = RealHost::through(dialer.clone()).await?;
    let client = |name: &str| {
        Client::new(host.clone(), Options { name: name.into(), ..Options::default() }).paths()
    };
    let (writer, reader, other) = (client("writer"), client("reader"), client("bystander"));
    let now = UNIX_EPOCH.elapsed()?.as_millis();
    let name = common.name.clone().unwrap_or_else(|| format!("bench-extents-{now}"));
    let dir = format!("/{name}{}", "/deeper".repeat(flags.depth as usize - 1));
    writer.mkdir_all(&dir).await?;

    let bystander = Arc::new(Bystander::default());
    let (timed, file) = (bystander.clone(), other.create_new(format!("{dir}/bystander")).await?);
    let syncing = tokio::spawn(async move {
        let outcome = timed.clone().run(file).await;
        timed.is_stopped.store(true, Relaxed);
        outcome
    });
    let (path, report) = (format!("{dir}/file"), Report::new("extents", 3, &Record::default()));
    let mut run = Run { flags, dialer, path, writer, reader, bystander, longest_ms: 0.0, report };
    run.report.add("extents", flags.extents);
    let outcome = run.all_phases().await;
    run.bystander.is_stopped.store(true, Relaxed);
    syncing.await?.context("the bystander's fsync failed")?;
    outcome?;
    for paths in [&run.writer, &run.reader, &other] {
        paths.client().shutdown().await?;
    }
    run.report.add("bystander_fsyncs", run.bystander.syncs.load(Relaxed));
    run.report.number("bystander_fsync_max_ms", run.longest_ms);
    Ok(run.report)
}

impl Run<'_> {
    async fn all_phases(&mut self) -> Result<()> {
        let (all, size) = (self.flags.extents, self.flags.extents * self.flags.stride);
        // Each change keeps a few extents, which is harder for the shard than keeping none.
        let (head, tail) = (10, all - 10);
        let (from, to) = (head * self.flags.stride, tail * self.flags.stride);
        let file = self.writer.create_new(&self.path).await?;

        self.phase("build", async |run| run.fill(&file, 0..all, 1).await).await?;
        self.check(size, all, |_| Some(1)).await?;
        self.phase("search", async |run| run.search().await).await?;

        self.phase("rewrite", async |run| {
            run.writer.truncate(&run.path, 0).await?;
            run.fill(&file, 0..all, 2).await
        })
        .await?;
        self.check_and_free("rewrite", size, all, |_| Some(2)).await?;

        self.phase("punch", async |_| Ok(file.punch_hole(from, to - from).await?)).await?;
        let is_kept = |number: u64| number < head || number >= tail;
        self.check_and_free("punch", size, 20, |number| is_kept(number).then_some(2)).await?;

        self.phase("refill", async |run| run.fill(&file, head..tail, 3).await).await?;
        self.phase("truncate", async |run| Ok(run.writer.truncate(&run.path, from).await?)).await?;
        self.check_and_free("truncate", from, head, |_| Some(2)).await?;

        self.phase("regrow", async |run| run.fill(&file, head..all, 4).await).await?;
        self.check(size, all, |number| Some(if number < head { 2 } else { 4 })).await?;
        let id = file.id();
        drop(file);
        self.phase("remove", async |run| Ok(run.writer.unlink(&run.path).await?)).await?;
        self.phase("remove_freeing", async |run| {
            // An unlinked file is kept for as long as somebody might have it open.
            while run.reader.client().layout(id, u64::MAX).await.is_ok() {
                sleep(QUIET / 10).await;
            }
            run.await_quiet().await
        })
        .await
    }

    async fn phase(
        &mut self,
        name: &str,
        work: impl AsyncFnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let began = Instant::now();
        work(self).await.with_context(|| format!("in the phase {name}"))?;
        let (took, longest) = (began.elapsed(), self.bystander.take_longest_ms().await);
        complain!("{name} took {took:.3?}; the bystander's longest fsync took {longest:.0} ms");
        self.report.number(&format!("{name}_s"), took.as_secs_f64());
        self.report.number(&format!("{name}_fsync_max_ms"), longest);
        self.longest_ms = self.longest_ms.max(longest);
        Ok(())
    }

    fn len(&self) -> u64 {
        (self.flags.stride / 2).min(16)
    }

    /// What an extent holds after the given round of writing. No byte of it is zero.
    fn bytes(&self, number: u64, round: u8) -> Vec<u8> {
        (0..self.len())
            .map(|at| 1 + ((number * 31 + at + 61 * u64::from(round)) % 255) as u8)
            .collect()
    }

    async fn fill(&self, file: &File, numbers: std::ops::Range<u64>, round: u8) -> Result<()> {
        self.writer.truncate(&self.path, self.flags.extents * self.flags.stride).await?;
        for number in numbers {
            file.write(number * self.flags.stride, self.bytes(number, round).into()).await?;
        }
        Ok(file.sync().await?)
    }

    /// Finds every extent with `SEEK_DATA` and `SEEK_HOLE`, as `cp` does.
    async fn search(&self) -> Result<()> {
        let (file, mut offset) = (self.reader.open(&self.path, Access::Read).await?, 0);
        for number in 0..self.flags.extents {
            let start = file.seek_data(offset).await?;
            offset = file.seek_hole(start).await?;
            let is_right = start == number * self.flags.stride && offset == start + self.len();
            ensure!(is_right, "extent {number} was found at {start}..{offset}");
        }
        ensure!(file.seek_data(offset).await == Err(Error::NoData), "there is data after the last");
        Ok(())
    }

    /// The file must be right at once, and again after the shard has freed what was replaced.
    async fn check_and_free(
        &mut self,
        name: &str,
        size: u64,
        extents: u64,
        round: impl Fn(u64) -> Option<u8>,
    ) -> Result<()> {
        self.phase(&format!("{name}_freeing"), async |run| {
            run.check(size, extents, &round).await?;
            while run.reader.stat(&run.path).await?.is_freeing {
                sleep(10 * PAUSE).await;
            }
            Ok(())
        })
        .await?;
        self.check(size, extents, &round).await
    }

    /// `round` says in which round each extent was written, if it is there.
    async fn check(
        &self,
        size: u64,
        extents: u64,
        round: impl Fn(u64) -> Option<u8>,
    ) -> Result<()> {
        let (attr, stride) = (self.reader.stat(&self.path).await?, self.flags.stride);
        ensure!(attr.size == size, "the size is {}, and should be {size}", attr.size);
        let stored = extents * self.len();
        let is_right = attr.stored == stored || attr.is_freeing && attr.stored > stored;
        ensure!(is_right, "the file is said to hold {} bytes, and holds {stored}", attr.stored);

        let (file, slots) = (self.reader.open(&self.path, Access::Read).await?, size / stride);
        let edges = (0..slots.min(12)).chain(slots.saturating_sub(12)..slots);
        for number in edges.chain((0..slots).step_by(slots.div_ceil(SAMPLES) as usize)) {
            let mut expected = round(number).map_or(Vec::new(), |round| self.bytes(number, round));
            expected.resize(stride.min(4096) as usize, 0);
            let found = file.read(number * stride, expected.len()).await?;
            ensure!(found == expected, "extent {number} reads back wrong");
        }
        let next = (10..slots).find(|number| round(*number).is_some());
        let found = file.seek_data(10 * stride).await.ok();
        ensure!(found == next.map(|number| number * stride), "SEEK_DATA gave {found:?}");
        Ok(())
    }

    /// The bystander's own keys are written back every few seconds, and reaping writes all the time.
    async fn await_quiet(&self) -> Result<()> {
        let mut before = None;
        loop {
            let status = self.dialer.status().await?;
            let shards = status.servers.iter().flat_map(|server| &server.shards);
            let written =
                shards.filter_map(|shard| shard.counters.get("pages_written")).sum::<u64>();
            if before.replace(written) == Some(written) {
                return Ok(());
            }
            sleep(QUIET).await;
        }
    }
}
