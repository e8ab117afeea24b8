//! A render night in which something dies or freezes early in each launch wave.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use super::studio::shot_path;
use super::{Night, Part};
use crate::fs::Driver;
use crate::operator::{Operator, output_of};
use crate::record::{Count, Phase, Record};
use crate::report::Report;
use crate::run::{Run, Settings, Workload};

#[derive(Clone, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct Flags {
    /// Each strike has a wave of its own and --seconds to itself, and lasts two thirds of those
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',', required = true)]
    fault: Vec<Fault>,
    /// How often each fault strikes
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=100))]
    times: u32,
    /// Of a cluster that scripts/ceph-local has made, whose daemons are to be struck
    #[arg(long, env = "CEPH_CONF", value_name = "FILE")]
    ceph_conf: Option<PathBuf>,
    #[command(flatten)]
    night: super::Flags,
}

impl Flags {
    pub fn strikes(&self) -> u32 {
        self.fault.len() as u32 * self.times
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
enum Fault {
    /// A wave to compare with
    None,
    /// That of the wave's shot, or with `--only software` that of the software
    KillServer,
    FreezeServer,
    KillGateway,
    FreezeGateway,
    /// One of Ceph's daemons
    KillStore,
    FreezeStore,
}

pub struct Faults {
    flags: Flags,
    night: Arc<Night>,
    period: Duration,
}

impl Faults {
    pub fn new(flags: Flags, settings: Settings) -> Faults {
        let period = settings.measured / flags.strikes();
        let night = Arc::new(Night::with_waves_every(period, flags.night.clone(), settings));
        Faults { flags, night, period }
    }

    /// Each with its number, and the start of its wave.
    fn strikes(&self) -> impl Iterator<Item = (u32, Fault, Duration)> {
        let first = self.night.settings.warm_up + self.period / 3;
        let faults = (0..self.flags.strikes()).zip(self.flags.fault.iter().cycle());
        faults.map(move |(number, fault)| (number, *fault, first + self.period * number))
    }

    /// Gateways and daemons take turns.
    async fn victim(
        &self,
        operator: &Operator,
        (number, fault, wave): (u32, Fault, Duration),
    ) -> Result<Option<Pid>> {
        Ok(Some(match fault {
            Fault::None => return Ok(None),
            Fault::KillServer | Fault::FreezeServer => {
                let path = match self.night.flags.only {
                    Some(Part::Software) => "software".into(),
                    _ => shot_path(self.night.plan.busiest_shot(wave + self.period / 12)),
                };
                operator.pid_of(operator.place_of(&path).await?).await?
            }
            Fault::KillGateway | Fault::FreezeGateway => {
                let mut gateways = operator.dialer()?.status().await?.gateways;
                gateways.retain(|it| it.up && it.address.starts_with("127."));
                let gateway = gateways.iter().cycle().nth(number as usize);
                let pid = gateway.and_then(|it| Pid::from_raw(it.pid as i32));
                pid.context(
                    "no gateway runs on this machine; start one with `baton up --gateways`",
                )?
            }
            Fault::KillStore | Fault::FreezeStore => {
                let (conf, daemon) = self.daemon(number)?;
                let pid = std::fs::read_to_string(pid_file(conf, daemon))?.trim().parse()?;
                let name = std::fs::read_to_string(format!("/proc/{pid}/comm")).unwrap_or_default();
                let pid = Pid::from_raw(pid).filter(|_| name.trim() == "ceph-osd");
                pid.with_context(|| format!("osd.{daemon} is not running; start it first"))?
            }
        }))
    }

    fn daemon(&self, strike: u32) -> Result<(&Path, u32)> {
        let conf = self.flags.ceph_conf.as_deref().context("give the store's --ceph-conf")?;
        let daemons = (0..).take_while(|it| pid_file(conf, *it).exists()).count() as u32;
        ensure!(daemons > 0, "{} is not of a cluster from scripts/ceph-local", conf.display());
        let kinds = self.flags.fault.len() as u32;
        Ok((conf, (strike / kinds + strike % kinds * self.flags.times) % daemons))
    }

    async fn strike(
        &self,
        run: &Run,
        operator: &Operator,
        strike: (u32, Fault, Duration),
    ) -> Result<()> {
        let ((number, fault, wave), lasts) = (strike, self.period * 2 / 3);
        run.sleep_until(wave + self.period / 30).await;
        let before = operator.terms().await?;
        match (fault, self.victim(operator, strike).await?) {
            (Fault::KillServer | Fault::KillGateway, Some(pid)) => operator.kill(run, pid)?,
            (Fault::KillStore, Some(pid)) => {
                kill_process(pid, Signal::KILL).map(|()| run.fault())?
            }
            (_, Some(pid)) => operator.stall(run, pid, lasts).await?,
            (_, None) => {}
        }
        run.sleep_until(wave + lasts).await;
        let takeovers = operator.terms().await? - before;
        run.record().count(Phase::Measured, Count::Takeovers { strike: number }, takeovers);
        if fault == Fault::KillStore {
            let (conf, daemon) = self.daemon(number)?;
            output_of(Command::new("ceph-osd").args(["-i", &daemon.to_string(), "-c"]).arg(conf))
                .await?;
        }
        operator.revive().await
    }
}

fn pid_file(conf: &Path, daemon: u32) -> PathBuf {
    conf.with_file_name(format!("run/osd.{daemon}.pid"))
}

impl Workload for Faults {
    async fn prepare<D: Driver>(self: &Arc<Self>, driver: &D, operator: &Operator) -> Result<()> {
        let is_of_a_server = |fault| matches!(fault, Fault::KillServer | Fault::FreezeServer);
        operator.dialer()?;
        for strike in self.strikes().filter(|(_, fault, _)| !is_of_a_server(*fault)) {
            self.victim(operator, strike).await?;
        }
        self.night.prepare(driver, operator).await
    }

    async fn play<D: Driver>(self: Arc<Self>, run: Arc<Run>, driver: Arc<D>, number: u32) {
        self.night.clone().play(run, driver, number).await;
    }

    async fn conduct(&self, run: &Arc<Run>, operator: &Operator) {
        let strikes = async {
            for strike in self.strikes() {
                if let Err(error) = self.strike(run, operator, strike).await {
                    complain!("at {:.1?}: {error:#}", run.now());
                    run.record().count(Phase::Measured, Count::Unfinished, 1);
                }
            }
        };
        tokio::join!(self.night.conduct(run, operator), strikes);
    }

    /// A strike is blamed for the tasks from shortly before its wave until shortly before the next.
    fn report(&self, record: &Record, report: &mut Report) {
        self.night.report(record, report);
        for &fault in &self.flags.fault {
            let (mut longest, mut takeovers) = (Vec::new(), 0);
            let (mut requests, mut tasks) = (0, 0);
            for (strike, _, wave) in self.strikes().filter(|it| it.1 == fault) {
                let from = wave - self.period / 8;
                let slices = record.timeline.range(from..from + self.period);
                longest.push(slices.map(|(_, waits)| waits.max_ms() as u64).max().unwrap_or(0));
                let seconds = from.as_secs()..(from + self.period).as_secs();
                let planned = self.night.plan.tasks.iter();
                tasks += planned.filter(|it| seconds.contains(&it.due.as_secs())).count();
                requests +=
                    seconds.map(|second| record.total(Count::RequestsAt { second })).sum::<u64>();
                takeovers += record.total(Count::Takeovers { strike });
            }
            let name =
                fault.to_possible_value().expect("none is hidden").get_name().replace('-', "_");
            report.add(&format!("{name}_takeovers"), takeovers);
            report.number(&format!("{name}_requests_per_task"), requests as f64 / tasks as f64);
            report.add(&format!("{name}_each_max_ms"), longest.clone());
            report.add(&format!("{name}_task_max_ms"), longest.into_iter().max());
        }
    }
}
