//! The shape of the crate, as ARCHITECTURE.md describes it.

use baton_layers::Sources;

#[test]
fn imports_run_one_way() {
    #[rustfmt::skip]
    let lowest_first = [
        // What needs no running server, and so serves the commands and the other two processes as well.
        "process", "connections", "stored", "identity", "commands", "gateway", "keeper",
        // A server's components.
        "node", "host", "health", "sweep", "membership", "server", "pinned",
    ];
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_layers(&lowest_first);
}

#[test]
fn so_do_those_inside_each_folder() {
    Sources::read(env!("CARGO_MANIFEST_DIR")).assert_no_circles();
}

/// A check of the store that a server's start makes by itself could come in the wrong order.
#[test]
fn a_server_leaves_the_checks_of_its_store_to_identity() {
    let sources = Sources::read(env!("CARGO_MANIFEST_DIR"));
    for check in ["Evidence::read", "Compared::admitted", "refuse_stranded_records("] {
        let callers = sources.containing(check);
        assert!(callers.contains(&"identity/establish.rs"), "{check}");
        assert!(callers.iter().all(|it| it.starts_with("identity/")), "{check}: {callers:?}");
    }
}
