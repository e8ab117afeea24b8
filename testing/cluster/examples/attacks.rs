//! What each attack by one stolen credential costs a polite client of the same shard, who has
//! another credential. Quiet spells and attacks alternate, so that both meet the same machine.
//!
//!     cargo run --release -p baton-testing --example attacks [ROUNDS [ATTACK...]]
//!
//! The server, the polite client and the attacker each get cores of their own, from the first eight
//! that this process may use. `BATON_BINARY` names another build to measure, and `TMPDIR` says where
//! the store is kept.

use std::time::{Duration, Instant};

use baton_testing::{ATTACKS, Attacker, Clients, Cluster, Load};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

const ROUNDS: usize = 6;
const SPELL: Duration = Duration::from_millis(1500);

#[derive(Default)]
struct Times {
    reads: Vec<Duration>,
    syncs: Vec<Duration>,
}

impl Times {
    /// An uncached read of metadata, and a small write with its sync, every few milliseconds.
    fn measure(&mut self, polite: &Clients) {
        let client = polite.client();
        let file = polite.run(client.paths().create("/polite/frame"));
        let end = Instant::now() + SPELL;
        while Instant::now() < end {
            let began = Instant::now();
            polite.run(client.layout(file.id(), 0));
            let read = began.elapsed();
            polite.run(file.write(0, vec![7; 1000].into()));
            polite.run(file.sync());
            self.reads.push(read);
            self.syncs.push(began.elapsed() - read);
            std::thread::sleep(Duration::from_millis(2));
        }
        drop(file);
        polite.run(client.shutdown());
    }
}

/// In milliseconds.
fn percentile(times: &mut [Duration], percent: usize) -> f64 {
    times.sort();
    times[times.len() * percent / 100].as_secs_f64() * 1e3
}

fn compare(quiet: &mut [Duration], attacked: &mut [Duration]) -> String {
    let (median, quiet, attacked) =
        (percentile(attacked, 50), percentile(quiet, 99), percentile(attacked, 99));
    format!("{quiet:7.2} {attacked:8.2} {:5.1} {median:6.2}", attacked / quiet)
}

/// Threads and processes that are started from now on inherit these cores.
fn move_to(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    sched_setaffinity(None, &set).unwrap();
}

fn main() {
    let mut arguments = std::env::args().skip(1);
    let rounds = arguments.next().map_or(ROUNDS, |it| it.parse().expect("a number of rounds"));
    let chosen: Vec<_> = arguments.collect();
    baton_testing::binary();
    let allowed = sched_getaffinity(None).unwrap();
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
    assert!(cores.len() >= 8, "this needs eight cores");
    let (for_server, for_polite, for_thief) = (&cores[..4], &cores[4..6], &cores[6..8]);

    println!(
        "The p99 in ms when quiet and under attack, their ratio, and the median under attack."
    );
    println!("{:16} {:^29}  {:^29}  samples  thief/s   MiB  load", "attack", "reads", "syncs");
    for (name, role, attack) in ATTACKS {
        if !chosen.is_empty() && !chosen.iter().any(|it| name.contains(it)) {
            continue;
        }
        move_to(for_server);
        let cluster = Cluster::builder().servers(1).mounts(0).tls().start();
        move_to(for_polite);
        let polite = Clients::with_credential(&cluster, "admin");
        // The fuzzer's story names the first few inodes that a shard draws, so those go to others.
        let targets: Vec<_> =
            (0..50).map(|it| Load::new(&polite).file_in(&format!("/{it}"))).collect();
        Load::new(&polite).file_in("/polite");
        let (mut quiet, mut attacked, mut progress) = (Times::default(), Times::default(), 0);
        for target in &targets[..rounds] {
            quiet.measure(&polite);
            move_to(for_thief);
            let mut thief = Attacker::with(&cluster, role);
            attack(&mut thief, *target);
            move_to(for_polite);
            std::thread::sleep(SPELL / 3);
            let before = thief.progress();
            attacked.measure(&polite);
            progress += thief.progress() - before;
            drop(thief);
            std::thread::sleep(SPELL / 3);
        }
        let reads = compare(&mut quiet.reads, &mut attacked.reads);
        let syncs = compare(&mut quiet.syncs, &mut attacked.syncs);
        let rate = progress as f64 / SPELL.as_secs_f64() / rounds as f64;
        let (samples, memory) = (attacked.reads.len(), cluster.peak_memory("server-0") >> 20);
        let load = std::fs::read_to_string("/proc/loadavg").unwrap();
        let load = load.split(' ').next().unwrap();
        println!("{name:16} {reads}  {syncs}  {samples:7} {rate:8.0} {memory:5}  {load}");
    }
}
