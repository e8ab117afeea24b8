//! What a later release has stored stops this one, and is left as it is.

use std::fs;

use baton_protocol::Level;
use baton_store::{Condition, StoreOp, StoreReply};
use baton_testing::{Cluster, command, eventually, refusal};

const NEXT: Level = Level(Level::NEWEST.0 + 1);

fn execute(cluster: &Cluster, op: StoreOp) -> StoreReply {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = baton_store::open(cluster.dir().join("store").to_str().unwrap()).await;
        store.unwrap().execute(op).await.unwrap()
    })
}

/// Puts a newer object under the key for a while.
fn with_newer(cluster: &Cluster, key: &str, check: impl FnOnce(&str)) {
    let get = || match execute(cluster, StoreOp::Get { key: key.into() }) {
        StoreReply::Found { body, .. } => Some(body),
        _ => None,
    };
    let put = |body| StoreOp::Put { key: key.into(), body, when: Condition::Always };
    let (before, newer) = (get(), NEXT.seal(key, "from the future"));
    execute(cluster, put(newer.clone()));
    check(&format!("cannot read {key}: it is in store format {NEXT}"));
    assert_eq!(get(), Some(newer), "{key}");
    execute(cluster, before.map_or(StoreOp::Delete { key: key.into() }, put));
}

#[test]
fn a_server_ends_and_says_why() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    cluster.down();
    let store = cluster.dir().join("store");
    let keys = "roster authority data/owner shard/0 end/0 data/anchor.0 quarantine/0 log/0/0000000000000000";
    for key in keys.split(' ') {
        with_newer(&cluster, key, |words| {
            let server =
                ["server", store.to_str().unwrap(), "--name=server-0", "--listen=127.0.0.1:0"];
            cluster.spawn("again", command(&server));
            eventually(&format!("it ends at {key}"), || cluster.has_ended("again"));
            let log = cluster.log("again");
            assert!(log.contains(words) && !log.contains("damaged"), "{log}");
        });
    }
}

#[test]
fn fsck_and_gc_refuse_to_judge() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    // Both would be leftovers, if the head were absent.
    let leaf = cluster.dir().join("store/leaf/i7d.0.1.1.1+");
    fs::create_dir_all(leaf.parent().unwrap()).unwrap();
    fs::write(&leaf, Level::FIRST.seal("leaf/i7d.0.1.1.1", &[0u8; 0][..])).unwrap();
    with_newer(&cluster, "dir/i7d", |words| {
        for verb in ["fsck", "gc"] {
            let why = refusal(cluster.command(&[verb]));
            assert!(why.contains(words), "{verb}: {why}");
        }
    });
    assert!(leaf.exists());
}
