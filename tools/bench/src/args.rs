//! The command line of `baton bench`.

use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::value_parser;
use serde::{Deserialize, Serialize};

use crate::fs::mounts::FreezableMount;
use crate::run::Settings;
use crate::{crowd, extents, fanout, night, rate, single, syncing};

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub command: Command,
    #[command(flatten)]
    pub common: Common,
}

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Scenario(Scenario),
    /// One thread on one mount: stat, create, untar, fsync and sequential speed
    #[command(after_help = "Example:\n  baton bench single --mounts run/mnt/0,run/mnt/1")]
    Single(single::Flags),
    /// Search, rewrite, punch, truncate and remove a file of very many extents, while another
    /// client syncs beside it
    #[command(after_help = "Example:\n  baton bench extents --cluster run --extents 10000000")]
    Extents(extents::Flags),
    /// Join the results of a run's shares into one report
    #[command(after_help = "Example:\n  baton bench merge share-*.result --plot night.svg")]
    Merge {
        #[arg(required = true)]
        results: Vec<PathBuf>,
        /// How far apart the machines' clocks may have been. A read that is stale by less passes
        #[arg(long, value_name = "MS", default_value_t = 20)]
        clock_error_ms: u64,
    },
}

#[derive(Clone, Debug, PartialEq, clap::Subcommand, Serialize, Deserialize)]
pub enum Scenario {
    /// The main job: render tasks at a fixed rate, while the busiest directories move
    #[command(after_help = "Examples:\n  baton bench night --cluster run --clients 1000\n  \
                            baton bench night --cluster run --mounts run/mnt/0,run/mnt/1")]
    Night(night::Flags),
    /// A night in which a server, a gateway or a daemon of the store dies or freezes in each wave
    #[command(
        after_help = "Example:\n  baton bench faults --cluster run --fault kill-server,freeze-server --seconds 30"
    )]
    Faults(night::faults::Flags),
    /// Requests that no client's cache answers, as fast as they are served
    #[command(
        after_help = "Example:\n  baton bench rate --cluster run --kind create --clients 1000"
    )]
    Rate(rate::Flags),
    /// One client overwrites a file that all the others cache
    #[command(
        after_help = "Example:\n  baton bench fanout --cluster run --clients 3000 --frozen-percent 1"
    )]
    Fanout(fanout::Flags),
    /// One subtree moves while half of its clients append and sync
    #[command(after_help = "Example:\n  baton bench flush-move --cluster run --clients 2000")]
    FlushMove(syncing::Flags),
    /// Nested and opposing moves of many busy subtrees
    #[command(
        after_help = "Example:\n  baton bench storm --cluster run --clients 4300 --seconds 600"
    )]
    Storm(syncing::Flags),
    /// Kill a server while its clients append and sync, and start it again afterwards
    #[command(after_help = "Example:\n  baton bench failover --cluster run --clients 2000")]
    Failover(syncing::FailoverFlags),
    /// One shot's metadata calls on one server, from clients so light that one machine can fill it
    #[command(
        after_help = "Example:\n  baton bench crowd --cluster run --clients 4300 --tasks-per-second 3500"
    )]
    Crowd(crowd::Flags),
}

impl Scenario {
    pub fn name(&self) -> &'static str {
        match self {
            Scenario::Night(_) => "night",
            Scenario::Faults(_) => "faults",
            Scenario::Rate(_) => "rate",
            Scenario::Fanout(_) => "fanout",
            Scenario::FlushMove(_) => "flush-move",
            Scenario::Storm(_) => "storm",
            Scenario::Failover(_) => "failover",
            Scenario::Crowd(_) => "crowd",
        }
    }
}

const TARGET: &str = "What to measure";
const MACHINES: &str = "On several machines";

#[derive(Clone, Debug, clap::Args)]
pub struct Common {
    #[arg(long, global = true, value_name = "N", default_value_t = 64, value_parser = value_parser!(u32).range(3..=1_000_000))]
    /// Through the library, each has its own session, connections and cache
    pub clients: u32,
    /// How long to measure
    #[arg(long, global = true, value_name = "S", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// Decides every file's bytes and every choice
    #[arg(long, global = true, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// Seconds of load before measuring [default: a quarter of --seconds, at most 10]
    #[arg(long, global = true, value_name = "S")]
    pub warm_up: Option<u32>,
    /// Seconds after the end at which whatever has not returned is unfinished
    #[arg(long, global = true, value_name = "S", default_value_t = 60)]
    pub patience: u32,
    /// Print one JSON object instead of a table
    #[arg(long, global = true)]
    pub json: bool,
    /// Draw wait over time, with moves and faults marked
    #[arg(long, global = true, value_name = "FILE.svg")]
    pub plot: Option<PathBuf>,
    /// Save what each task of a night waited for, in milliseconds
    #[arg(long, global = true, value_name = "FILE.csv")]
    pub tasks: Option<PathBuf>,

    /// Make system calls on these mounts of one file system, instead of using the library
    #[arg(long, global = true, value_name = "PATH,...", value_delimiter = ',', help_heading = TARGET)]
    pub mounts: Vec<PathBuf>,
    /// When started as root, make those calls as this user and group, who own none of the files
    #[arg(long, global = true, value_name = "UID", default_value_t = 60001, value_parser = value_parser!(u32).range(..i64::from(u32::MAX)), help_heading = TARGET)]
    pub user: u32,
    /// More mounts, one for each hundred clients, whose daemons play the slow and the dead
    #[arg(long, global = true, value_name = "PATH=PID,...", value_delimiter = ',', requires = "mounts", help_heading = TARGET)]
    pub ailing_mounts: Vec<FreezableMount>,
    /// Operates another file system: run as `PROGRAM move PATH N` and as `PROGRAM requests`
    #[arg(long, global = true, value_name = "PROGRAM", requires = "mounts", help_heading = TARGET)]
    pub peer: Option<PathBuf>,
    /// Count the CPU time of that file system's metadata servers
    #[arg(long, global = true, value_name = "PID,...", value_delimiter = ',', requires = "peer", help_heading = TARGET)]
    pub server_pids: Vec<u32>,
    /// Count the CPU time of the mounts' daemons
    #[arg(long, global = true, value_name = "PID,...", value_delimiter = ',', help_heading = TARGET)]
    pub client_pids: Vec<u32>,
    /// Count the CPU time of the object store's daemons
    #[arg(long, global = true, value_name = "PID,...", value_delimiter = ',', help_heading = TARGET)]
    pub store_pids: Vec<u32>,
    /// Each library client's own cache of file data
    #[arg(long, global = true, value_name = "MIB", default_value_t = 8, help_heading = TARGET)]
    pub client_cache_mib: usize,
    /// Library clients dial every server and gateway at their start, as mounts do, and not in mid-task.
    /// That keeps handshakes out of a wave. It is off so that runs compare with older ones
    #[arg(long, global = true, help_heading = TARGET)]
    pub dial_early: bool,
    /// Processes to spread library clients over [default: as few as their sockets allow]
    #[arg(long, global = true, value_name = "N", value_parser = value_parser!(u32).range(1..), help_heading = TARGET)]
    pub processes: Option<u32>,

    /// The directory to work in, which is left behind [default: a new one]
    #[arg(long, global = true, help_heading = MACHINES)]
    pub name: Option<String>,
    /// Only make the files that the run starts from
    #[arg(long, global = true, requires = "name", conflicts_with = "prepared", help_heading = MACHINES)]
    pub prepare: bool,
    /// The files are there already
    #[arg(long, global = true, requires = "name", help_heading = MACHINES)]
    pub prepared: bool,
    /// Play only this part of the clients, counting from 0. Share 0 also makes the moves
    #[arg(long, global = true, value_name = "I/N", requires_all = ["prepared", "start_at", "result"], help_heading = MACHINES)]
    pub share: Option<Share>,
    /// When all shares start, as `date +%s` gives it
    #[arg(long, global = true, value_name = "TIME", help_heading = MACHINES)]
    pub start_at: Option<u32>,
    /// Save the result for `baton bench merge`
    #[arg(long, global = true, value_name = "FILE", help_heading = MACHINES)]
    pub result: Option<PathBuf>,
}

impl Common {
    pub fn settings(&self, scenario: &Scenario) -> Settings {
        let seconds = |seconds: u32| Duration::from_secs(seconds.into());
        let turns = if let Scenario::Faults(flags) = scenario { flags.strikes() } else { 1 };
        let measured = seconds(self.seconds) * turns;
        let compares = matches!(scenario, Scenario::FlushMove(_) | Scenario::Storm(_));
        let fills = matches!(scenario, Scenario::Rate(flags) if flags.kind == rate::Kind::Fill);
        let warm_up = self.warm_up.map_or((measured / 4).min(seconds(10)), seconds);
        Settings {
            clients: self.clients,
            seed: self.seed,
            warm_up: if fills { Duration::ZERO } else { warm_up },
            calm: if compares { (measured / 2).min(seconds(60)) } else { Duration::ZERO },
            measured,
            patience: seconds(self.patience),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub index: u32,
    pub of: u32,
}

impl Share {
    pub fn cut(self, whole: &Range<u32>) -> Range<u32> {
        let edge =
            |n| whole.start + (whole.len() as u64 * u64::from(n) / u64::from(self.of)) as u32;
        edge(self.index)..edge(self.index + 1)
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Share, Self::Err> {
        let parsed = text.split_once('/').and_then(|(index, of)| {
            Some(Share { index: index.parse().ok()?, of: of.parse().ok()? })
        });
        parsed.filter(|share| share.index < share.of).ok_or("write it as 0/4, 1/4, 2/4 or 3/4")
    }
}

pub fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|n| (0.001..=1e6).contains(n)).ok_or("give a number above zero")
}

pub fn percent(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|n| (0.0..=100.0).contains(n)).ok_or("give a number from 0 to 100")
}
