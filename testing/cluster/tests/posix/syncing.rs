//! `syncfs`, which reaches a mount by one of two ways, depending on the kernel.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread::{scope, sleep};
use std::time::Duration;

use baton_testing::{Cluster, eventually};
use rustix::fs::syncfs;
use rustix::mount::{UnmountFlags, unmount};

use crate::{Farm, read_write};

/// A file with a write that cannot be committed while the only server is paused.
fn unsynced_write() -> (Farm, File) {
    let farm = Farm::on(Cluster::builder().servers(1).start());
    let file = read_write(&farm.here.join("f"));
    file.write_all_at(b"first", 0).unwrap();
    syncfs(&file).unwrap();
    // The first write after a sync needs the server.
    file.write_all_at(b"first", 0).unwrap();
    farm.cluster.pause("server-0");
    file.write_all_at(b"later", 0).unwrap();
    (farm, file)
}

#[test]
fn syncfs_waits_for_a_frozen_mount_and_what_it_covered_survives_that_mount() {
    let (farm, file) = unsynced_write();
    farm.cluster.pause("mount-0");
    scope(|scope| {
        let syncing = scope.spawn(|| syncfs(&file));
        sleep(Duration::from_millis(300));
        let has_waited = !syncing.is_finished();
        ["server-0", "mount-0"].into_iter().for_each(|process| farm.cluster.resume(process));
        assert_eq!((has_waited, syncing.join().unwrap()), (true, Ok(())));
    });
    farm.cluster.kill("mount-0");
    assert_eq!(fs::read_to_string(farm.there.join("f")).unwrap(), "later");
}

#[test]
fn a_mount_that_is_killed_during_a_syncfs_fails_it_and_leaves_no_loop_device() {
    let (farm, file) = unsynced_write();
    let table = fs::read_to_string("/proc/self/mountinfo").unwrap();
    let point = format!(" {} ", farm.cluster.mount(0).display());
    let device = table.lines().find(|line| line.contains(&point)).unwrap().split(' ').nth(2);
    // It changes whenever the loop device is attached or detached.
    let read =
        || fs::read_to_string(format!("/sys/dev/block/{}/diskseq", device.unwrap())).unwrap();
    let attached = read();
    scope(|scope| {
        let syncing = scope.spawn(|| syncfs(&file));
        sleep(Duration::from_millis(300));
        farm.cluster.kill("mount-0");
        assert!(syncing.join().unwrap().is_err());
    });
    drop(file);
    unmount(farm.cluster.mount(0), UnmountFlags::DETACH).unwrap();
    eventually("the loop device is free", || read() != attached);
}

#[test]
fn syncfs_fails_on_a_mount_that_died_with_unsynced_writes() {
    let (farm, file) = unsynced_write();
    farm.cluster.kill("mount-0");
    (0..20).for_each(|_| assert!(syncfs(&file).is_err()));
}
