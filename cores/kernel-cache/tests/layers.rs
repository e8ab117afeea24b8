//! The shape of the crate, as its front page describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    #[rustfmt::skip]
    let lowest_first = [
        "node_id", "timing", "size", "in_hand", "residue", "pages", "burden", "originals", "read_gate",
        "places", "unrest", "renewal", "name_gate", "errands", "recall", "ledger", "duties",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}

#[test]
fn so_do_those_inside_each_folder() {
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_no_circles();
}
