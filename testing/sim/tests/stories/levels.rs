//! Random runs in which the cluster goes through every level, and its servers hear of each in turn.

use baton_sim::campaign::Campaign;
use baton_sim::workload;

#[test]
fn random_runs_through_every_level_keep_every_promise_and_store_nothing_too_early() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..100, threads, workload::run_through_the_levels, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --levels --trace {seed}"
        );
    }
    for path in [
        "levels: objects that an older release could not read",
        "levels: raised by a predecessor or an exporter",
        "levels: moves while servers differ",
        "levels: takeovers while servers differ",
    ] {
        assert!(campaign.counts.contains_key(path), "never reached: {path}");
    }
}
