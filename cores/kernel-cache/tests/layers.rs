//! The shape of the crate, as its front page describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    let lowest_first = [
        "node_id",
        "timing",
        "size",
        "pages",
        "originals",
        "places",
        "dentries",
        "gate",
        "recall",
        "ledger",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}
