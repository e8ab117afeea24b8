//! Stores that say no, or that are slow to start. Most of these are real RADOS and S3.

use std::fs;
use std::io::Write;
use std::process::Command;
use std::thread;
use std::time::Duration;

use baton_net::problems::{Kind, Severity};
use baton_test_stores::{Disk, LocalCeph};
use baton_testing::{Cluster, eventually};
use rustix::process::{Pid, Signal, kill_process};

use crate::{CEPH, MIB, assert_holds, errno, logs, noise, on, publish};

fn await_problem(cluster: &Cluster, kind: Kind) {
    eventually(&format!("the status shows {kind:?}"), || {
        cluster.status().problems.iter().any(|it| it.problem.kind == kind)
    });
    assert!(logs(cluster).contains(&kind.name().replace('_', " ")), "it is not in any log");
}

fn await_recovery(cluster: &Cluster) {
    let plate = noise(0, 3 * MIB);
    eventually("writes work again", || publish(&cluster.mount(0).join("after"), &plate).is_ok());
    assert_holds(&cluster.mount(1).join("after"), &plate);
    eventually("the status shows no error", || {
        cluster.status().problems.iter().all(|it| it.problem.severity != Severity::Error)
    });
}

/// Writes until the store is full, and then reads, takes over, restarts and removes files.
fn fill_and_empty(cluster: &Cluster, file_size: usize, once_some_are_written: impl FnOnce()) {
    let file = |mount, number: u64| cluster.mount(mount).join(number.to_string());
    let attempt = |number| publish(&file(0, number), &noise(number, file_size));
    (0..3).for_each(|number| attempt(number).unwrap());
    once_some_are_written();
    let (synced, error) = (3..).find_map(|n| attempt(n).err().map(|error| (n, error))).unwrap();
    assert_eq!(error.raw_os_error(), Some(libc::ENOSPC));
    await_problem(cluster, Kind::StoreFull);

    assert_holds(&file(1, 0), &noise(0, file_size));
    cluster.kill("server-0");
    assert_holds(&file(1, 1), &noise(1, file_size));
    fs::remove_file(file(1, 1)).unwrap();
    for process in ["mount-0", "mount-1", "server-1", "server-2"] {
        cluster.kill(process);
    }
    cluster.up();
    for number in 2..synced {
        assert_holds(&file(1, number), &noise(number, file_size));
        fs::remove_file(file(1, number)).unwrap();
    }
}

fn bucket_with_a_quota(name: &str, limit: [&str; 2]) -> String {
    let url = CEPH.new_bucket(name);
    let quota = [&["--bucket", name, "--quota-scope", "bucket"], &limit[..]].concat();
    for verb in ["set", "enable"] {
        CEPH.tool("radosgw-admin", &[&["quota", verb], &quota[..]].concat());
    }
    url
}

#[test]
fn a_bucket_at_its_quota_says_so_and_can_be_emptied() {
    let cluster = on(&bucket_with_a_quota("quota", ["--max-size", "64M"])).start();
    let df = rustix::fs::statvfs(cluster.mount(0)).unwrap();
    assert_eq!(df.f_blocks * df.f_frsize, 56 << 20, "the quota, less the reserve");
    fill_and_empty(&cluster, 2 * MIB, || {});
    await_recovery(&cluster);
}

#[test]
fn a_data_bucket_at_its_quota_says_so_and_can_be_emptied() {
    let data = bucket_with_a_quota("data-quota", ["--max-size", "32M"]);
    let cluster = on(&format!("{},data={data}", CEPH.rados_url("metadata/quota"))).start();
    fill_and_empty(&cluster, 2 * MIB, || {});
    await_recovery(&cluster);
}

/// Another user of the bucket heeds no reserve of ours, so only the ballast lets the log go on.
#[test]
fn a_bucket_that_somebody_else_fills_to_the_last_byte_can_still_be_emptied() {
    let url = bucket_with_a_quota("hogged", ["--max-size", "48M"]);
    let cluster = on(&url).start();
    let plate = noise(1, 24 * MIB);
    publish(&cluster.mount(0).join("plate"), &plate).unwrap();

    let mut number = 0;
    for size in [4 * MIB, MIB, MIB / 4, MIB / 16, 4096, 512, 64, 8, 1] {
        // The bound keeps the hog from taking each piece of ballast as it is dropped.
        let enough = number + 8;
        while number < enough && CEPH.put_object(&format!("hogged/hog/{number}"), size) {
            number += 1;
        }
    }
    await_problem(&cluster, Kind::StoreFull);
    assert_holds(&cluster.mount(1).join("plate"), &plate);
    fs::remove_file(cluster.mount(1).join("plate")).unwrap();
    await_recovery(&cluster);
}

/// Unless uploads are paced, the disks run out before Ceph notices, and all of its daemons abort.
#[test]
#[ignore = "it needs 9 GB in the directory for temporary files"]
fn a_fast_writer_that_fills_a_small_pool_is_told_so_and_kills_no_daemon() {
    let ceph = LocalCeph::with_small_disks();
    let cluster = on(&ceph.rados_url("metadata")).start();
    let (frame, file) =
        (noise(1, 64 * MIB), |mount, n: u64| cluster.mount(mount).join(n.to_string()));
    let error = (0..).find_map(|number| publish(&file(0, number), &frame).err()).unwrap();
    assert_eq!(error.raw_os_error(), Some(libc::ENOSPC));
    assert_holds(&file(1, 0), &frame);
    fs::remove_file(file(1, 0)).unwrap();
}

#[test]
#[ignore = "it needs 9 GB in the directory for temporary files"]
fn several_fast_writers_that_fill_a_small_pool_are_told_so_and_kill_no_daemon() {
    let ceph = LocalCeph::with_small_disks();
    let cluster = on(&ceph.rados_url("metadata")).mounts(4).start();
    let frame = noise(1, 16 * MIB);
    let file = |mount, n: usize| cluster.mount(mount).join(n.to_string());
    thread::scope(|scope| {
        for mount in 0..4 {
            let (file, frame) = (&file, &frame);
            scope.spawn(move || {
                let error = (0..).find_map(|n| publish(&file(mount, 4 * n + mount), frame).err());
                assert_eq!(error.unwrap().raw_os_error(), Some(libc::ENOSPC));
            });
        }
    });
    assert_holds(&file(1, 0), &frame);
    fs::remove_file(file(1, 0)).unwrap();
}

/// Blocks can take a daemon past its fail-safe ratio before the monitors have marked it full.
#[test]
fn rados_past_its_full_and_fail_safe_ratios_says_so_and_lets_files_be_read_and_removed() {
    let ceph = LocalCeph::start();
    let cluster = on(&ceph.rados_url("metadata")).start();
    let be_full_at = |ratio| {
        ceph.tool(
            "ceph",
            &["tell", "osd.*", "injectargs", &format!("--osd_failsafe_full_ratio={ratio}")],
        );
        for level in ["set-nearfull-ratio", "set-backfillfull-ratio", "set-full-ratio"] {
            ceph.tool("ceph", &["osd", level, ratio]);
        }
    };
    fill_and_empty(&cluster, MIB, || be_full_at("0.000001"));
    eventually("new names are refused too", || {
        let made = fs::create_dir(cluster.mount(0).join(format!("dir{}", fastrand::u64(..))));
        made.is_err_and(|error| error.raw_os_error() == Some(libc::ENOSPC))
    });
    be_full_at("0.95");
    await_recovery(&cluster);
}

#[test]
fn keys_that_are_withdrawn_and_given_back_give_eio_and_lose_nothing_that_was_synced() {
    let url = CEPH.bucket_of_a_new_user("withdrawn");
    let cluster = on(&format!("{},data={url}", CEPH.rados_url("metadata/keys"))).start();
    let plate = noise(1, 2 * MIB);
    publish(&cluster.mount(0).join("plate"), &plate).unwrap();

    CEPH.tool("radosgw-admin", &["user", "suspend", "--uid", "withdrawn"]);
    assert_eq!(errno(fs::read(cluster.mount(1).join("plate"))), libc::EIO);
    assert_eq!(errno(publish(&cluster.mount(0).join("new"), &plate)), libc::EIO);
    await_problem(&cluster, Kind::StoreRefuses);
    assert!(cluster.log("mount-0").contains("writes are being kept"));
    assert!(cluster.log("mount-1").contains("UserSuspended"), "the mount does not say why");

    CEPH.tool("radosgw-admin", &["user", "enable", "--uid", "withdrawn"]);
    await_recovery(&cluster);
    assert_holds(&cluster.mount(1).join("plate"), &plate);
    eventually("the kept write is stored", || fs::read(cluster.mount(1).join("new")).is_ok());
    let kept = fs::read(cluster.mount(1).join("new")).unwrap();
    assert!(!kept.is_empty() && plate.starts_with(&kept));
}

#[test]
fn keys_to_everything_that_are_withdrawn_and_given_back_give_eio_and_lose_no_write() {
    let cluster = on(&CEPH.bucket_of_a_new_user("suspended")).start();
    let mut file = fs::File::create(cluster.mount(0).join("note")).unwrap();
    // A writer that keeps writing keeps its right to buffer.
    let (mut written, mut write) = (0, || file.write_all(b"patient").is_ok());
    thread::scope(|threads| {
        let suspending = threads.spawn(|| {
            CEPH.tool("radosgw-admin", &["user", "suspend", "--uid", "suspended"]);
            await_problem(&cluster, Kind::StoreRefuses);
        });
        while !suspending.is_finished() {
            written += usize::from(write());
            thread::sleep(Duration::from_millis(100));
        }
    });
    written += usize::from(write());
    assert_eq!(errno(file.sync_all()), libc::EIO);
    assert_eq!(errno(fs::create_dir(cluster.mount(0).join("refused"))), libc::EIO);

    CEPH.tool("radosgw-admin", &["user", "enable", "--uid", "suspended"]);
    await_recovery(&cluster);
    file.sync_all().unwrap();
    assert_holds(&cluster.mount(1).join("note"), &b"patient".repeat(written));
    assert!(!cluster.mount(1).join("refused").exists());
}

#[test]
fn a_deleted_pool_is_a_refusal_and_not_a_missing_block() {
    let data = CEPH.new_pool("deleted");
    let cluster = on(&format!("{},data={data}", CEPH.rados_url("metadata/deleted"))).start();
    publish(&cluster.mount(0).join("plate"), &noise(1, 2 * MIB)).unwrap();
    CEPH.delete_pool("deleted");
    assert_eq!(errno(fs::read(cluster.mount(1).join("plate"))), libc::EIO);
    await_problem(&cluster, Kind::StoreRefuses);
    assert!(cluster.baton(&["status"]).contains("the pool has been deleted"));
}

#[test]
fn a_disk_that_turns_read_only_says_so_and_is_still_read() {
    let disk = Disk::new(64);
    let cluster = on(disk.path().to_str().unwrap()).start();
    let remount = |how: &str| {
        eventually("the disk is remounted", || {
            let mut mount = Command::new("mount");
            mount.args(["-o", how]).arg(disk.path()).output().unwrap().status.success()
        });
    };
    let plate = noise(1, MIB);
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    publish(&cluster.mount(0).join("shot/plate"), &plate).unwrap();
    // The writer gives its hold back a moment after `close`, and that takes an append.
    eventually("nobody holds the file", || cluster.gauge("holds") == 0);

    remount("remount,ro");
    await_problem(&cluster, Kind::StoreRefuses);
    await_problem(&cluster, Kind::StoreUnavailable);
    assert_eq!(fs::read_dir(cluster.mount(1).join("shot")).unwrap().count(), 1);
    assert_eq!(errno(fs::read(cluster.mount(1).join("shot/absent"))), libc::ENOENT);
    assert_holds(&cluster.mount(1).join("shot/plate"), &plate);
    assert_eq!(errno(fs::create_dir(cluster.mount(0).join("shot/take"))), libc::EIO);
    assert_eq!(errno(fs::remove_file(cluster.mount(0).join("shot/plate"))), libc::EIO);
    remount("remount,rw");
    await_recovery(&cluster);
    assert_eq!(fs::read_dir(cluster.mount(1).join("shot")).unwrap().count(), 1);
    assert_holds(&cluster.mount(1).join("shot/plate"), &plate);
}

#[test]
fn servers_and_mounts_wait_for_a_store_that_starts_after_them() {
    let ceph = LocalCeph::start();
    let cluster = on(&ceph.rados_url("metadata")).servers(1).mounts(0).start();
    let address = cluster.addresses().remove(0);
    let monitor = Pid::from_raw(ceph.pid("mon.a")).unwrap();
    kill_process(monitor, Signal::STOP).unwrap();

    let start = |name: &str, arguments: &[&str]| {
        let log = fs::File::create(cluster.dir().join(format!("log/{name}.log"))).unwrap();
        let child = cluster.command(arguments).stderr(log).spawn().unwrap();
        fs::write(cluster.dir().join(format!("run/{name}.pid")), child.id().to_string()).unwrap();
        child
    };
    let (url, mountpoint) = (ceph.rados_url("metadata"), cluster.mount(0));
    fs::create_dir_all(&mountpoint).unwrap();
    let mut late = [
        start("server-1", &["server", &url, "--name", "server-1", "--listen", "127.0.0.1:0"]),
        start("mount-0", &["mount", &address, mountpoint.to_str().unwrap()]),
    ];
    eventually("both say that they wait", || {
        assert!(late.iter_mut().all(|it| it.try_wait().unwrap().is_none()), "one has exited");
        ["server-1", "mount-0"].iter().all(|it| cluster.log(it).contains("waiting for the store"))
    });
    kill_process(monitor, Signal::CONT).unwrap();
    eventually("the server has joined", || cluster.log("server-1").contains("serving"));
    eventually("the mount works", || cluster.log("mount-0").contains("mounted"));
    publish(&mountpoint.join("plate"), &noise(1, MIB)).unwrap();
    for (name, mut child) in ["server-1", "mount-0"].into_iter().zip(late) {
        cluster.terminate(name);
        child.wait().unwrap();
    }
}
