//! `baton import`, `du` and `rm`, judged through a mount.

mod clones;

use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use baton_testing::tree::describe;
use baton_testing::{Clients, Cluster, eventually, refusal};
use rustix::fs::{CWD, FileType, Mode, XattrFlags, lsetxattr, makedev, mknodat};

const MIB: usize = 1 << 20;

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::fill(&mut bytes);
    bytes
}

fn source(cluster: &Cluster) -> PathBuf {
    let source = cluster.dir().join("filer");
    fs::create_dir(&source).unwrap();
    source
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

/// The owner, user 5001, the group, the mask and others.
fn acl() -> Vec<u8> {
    let entries = [(1, 7, !0), (2, 5, 5001), (4, 4, !0), (0x10, 5, !0), (0x20, 0, !0)];
    let entries = entries.map(|(tag, may, id): (u8, u8, u32)| [[tag, 0, may, 0], id.to_le_bytes()]);
    [&[2, 0, 0, 0], entries.as_flattened().as_flattened()].concat()
}

fn every_kind_of_file(cluster: &Cluster) -> PathBuf {
    let source = source(cluster);
    let at = |name: &str| source.join(name);
    ["shot/empty", "frames"].iter().for_each(|it| fs::create_dir_all(at(it)).unwrap());
    for len in [0, 1, 16 << 10, (16 << 10) + 1, 4 * MIB, 9 * MIB + 3] {
        fs::write(at(&format!("shot/{len}")), noise(len)).unwrap();
    }
    (0..1200).for_each(|it| fs::write(at(&format!("frames/{it}")), noise(it * 13)).unwrap());
    for name in [&b"new\nline"[..], b"\xff\xfe", b"-rf *", &[b'n'; 255]] {
        fs::write(source.join(OsStr::from_bytes(name)), name).unwrap();
    }
    let sparse = File::create(at("sparse")).unwrap();
    sparse.write_all_at(&noise(8192), 5 << 30).unwrap();
    sparse.set_len(1 << 40).unwrap();
    fs::hard_link(at("shot/1"), at("frames/again")).unwrap();
    fs::hard_link(at("shot/4194304"), at("plate")).unwrap();
    symlink("/nowhere", at("dangling")).unwrap();
    symlink("shot", at("latest")).unwrap();
    mknodat(CWD, at("fifo"), FileType::Fifo, Mode::RUSR, 0).unwrap();
    mknodat(CWD, at("device"), FileType::CharacterDevice, Mode::RUSR, makedev(300, 700)).unwrap();
    ["shot/16385", "latest", "frames"]
        .iter()
        .for_each(|it| lchown(at(it), Some(7), Some(8)).unwrap());
    for (name, attribute, value) in [
        ("shot/16385", "system.posix_acl_access", acl()),
        ("shot/16385", "user.lens", noise(900)),
        ("shot/1", "user.empty", Vec::new()),
        ("shot", "system.posix_acl_default", acl()),
        ("", "user.show", noise(5)),
    ] {
        lsetxattr(at(name), attribute, &value, XattrFlags::empty()).unwrap();
    }
    fs::set_permissions(at("shot/16385"), PermissionsExt::from_mode(0o6750)).unwrap();
    source
}

#[test]
fn every_kind_of_file_is_imported_counted_and_removed() {
    let cluster = Cluster::builder().tls().gateways(1).start();
    let (source, copy) = (every_kind_of_file(&cluster), cluster.mount(0).join("moana"));
    let at = |name: &str| source.join(name);
    cluster.baton(&["volume", "create", "/moana"]);
    let report = cluster.json(&["import", text(&source), "/moana"]);
    assert_eq!([&report["files"], &report["hard_links"], &report["directories"]], [1215, 2, 3]);
    assert_eq!(describe(&copy), describe(&source));
    let again = cluster.json(&["import", text(&source), text(&copy), "--checksum"]);
    assert_eq!([&again["files"], &again["unchanged"]], [0, 1217]);

    cluster.move_to("/moana/shot", "server-1");
    fs::write(copy.join("shot/unsynced"), "12345").unwrap();
    assert_eq!(cluster.json(&["du", "-sh", "/moana"])["path"], "/moana");
    let du = cluster.json(&["du", "/moana", "--depth", "1"]);
    let volume = &cluster.json(&["volume", "list"])["volumes"][0];
    assert_eq!([&du["files"], &du["directories"]], [1216, 3]);
    assert_eq!(du["bytes"], volume["bytes"]);
    assert!(du["bytes"].as_u64() < Some(1 << 30) && du["apparent_bytes"].as_u64() > Some(1 << 40));
    assert_eq!(du["below"][1]["path"], "/moana/shot");

    let shortcut = cluster.dir().join("shortcut");
    symlink(copy.join("shot"), &shortcut).unwrap();
    for (path, why) in [
        (text(&shortcut), "symbolic link"),
        ("/", "whole file system"),
        ("/moana/", "--whole-volume"),
        ("moana/shot", "no plain path"),
        ("/moana/shot/..", "by its name"),
        ("/moana/latest/empty", "symbolic link"),
        ("/moana/none", "there is no /moana/none"),
        ("", "empty"),
    ] {
        assert!(refusal(cluster.command(&["rm", path])).contains(why), "{path}");
    }
    assert_eq!(cluster.json(&["rm", "/moana/latest"])["files"], 1);
    assert_eq!(cluster.json(&["rm", "-rf", text(&copy.join("shot"))])["directories"], 2);
    assert!(fs::read(copy.join("plate")).unwrap() == fs::read(at("plate")).unwrap());
    cluster.baton(&["rm", "/moana", "--whole-volume"]);
    assert_eq!(fs::read_dir(&copy).unwrap().count(), 0);
    cluster.baton(&["fsck"]);
}

#[test]
fn an_import_that_was_stopped_goes_on_and_replaces_nobodys_work_unasked() {
    let cluster = Cluster::start();
    let (source, copy) = (source(&cluster), cluster.mount(0).join("moana/shot"));
    // Each island of data is a piece, so the copy is synced several times.
    let cache = File::create(source.join("cache")).unwrap();
    (0..700).for_each(|it| cache.write_all_at(&noise(4096), it * MIB as u64).unwrap());
    fs::write(source.join("scene"), "old").unwrap();
    cluster.baton(&["volume", "create", "/moana", "--quota", "2400KiB"]);
    let import = ["import", text(&source), "/moana/shot"];
    assert!(refusal(cluster.command(&import)).contains("quota"));
    let names = fs::read_dir(&copy).unwrap().map(|it| it.unwrap().file_name());
    let [part] = &Vec::from_iter(names.filter(|it| it != "scene"))[..] else { panic!("no part") };
    let unfinished = fs::metadata(copy.join(part)).unwrap();
    assert!(part != "cache" && unfinished.mode() & 0o7777 == 0);
    let islands = unfinished.len().div_ceil(MIB as u64);
    assert!(islands >= 512, "{islands}");
    // As if the import had died with writes in its buffer.
    let clients = Clients::of(&cluster);
    let (client, write) = (clients.client(), baton_client::Access::Write);
    let file = clients.run(client.paths().open(Path::new("/moana/shot").join(part), write));
    file.lost(0..1, &baton_client::Error::Lost);
    clients.runtime.block_on(client.record_losses());
    let losses = || clients.runtime.block_on(client.recorded_losses(Duration::from_secs(60))).files;
    assert_eq!(losses().len(), 1);
    cluster.baton(&["volume", "set", "/moana", "--quota", "none"]);
    assert_eq!(cluster.json(&import)["bytes"], (700 - islands) * 4096);
    assert_eq!(losses(), []);
    assert_eq!(describe(&copy), describe(&source));

    fs::write(copy.join("scene"), "new").unwrap();
    let refused = cluster.command(&import).output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stderr).contains("--replace"));
    let scene = File::open(copy.join("scene")).unwrap();
    scene.set_modified(fs::metadata(source.join("scene")).unwrap().modified().unwrap()).unwrap();
    assert_eq!(cluster.json(&import)["unchanged"], 2);
    assert_eq!(fs::read(copy.join("scene")).unwrap(), b"new");
    assert_eq!(cluster.json(&[&import[..], &["--checksum", "--replace"]].concat())["files"], 1);
    assert_eq!(describe(&copy), describe(&source));

    let into_itself = ["import", text(&copy), "/moana/shot/again"];
    assert!(refusal(cluster.command(&into_itself)).contains("inside"));
    assert!(refusal(cluster.command(&["import", "/no/such", "/moana"])).contains("/no/such"));
}

#[test]
fn an_import_outlasts_its_own_death_a_move_and_a_servers_death() {
    let cluster = Cluster::start();
    let (source, copy) = (source(&cluster), cluster.mount(0).join("show"));
    for dir in (0..60).map(|it| source.join(format!("seq{}/shot{it}", it % 7))) {
        fs::create_dir_all(&dir).unwrap();
        (0..40).for_each(|it| fs::write(dir.join(it.to_string()), noise(it * 500)).unwrap());
        fs::hard_link(source.join("seq0/shot0/39"), dir.join("shared")).unwrap();
    }
    let import = || cluster.command(&["import", text(&source), "/show", "-j4"]).spawn().unwrap();
    let mut first = import();
    eventually("it has begun", || copy.join("seq0").exists());
    first.kill().unwrap();
    first.wait().unwrap();
    let mut second = import();
    cluster.move_to("/show", "server-1");
    cluster.kill("server-1");
    assert!(second.wait().unwrap().success());
    assert_eq!(describe(&copy), describe(&source));
}

#[test]
fn w219_names_that_are_no_longer_links_of_one_file_get_their_own_modes() {
    let cluster = Cluster::start();
    let (source, copy) = (source(&cluster), cluster.mount(0).join("shot"));
    let (one, other) = (source.join("one"), source.join("other"));
    fs::write(&one, "pixels").unwrap();
    fs::hard_link(&one, &other).unwrap();
    cluster.baton(&["import", text(&source), "/shot"]);

    fs::remove_file(&other).unwrap();
    fs::write(&other, "pixels").unwrap();
    let other = File::open(other).unwrap();
    other.set_modified(fs::metadata(one).unwrap().modified().unwrap()).unwrap();
    other.set_permissions(fs::Permissions::from_mode(0o400)).unwrap();
    cluster.baton(&["import", text(&source), "/shot", "--replace"]);
    assert_eq!(describe(&copy), describe(&source));
}
