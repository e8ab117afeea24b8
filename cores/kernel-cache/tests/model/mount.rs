//! The mount: a [`Driver`] for the real duties, and requests that are answered as the real ledger says.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_client_core::{Leased, Stale};
use baton_kernel_cache::duties::{self, Driver, Position};
use baton_kernel_cache::{
    Chore, Errand, Found, Held, Ledger, MARGIN, Naming, NodeId, Occasion, Place, RequestContext,
};
use baton_protocol::{Inode, Name, Tick};

use crate::Sabotage::*;
use crate::cluster::{self, ABSENT, Key};
use crate::tasks::ms;
use crate::threads::{self, Thread};
use crate::{DIRS, NAMES, Shared, THREADS, World, kernel};

/// Well within the lease, whoever has a directory locked.
const ACKNOWLEDGED_WITHIN: Duration = Duration::from_millis(1300);
/// How long a path walk may wait at a gate for a change that has the lock.
const HELD_BY_A_CHANGE_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct State {
    /// The threads that are waiting at a gate: where, since when, and whether in a path walk.
    at_gates: BTreeMap<u32, (NodeId, Tick, bool)>,
    errands: u32,
}

#[derive(Clone, Copy, Default)]
pub struct Attributes {
    pub value: u64,
    pub timeout: Duration,
}

#[derive(Default)]
pub struct Entry {
    pub node: Option<NodeId>,
    pub name_timeout: Duration,
    pub attributes: Attributes,
}

struct Mount(Shared);

impl Driver for Mount {
    fn now(&self) -> Tick {
        self.0.tasks.now()
    }

    fn with_ledger<T>(&self, act: impl FnOnce(&mut Ledger) -> T) -> T {
        act(&mut self.0.ledger.borrow_mut())
    }

    async fn wait(&self, until: Tick, is_over: impl Fn(&Ledger) -> bool) {
        self.0.tasks.until_or(Some(until), || is_over(&self.0.ledger.borrow())).await;
    }

    fn wake(&self) {}

    fn start(&self, chore: Chore) {
        if matches!(chore, Chore::Expire(_)) && self.0.has(SlowChangesAreWaitedOut) {
            return;
        }
        let mount = Mount(self.0.clone());
        self.0.tasks.spawn_in_mount(async move { duties::do_chore(&mount, chore).await });
    }

    fn drop_attrs(&self, node: NodeId) -> bool {
        self.0.has(AttributesAreNotDropped) || kernel::drop_attributes(&self.0, node)
    }

    async fn expire_names(&self, dir: NodeId, names: Vec<Name>) {
        if self.0.naming == Naming::Uncached && !names.is_empty() {
            self.0.fail("a notice detached what was mounted on a name".into());
        }
        let names = names.into_iter().filter(|_| !self.0.has(NamesAreNotDropped));
        for name in names.map(Some).chain([None]) {
            kernel::lock(&self.0, dir).await;
            name.into_iter().for_each(|name| kernel::expire_name(&self.0, &(dir, name), false));
            self.0.kernel.unlock(dir);
        }
    }

    async fn drop_name(&self, dir: NodeId, name: Name) {
        if !self.0.has(OldParentsAreNotLocked) {
            self.expire_names(dir, Vec::new()).await;
        }
        kernel::expire_name(&self.0, &(dir, name), true);
    }

    async fn run(&self, errand: Errand) -> bool {
        let world = &self.0;
        world.mount.borrow_mut().errands += 1;
        let number = THREADS + world.mount.borrow().errands;
        if !self.with_ledger(|it| it.errands().begin(number)) {
            return false;
        }
        self.with_ledger(|ledger| ledger.errands().arrive(number, errand.clone()));
        let (thread, outcome) = (Rc::new(Thread::new(world, number)), Rc::new(Cell::new(None)));
        let trusts_no_name =
            move |world: &World| world.ledger.borrow_mut().errands().trusts_no_name(number);
        let (task, caller, done) = (world.clone(), thread.clone(), outcome.clone());
        world.tasks.spawn(async move {
            done.set(Some(match errand {
                Errand::Renew { dir, .. } => caller.list(dir).await.is_ok(),
                Errand::Expire { dir, name, .. } => {
                    caller.walk(&(dir, name)).await.is_ok() && trusts_no_name(&task)
                }
                Errand::Carry { .. }
                | Errand::Pass(_)
                | Errand::Look(..)
                | Errand::EndTimeout(_) => {
                    unreachable!("{errand:?}")
                }
                Errand::Move { parent, name, .. } => {
                    caller.walk(&(parent, name)).await.is_ok_and(|it| it.inode.is_some())
                        && task.ledger.borrow_mut().errands().was_answered(number)
                }
            }));
            task.ledger.borrow_mut().errands().end(number);
        });
        let has_dropped = || thread.waits_to_look_up.get() && trusts_no_name(world);
        world.tasks.until(|| outcome.get().is_some() || has_dropped()).await;
        outcome.get().unwrap_or(true)
    }

    fn position(&self, thread: u32) -> Position {
        let is_walking = self.0.mount.borrow().at_gates[&thread].2;
        match is_walking || self.0.has(LockHoldersAreHeld) {
            _ if self.0.has(WalksAreNotHeld) => Position::Elsewhere,
            _ if self.0.naming != Naming::Long => Position::Unknown,
            true => Position::Walking,
            false => Position::Elsewhere,
        }
    }
}

pub fn new_ledger(naming: Naming) -> Ledger {
    let mut ledger = Ledger::rooted_at(baton_protocol::Id::ROOT);
    ledger.remember(cluster::entry(DIRS[1]), &Inode::default());
    ledger.naming = naming;
    ledger
}

fn begin(world: &World, thread: u32, node: NodeId) -> RequestContext {
    world.ledger.borrow_mut().begin(node, thread, world.tasks.now()).unwrap()
}

pub async fn getattr(
    world: &Shared,
    thread: u32,
    node: NodeId,
    is_walking: bool,
) -> Result<Attributes, threads::Stale> {
    let context = begin(world, thread, node);
    let real = world.ledger.borrow().stands_in_for(node).unwrap_or(node);
    let attr = match thread > THREADS {
        true => Leased::uncached(0),
        false => cluster::read(world, Key::Attributes(real)).await,
    };
    if context.id.is_directory() {
        let has_lease = || {
            !attr.valid_for.is_zero() || cluster::has_lease(world) || world.has(LeaseIsNotChecked)
        };
        world.mount.borrow_mut().at_gates.insert(thread, (node, world.tasks.now(), is_walking));
        let passage = duties::pass_gate(&Mount(world.clone()), &context, has_lease).await;
        world.mount.borrow_mut().at_gates.remove(&thread);
        passage.map_err(|_| threads::Stale)?;
    }
    let (mut ledger, inode, now) = (world.ledger.borrow_mut(), Inode::default(), world.tasks.now());
    let timeout = ledger.promise_attrs(&context, (node, &inode), true, attr.valid_for, now);
    if !timeout.is_zero() {
        let deputy = world.clone();
        world.tasks.spawn(async move {
            deputy.tasks.sleep(timeout).await;
            kernel::drop_attributes(&deputy, node);
        });
    }
    Ok(Attributes { value: attr.value, timeout })
}

pub async fn lookup(world: &Shared, thread: u32, (dir, name): Place) -> Entry {
    let (context, mount) = (begin(world, thread, dir), Mount(world.clone()));
    if let Some(node) = duties::find_for_errand(&mount, &context, &name) {
        let node = node.filter(|node| world.ledger.borrow_mut().tell_again(*node).is_some());
        return Entry { node, ..Entry::default() };
    }
    let named = cluster::read(world, Key::Name((dir, name.clone()))).await;
    if named.value == ABSENT {
        world.tasks.dawdle(4, ms(5)).await;
        let name = Leased { value: name, valid_for: named.valid_for };
        let name_timeout = world.ledger.borrow_mut().tell_absent(&context, &name, mount.now());
        return Entry { name_timeout, ..Entry::default() };
    }
    let mut attr = cluster::read(world, Key::Attributes(NodeId(named.value))).await;
    // Attributes without a lease let the thread be late for longer.
    if world.tasks.below(4) == 0 {
        attr.valid_for = Duration::ZERO;
    }
    let (value, found) = (attr.value, found(name, named, attr));
    duties::make_way(&mount, dir, &found).await;
    world.tasks.dawdle(4, ms(5)).await;
    let occasion =
        if world.has(RevalidationsCountAsLocked) { Occasion::Listing } else { Occasion::Lookup };
    tell(&mount, (&context, occasion), &found, value)
}

fn found(name: Name, named: Leased<u64>, attr: Leased<u64>) -> Found {
    Found {
        name,
        entry: Leased { value: cluster::entry(NodeId(named.value)), valid_for: named.valid_for },
        attr: Leased { value: Arc::default(), valid_for: attr.valid_for },
    }
}

fn tell(
    mount: &Mount,
    (context, occasion): (&RequestContext, Occasion),
    found: &Found,
    value: u64,
) -> Entry {
    let terms =
        mount.with_ledger(|ledger| ledger.tell_entry(context, occasion, found, mount.now()));
    terms.chore.into_iter().for_each(|chore| mount.start(chore));
    let timeout = if mount.0.has(EntriesGiveTimeouts) {
        found.attr.valid_for.saturating_sub(MARGIN)
    } else {
        Duration::ZERO
    };
    let attributes = Attributes { value, timeout };
    Entry { node: Some(terms.node), name_timeout: terms.name_timeout, attributes }
}

/// A listing carries only what the client has cached.
pub fn list(world: &Shared, thread: u32, dir: NodeId) -> Vec<(Name, Entry)> {
    let (context, mount) = (begin(world, thread, dir), Mount(world.clone()));
    let renewed =
        mount.with_ledger(|it| it.errands().names_to_renew(thread, dir).map(std::mem::take));
    let occasion = if renewed.is_some() { Occasion::Renewal } else { Occasion::Listing };
    let names = renewed.unwrap_or(NAMES.map(|name| Name::new(name).unwrap()).into());
    let entry = |name: Name| {
        let named = cluster::cached(world, &Key::Name((dir, name.clone())))?;
        let node = Some(NodeId(named.value)).filter(|_| named.value != ABSENT)?;
        let attr = cluster::cached(world, &Key::Attributes(node))?;
        let has_moved = world.ledger.borrow().has_moved(cluster::entry(node), &(dir, name.clone()));
        let (value, found) = (attr.value, found(name.clone(), named, attr));
        (!has_moved).then(|| (name, tell(&mount, (&context, occasion), &found, value)))
    };
    names.into_iter().filter_map(entry).collect()
}

/// Returns whether the rename was made. The kernel has found `held` by its two names.
pub async fn rename(world: &Shared, thread: u32, [from, to]: [Place; 2], held: [Held; 2]) -> bool {
    let (ledger, tasks, began) = (&world.ledger, &world.tasks, world.tasks.now());
    let places =
        if world.has(OwnChangesKeepNames) { vec![] } else { vec![from.clone(), to.clone()] };
    let (change, recall) = ledger.borrow_mut().begin_change(places, thread);
    let is_wrong =
        change.held.iter().zip(held).any(|(it, held)| ![held, Held::Unknown].contains(it));
    // The ledger takes the lookups of that sabotage for listings.
    if is_wrong && !world.has(RevalidationsCountAsLocked) {
        world.fail(format!("the kernel holds {held:?}, and not {:?}", change.held));
    }
    duties::recall(&Mount(world.clone()), &recall);
    // The cluster never removes that directory, so the kernel must not believe that it has.
    let is_refused =
        change.held.contains(&Held::Unknown) || held[1] == Held::Node(cluster::MOVABLE);
    let is_made = !is_refused && cluster::rename(world, from.clone(), to.clone()).await;
    for (dir, since, _) in world.mount.borrow().at_gates.values() {
        let held = tasks.now() - began.max(*since);
        if [from.0, to.0].contains(dir)
            && held > HELD_BY_A_CHANGE_FOR
            && !tasks.was_frozen_since(began)
        {
            world.fail(format!("a walk was held for {held:?} by a slow change"));
        }
    }
    if is_made && change.carries_a_timeout(0) && !world.has(ReplacedNamesAreCarried) {
        let value = cluster::read(world, Key::Name(to.clone())).await.value;
        let value = (value != ABSENT).then_some(NodeId(value));
        duties::before_carrying(&Mount(world.clone()), &change, 0, value).await;
    }
    if is_made && !change.held.is_empty() {
        ledger.borrow_mut().renamed(&change, false);
    }
    ledger.borrow_mut().end_change(change, tasks.now());
    is_made
}

/// Returns whether the name was removed.
pub async fn unlink(world: &Shared, thread: u32, place: Place) -> bool {
    let (ledger, context) = (&world.ledger, begin(world, thread, place.0));
    let (change, mut recall) = ledger.borrow_mut().begin_change(vec![place.clone()], thread);
    recall.leave_drops_to_walks();
    duties::recall(&Mount(world.clone()), &recall);
    let is_made = cluster::unlink(world, place.clone()).await;
    ledger.borrow_mut().end_change(change, world.tasks.now());
    if is_made {
        let another = begin(world, thread % THREADS + 1, place.0);
        let remover = if world.has(AnotherThreadVouchesForARemoval) { another } else { context };
        ledger.borrow_mut().tell_removed(&remover, place.1);
    }
    is_made
}

pub fn forget(world: &Shared, stale: Vec<Stale>, acknowledge: impl FnOnce(&World) + 'static) {
    let (task, began) = (world.clone(), world.tasks.now());
    let revoke = move |world: &World| world.ledger.borrow_mut().revoke(stale.clone(), began);
    let at_once = (!world.has(LedgerHearsLate)).then(|| revoke(world));
    world.tasks.spawn_in_mount(async move {
        task.tasks.dawdle(4, ms(20)).await;
        let recall = at_once.unwrap_or_else(|| revoke(&task));
        duties::recall(&Mount(task.clone()), &recall);
        if task.tasks.now() - began > ACKNOWLEDGED_WITHIN && !task.tasks.was_frozen_since(began) {
            task.fail(format!("a writer waited {:?}", task.tasks.now() - began));
        }
        acknowledge(&task);
    });
}

pub async fn hear_of_forgotten_nodes(world: Shared) {
    loop {
        world.tasks.until(|| !world.kernel.forgotten.borrow().is_empty()).await;
        world.tasks.dawdle(4, ms(20)).await;
        for (node, lookups) in world.kernel.forgotten.take() {
            world.ledger.borrow_mut().forget(node, lookups);
        }
    }
}

pub async fn sweep(world: Shared) {
    loop {
        let asleep_at = world.tasks.now();
        world.tasks.sleep(ms(100)).await;
        let (mut ledger, now) = (world.ledger.borrow_mut(), world.tasks.now());
        if now - asleep_at > MARGIN {
            let (mount, timeouts) = (Mount(world.clone()), ledger.revoke_timeouts());
            world.tasks.spawn_in_mount(async move { duties::recall(&mount, &timeouts) });
        }
        ledger.sweep(now);
    }
}
