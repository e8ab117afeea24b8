//! One client overwrites a file that all the others have open and cached.
//!
//! Client 0 writes. Client 1 is a bystander, who keeps syncing another file in the same directory.
//! The rest read five times a second, and no read may be stale.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::content::Content;
use crate::fs::{Ailment, Driver, FileSystem, Open};
use crate::operator::Operator;
use crate::populate::populate;
use crate::record::{Count, Phase, Record, Subject, Timing};
use crate::report::Report;
use crate::run::{Run, Settings, Workload, among, slow_down};

const DIRECTORY: &str = "published";
const HOT: &str = "published/hot";
const SIZE: u64 = 4096;
const WRITE_EVERY: Duration = Duration::from_secs(4);
const READ_EVERY: Duration = Duration::from_millis(200);
/// A reader freezes just before the write, with as much of its lease left as it can have.
const FREEZE_AHEAD: Duration = Duration::from_millis(20);
const FREEZE_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
enum Trouble {
    /// Stopped from just before each write until 3 s after it
    Frozen,
    /// Running for a fifth of the time
    Slow,
    /// Renewing its lease, and never answering a revocation
    Deaf,
}

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Flags {
    /// The share of readers that are in trouble
    #[arg(long, value_name = "P", default_value_t = 0.0, value_parser = crate::args::percent)]
    frozen_percent: f64,
    /// What the trouble is
    #[arg(long, value_enum, default_value_t = Trouble::Frozen)]
    trouble: Trouble,
    /// Move the file to another server during each revocation
    #[arg(long)]
    moving: bool,
}

pub struct Fanout {
    flags: Flags,
    settings: Settings,
    content: Content,
}

impl Fanout {
    pub fn new(flags: Flags, settings: Settings) -> Fanout {
        Fanout { flags, settings, content: Content::of(settings.seed, HOT) }
    }

    /// When each version from 1 up is written.
    fn writes(&self) -> impl Iterator<Item = Duration> + use<> {
        let span = self.settings.span(Phase::Measured);
        let at = move |n| span.start + READ_EVERY + WRITE_EVERY * n;
        (0..).map(at).take_while(move |&at| at < span.end)
    }

    async fn write<F: FileSystem>(self: Arc<Self>, run: Arc<Run>, fs: F) -> Result<()> {
        for (at, version) in self.writes().zip(1..) {
            fs.sleep_until(run.instant(at)).await;
            let began = run.now();
            let file = fs.open(HOT, Open::Write).await?;
            fs.write(&file, 0, self.content.version(version, SIZE)).await?;
            fs.fsync(&file).await?;
            let returned = run.now();
            fs.close(file).await?;
            let mut record = run.record();
            record.ledger.wrote(Subject::Overwritten(0), version, returned);
            record.count(Phase::Measured, Count::Done, 1);
            run.waited(&mut record, at, returned - began);
        }
        Ok(())
    }

    async fn stand_by<F: FileSystem>(self: Arc<Self>, run: Arc<Run>, fs: F) -> Result<()> {
        let file = fs.open("published/other", Open::Write).await?;
        while run.now() < self.settings.end() {
            let began = run.now();
            fs.write(&file, 0, self.content.bytes(0, SIZE)).await?;
            fs.fsync(&file).await?;
            run.record().time(self.settings.phase(began), Timing::Bystander, run.now() - began);
            fs.sleep_until(Instant::now() + Duration::from_millis(20)).await;
        }
        Ok(fs.close(file).await?)
    }

    async fn read<F: FileSystem>(self: Arc<Self>, run: Arc<Run>, fs: F, number: u32) -> Result<()> {
        fs.sleep_until(run.instant(READ_EVERY * number / self.settings.clients)).await;
        let (file, mut record) = (fs.open(HOT, Open::Read).await?, Record::default());
        loop {
            let began = run.now();
            let data = fs.read(&file, 0, SIZE).await?;
            let newest = self.writes().take_while(|&at| at < run.now() + WRITE_EVERY).count();
            let version = self.content.oldest_version(newest as u32, SIZE, &data)?;
            record.ledger.saw(Subject::Overwritten(0), version, began);
            record.count(self.settings.phase(began), Count::Calls, 1);
            if began > self.settings.end() {
                break;
            }
            fs.sleep_until(run.instant(began + READ_EVERY)).await;
        }
        run.record().merge(record);
        Ok(fs.close(file).await?)
    }

    async fn trouble<F: FileSystem>(&self, run: &Run, fs: &F) {
        run.record().count(Phase::Measured, Count::Ailing, 1);
        match self.flags.trouble {
            Trouble::Deaf => {}
            Trouble::Slow => slow_down(run, fs).await,
            Trouble::Frozen => {
                for at in self.writes() {
                    run.sleep_until(at - FREEZE_AHEAD).await;
                    fs.freeze(FREEZE_FOR).await;
                }
            }
        }
    }
}

impl Workload for Fanout {
    async fn prepare<D: Driver>(self: &Arc<Self>, driver: &D, operator: &Operator) -> Result<()> {
        let first = self.content.version(0, SIZE);
        let file = move |n: usize| ([HOT, "published/other"][n].to_owned(), first.clone());
        populate(driver, self.settings.clients, vec![DIRECTORY.into()], 2, file).await?;
        operator.spread([DIRECTORY.into()].into_iter()).await
    }

    async fn play<D: Driver>(self: Arc<Self>, run: Arc<Run>, driver: Arc<D>, number: u32) {
        let ailment = match self.flags.trouble {
            Trouble::Deaf => Ailment::IgnoresRevocations,
            Trouble::Frozen | Trouble::Slow => Ailment::Freezes,
        };
        let ails = number >= 2
            && among(self.flags.frozen_percent, number - 2)
            && driver.can_ail(number, ailment);
        let fs = driver.client(number, ails.then_some(ailment));
        let (this, shared, client) = (self.clone(), run.clone(), fs.clone());
        let part = run.supervise(&fs, async move {
            match number {
                0 => this.write(shared, client).await,
                1 => this.stand_by(shared, client).await,
                _ => this.read(shared, client, number).await,
            }
        });
        let trouble = futures::future::OptionFuture::from(ails.then(|| self.trouble(&run, &fs)));
        tokio::join!(part, trouble);
        run.dismiss(&fs).await;
    }

    async fn conduct(&self, run: &Arc<Run>, operator: &Operator) {
        let writes = self.writes().filter(|_| self.flags.moving);
        operator.move_on_time(run, writes.map(|at| (at + FREEZE_AHEAD, DIRECTORY.into()))).await;
    }

    fn report(&self, record: &Record, report: &mut Report) {
        let wait = record.timed(Phase::Measured, Timing::Wait);
        let reloads = wait.count() as f64 * f64::from(self.settings.clients - 2);
        report.add("ailing_clients", record.total(Count::Ailing));
        report.add("writes", wait.count());
        report.add("reads", record.total(Count::Calls));
        report.moves(record);
        report.number(
            "requests_per_reader_and_write",
            record.measured(Count::ServerRequests) / reloads,
        );
        report.number(
            "bystander_wait_max_ms",
            record.timed(Phase::Measured, Timing::Bystander).max_ms(),
        );
        report.number("writer_wait_p50_ms", wait.ms(0.5));
        report.number("writer_wait_max_ms", wait.max_ms());
    }
}
