//! The shape of the crate, as its `lib.rs` describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    #[rustfmt::skip]
    let lowest_first = [
        "error", "extents", "interface", "answer", "estate", "write_lease", "turn",
        "links", "route", "lane", "requests", "cache", "upper",
        "losses", "changed", "habits", "pace", "quotas", "retries", "session", "files", "client",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}

#[test]
fn so_do_those_inside_each_folder() {
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_no_circles();
}
