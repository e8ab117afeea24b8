//! Every target on the same mutations of its seeds each time, and on whatever once broke it.

use std::panic::catch_unwind;
use std::path::Path;

use baton_fuzz::{TARGETS, Target, mutate, theft};
use fastrand::Rng;

fn attack(name: &str, rounds: usize) {
    let Target { run, seeds, .. } = TARGETS.iter().find(|target| target.name == name).unwrap();
    let (seeds, mut rng) = (seeds(), Rng::with_seed(1));
    let regressions = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions").join(name);
    let regressions = std::fs::read_dir(regressions).into_iter().flatten();
    let regressions = regressions.map(|file| std::fs::read(file.unwrap().path()).unwrap());
    let mutations = seeds.iter().cycle().take(rounds).map(|seed| mutate(&mut rng, seed.clone()));
    let inputs = regressions.chain(seeds.clone()).chain(mutations);
    let fatal: Vec<_> = inputs.filter(|input| catch_unwind(|| run(input)).is_err()).collect();
    let kept = Path::new(env!("CARGO_TARGET_TMPDIR"));
    for (number, input) in fatal.iter().enumerate() {
        std::fs::write(kept.join(format!("fatal-{name}-{number}")), input).unwrap();
    }
    assert!(fatal.is_empty(), "{} inputs were fatal, and are in {}", fatal.len(), kept.display());
}

#[test]
fn no_bytes_on_a_socket_break_a_decoder() {
    attack("wire", 300_000);
}

#[test]
fn nothing_that_a_client_says_stops_a_shard() {
    attack("requests", 6_000);
}

#[test]
fn no_thief_changes_what_is_roots_or_leaves_the_tree_unsound() {
    let seeds = std::env::var("THEFTS").map_or(500, |it| it.parse().unwrap());
    let fatal = Vec::from_iter((0..seeds).filter(|seed| catch_unwind(|| theft(*seed)).is_err()));
    assert!(fatal.is_empty(), "these seeds failed: {fatal:?}");
}

#[test]
fn no_forged_log_record_takes_a_server_down() {
    attack("log", 6_000);
}

#[test]
fn no_forged_page_takes_a_server_down() {
    attack("page", 6_000);
}
