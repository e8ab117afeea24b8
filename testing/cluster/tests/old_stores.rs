//! The stores of earlier releases open whole. `testing/formats/stores/store.py` says what is in them.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use baton_protocol::Level;
use baton_testing::tree::describe;
use baton_testing::{Cluster, eventually, refusal};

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

/// That of the seals in its store. An earlier release can come back for as long as it reads that.
fn highest_level(cluster: &Cluster) -> Level {
    let store = cluster.dir().join("store");
    let files = Command::new("find").arg(&store).args(["-name", "*+", "-printf", "%P\n"]).output();
    let level = |file: &str| {
        let body = fs::read(store.join(file)).ok()?;
        Level::FIRST.passed_by(file.trim_end_matches('+'), &body)
    };
    let files = String::from_utf8(files.unwrap().stdout).unwrap();
    files.lines().filter_map(level).max().unwrap_or(Level::FIRST)
}

#[test]
fn a_store_of_level_12_is_read_whole_before_and_after_its_upgrade() {
    is_read_whole_before_and_after_its_upgrade(Level::FIRST);
}

#[test]
fn a_store_of_level_13_is_read_whole_before_and_after_its_upgrade() {
    is_read_whole_before_and_after_its_upgrade(Level::L13);
}

#[test]
fn a_store_of_level_14_is_read_whole_before_and_after_its_upgrade() {
    is_read_whole_before_and_after_its_upgrade(Level::L14);
}

#[test]
fn a_store_of_level_15_is_read_whole_before_and_after_its_upgrade() {
    is_read_whole_before_and_after_its_upgrade(Level::L15);
}

#[test]
fn a_store_of_level_17_is_read_whole_with_what_only_its_keepers_have_and_so_is_its_mirror() {
    let cluster = Cluster::builder().prepare();
    let dir = cluster.dir().to_str().unwrap();
    output("tar", &["-xzf", "17.tar.gz", "-C", dir]);
    cluster.up();
    let (root, expected) = (cluster.mount(0), lines(output("zcat", &["17.txt.gz"])));
    assert_shows(&root, &expected);
    assert_eq!((cluster.status().level, highest_level(&cluster)), (Level::L17, Level::L17));
    cluster.baton(&["upgrade"]);
    ["server-0", "server-1"].iter().for_each(|server| cluster.kill(server));
    cluster.up();
    assert_eq!(cluster.status().level, Level::NEWEST);
    assert_shows(&root, &expected);
    let losses = cluster.command(&["losses", root.to_str().unwrap()]).output().unwrap();
    assert!(String::from_utf8_lossy(&losses.stdout).contains("/lost"), "{losses:?}");
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);

    cluster.baton(&["restore", &format!("{dir}/mirror"), "/restored"]);
    assert_eq!(describe(&root.join("restored")), describe(&root.join("volume/.snapshot/final")));
}

fn is_read_whole_before_and_after_its_upgrade(level: Level) {
    let cluster = Cluster::builder().prepare();
    output("tar", &["-xzf", &format!("{level}.tar.gz"), "-C", cluster.dir().to_str().unwrap()]);
    cluster.up();
    let root = cluster.mount(0);
    eventually("the move is delivered", || cluster.server_of("/moving") == "server-1");
    eventually("the rename is given up", || cluster.gauge("transactions_in_flight") == 0);

    let expected = lines(output("zcat", &[&format!("{level}.txt.gz")]));
    assert_shows(&root, &expected);
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);
    if level >= Level::L15 {
        let sizes = ["inline", "blocks"]
            .map(|name| fs::read(root.join("volume/.snapshot/final").join(name)).unwrap().len());
        assert_eq!(sizes, [100, (4 << 20) + 70_000]);
    }

    // What this release has made of it must last too.
    fs::File::open(root.join("paged/held")).unwrap().lock().unwrap();
    assert_eq!((cluster.status().level, highest_level(&cluster)), (level, level));
    if level < Level::L14 {
        assert!(
            refusal(cluster.command(&["volume", "create", "/moana"])).contains("baton upgrade")
        );
    } else {
        let volume = &cluster.json(&["volume", "list"])["volumes"][0];
        assert!(volume["name"] == "volume" && volume["files"].as_u64() > Some(30), "{volume}");
    }
    if level < Level::WITHOUT_KEEPERS {
        cluster.kill("server-3");
        let why = refusal(cluster.command(&["upgrade"]));
        assert!(why.contains("server-3 does not answer"), "{why}");
        assert_eq!(highest_level(&cluster), level);
        cluster.up();
        cluster.baton(&["upgrade"]);
    }
    assert!(cluster.status().servers.iter().all(|server| server.level == Level::WITHOUT_KEEPERS));
    assert!(cluster.baton(&["upgrade"]).contains("already"));
    assert_shows(&root, &expected);
    cluster.down();
    assert_eq!(highest_level(&cluster), Level::WITHOUT_KEEPERS);
    cluster.up();
    assert_shows(&root, &expected);
    cluster.baton(&["volume", "create", "/moana"]);
    fs::write(root.join("moana/frame"), "pixels").unwrap();
    cluster.baton(&["up", cluster.dir().to_str().unwrap(), "--keepers", "3"]);
    eventually("every log has an index", || {
        fs::read_dir(cluster.dir().join("store/index")).is_ok_and(|it| it.count() == 4)
    });
    cluster.down();
    cluster.up();
    assert_eq!(fs::read(root.join("moana/frame")).unwrap(), b"pixels");
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);
}
