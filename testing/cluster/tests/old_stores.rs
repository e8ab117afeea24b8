//! The stores of earlier releases open whole. `testing/formats/stores/store.py` says what is in them.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use baton_testing::{Cluster, eventually};

const STORES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../formats/stores");

fn output(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(program).args(arguments).current_dir(STORES).output().unwrap();
    assert!(output.status.success(), "{program}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn lines(text: String) -> BTreeSet<String> {
    text.lines().map(String::from).collect()
}

fn assert_shows(mount: &Path, expected: &BTreeSet<String>) {
    let shown = lines(output("python3", &["store.py", "describe", mount.to_str().unwrap()]));
    let differences = Vec::from_iter(shown.symmetric_difference(expected));
    assert!(differences.is_empty(), "{differences:#?}");
}

#[test]
fn a_store_of_level_12_is_read_whole() {
    let cluster = Cluster::builder().prepare();
    output("tar", &["-xzf", "12.tar.gz", "-C", cluster.dir().to_str().unwrap()]);
    cluster.up();
    let root = cluster.mount(0);
    eventually("the move is delivered", || cluster.server_of("/moving") == "server-1");
    eventually("the rename is given up", || cluster.gauge("transactions_in_flight") == 0);

    let expected = lines(output("zcat", &["12.txt.gz"]));
    assert_shows(&root, &expected);
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);

    // What this release has made of it must last too.
    fs::File::open(root.join("paged/held")).unwrap().lock().unwrap();
    cluster.down();
    cluster.up();
    assert_shows(&root, &expected);
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);
}
