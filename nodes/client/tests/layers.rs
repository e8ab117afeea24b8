//! The shape of the crate, as its `lib.rs` describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    #[rustfmt::skip]
    let lowest_first = [
        "host", "cork", "call",
        "transfers", "blocks",
        "options", "driver",
        "copy_pace", "client",
        "file", "names", "losses", "calls", "handover",
        "admin", "volumes", "snapshots", "snapshot_tree", "copies", "parts", "events", "paths",
        "routing", "real",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}

#[test]
fn so_do_those_inside_each_folder() {
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_no_circles();
}
