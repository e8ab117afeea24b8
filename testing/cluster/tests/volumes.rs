//! Volumes and quotas, as an operator and an artist meet them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::process::Command;

use baton_testing::{Cluster, binary, command, eventually, refusal, syncfs};
use rustix::fs::statvfs;

const MIB: u64 = 1 << 20;

#[track_caller]
fn errno<T>(result: io::Result<T>) -> i32 {
    result.map(drop).unwrap_err().raw_os_error().unwrap()
}

/// Its bytes and its files.
fn usage(cluster: &Cluster, name: &str) -> [u64; 2] {
    let list = cluster.json(&["volume", "list"]);
    let volume = list["volumes"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
    ["bytes", "files"].map(|it| volume[it].as_u64().unwrap())
}

/// The size and what is used of it, in bytes and then in files.
fn df(path: &Path) -> [u64; 4] {
    let it = statvfs(path).unwrap();
    [
        it.f_blocks * it.f_frsize,
        (it.f_blocks - it.f_bfree) * it.f_frsize,
        it.f_files,
        it.f_files - it.f_ffree,
    ]
}

#[test]
fn a_new_volume_has_the_owner_group_and_mode_that_it_is_given() {
    use std::os::unix::fs::MetadataExt;
    let cluster = Cluster::builder().servers(1).mounts(1).start();
    cluster.baton(&["volume", "create", "/moana", "--owner=daemon", "--group=5001", "--mode=2775"]);
    let top = fs::metadata(cluster.mount(0).join("moana")).unwrap();
    assert_eq!((top.uid(), top.gid(), top.mode()), (1, 5001, 0o42775));
}

#[test]
fn a_runaway_job_stops_at_its_own_quota_and_loses_nothing_that_it_has_written() {
    let cluster = Cluster::start();
    cluster.baton(&["volume", "create", "/moana", "--quota", "120M", "--files", "1.2k"]);
    cluster.baton(&["volume", "create", "shared"]);
    let [moana, shared] = ["moana", "shared"].map(|it| cluster.mount(0).join(it));
    fs::create_dir(moana.join("shot")).unwrap();
    cluster.move_to("/moana/shot", "server-1");

    let (mut log, chunk) = (File::create(moana.join("shot/log")).unwrap(), vec![7; MIB as usize]);
    (0..120).for_each(|_| log.write_all(&chunk).unwrap());
    assert_eq!(errno(log.write_all(&chunk)), libc::EDQUOT);
    log.sync_all().unwrap();
    assert!(fs::read(cluster.mount(1).join("moana/shot/log")).unwrap() == chunk.repeat(120));
    (2..1200).for_each(|it| drop(File::create(moana.join(it.to_string())).unwrap()));
    assert_eq!(errno(File::create(moana.join("more"))), libc::EDQUOT);
    assert_eq!(errno(fs::create_dir(cluster.mount(1).join("moana/shot/more"))), libc::EDQUOT);
    assert_eq!(df(&cluster.mount(1).join("moana/shot")), [120 * MIB, 120 * MIB, 1200, 1200]);

    fs::write(shared.join("plate"), &chunk).unwrap();
    syncfs(&shared).unwrap();
    assert_eq!(usage(&cluster, "shared"), [MIB, 1]);
    eventually("the status shows it", || cluster.baton(&["status"]).contains("120.0 MiB (FULL)"));

    ["server-0", "server-1", "server-2"].iter().for_each(|it| cluster.kill(it));
    cluster.up();
    assert_eq!(errno(log.write_all(&chunk)), libc::EDQUOT);
    assert_eq!(usage(&cluster, "moana"), [120 * MIB, 1200]);
    cluster.baton(&["volume", "set", "/moana", "--quota", "none"]);
    log.write_all(&chunk).unwrap();
    log.sync_all().unwrap();
    assert_eq!(errno(File::create(moana.join("more"))), libc::EDQUOT);
    assert_eq!(cluster.json(&["fsck"])["sound"], true);
    drop(log);
    fs::remove_dir_all(moana.join("shot")).unwrap();
    File::create(moana.join("more")).unwrap();
    assert_eq!(usage(&cluster, "moana"), [0, 1199]);
}

#[test]
fn a_volume_keeps_its_name_and_its_files_and_goes_only_when_it_is_empty() {
    let cluster = Cluster::builder().servers(2).mounts(1).start();
    let (root, why) =
        (cluster.mount(0), |it: &[&str]| refusal(cluster.command(&[&["volume"], it].concat())));
    assert!(!root.join("moana").exists());
    cluster.baton(&["volume", "create", "/moana/"]);
    fs::create_dir(root.join("plain")).unwrap();
    fs::write(root.join("plain/frame"), "pixels").unwrap();
    let (outside, inside) = (root.join("plain/frame"), root.join("moana/frame"));

    assert_eq!(errno(fs::rename(&outside, &inside)), libc::EXDEV);
    assert_eq!(errno(fs::hard_link(&outside, &inside)), libc::EXDEV);
    assert_eq!(errno(fs::rename(root.join("moana"), root.join("vaiana"))), libc::EBUSY);
    assert_eq!(errno(fs::rename(root.join("plain"), root.join("moana"))), libc::EBUSY);
    assert_eq!(errno(fs::remove_dir(root.join("moana"))), libc::EBUSY);
    assert!(Command::new("mv").args([&outside, &inside]).status().unwrap().success());
    assert_eq!(errno(fs::hard_link(&inside, &outside)), libc::EXDEV);

    assert!(why(&["create", "/moana"]).contains("exists already"));
    assert!(why(&["create", "/plain"]).contains("is no volume"));
    assert!(why(&["set", "/plain", "--files", "5"]).contains("there is no volume /plain"));
    assert!(why(&["set", "/moana"]).contains("nothing to set"));
    cluster.move_to("/moana", "server-1");
    assert!(why(&["remove", "/moana"]).contains("not empty"));
    fs::remove_file(inside).unwrap();
    cluster.baton(&["volume", "remove", "/moana"]);
    assert!(!root.join("moana").exists());
    assert!(cluster.baton(&["volume", "list"]).contains("There are no volumes"));
    cluster.baton(&["volume", "create", "/moana"]);
    assert_eq!(usage(&cluster, "moana"), [0, 0]);
    assert_eq!(cluster.json(&["fsck"])["sound"], true);
}

#[test]
fn a_volume_is_mounted_by_itself_as_fstab_would_with_a_credential_for_it_alone() {
    let cluster = Cluster::builder().servers(2).mounts(1).tls().start();
    let (dir, moana) = (cluster.dir().to_str().unwrap(), cluster.mount(0).join("moana"));
    ["moana", "secret"]
        .iter()
        .for_each(|it| drop(cluster.baton(&["volume", "create", it, "--quota=1G"])));
    fs::create_dir_all(moana.join("seq/shot")).unwrap();
    cluster.move_to("/moana/seq", "server-1");
    let (pem, top, helper) =
        (format!("{dir}/vendor.pem"), cluster.mount(1), cluster.dir().join("mount.baton"));
    cluster.baton(&[
        "credential",
        "issue",
        dir,
        "vendor",
        "--role=read-write",
        "--volumes=moana",
        "--output",
        &pem,
    ]);
    fs::create_dir(&top).unwrap();
    let source = |volume| format!("{}:/{volume}", cluster.addresses().join(","));
    let other = command(&["mount", &source("secret"), top.to_str().unwrap(), "--credential", &pem]);
    assert!(refusal(other).contains("opens no volume /secret"));
    std::os::unix::fs::symlink(binary(), &helper).unwrap();
    let options = format!("rw,_netdev,credential={pem},log={dir}/log/mount-1.log");
    let mount = |volume| {
        Command::new(&helper).arg(source(volume)).arg(&top).args(["-o", &options]).status()
    };
    assert_eq!(
        ["moana", "moana", "secret"].map(|it| mount(it).unwrap().success()),
        [true, true, false]
    );

    fs::write(top.join("seq/shot/frame"), vec![7; MIB as usize]).unwrap();
    syncfs(&top).unwrap();
    assert_eq!(fs::metadata(moana.join("seq/shot/frame")).unwrap().len(), MIB);
    assert_eq!(df(&top)[..2], [1 << 30, MIB]);
    assert_eq!(cluster.server_of(top.join("seq").to_str().unwrap()), "server-1");

    let shot = File::open(top.join("seq/shot")).unwrap();
    assert!(!top.join("final").exists());
    fs::rename(moana.join("seq/shot"), moana.join("final")).unwrap();
    assert_eq!(rustix::fs::statat(&shot, "..", rustix::fs::AtFlags::empty()).unwrap().st_ino, 1);
    fs::rename(top.join("final"), top.join("seq/again")).unwrap();
    assert!(moana.join("seq/again/frame").exists());
    drop(shot);
    assert!(Command::new("umount").arg(&top).status().unwrap().success());
}
