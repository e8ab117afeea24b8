//! One process's part in a run: its clients, the common clock, and what it has found so far.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fs::{Driver, FileSystem};
use crate::operator::Operator;
use crate::progress::Progress;
use crate::record::{Count, Mark, Phase, Record, Timing};
use crate::report::Report;

/// What every process of a run must agree on, beside the scenario's own flags.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub clients: u32,
    pub seed: u64,
    pub warm_up: Duration,
    pub calm: Duration,
    pub measured: Duration,
    /// How long after the end a call may still return.
    pub patience: Duration,
}

impl Settings {
    pub fn span(&self, phase: Phase) -> Range<Duration> {
        match phase {
            Phase::WarmUp => Duration::ZERO..self.warm_up,
            Phase::Calm => self.warm_up..self.warm_up + self.calm,
            Phase::Measured => self.warm_up + self.calm..self.end(),
        }
    }

    pub fn phase(&self, at: Duration) -> Phase {
        let early = [Phase::WarmUp, Phase::Calm].into_iter().find(|&p| at < self.span(p).end);
        early.unwrap_or(Phase::Measured)
    }

    pub fn end(&self) -> Duration {
        self.warm_up + self.calm + self.measured
    }

    /// The width of a point of the plot.
    pub fn slice(&self) -> Duration {
        (self.end() / 240).max(Duration::from_millis(500))
    }

    /// Moments of the measured phase, evenly spread.
    pub fn spread(&self, per_minute: f64) -> impl Iterator<Item = Duration> + use<> {
        let span = self.span(Phase::Measured);
        let count = (self.measured.as_secs_f64() * per_minute / 60.0).round() as u32;
        let at =
            move |n| span.start + Duration::from_secs_f64((n as f64 + 0.5) * 60.0 / per_minute);
        (0..count).map(at)
    }

    /// The same numbers for the same seed, purpose and index, in every process.
    pub fn random(&self, purpose: &str, index: u32) -> Pcg64Mcg {
        let purpose = xxh3_64_with_seed(purpose.as_bytes(), self.seed);
        Pcg64Mcg::seed_from_u64(xxh3_64_with_seed(&index.to_le_bytes(), purpose))
    }
}

/// A scenario. Its clients follow a timetable that each process works out for itself.
pub trait Workload: Send + Sync + 'static {
    /// Once, before the clock starts.
    fn prepare<D: Driver>(
        self: &Arc<Self>,
        driver: &D,
        operator: &Operator,
    ) -> impl Future<Output = Result<()>>;

    /// Plays one client to the end, and gives up on it at the run's deadline.
    fn play<D: Driver>(
        self: Arc<Self>,
        run: Arc<Run>,
        driver: Arc<D>,
        number: u32,
    ) -> impl Future<Output = ()> + Send;

    /// Moves and faults. Only one process conducts.
    fn conduct(&self, run: &Arc<Run>, operator: &Operator) -> impl Future<Output = ()>;

    /// Adds what can be measured only after the run, unless that is in shares.
    fn conclude(&self, _: &Operator, _: &mut Report) -> impl Future<Output = ()> {
        async {}
    }

    fn report(&self, record: &Record, report: &mut Report);
}

pub struct Run {
    pub settings: Settings,
    start: Instant,
    record: Mutex<Record>,
}

impl Run {
    pub fn new(settings: Settings, start: SystemTime) -> Arc<Run> {
        let start = match start.duration_since(SystemTime::now()) {
            Ok(ahead) => Instant::now() + ahead,
            Err(behind) => Instant::now() - behind.duration(),
        };
        Arc::new(Run { settings, start, record: Mutex::default() })
    }

    pub fn now(&self) -> Duration {
        self.start.elapsed()
    }

    pub fn instant(&self, at: Duration) -> Instant {
        self.start + at
    }

    pub async fn sleep_until(&self, at: Duration) {
        tokio::time::sleep_until(self.instant(at).into()).await;
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("a process of the benchmark panicked")
    }

    pub fn mark(&self, mark: Mark) {
        self.record().marks.push((self.now(), mark));
    }

    /// Notes that a server has been struck.
    pub fn fault(&self) {
        self.mark(Mark::Fault);
        self.record().count(Phase::Measured, Count::Faults, 1);
    }

    pub fn progress(&self) -> Progress {
        let record = self.record();
        Progress { done: record.total(Count::Done), wrong: record.wrong_answers }
    }

    /// Notes the scenario's own figure for something that was due `at`.
    pub fn waited(&self, record: &mut Record, at: Duration, wait: Duration) {
        let slice = self.settings.slice();
        record.time(self.settings.phase(at), Timing::Wait, wait);
        record.timeline.entry(slice * at.div_duration_f64(slice) as u32).or_default().add(wait);
    }

    pub fn deadline(&self) -> Duration {
        self.settings.end() + self.settings.patience
    }

    /// Runs a process on a client. A fault may cost time but never an answer, so any error is a
    /// wrong answer. One that has not ended by the deadline is unfinished.
    pub async fn supervise<F: FileSystem, T: Send + 'static>(
        &self,
        client: &F,
        process: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Option<T> {
        self.see_through(crate::fs::start(client, process)).await
    }

    /// The same for work that needs no process.
    pub async fn see_through<T>(&self, process: impl Future<Output = Result<T>>) -> Option<T> {
        let deadline = self.deadline().max(self.now() + self.settings.patience);
        match tokio::time::timeout_at(self.instant(deadline).into(), process).await {
            Ok(Ok(result)) => return Some(result),
            Ok(Err(error)) => self.record().wrong(format!("at {:.3?}: {error:#}", self.now())),
            Err(_) => self.record().count(Phase::Measured, Count::Unfinished, 1),
        }
        None
    }

    pub async fn dismiss<F: FileSystem>(&self, client: &F) {
        let leaving = client.clone();
        self.supervise(client, async move { Ok(leaving.leave().await?) }).await;
    }

    /// It may rightly report that it lost what it had not synced.
    pub async fn dismiss_ailing<F: FileSystem>(&self, client: &F) {
        let leaving = client.clone();
        self.supervise(client, async move { Ok(leaving.leave().await.is_ok()) }).await;
    }
}

/// One busy loop's own record, so that thousands of them do not queue for the run's.
pub struct Tally {
    pub run: Arc<Run>,
    pub record: Record,
    handed_in: Duration,
}

impl Tally {
    pub fn new(run: &Arc<Run>) -> Tally {
        Tally { run: run.clone(), record: Record::default(), handed_in: run.now() }
    }

    pub fn goes_on(&self) -> bool {
        self.run.now() < self.run.settings.end()
    }

    pub async fn time<T>(
        &mut self,
        timing: impl Into<Option<Timing>>,
        op: impl Future<Output = T>,
    ) -> T {
        self.time_many(timing, 1, op).await
    }

    /// For a call that does so many of the things that the scenario counts.
    pub async fn time_many<T>(
        &mut self,
        timing: impl Into<Option<Timing>>,
        done: u64,
        op: impl Future<Output = T>,
    ) -> T {
        let (timing, began) = (timing.into(), self.run.now());
        let result = op.await;
        let (now, phase) = (self.run.now(), self.run.settings.phase(began));
        self.record.count(phase, Count::Done, done);
        match timing {
            Some(Timing::Wait) => self.run.waited(&mut self.record, began, now - began),
            Some(timing) => self.record.time(phase, timing, now - began),
            None => {}
        }
        if now > self.handed_in + Duration::from_secs(1) {
            self.handed_in = now;
            self.run.record().merge(std::mem::take(&mut self.record));
        }
        result
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.run.record().merge(std::mem::take(&mut self.record));
    }
}

/// The only error that a client which was frozen may get.
pub fn lost_its_lease(error: &anyhow::Error) -> bool {
    let errno = error.downcast_ref::<std::io::Error>().and_then(Errno::from_io_error);
    // The second is how CephFS says it.
    matches!(errno, Some(Errno::IO | Errno::SHUTDOWN))
}

/// Picks that percentage of all numbers, evenly, beginning with 0.
pub fn among(percent: f64, number: u32) -> bool {
    let picked = |numbers: u32| (f64::from(numbers) * percent / 100.0).ceil();
    picked(number + 1) > picked(number)
}

/// One client in a hundred is slow or dead.
pub fn ails(number: u32) -> bool {
    number % 100 == 49
}

/// Lets a client run for a fifth of the time, until the run ends.
pub async fn slow_down<F: FileSystem>(run: &Run, client: &F) {
    while run.now() < run.settings.end() {
        client.freeze(Duration::from_millis(400)).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}
