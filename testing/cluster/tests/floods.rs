//! What somebody who has taken over one render node tries in order to stall or exhaust a server.
//! `examples/attacks.rs` measures what the same attacks cost a polite client.

use std::fs;
use std::time::Duration;

use baton_protocol::Id;
use baton_testing::{Attacker, Clients, Cluster, Load, eventually};
use futures::StreamExt;

const MIB: u64 = 1 << 20;
const EVICTED: &str = "evicted a client that would not flush";
const READ_LEASE: Duration = Duration::from_secs(1);
const WRITE_LEASE: Duration = Duration::from_secs(4);

fn guarded() -> baton_testing::Builder {
    Cluster::builder().servers(1).mounts(0).tls()
}

/// Returns polite clients, and a file of theirs.
fn victims(cluster: &Cluster) -> (Clients, Id) {
    let polite = Clients::with_credential(cluster, "admin");
    let file = Load::new(&polite).file_in("/shot");
    (polite, file)
}

fn assert_serves(polite: &Clients) {
    polite.run(polite.client().paths().write("/shot/frame", "pixels".into()));
    assert_eq!(polite.run(polite.client().paths().read("/shot/frame")), "pixels");
}

fn sit_on(cluster: &Cluster, file: Id) -> Attacker {
    let mut thief = Attacker::with(cluster, "read-write");
    thief.sit_on(file);
    eventually("the thief has its hold", || thief.progress() > 0);
    thief
}

#[test]
fn a_client_that_renews_its_hold_and_never_flushes_is_evicted() {
    for gateways in [0, 1] {
        let cluster = guarded().gateways(gateways).leases(READ_LEASE, WRITE_LEASE).start();
        let (polite, file) = victims(&cluster);
        let _thief = sit_on(&cluster, file);
        assert!(polite.run(polite.client().paths().read("/shot/hot")).is_empty());
        assert!(cluster.log("server-0").contains(EVICTED));

        eventually("the canaries are deleted", || {
            let blocks = polite.runtime.block_on(async {
                let store = baton_store::open(cluster.dir().join("store").to_str().unwrap()).await;
                store.unwrap().list("data/i").count().await
            });
            blocks == 0
        });
    }
}

#[test]
fn a_flood_of_shared_locks_adds_little_to_the_log() {
    let cluster = guarded().start();
    let (polite, file) = victims(&cluster);
    let written = || {
        let io = fs::read_to_string(format!("/proc/{}/io", cluster.pid("server-0"))).unwrap();
        io.lines().find_map(|it| it.strip_prefix("wchar: ")).unwrap().parse::<u64>().unwrap()
    };
    let (before, mut thief) = (written(), Attacker::with(&cluster, "read-only"));
    thief.flood_with_locks(file, 1);
    eventually("the locks are taken", || thief.progress() > 5000);
    assert_serves(&polite);
    let each = (written() - before) / thief.progress();
    assert!(each < 1000, "the server wrote {each} bytes for each lock");
}

#[test]
fn the_requests_of_many_sessions_that_wait_take_only_their_credentials_share_of_memory() {
    let cluster = guarded().leases(Duration::from_secs(2), Duration::from_secs(300)).start();
    let (polite, file) = victims(&cluster);
    let (_sitter, mut thief) = (sit_on(&cluster, file), Attacker::with(&cluster, "read-write"));
    for sessions in (20..=160).step_by(20) {
        thief.park_requests(file, 20);
        eventually("the requests are in", || thief.progress() >= sessions);
    }
    assert_serves(&polite);
    let peak = cluster.peak_memory("server-0") / MIB;
    assert!(peak < 600, "{peak} MiB");
}

#[test]
fn the_links_of_a_credential_that_never_reads_its_answers_are_closed_when_they_hold_too_much() {
    let cluster = guarded().start();
    let (polite, file) = victims(&cluster);
    let mut thief = Attacker::with(&cluster, "read-write");
    thief.ask_and_never_listen(file, 100);
    eventually("most links are closed", || thief.progress() > 50);
    assert!(cluster.log("server-0").contains("closed links whose credential held too much"));
    assert_serves(&polite);
}
