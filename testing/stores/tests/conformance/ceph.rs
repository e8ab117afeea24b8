//! Ceph when it is full, has lost a daemon, or keeps the blocks apart.

use std::time::Duration;

use baton_store::Condition::{Absent, Always, Fence, Next};
use baton_store::{Duplicate, StoreError};
use baton_test_stores::LocalCeph;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use crate::CEPH;
use crate::handle::Handle;
use crate::suite::record;

#[tokio::test]
async fn the_data_url_reaches_the_blocks_and_nothing_else() {
    let (metadata, blocks) = (CEPH.rados_url("metadata/apart"), CEPH.s3_url("blocks/apart"));
    let server = Handle::create(&format!("{metadata},data={blocks}")).await;
    server.put("dir/1", "names", Absent).await.unwrap();
    server.put("data/1", "pixels", Always).await.unwrap();

    let client = Handle::create(&baton_store::data_url(&server.url).unwrap()).await;
    assert_eq!(client.url, blocks);
    assert_eq!(client.list("").await, [("data/1".to_owned(), 6)]);
}

/// Puts blocks until the outcome is the expected one: Ceph takes a moment to spread the word.
async fn await_blocks(store: &Handle, expected: Result<(), StoreError>) {
    let poll = async {
        loop {
            let key = format!("data/{:x}", fastrand::u64(..));
            if store.put(&key, "pixels", Always).await.map(drop) == expected {
                break assert_eq!(store.get(&key).await.is_some(), expected.is_ok());
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(120), poll).await.expect("the store never changed its mind");
}

/// These faults would disturb the other tests, so they have a cluster of their own.
#[tokio::test]
async fn rados_rides_out_a_full_cluster_and_a_frozen_daemon() {
    let ceph = LocalCeph::start();
    let store = Handle::create(&ceph.rados_url("metadata")).await;
    store.put("data/old", "pixels", Always).await.unwrap();
    // A daemon goes by the highest of the three.
    let be_full_at = |ratio| {
        for level in ["set-nearfull-ratio", "set-backfillfull-ratio", "set-full-ratio"] {
            ceph.tool("ceph", &["osd", level, ratio]);
        }
    };

    be_full_at("0.000001");
    await_blocks(&store, Err(StoreError::Full)).await;
    store.put(&record(0, 0), "unlink", Absent).await.unwrap();
    store.delete(&record(0, 0)).await;
    store.delete("data/old").await;
    be_full_at("0.95");
    await_blocks(&store, Ok(())).await;

    kill_process(Pid::from_raw(ceph.pid("osd.1")).unwrap(), Signal::STOP).unwrap();
    let keys: Vec<_> = (0..32).map(|n| record(1, n)).collect();
    try_join_all(keys.iter().map(|key| store.put(key, key.clone(), Absent))).await.unwrap();
    for key in &keys {
        assert_eq!(store.body(key).await, key);
    }
}

/// The pool has no copies, so that only some of its groups have the frozen daemon. That is never marked down.
#[tokio::test]
async fn a_log_goes_round_a_frozen_daemon_and_is_still_fenced() {
    let ceph = LocalCeph::start();
    let order = |words: &str| ceph.tool("ceph", &Vec::from_iter(words.split(' ')));
    order("config set mon mon_allow_pool_size_one true");
    order("osd pool create lone 32 32 --size 1 --autoscale-mode=off");
    let store = Handle::create(&ceph.rados_url("lone")).await;
    store.put(&record(1, 40), "fence", Fence).await.unwrap();
    order("osd set nodown");
    let home = order("osd map lone log/1");
    let daemon = format!("osd.{}", home.trim_end_matches([')', '\n']).rsplit('p').next().unwrap());
    let signal = |signal| kill_process(Pid::from_raw(ceph.pid(&daemon)).unwrap(), signal).unwrap();

    signal(Signal::STOP);
    let keys = Vec::from_iter((0..32).map(|n| record(1, n)));
    for key in &keys {
        store.put(key, key.clone(), Next).await.unwrap();
    }
    let (fenced, thaw) =
        (record(1, 40), sleep(Duration::from_secs(1)).map(|()| signal(Signal::CONT)));
    assert_eq!(tokio::join!(store.put(&fenced, "late", Next), thaw).0, Err(StoreError::Lost));
    for key in &keys {
        assert_eq!(store.put(key, "fence", Fence).await, Err(StoreError::Lost));
        assert_eq!(store.body(key).await, key);
    }
    assert_eq!(store.list("log/1/").await.len(), 33);
    join_all(keys.iter().map(|key| store.delete(key))).await;
    assert_eq!(store.list("log/").await, [(fenced, 5)]);
}

/// A busy log overruns its placement group's own, so a daemon that was away must be backfilled. If
/// another is lost before that is done, the group has one good copy and takes no writes.
#[tokio::test]
async fn a_log_goes_on_when_one_daemon_is_lost_just_after_another_has_returned() {
    let ceph = LocalCeph::start();
    ceph.tool("ceph", &["config", "set", "osd", "osd_max_pg_log_entries", "250"]);
    let store = Handle::create(&ceph.rados_url("metadata")).await;
    let kill = |osd| kill_process(Pid::from_raw(ceph.pid(osd)).unwrap(), Signal::KILL).unwrap();

    kill("osd.1");
    let keys: Vec<_> = (0..1500).map(|n| format!("log/1/{n}")).collect();
    for keys in keys.chunks(50) {
        try_join_all(keys.iter().map(|key| store.put(key, "record", Absent))).await.unwrap();
    }
    ceph.restart("osd.1");
    while !ceph.tool("ceph", &["osd", "stat"]).contains(" 3 up") {}
    kill("osd.2");
    store.put("log/1/next", "record", Absent).await.unwrap();
}

#[tokio::test]
async fn a_bucket_at_its_quota_is_full() {
    let store = Handle::create(&CEPH.s3_url("blocks/quota")).await;
    let quota = ["--bucket", "blocks", "--quota-scope", "bucket", "--max-size", "1M"];
    for verb in ["set", "enable"] {
        CEPH.tool("radosgw-admin", &[&["quota", verb], &quota[..]].concat());
    }
    assert_eq!(store.put("data/1", vec![0; 2 << 20], Always).await, Err(StoreError::Full));
    assert_eq!(store.get("data/1").await, None);
}

#[tokio::test]
async fn each_log_is_a_few_objects_in_one_place_and_trimming_leaves_none() {
    let store = Handle::create(&CEPH.rados_url("metadata/placed")).await;
    let records: Vec<_> = (0..256).map(|n| record(1, n)).chain([record(2, 257)]).collect();
    for key in records.iter().map(String::as_str).chain(["dir/1"]) {
        store.put(key, "x", Absent).await.unwrap();
    }
    let located = || {
        let listed = CEPH.tool("rados", &["--pool", "metadata", "--namespace", "placed", "ls"]);
        std::collections::BTreeSet::from_iter(listed.lines().map(String::from))
    };
    let first = (0..4).map(|stripe| format!("log/1/00000000000000+{stripe}\tlog/1"));
    let others = ["dir/1", "log/2/00000000000001+1\tlog/2"].map(String::from);
    assert_eq!(located(), first.chain(others).collect());

    for part in records.chunks(101) {
        join_all(part.iter().map(|key| store.delete(key))).await;
    }
    assert_eq!(located(), ["dir/1".to_owned()].into());
}

/// Each start of a shard has a runtime of its own, and they all share the server's store.
#[test]
fn a_trim_that_a_deposed_shard_left_half_done_does_not_harm_the_next() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (old, next) = (record(1, 0), record(1, 4));
    let store = runtime().block_on(async {
        let store = Handle::create(&CEPH.rados_url("metadata/abandoned")).await;
        store.put(&next, "x", Absent).await.unwrap();
        assert_eq!(store.delete(&old).now_or_never(), None);
        store
    });
    runtime().block_on(async {
        store.delete(&next).await;
        assert_eq!(store.get(&next).await, None);
    });
}

#[tokio::test]
async fn a_bucket_copies_a_block_by_itself() {
    let store = Handle::create(&CEPH.s3_url("blocks/duplicates")).await;
    let (from, to, block) = ("data/original", "data/copy", vec![7; 300_000]);
    let copy = Duplicate { from: from.into(), to: to.into(), len: block.len() as u64 };
    assert_eq!(store.store.duplicate(copy.clone()).await, Ok(false), "there is no original");
    store.put(from, block.clone(), Absent).await.unwrap();
    assert_eq!(store.store.duplicate(copy.clone()).await, Ok(true));
    assert!(store.body(to).await == block);
    assert_eq!(store.store.duplicate(copy).await, Ok(false), "its key is taken");

    let again = Duplicate { from: to.into(), to: "data/again".into(), len: block.len() as u64 };
    assert_eq!(store.store.duplicate(again).await, Ok(true), "a copy keeps the note");
}
