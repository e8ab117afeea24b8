//! Checks the model in a scope of your choosing.

use std::process::ExitCode;
use std::time::Instant;

use baton_model::Scope;
use clap::Parser;

/// Visits every state of the handoff that the scope allows
#[derive(Parser)]
#[command(after_help = "Example:\n  baton-model --moves 2 --takeovers 1 --breaks 1")]
struct Arguments {
    #[command(flatten)]
    scope: Scope,
    #[arg(long, default_value_t = 8)]
    threads: usize,
}

fn main() -> ExitCode {
    let Arguments { scope, threads } = Arguments::parse();
    let began = Instant::now();
    let verdict = scope.check(threads);
    println!("{} states in {:.1?}", verdict.states, began.elapsed());
    let Some((property, steps)) = verdict.counterexample else { return ExitCode::SUCCESS };
    println!("it is not true that {property}:");
    steps.iter().for_each(|step| println!("  {step:?}"));
    ExitCode::FAILURE
}
