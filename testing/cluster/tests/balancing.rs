//! The balancer, the operators' orders, and servers with more work than they can do.

use std::thread::sleep;
use std::time::Duration;

use baton_testing::{Clients, Cluster, Load, eventually, refusal};

fn shots_by_server(cluster: &Cluster, shots: &[String]) -> Vec<usize> {
    let servers: Vec<_> = shots.iter().map(|shot| cluster.server_of(shot)).collect();
    let count = |name: &String| servers.iter().filter(|server| *server == name).count();
    cluster.status().servers.iter().map(|server| count(&server.name)).collect()
}

#[test]
fn hot_shots_are_spread_with_a_reason_then_left_alone_and_a_new_server_gets_its_share() {
    let cluster = Cluster::builder().servers(2).mounts(0).start();
    let clients = Clients::of(&cluster);
    let shots: Vec<_> = (0..6).map(|shot| format!("/shot{shot}")).collect();
    let mut load = Load::new(&clients);
    shots.iter().for_each(|shot| load.heat(load.file_in(shot), 200));
    sleep(Duration::from_secs(7));
    assert_eq!(cluster.status().moves_completed, 0, "no server was busy");

    cluster.baton(&["balancer", "on", "--busy-above", "300"]);
    eventually("the shots are spread", || shots_by_server(&cluster, &shots) == [3, 3]);
    sleep(Duration::from_secs(6));
    let moves = cluster.status().moves;
    assert!(
        moves.len() == 3 && moves.iter().all(|it| it.reason.starts_with("balance")),
        "{moves:?}"
    );
    assert_eq!(cluster.log("server-0").matches("reason=\"balance").count(), 3);

    cluster.baton(&["up", cluster.dir().to_str().unwrap(), "--servers", "3"]);
    eventually("the newcomer has some", || shots_by_server(&cluster, &shots)[2] > 0);
}

#[test]
fn once_some_shots_have_had_to_move_their_cold_siblings_are_dealt_out_and_so_are_new_ones() {
    let cluster = Cluster::builder().servers(4).mounts(0).start();
    let clients = Clients::of(&cluster);
    let shots: Vec<_> = (0..16).map(|shot| format!("/shots/{shot}")).collect();
    let (hot, cold, new) = (&shots[..8], &shots[8..12], &shots[12..]);
    let mut load = Load::new(&clients);
    hot.iter().for_each(|shot| load.heat(load.file_in(shot), 200));
    cold.iter().for_each(|shot| _ = load.file_in(shot));
    let on_the_first = |shots| shots_by_server(&cluster, shots)[0];

    cluster.baton(&["balancer", "on", "--busy-above", "600"]);
    eventually("the cold shots are dealt out", || on_the_first(cold) <= 2);
    new.iter().for_each(|shot| _ = load.file_in(shot));
    eventually("and the new ones", || on_the_first(new) <= 2);
    assert!(cluster.log("server-0").contains("placed ahead"));
}

#[test]
fn pins_drains_and_the_switch_are_obeyed_and_outlast_a_restart() {
    let cluster = Cluster::builder().mounts(0).start();
    let clients = Clients::of(&cluster);
    let client = clients.client();
    let refused = |arguments: &[&str]| refusal(cluster.command(arguments));
    clients.run(client.paths().mkdir_all("/assets/props"));
    clients.run(client.paths().mkdir_all("/shot"));
    cluster.move_to("/assets/props", "server-2");

    cluster.baton(&["balancer", "off", "--busy-above", "100"]);
    cluster.baton(&["pin", "/assets", "--to", "server-1"]);
    eventually("all under the pin follows", || cluster.server_of("/assets/props") == "server-1");
    assert!(refused(&["drain", "server-1"]).contains("/assets is pinned to server-1"));
    cluster.baton(&["drain", "server-0"]);
    assert_ne!(cluster.server_of("/"), "server-0");

    cluster.down();
    cluster.up();
    assert!(refused(&["move", "/assets/props", "--to", "server-2"]).contains("/assets is pinned"));
    assert!(refused(&["move", "/shot", "--to", "server-0"]).contains("server-0 is drained"));
    assert!(cluster.status().orders.balancer_off);

    // The library knows nothing of orders, so the servers must undo what it does.
    for (path, to) in [("/assets", 2), ("/shot", 0)] {
        let dir = clients.run(client.paths().resolve(path)).id;
        clients.run(client.move_dir(dir, baton_protocol::ShardId(to)));
    }
    eventually("both are undone", || {
        cluster.server_of("/assets") == "server-1" && cluster.server_of("/shot") != "server-0"
    });

    cluster.baton(&["unpin", "/assets"]);
    cluster.baton(&["drain", "server-0", "--undo"]);
    cluster.move_to("/assets", "server-0");
    assert_eq!(cluster.server_of("/assets"), "server-0");
}

#[test]
fn floods_neither_lapse_a_polite_clients_lease_nor_swell_the_server_nor_depose_it() {
    let cluster = Cluster::builder().servers(2).mounts(0).start();
    cluster.baton(&["balancer", "off"]);
    let (flooders, polite) = (Clients::of(&cluster), Clients::of(&cluster));
    let mut load = Load::new(&flooders);
    let file = load.file_in("/shot");
    let before = cluster.status().servers[0].memory_bytes;
    load.flood(file, 20_000);
    load.flood_deafly(file);
    (0..50).for_each(|_| load.flood(file, 128));

    // The floods keep the server at work, so this clock stops only while it gets no processor.
    let work = || cluster.processor_time("server-0");
    let slowest = Load::renewals(&polite, 200, work).pop().unwrap();
    assert!(slowest < Duration::from_secs(1), "a renewal waited for {slowest:?} of work");
    polite.run(polite.client().paths().mkdir("/shot/still-served"));
    let answers = load.answers();
    eventually("the floods are served too", || load.answers() > answers + 50_000);

    let status = cluster.status();
    assert!(status.servers[0].memory_bytes < before + (64 << 20), "{:?}", status.servers[0]);
    assert!(status.servers.iter().all(|server| server.takeovers == 0));
}
