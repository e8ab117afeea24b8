//! The stores of earlier releases open whole. `testing/formats/stores/store.py` says what is in them.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use baton_protocol::Level;
use baton_protocol::events::SEGMENT_EVENTS_MAX;
use baton_testing::tree::describe;
use baton_testing::{Cluster, eventually, refusal};
use serde_json::Value;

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
fn a_store_of_level_16_is_read_whole_before_and_after_its_upgrade() {
    is_read_whole_before_and_after_its_upgrade(Level::L16);
}

#[test]
fn a_store_of_level_17_is_read_whole_with_what_only_its_keepers_have_and_so_is_its_mirror() {
    read_whole_with_its_keepers_and_its_mirror(Level::L17);
}

#[test]
fn so_is_a_store_of_level_18_with_its_stripes_its_events_and_its_limits() {
    let cluster = read_whole_with_its_keepers_and_its_mirror(Level::L18);
    let old: Value =
        serde_json::from_slice(&fs::read(cluster.dir().join("events")).unwrap()).unwrap();
    let expected = without_cursors(&old);
    assert!(expected.len() > SEGMENT_EVENTS_MAX);
    assert!(without_cursors(&cluster.json(&["events", "/volume"])) == expected);
    let cursor = old["events"][999]["cursor"].as_str().unwrap();
    let rest = cluster.json(&["events", "/volume", "--after", cursor]);
    assert!(without_cursors(&rest) == expected[1000..]);
    assert!(cluster.baton(&["limit"]).contains("123456"));
    fs::create_dir(cluster.mount(0).join("volume/a/frames")).unwrap();
    for dir in ["/volume/frames", "/volume/a/frames"] {
        assert_eq!(cluster.json(&["where", dir])["stripes"].as_array().unwrap().len(), 4);
    }
}

/// A cursor is spelled in another way once its segment has been closed.
fn without_cursors(shown: &Value) -> Vec<Value> {
    let mut events = shown["events"].as_array().unwrap().clone();
    events.iter_mut().for_each(|it| it["cursor"] = Value::Null);
    events
}

fn assert_has_lost_a_write(cluster: &Cluster) {
    let losses = cluster.command(&["losses", cluster.mount(0).to_str().unwrap()]).output().unwrap();
    assert!(String::from_utf8_lossy(&losses.stdout).contains("/lost"), "{losses:?}");
}

fn read_whole_with_its_keepers_and_its_mirror(level: Level) -> Cluster {
    let cluster = Cluster::builder().prepare();
    let dir = cluster.dir().to_str().unwrap();
    output("tar", &["-xzf", &format!("{level}.tar.gz"), "-C", dir]);
    cluster.up();
    let (root, expected) = (cluster.mount(0), lines(output("zcat", &[&format!("{level}.txt.gz")])));
    assert_shows(&root, &expected);
    assert_eq!((cluster.status().level, highest_level(&cluster)), (level, level));
    cluster.baton(&["upgrade"]);
    ["server-0", "server-1"].iter().for_each(|server| cluster.kill(server));
    cluster.up();
    assert_eq!(cluster.status().level, Level::NEWEST);
    assert_shows(&root, &expected);
    assert_has_lost_a_write(&cluster);
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);

    cluster.baton(&["restore", &format!("{dir}/mirror"), "/restored"]);
    assert_eq!(describe(&root.join("restored")), describe(&root.join("volume/.snapshot/final")));
    assert_that_its_mirror_goes_on(&cluster, &format!("{dir}/mirror"));
    cluster
}

/// Its own snapshot has no mark, and is still taken for its own.
fn assert_that_its_mirror_goes_on(cluster: &Cluster, mirror: &str) {
    let listed = cluster.json(&["restore", mirror, "--list"]);
    let old = listed["snapshots"].as_array().unwrap();
    let own = old.last().unwrap()["name"].as_str().unwrap();
    let run = cluster.json(&["mirror", "volume", mirror]);
    assert!(run["incremental"] == true && run["kept"] == old.len() + 1, "{run}");
    assert!(!cluster.baton(&["snapshot", "list", "volume"]).contains(&format!("{own} ")));
    assert_eq!(cluster.json(&["restore", mirror, "--verify"])["sound"], true);
    let root = cluster.mount(0);
    for (name, like) in
        [(own, "final"), (run["newest"].as_str().unwrap(), run["newest"].as_str().unwrap())]
    {
        cluster.baton(&["restore", &format!("{mirror}@{name}"), &format!("/{name}")]);
        assert_eq!(describe(&root.join(name)), describe(&root.join("volume/.snapshot").join(like)));
    }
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
    if level >= Level::L16 {
        assert_has_lost_a_write(&cluster);
        // Until its machine has rebooted, the mount that made the store would refuse to stop.
        for mount in [1, 0].map(|it| cluster.mount(it)) {
            cluster.baton(&["losses", mount.to_str().unwrap(), "--acknowledge"]);
        }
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
