//! What each attack by one stolen credential costs a polite client of the same shard, who has
//! another credential. Quiet spells and attacks alternate, so that both meet the same machine.
//!
//!     cargo run --release -p baton-testing --example attacks

use std::time::{Duration, Instant};

use baton_protocol::Id;
use baton_protocol::codec::{decode, encode};
use baton_protocol::message::ToShard;
use baton_testing::{Attacker, Clients, Cluster, Load, eventually};

const ROUNDS: usize = 3;
const SPELL: Duration = Duration::from_millis(1500);

type Attack = fn(&mut Attacker, Id);

const ATTACKS: [(&str, &str, Attack); 7] = [
    ("no flush", "read-write", |thief, file| thief.sit_on(file)),
    ("parked requests", "read-write", |thief, file| {
        thief.sit_on(file);
        eventually("the thief has its hold", || thief.progress() > 0);
        thief.park_requests(file, 40);
    }),
    ("shared locks", "read-only", |thief, file| thief.flood_with_locks(file, 4)),
    ("reads", "read-only", |thief, file| thief.flood_with_reads(file, 200)),
    ("changes", "read-write", |thief, file| thief.flood_with_changes(file, 200)),
    ("never listens", "read-write", |thief, file| thief.ask_and_never_listen(file, 100)),
    ("fuzzer", "root-squashed", |thief, _| fuzz(thief)),
];

/// Each session tells the fuzzer's story, and mutates every other request. One that no longer
/// decodes would only close the link, so it is left out.
fn fuzz(thief: &mut Attacker) {
    thief.run(8, |mut session| async move {
        let mut rng = fastrand::Rng::new();
        for request in baton_fuzz::honest_requests() {
            let mutated = decode::<ToShard>(&baton_fuzz::mutate(&mut rng, encode(request)));
            session.sender.send(mutated.as_ref().ok().filter(|_| rng.bool()).unwrap_or(request));
            session.count_progress();
            if let Ok(answer) = tokio::time::timeout(SPELL / 100, session.receiver.recv()).await {
                answer?;
            }
        }
        Ok(())
    });
}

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

fn p99(times: &mut [Duration]) -> f64 {
    times.sort();
    times[times.len() * 99 / 100].as_secs_f64() * 1e3
}

fn main() {
    println!("The p99 in ms, when quiet and under attack, and the server's peak memory.");
    println!("attack                  reads              syncs       MiB  load");
    for (name, role, attack) in ATTACKS {
        let cluster = Cluster::builder().servers(1).mounts(0).tls().start();
        let polite = Clients::with_credential(&cluster, "admin");
        // The fuzzer's story names the first few inodes that a shard draws, so those go to others.
        let targets: Vec<_> =
            (0..50).map(|it| Load::new(&polite).file_in(&format!("/{it}"))).collect();
        Load::new(&polite).file_in("/polite");
        let (mut quiet, mut attacked) = (Times::default(), Times::default());
        for target in &targets[..ROUNDS] {
            quiet.measure(&polite);
            let mut thief = Attacker::with(&cluster, role);
            attack(&mut thief, *target);
            std::thread::sleep(SPELL / 3);
            attacked.measure(&polite);
            drop(thief);
            std::thread::sleep(SPELL / 3);
        }
        let [a, b, c, d] =
            [quiet.reads, attacked.reads, quiet.syncs, attacked.syncs].map(|mut it| p99(&mut it));
        let memory = cluster.peak_memory("server-0") >> 20;
        let load = std::fs::read_to_string("/proc/loadavg").unwrap();
        let load = load.split(' ').next().unwrap();
        println!("{name:16} {a:8.2} {b:8.2}  {c:8.2} {d:8.2}  {memory:5}  {load}");
    }
}
