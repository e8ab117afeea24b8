//! What somebody who has taken over one render node tries to do to the film's data.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use baton_net::problems::Kind;
use baton_protocol::block;
use baton_store::{Condition, StoreOp};
use baton_testing::{Cluster, eventually};
use futures::TryStreamExt;
use tokio::runtime::Runtime;

fn publish(path: &Path, bytes: &[u8]) {
    let mut file = File::create(path).unwrap();
    file.write_all(bytes).unwrap();
    file.sync_all().unwrap();
}

fn store(cluster: &Cluster) -> String {
    cluster.dir().join("store").to_str().unwrap().into()
}

fn block_keys(cluster: &Cluster) -> Vec<String> {
    Runtime::new().unwrap().block_on(async {
        let store = baton_store::open(&store(cluster)).await.unwrap();
        store.list("data/i").map_ok(|listed| listed.key).try_collect().await.unwrap()
    })
}

/// Writes a well-formed block, as somebody who has the store's keys can.
fn replace_block(cluster: &Cluster, key: &str, payload: &[u8]) {
    let (key, (body, _)) = (key.into(), block::encode(&[payload]));
    Runtime::new().unwrap().block_on(async {
        let store = baton_store::open(&store(cluster)).await.unwrap();
        store.execute(StoreOp::Put { key, body, when: Condition::Always }).await.unwrap();
    });
}

fn a_forged_block_is_an_error_that_names_it(cluster: Cluster) {
    let genuine = vec![b'#'; 3 << 20];
    publish(&cluster.mount(0).join("renderer"), &genuine);
    let [key] = &block_keys(&cluster)[..] else { panic!("the file should be one block") };
    let mut forged = genuine.clone();
    forged[..9].copy_from_slice(b"rm -rf / ");
    replace_block(&cluster, key, &forged);

    let victim = cluster.mount(1).join("renderer");
    let tile = File::open(&victim).unwrap().read_exact_at(&mut [0; 16 << 10], 0);
    assert_eq!(tile.unwrap_err().raw_os_error(), Some(libc::EIO));
    assert!(cluster.log("mount-1").contains(key));
    eventually("the cluster reports the block", || {
        let problems = cluster.status().problems;
        problems.iter().any(|it| it.problem.kind == Kind::Damaged && it.problem.subject == *key)
    });
    let fsck = cluster.command(&["fsck", "--deep"]).output().unwrap();
    assert!(!fsck.status.success() && String::from_utf8_lossy(&fsck.stdout).contains(key));

    replace_block(&cluster, key, &genuine);
    assert!(fs::read(&victim).unwrap() == genuine);
}

#[test]
fn a_block_that_was_forged_with_the_keys_to_the_store_is_an_error_that_names_it() {
    a_forged_block_is_an_error_that_names_it(Cluster::builder().servers(1).start());
}
