//! What the mounts of one machine make of the writes that another of them has lost.

#![cfg(debug_assertions)]

use std::sync::Arc;
use std::time::Duration;

use baton_client::{Access, Error, RenameMode, Stale, UpperCache};
use baton_protocol::sabotage::Defence;
use baton_protocol::{Id, Machine};
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Room, sleep};
use futures::FutureExt;
use futures::future::{BoxFuture, ready};

use crate::defences::needs_with;
use crate::stage::*;

fn mounts() -> Settings {
    Settings { mounts: 1.0, ..Settings::default() }
}

fn mount(stage: &Stage) -> Actor {
    stage.cluster.client_with(0, |options| options.machine = Some(Machine(7)))
}

async fn die_with(stage: &Stage, writes: impl IntoIterator<Item = (u64, u64)>) {
    let first = mount(stage);
    let file = first.open(stage.file, Access::Write);
    for (start, end) in writes {
        file.write(start..end).await.unwrap();
    }
    stage.cluster.kill_client(&first);
}

async fn sync(stage: &Stage, actor: &Actor) -> Result<(), Error> {
    actor.open(stage.file, Access::Write).sync().await
}

/// How many of a sync, a read, a link, a sync of everything and a rename of the directory succeed.
async fn vouchers(stage: &Stage, actor: &Actor) -> usize {
    let (names, entry) =
        ([name("shot"), name("done")], actor.lookup(stage.shot, &name("file")).await);
    let rename = async |from: usize| {
        let [from, to] = [from, 1 - from].map(|it| (Id::ROOT, names[it].clone()));
        actor.rename(from, to, RenameMode::Replace).await
    };
    let link = name(&format!("link{}", stage.cluster.serial()));
    let outcomes = [
        sync(stage, actor).await,
        actor.open(stage.file, Access::Read).read(0..8).await.map(drop),
        actor.link(stage.shot, &link, entry.unwrap().unwrap()).await,
        actor.sync_all().await,
        async { rename(0).await.and(rename(1).await.or(Ok(()))) }.await,
    ];
    // The judges take a file for removed unless it is seen to have a name.
    actor.stat(stage.file).await.unwrap();
    outcomes.iter().filter(|it| it.is_ok()).count()
}

#[test]
fn the_judges_notice_a_successor_that_vouches_for_a_lost_write() {
    for defence in [Defence::MarksBecomeRecords, Defence::InodesTellOfLosses] {
        needs_with(mounts(), defence, "stale read", async |stage| {
            die_with(&stage, [(4, 8)]).await;
            let next = mount(&stage);
            next.stat(stage.file).await.unwrap();
            drop(sync(&stage, &next).await);
            let other = stage.cluster.client().open(stage.file, Access::Read);
            other.read(0..8).await.unwrap();
            other.stat().await.unwrap();
        });
    }
}

#[test]
fn a_loss_follows_moves_and_takeovers_and_fails_only_its_own_machine() {
    for wait in [Duration::ZERO, 2 * WRITE_LEASE] {
        tell_with(mounts(), async move |stage| {
            die_with(&stage, [(4, 8)]).await;
            sleep(wait).await;
            stage.move_to(B).await;
            stage.cluster.kill_server(stage.server_of(B)).heal();
            assert_eq!(vouchers(&stage, &mount(&stage)).await, 0);
            assert_eq!(vouchers(&stage, &stage.cluster.client()).await, 5);
            assert_eq!(vouchers(&stage, &mount(&stage)).await, 0);
        });
    }
}

#[test]
fn a_write_that_a_stat_has_committed_is_not_lost() {
    tell_with(mounts(), async |stage| {
        let first = mount(&stage);
        let file = first.open(stage.file, Access::Write);
        file.write(4..8).await.and(file.stat().await).unwrap();
        stage.cluster.kill_client(&first);
        sleep(2 * WRITE_LEASE).await;
        assert_eq!(vouchers(&stage, &mount(&stage)).await, 5);
    });
}

#[test]
fn writing_every_lost_byte_again_ends_the_loss_for_the_whole_machine() {
    tell_with(mounts(), async |stage| {
        die_with(&stage, [(0, 1), (3, 6)]).await;
        let (next, sibling) = (mount(&stage), mount(&stage));
        assert_eq!(vouchers(&stage, &sibling).await, 0);
        assert_eq!(sync(&stage, &next).await, Err(Error::Lost));
        let file = next.open(stage.file, Access::Write);
        for (cells, outcome) in [(3..6, Err(Error::Lost)), (0..1, Ok(()))] {
            file.write(cells).await.unwrap();
            assert_eq!(file.sync().await, outcome);
        }
        assert_eq!(vouchers(&stage, &sibling).await, 5);
    });
}

#[test]
fn a_truncate_by_another_machine_ends_a_loss_even_before_its_mount_knows_of_it() {
    for (size, working) in [(4, 5), (5, 0)] {
        tell_with(mounts(), async move |stage| {
            let first = mount(&stage);
            let file = first.open(stage.file, Access::Write);
            file.write(4..8).await.unwrap();
            let frozen = stage.cluster.pause_client(&first);
            stage.cluster.client().truncate(stage.file, size).await.unwrap();
            frozen.heal();
            assert_eq!(file.sync().await, Err(Error::Lost));
            assert_eq!(first.sync_all().await, Err(Error::Lost));
            first.client.record_losses().await;
            assert_eq!(vouchers(&stage, &first).await, working);
        });
    }
}

/// The expiry begins at another shard, so it is the mount itself that releases this hold.
#[test]
fn a_hold_that_is_released_with_its_writes_lost_is_recorded_at_once() {
    tell_with(mounts(), async |stage| {
        let first = mount(&stage);
        let other = first.create_open(stage.anchors[2], &name("other")).await.unwrap();
        let file = first.open(stage.file, Access::Write);
        let full = stage.cluster.fill_store(Room::OnlyForMetadata);
        other.write(0..1).await.and(file.write(4..40).await).unwrap();
        stage.cluster.evict_at(&first, |shard| shard == B);
        sleep(READ_LEASE / 8).await;
        assert_eq!(first.client.generation().0, 1);
        stage.cluster.kill_client(&first);
        full.heal();
        let next = mount(&stage);
        let refused = async { assert_eq!(sync(&stage, &next).await, Err(Error::Lost)) };
        assert!(timed(refused).await < WRITE_LEASE / 2);
    });
}

#[test]
fn a_mount_that_knows_its_predecessor_to_be_dead_spares_everybody_the_wait() {
    for is_dead in [true, false] {
        tell_with(mounts(), async move |stage| {
            let first = mount(&stage);
            let file = first.open(stage.file, Access::Write);
            file.write(4..8).await.unwrap();
            if is_dead {
                stage.cluster.kill_client(&first);
                // As its kernel does, since the machine lives on.
                stage.cluster.break_client_links(&first, |_| true);
                // The judges expect no loss within half a write lease, but for an eviction.
                stage.cluster.history.borrow_mut().evicted.insert(first.number);
                sleep(READ_LEASE).await;
            }
            let next = stage.cluster.client_with(0, |options| {
                (options.machine, options.shares_its_place) = (Some(Machine(7)), false);
            });
            assert!(timed(next.client.inherit_losses()).await < 2 * READ_LEASE);
            assert!(stage.publish().await < 2 * READ_LEASE);
            // One that is still linked is not evicted on anybody's word.
            assert_eq!(sync(&stage, &next).await.is_err(), is_dead);
        });
    }
}

struct CleanPages;

impl UpperCache for CleanPages {
    fn forget(&self, _: Vec<Stale>) -> BoxFuture<'static, ()> {
        ready(()).boxed()
    }
}

#[test]
fn a_file_whose_pages_were_lent_may_lack_stores_unless_they_were_given_back() {
    needs_with(mounts(), Defence::StoresAreMarked, "stores are vouched for", async |stage| {
        for is_closed in [true, false] {
            let mapper = stage.cluster.client_with(0, |options| {
                (options.machine, options.upper_cache) =
                    (Some(Machine(7)), Some(Arc::new(CleanPages) as _));
            });
            let file = mapper.client.open(stage.file, Access::Write);
            mapper.client.prepare_to_map(stage.file).await.unwrap();
            let _open = (!is_closed).then_some(file);
            sleep(READ_LEASE).await;
            stage.cluster.kill_client(&mapper);
            // The history knows nothing of stores.
            let synced = mount(&stage).client.sync_file(stage.file).await;
            assert!(synced.is_ok() == is_closed, "stores are vouched for, or a whole file is not");
        }
    });
}

/// Its machine's watchdog has found that no store was lost.
struct SavedStores;

impl UpperCache for SavedStores {
    fn forget(&self, _: Vec<Stale>) -> BoxFuture<'static, ()> {
        ready(()).boxed()
    }

    fn knows_stores_saved(&self, _: baton_protocol::MarkReport) -> BoxFuture<'static, bool> {
        ready(true).boxed()
    }
}

#[test]
fn a_file_whose_stores_were_saved_lacks_only_its_lost_writes_also_after_a_move_and_a_takeover() {
    for has_written in [false, true] {
        tell_with(mounts(), async move |stage| {
            let with = |upper: Arc<dyn UpperCache>| {
                stage.cluster.client_with(0, |options| {
                    (options.machine, options.upper_cache) =
                        (Some(Machine(7)), Some(upper.clone()));
                })
            };
            let mapper = with(Arc::new(CleanPages));
            let file = mapper.open(stage.file, Access::Write);
            file.write(0..16).await.and(file.sync().await).unwrap();
            mapper.client.prepare_to_map(stage.file).await.unwrap();
            if has_written {
                file.write(4..8).await.unwrap();
            }
            stage.cluster.kill_client(&mapper);
            sleep(2 * WRITE_LEASE).await;
            stage.move_to(B).await;
            stage.cluster.kill_server(stage.server_of(B)).heal();
            let has_level = stage.cluster.settings.level_at(1) >= baton_protocol::Level::L18;
            let next = with(Arc::new(SavedStores));
            // The history knows nothing of stores.
            let is_whole = async || next.client.sync_file(stage.file).await.is_ok();
            assert_eq!(is_whole().await, has_level && !has_written);
            let file = next.open(stage.file, Access::Write);
            file.write(4..8).await.unwrap();
            assert_eq!(is_whole().await, has_level);
        });
    }
}

#[test]
fn pages_that_were_lent_below_level_16_are_marked_after_the_upgrade() {
    let (upgraded_at, level_lasts) = (Duration::from_millis(1), Duration::from_secs(20));
    tell_with(Settings { upgraded_at, level_lasts, ..mounts() }, async move |stage| {
        sleep(2 * level_lasts).await;
        let mapper = stage.cluster.client_with(0, |options| {
            options.machine = Some(Machine(7));
            options.upper_cache = Some(Arc::new(CleanPages));
        });
        let _file = mapper.client.open(stage.file, Access::Write);
        mapper.client.prepare_to_map(stage.file).await.unwrap();
        assert_eq!(stage.cluster.settings.level_at(1), baton_protocol::Level::L15);
        sleep(level_lasts + WRITE_LEASE).await;
        stage.cluster.kill_client(&mapper);
        assert_eq!(mount(&stage).client.sync_file(stage.file).await, Err(Error::Lost));
    });
}

#[test]
fn below_level_16_a_mount_has_nothing_to_lose() {
    let (upgraded_at, level_lasts) = (Duration::from_millis(1), Duration::from_secs(100));
    tell_with(Settings { upgraded_at, level_lasts, ..mounts() }, async move |stage| {
        sleep(2 * level_lasts).await;
        assert_eq!(stage.cluster.settings.level_at(1), baton_protocol::Level::L15);
        die_with(&stage, [(4, 8)]).await;
        assert_eq!(stage.cluster.client().stat(stage.file).await.unwrap().size, 8);
    });
}
