//! One server under more and more demand: its throughput, its memory, and how long a polite
//! client waits to renew its lease or to sync.
//!
//!     cargo run --release -p baton-testing --example overload

use std::time::{Duration, Instant};

use baton_testing::{Clients, Cluster, Load, Writers};

fn main() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let polite = Clients::of(&cluster);
    let flooders: Vec<_> = (0..4).map(|_| Clients::of(&cluster)).collect();
    let file = Load::new(&polite).file_in("/shot");

    println!("links   depth  answers/s  busy  memory (MiB)  renewal p50, max (ms)");
    for (links, depth) in
        [(0, 0), (1, 100_000), (16, 128), (256, 16), (256, 128), (2000, 128), (4300, 128)]
    {
        let mut loads: Vec<_> = flooders.iter().map(Load::new).collect();
        (0..links).for_each(|link| loads[link % flooders.len()].flood(file, depth));
        std::thread::sleep(Duration::from_secs(1));

        let answers = || loads.iter().map(Load::answers).sum::<u64>();
        let (before, began) = (answers(), Instant::now());
        let count = if links > 1000 { 50 } else { 300 };
        let renewals = Load::renewals(&polite, count, || began.elapsed());
        let rate = (answers() - before) as f64 / began.elapsed().as_secs_f64();
        let server = cluster.status().servers.remove(0);
        let (busy, memory) = (server.shards[0].busy, server.memory_bytes >> 20);
        let [median, longest] =
            [renewals.len() / 2, renewals.len() - 1].map(|at| renewals[at].as_secs_f64() * 1e3);
        println!(
            "{links:5}  {depth:6}  {rate:9.0}  {busy:4.2}  {memory:12}  {median:11.2}  {longest:8.2}"
        );
    }

    println!("clients  depth  files/s  memory (MiB)  a polite client's longest fsync (ms)");
    for (clients, depth) in [(0, 0), (1, 2000), (16, 128), (128, 128)] {
        let mut loads: Vec<_> = flooders.iter().map(Load::new).collect();
        for client in 0..clients {
            loads[client % flooders.len()].flood_with_files(&format!("/{clients}/{client}"), depth);
        }
        let files = || loads.iter().map(Load::answers).sum::<u64>();
        let (before, writer) = (files(), Writers::start(&polite, &[&format!("/{clients}/polite")]));
        std::thread::sleep(Duration::from_secs(5));
        let (rate, memory) =
            ((files() - before) / 5, cluster.status().servers[0].memory_bytes >> 20);
        println!(
            "{clients:7}  {depth:5}  {rate:7}  {memory:12}  {:?}",
            writer.finish().as_millis()
        );
    }
}
