//! Three scenarios with one load: half of the clients append and sync, and the other half watch.
//!
//! - `flush-move`: all are in one subtree, which keeps moving.
//! - `storm`: the writers also rename, in 48 subtrees under 12 more, and all of those move.
//! - `failover`: the subtree's server is killed. One pair in ten stands by on another server.
//!
//! The first two begin with a calm phase, to compare with.

mod pair;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::join_all;
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::fs::{Ailment, Driver, FileSystem};
use crate::operator::Operator;
use crate::populate::populate;
use crate::record::{Count, Mark, Phase, Record, Timing};
use crate::report::Report;
use crate::run::{Run, Settings, Tally, Workload, among, lost_its_lease};
use pair::{Habit, Pair};

const OUTER: u32 = 12;
const INNER: u32 = 4;
const COLD_FILES_PER_DIRECTORY: usize = 1000;
/// Long enough for the others to take its shard over.
const DOWN_FOR: Duration = Duration::from_secs(3);
const FAULT_EVERY: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
enum Fault {
    KillExporter,
    KillImporter,
    StallImporter,
}

#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Flags {
    /// [default: 30 for flush-move, 60 for storm]
    #[arg(long, value_name = "N")]
    moves_per_minute: Option<u32>,
    /// The share of clients that are stopped when the moves begin, until the end
    #[arg(long, value_name = "P", default_value_t = 0.0, value_parser = crate::args::percent)]
    frozen_percent: f64,
    /// Lose every notice of a move: silently for writers, and with their link for watchers
    #[arg(long)]
    drop_notices: bool,
    /// Every 8 s, do this at a random point of a move, and undo it 3 s later
    #[arg(long, value_enum)]
    fault: Option<Fault>,
    /// Files in the moving subtree that nobody uses
    #[arg(long, value_name = "N", default_value_t = 0)]
    cold_files: usize,
    /// A writer's pause after each sync
    #[arg(long, value_name = "MS", default_value_t = 0)]
    rest_ms: u64,
}

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct FailoverFlags {
    /// Kill nothing: the fault will come from outside
    #[arg(long)]
    by_hand: bool,
    /// A writer's pause after each sync
    #[arg(long, value_name = "MS", default_value_t = 0)]
    rest_ms: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    FlushMove,
    Storm,
    Failover { by_hand: bool },
}

pub struct Syncing {
    kind: Kind,
    flags: Flags,
    settings: Settings,
}

fn outer(number: u32) -> String {
    format!("t{}", number % OUTER)
}

fn inner(number: u32) -> String {
    format!("{}/u{}", outer(number), number / OUTER % INNER)
}

impl Syncing {
    pub fn flush_move(flags: Flags, settings: Settings) -> Syncing {
        Syncing { kind: Kind::FlushMove, flags, settings }
    }

    pub fn storm(flags: Flags, settings: Settings) -> Syncing {
        Syncing { kind: Kind::Storm, flags, settings }
    }

    pub fn failover(
        FailoverFlags { by_hand, rest_ms }: FailoverFlags,
        settings: Settings,
    ) -> Syncing {
        let flags = Flags { rest_ms, ..Flags::default() };
        Syncing { kind: Kind::Failover { by_hand }, flags, settings }
    }

    fn stands_by(&self, pair: u32) -> bool {
        matches!(self.kind, Kind::Failover { .. }) && pair % 10 == 1
    }

    fn home(&self, pair: u32) -> String {
        let subtree = match self.kind {
            Kind::Storm => inner(pair),
            _ => outer(self.stands_by(pair).into()),
        };
        format!("{subtree}/c{pair}")
    }

    fn subtrees(&self) -> Vec<String> {
        match self.kind {
            Kind::Storm => (0..OUTER).map(outer).chain((0..OUTER * INNER).map(inner)).collect(),
            _ => vec![outer(0), outer(1)],
        }
    }

    fn moments(&self) -> impl Iterator<Item = Duration> + use<> {
        let usual = if self.kind == Kind::Storm { 60 } else { 30 };
        self.settings.spread(self.flags.moves_per_minute.unwrap_or(usual).into())
    }

    /// In each round of four: a subtree, one nested in it, and two that trade servers.
    async fn blow(&self, run: &Run, operator: &Operator) {
        let moments: Vec<_> = self.moments().collect();
        let rounds = moments.chunks(4).zip(0..).map(async |(moments, round)| {
            let nested = moments.iter().copied().zip([outer(round), inner(round)]);
            let opposing = async {
                if let Some(&at) = moments.get(2) {
                    run.sleep_until(at).await;
                    operator.trade(run, [inner(round + 17), inner(round + 30)]).await;
                }
            };
            tokio::join!(operator.move_on_time(run, nested), opposing);
        });
        join_all(rounds).await;
    }

    /// One more move, with the fault struck somewhere in the time that a move takes.
    async fn sabotage(&self, run: &Run, operator: &Operator, fault: Fault) -> Result<()> {
        let (span, mut random) =
            (self.settings.span(Phase::Measured), self.settings.random("fault", 0));
        let mut at = span.start + (self.settings.measured / 4).min(FAULT_EVERY / 4);
        while at.max(run.now()) < span.end {
            run.sleep_until(at).await;
            let from = operator.place_of(&outer(0)).await?;
            let to = operator.away_from(from);
            let pid = operator.pid_of(if fault == Fault::KillExporter { from } else { to }).await?;
            let usual =
                run.record().timed(Phase::Measured, Timing::Move).ms(0.5).clamp(10.0, 1000.0);
            let delay = Duration::from_secs_f64(random.random_range(0.0..usual) / 1e3);
            let strike = async {
                tokio::time::sleep(delay).await;
                if fault == Fault::StallImporter {
                    return operator.stall(run, pid, DOWN_FOR).await;
                }
                operator.kill(run, pid)?;
                tokio::time::sleep(DOWN_FOR).await;
                operator.revive().await
            };
            let subtree = outer(0);
            tokio::join!(strike, operator.timed_move(run, &subtree, to)).0?;
            at += FAULT_EVERY;
        }
        Ok(())
    }

    async fn kill(&self, run: &Run, operator: &Operator) -> Result<()> {
        run.sleep_until(self.settings.warm_up + self.settings.measured / 4).await;
        operator.kill(run, operator.pid_of(operator.place_of(&outer(0)).await?).await?)
    }
}

impl Workload for Syncing {
    async fn prepare<D: Driver>(self: &Arc<Self>, driver: &D, operator: &Operator) -> Result<()> {
        if self.flags.fault.is_some() || self.kind == (Kind::Failover { by_hand: false }) {
            operator.pid_of(0).await?;
            ensure!(operator.servers() > 1, "a fault needs a second server to take over");
        }
        let (this, pairs) = (self.clone(), self.settings.clients.div_ceil(2));
        let cold = |file: usize| format!("t0/cold{}", file / COLD_FILES_PER_DIRECTORY);
        let mut directories = self.subtrees();
        directories.extend((0..pairs).map(|pair| self.home(pair)));
        directories.extend((0..self.flags.cold_files).step_by(COLD_FILES_PER_DIRECTORY).map(cold));
        let files = pairs as usize + self.flags.cold_files;
        let file = move |number: usize| match number.checked_sub(pairs as usize) {
            None => (this.home(number as u32) + "/data", Bytes::new()),
            Some(number) => (format!("{}/f{number}", cold(number)), Bytes::new()),
        };
        populate(driver, self.settings.clients, directories, files, file).await?;
        operator.spread(self.subtrees().into_iter()).await
    }

    /// An even client plays its whole pair.
    async fn play<D: Driver>(self: Arc<Self>, run: Arc<Run>, driver: Arc<D>, number: u32) {
        if !number.is_multiple_of(2) {
            return;
        }
        // Frozen clients are writers and watchers by turns.
        let chosen = among(self.flags.frozen_percent * 2.0, number / 2);
        let turn = (f64::from(number) * self.flags.frozen_percent / 100.0).round() as u32 % 2;
        let frozen = [0, 1]
            .map(|side| chosen && turn == side && driver.can_ail(number + side, Ailment::Freezes));
        let [writer, watcher] = [Ailment::MissesMoves, Ailment::BreaksOnMoves].map(|dropping| {
            let side = usize::from(dropping == Ailment::BreaksOnMoves);
            let ailment = frozen[side].then_some(Ailment::Freezes);
            driver.client(
                number + side as u32,
                ailment.or(self.flags.drop_notices.then_some(dropping)),
            )
        });
        let pair = Arc::new(Pair::new(self.settings.seed, self.home(number / 2)));
        let timing = if self.stands_by(number / 2) { Timing::Bystander } else { Timing::Wait };
        let habit = Habit {
            renames: self.kind == Kind::Storm,
            rest: Duration::from_millis(self.flags.rest_ms),
            timing: (!frozen[0]).then_some(timing),
        };

        let stagger = self.settings.warm_up.min(Duration::from_secs(1));
        run.sleep_until(stagger * number / self.settings.clients).await;
        let (own, fs, tally) = (pair.clone(), writer.clone(), Tally::new(&run));
        let writing = run.supervise(&writer, async move {
            match own.write(tally, fs, habit).await {
                Err(error) if frozen[0] && lost_its_lease(&error) => Ok(()),
                result => result,
            }
        });
        let (own, fs, shared) = (pair.clone(), watcher.clone(), run.clone());
        let watching = run.supervise(&watcher, async move { own.watch(&shared, fs).await });
        let freezing = async {
            for (client, _) in [&writer, &watcher].into_iter().zip(frozen).filter(|(_, is)| *is) {
                run.sleep_until(self.settings.span(Phase::Measured).start).await;
                run.record().count(Phase::Measured, Count::Ailing, 1);
                run.mark(Mark::Fault);
                client.freeze(self.settings.measured).await;
            }
        };
        let (finished, ..) = tokio::join!(writing, watching, freezing);
        if frozen[0] {
            run.dismiss_ailing(&writer).await
        } else {
            run.dismiss(&writer).await
        }
        run.dismiss(&watcher).await;

        let auditor = driver.client(number + 1, None);
        let (fs, cut_off) = (auditor.clone(), frozen[0] || finished.is_none());
        run.supervise(&auditor, async move { pair.audit(fs, cut_off).await }).await;
        run.dismiss(&auditor).await;
    }

    async fn conduct(&self, run: &Arc<Run>, operator: &Operator) {
        let moves = async {
            match self.kind {
                Kind::FlushMove => {
                    operator.move_on_time(run, self.moments().map(|at| (at, outer(0)))).await
                }
                Kind::Storm => self.blow(run, operator).await,
                Kind::Failover { .. } => {}
            }
        };
        let faults = async {
            match (self.kind, self.flags.fault) {
                (Kind::Failover { by_hand: false }, _) => self.kill(run, operator).await,
                (_, Some(fault)) => self.sabotage(run, operator, fault).await,
                _ => Ok(()),
            }
        };
        if let Err(error) = tokio::join!(moves, faults).1 {
            complain!("a fault could not be caused: {error:#}");
            run.record().count(Phase::Measured, Count::Unfinished, 1);
        }
    }

    fn report(&self, record: &Record, report: &mut Report) {
        let op = if self.kind == Kind::Storm { "op" } else { "fsync" };
        report.add("ailing_clients", record.total(Count::Ailing));
        report.add("faults", record.total(Count::Faults));
        if let Kind::Failover { .. } = self.kind {
            let bystanders = record.timed(Phase::Measured, Timing::Bystander);
            report.number("bystander_fsync_p99_ms", bystanders.ms(0.99));
            report.number("bystander_fsync_max_ms", bystanders.max_ms());
        } else {
            report.moves(record);
        }
        for (prefix, phase) in [("calm_", Phase::Calm), ("", Phase::Measured)] {
            let (span, wait) = (self.settings.span(phase), record.timed(phase, Timing::Wait));
            if span.is_empty() {
                continue;
            }
            let counted = |count| record.counted(phase, count).map_or(f64::NAN, |n| n as f64);
            let ops = counted(Count::Done);
            for (name, figure) in [
                ("subtrees".into(), counted(Count::Subtrees)),
                ("server_memory_mb".into(), counted(Count::ServerResidentBytes) / 1e6),
                ("ops_per_s".into(), ops / (span.end - span.start).as_secs_f64()),
                ("messages_per_op".into(), counted(Count::ServerMessages) / ops),
                (format!("{op}_p50_ms"), wait.ms(0.5)),
                (format!("{op}_p99_ms"), wait.ms(0.99)),
                (format!("{op}_max_ms"), wait.max_ms()),
            ] {
                report.number(&format!("{prefix}{name}"), figure);
            }
        }
    }
}
