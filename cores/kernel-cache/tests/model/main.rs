//! The ledger, driven under seeded schedules against a model of the kernel and of the cluster.
//!
//! Threads `stat` and rename names in two directories, while another client changes names and
//! attributes, links break, and the mount freezes. Each answer must have been true at some moment of
//! its call, each call must end, and a mount that is not frozen must acknowledge within the lease.
//! Sizes, pages, listings and moved directories are not modelled.
//!
//! | Module | Plays |
//! |---|---|
//! | `tasks` | the scheduler and the clock |
//! | `cluster` | the shard, the other client, and this mount's client library |
//! | `mount` | the driver in `nodes/mount`, around the real [`Ledger`] |
//! | `kernel` | dentries, attributes, directory locks and system calls |

mod cluster;
mod kernel;
mod mount;
mod tasks;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_kernel_cache::{Ledger, NodeId};
use baton_protocol::{Name, Tick};

use crate::tasks::{Tasks, ms};

const DIRS: [NodeId; 2] = [NodeId::ROOT, NodeId(2)];
const THREADS: u32 = 4;
const LOAD_FOR: Duration = Duration::from_secs(20);
const FINISH_WITHIN: Duration = Duration::from_secs(60);

type Place = (NodeId, Name);

/// A duty of the mount's that a run may leave out, to show that the checks would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sabotage {
    AttributesAreNotDropped,
    NamesAreNotDropped,
    WalksAreNotHeld,
    LockHoldersAreHeld,
    LateThreadsAreNotWatched,
    LedgerHearsLate,
    LeaseIsNotChecked,
    OwnChangesKeepLongNames,
}

struct World {
    tasks: Tasks,
    ledger: RefCell<Ledger>,
    cluster: RefCell<cluster::State>,
    mount: RefCell<mount::State>,
    kernel: RefCell<kernel::State>,
    sabotage: Option<Sabotage>,
    fault: RefCell<Option<String>>,
    threads_left: Cell<u32>,
}

type Shared = std::rc::Rc<World>;

impl World {
    fn has(&self, sabotage: Sabotage) -> bool {
        self.sabotage == Some(sabotage)
    }

    fn fail(&self, fault: String) {
        self.fault.borrow_mut().get_or_insert(fault);
    }

    fn is_under_load(&self) -> bool {
        self.tasks.now() < Tick(0) + LOAD_FOR
    }

    fn any_place(&self) -> Place {
        let name = ["a", "b", "c"][self.tasks.below(3) as usize];
        (DIRS[self.tasks.below(2) as usize], Name::new(name).unwrap())
    }
}

fn run(seed: u64, long_names: bool, sabotage: Option<Sabotage>) -> Result<(), String> {
    let world = Shared::new(World {
        tasks: Tasks::new(seed),
        ledger: RefCell::new(mount::new_ledger(long_names)),
        cluster: Default::default(),
        mount: Default::default(),
        kernel: Default::default(),
        sabotage,
        fault: Default::default(),
        threads_left: Cell::new(THREADS),
    });
    world.tasks.spawn(cluster::other_client(world.clone()));
    world.tasks.spawn(cluster::faults(world.clone()));
    world.tasks.spawn_in_mount(cluster::listen(world.clone()));
    world.tasks.spawn_in_mount(mount::sweep(world.clone()));
    (1..=THREADS).for_each(|thread| world.tasks.spawn(kernel::application(world.clone(), thread)));
    while world.threads_left.get() > 0 && world.fault.borrow().is_none() {
        world.tasks.step();
        world.ledger.borrow().check_invariants();
        if world.tasks.now() > Tick(0) + LOAD_FOR + FINISH_WITHIN + ms(1) {
            world.fail("deadlock".into());
        }
    }
    world.tasks.clear();
    world.fault.take().map_or(Ok(()), |fault| Err(format!("seed {seed}: {fault}")))
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("BATON_SEEDS").map_or(100, |seeds| seeds.parse().unwrap())
}

#[test]
fn short_names_are_never_stale_and_nothing_deadlocks() {
    seeds().try_for_each(|seed| run(seed, false, None)).unwrap();
}

#[test]
fn long_names_are_never_stale_and_nothing_deadlocks() {
    seeds().try_for_each(|seed| run(seed, true, None)).unwrap();
}

#[test]
fn each_duty_of_the_mount_is_missed_when_it_is_left_out() {
    use Sabotage::*;
    // Each search starts at a seed that has shown the fault, to save time.
    for (sabotage, long_names, first_seed, symptom) in [
        (AttributesAreNotDropped, false, 31, "stale"),
        (NamesAreNotDropped, false, 2, "stale"),
        (LateThreadsAreNotWatched, false, 75, "stale"),
        (AttributesAreNotDropped, true, 19, "stale"),
        (WalksAreNotHeld, true, 19, "stale"),
        (LockHoldersAreHeld, true, 7, "deadlock"),
        (LateThreadsAreNotWatched, true, 72, "stale"),
        (LedgerHearsLate, true, 691, "stale"),
        (LeaseIsNotChecked, true, 906, "stale"),
        (OwnChangesKeepLongNames, true, 32, "stale"),
    ] {
        let fault =
            (first_seed..20_000).find_map(|seed| run(seed, long_names, Some(sabotage)).err());
        println!("{sabotage:?}, long names {long_names}: {fault:?}");
        assert!(fault.is_some_and(|it| it.contains(symptom)), "{sabotage:?} went unnoticed");
    }
}
