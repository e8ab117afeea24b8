//! Work that kills its server is refused by the next. The poison exists only in builds for testing.
#![cfg(debug_assertions)]

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::{Duration, Instant};

use baton_testing::{Cluster, eventually, syncfs};

const SERVERS: [&str; 3] = ["server-0", "server-1", "server-2"];
const EIO: Option<i32> = Some(5);

/// `/poisoned` is the first directory that is made, so its id is `i05`.
fn cluster(poison: &str) -> Cluster {
    baton_testing::use_own_build();
    let builder = Cluster::builder().mounts(1).env("BATON_TEST_POISON", poison);
    let cluster = builder.leases(Duration::from_secs(1), Duration::from_secs(10)).start();
    cluster.baton(&["balancer", "off"]);
    ["poisoned", "sound"]
        .iter()
        .for_each(|dir| fs::create_dir(cluster.mount(0).join(dir)).unwrap());
    cluster
}

fn alive(cluster: &Cluster) -> usize {
    let output = cluster.command(&["status", "--json"]).output().unwrap();
    let status: baton_net::admin::Status = serde_json::from_slice(&output.stdout).unwrap();
    status.servers.iter().filter(|server| server.up).count()
}

fn has_logged(cluster: &Cluster, words: &str) -> bool {
    SERVERS.iter().any(|server| cluster.log(server).contains(words))
}

/// How many tasks the store calls fatal. A server's log says so later than a successor may act on it.
fn fatal_tasks(cluster: &Cluster) -> usize {
    let store = cluster.dir().join("store");
    cluster.baton(&["quarantine", store.to_str().unwrap()]).lines().count() - 1
}

/// Whether a shard's thread has a lower priority than its server.
fn has_demoted(cluster: &Cluster, server: &str) -> bool {
    let pid = cluster.pid(server);
    let niceness = |stat: String| Some(stat.rsplit_once(") ")?.1.split(' ').nth(16)?.to_owned());
    let own = niceness(fs::read_to_string(format!("/proc/{pid}/stat")).unwrap());
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let stats = threads.flat_map(|thread| fs::read_to_string(thread.path().join("stat")));
    stats.filter(|stat| stat.contains("(shard-")).any(|stat| niceness(stat) != own)
}

fn chmod(cluster: &Cluster, dir: &str) -> Option<i32> {
    let changed = fs::set_permissions(cluster.mount(0).join(dir), Permissions::from_mode(0o700));
    changed.err().and_then(|error| error.raw_os_error())
}

#[test]
fn a_request_that_aborts_kills_one_server_and_a_program_that_insists_only_one_more() {
    let cluster = cluster("abort:Change of i05 ");
    assert_eq!((chmod(&cluster, "poisoned"), alive(&cluster)), (EIO, 2));
    assert!(has_logged(&cluster, "quarantined: Change of i05 for request"));
    assert_eq!(chmod(&cluster, "sound"), None);

    cluster.up();
    (0..4).for_each(|_| assert_eq!(chmod(&cluster, "poisoned"), EIO));
    assert_eq!(alive(&cluster), 2);
}

#[test]
fn a_request_that_is_stuck_is_refused_in_the_end_and_its_shard_serves_others_meanwhile() {
    let cluster = cluster("spin:Change of i05 ");
    let began = Instant::now();
    let stood_still = std::thread::scope(|scope| {
        let call = scope.spawn(|| chmod(&cluster, "poisoned"));
        eventually("the shard is given up", || has_logged(&cluster, "its thread is spinning"));
        assert_eq!(chmod(&cluster, "sound"), None);
        let stood_still = began.elapsed();
        // An honest task must not be kept from ending in time.
        assert!(!SERVERS.iter().any(|it| has_demoted(&cluster, it)), "demoted on a suspicion");
        assert!(!call.is_finished(), "others were served only once it had been refused");
        assert_eq!(call.join().unwrap(), EIO);
        stood_still
    });
    assert_eq!(fatal_tasks(&cluster), 1, "it was refused on a suspicion");
    assert_eq!(chmod(&cluster, "sound"), None);
    let spun = SERVERS.map(|server| cluster.log(server).matches("its thread is spinning").count());
    assert_eq!((spun.iter().sum(), alive(&cluster)), (1_usize, 3));
    baton_known_bugs::allow_failure("H9", "stood still", || {
        assert!(
            stood_still < Duration::from_secs(3),
            "the shard stood still for longer than its bound"
        );
    });
}

#[test]
fn a_request_that_takes_all_of_its_servers_memory_kills_one_server() {
    baton_testing::use_own_build();
    let builder = Cluster::builder().mounts(1).env("BATON_TEST_POISON", "swell:Change of i05 ");
    let builder = builder.env("BATON_MEMORY", "400MiB");
    let cluster = builder.leases(Duration::from_secs(1), Duration::from_secs(10)).start();
    cluster.baton(&["balancer", "off"]);
    fs::create_dir(cluster.mount(0).join("poisoned")).unwrap();
    assert_eq!(chmod(&cluster, "poisoned"), EIO);
    // Its shard may have been given up, and the call refused, while it was still swelling.
    eventually("its server dies", || SERVERS.iter().any(|server| cluster.has_ended(server)));
    let struck = SERVERS.map(|server| cluster.log(server).matches("this task is fatal").count());
    assert_eq!((struck.iter().sum(), alive(&cluster)), (1_usize, 2));
}

#[test]
fn so_does_one_whose_server_is_killed_for_its_memory_at_once() {
    let cluster = cluster("vanish:Change of i05 ");
    let mut chmod = Command::new("chmod");
    let mut chmod = chmod.arg("700").arg(cluster.mount(0).join("poisoned")).spawn().unwrap();
    let deaths = || SERVERS.iter().filter(|server| cluster.has_ended(server)).count();
    eventually("it is refused, or kills again", || {
        deaths() > 1 || chmod.try_wait().unwrap().is_some()
    });
    let deaths = deaths();
    drop(cluster);
    chmod.wait().unwrap();
    baton_known_bugs::expect_failure("K45", "one server after another", || {
        assert_eq!(deaths, 1, "it has stopped one server after another");
    });
}

#[test]
fn a_step_of_a_transaction_that_panics_kills_one_server_and_fails_the_rename() {
    let cluster = cluster("panic:Prepare of i05 ");
    let root = cluster.mount(0);
    cluster.move_to("/poisoned", "server-1");
    fs::write(root.join("sound/frame"), "pixels").unwrap();
    let renamed = fs::rename(root.join("sound/frame"), root.join("poisoned/frame"));
    assert_eq!((renamed.unwrap_err().raw_os_error(), alive(&cluster)), (EIO, 2));
    assert_eq!(fs::read(root.join("sound/frame")).unwrap(), b"pixels");
}

#[test]
fn a_background_job_that_panics_kills_one_server_until_an_operator_releases_it() {
    let cluster = cluster("panic:WriteBack of i05.");
    let (root, store) = (cluster.mount(0), cluster.dir().join("store"));
    fs::write(root.join("poisoned/frame"), "pixels").unwrap();
    syncfs(&root).unwrap();
    eventually("it is refused", || has_logged(&cluster, "quarantined: WriteBack of i05"));
    // What cannot be written back is kept, and no more is taken.
    assert_eq!((chmod(&cluster, "poisoned"), chmod(&cluster, "sound")), (EIO, None));
    assert_eq!(fs::read(root.join("poisoned/frame")).unwrap(), b"pixels");
    eventually("its neighbour is written back", || store.join("dir/i09+").exists());
    assert_eq!(alive(&cluster), 2);

    let listed = cluster.baton(&["quarantine", store.to_str().unwrap(), "--clear"]);
    assert!(listed.contains("shard 0: WriteBack of i05"), "{listed}");
    eventually("it is tried again", || alive(&cluster) == 1);
}

#[test]
fn an_import_that_panics_kills_two_servers_and_no_third() {
    baton_testing::use_own_build();
    let builder =
        Cluster::builder().servers(5).mounts(1).env("BATON_TEST_POISON", "panic:Import of i05 ");
    let cluster = builder.leases(Duration::from_secs(1), Duration::from_secs(10)).start();
    cluster.baton(&["balancer", "off"]);
    fs::create_dir(cluster.mount(0).join("poisoned")).unwrap();
    let store = cluster.dir().join("store");
    let deaths =
        || cluster.baton(&["quarantine", store.to_str().unwrap()]).matches("Import").count();
    // The move never ends, so its command is not waited for.
    cluster.spawn("mover", cluster.command(&["move", "/poisoned", "--to", "server-1"]));
    eventually("it has been fatal twice", || deaths() >= 2);
    eventually("every shard is served again", || {
        let output = cluster.command(&["status", "--json"]).output().unwrap();
        serde_json::from_slice::<baton_net::admin::Status>(&output.stdout).is_ok_and(|status| {
            let up = status.servers.iter().filter(|server| server.up);
            up.flat_map(|server| &server.shards).filter(|shard| shard.serving).count() == 5
        })
    });
    // The exporter sends its bundle twice in a read lease at least.
    std::thread::sleep(Duration::from_secs(2));
    fs::create_dir(cluster.mount(0).join("sound")).unwrap();
    assert_eq!(deaths(), 2);
}

#[test]
fn no_request_is_blamed_for_servers_that_are_killed_from_outside() {
    let cluster = cluster("");
    let store = cluster.dir().join("store");
    std::thread::scope(|scope| {
        let killer = scope.spawn(|| {
            for _ in 0..3 {
                (0..2).for_each(|_| cluster.kill(&cluster.server_of("/sound")));
                cluster.up();
            }
        });
        while !killer.is_finished() {
            assert_eq!(chmod(&cluster, "sound"), None);
        }
    });
    assert_eq!(cluster.baton(&["quarantine", store.to_str().unwrap()]), "0 in quarantine.\n");
}
