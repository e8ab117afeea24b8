//! One seed's run: a random cluster, one of two workloads on it, and then an audit.

mod chase;
pub mod damage;
pub mod events;
mod farm;
mod gateways;
mod keepers;
mod slow_store;
pub mod snapshots;
mod stripes;
mod volumes;

use std::time::Duration;

use baton_protocol::{AttrChange, Id, Leases};
use baton_shard::Limits;

use crate::nodes::{Cluster, Settings};
use crate::world::{Machine, Weather, ms, secs, within, world};
use crate::{audit, trace};

/// The longest workload takes a minute or two.
const PATIENCE: Duration = secs(400);
const STEPS_MAX: u64 = 3_000_000;

fn tiny_limits(cell: u64) -> Limits {
    let dice = &world().dice;
    Limits {
        cache_bytes: dice.pick(&[0, 2 << 10, 1 << 20]),
        page_bytes: dice.pick(&[200, 600, 64 << 10]),
        dirty_bytes: dice.pick(&[2 << 10, 16 << 10, 1 << 20]),
        dirty_age: dice.pick(&[ms(5), ms(300), secs(10)]),
        log_records: dice.pick(&[4, 20, 200]),
        capabilities: dice.pick(&[8, 40, 1 << 20, 1 << 20]),
        fragments: dice.pick(&[3, 8, 128]),
        keys_per_turn: dice.pick(&[8, 8, 40, 1 << 16]),
        record_bytes: dice.pick(&[64 * cell as usize, 4 << 20]),
        crowd: [0, 1, 2, 8][world().seed as usize / 8 % 4],
        notices: [1, 2, 128][world().seed as usize / 5 % 3],
        kept_homes: [0, 3, 1 << 14][world().seed as usize % 3],
        ..Limits::default()
    }
}

fn settings(unpacks: bool) -> Settings {
    let dice = &world().dice;
    // The larger cells cross stripes, and outgrow a layout's or a listing's budget.
    let cell = dice.weighted(&[(8, 40), (3000, 4), (25_000, 1)]);
    Settings {
        wire: baton_protocol::codec::WIRE_VERSION,
        servers: dice.weighted(&[(1, 1), (2, 4), (3, 10), (4, 2), (5, 1)]),
        keepers: 0,
        ring_bytes: [64 << 10, 256 << 10][world().seed as usize / 7 % 2],
        leases: dice.pick(&[
            Leases::default(),
            Leases { read: secs(2), write: secs(9) },
            Leases { read: secs(1), write: secs(6) },
        ]),
        limits: tiny_limits(cell),
        busy: dice.spread(Duration::from_micros(5), ms(3)),
        rumour: dice.pick(&[ms(10), ms(400), ms(400), secs(4)]),
        mounts: dice.pick(&[0.0, 0.5]),
        cell,
        unpacks,
        copies_trees: false,
        has_stripes: false,
        squashed: false,
        is_strained: false,
        hedges: !world().seed.is_multiple_of(3),
        upgraded_at: [Duration::ZERO, ms(1 + world().seed * 37 % 10_000), Duration::MAX]
            [world().seed as usize % 3],
        level_lasts: Duration::ZERO,
        cached_facts: dice.pick(&[8, 40, 10_000, 10_000]),
        dirty_bytes: dice.pick(&[16 * cell as usize, 1 << 20]),
        inline_bytes: dice.pick(&[0, 24, 16 << 10]),
        block_cache_bytes: dice.pick(&[0, 1 << 20]),
    }
}

/// Nothing that a healthy cluster may use as an excuse.
fn fair_weather() -> Weather {
    let dice = &world().dice;
    let delay = dice.spread(Duration::from_micros(50), ms(4));
    Weather { delay, spiky: dice.pick(&[0.0, 0.0, 0.02, 0.2]), spike: ms(40), lossy: 0.0 }
}

/// With `unpacks`, programs also unpack small trees.
pub async fn run(unpacks: bool) {
    run_with(unpacks, Mode::Plain).await;
}

/// Clients may not act as root, so shards judge every change. Every other pair of seeds unpacks trees.
pub async fn run_squashed() {
    run_with(world().seed % 4 >= 2, Mode::Squashed).await;
}

/// Links grow thin, and single logs and pages stall. In half of the seeds clients are squashed, and in
/// half of those their three credentials have tiny shares. Every other pair of seeds unpacks trees.
pub async fn run_strained() {
    run_with(world().seed % 4 >= 2, Mode::Strained).await;
}

/// Clients have no keys to the store. Every other pair of seeds unpacks trees.
pub async fn run_through_gateways() {
    run_with(world().seed % 4 >= 2, Mode::Gateways).await;
}

/// The store is at first slower than a lease. Every other pair of seeds unpacks trees.
pub async fn run_on_a_slow_store() {
    run_with(world().seed % 4 >= 2, Mode::SlowStore).await;
}

/// The farm works in a volume with quotas. Every other pair of seeds unpacks trees.
pub async fn run_in_volumes() {
    run_with(world().seed % 4 >= 2, Mode::Volumes).await;
}

/// The farm works in a volume with snapshots. Every other pair of seeds unpacks trees, and a few are
/// strained or have a slow store.
pub async fn run_with_snapshots() {
    run_with(world().seed % 4 >= 2, Mode::Snapshots).await;
}

/// The same without keys to the store, and neither strained nor slow.
pub async fn run_with_snapshots_through_gateways() {
    run_with(world().seed % 4 >= 2, Mode::SnapshotsThroughGateways).await;
}

/// The farm works in a volume with events. Every other pair of seeds unpacks trees, a third have stripes, and in a
/// quarter the clocks are wrong.
pub async fn run_with_events() {
    let seed = world().seed;
    world().has_true_walls.set(!(seed / 4).is_multiple_of(4));
    let (unpacks, keepers, has_stripes) = (seed % 4 >= 2, some_keepers(), seed.is_multiple_of(3));
    carry_out(Run { unpacks, mode: Mode::Events, keepers, is_abandoned: false, has_stripes }).await;
}

/// Programs also copy and empty directories.
pub async fn run_with_trees() {
    run_with(true, Mode::Trees).await;
}

/// The cluster goes through every level in mid-run. Every other pair of seeds unpacks, copies and empties directories.
pub async fn run_through_the_levels() {
    run_with(world().seed % 4 >= 2, Mode::Levels).await;
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Plain,
    Squashed,
    Gateways,
    SlowStore,
    Strained,
    Volumes,
    Snapshots,
    Events,
    SnapshotsThroughGateways,
    Trees,
    Levels,
}

/// The logs are replicated, in some runs only from their middle on. The seeds take most other modes in turn.
///
/// Some runs end when all processes and all keepers' disks are lost at once. Answers go with them, but the
/// store alone must be a whole file system.
pub async fn run_with_keepers() {
    use Mode::*;
    let modes = [
        Plain, Snapshots, Plain, Levels, Strained, Volumes, Snapshots, Trees, Gateways, SlowStore,
        Plain,
    ];
    let (seed, dice) = (world().seed, &world().dice);
    let mode = modes[seed as usize % modes.len()];
    // The audit would need gateways, or meet the mapped file that only a whole run empties.
    let is_abandoned = mode != Gateways && seed % 7 != 3 && dice.chance(0.2);
    let keepers = some_keepers();
    let unpacks = seed % 4 >= 2 || mode == Trees;
    carry_out(Run { unpacks, mode, keepers, is_abandoned, has_stripes: false }).await;
}

/// Most directories are striped. The seeds take most other modes in turn.
pub async fn run_with_stripes() {
    use Mode::*;
    let modes = [Plain, Snapshots, Plain, Squashed, Strained, Volumes, Trees];
    let seed = world().seed;
    let mode = modes[seed as usize % modes.len()];
    let (unpacks, keepers) = (seed % 4 >= 2 || mode == Trees, some_keepers());
    let is_abandoned = mode == Plain && seed % 7 != 3 && world().dice.chance(0.1);
    carry_out(Run { unpacks, mode, keepers, is_abandoned, has_stripes: true }).await;
}

async fn run_with(unpacks: bool, mode: Mode) {
    let keepers = usual_keepers();
    carry_out(Run { unpacks, mode, keepers, is_abandoned: false, has_stripes: false }).await;
}

fn some_keepers() -> usize {
    world().dice.weighted(&[(3, 6), (4, 1), (5, 2)])
}

/// A third of the seeds never leave the first level, and a twelfth stop at the last that has no keepers.
fn usual_keepers() -> usize {
    let seed = world().seed;
    let has_none = seed % 3 == 2 || seed / 3 % 8 == 7 || world().shuns_keepers.get();
    if has_none { 0 } else { some_keepers() }
}

/// The same run, with no keepers whatever its seed.
pub fn without_keepers(run: impl Future<Output = ()>) -> impl Future<Output = ()> {
    let run = Box::pin(run);
    async move {
        world().shuns_keepers.set(true);
        run.await;
    }
}

struct Run {
    unpacks: bool,
    mode: Mode,
    keepers: usize,
    is_abandoned: bool,
    has_stripes: bool,
}

async fn carry_out(Run { unpacks, mode, keepers, is_abandoned, has_stripes }: Run) {
    let world = world();
    let is_strained = mode == Mode::Strained || mode == Mode::Snapshots && world.seed % 24 < 4;
    world.limit_steps(STEPS_MAX);
    let (dice, squashed) =
        (&world.dice, mode == Mode::Squashed || is_strained && world.seed % 8 >= 4);
    let mut settings =
        Settings { squashed, is_strained, keepers, has_stripes, ..settings(unpacks) };
    if keepers > 0 && (is_abandoned || has_stripes || settings.upgraded_at == Duration::MAX) {
        settings.upgraded_at = Duration::ZERO;
    }
    if is_strained && squashed && dice.chance(0.5) {
        settings.limits = Limits { waiting_bytes: 32 << 10, records: 400, ..settings.limits };
    }
    settings.copies_trees = mode == Mode::Trees || mode == Mode::Snapshots && world.seed % 8 >= 6;
    if matches!(
        mode,
        Mode::Volumes | Mode::Events | Mode::Snapshots | Mode::SnapshotsThroughGateways
    ) {
        settings.upgraded_at = Duration::ZERO;
    } else if mode == Mode::Levels && !is_abandoned {
        settings.copies_trees = unpacks;
        settings.upgraded_at = ms(1) + dice.up_to(secs(5));
        settings.level_lasts = dice.spread(ms(300), secs(5));
    }
    world.net.weather.set(Weather { lossy: dice.pick(&[0.0, 0.0, 0.03]), ..fair_weather() });
    world.store.weather.set(fair_weather());
    world.store.etags.set(dice.chance(0.3));

    let is_chase = dice.chance(0.3)
        && !unpacks
        && !is_abandoned
        && !has_stripes
        && matches!(mode, Mode::Plain | Mode::Squashed);
    let cluster = Cluster::start(if is_chase { chase::adapt(settings) } else { settings });
    let (net, store) = (world.net.weather.get(), world.store.weather.get());
    trace!(Machine::Director, "{:?}, network {net:?}, store {store:?}", cluster.settings);
    let step = net.longest() + store.longest() + cluster.settings.busy;
    cluster.history.borrow_mut().prompt = (net.lossy == 0.0).then_some(ms(200) + 60 * step);
    let (mut album, mut chronicle) = (None, None);
    // Each future that held this one would keep copies of it on the stack, and a test has 2 MiB.
    let workload = Box::pin(async {
        if squashed {
            let root = cluster.client();
            let change = AttrChange { uid: Some(1), ..AttrChange::default() };
            root.client.setattr(Id::ROOT, change).await.expect("no fault has begun");
            Box::pin(stripes::give_policy(&cluster, &root, Id::ROOT)).await;
            root.client.shutdown().await.expect("no fault has begun");
        }
        match (is_chase, mode) {
            (true, _) => chase::run(&cluster).await,
            (_, Mode::Gateways) => gateways::around(&cluster, farm::run(&cluster)).await,
            (_, Mode::SnapshotsThroughGateways) => {
                album = Some(gateways::around(&cluster, snapshots::run(&cluster)).await)
            }
            (_, Mode::SlowStore) => slow_store::run(&cluster).await,
            (_, Mode::Events) => chronicle = Some(Box::pin(events::run(&cluster)).await),
            (_, Mode::Volumes) => volumes::run(&cluster).await,
            (_, Mode::Snapshots) => album = Some(snapshots::run(&cluster).await),
            _ => farm::run(&cluster).await,
        }
    });
    if is_abandoned {
        return keepers::abandon_in_the_middle_of(&cluster, workload).await;
    }
    let workload = async {
        match keepers {
            0 => workload.await,
            _ => keepers::around(&cluster, workload).await,
        }
    };
    within(PATIENCE, workload).await.unwrap_or_else(|| audit::hung(&cluster));
    audit::conclude(&cluster, dice.chance(0.5)).await;
    if let Some(album) = album {
        album.conclude().await;
    } else if let Some(chronicle) = chronicle {
        Box::pin(chronicle.conclude()).await;
    } else if dice.chance(0.1) {
        audit::nothing_is_left_behind(&cluster).await;
    }
}
