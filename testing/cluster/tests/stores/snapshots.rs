//! The life of snapshots on RADOS and S3, from their taking, through a mirror, to the return of their space.

use std::collections::BTreeSet;
use std::fs;

use baton_protocol::BlockId;
use baton_testing::tree::describe;
use baton_testing::{Clients, eventually};
use futures::TryStreamExt;

use crate::{CEPH, MIB, noise, publish};

fn snapshots_keep_their_blocks_until_they_are_deleted_or_expire(url: &str, vault: &str) {
    let cluster = crate::on(url).gateways(1).start();
    let runtime = &Clients::of(&cluster).runtime;
    let store = runtime.block_on(baton_store::open(url)).unwrap();
    let blocks = || -> BTreeSet<_> {
        let listed: Vec<_> = runtime.block_on(store.list("data/").try_collect()).unwrap();
        let blocks = listed.iter().filter_map(|it| BlockId::from_key(&it.key));
        blocks.filter(|(file, _)| !file.is_directory()).collect()
    };
    cluster.baton(&["volume", "create", "/moana"]);
    let [ours, theirs] = [0, 1].map(|it| cluster.mount(it).join("moana"));
    let snapshots = || {
        let all = fs::read_dir(theirs.join(".snapshot")).unwrap();
        BTreeSet::from_iter(all.map(|it| it.unwrap().path()))
    };
    let render = |seed| {
        for (name, len) in [("shot/cache", 5 * MIB), ("shot/log", 100), ("plate", MIB)] {
            publish(&ours.join(name), &noise(seed, len)).unwrap();
        }
        describe(&ours)
    };
    fs::create_dir(ours.join("shot")).unwrap();
    cluster.move_to("/moana/shot", "server-1");

    let first = render(1);
    cluster.baton(&["snapshot", "create", "moana@first"]);
    let (by_hand, second) = (snapshots().pop_first().unwrap(), render(2));
    cluster.baton(&["volume", "set", "moana", "--keep", "1s=500"]);
    eventually("the schedule has begun", || snapshots().len() > 1);
    let scheduled = snapshots().into_iter().find(|it| *it != by_hand).unwrap();
    fs::remove_dir_all(ours.join("shot")).unwrap();
    fs::remove_file(ours.join("plate")).unwrap();
    rustix::fs::syncfs(fs::File::open(&ours).unwrap()).unwrap();
    cluster.kill("server-1");
    cluster.baton(&["gc"]);
    assert_eq!((describe(&by_hand), describe(&scheduled)), (first.clone(), second));

    cluster.baton(&["volume", "set", "moana", "--keep", "1s=1"]);
    cluster.baton(&["mirror", "moana", vault, "--no-snapshot", "--keep", "daily=1"]);
    eventually("only the first has blocks", || !scheduled.exists() && blocks().len() == 3);
    assert_eq!(describe(&ours.join(".snapshot/first")), first);
    cluster.baton(&["fsck", "--deep"]);
    cluster.baton(&["snapshot", "delete", "moana@first"]);
    eventually("no block is left", || blocks().is_empty());

    cluster.baton(&["restore", &format!("{vault}@first"), "/restored"]);
    assert_eq!(describe(&cluster.mount(0).join("restored")), first);
    cluster.baton(&["mirror", "moana", vault]);
    let mirror = runtime.block_on(baton_store::open(vault)).unwrap();
    let left: Vec<_> = runtime.block_on(mirror.list("data/").try_collect()).unwrap();
    assert!(left.iter().map(|it| it.size).sum::<u64>() < MIB as u64, "{left:?}");
}

#[test]
fn snapshots_come_and_go_on_rados() {
    let (metadata, data) = (CEPH.rados_url("metadata"), CEPH.rados_url("blocks"));
    snapshots_keep_their_blocks_until_they_are_deleted_or_expire(
        &format!("{metadata},data={data}"),
        &CEPH.rados_url("blocks/vault"),
    );
}

#[test]
fn snapshots_come_and_go_on_s3() {
    snapshots_keep_their_blocks_until_they_are_deleted_or_expire(
        &CEPH.s3_url("metadata/film"),
        &CEPH.s3_url("metadata/vault"),
    );
}
