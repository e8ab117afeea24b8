//! Campaigns of random runs.

use baton_sim::campaign::Campaign;
use baton_sim::workload;
use baton_sim::world::simulate;

#[test]
fn random_runs_keep_every_promise_and_reach_the_rare_paths() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::run(0..1200, threads, false, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!("seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --trace {seed}");
    }
    let rare = [
        "calls: losses reported",
        "calls: renames and links stopped by a loss",
        "lease: a successor took the lock",
        "garbage: blocks swept",
        "garbage: leaves swept",
        "lease: holds expired",
        "lease: readers waited out",
        "levels: raised by a predecessor or an exporter",
        "mapping: written back",
        "move: dropped before the export",
        "move: chunks sent ahead",
        "rogue: flushes past the grant refused",
        "shard: deposed",
        "shard: files compacted",
        "shard: inodes reaped",
        "shard: pages split",
        "transaction: aborted",
        "transaction: committed",
    ];
    for path in rare {
        assert!(campaign.counts.get(path).is_some_and(|count| *count > 0), "never reached: {path}");
    }
}

#[test]
#[cfg(debug_assertions)]
fn random_runs_find_a_mixture_if_a_write_may_pass_a_mappings_stores() {
    use baton_protocol::sabotage::{Defence, without};
    let mixes = |seed| {
        let run = without(Defence::StoresGoFirst, || simulate(seed, false, workload::run(false)));
        run.result.is_err_and(|why| why.contains("a mixture"))
    };
    assert!((0..100).any(mixes));
}

#[test]
fn a_seed_replays_exactly_whether_or_not_it_is_traced() {
    for seed in 0..12 {
        let run =
            move |traced| std::thread::spawn(move || simulate(seed, traced, workload::run(false)));
        let [first, second, untraced] = [true, true, false].map(run).map(|run| run.join().unwrap());
        assert!(first.trace.len() > 100 && first.trace == second.trace, "seed {seed}");
        assert_eq!((first.took, first.counts), (untraced.took, untraced.counts), "seed {seed}");
    }
}

#[test]
fn random_runs_that_unpack_trees_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::run(0..400, threads, true, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --unpacks --trace {seed}"
        );
    }
}

#[test]
fn random_runs_through_gateways_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..600, threads, workload::run_through_gateways, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --gateways --trace {seed}"
        );
    }
    for path in ["gateways: uploads that could overdraw", "gateways: blocks deleted"] {
        assert!(campaign.counts.contains_key(path), "never reached: {path}");
    }
}

#[test]
fn random_runs_that_copy_blocks_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let run = async || {
        baton_sim::world::world().copies_blocks.set(true);
        workload::run(false).await
    };
    let campaign = Campaign::of(0..100, threads, run, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --copies --trace {seed}"
        );
    }
    assert!(campaign.counts.contains_key("writes that were copies"));
}

/// Any change of the cores may give the seed another run, so it may also pass.
fn show_by_seed<F>(bug: &str, symptom: &str, seed: u64, run: impl FnOnce() -> F)
where
    F: Future<Output = ()> + 'static,
{
    let result = simulate(seed, false, workload::without_keepers(run())).result;
    baton_known_bugs::allow_failure(bug, symptom, || result.unwrap());
}

#[test]
fn a_client_over_its_allowance_soon_stores_its_many_files() {
    show_by_seed("H118", "out of steps", 10_004_467, workload::run_through_gateways);
}

#[test]
fn the_move_of_a_directory_that_goes_straight_back_ends() {
    simulate(10_034_209, false, workload::without_keepers(workload::run_through_gateways()))
        .result
        .unwrap();
}

#[test]
fn a_removed_directory_is_not_taken_for_a_damaged_one() {
    simulate(10_035_748, false, workload::without_keepers(workload::run(false))).result.unwrap();
}

#[test]
fn a_sync_beside_one_stalled_link_keeps_its_bound() {
    show_by_seed("K61", "took too long", 10_012_919, workload::run_squashed);
}

#[test]
fn random_runs_with_squashed_credentials_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..200, threads, workload::run_squashed, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --squashed --trace {seed}"
        );
    }
}

#[test]
fn random_runs_with_thin_links_and_stalled_logs_and_pages_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..120, threads, workload::run_strained, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --strained --trace {seed}"
        );
    }
    for path in
        ["fault: link thin", "fault: one log stalled", "fault: one directory's pages stalled"]
    {
        assert!(campaign.counts.contains_key(path), "never reached: {path}");
    }
}

#[test]
fn random_runs_with_damaged_objects_give_right_answers_or_errors_and_lose_nothing() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..300, threads, workload::damage::run, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --damage --trace {seed}"
        );
    }
    for path in ["damage: errors", "damage: reported", "damage: shards stopped"] {
        assert!(campaign.counts.contains_key(path), "never reached: {path}");
    }
}
