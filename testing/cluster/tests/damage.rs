//! A store that has lost objects, and copies of the metadata, on real servers and mounts.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use baton_net::problems::Kind;
use baton_test_stores::Disk;
use baton_testing::{Cluster, command, eventually, refusal, syncfs};

const EIO: Option<i32> = Some(5);

fn builder() -> baton_testing::Builder {
    Cluster::builder().servers(2).leases(Duration::from_secs(1), Duration::from_secs(3))
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files_under(&entry.path())).collect(),
        Err(_) => vec![path.into()],
    }
}

fn blocks_in(store: &Path) -> usize {
    let is_block = |file: &PathBuf| fs::metadata(file).is_ok_and(|it| it.len() >= 1_000_000);
    files_under(&store.join("data")).into_iter().filter(is_block).count()
}

fn write_synced(path: PathBuf, byte: u8) {
    fs::write(&path, vec![byte; 1_000_000]).unwrap();
    syncfs(&path).unwrap();
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn damaged(cluster: &Cluster) -> Vec<String> {
    let output = cluster.command(&["status", "--json"]).output().unwrap();
    let status: baton_net::admin::Status = serde_json::from_slice(&output.stdout).unwrap();
    let problems = status.problems.into_iter().map(|it| it.problem);
    problems.filter(|it| it.kind != Kind::NoKeepers).map(|it| it.subject).collect()
}

#[test]
fn a_lost_directory_object_fails_its_files_alone_loses_no_block_and_can_be_put_back() {
    // The machine's disk may be nearly full, and that would be a problem too.
    let disk = Disk::new(256);
    let store = disk.path().join("store");
    let cluster = builder().option("--store", store.to_str().unwrap()).start();
    cluster.baton(&["balancer", "off"]);
    let (here, there) = (cluster.mount(0), cluster.mount(1));
    fs::create_dir_all(here.join("shot/take")).unwrap();
    ["shot/plate", "shot/matte"].iter().for_each(|file| write_synced(here.join(file), 7));
    let key = format!("dir/{}", cluster.json(&["where", "/shot"])["id"].as_str().unwrap());
    let object = store.join(format!("{key}+"));
    eventually("all is written back", || cluster.gauge("dirty_bytes") == 0);
    let reader = File::open(there.join("shot/plate")).unwrap();
    let mut writer = OpenOptions::new().append(true).open(here.join("shot/plate")).unwrap();
    writer.write_all(b"!").and_then(|()| writer.sync_all()).unwrap();
    drop(writer);

    let saved = fs::read(&object).unwrap();
    fs::remove_file(&object).unwrap();
    cluster.move_to("/shot", "server-1");
    assert_eq!(reader.read_at(&mut [0; 100], 0).unwrap_err().raw_os_error(), EIO);
    assert_eq!(fs::create_dir(there.join("shot/other")).unwrap_err().raw_os_error(), EIO);
    write_synced(here.join("elsewhere"), 8);
    assert!(refusal(cluster.command(&["gc"])).contains("kept 2 blocks"));
    eventually("status shows it", || damaged(&cluster) == [key.clone()]);
    assert!(cluster.log("server-1").contains(&key));
    let fsck = cluster.command(&["fsck"]).output().unwrap();
    assert!(!fsck.status.success() && String::from_utf8_lossy(&fsck.stdout).contains(&key));

    fs::write(&object, saved).unwrap();
    eventually("it is mended", || damaged(&cluster).is_empty());
    assert_eq!(fs::read(there.join("shot/plate")).unwrap(), [&[7; 1_000_000][..], b"!"].concat());
    assert_eq!(fs::read(there.join("shot/matte")).unwrap(), [7; 1_000_000]);
    cluster.baton(&["fsck", "--deep"]);

    // A lost block is known only to the mount that needs it, which tells the servers.
    let is_block = |file: &PathBuf| fs::read(file).is_ok_and(|it| it.starts_with(&[8; 100]));
    fs::remove_file(files_under(&store.join("data")).into_iter().find(is_block).unwrap()).unwrap();
    assert_eq!(fs::read(there.join("elsewhere")).unwrap_err().raw_os_error(), EIO);
    eventually("status shows it", || damaged(&cluster).iter().any(|key| key.starts_with("data/")));
}

#[test]
fn a_write_whose_flush_meets_damage_is_kept_until_that_is_mended() {
    let cluster = builder().start();
    cluster.baton(&["balancer", "off"]);
    let (here, there) = (cluster.mount(0), cluster.mount(1));
    fs::create_dir(here.join("shot")).unwrap();
    let log = File::create(here.join("shot/log")).unwrap();
    let name = format!("{}+", cluster.json(&["where", "/shot"])["id"].as_str().unwrap());
    let object = cluster.dir().join("store/dir").join(&name);
    // Until then the head may be the empty one, which nobody would miss.
    eventually("it is written back", || object.metadata().is_ok_and(|it| it.len() > 32));
    let saved = fs::read(&object).unwrap();
    fs::remove_file(&object).unwrap();
    // A writer that keeps writing keeps its right to buffer, until a flush is refused. It overwrites
    // too, since an append needs no page once a flush has come ahead of the move.
    let mut written = 0;
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.move_to("/shot", "server-1"));
        eventually("a write is refused", || {
            let appended = log.write_all_at(b"!", written as u64).map(|()| written += 1);
            appended.and_then(|()| log.write_all_at(b"!", 0)).is_err()
        });
    });

    // The hold outlasts a write lease of this.
    std::thread::sleep(Duration::from_secs(4));
    File::create(here.join("elsewhere")).unwrap().sync_all().unwrap();
    fs::write(&object, saved).unwrap();
    eventually("it is stored", || log.sync_all().is_ok());
    assert_eq!(fs::read(there.join("shot/log")).unwrap(), b"!".repeat(written));
}

#[test]
fn no_server_starts_without_one_of_the_file_systems_own_objects_and_fsck_names_it() {
    let cluster = builder().mounts(0).start();
    let store = cluster.dir().join("store");
    let url = store.to_str().unwrap();
    for name in ["superblock", "roster", "authority", "owner"] {
        let is_named = |file: &PathBuf| file.ends_with(format!("{name}+"));
        let object = files_under(&store).into_iter().find(is_named).unwrap();
        let saved = fs::read(&object).unwrap();
        for is_lost in [false, true] {
            fs::write(&object, &saved[1..]).unwrap();
            if is_lost {
                fs::remove_file(&object).unwrap();
            }
            let server = command(&["server", url, "--name=new", "--listen=127.0.0.1:0"]);
            assert!(refusal(server).contains(name), "{name}");
            let fsck = cluster.command(&["fsck"]).output().unwrap();
            assert!(String::from_utf8_lossy(&fsck.stdout).contains(name), "{name}");
        }
        refusal(command(&["format", url]));
        fs::write(&object, saved).unwrap();
    }
}

#[test]
fn a_copy_of_the_metadata_is_never_served_against_the_originals_blocks_until_it_is_adopted() {
    let scratch = tempfile::tempdir().unwrap();
    let [original, backup, newest, blocks] =
        ["original", "backup", "newest", "blocks"].map(|name| scratch.path().join(name));
    let url = |metadata: &Path| format!("{},data={}", metadata.display(), blocks.display());
    let cluster = builder().mounts(1).option("--store", &url(&original)).start();
    write_synced(cluster.mount(0).join("old"), 1);
    cluster.down();
    copy(&original, &backup);

    // At another URL it is refused however fresh it is, and cannot be adopted from under servers.
    let drill = || command(&["server", &url(&backup), "--name=drill", "--listen=127.0.0.1:0"]);
    assert!(refusal(drill()).contains("is a copy"));
    cluster.up();
    write_synced(cluster.mount(0).join("new"), 2);
    assert!(refusal(drill()).contains("is a copy"));
    assert!(refusal(command(&["adopt", &url(&backup)])).contains("--discard-newer"));
    let adopt = |metadata: &Path| command(&["adopt", &url(metadata), "--discard-newer"]);
    assert!(refusal(adopt(&backup)).contains("servers are using"));

    // At the same URL, its shards refuse to run.
    cluster.down();
    fs::rename(&original, &newest).unwrap();
    copy(&backup, &original);
    let mut up = cluster.command(&["up", cluster.dir().to_str().unwrap()]).spawn().unwrap();
    eventually("both shards say why", || {
        let logs = cluster.log("server-0") + &cluster.log("server-1");
        let says = |log| logs.lines().any(|it| it.contains(log) && it.contains("baton adopt"));
        says("log/0/") && says("log/1/")
    });
    assert!(cluster.status().servers.iter().flat_map(|it| &it.shards).all(|it| !it.serving));
    up.kill().and_then(|()| up.wait()).unwrap();
    cluster.down();
    assert_eq!(blocks_in(&blocks), 2);

    // An operator who really is restoring says so.
    assert!(adopt(&original).output().unwrap().status.success());
    cluster.up();
    assert_eq!(fs::read(cluster.mount(0).join("old")).unwrap(), [1; 1_000_000]);
    assert_eq!(cluster.json(&["gc"])["blocks_deleted"], 1);
}

#[test]
fn fsck_goes_on_beyond_a_lost_leaf_and_below_a_lost_head() {
    let cluster = builder().servers(1).mounts(0).start();
    let fill = "bench rate --kind fill --name a --files 6000 --per-directory 3000 --seconds 120";
    cluster.baton(&Vec::from_iter(fill.split(' ')));
    let id = |path| cluster.json(&["where", path])["id"].as_str().unwrap().to_owned();
    let (large, parent) = (id("/a/p00/seq0000/sh0010"), id("/a/p01/seq0000"));
    let store = cluster.dir().join("store");
    let bytes_under = |folder| -> u64 {
        files_under(&store.join(folder)).iter().flat_map(fs::metadata).map(|it| it.len()).sum()
    };
    eventually("only pages have the files", || {
        cluster.gauge("dirty_bytes") == 0 && bytes_under("log") + bytes_under("snap") < 100_000
    });
    cluster.down();
    let is_its = |leaf: &PathBuf| leaf.to_str().unwrap().contains(&format!("/{large}."));
    let leaves = files_under(&store.join("leaf")).into_iter().filter(is_its);
    let key =
        |leaf: &Path| format!("leaf/{}", leaf.file_name().unwrap().display()).replace('+', "");
    let inodes =
        |leaf: &PathBuf| baton_shard::inodes_in(&key(leaf), &fs::read(leaf).unwrap()).unwrap();
    let of_names = Vec::from_iter(leaves.filter(|leaf| inodes(leaf).is_empty())).pop().unwrap();
    fs::remove_file(&of_names).unwrap();
    fs::remove_file(store.join(format!("dir/{parent}+"))).unwrap();
    cluster.up();

    let output = cluster.command(&["fsck", "--json"]).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["files"], 6000);
    let all = |fault: &str, field: &str| {
        let problems = report["problems"].as_array().unwrap().iter();
        Vec::from_iter(problems.filter(|it| it["fault"] == fault).map(|it| it[field].clone()))
    };
    assert_eq!(all("damaged_object", "subject"), [format!("dir/{parent}"), key(&of_names)]);
    assert_eq!(all("unreadable", "path"), ["/a/p00/seq0000/sh0010", "/a/p01/seq0000"]);
    assert!((100..3000).contains(&all("nameless", "subject").len()));
}
