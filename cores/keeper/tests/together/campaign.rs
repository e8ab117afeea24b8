//! Random faults, as many as the keepers promise to outlast. Then all is healed, and the log must serve.

use baton_keeper::Index;
use baton_keeper::log::Finding;
use baton_log::{Event, Log};
use baton_protocol::sabotage::{Defence, without};

use crate::world::{Node, SHARD, Store, TAKEN_BACK, World};

/// What may happen once, beside crashes, pauses, cuts and power cuts without number.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Disaster {
    None,
    BadDisk,
    TwoLostDisks,
    /// Servers may live through it.
    StoreGoesBack,
    /// No server lives through it.
    StoreGoesBackAndBadDisk,
}

const DISASTERS: [Disaster; 5] = [
    Disaster::None,
    Disaster::BadDisk,
    Disaster::TwoLostDisks,
    Disaster::StoreGoesBack,
    Disaster::StoreGoesBackAndBadDisk,
];

struct Backup {
    store: Store,
    disks: Vec<Vec<u8>>,
}

/// The runs that a replay needs and the store lacks, or the index if that has been trimmed too far. A swap or a deletion
/// that was under way when the store went back can have done that, and no repair mends it.
fn harm_done_to(store: &Store) -> Option<Vec<String>> {
    let index = Index::open(SHARD, &store.objects.get(&Index::key(SHARD))?.0).unwrap();
    let needed = index.runs.iter().filter(|run| run.positions.end > store.checkpoint);
    let lost = needed.map(|run| run.key(SHARD)).filter(|key| !store.objects.contains_key(key));
    let trimmed = (index.positions().start > store.checkpoint).then(|| Index::key(SHARD));
    Some(Vec::from_iter(lost.chain(trimmed))).filter(|it| !it.is_empty())
}

fn back_up(world: &World) -> Backup {
    assert_eq!(harm_done_to(&world.store), None);
    Backup {
        store: world.store.clone(),
        disks: world.keepers.iter().map(|it| it.image.clone()).collect(),
    }
}

fn strike(world: &mut World, disaster: Disaster, backup: &Backup) {
    let keeper = world.rng.usize(..3);
    if matches!(disaster, Disaster::BadDisk | Disaster::StoreGoesBackAndBadDisk) {
        match world.rng.u8(..4) {
            0 => world.empty_disk(keeper),
            1 => {
                world.kill_keeper(keeper);
                world.keepers[keeper].rot(world.rng.usize(..3));
                world.start_keeper(keeper);
            }
            _ => world.swap_disk(keeper, backup.disks[keeper].clone()),
        }
    }
    match disaster {
        Disaster::None | Disaster::BadDisk => {}
        Disaster::TwoLostDisks => {
            [keeper, (keeper + 1) % 3].into_iter().for_each(|it| world.empty_disk(it))
        }
        Disaster::StoreGoesBack => world.store = backup.store.clone(),
        Disaster::StoreGoesBackAndBadDisk => {
            world.store = backup.store.clone();
            world.servers.clear();
        }
    }
    if world.rng.bool() {
        world.servers.clear();
        heal(world);
        world.kill_keeper((keeper + 1) % 3);
        world.start_server();
    }
}

fn heal(world: &mut World) {
    world.frozen.clear();
    world.cut.clear();
    world.stalled.clear();
    (0..world.keepers.len()).for_each(|it| world.start_keeper(it));
}

fn disturb(world: &mut World) {
    let (count, keeper) = (world.keepers.len(), world.rng.usize(..world.keepers.len()));
    let server = world.rng.choice(world.servers.keys().copied()).unwrap_or_default();
    match world.rng.u8(..20) {
        0..3 if world.servers.len() < 3 => _ = world.start_server(),
        3 => _ = world.servers.remove(&server),
        4 => world.kill_keeper(keeper),
        5 => {
            world.kill_keeper(keeper);
            world.start_keeper(keeper);
        }
        6 => {
            world.servers.clear();
            (0..count).for_each(|it| world.kill_keeper(it));
            (0..count).filter(|it| *it != keeper).for_each(|it| world.start_keeper(it));
        }
        7 => _ = world.frozen.insert(Node::Keeper(keeper)),
        8 => _ = world.frozen.insert(Node::Server(server)),
        9 => _ = world.frozen.insert(Node::Store),
        10 => _ = world.cut.insert((server, keeper)),
        11 => _ = world.stalled.insert(keeper),
        12 => world.checkpoint(server),
        13 => {
            let mut keepers = Vec::from_iter(0..count);
            world.rng.shuffle(&mut keepers);
            let listed = world.rng.usize(3..=count);
            world.list(&keepers[..listed]);
        }
        14 => {
            if let Some(it) = world.servers.get_mut(&server) {
                it.log.link_broke(world.now, &crate::world::name(keeper));
                it.log.need_drained(it.next);
                it.wake_at = Some(world.now);
            }
        }
        _ => heal(world),
    }
}

fn run(seed: u64) {
    let disaster = DISASTERS[seed as usize % DISASTERS.len()];
    let goes_back = matches!(disaster, Disaster::StoreGoesBack | Disaster::StoreGoesBackAndBadDisk);
    let mut world = World::new(seed, if seed.is_multiple_of(3) { 5 } else { 3 });
    world.forbids_unvouched_answers = goes_back;
    world.start_server();
    world.run(20);
    world.chaos = world.rng.choice([0, 0, 1, 5]).unwrap();
    let (pause, strikes_at) = (world.rng.u32(5..40), world.rng.u32(100..600));
    let backs_up_at = strikes_at - world.rng.u32(1..100);
    let mut backup = back_up(&world);
    for moment in 0..800 {
        if moment == backs_up_at {
            backup = back_up(&world);
        } else if moment == strikes_at {
            strike(&mut world, disaster, &backup);
        } else if world.rng.u32(..pause) == 0 {
            disturb(&mut world);
        }
        for server in Vec::from_iter(world.servers.keys().copied()) {
            let len = if world.rng.u8(..30) == 0 { 6000 } else { 40 };
            if world.rng.bool() {
                world.append(server, len);
            }
        }
        world.step();
        for (_, it) in Vec::from_iter(world.servers.extract_if(.., |_, it| it.stopped.is_some())) {
            // The claim's holder alone is safe from trimming.
            let is_excused = goes_back || it.term < world.index_term();
            assert!(it.stopped == Some(Event::Deposed) || is_excused, "{:?}", it.stopped);
        }
        if world.servers.is_empty() {
            world.start_server();
        }
    }
    heal(&mut world);
    world.chaos = 0;
    world.servers.clear();
    world.run(100);
    let harm = harm_done_to(&world.store);
    assert!(goes_back || harm.is_none(), "{harm:?}");
    let is_repaired = matches!(world.repair(), Finding::Repaired { .. });
    assert!(goes_back || !is_repaired);
    let last = world.start_server();
    world.run(300);
    let server = &world.servers[&last];
    let meets_that_harm = matches!((&server.stopped, &harm), (Some(Event::Damaged { key, .. }), Some(harm))
        if harm.contains(key));
    let may_wait =
        goes_back && (!is_repaired || meets_that_harm) || disaster == Disaster::TwoLostDisks;
    assert!(server.is_serving || may_wait, "{:?} {:?}", server.stopped, server.log.status());
    if server.is_serving && !goes_back {
        let index = world.index();
        assert!(index.members.is_some());
        for key in world.store.objects.keys().filter(|it| it.starts_with("run/")) {
            assert_ne!(
                index.has_spent(SHARD, key),
                index.runs.iter().any(|run| run.key(SHARD) == *key)
            );
        }
    }
}

fn failure(test: impl FnOnce() + std::panic::UnwindSafe) -> Option<String> {
    let panic = std::panic::catch_unwind(test).err()?;
    Some(panic.downcast_ref::<String>().cloned().unwrap_or_default())
}

/// `BATON_SEEDS=100000` makes a longer campaign of it.
#[test]
fn no_answer_is_taken_back() {
    let seeds =
        std::env::var("BATON_SEEDS").map_or(500, |it| it.parse().expect("a number of seeds"));
    for seed in 0..seeds {
        assert_eq!(failure(|| run(seed)), None, "seed {seed}");
    }
}

/// The stories and the tests of the disk have the other defences.
#[test]
fn without_a_defence_some_answer_is_taken_back() {
    use Defence::*;
    for defence in [AllMembersSync, SuccessorsClose] {
        let loses = |seed: &u64| {
            without(defence, || failure(|| run(*seed))).is_some_and(|it| it.contains(TAKEN_BACK))
        };
        let seed = (0..500).find(loses);
        assert!(seed.is_some(), "{defence:?} is idle");
    }
}
