//! Twenty-four shots on one of 24 servers turn hot at once. How soon are they spread, with how many
//! moves, and does it stop? Does the balancer chase bursts, or a directory that is too hot?
//! And where are 14 more shots, which were cold until then, when a wave comes to them?
//!
//!     cargo run --release -p baton-testing --example spread

use std::time::{Duration, Instant};

use baton_testing::{Clients, Cluster, Load};

const SERVERS: usize = 24;
/// For each of a shot's directories, in requests a second.
const RATES: [u32; 4] = [100, 200, 300, 400];

fn main() {
    let cluster = Cluster::builder().servers(SERVERS).mounts(0).start();
    let clients = Clients::of(&cluster);
    let mut load = Load::new(&clients);
    let shots = (0..SERVERS).map(|shot| format!("/show{}/shot{shot}", shot % 3));
    let dirs: Vec<_> =
        shots.flat_map(|shot| RATES.map(|rate| (format!("{shot}/{rate}"), rate))).collect();
    let files: Vec<_> = dirs.iter().map(|(dir, rate)| (load.file_in(dir), *rate)).collect();
    let texture = load.file_in("/show0/shot0/textures");
    let new_shots = (SERVERS..SERVERS + 14).map(|shot| format!("/show{}/shot{shot}", shot % 3));
    let new_shots: Vec<_> = new_shots.map(|shot| load.file_in(&shot)).collect();

    println!("all turn hot");
    files.iter().for_each(|&(file, rate)| load.heat(file, rate));
    watch(&cluster, 40, || ());

    println!("a wave comes to the new shots");
    let mut wave = Load::new(&clients);
    new_shots.iter().for_each(|&file| (0..2).for_each(|_| wave.heat(file, 1000)));
    watch(&cluster, 10, || ());
    drop(wave);
    watch(&cluster, 20, || ());

    println!("every few seconds, another has a burst");
    let (mut burst, mut turns) = (Load::new(&clients), 0..);
    watch(&cluster, 40, || {
        burst = Load::new(&clients);
        let turn = turns.next().unwrap_or(0);
        let shot = files.chunks(RATES.len()).nth(turn * 7 % SERVERS).unwrap_or_default();
        shot.iter().for_each(|&(file, rate)| (0..6).for_each(|_| burst.heat(file, rate)));
    });
    drop(burst);

    println!("one directory turns hotter than all the rest");
    (0..30).for_each(|_| load.heat(texture, 1000));
    watch(&cluster, 40, || ());
}

fn watch(cluster: &Cluster, seconds: u64, mut before_each_look: impl FnMut()) {
    println!("seconds  requests/s  busiest/mean  moves  longest pause (ms)");
    let began = Instant::now();
    while began.elapsed().as_secs() < seconds {
        before_each_look();
        std::thread::sleep(Duration::from_secs(2));
        let status = cluster.status();
        let rates = || status.servers.iter().map(|server| server.requests_per_s);
        let (total, busiest) = (rates().sum::<f64>(), rates().fold(0.0, f64::max));
        let pause = status.moves.iter().map(|report| report.pause_ms).fold(0.0, f64::max);
        let (seconds, ratio) = (began.elapsed().as_secs(), busiest * SERVERS as f64 / total);
        println!(
            "{seconds:7}  {total:10.0}  {ratio:12.2}  {:5}  {pause:18.1}",
            status.moves_completed
        );
    }
}
