//! The [farm](super::farm) and its faults, on a store that is at first so slow that shards extend
//! their leases. Often a server is lost just as the store gets quick, so that its successor is quick.

use baton_protocol::Id;

use super::farm;
use crate::faults::both_ways;
use crate::history::Victim;
use crate::nodes::Cluster;
use crate::world::{Machine, Pid, secs, sleep, world};

pub(super) async fn run(cluster: &Cluster) {
    run_in(cluster, Id::ROOT, || {}).await;
}

/// The same below `top`. It calls `laid_out` before the store gets slow.
pub(super) async fn run_in(cluster: &Cluster, top: Id, laid_out: impl FnOnce()) {
    let mut spell = None;
    farm::run_in(cluster, top, async {
        laid_out();
        let (dice, lease) = (&world().dice, cluster.settings.leases.read);
        let (writes, reads) =
            (dice.spread(lease / 2, 2 * lease), dice.spread(lease / 4, 2 * lease));
        let slow = cluster.slow_store(writes, reads);
        sleep(3 * writes + 4 * reads).await;
        let (cluster, duration) = (cluster.clone(), dice.spread(secs(2), secs(40)));
        spell = Some(Pid::DIRECTOR.spawn(async move {
            slow.lasting(duration).await;
            strike(&cluster).await;
        }));
        duration
    })
    .await;
    spell.expect("the farm has run").await;
}

async fn strike(cluster: &Cluster) {
    let dice = &world().dice;
    let number = dice.below(cluster.settings.servers as u64) as usize;
    let fault = match dice.below(5) {
        0 => return,
        1 => cluster.kill_server(number),
        2 => cluster.pause_server(number),
        // It goes on serving its clients for as long as its lease lasts.
        _ => {
            let ways =
                both_ways(Machine::Server(number), cluster.servers().chain([Machine::Store]));
            cluster.cut("fault: server left with its clients", Victim::Service, ways)
        }
    };
    fault.lasting(dice.spread(secs(1), secs(20))).await;
}
