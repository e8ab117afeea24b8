//! `baton clone`.

use std::fs::{self, File};
use std::io::Write;
use std::process::Command;

use baton_testing::Cluster;
use baton_testing::tree::describe;

use crate::{MIB, every_kind_of_file, noise, text};

fn refusal(mut command: Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn bytes_fetched(cluster: &Cluster) -> u64 {
    cluster.status().gateways.iter().map(|it| it.blocks.read_bytes).sum()
}

#[test]
fn a_tree_is_cloned_without_its_blocks_and_comes_back_from_a_snapshot() {
    let cluster = Cluster::builder().tls().gateways(1).start();
    let (source, show) = (every_kind_of_file(&cluster), cluster.mount(1).join("moana"));
    let expected = describe(&source);
    cluster.baton(&["volume", "create", "/moana"]);
    cluster.baton(&["import", text(&source), "/moana/v1"]);
    cluster.move_to("/moana/v1/shot", "server-1");
    cluster.baton(&["snapshot", "create", "moana@final"]);

    let before = bytes_fetched(&cluster);
    let report = cluster.json(&["clone", "/moana/v1", text(&show.join("v2"))]);
    assert_eq!([&report["files"], &report["hard_links"], &report["directories"]], [1215, 2, 4]);
    cluster.baton(&["rm", "/moana/v1"]);
    cluster.baton(&["clone", "moana@final/v1", "/moana/v1"]);
    cluster.baton(&["clone", text(&show.join(".snapshot/final/v1/plate")), "/plate"]);
    assert_eq!(bytes_fetched(&cluster), before);

    cluster.baton(&["snapshot", "delete", "moana@final"]);
    assert_eq!(describe(&show.join("v1")), expected);
    cluster.baton(&["rm", "/moana/v1"]);
    assert_eq!(describe(&show.join("v2")), expected);
    let plate = fs::read(source.join("plate")).unwrap();
    assert!(fs::read(cluster.mount(1).join("plate")).unwrap() == plate);
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);
}

#[test]
fn a_clone_never_touches_its_source_and_replaces_only_when_told_to() {
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    let at = |path: &str| cluster.mount(0).join(path);
    cluster.baton(&["volume", "create", "/moana"]);
    fs::create_dir_all(at("moana/shot/shot")).unwrap();
    for (path, bytes) in [("moana/shot/a", "outer"), ("moana/shot/shot/a", "inner"), ("b", "b")] {
        fs::write(at(path), bytes).unwrap();
    }
    cluster.baton(&["snapshot", "create", "moana@final"]);
    let before = describe(&at("moana/shot"));
    for (source, target, why) in [
        ("/moana/shot", "/moana/shot", "inside what is copied"),
        ("/moana", "/moana/shot/copy", "inside what is copied"),
        ("/moana/shot", "/moana", "a part of the source"),
        ("/moana/shot/a", "/moana/shot/a", "that very file"),
        ("/moana/shot/a", "/moana/shot/shot", "the file's new path"),
        ("/moana/none", "/copy", "there is no /moana/none"),
        ("moana@", "/copy", "name a snapshot"),
        ("moana@draft/shot", "/copy", "baton snapshot list moana"),
        ("/moana/.snapshot/final/none", "/copy", "there is no none"),
        ("moana@final/shot/a/b", "/copy", "not a directory"),
        ("moana@final/../shot", "/copy", "no plain path"),
    ] {
        let said = refusal(cluster.command(&["clone", source, target, "--replace"]));
        assert!(said.contains(why), "{source} {target}: {said}");
    }
    assert_eq!(describe(&at("moana/shot")), before);

    assert!(refusal(cluster.command(&["clone", "/moana/shot/a", "/b"])).contains("--replace"));
    assert_eq!(fs::read(at("b")).unwrap(), b"b");
    cluster.baton(&["clone", "/moana/shot/a", "/b", "--replace"]);
    assert_eq!(fs::read(at("b")).unwrap(), b"outer");
}

#[test]
fn no_file_is_cloned_that_lacks_a_write_which_this_machine_has_lost() {
    let halves = tempfile::tempdir().unwrap();
    let (data, away) = (halves.path().join("data"), halves.path().join("away"));
    let store = format!("{}/metadata,data={}", text(halves.path()), text(&data));
    let cluster = Cluster::builder().servers(1).mounts(1).option("--store", &store).start();
    let at = |path: &str| cluster.mount(0).join(path);
    fs::create_dir(at("shot")).unwrap();
    let frames = [("empty", 0), ("small", 100), ("large", 5 * MIB)].map(|(name, synced)| {
        let mut frame = File::create(at("shot").join(name)).unwrap();
        frame.write_all(&noise(synced)).and_then(|()| frame.sync_all()).unwrap();
        frame
    });
    // No block can be stored from here on, so these stay in the buffer.
    fs::rename(&data, &away).unwrap();
    frames.iter().for_each(|mut frame| frame.write_all(&noise(100_000)).unwrap());
    cluster.kill("mount-0");
    drop(frames);
    fs::rename(&away, &data).unwrap();
    cluster.up();

    let said = refusal(cluster.command(&["clone", "/shot", "/copy"]));
    assert_eq!(said.matches("lacks a write that this machine has lost").count(), 3, "{said}");
    assert_eq!(fs::read_dir(at("copy")).unwrap().count(), 0);
}
