//! What one frozen daemon of the store costs each of twelve shards: the longest `fsync`, and the
//! longest `stat` of a cached file. The store must be empty, and the daemon on this machine.
//!
//!     cargo run --release -p baton-testing --example frozen_daemon URL PID

use std::thread::sleep;
use std::time::{Duration, Instant};

use baton_testing::{Clients, Cluster, Load, Writers};
use rustix::process::{Pid, Signal, kill_process};

const SERVERS: usize = 12;
const FROZEN_FOR: Duration = Duration::from_secs(14);

fn main() {
    let [url, pid] = [1, 2].map(|at| std::env::args().nth(at).expect("give a URL and a pid"));
    let daemon = pid.parse().ok().and_then(Pid::from_raw).expect("that is no pid");
    let cluster = Cluster::builder().servers(SERVERS).mounts(0).option("--store", &url).start();
    cluster.baton(&["balancer", "off"]);
    let clients = Clients::of(&cluster);
    let shots: Vec<_> = (0..SERVERS).map(|shot| format!("/shot{shot}")).collect();
    let files = shots.iter().zip(0..).map(|(shot, server)| {
        let file = Load::new(&clients).file_in(shot);
        cluster.move_to(shot, &format!("server-{server}"));
        file
    });
    let files: Vec<_> = files.collect();
    let writers: Vec<_> = shots.iter().map(|shot| Writers::start(&clients, &[shot])).collect();

    let end = Instant::now() + FROZEN_FOR;
    let read = |&file| {
        let client = clients.client();
        clients.runtime.spawn(async move {
            let mut longest = Duration::ZERO;
            while Instant::now() < end {
                let began = Instant::now();
                client.getattr(file).await?;
                longest = longest.max(began.elapsed());
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            Ok(longest)
        })
    };
    let readers: Vec<_> = files.iter().map(read).collect();
    sleep(Duration::from_secs(2));
    kill_process(daemon, Signal::STOP).expect("cannot freeze the daemon");
    sleep(end - Instant::now());
    let reads = readers.into_iter().map(|reader| clients.run(async { reader.await.unwrap() }));
    let (reads, syncs) = (sorted(reads), sorted(writers.into_iter().map(Writers::finish)));
    kill_process(daemon, Signal::CONT).expect("cannot wake the daemon");
    println!("fsync (s): {syncs:.1?}\nstat (s):  {reads:.1?}");
}

fn sorted(times: impl Iterator<Item = Duration>) -> Vec<f64> {
    let mut seconds: Vec<_> = times.map(|time| time.as_secs_f64()).collect();
    seconds.sort_by(f64::total_cmp);
    seconds
}
