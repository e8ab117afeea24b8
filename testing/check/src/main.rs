use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_check::history::{self, Effect, History, Line, Writer};
use baton_check::judge::{self, Figures, Leases};
use baton_check::promise::Promise;
use baton_check::{faults, load};
use clap::Parser;

const FIGURES: &str = "figures.json";

/// Records what batonfs's clients see under faults, and checks the record against every promise.
#[derive(Parser)]
enum Command {
    /// Run a cluster on this machine under load, moves and faults, then judge it (as root)
    #[command(
        after_help = "Example: baton-check run /tmp/check --seconds 600 --seed 7 --store rados"
    )]
    Run(faults::Options),
    /// Be one client of any cluster, and record every call
    #[command(
        after_help = "Example: baton-check record load --mount /mnt --history h --client 1 --seat 0 --seats 4"
    )]
    Record(load::Options),
    /// Put in a history a fault that something else causes: once before it, once after it is mended
    #[command(
        after_help = "Example: baton-check note --history h 'power of rack 1' --effect takeover"
    )]
    Note {
        /// Ties the two notes together
        label: String,
        #[arg(long)]
        history: PathBuf,
        /// takeover, detour, outage, store-full, reserve-only, store-refuses, harmless, or
        /// with :SEAT hindered, silent, stopped, cut-off, evicted, revoked or killed
        #[arg(long, required_unless_present = "mended")]
        effect: Option<Effect>,
        #[arg(long, conflicts_with = "effect")]
        mended: bool,
        /// When, in seconds since 1970 [default: now]
        #[arg(long)]
        at: Option<f64>,
    },
    /// Check histories, from any number of machines, against every promise
    #[command(after_help = "Example: baton-check judge machine1 machine2 --clock-error 50ms")]
    Judge {
        #[arg(required = true)]
        histories: Vec<PathBuf>,
        /// How far any machine's clock may be from the true time
        #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
        clock_error: Duration,
        #[command(flatten)]
        leases: Leases,
    },
    /// Add up the figures of several rounds
    #[command(after_help = "Example: baton-check sum /tmp/check/seed-*")]
    Sum {
        #[arg(required = true)]
        rounds: Vec<PathBuf>,
    },
    /// Name the promises and the faults
    List,
    /// Lock standard input and wait to be killed. A load starts this
    #[command(hide = true)]
    HoldLock {
        #[arg(long)]
        exclusive: bool,
    },
    /// Store into a mapping of standard input. A load starts this
    #[command(hide = true)]
    HoldMapping,
    /// Count in a shared mapping of a file. A load starts this
    #[command(hide = true)]
    Count { file: PathBuf, lane: usize },
}

fn main() -> Result<ExitCode> {
    let kept = match Command::parse() {
        Command::Run(options) => run(&options)?,
        Command::Record(options) => load::record(&options).map(|()| true)?,
        Command::HoldLock { exclusive } => load::hold_lock(exclusive).map(|()| true)?,
        Command::HoldMapping => load::hold_mapping().map(|()| true)?,
        Command::Count { file, lane } => load::count(&file, lane).map(|()| true)?,
        Command::Note { label, history, effect, at, .. } => {
            let at = at.map_or_else(history::now, |at| history::nanos(Duration::from_secs_f64(at)));
            Writer::open(&history, "faults", true)?.write_through(&match effect {
                Some(effect) => Line::Fault { kind: label.clone(), label, effect, at },
                None => Line::Mended { label, at },
            });
            true
        }
        Command::Judge { histories, clock_error, leases } => {
            let (figures, report) = judge(&histories, clock_error, leases)?;
            print!("{report}");
            figures.all_kept()
        }
        Command::Sum { rounds } => {
            let mut sum = Figures::default();
            for round in rounds {
                let text = std::fs::read(round.join(FIGURES));
                let text = text.with_context(|| format!("{} was never judged", round.display()))?;
                sum.add(serde_json::from_slice(&text)?);
            }
            print!("{sum}");
            sum.all_kept()
        }
        Command::List => {
            for promise in Promise::ALL {
                println!("{:<14}{}", promise.title(), promise.text());
            }
            println!(
                "\n{}",
                faults::FAULTS
                    .iter()
                    .chain(faults::EXTREMES)
                    .map(|fault| fault.name)
                    .collect::<Vec<_>>()
                    .join("\n")
            );
            true
        }
    };
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The figures, and the report.
fn judge(
    folders: &[impl AsRef<Path>],
    clock_error: Duration,
    leases: Leases,
) -> Result<(Figures, String)> {
    let history = History::load(folders, history::nanos(clock_error))?;
    ensure!(!history.ops.is_empty() || !history.damage.is_empty(), "the history is empty");
    let verdict = judge::judge(&history, leases);
    let figures = verdict.figures(&history);
    let mut report = figures.to_string();
    verdict.witnesses(&history, &mut report)?;
    Ok((figures, report))
}

fn run(options: &faults::Options) -> Result<bool> {
    faults::enter(&options.dir)?;
    let (mut left, mut open_bugs) = (options.seconds, BTreeSet::new());
    for seed in options.seed.. {
        let (dir, length) = (options.dir.join(format!("seed-{seed}")), left.min(options.round));
        let history = faults::round(options, &dir, seed, Duration::from_secs(length))?;
        let (figures, report) = judge(&[&history], Duration::ZERO, options.leases)?;
        print!("{report}");
        std::fs::write(dir.join("report.txt"), report)?;
        std::fs::write(dir.join(FIGURES), serde_json::to_vec(&figures)?)?;
        if !figures.all_kept() {
            println!(
                "\nA promise was broken. The history, logs and report are in {}.",
                dir.display()
            );
            return Ok(false);
        }
        if !options.keep {
            std::fs::remove_dir_all(history)?;
        }
        open_bugs.extend(figures.open_bugs());
        left -= length;
        if left == 0 || options.each_once {
            break;
        }
    }
    if open_bugs.is_empty() {
        println!("\nEvery promise was kept.");
    } else {
        println!("\nPromises were broken only by the open bugs {open_bugs:?}.");
    }
    Ok(true)
}
