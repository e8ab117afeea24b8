//! `copy_file_range`, whose blocks the store or a gateway copies.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use baton_testing::{Builder, Cluster};
use rustix::fs::{FallocateFlags, copy_file_range, fallocate};

use crate::{CEPH, MIB, assert_holds, noise, publish};

fn copy(source: &File, from: usize, target: &File, to: usize, len: usize) {
    let (mut from, mut to, end) = (from as u64, to as u64, (from + len) as u64);
    while let left @ 1.. = (end - from) as usize {
        assert!(copy_file_range(source, Some(&mut from), target, Some(&mut to), left).unwrap() > 0);
    }
}

fn copies_are_right_and_outlive_their_source(builder: Builder) {
    let cluster = builder.servers(2).gateways(2).start();
    let at = |mount, name: &str| cluster.mount(mount).join("moana").join(name);
    let fetched = || cluster.status().gateways.iter().map(|it| it.blocks.read_bytes).sum::<u64>();
    cluster.baton(&["volume", "create", "/moana"]);
    let mut cache = noise(1, 21 * MIB + 7);
    publish(&at(0, "cache"), &cache).unwrap();
    let writer = File::options().write(true).open(at(0, "cache")).unwrap();
    let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    fallocate(&writer, punch, 7 * MIB as u64, 6 * MIB as u64).unwrap();
    cache[7 * MIB..13 * MIB].fill(0);
    writer.write_all_at(b"a header that nobody has synced", 100).unwrap();
    cache[100..131].copy_from_slice(b"a header that nobody has synced");
    publish(&at(1, "live"), &noise(2, 10 * MIB)).unwrap();
    cluster.baton(&["snapshot", "create", "moana@final"]);

    let before = fetched();
    for (source, name) in [("cache", "live"), (".snapshot/final/cache", "past")] {
        let target = File::options().write(true).create(true).truncate(false).open(at(1, name));
        copy(&File::open(at(1, source)).unwrap(), 0, &target.unwrap(), 0, cache.len());
    }
    assert_eq!(fetched(), before);

    let (source, parts) =
        (File::open(at(1, "cache")).unwrap(), File::create(at(1, "parts")).unwrap());
    let mut expected = vec![0; 30 * MIB];
    parts.set_len(expected.len() as u64).unwrap();
    for (from, to, len) in [(0, 8, 21), (1, 5, 15), (14, 3, 7), (3, 3, 2), (19, 27, 2)] {
        let (from, to, len) = (from * MIB + 3, to * MIB + 3, len * MIB);
        copy(&source, from, &parts, to, len);
        expected[to..to + len].copy_from_slice(&cache[from..from + len]);
    }

    drop((source, writer));
    fs::remove_file(at(0, "cache")).unwrap();
    cluster.baton(&["snapshot", "delete", "moana@final"]);
    for mount in [0, 1] {
        ["live", "past"].iter().for_each(|name| assert_holds(&at(mount, name), &cache));
        assert_holds(&at(mount, "parts"), &expected);
    }
    assert_eq!(cluster.json(&["fsck", "--deep"])["sound"], true);
}

#[test]
fn in_a_directory() {
    copies_are_right_and_outlive_their_source(Cluster::builder());
}

#[test]
fn on_rados() {
    let store = CEPH.rados_url("metadata/copies");
    copies_are_right_and_outlive_their_source(Cluster::builder().option("--store", &store));
}

#[test]
fn on_s3() {
    let store = CEPH.s3_url("metadata/copies");
    copies_are_right_and_outlive_their_source(Cluster::builder().option("--store", &store));
}

#[test]
fn a_copy_that_no_allowance_has_room_for_is_read_and_written() {
    let cluster = Cluster::builder().servers(1).gateways(1);
    let cluster = cluster.env("BATON_UNCOMMITTED_PER_SESSION", "5MiB").start();
    let (cache, at) = (noise(1, 12 * MIB), |name: &str| cluster.mount(0).join(name));
    publish(&at("cache"), &cache).unwrap();
    let target = File::create(at("copy")).unwrap();
    copy(&File::open(at("cache")).unwrap(), 0, &target, 0, cache.len());
    assert_holds(&cluster.mount(1).join("copy"), &cache);
}
