//! The shape of the crate, as its front page describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    #[rustfmt::skip]
    let lowest_first = [
        "convert", "handles", "threads", "file_handles", "options", "caller", "kernel",
        "owners", "attrs", "squash", "supervisors", "shares", "files", "locks", "names", "expiry", "serve", "handover",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}

#[test]
fn only_the_callers_module_reads_proc() {
    let sources = Sources::read(env!("CARGO_MANIFEST_DIR"));
    let readers = sources.containing("\"/proc");
    assert!(readers.iter().all(|it| it.starts_with("caller/")), "{readers:?}");
}

#[test]
fn so_do_those_inside_each_folder() {
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_no_circles();
}
