//! What `nodes/mount` does with the ledger's decisions, step for step.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use baton_client_core::Stale;
use baton_kernel_cache::{Ledger, MARGIN, NodeId, Recall, RequestContext};
use baton_protocol::{Entry, Ino, Inode, Kind, Tick};
use rustc_hash::FxHashMap;

use crate::Sabotage::*;
use crate::cluster::{self, ABSENT, Key};
use crate::tasks::ms;
use crate::{DIRS, Place, Shared, World, kernel};

const THREAD_PATIENCE: Duration = Duration::from_millis(250);
const SECOND_TRY_PATIENCE: Duration = Duration::from_millis(500);
/// Well within the lease, whoever has a directory locked.
const ACKNOWLEDGED_WITHIN: Duration = Duration::from_millis(1300);

#[derive(Default)]
pub struct State {
    /// For each thread that got `ESTALE`: its directories, and whether they are clear yet.
    second_tries: BTreeMap<u32, (Vec<NodeId>, Rc<Cell<bool>>)>,
}

#[derive(Clone)]
pub enum Request {
    GetAttr { node: NodeId, is_walking: bool },
    Lookup(Place),
    Rename(Place, Place),
}

#[derive(Clone, Copy, Default)]
pub struct Reply {
    /// What a name leads to. For a rename, whether it was made.
    pub node: u64,
    pub name_timeout: Duration,
    pub attributes: u64,
    pub attr_timeout: Duration,
    pub is_stale: bool,
}

pub fn new_ledger(long_names: bool) -> Ledger {
    let mut ledger = Ledger::new();
    ledger.remember(entry(DIRS[1], Kind::Directory), &Inode::default());
    if long_names {
        ledger.allow_long_names();
    }
    ledger
}

fn entry(node: NodeId, kind: Kind) -> Entry {
    Entry { id: cluster::id(node), ino: Ino(node.0), kind }
}

pub async fn answer(world: &Shared, thread: u32, request: Request) -> Reply {
    let (Request::GetAttr { node, .. }
    | Request::Lookup((node, _))
    | Request::Rename((node, _), _)) = request;
    let context = world.ledger.borrow_mut().begin(node, thread, world.tasks.now()).unwrap();
    let clearing = world.mount.borrow().second_tries.get(&thread).map(|it| it.1.clone());
    if let Some(is_clear) = clearing {
        world
            .tasks
            .until_or(Some(world.tasks.now() + SECOND_TRY_PATIENCE), || is_clear.get())
            .await;
    }
    match request {
        Request::GetAttr { is_walking, .. } => getattr(world, context, is_walking).await,
        Request::Lookup(place) => lookup(world, context, place).await,
        Request::Rename(from, to) => rename(world, thread, [from, to]).await,
    }
}

async fn getattr(world: &Shared, context: RequestContext, is_walking: bool) -> Reply {
    let (ledger, node) = (&world.ledger, context.node);
    let attr = cluster::read(world, Key::Attributes(node)).await;
    if attr.valid_for.is_zero() && !cluster::has_lease(world) && !world.has(LeaseIsNotChecked) {
        let doubtful = ledger.borrow_mut().lacks_lease(node);
        recall(world, doubtful).await;
    }
    let is_held = (is_walking || world.has(LockHoldersAreHeld)) && !world.has(WalksAreNotHeld);
    let doubt = ledger.borrow().arrive_at_gate(node).filter(|_| is_held);
    world.tasks.until(|| !doubt.is_some_and(|it| ledger.borrow().is_shut_by(node, it))).await;
    let (inode, now) = (Inode::default(), world.tasks.now());
    let attr_timeout =
        ledger.borrow_mut().promise_attrs(&context, (node, &inode), true, attr.valid_for, now);
    Reply { attributes: attr.value, attr_timeout, ..Reply::default() }
}

async fn lookup(world: &Shared, context: RequestContext, place: Place) -> Reply {
    let name = cluster::read(world, Key::Name(place.clone())).await;
    let file = Some(NodeId(name.value)).filter(|_| name.value != ABSENT);
    let attr = match file {
        Some(file) => Some((file, cluster::read(world, Key::Attributes(file)).await)),
        None => None,
    };
    world.tasks.dawdle(4, ms(5)).await;
    let (mut ledger, inode, now) = (world.ledger.borrow_mut(), Inode::default(), world.tasks.now());
    let kind = file.map(|_| Kind::File);
    let name_timeout = ledger.promise_name(&context, (&place.1, kind), name.valid_for, now);
    let mut reply = Reply { node: name.value, name_timeout, ..Reply::default() };
    if let Some((file, attr)) = attr {
        ledger.remember(entry(file, Kind::File), &inode);
        reply.attributes = attr.value;
        reply.attr_timeout =
            ledger.promise_attrs(&context, (file, &inode), false, attr.valid_for, now);
    }
    reply
}

/// The first try is sent back if names are in its way, and the second waits until they are gone.
async fn rename(world: &Shared, thread: u32, places: [Place; 2]) -> Reply {
    let (ledger, tasks) = (&world.ledger, &world.tasks);
    let mut dirs = Vec::from_iter(places.iter().map(|place| place.0));
    dirs.dedup();
    let changed = if world.has(OwnChangesKeepLongNames) { &[][..] } else { &places };
    let is_second = world.mount.borrow().second_tries.contains_key(&thread);
    let in_the_way = ledger.borrow_mut().begin_change((&dirs, changed), !is_second, tasks.now());
    if let Some(in_the_way) = in_the_way {
        let (is_clear, clearing) = (Rc::new(Cell::new(false)), world.clone());
        world.mount.borrow_mut().second_tries.insert(thread, (dirs.clone(), is_clear.clone()));
        dirs.iter().for_each(|dir| kernel::drop_attributes(world, *dir));
        tasks.spawn_in_mount(async move {
            recall(&clearing, in_the_way).await;
            clearing.ledger.borrow_mut().cleared(&dirs);
            is_clear.set(true);
        });
        return Reply { is_stale: true, ..Reply::default() };
    }
    end_second_try(world, thread);
    let long_names = ledger.borrow_mut().withdraw_long_names(changed, tasks.now());
    recall(world, long_names).await;
    let [from, to] = places;
    ledger.borrow_mut().renamed((from.0, &from.1), (to.0, &to.1));
    let is_made = cluster::rename(world, from, to).await;
    ledger.borrow_mut().end_change(&dirs, tasks.now());
    Reply { node: is_made.into(), ..Reply::default() }
}

/// The real mount does this when the second try arrives, or by a timer.
pub fn end_second_try(world: &World, thread: u32) {
    if let Some((dirs, _)) = world.mount.borrow_mut().second_tries.remove(&thread) {
        world.ledger.borrow_mut().end_change(&dirs, world.tasks.now());
    }
}

pub fn forget(world: &Shared, stale: Vec<Stale>, acknowledge: impl FnOnce(&World) + 'static) {
    let (task, began) = (world.clone(), world.tasks.now());
    let revoke = move |world: &World| world.ledger.borrow_mut().revoke(stale.clone(), began);
    let at_once = (!world.has(LedgerHearsLate)).then(|| revoke(world));
    world.tasks.spawn_in_mount(async move {
        task.tasks.dawdle(4, ms(20)).await;
        recall(&task, at_once.unwrap_or_else(|| revoke(&task))).await;
        if task.tasks.now() - began > ACKNOWLEDGED_WITHIN && !task.tasks.was_frozen_since(began) {
            task.fail(format!("a writer waited {:?}", task.tasks.now() - began));
        }
        acknowledge(&task);
    });
}

async fn watch(world: &World, threads: &FxHashMap<u32, Tick>, deadline: Option<Tick>) -> bool {
    let have_run = || threads.keys().all(|thread| kernel::has_run(world, *thread));
    world.has(LateThreadsAreNotWatched) || world.tasks.until_or(deadline, have_run).await
}

async fn recall(world: &Shared, recall: Recall) {
    let tasks = &world.tasks;
    recall.gates.iter().for_each(|dir| tasks.spawn_in_mount(drop_doubtful(world.clone(), *dir)));
    let have_run = watch(world, &recall.threads, Some(tasks.now() + THREAD_PATIENCE)).await;
    let names_until = recall.names_time_out_at(have_run.then(|| tasks.now()));
    for node in recall.attrs.iter().filter(|_| !world.has(AttributesAreNotDropped)) {
        kernel::drop_attributes(world, *node);
    }
    let left = Rc::new(Cell::new(0));
    for (dir, names) in recall.names.into_iter().filter(|_| !world.has(NamesAreNotDropped)) {
        let (world, left) = (world.clone(), left.clone());
        left.update(|left| left + 1);
        tasks.spawn_in_mount(async move {
            for name in names {
                kernel::expire_name(&world, (dir, name)).await;
            }
            left.update(|left| left - 1);
        });
    }
    tasks.until_or(Some(names_until), || left.get() == 0).await;
}

async fn drop_doubtful(world: Shared, dir: NodeId) {
    loop {
        let Some(doubtful) = world.ledger.borrow_mut().start_drop(dir) else { return };
        watch(&world, &doubtful.threads, None).await;
        for name in &doubtful.names {
            kernel::expire_name(&world, (dir, name.clone())).await;
        }
        world.ledger.borrow_mut().end_drop(doubtful);
    }
}

pub async fn sweep(world: Shared) {
    loop {
        let asleep_at = world.tasks.now();
        world.tasks.sleep(ms(100)).await;
        let (mut ledger, now) = (world.ledger.borrow_mut(), world.tasks.now());
        if now - asleep_at > MARGIN {
            let (task, timeouts) = (world.clone(), ledger.revoke_timeouts());
            world.tasks.spawn_in_mount(async move { recall(&task, timeouts).await });
        }
        ledger.sweep(now);
        for (thread, at) in ledger.silent_threads(now) {
            if kernel::has_run(&world, thread) {
                ledger.has_run(thread, at);
            }
        }
    }
}
