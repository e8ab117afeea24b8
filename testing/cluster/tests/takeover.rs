//! Servers die, freeze and come back while clients write, sync and read. No call may fail.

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
