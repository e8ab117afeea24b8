//! The shape of the crate, as ARCHITECTURE.md describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    #[rustfmt::skip]
    let lowest_first = [
        "process", "memory", "greetings", "overload", "speed", "clocks", "store", "objects",
        // The file system's own objects, and whether this store is the right one.
        "roster", "quarantine", "credentials", "superblock", "ownership", "formatting",
        "guard", "keeper_links", "revocations", "high_water", "namesakes", "adoption", "upgrade",
        "keeper_orders", "keeper_repair",
        // What shards need.
        "node", "news", "peers", "reach", "history", "room", "host",
        // Upkeep and membership.
        "patrol", "keeper_watch", "speed_watch", "sweep", "settlement", "balance", "gossip", "failover",
        "parts", "acceptor", "gateway", "keeper", "pinned",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}

#[test]
fn so_do_those_inside_each_folder() {
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_no_circles();
}
