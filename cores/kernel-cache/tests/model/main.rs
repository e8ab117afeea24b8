//! The ledger and the duties, driven under seeded schedules against a model of the kernel and the cluster.
//!
//! Threads `stat`, list and rename names in two directories, and are late to take their answers in.
//! Another client changes names and attributes, and moves a third directory about. Links break, and the
//! mount freezes. Each answer must have been true at some moment of its call, each call must end
//! without meeting `ESTALE`, and a mount that is not frozen must acknowledge within the lease. Sizes,
//! pages, and names inside the directory that moves are not modelled.
//!
//! | Module | Plays |
//! |---|---|
//! | `tasks` | the scheduler and the clock |
//! | `cluster` | the shard, the other client, and this mount's client library |
//! | `mount` | the edge of `nodes/mount`, around the real [`Ledger`] and the real duties |
//! | `kernel` | dentries, inodes, directory locks and notices |
//! | `threads` | system calls |

mod cluster;
mod kernel;
mod mount;
mod tasks;
mod threads;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use baton_kernel_cache::{Ledger, Naming, NodeId, Place};
use baton_protocol::{Name, Tick};

use crate::tasks::{Tasks, ms};

const DIRS: [NodeId; 2] = [NodeId::ROOT, NodeId(2)];
const NAMES: [&str; 3] = ["a", "b", "c"];
/// Those with higher numbers are the mount's own.
const THREADS: u32 = 4;
/// From this seed on, programs remove names too.
const WITH_UNLINKS: u64 = 10_000;
const LOAD_FOR: Duration = Duration::from_secs(20);
const FINISH_WITHIN: Duration = Duration::from_secs(60);

/// A duty of the mount's that a run may leave out, to show that the checks would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sabotage {
    AttributesAreNotDropped,
    NamesAreNotDropped,
    WalksAreNotHeld,
    LockHoldersAreHeld,
    RevalidationsCountAsLocked,
    EntriesGiveTimeouts,
    OldParentsAreNotLocked,
    SlowChangesAreWaitedOut,
    LedgerHearsLate,
    LeaseIsNotChecked,
    OwnChangesKeepNames,
    ReplacedNamesAreCarried,
    AnotherThreadVouchesForARemoval,
}

struct World {
    tasks: Tasks,
    ledger: RefCell<Ledger>,
    cluster: RefCell<cluster::State>,
    mount: RefCell<mount::State>,
    kernel: kernel::Kernel,
    naming: Naming,
    has_unlinks: bool,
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
        let name = NAMES[self.tasks.below(3) as usize];
        (DIRS[self.tasks.below(2) as usize], Name::new(name).unwrap())
    }
}

fn run(seed: u64, naming: Naming, sabotage: Option<Sabotage>) -> Result<(), String> {
    let has_faults = seed.is_multiple_of(2);
    let world = Shared::new(World {
        tasks: Tasks::new(seed),
        ledger: RefCell::new(mount::new_ledger(naming)),
        cluster: Default::default(),
        mount: Default::default(),
        kernel: kernel::Kernel::new(),
        naming,
        has_unlinks: seed >= WITH_UNLINKS,
        sabotage,
        fault: Default::default(),
        threads_left: Cell::new(THREADS),
    });
    world.tasks.spawn(cluster::other_client(world.clone()));
    if has_faults {
        world.tasks.spawn(cluster::faults(world.clone()));
    } else {
        world.tasks.spawn_in_mount(cluster::keep_lease(world.clone()));
    }
    world.tasks.spawn_in_mount(mount::hear_of_forgotten_nodes(world.clone()));
    world.tasks.spawn_in_mount(cluster::listen(world.clone()));
    world.tasks.spawn_in_mount(mount::sweep(world.clone()));
    (1..=THREADS).for_each(|thread| world.tasks.spawn(threads::application(world.clone(), thread)));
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

/// Enough to show each of the sabotages below.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("BATON_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap())
}

#[test]
fn long_names_are_never_stale_and_nothing_deadlocks() {
    seeds().try_for_each(|seed| run(seed, Naming::Long, None)).unwrap();
}

#[test]
fn nor_are_those_that_are_removed_without_a_notice() {
    seeds().try_for_each(|seed| run(WITH_UNLINKS + seed, Naming::Long, None)).unwrap();
}

#[test]
fn uncached_names_are_never_stale_and_need_no_notice() {
    seeds().try_for_each(|seed| run(seed, Naming::Uncached, None)).unwrap();
}

#[test]
fn each_duty_of_the_mount_is_missed_when_it_is_left_out() {
    use Sabotage::*;
    // Each search starts at a seed that has shown the fault, to save time.
    for (sabotage, first_seed, symptom) in [
        (NamesAreNotDropped, 0, "stale"),
        (AttributesAreNotDropped, 3, "stale"),
        (WalksAreNotHeld, 0, "stale"),
        (LockHoldersAreHeld, 0, "deadlock"),
        (RevalidationsCountAsLocked, 119, "stale"),
        (EntriesGiveTimeouts, 281, "stale"),
        (OldParentsAreNotLocked, 1006, "stale"),
        (SlowChangesAreWaitedOut, 31, "slow change"),
        (LedgerHearsLate, 80, "stale"),
        (LeaseIsNotChecked, 576, "stale"),
        (OwnChangesKeepNames, 3, "stale"),
        (ReplacedNamesAreCarried, 2, "stale"),
        (AnotherThreadVouchesForARemoval, WITH_UNLINKS, "stale"),
    ] {
        let fault =
            (first_seed..20_000).find_map(|seed| run(seed, Naming::Long, Some(sabotage)).err());
        println!("{sabotage:?}: {fault:?}");
        assert!(fault.is_some_and(|it| it.contains(symptom)), "{sabotage:?} went unnoticed");
    }
}
