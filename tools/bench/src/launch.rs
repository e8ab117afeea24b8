//! From a command line to a report: choose the driver, prepare, play, and add up.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use baton_client::RealHost;
use futures::future::{OptionFuture, join_all};
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::args::{Common, Scenario};
use crate::crowd::Crowd;
use crate::fanout::Fanout;
use crate::fs::library::Library;
use crate::fs::mounts::Mounts;
use crate::fs::{self, Driver, FileSystem};
use crate::meter::Meter;
use crate::night::Night;
use crate::night::faults::Faults;
use crate::operator::Operator;
use crate::rate::Rate;
use crate::record::{Count, Histogram, Phase, Record, Timing};
use crate::report::Report;
use crate::run::{Run, Settings, Workload};
use crate::syncing::Syncing;
use crate::user::User;
use crate::workers::{Assignment, Workers};
use crate::{plot, progress};

/// Time for every process to make its clients before the clock starts.
const HEAD_START: Duration = Duration::from_millis(200);

/// Evaluates `$body` with `$workload` bound to the scenario's own type.
macro_rules! with_workload {
    ($scenario:expr, $settings:expr, |$workload:ident| $body:expr) => {
        match $scenario.clone() {
            Scenario::Night(flags) => {
                with_workload!($workload = Night::new(flags, $settings), $body)
            }
            Scenario::Faults(flags) => {
                with_workload!($workload = Faults::new(flags, $settings), $body)
            }
            Scenario::Rate(flags) => with_workload!($workload = Rate::new(flags, $settings), $body),
            Scenario::Crowd(flags) => {
                with_workload!($workload = Crowd::new(flags, $settings), $body)
            }
            Scenario::Fanout(flags) => {
                with_workload!($workload = Fanout::new(flags, $settings), $body)
            }
            Scenario::FlushMove(flags) => {
                with_workload!($workload = Syncing::flush_move(flags, $settings), $body)
            }
            Scenario::Storm(flags) => {
                with_workload!($workload = Syncing::storm(flags, $settings), $body)
            }
            Scenario::Failover(flags) => {
                with_workload!($workload = Syncing::failover(flags, $settings), $body)
            }
        }
    };
    ($workload:ident = $made:expr, $body:expr) => {{
        let $workload = Arc::new($made);
        $body
    }};
}

pub struct Launch {
    scenario: Scenario,
    common: Common,
    settings: Settings,
    directory: String,
    /// Set in a process that another one started to play some of its clients.
    assignment: Option<Assignment>,
    operator: Operator,
}

impl Launch {
    pub fn new(scenario: Scenario, common: Common, cluster: Option<Cluster>) -> Result<Launch> {
        let assignment = Assignment::of_this_process()?;
        let assigned = assignment.as_ref().map(|assignment| assignment.directory.clone());
        let directory = assigned.or(common.name.clone()).unwrap_or_else(|| {
            let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
            format!("bench-{}-{now}", scenario.name())
        });
        let operator = Operator::new(cluster, common.peer.clone(), directory.clone());
        let settings = common.settings(&scenario);
        Ok(Launch { scenario, common, settings, directory, assignment, operator })
    }

    /// There is no report from a process that only prepares, or that plays only a part.
    pub async fn run(&self) -> Result<Option<Report>> {
        if !self.common.mounts.is_empty() {
            return self.run_with(self.mounts()).await;
        }
        let dialer = self.operator.dialer().ok();
        let dialer =
            dialer.context("name a cluster with --cluster, or any file system with --mounts")?;
        let store = match dialer.cluster().clients_open_the_store() {
            true => Some(baton_store::Counted::new(RealHost::open_store(dialer).await?)),
            false => None,
        };
        let library = Library {
            dialer: dialer.clone(),
            store,
            cache_bytes: self.common.client_cache_mib << 20,
            dials_early: self.common.dial_early,
            directory: self.directory.as_str().into(),
        };
        self.run_with(library).await
    }

    pub fn mounts(&self) -> Mounts {
        Mounts {
            points: self.common.mounts.clone(),
            freezable: self.common.ailing_mounts.clone(),
            directory: self.directory.clone(),
            user: User::for_load(self.common.user),
        }
    }

    pub async fn run_with<D: Driver>(&self, driver: D) -> Result<Option<Report>> {
        let driver = Arc::new(driver);
        let everyone = 0..self.settings.clients;
        let clients = self.common.share.map_or(everyone.clone(), |share| share.cut(&everyone));
        let record = with_workload!(self.scenario, self.settings, |workload| {
            if let Some(assignment) = &self.assignment {
                return self.work(&workload, &driver, assignment).await.map(|()| None);
            }
            if !self.common.prepared {
                let owner = driver.for_preparation();
                let owner = owner.as_ref().unwrap_or(&driver);
                self.make_directory(owner).await?;
                workload.prepare(owner, &self.operator).await?;
            }
            if self.common.prepare {
                return Ok(None);
            }
            self.check_access(&*driver).await?;
            self.lead(&workload, &driver, &clients).await?
        });
        let outcome = self.outcome(clients, record);
        if let Some(path) = &self.common.result {
            outcome.save(path)?;
        }
        if self.common.share.is_some() {
            return Ok(None);
        }
        let mut report = outcome.report(Duration::ZERO);
        with_workload!(self.scenario, self.settings, |workload| {
            workload.conclude(&self.operator, &mut report).await;
        });
        Ok(Some(report))
    }

    async fn make_directory<D: Driver>(&self, driver: &D) -> Result<()> {
        let client = driver.client(self.settings.clients, None);
        let made = fs::start(&client.clone(), async move {
            client.mkdir("").await?;
            client.leave().await
        });
        made.await.with_context(|| {
            format!("cannot make {}; check the mounts, or give another --name", self.directory)
        })
    }

    async fn check_access<D: Driver>(&self, driver: &D) -> Result<()> {
        let client = driver.client(self.settings.clients, None);
        let found = fs::start(&client.clone(), async move {
            client.list("").await?;
            client.leave().await
        });
        found.await.with_context(|| {
            let (directory, user) = (&self.directory, self.common.user);
            format!("cannot reach {directory}; user {user} must be able to enter the mounts")
        })
    }

    /// Plays this machine's clients, here or in workers.
    async fn lead<W: Workload, D: Driver>(
        &self,
        workload: &Arc<W>,
        driver: &Arc<D>,
        clients: &Range<u32>,
    ) -> Result<Record> {
        let processes = self.processes(clients.len() as u32);
        let mut workers = Workers::start(processes, clients, &self.directory).await?;
        let conducts = self.common.share.is_none_or(|share| share.index == 0);
        let terms = async || if conducts { self.operator.terms().await.ok() } else { None };
        let terms_before = terms().await;
        let start = match self.common.start_at {
            Some(seconds) => UNIX_EPOCH + Duration::from_secs(seconds.into()),
            None => SystemTime::now() + HEAD_START,
        };
        ensure!(start > SystemTime::now(), "the start has passed; give a later --start-at");
        workers.go(start).await?;

        let run = Run::new(self.settings, start);
        let mut meter = Meter::new(conducts.then_some(&self.operator), driver.store());
        let is_keyless =
            self.operator.dialer().is_ok_and(|it| !it.cluster().clients_open_the_store());
        if !self.common.mounts.is_empty() && !is_keyless {
            run.record().count(Phase::Measured, Count::UncountedStoreUsers, 1);
        }
        meter.watch(Count::ServerCpuMicros, &self.common.server_pids);
        meter.watch(Count::StoreCpuMicros, &self.common.store_pids);
        meter.watch(Count::ClientCpuMicros, &self.common.client_pids);
        meter.watch_mounts(&self.common.mounts);
        let alone = processes == 1;
        if alone && self.common.mounts.is_empty() {
            meter.watch(Count::ClientCpuMicros, &[std::process::id()]);
        }
        let players = async {
            OptionFuture::from(alone.then(|| play(workload, driver, &run, clients))).await;
            workers.finish().await
        };
        let conductor =
            OptionFuture::from(conducts.then(|| workload.conduct(&run, &self.operator)));
        let (shares, _) = tokio::select! {
            both = async { tokio::join!(meter.during(&run, players), conductor) } => both,
            () = progress::follow(&run, || workers.progress() + run.progress()) => unreachable!(),
        };
        if let Some((before, after)) = terms_before.zip(terms().await) {
            run.record().count(Phase::Measured, Count::AllTakeovers, after - before);
        }
        self.operator.revive().await?;
        let mut record = std::mem::take(&mut *run.record());
        shares?.into_iter().for_each(|share| record.merge(share.record));
        Ok(record)
    }

    async fn work<W: Workload, D: Driver>(
        &self,
        workload: &Arc<W>,
        driver: &Arc<D>,
        assignment: &Assignment,
    ) -> Result<()> {
        let run = Run::new(self.settings, assignment.await_start()?);
        let mut meter = Meter::new(None, driver.store());
        if self.common.mounts.is_empty() {
            meter.watch(Count::ClientCpuMicros, &[std::process::id()]);
        }
        tokio::select! {
            () = meter.during(&run, play(workload, driver, &run, &assignment.clients)) => {}
            () = assignment.tell_progress(&run) => bail!("the process that started this one has gone"),
        }
        let record = std::mem::take(&mut *run.record());
        self.outcome(assignment.clients.clone(), record).save(&assignment.result)
    }

    /// Every library client may link to every server and gateway, and keeps a few connections for news.
    /// A process has only so many open files.
    fn processes(&self, clients: u32) -> u32 {
        let files = baton_net::raise_open_file_limit().min(20_000) as u32;
        let gateways = self.operator.dialer().map_or(0, |dialer| dialer.cluster().gateways.len());
        let each =
            (files * 4 / 5 / ((self.operator.servers() + gateways) as u32 + 6)).clamp(1, 1000);
        let needed = if self.common.mounts.is_empty() { clients.div_ceil(each) } else { 1 };
        self.common.processes.unwrap_or(needed).min(clients).max(1)
    }

    fn outcome(&self, clients: Range<u32>, record: Record) -> Outcome {
        let (scenario, directory) = (self.scenario.clone(), self.directory.clone());
        let mut mounted = Mounted::default();
        if !self.common.mounts.is_empty() {
            mounted.mounts = self.common.mounts.len().min(clients.len());
            mounted.waits = record.timed(Phase::Measured, Timing::Wait);
        }
        Outcome { scenario, settings: self.settings, directory, clients, record, mounted }
    }
}

async fn play<W: Workload, D: Driver>(
    workload: &Arc<W>,
    driver: &Arc<D>,
    run: &Arc<Run>,
    clients: &Range<u32>,
) {
    let play = |number| tokio::spawn(workload.clone().play(run.clone(), driver.clone(), number));
    for played in join_all(clients.clone().map(play)).await {
        played.expect("a client of the benchmark panicked");
    }
}

/// What some of a run's clients found. This is the format of a result file.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    scenario: Scenario,
    settings: Settings,
    directory: String,
    clients: Range<u32>,
    record: Record,
    mounted: Mounted,
}

/// The part of an outcome that went through real mounts.
#[derive(Default, Serialize, Deserialize)]
struct Mounted {
    mounts: usize,
    waits: Histogram,
}

impl Outcome {
    fn save(&self, path: &Path) -> Result<()> {
        let saved = std::fs::write(path, postcard::to_stdvec(self)?);
        saved.with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> Result<Outcome> {
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let loaded = postcard::from_bytes(&bytes);
        loaded.with_context(|| format!("{} is no result of this release", path.display()))
    }

    /// Refuses a run with a part missing, since the part might be the one that went badly.
    pub fn join(mut shares: Vec<Outcome>) -> Result<Outcome> {
        shares.sort_by_key(|share| (share.clients.start, share.clients.end));
        let mut shares = shares.into_iter();
        let mut whole = shares.next().context("name at least one result")?;
        let incomplete = "give the result of every share of the run, once each";
        for share in shares {
            ensure!(
                (&share.scenario, share.settings, &share.directory)
                    == (&whole.scenario, whole.settings, &whole.directory),
                "these results are of different runs; give every share the same flags"
            );
            ensure!(share.clients.start == whole.clients.end, incomplete);
            whole.clients.end = share.clients.end;
            whole.record.merge(share.record);
            whole.mounted.mounts += share.mounted.mounts;
            whole.mounted.waits.merge(&share.mounted.waits);
        }
        ensure!(whole.clients == (0..whole.settings.clients), incomplete);
        Ok(whole)
    }

    pub fn report(mut self, clock_error: Duration) -> Report {
        let stale: Vec<_> = self.record.ledger.stale_reads(clock_error).collect();
        stale.into_iter().for_each(|read| self.record.wrong(read));
        let mut report = Report::new(self.scenario.name(), self.settings.clients, &self.record);
        report.add("seconds", self.settings.measured.as_secs());
        report.add("seed", self.settings.seed);
        report.add("directory", format!("/{}", self.directory));
        let Mounted { mounts, waits } = &self.mounted;
        if (1..self.record.timed(Phase::Measured, Timing::Wait).count()).contains(&waits.count()) {
            report.add("mounts", *mounts);
            report.add("mount_waits", waits.count());
            report.number("mount_wait_p50_ms", waits.ms(0.5));
            report.number("mount_wait_p99_ms", waits.ms(0.99));
        }
        with_workload!(self.scenario, self.settings, |workload| {
            workload.report(&self.record, &mut report);
        });
        report.plot = Some(plot::draw(self.scenario.name(), &self.settings, &self.record));
        report.tasks = self.record.tasks;
        report
    }
}
