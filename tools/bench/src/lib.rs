//! Workloads that time a file system and check every answer.
//!
//! A scenario is written once, against [`fs::FileSystem`], and runs either through the client
//! library or through system calls on any file system. Its clients follow a timetable that comes
//! from the seed and a common start, so processes and machines never talk during a run: each keeps
//! a record, and the records add up afterwards.

#![deny(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
pub mod print;

mod args;
mod content;
mod crowd;
mod extents;
mod fanout;
pub mod fs;
mod launch;
mod meter;
mod night;
mod operator;
mod plot;
mod populate;
mod progress;
mod rate;
mod record;
mod report;
mod run;
mod single;
mod syncing;
mod user;
mod workers;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

pub use args::{Args, Command};
pub use launch::Launch;
use launch::Outcome;
pub use report::Report;

/// A running batonfs.
#[derive(Clone)]
pub struct Cluster {
    pub dialer: baton_net::Dialer,
    /// If `baton up` made it, and so can start a killed server again.
    pub directory: Option<PathBuf>,
}

/// Prints the report, and fails if any answer was wrong or never came. Without a cluster, only
/// `--mounts` can be measured.
pub async fn run(args: Args, cluster: Option<Cluster>) -> Result<()> {
    let Args { command, common } = args;
    let report = match command {
        Command::Single(flags) => single::run(&flags, &common)?,
        Command::Extents(flags) => extents::run(&flags, &common, cluster).await?,
        Command::Merge { results, clock_error_ms } => {
            let shares = results.iter().map(|path| Outcome::load(path)).collect::<Result<_>>()?;
            Outcome::join(shares)?.report(Duration::from_millis(clock_error_ms))
        }
        Command::Scenario(scenario) => {
            let launch = Launch::new(scenario, common.clone(), cluster)?;
            let Some(report) = launch.run().await? else { return Ok(()) };
            report
        }
    };
    say!("{}", if common.json { report.json().to_string() } else { report.table() });
    if let Some((path, plot)) = common.plot.as_ref().zip(report.plot.as_ref()) {
        std::fs::write(path, plot).with_context(|| format!("cannot write {}", path.display()))?;
    }
    if let Some(path) = &common.tasks {
        let written = std::fs::write(path, report.tasks_as_csv());
        written.with_context(|| format!("cannot write {}", path.display()))?;
    }
    ensure!(
        report.counts(),
        "this run does not count: an answer was wrong or never came; the servers' logs may say why"
    );
    Ok(())
}
