//! The shape of the crate, as ARCHITECTURE.md describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    #[rustfmt::skip]
    let lowest_first = [
        "ids", "timing", "budget", "format", "state", "peer", "quarantine", "interface",
        "notices", "io", "waiting", "shared_map", "log", "context", "testkit",
        "storage", "namespace", "routing", "usage", "events", "sessions", "caps", "writers", "commit",
        "txn", "migration", "maintenance", "snapshots", "requests", "resignation",
        "audit", "shard",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}

#[test]
fn each_decision_is_made_in_one_place() {
    let sources = Sources::read(env!("CARGO_MANIFEST_DIR"));
    assert_eq!(sources.containing("impl Shard "), ["shard.rs"]);
    assert_eq!(sources.containing("ToClient::Reply("), ["sessions/replies.rs"]);

    for ratio in ["leases.read /", "leases.read *", "leases.write /", "_lease() /", "_lease() *"] {
        let files = sources.containing(ratio);
        assert!(files.iter().all(|it| *it == "timing.rs"), "{files:?}: name it in timing.rs");
    }
}
