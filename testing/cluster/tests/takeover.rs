//! Servers die, freeze and come back while clients write, sync and read. No call may fail, unless
//! the store says no.

use std::time::Duration;

use baton_testing::{Clients, Cluster, Writers, eventually};

const SERVERS: [&str; 3] = ["server-0", "server-1", "server-2"];
const SHOTS: [&str; 3] = ["/shot0", "/shot1", "/shot2"];

fn cluster() -> Cluster {
    Cluster::builder().mounts(0).leases(Duration::from_secs(1), Duration::from_secs(20)).start()
}

/// One busy shot on each server.
fn busy<'a>(cluster: &Cluster, clients: &'a Clients) -> Writers<'a> {
    let writers = Writers::start(clients, &SHOTS);
    SHOTS.iter().zip(SERVERS).for_each(|(shot, server)| cluster.move_to(shot, server));
    writers.make_progress();
    writers
}

#[test]
fn a_killed_server_is_stood_in_for_and_comes_back_with_nothing_but_its_name() {
    let cluster = cluster();
    let clients = Clients::of(&cluster);
    let writers = busy(&cluster, &clients);

    cluster.kill("server-1");
    writers.make_progress();
    assert_ne!(cluster.server_of("/shot1"), "server-1");
    assert!(cluster.baton(&["status"]).contains("stands in"));

    cluster.up();
    assert_eq!(cluster.server_of("/shot1"), "server-1");
    writers.finish();
}

#[test]
fn a_paused_server_loses_its_shard_and_does_no_harm_when_it_wakes() {
    let cluster = cluster();
    let clients = Clients::of(&cluster);
    let writers = busy(&cluster, &clients);

    cluster.pause("server-0");
    writers.make_progress();
    assert_ne!(cluster.server_of("/shot0"), "server-0");

    cluster.resume("server-0");
    eventually("it has its shard back", || cluster.server_of("/shot0") == "server-0");
    writers.finish();
}

#[test]
fn the_last_server_alive_serves_everything() {
    let cluster = cluster();
    let clients = Clients::of(&cluster);
    let writers = busy(&cluster, &clients);

    cluster.kill("server-0");
    cluster.pause("server-1");
    writers.make_progress();
    assert_eq!(SHOTS.map(|shot| cluster.server_of(shot)), ["server-2"; 3]);
    writers.finish();
}

#[test]
fn clients_wait_out_the_death_of_every_server_and_lose_nothing() {
    let leases = (Duration::from_secs(1), Duration::from_secs(4));
    let cluster = Cluster::builder().mounts(0).leases(leases.0, leases.1).start();
    let clients = Clients::of(&cluster);
    let writers = busy(&cluster, &clients);

    SERVERS.iter().for_each(|server| cluster.kill(server));
    std::thread::sleep(leases.1 + leases.0);
    cluster.up();
    assert_eq!(SHOTS.map(|shot| cluster.server_of(shot)), SERVERS);
    writers.finish();
}

#[test]
fn restarting_the_servers_one_at_a_time_fails_no_call() {
    let cluster = cluster();
    let clients = Clients::of(&cluster);
    let writers = busy(&cluster, &clients);

    for server in SERVERS {
        cluster.terminate(server);
        assert!(cluster.log(server).contains("it has resigned"));
        cluster.up();
        writers.make_progress();
    }
    assert_eq!(SHOTS.map(|shot| cluster.server_of(shot)), SERVERS);
    writers.finish();
}

#[test]
fn calls_fail_while_the_store_lets_nobody_take_over_from_a_dead_or_frozen_server() {
    let disk = baton_test_stores::Disk::new(96);
    let builder = Cluster::builder().mounts(1).option("--store", disk.path().to_str().unwrap());
    let cluster = builder.start();
    cluster.baton(&["balancer", "off"]);
    let root = cluster.mount(0);
    let chattr = |flag| {
        let changed =
            std::process::Command::new("chattr").arg(flag).arg(disk.path().join("shard")).status();
        assert!(changed.unwrap().success());
    };
    for (dir, strike) in
        [("killed", Cluster::kill as fn(&Cluster, &str)), ("frozen", Cluster::pause)]
    {
        std::fs::create_dir(root.join(dir)).unwrap();
        cluster.move_to(&format!("/{dir}"), "server-1");
        let [early, late] = ["early", "late"].map(|it| root.join(dir).join(it).join("new"));
        [&early, &late].iter().for_each(|it| std::fs::create_dir(it.parent().unwrap()).unwrap());
        assert!(!early.exists() && !late.exists());
        chattr("+i");
        strike(&cluster, "server-1");
        // That server may have had the first call, which can then only wait.
        let call = std::thread::spawn({
            let early = early.clone();
            move || std::fs::create_dir(early)
        });
        eventually("a stand-in answers", || {
            std::fs::read_dir(root.join(dir))
                .and_then(|it| it.collect::<Result<Vec<_>, _>>())
                .is_err()
        });
        assert_eq!(std::fs::create_dir(&late).unwrap_err().raw_os_error(), Some(libc::EIO));
        chattr("-i");
        eventually("the shard is taken", || std::fs::create_dir(&late).is_ok());
        assert_eq!(call.join().unwrap().is_ok(), early.exists());
        if dir == "killed" {
            cluster.up();
        }
    }
}
