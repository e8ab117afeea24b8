//! A workload and its faults, with clients that reach the store only through gateways.
//! Those have faults of their own, and often next to no allowance for uncommitted blocks.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use baton_gateway::Limits;

use crate::faults::{Fault, both_ways};
use crate::history::Victim;
use crate::nodes::{Cluster, Gateways};
use crate::world::{Machine, Pid, ms, secs, sleep, world};

/// What the gateways count a small block as.
const BLOCK: u64 = 256 << 10;
const FAULTS_MAX: u64 = 8;

#[derive(Clone, Copy)]
enum Kind {
    Kill,
    Freeze,
    Slow,
    CutFromStore,
    CutFromClients,
}

pub(super) async fn around<T>(cluster: &Cluster, workload: impl Future<Output = T>) -> T {
    let dice = &world().dice;
    let (is_tight, mut limits) = (dice.chance(0.5), Limits::default());
    if is_tight {
        limits.uncommitted_per_session = BLOCK * dice.pick(&[0, 1, 2, 4, 1000]);
        limits.uncommitted_per_credential = BLOCK * dice.pick(&[0, 2, 8, 1000]);
        // Calls may wait for settlements. They must still end, and nothing may fail or be lost.
        drop(cluster.trouble(Victim::Service));
    }
    let gateways = cluster.start_gateways(dice.among(1..4) as usize, limits, dice.among(1..3));
    let is_over = Rc::new(Cell::new(false));
    let faults = Pid::DIRECTOR.spawn(afflict(cluster.clone(), gateways, is_over.clone()));
    let outcome = workload.await;
    is_over.set(true);
    faults.await;
    outcome
}

/// One fault at a time.
async fn afflict(cluster: Cluster, gateways: Rc<Gateways>, is_over: Rc<Cell<bool>>) {
    let (dice, leases) = (&world().dice, cluster.settings.leases);
    for _ in 0..dice.below(FAULTS_MAX) {
        sleep(dice.spread(ms(10), secs(4))).await;
        if is_over.get() {
            return;
        }
        let count = gateways.pids().len();
        let fault = match dice.below(6) {
            0 => make_the_store_busy(&cluster, &gateways, dice.spread(ms(5), secs(1))),
            1 => Fault::all((0..count).map(|number| strike(&cluster, &gateways, number, true))),
            _ => strike(&cluster, &gateways, dice.below(count as u64) as usize, count == 1),
        };
        let long = leases.write * 4;
        fault.lasting(dice.weighted(&[(dice.spread(ms(1), secs(4)), 10), (long, 1)])).await;
        sleep(secs(1)).await;
    }
}

/// Service is owed at once, unless no gateway is left.
fn strike(cluster: &Cluster, gateways: &Rc<Gateways>, number: usize, is_last: bool) -> Fault {
    use Kind::*;
    let (world, pid, machine) = (world(), gateways.pids()[number], Machine::Gateway(number));
    let cut = |pairs: Vec<(Machine, Machine)>| -> Box<dyn FnOnce()> {
        pairs.iter().for_each(|&(from, to)| world.net.cut(from, to));
        let world = world.clone();
        Box::new(move || pairs.iter().for_each(|&(from, to)| world.net.mend(from, to)))
    };
    let kind = world.dice.pick(&[Kill, Freeze, Slow, CutFromStore, CutFromClients]);
    let (what, mend): (_, Box<dyn FnOnce()>) = match kind {
        Kill => {
            pid.kill();
            let gateways = gateways.clone();
            ("fault: gateway killed", Box::new(move || gateways.revive(number)))
        }
        Freeze => {
            pid.pause();
            ("fault: gateway paused", Box::new(move || pid.resume()))
        }
        Slow => {
            world.net.set_lag(machine, world.dice.spread(ms(10), ms(500)));
            let world = world.clone();
            ("fault: gateway slowed", Box::new(move || world.net.set_lag(machine, Duration::ZERO)))
        }
        CutFromStore => {
            ("fault: gateway cut from store", cut(both_ways(machine, [Machine::Store])))
        }
        CutFromClients => ("fault: gateway cut off", cut(both_ways(machine, cluster.clients()))),
    };
    if is_last {
        return cluster.fault(what, Victim::Service, mend);
    }
    cluster.fault(what, Victim::Service, || {}).heal();
    Fault::new(mend)
}

fn make_the_store_busy(cluster: &Cluster, gateways: &Rc<Gateways>, upload_time: Duration) -> Fault {
    gateways.upload_time.set(upload_time);
    let (gateways, over) = (gateways.clone(), cluster.trouble(Victim::Service));
    cluster.fault("fault: store busy with uploads", Victim::Service, move || {
        gateways.upload_time.set(Duration::ZERO);
        Fault::new(over).heal_after(gateways.backlog());
    })
}
