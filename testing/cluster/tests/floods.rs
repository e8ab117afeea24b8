//! What somebody who has taken over one render node tries in order to stall or exhaust a server.
//! `examples/attacks.rs` measures what the same attacks cost a polite client.

use std::fs;
use std::time::Duration;

use baton_protocol::{AttrChange, Id, Op, XattrMode};
use baton_testing::{ATTACKS, Attack, Attacker, Clients, Cluster, Load, eventually};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;

const MIB: u64 = 1 << 20;
const MEMORY: u64 = 384 * MIB;
const EVICTED: &str = "evicted a client that would not flush";
const READ_LEASE: Duration = Duration::from_secs(1);
const WRITE_LEASE: Duration = Duration::from_secs(4);

fn guarded() -> baton_testing::Builder {
    Cluster::builder().servers(1).mounts(0).tls()
}

fn bounded() -> baton_testing::Builder {
    guarded().env("BATON_MEMORY", &MEMORY.to_string())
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
    let cluster = bounded().start();
    let (polite, file) = victims(&cluster);
    let mut thief = Attacker::with(&cluster, "read-write");
    thief.ask_and_never_listen(file, 100);
    eventually("most links are closed", || thief.progress() > 50);
    assert!(cluster.log("server-0").contains("closed links whose credential held too much"));
    assert_serves(&polite);
}

/// Each attack is made with so many credentials at once, and a polite client is served meanwhile.
fn assert_stays_within_memory(
    attacks: &[(&str, &str, Attack)],
    credentials: usize,
    gateways: usize,
) {
    let cluster = bounded().gateways(gateways).start();
    let (polite, _) = victims(&cluster);
    // The fuzzer's story names the first few inodes that a shard draws, so those go to others.
    let paths = polite.client().paths();
    polite.run(try_join_all((0..50).map(|it| paths.mkdir_all(format!("/shot/{it}")))));
    let attacks = Vec::from_iter(attacks.iter().cycle().take(attacks.len() * credentials));
    let mut thieves = Vec::from_iter(attacks.iter().map(|it| Attacker::with(&cluster, it.1)));
    let files =
        Vec::from_iter((0..attacks.len()).map(|it| Load::new(&polite).file_in(&format!("/{it}"))));
    for (((.., attack), thief), file) in attacks.iter().zip(&mut thieves).zip(files) {
        attack(thief, file);
    }
    for number in 0..3 {
        std::thread::sleep(Duration::from_secs(1));
        let path = format!("/polite-{number}");
        polite.run(polite.client().paths().write(&path, "pixels".into()));
        assert_eq!(polite.run(polite.client().paths().read(&path)), "pixels");
    }
    let names = Vec::from_iter(attacks.iter().map(|it| it.0));
    for process in &["server-0", "gateway-0"][..=gateways] {
        let peak = cluster.peak_memory(process);
        println!("{process} took {} MiB under {names:?}", peak / MIB);
        assert!(peak <= MEMORY);
    }
}

#[test]
fn a_server_stays_within_its_memory_under_each_attack_by_three_credentials() {
    ATTACKS.chunks(1).for_each(|attack| assert_stays_within_memory(attack, 3, 0));
}

#[test]
fn servers_and_gateways_stay_within_their_memory_under_all_attacks_at_once() {
    [0, 1].into_iter().for_each(|gateways| assert_stays_within_memory(&ATTACKS, 1, gateways));
}

/// The answers together are many times the room that there is for them.
#[test]
fn a_farm_that_asks_for_one_large_listing_at_once_gets_it_and_loses_no_link() {
    const NAMES: usize = 2000;
    let cluster = bounded().start();
    let (farm, _) = victims(&cluster);
    let paths = farm.client().paths();
    let make = |it| paths.write(format!("/shot/{it:0250}"), Default::default());
    farm.run(futures::stream::iter(1..NAMES).map(make).buffer_unordered(64).try_collect::<()>());

    let mounts = Vec::from_iter((0..200).map(|_| farm.client().paths()));
    let listings = farm.run(try_join_all(mounts.iter().map(|it| it.list("/shot"))));
    assert!(listings.iter().all(|names| names.len() == NAMES));
    assert!(!cluster.log("server-0").contains("closed links"));
    assert!(cluster.peak_memory("server-0") <= MEMORY);
}

/// The first bytes of the messages alone are more than the room that there is for messages.
#[test]
fn a_farm_that_sends_long_messages_at_once_is_heard_and_loses_no_link() {
    const MOUNTS: u64 = 300;
    let cluster = bounded().start();
    let (_, id) = victims(&cluster);
    let xattr = Some(("user.load".into(), Some(vec![7; 60_000].into()), XattrMode::Any));
    let long = Op::SetAttr { id, change: AttrChange { xattr, ..AttrChange::default() } };
    let (mut farm, go) = (Attacker::with(&cluster, "read-only"), watch::Sender::new(false));
    let going = go.subscribe();
    farm.run(MOUNTS as usize, move |mut session| {
        let (long, mut going) = (long.clone(), going.clone());
        async move {
            session.count_progress();
            _ = going.wait_for(|go| *go).await;
            (0..8).for_each(|_| session.queue(long.clone()));
            for _ in 0..9 {
                session.ask(Op::Locate { id }).await?;
            }
            session.count_progress();
            std::future::pending().await
        }
    });
    eventually("all are linked", || farm.progress() >= MOUNTS);
    cluster.pause("server-0");
    go.send_replace(true);
    std::thread::sleep(Duration::from_millis(300));
    cluster.resume("server-0");
    eventually("all are answered", || farm.progress() >= 2 * MOUNTS);
    assert!(!cluster.log("server-0").contains("closed links"));
}

/// So many links wait at once that socket threads work them. None of these clients repeats a request or
/// dials again, so one message or wake-up that is lost between the threads stops it for good.
#[test]
fn a_crowd_that_never_repeats_itself_gets_every_answer() {
    const MOUNTS: u64 = 200;
    let cluster = guarded().start();
    let (_, id) = victims(&cluster);
    let (mut farm, go) = (Attacker::with(&cluster, "read-only"), watch::Sender::new(false));
    let going = go.subscribe();
    farm.run(MOUNTS as usize, move |mut session| {
        let mut going = going.clone();
        async move {
            session.count_progress();
            _ = going.wait_for(|go| *go).await;
            for _ in 0..100 {
                session.ask(Op::Locate { id }).await?;
            }
            session.count_progress();
            std::future::pending().await
        }
    });
    eventually("all are linked", || farm.progress() >= MOUNTS);
    go.send_replace(true);
    eventually("all are answered", || farm.progress() >= 2 * MOUNTS);
}

/// None of these callers dials again.
#[test]
fn no_caller_of_a_wave_is_dropped_because_a_stranger_has_been_there() {
    const MOUNTS: u64 = 300;
    let cluster = bounded().start();
    let mut farm = Attacker::with(&cluster, "read-only");
    let stranger = Vec::from_iter((1..=250).map(|host| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 1, host], 0).into()).unwrap();
        socket
    }));
    let address = cluster.addresses()[0].parse().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let streams = try_join_all(stranger.into_iter().map(|it| it.connect(address))).await;
        for stream in streams.as_ref().unwrap() {
            stream.writable().await.unwrap();
            _ = stream.try_write(b"b");
        }
        tokio::time::sleep(Duration::from_secs(3)).await;
    });
    std::thread::sleep(Duration::from_secs(4));
    farm.run(MOUNTS as usize, |session| async move {
        session.count_progress();
        let _session = session;
        std::future::pending().await
    });
    eventually("all are linked", || farm.progress() >= MOUNTS);
}

#[test]
fn the_connections_of_several_credentials_are_bounded_together_and_leave_room_for_another() {
    let cluster = bounded().start();
    let (polite, _) = victims(&cluster);
    let thieves = [(); 2].map(|()| {
        let mut thief = Attacker::with(&cluster, "read-only");
        thief.open_idle_links(1000);
        eventually("the links are open", || thief.progress() > 0);
        thief
    });
    let [first, second] = thieves.each_ref().map(Attacker::progress);
    assert!(first < 500 && second < first / 2, "{first} and {second} links");
    assert_serves(&polite);
}

/// With them, minutes of moves take a server to twenty times what it uses, far past a small `--memory`.
#[test]
fn a_server_has_no_huge_pages() {
    let cluster = bounded().start();
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid("server-0"))).unwrap();
    assert!(status.contains("THP_enabled:\t0"), "{status}");
}
