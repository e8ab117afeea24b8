//! Checks a model in a scope of your choosing.

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use baton_model::{Verdict, check, handoff, keepers, log_end, snapshots, stripes};
use clap::Parser;

/// Visits every state of a model that the scope allows
#[derive(Parser)]
#[command(after_help = "Example:\n  baton-model handoff --moves 2 --takeovers 1 --breaks 1")]
struct Arguments {
    #[command(subcommand)]
    model: Model,
    #[arg(long, global = true, default_value_t = 8)]
    threads: usize,
}

#[derive(clap::Subcommand)]
enum Model {
    /// Leases, capabilities and flushes across moves and takeovers
    Handoff(handoff::Scope),
    /// A log whose end is on keepers, who also vouch for the store
    Keepers(keepers::Scope),
    /// The note of a log's end, beside its appends
    LogEnd(log_end::Scope),
    /// Taking a snapshot during transactions, moves and takeovers
    Snapshots(snapshots::Scope),
    /// One directory whose names are on two shards
    Stripes(stripes::Scope),
}

fn main() -> ExitCode {
    let Arguments { model, threads } = Arguments::parse();
    let began = Instant::now();
    match model {
        Model::Handoff(scope) => report(check(scope, threads), began),
        Model::Keepers(scope) => report(check(scope, threads), began),
        Model::LogEnd(scope) => report(check(scope, threads), began),
        Model::Snapshots(scope) => report(check(scope, threads), began),
        Model::Stripes(scope) => report(check(scope, threads), began),
    }
}

fn report(verdict: Verdict<impl Debug>, began: Instant) -> ExitCode {
    println!("{} states in {:.1?}", verdict.states, began.elapsed());
    let Some((property, steps)) = verdict.counterexample else { return ExitCode::SUCCESS };
    println!("it is not true that {property}:");
    steps.iter().for_each(|step| println!("  {step:?}"));
    ExitCode::FAILURE
}
