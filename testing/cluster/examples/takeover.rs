//! The longest `fsync` when servers die, freeze, leave and return, with the default leases. The
//! store is a local directory, or the URL given, which must be empty.
//!
//!     cargo run --release -p baton-testing --example takeover [URL]

use std::thread::sleep;
use std::time::Duration;

use baton_testing::{Builder, Clients, Cluster, Writers};

const ROUNDS: usize = 3;
const WRITERS: usize = 32;

type Fault = fn(&Cluster, &str);

fn main() {
    let builder = Cluster::builder().mounts(0).time_limit(Duration::from_secs(600));
    let with_store = |builder: Builder, url: String| builder.option("--store", &url);
    let cluster = std::env::args().skip(1).fold(builder, with_store).start();
    cluster.baton(&["balancer", "off"]);
    let clients = Clients::of(&cluster);

    let mut runs = 0;
    let mut longest_sync = |event: &dyn Fn()| {
        runs += 1;
        let dirs: Vec<_> = (0..WRITERS).map(|writer| format!("/{runs}/{writer}")).collect();
        let writers = Writers::start(&clients, &Vec::from_iter(dirs.iter().map(String::as_str)));
        sleep(Duration::from_secs(1));
        event();
        writers.finish().as_millis()
    };
    let (owner, two) = (&["server-0"][..], &["server-0", "server-1"][..]);
    let faults: [(&str, &[&str], Fault, Fault); 5] = [
        ("the owner gets SIGTERM", owner, Cluster::terminate, |_, _| ()),
        ("the owner is killed", owner, Cluster::kill, |_, _| ()),
        ("the owner is paused", owner, Cluster::pause, Cluster::resume),
        ("two of three are killed", two, Cluster::kill, |_, _| ()),
        ("two of three are paused", two, Cluster::pause, Cluster::resume),
    ];
    for (name, servers, strike, mend) in faults {
        let round = |_| {
            let fault = longest_sync(&|| servers.iter().for_each(|it| strike(&cluster, it)));
            let back = longest_sync(&|| {
                servers.iter().for_each(|it| mend(&cluster, it));
                cluster.up();
            });
            (fault, back)
        };
        let (faults, returns): (Vec<_>, Vec<_>) = (0..ROUNDS).map(round).unzip();
        println!("{name}: {faults:?} ms; the return: {returns:?} ms");
    }
}
