//! Random runs in which the cluster goes through every level, and its servers hear of each in turn.

use baton_client::RenameMode;
use baton_keeper::Index;
use baton_protocol::stripes::POLICY;
use baton_protocol::{AttrChange, Kind, Level, XattrMode};
use baton_sim::campaign::Campaign;
use baton_sim::nodes::{Settings, name};
use baton_sim::workload;
use baton_sim::world::{ms, now, secs, sleep, world};

use crate::stage::*;

#[test]
fn random_runs_through_every_level_keep_every_promise_and_store_nothing_too_early() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..100, threads, workload::run_through_the_levels, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --levels --trace {seed}"
        );
    }
    for path in [
        "levels: objects that an older release could not read",
        "levels: raised by a predecessor or an exporter",
        "levels: moves while servers differ",
        "levels: takeovers while servers differ",
    ] {
        assert!(campaign.counts.contains_key(path), "never reached: {path}");
    }
}

/// The simulator holds each object that is written meanwhile against its seal.
#[test]
fn stripes_and_events_that_are_asked_for_at_every_level_are_stored_only_at_18() {
    let settings = Settings { upgraded_at: ms(1), level_lasts: secs(3), ..Settings::default() };
    tell_on(&[Log::Keepers], settings, async |stage| {
        let (operator, settings) = (&stage.operator, &stage.cluster.settings);
        assert!(settings.level_at(0) < Level::L16);
        while settings.level_at(2) < Level::L14 {
            sleep(ms(100)).await;
        }
        let volume = operator.create_volume(&name("show")).await.unwrap().id;
        let mut dirs = Vec::new();
        for shard in [A, B] {
            let dir = operator.create(volume, &name(&shard.to_string()), Kind::Directory).await;
            let dir = dir.unwrap().id;
            operator.client.move_dir(dir, shard).await.unwrap();
            let xattr = Some((POLICY.into(), Some("2/*".into()), XattrMode::Any));
            operator.client.setattr(dir, AttrChange { xattr, ..Default::default() }).await.unwrap();
            dirs.push(dir);
        }
        let events = operator.client.events(volume, None);
        let mut rounds_at_17 = 0;
        loop {
            // A shard that has yet to hear of 18 would log the others' steps under its old seal. That harms
            // nobody, since no older release runs beside a superblock of 18.
            if settings.level_at(0) == Level::L18 {
                sleep(secs(2)).await;
            }
            let (is_upgraded, take) =
                (settings.level_at(2) == Level::L18, name(&format!("{:?}", now())));
            let is_recorded = events.record(Some(secs(99))).await.is_ok();
            let dir = operator.create(dirs[0], &take, Kind::Directory).await.unwrap().id;
            let (from, to) = ((dirs[0], take.clone()), (dirs[1], take));
            operator.rename(from, to, RenameMode::Replace).await.unwrap();
            let change = AttrChange { mode: Some(0o700), ..Default::default() };
            operator.client.setattr(dir, change).await.unwrap();
            if is_upgraded {
                return assert!(is_recorded && dir.is_striped() && rounds_at_17 > 0);
            }
            rounds_at_17 += u32::from(settings.level_at(0) == Level::L17);
            sleep(ms(300)).await;
        }
    });
}

/// L2060. Without those notes, a successor would take two old disks for whole.
#[test]
fn an_index_has_its_members_notes_after_an_upgrade_to_18_with_no_restart() {
    let settings = Settings { upgraded_at: ms(1), level_lasts: secs(3), ..Settings::default() };
    tell_on(&[Log::Keepers], settings, async |stage| {
        let index = || Some(Index::open(A, &world().store.peek(&Index::key(A))?).unwrap());
        while index().is_none() {
            sleep(ms(100)).await;
        }
        assert_eq!(stage.cluster.settings.level_at(0), Level::L17);
        sleep(secs(5)).await;
        stage.publish().await;
        sleep(secs(1)).await;
        assert_eq!(stage.cluster.host(A).status().term, 1);
        assert_eq!(index().unwrap().level_needed(), Level::L18, "the index has no notes");
    });
}
