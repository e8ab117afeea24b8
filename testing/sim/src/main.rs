use std::io::Write;
use std::process::ExitCode;
use std::time::Instant;

use baton_sim::campaign::Campaign;
use baton_sim::workload;
use baton_sim::world::{simulate, world};
use clap::Parser;

/// Runs batonfs under simulated faults, and checks every answer.
#[derive(Clone, Copy, Parser)]
struct Arguments {
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Run this one seed instead, and print all that happens.
    #[arg(long, value_name = "SEED")]
    trace: Option<u64>,
    /// Print one hash of the seeds' traces instead. A mere restructuring leaves it unchanged.
    #[arg(long)]
    digest: bool,
    /// Let programs also unpack small trees.
    #[arg(long)]
    unpacks: bool,
    /// Let the store lose and corrupt objects, under a workload and a checker made for that.
    #[arg(long, conflicts_with_all = ["unpacks", "digest"])]
    damage: bool,
    /// Let clients reach the store only through gateways, which have faults and small limits.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage"])]
    gateways: bool,
    /// Give clients root-squashed credentials.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways"])]
    squashed: bool,
    /// Begin each run with a store that takes about a read lease for everything.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways", "squashed"])]
    slow_store: bool,
    /// Add thin links, stalls of single logs and pages, and credentials with tiny shares.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways", "squashed", "slow_store"])]
    strained: bool,
    /// Work in a volume whose quota comes and goes.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways", "squashed", "slow_store", "strained"])]
    volumes: bool,
    /// As --unpacks, and programs also copy and empty directories
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "volumes"])]
    trees: bool,
    /// Work in a volume whose snapshots come and go. It can be combined with --gateways.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "squashed", "slow_store", "strained", "volumes", "trees"])]
    snapshots: bool,
    /// Raise the level step by step in mid-run, and check that no object holds more than its seal says.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways", "squashed", "slow_store", "strained", "volumes", "trees", "snapshots"])]
    levels: bool,
    /// Give every seed keepers, where otherwise most have them, and end some runs with only the store left.
    /// The seeds take most other modes in turn.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways", "squashed", "slow_store", "strained", "volumes", "trees", "snapshots", "levels"])]
    keepers: bool,
    /// Stripe most directories. The seeds take most other modes in turn.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways", "squashed", "slow_store", "strained", "volumes", "trees", "snapshots", "levels", "keepers", "no_keepers"])]
    stripes: bool,
    /// Work in a volume with events, and follow those.
    #[arg(long, conflicts_with_all = ["unpacks", "digest", "damage", "gateways", "squashed", "slow_store", "strained", "volumes", "trees", "snapshots", "levels", "keepers", "no_keepers"])]
    events: bool,
    /// Give no seed keepers. It can be combined with any other mode.
    #[arg(long, conflicts_with_all = ["keepers", "digest"])]
    no_keepers: bool,
    /// Let the store copy the blocks of a third of the writes. It can be combined with any other mode.
    #[arg(long, conflicts_with = "digest")]
    copies: bool,
}

async fn workload(arguments: Arguments) {
    world().shuns_keepers.set(arguments.no_keepers);
    world().copies_blocks.set(arguments.copies);
    let Arguments { unpacks, damage, gateways, squashed, slow_store, strained, .. } = arguments;
    match (damage, gateways) {
        (true, _) => workload::damage::run().await,
        (_, true) if arguments.snapshots => workload::run_with_snapshots_through_gateways().await,
        (_, true) => workload::run_through_gateways().await,
        _ if arguments.stripes => Box::pin(workload::run_with_stripes()).await,
        _ if arguments.events => Box::pin(workload::run_with_events()).await,
        _ if arguments.keepers => workload::run_with_keepers().await,
        _ if arguments.levels => workload::run_through_the_levels().await,
        _ if arguments.trees => workload::run_with_trees().await,
        _ if arguments.snapshots => workload::run_with_snapshots().await,
        _ if arguments.volumes => workload::run_in_volumes().await,
        _ if strained => workload::run_strained().await,
        _ if squashed => workload::run_squashed().await,
        _ if slow_store => workload::run_on_a_slow_store().await,
        _ => workload::run(unpacks).await,
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let passed = match arguments.trace {
        Some(seed) => trace(seed, &arguments),
        None if arguments.digest => digest(&arguments),
        None => campaign(&arguments),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn trace(seed: u64, arguments: &Arguments) -> bool {
    let ending = simulate(seed, true, workload(*arguments));
    let verdict = ending.result.as_ref().err().map_or("passed", String::as_str);
    // Whoever closed the pipe has seen enough.
    drop(writeln!(std::io::stdout(), "{}\nseed {seed}: {verdict}", ending.trace.join("\n")));
    ending.result.is_ok()
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn digest(&Arguments { seeds, from, threads, unpacks, .. }: &Arguments) -> bool {
    let threads = threads.unwrap_or_else(cores);
    println!("{:016x}", baton_sim::digest::of_seeds(from..from + seeds, threads, unpacks));
    true
}

fn campaign(arguments: &Arguments) -> bool {
    let Arguments { seeds, from, threads, unpacks, damage, gateways, .. } = *arguments;
    // Each failure is printed below, with its seed.
    std::panic::set_hook(Box::new(|_| {}));
    let began = Instant::now();
    let campaign = Campaign::of(
        from..from + seeds,
        threads.unwrap_or_else(cores),
        || workload(*arguments),
        |seed, so_far| {
            if let Some(why) = so_far.failures.get(&seed) {
                println!("seed {seed}: {why}");
            }
            if so_far.seeds % 10_000 == 0 {
                eprintln!("{} of {seeds} seeds, {} failed", so_far.seeds, so_far.failures.len());
            }
        },
    );
    campaign.counts.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    let (hours, failed) = (campaign.simulated.as_secs_f64() / 3600.0, campaign.failures.len());
    println!(
        "{seeds} seeds, {hours:.1} simulated hours in {:.0?}, {failed} failed",
        began.elapsed()
    );
    if let Some(seed) = campaign.failures.keys().next() {
        let flag = if unpacks {
            " --unpacks"
        } else if damage {
            " --damage"
        } else if gateways && arguments.snapshots {
            " --gateways --snapshots"
        } else if gateways {
            " --gateways"
        } else if arguments.squashed {
            " --squashed"
        } else if arguments.slow_store {
            " --slow-store"
        } else if arguments.strained {
            " --strained"
        } else if arguments.snapshots {
            " --snapshots"
        } else if arguments.events {
            " --events"
        } else if arguments.keepers {
            " --keepers"
        } else if arguments.stripes {
            " --stripes"
        } else if arguments.levels {
            " --levels"
        } else if arguments.trees {
            " --trees"
        } else if arguments.volumes {
            " --volumes"
        } else {
            ""
        };
        let log = if arguments.no_keepers { " --no-keepers" } else { "" };
        let copies = if arguments.copies { " --copies" } else { "" };
        println!("To see why, run again with{flag}{log}{copies} --trace {seed}");
    }
    failed == 0
}
