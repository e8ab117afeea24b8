//! The longest `fsync` when servers die or freeze, with the default leases. The store is a local
//! directory, or the URL given, which must be empty.
//!
//!     cargo run --release -p baton-testing --example takeover [URL]

use std::time::Duration;

use baton_testing::{Clients, Cluster, Writers};

const ROUNDS: usize = 3;
const WRITERS: usize = 32;

fn main() {
    let builder = Cluster::builder().mounts(0).time_limit(Duration::from_secs(600));
    let with_store = |builder: baton_testing::Builder, url: String| builder.option("--store", &url);
    let cluster = std::env::args().skip(1).fold(builder, with_store).start();
    cluster.baton(&["balancer", "off"]);
    let clients = Clients::of(&cluster);

    let faults: [(&str, &[&str], &[&str]); 5] = [
        ("none", &[], &[]),
        ("the owner is killed", &["server-0"], &[]),
        ("the owner is paused", &[], &["server-0"]),
        ("two of three are killed", &["server-0", "server-1"], &[]),
        ("two of three are paused", &[], &["server-0", "server-1"]),
    ];
    for (number, (fault, killed, paused)) in faults.into_iter().enumerate() {
        let suffer = |round| {
            let dirs: Vec<_> = (0..WRITERS).map(|n| format!("/{number}/{round}/{n}")).collect();
            let writers =
                Writers::start(&clients, &Vec::from_iter(dirs.iter().map(String::as_str)));
            writers.make_progress();
            std::thread::sleep(Duration::from_secs(1));
            killed.iter().for_each(|server| cluster.kill(server));
            paused.iter().for_each(|server| cluster.pause(server));
            let longest = writers.finish().as_millis();
            paused.iter().for_each(|server| cluster.resume(server));
            std::thread::sleep(Duration::from_secs(1));
            cluster.up();
            longest
        };
        println!("{fault}: {:?} ms", (0..ROUNDS).map(suffer).collect::<Vec<_>>());
    }
}
