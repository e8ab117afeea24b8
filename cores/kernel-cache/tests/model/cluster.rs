//! The truth, a client that changes it, and the mount's client library with its lease.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_client_core::{Leased, Stale};
use baton_kernel_cache::{NodeId, Place};
use baton_protocol::{Entry, Id, Ino, Kind, Tick};

use crate::tasks::ms;
use crate::{DIRS, Shared, World, mount};

pub const LEASE: Duration = Duration::from_secs(2);
/// The value of an absent name. That of a present name is its node.
pub const ABSENT: u64 = 0;
/// A directory that is moved from name to name, and never removed.
pub const MOVABLE: NodeId = NodeId(3);

/// Something that has a value, and that a capability can cover.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Name(Place),
    Attributes(NodeId),
}

fn id(node: NodeId) -> Id {
    match node {
        NodeId::ROOT => Id::ROOT,
        _ if node == DIRS[1] => Id::ROOT.subdirectory(1, Ino(node.0)),
        MOVABLE => Id::ROOT.subdirectory(2, Ino(node.0)),
        _ => Id::ROOT.file(Ino(node.0)),
    }
}

pub fn entry(node: NodeId) -> Entry {
    let kind = if id(node).is_directory() { Kind::Directory } else { Kind::File };
    Entry { id: id(node), ino: Ino(node.0), kind }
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

    /// Returns whether there was anything to rename, and room for it.
    fn rename(&mut self, from: Key, to: Key, now: Tick) -> bool {
        let moved = self.value(&from);
        let is_possible = moved != ABSENT && self.value(&to) != MOVABLE.0;
        if is_possible {
            self.set(from, ABSENT, now);
            self.set(to, moved, now);
        }
        is_possible
    }
}

/// Makes one change at a time. Each waits for its acknowledgements, or for the mount's lease to end.
pub async fn other_client(world: Shared) {
    let (tasks, cluster) = (&world.tasks, &world.cluster);
    let longest_pause = [ms(10), ms(1000), ms(6000)][tasks.below(3) as usize];
    cluster.borrow_mut().set(Key::Name(world.any_place()), MOVABLE.0, Tick(0));
    while world.is_under_load() {
        tasks.dawdle(2, longest_pause * 2).await;
        tasks.sleep(ms(3)).await;
        let [name, other] = [(); 2].map(|()| Key::Name(world.any_place()));
        let node = cluster.borrow().value(&name);
        let keys = match tasks.below(4) {
            0 | 1 if node != ABSENT && node != MOVABLE.0 && tasks.below(3) < 2 => {
                vec![Key::Attributes(NodeId(node))]
            }
            dice if (dice == 2 || node == MOVABLE.0) && name != other => vec![name, other],
            _ => vec![name],
        };
        let numbers = Vec::from_iter(keys.iter().map(|key| {
            let mut cluster = cluster.borrow_mut();
            cluster.last_value += 1;
            let number = 100 + cluster.last_value;
            cluster.changing.insert(key.clone());
            cluster.revocations.push_back((key.clone(), number));
            number
        }));
        let lease_until = cluster.borrow().lease_until;
        let are_acknowledged =
            || numbers.iter().all(|it| cluster.borrow().acknowledged.contains(it));
        tasks.until_or(Some(lease_until), are_acknowledged).await;
        let mut cluster = cluster.borrow_mut();
        cluster.changing.clear();
        match &keys[..] {
            [from, to] => drop(cluster.rename(from.clone(), to.clone(), tasks.now())),
            [key] if cluster.value(key) != MOVABLE.0 => {
                let is_removed = matches!(key, Key::Name(_)) && tasks.below(3) == 0;
                cluster.set(key.clone(), if is_removed { ABSENT } else { numbers[0] }, tasks.now());
            }
            _ => {}
        }
    }
}

/// A healthy mount never lets its lease lapse.
pub async fn keep_lease(world: Shared) {
    loop {
        renew(&world);
        world.tasks.sleep(LEASE / 4).await;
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

pub fn cached(world: &World, key: &Key) -> Option<Leased<u64>> {
    let cluster = world.cluster.borrow();
    let value = *cluster.cached.get(key).filter(|_| has_lease(world))?;
    Some(Leased { value, valid_for: cluster.lease_until - world.tasks.now() })
}

/// Answers from the cache, or asks the shard, which now and then takes long.
pub async fn read(world: &Shared, key: Key) -> Leased<u64> {
    let left = || world.cluster.borrow().lease_until - world.tasks.now();
    if left() < LEASE / 2 && !left().is_zero() && !world.cluster.borrow().is_cut_off {
        renew(world);
    }
    if let Some(cached) = cached(world, &key) {
        return cached;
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

/// The mount's own rename, which now and then waits out a dead mount. Returns whether it was made.
pub async fn rename(world: &Shared, from: Place, to: Place) -> bool {
    let (from, to) = (Key::Name(from), Key::Name(to));
    world.tasks.dawdle(4, ms(800)).await;
    world.tasks.dawdle(16, ms(10_000)).await;
    let mut cluster = world.cluster.borrow_mut();
    let is_made = cluster.rename(from.clone(), to.clone(), world.tasks.now());
    if is_made {
        cluster.cached.retain(|key, _| *key != from && *key != to);
        drop(cluster);
        // The kernel carries a timeout over to the new name, which no capability covers.
        mount::forget(world, vec![to.stale()], |_| {});
    }
    is_made
}

pub async fn unlink(world: &Shared, place: Place) -> bool {
    world.tasks.dawdle(4, ms(800)).await;
    world.tasks.dawdle(16, ms(10_000)).await;
    let (mut cluster, key) = (world.cluster.borrow_mut(), Key::Name(place));
    let is_made = ![ABSENT, MOVABLE.0].contains(&cluster.value(&key));
    if is_made {
        cluster.cached.retain(|it, _| *it != key);
        cluster.set(key, ABSENT, world.tasks.now());
    }
    is_made
}
