//! The truth, a client that changes it, and the mount's client library with its lease.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_client_core::{Leased, Stale};
use baton_kernel_cache::NodeId;
use baton_protocol::{Id, Ino, Tick};

use crate::tasks::ms;
use crate::{DIRS, Place, Shared, World, mount};

const LEASE: Duration = Duration::from_secs(2);
/// The value of an absent name. That of a present name is its node.
pub const ABSENT: u64 = 0;

/// Something that has a value, and that a capability can cover.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Name(Place),
    Attributes(NodeId),
}

pub fn id(node: NodeId) -> Id {
    match DIRS.iter().position(|dir| *dir == node) {
        Some(0) => Id::ROOT,
        Some(_) => Id::ROOT.subdirectory(1, Ino(node.0)),
        None => Id::ROOT.file(Ino(node.0)),
    }
}

impl Key {
    fn stale(self) -> Stale {
        match self {
            Key::Name((dir, name)) => Stale::Name(id(dir), name),
            Key::Attributes(node) => Stale::Inode(id(node)),
        }
    }
}

#[derive(Default)]
pub struct State {
    /// Every value that a key has had, and from when.
    history: BTreeMap<Key, Vec<(Tick, u64)>>,
    last_value: u64,
    /// A key is granted to nobody while a change to it waits.
    changing: BTreeSet<Key>,
    cached: BTreeMap<Key, u64>,
    lease_until: Tick,
    revocations: VecDeque<(Key, u64)>,
    acknowledged: BTreeSet<u64>,
    /// The link has broken, and the client has not noticed yet.
    is_cut_off: bool,
}

impl State {
    pub fn value(&self, key: &Key) -> u64 {
        self.history.get(key).and_then(|values| values.last()).map_or(ABSENT, |last| last.1)
    }

    pub fn was_true_since(&self, began: Tick, key: &Key, value: u64) -> bool {
        let values = self.history.get(key).map_or(&[][..], Vec::as_slice);
        let (before, during) = values.split_at(values.partition_point(|it| it.0 < began));
        before.last().map_or(ABSENT, |it| it.1) == value || during.iter().any(|it| it.1 == value)
    }

    fn set(&mut self, key: Key, value: u64, now: Tick) {
        self.history.entry(key).or_default().push((now, value));
    }
}

/// Makes one change at a time. Each waits for an acknowledgement, or for the mount's lease to end.
pub async fn other_client(world: Shared) {
    let (tasks, cluster) = (&world.tasks, &world.cluster);
    let longest_pause = [ms(10), ms(1000), ms(6000)][tasks.below(3) as usize];
    while world.is_under_load() {
        tasks.dawdle(2, longest_pause * 2).await;
        tasks.sleep(ms(3)).await;
        let name = Key::Name(world.any_place());
        let (key, number) = {
            let mut cluster = cluster.borrow_mut();
            cluster.last_value += 1;
            let file = cluster.value(&name);
            let is_of_file = file != ABSENT && tasks.below(3) == 0;
            let key = if is_of_file { Key::Attributes(NodeId(file)) } else { name };
            let number = 100 + cluster.last_value;
            cluster.changing.insert(key.clone());
            cluster.revocations.push_back((key.clone(), number));
            (key, number)
        };
        let lease_until = cluster.borrow().lease_until;
        tasks.until_or(Some(lease_until), || cluster.borrow().acknowledged.contains(&number)).await;
        let is_removed = matches!(key, Key::Name(_)) && tasks.below(3) == 0;
        let mut cluster = cluster.borrow_mut();
        cluster.changing.remove(&key);
        cluster.set(key, if is_removed { ABSENT } else { number }, tasks.now());
    }
}

pub async fn faults(world: Shared) {
    while world.is_under_load() {
        world.tasks.sleep(ms(4000 + world.tasks.below(4000))).await;
        world.tasks.freeze_mount(ms(world.tasks.below(4000)));
        world.cluster.borrow_mut().is_cut_off |= world.tasks.below(2) == 0;
    }
}

/// Revocations arrive in order, and ahead of any renewal. A broken link loses them.
fn receive(world: &Shared) {
    while let Some((key, number)) = {
        let mut cluster = world.cluster.borrow_mut();
        if cluster.is_cut_off { None } else { cluster.revocations.pop_front() }
    } {
        world.cluster.borrow_mut().cached.remove(&key);
        let acknowledge = move |world: &World| {
            world.cluster.borrow_mut().acknowledged.insert(number);
        };
        mount::forget(world, vec![key.stale()], acknowledge);
    }
}

pub async fn listen(world: Shared) {
    loop {
        let cluster = &world.cluster;
        let has_mail = || !cluster.borrow().is_cut_off && !cluster.borrow().revocations.is_empty();
        world.tasks.until(has_mail).await;
        receive(&world);
    }
}

fn renew(world: &Shared) {
    if std::mem::take(&mut world.cluster.borrow_mut().is_cut_off) {
        let dropped = std::mem::take(&mut world.cluster.borrow_mut().cached);
        // The new link knows nothing of the old one's revocations, nor acknowledges them.
        world.cluster.borrow_mut().revocations.clear();
        mount::forget(world, dropped.into_keys().map(Key::stale).collect(), |_| {});
    }
    receive(world);
    world.cluster.borrow_mut().lease_until = world.tasks.now() + LEASE;
}

pub fn has_lease(world: &World) -> bool {
    world.tasks.now() < world.cluster.borrow().lease_until
}

/// Answers from the cache, or asks the shard, which now and then takes long.
pub async fn read(world: &Shared, key: Key) -> Leased<u64> {
    let left = || world.cluster.borrow().lease_until - world.tasks.now();
    if left() < LEASE / 2 && !left().is_zero() && !world.cluster.borrow().is_cut_off {
        renew(world);
    }
    let cached = world.cluster.borrow().cached.get(&key).copied();
    if let Some(value) = cached.filter(|_| has_lease(world)) {
        return Leased { value, valid_for: left() };
    }
    world.tasks.dawdle(8, ms(1500)).await;
    // A shard that has just taken the directory over may answer without granting anything.
    if world.tasks.below(8) == 0 {
        return Leased::uncached(world.cluster.borrow().value(&key));
    }
    renew(world);
    let valid_for = left();
    let mut cluster = world.cluster.borrow_mut();
    let value = cluster.value(&key);
    if cluster.changing.contains(&key) {
        return Leased::uncached(value);
    }
    cluster.cached.insert(key, value);
    Leased { value, valid_for }
}

/// The mount's own rename. Returns whether there was anything to rename.
pub async fn rename(world: &Shared, from: Place, to: Place) -> bool {
    let (from, to) = (Key::Name(from), Key::Name(to));
    world.tasks.dawdle(4, ms(800)).await;
    let mut cluster = world.cluster.borrow_mut();
    let file = cluster.value(&from);
    if file != ABSENT {
        for (key, value) in [(from, ABSENT), (to.clone(), file)] {
            cluster.cached.remove(&key);
            cluster.set(key, value, world.tasks.now());
        }
        drop(cluster);
        // The kernel carries a timeout over to the new name, which no capability covers.
        mount::forget(world, vec![to.stale()], |_| {});
    }
    file != ABSENT
}
