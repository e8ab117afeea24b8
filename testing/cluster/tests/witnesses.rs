//! Early answers on real processes: what survives the loss of two servers, and of all of them.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use baton_net::admin::ShardReport;
use baton_protocol::ShardId;
use baton_protocol::witness::Deposit;
use baton_store::{StoreOp, StoreReply};
use baton_testing::{Clients, Cluster, eventually, syncfs};

const SERVERS: [&str; 3] = ["server-0", "server-1", "server-2"];

/// Returns once the shard that owns everything answers early.
fn cluster(mounts: usize) -> Cluster {
    let cluster = Cluster::builder().mounts(mounts).option("--witnesses", "on").start();
    eventually("it has witnesses", || !first_shard(&cluster).witnesses.is_empty());
    cluster
}

fn first_shard(cluster: &Cluster) -> ShardReport {
    let shards = cluster.status().servers.into_iter().flat_map(|server| server.shards);
    shards.filter(|shard| shard.id == ShardId(0)).max_by_key(|shard| shard.term).unwrap()
}

/// Until it is dropped, one folder of the store is out of reach, under a mount that nobody serves.
/// A read-only folder would be a refusal, which fails calls until the shard has tried again.
struct Stalled(PathBuf);

impl Stalled {
    fn of(cluster: &Cluster, folder: &str) -> Stalled {
        let folder = cluster.dir().join("store").join(folder);
        fs::create_dir_all(&folder).unwrap();
        let device = fs::File::options().read(true).write(true).open("/dev/fuse").unwrap();
        let options = "fd=0,rootmode=40000,user_id=0,group_id=0,allow_other";
        let mut mount = Command::new("mount");
        mount.args(["-i", "-t", "fuse", "-o", options, "stalled"]).arg(&folder).stdin(device);
        assert!(mount.status().unwrap().success());
        Stalled(folder)
    }
}

impl Drop for Stalled {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

/// Makes a directory that the store cannot have, and returns its path. A busy machine may keep the
/// shard from answering early just then, in which case the store is let in and another is made.
fn mkdir_ahead_of_the_store(
    cluster: &Cluster,
    mkdir: impl Fn(&str) + Sync,
) -> (String, [Stalled; 2]) {
    for path in (0..50).map(|number| format!("early{number}")) {
        let stalled = std::thread::scope(|scope| {
            // The note of the log's end carries the records that are being appended.
            let stalled = ["log/0", "end"].map(|folder| Stalled::of(cluster, folder));
            let making = scope.spawn(|| mkdir(&path));
            std::thread::sleep(Duration::from_millis(200));
            making.is_finished().then_some(stalled)
        });
        if let Some(stalled) = stalled {
            return (path, stalled);
        }
        std::thread::sleep(Duration::from_millis(500));
    }
    panic!("nothing was answered early");
}

#[test]
fn losing_the_owner_and_a_witness_while_the_store_is_stalled_changes_no_answer() {
    let cluster = cluster(0);
    let clients = Clients::of(&cluster);
    let client = clients.client();
    let mkdir = |path: &str| _ = clients.run(client.paths().mkdir(format!("/{path}")));
    let (path, stalled) = mkdir_ahead_of_the_store(&cluster, mkdir);

    cluster.kill("server-0");
    cluster.kill("server-1");
    drop(stalled);
    assert!(clients.run(clients.client().paths().exists(format!("/{path}"))));
    clients.run(client.sync_all());
    assert!(cluster.log("server-2").contains("took edits over from a witness"));
}

#[test]
fn a_successor_that_can_reach_neither_witness_finds_the_answer_in_their_deposit() {
    let cluster = cluster(0);
    let clients = Clients::of(&cluster);
    let client = clients.client();
    let mkdir = |path: &str| _ = clients.run(client.paths().mkdir(format!("/{path}")));
    let (path, stalled) = mkdir_ahead_of_the_store(&cluster, mkdir);
    let url = cluster.dir().join("store").display().to_string();
    let deposit = async || {
        let (store, key) = (baton_store::open(&url).await.unwrap(), Deposit::key(ShardId(0)));
        Ok(store.execute(StoreOp::Get { key }).await.unwrap())
    };
    eventually("the name is deposited", || {
        let StoreReply::Found { body, .. } = clients.run(deposit()) else { return false };
        body.windows(path.len()).any(|it| it == path.as_bytes())
    });

    SERVERS.iter().for_each(|server| cluster.kill(server));
    drop(stalled);
    cluster.up();
    assert!(clients.run(clients.client().paths().exists(format!("/{path}"))));
    clients.run(client.sync_all());
    assert_eq!(first_shard(&cluster).gauges["blind_fences"], 1);
    cluster.baton(&["fsck"]);
}

#[test]
fn losing_every_server_loses_nothing_synced_and_the_mount_reports_the_rest() {
    let cluster = cluster(2);
    let (mount, other) = (cluster.mount(0), cluster.mount(1));
    fs::create_dir(mount.join("synced")).unwrap();
    fs::File::open(&mount).unwrap().sync_all().unwrap();
    let mkdir = |path: &str| fs::create_dir(mount.join(path)).unwrap();
    let no_deposits = Stalled::of(&cluster, "tail");
    let (path, stalled) = mkdir_ahead_of_the_store(&cluster, mkdir);

    SERVERS.iter().for_each(|server| cluster.kill(server));
    drop((stalled, no_deposits));
    cluster.up();
    assert!(other.join("synced").is_dir() && !other.join(&path).exists());
    assert_eq!(syncfs(&mount).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert!(!mount.join(&path).exists());
    assert!(fs::File::open(&mount).unwrap().sync_all().is_err());
    assert!(cluster.log("mount-0").contains("both of its witnesses"));
    assert_eq!(first_shard(&cluster).gauges["blind_fences"], 1);
    assert!(cluster.baton(&["status"]).contains("Blind fences: "));

    mkdir(&path);
    syncfs(&mount).and(syncfs(&other)).unwrap();
    cluster.baton(&["fsck"]);
}

#[test]
fn mounts_that_began_without_witnesses_lose_nothing_synced_once_they_are_switched_on() {
    let cluster = Cluster::builder().mounts(2).option("--witnesses", "off").start();
    let (mount, other) = (cluster.mount(0), cluster.mount(1));
    fs::write(mount.join("before"), "pixels").unwrap();
    let root = fs::File::open(&other).unwrap();
    cluster.baton(&["witnesses", "on"]);
    eventually("it has witnesses", || !first_shard(&cluster).witnesses.is_empty());

    let mkdir = |path: &str| fs::create_dir(mount.join(path)).unwrap();
    let (path, stalled) = mkdir_ahead_of_the_store(&cluster, mkdir);
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| root.sync_all());
        std::thread::sleep(Duration::from_millis(300));
        let has_succeeded = sync.is_finished() && sync.join().unwrap().is_ok();
        drop(stalled);
        assert!(!has_succeeded, "a sync has not waited for the store");
    });
    eventually("the name is there", || other.join(&path).is_dir());
}

#[test]
fn switching_witnesses_off_waits_until_the_store_has_what_was_answered() {
    let cluster = cluster(0);
    let clients = Clients::of(&cluster);
    let client = clients.client();
    let mkdir = |path: &str| _ = clients.run(client.paths().mkdir(format!("/{path}")));
    let no_deposits = Stalled::of(&cluster, "tail");
    let (path, stalled) = mkdir_ahead_of_the_store(&cluster, mkdir);
    let mut off = cluster.command(&["witnesses", "off"]).spawn().unwrap();
    eventually("all have heard", || cluster.status().servers.iter().all(|it| !it.uses_witnesses));
    std::thread::sleep(Duration::from_millis(500));
    assert!(off.try_wait().unwrap().is_none());
    drop((stalled, no_deposits));
    assert!(off.wait().unwrap().success());

    mkdir("later");
    SERVERS.iter().for_each(|server| cluster.kill(server));
    cluster.up();
    for path in [&path, "later"] {
        assert!(clients.run(clients.client().paths().exists(format!("/{path}"))));
    }
    assert_eq!(first_shard(&cluster).gauges["blind_fences"], 0);
}
