//! Logs that keepers commit, under whole shards. The keepers' own crate tests their rules one by one.

use std::time::Duration;

use baton_client::RenameMode;
use baton_protocol::store::StoreOp;
use baton_protocol::{Kind, ShardId};
use baton_shard::Event;
use baton_sim::audit;
use baton_sim::campaign::Campaign;
use baton_sim::faults::Fault;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::workload;
use baton_sim::world::{Room, Traffic, is_of_log, ms, now, secs, simulate, sleep, within, world};

use crate::stage::*;

fn tell(story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    tell_on(&[Log::Keepers], Settings::default(), story);
}

fn stall_drains(stage: &Stage, shard: ShardId) -> Fault {
    stage.cluster.hold("fault: one log stalled", Victim::Store, move |traffic| {
        matches!(traffic, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if is_of_log(key, Some(shard)))
    })
}

/// Creates one file after another in the shot, and returns the longest that one took.
async fn create_for(stage: &Stage, actor: &Actor, duration: Duration) -> Duration {
    let (until, mut longest) = (now() + duration, Duration::ZERO);
    while now() < until {
        let name = name(&format!("f{}", stage.cluster.serial()));
        let create = async { actor.create(stage.shot, &name, Kind::File).await.unwrap() };
        longest = longest.max(timed(create).await);
        sleep(ms(20)).await;
    }
    longest
}

async fn kill_the_owner_of_undrained_records(stage: Stage) {
    let (actor, stall) = (stage.cluster.client(), stall_drains(&stage, A));
    assert!(create_for(&stage, &actor, ms(500)).await < ms(10), "a create waited for the store");
    assert!(stage.cluster.host(A).replication().unwrap().undrained_records > 20);
    let killed = stage.cluster.kill_server(stage.server_of(A));
    stall.heal();
    killed.lasting(secs(5)).await;
}

#[test]
fn no_change_waits_for_the_store_and_none_is_lost_with_its_server() {
    tell(kill_the_owner_of_undrained_records);
}

#[test]
fn a_rename_between_shards_returns_before_its_end_is_drained_and_the_store_alone_finishes_it() {
    let story = async {
        let stage = Stage::set(Settings::default()).await;
        let (cluster, to) = (stage.cluster.clone(), (stage.anchors[2], name("moved")));
        let watched = cluster.clone();
        cluster.events.take();
        let stall = cluster.hold("fault: all logs stalled", Victim::Store, move |traffic| {
            matches!(traffic, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if is_of_log(key, None))
                && watched.count_events(|it| matches!(it, Event::Transacted { .. })) > 0
        });
        let actor = cluster.client();
        let rename = actor.rename((stage.shot, name("file")), to.clone(), RenameMode::Replace);
        within(ms(500), rename).await.expect("it has waited for the store").unwrap();
        drop(stall);
        cluster.give_up_undrained_records();
        audit::the_tree_is_whole(&cluster).await;
        let found = cluster.client().client.lookup(to.0, &to.1).await.unwrap();
        assert_eq!(found.value.map(|it| it.id), Some(stage.file));
    };
    simulate(0, false, story).result.unwrap();
}

#[test]
fn a_keeper_that_is_frozen_killed_or_stuck_on_its_disk_delays_no_call_for_long() {
    tell(async |stage| {
        let actor = stage.cluster.client();
        let [frozen, killed, stuck] = [0, 1, 2].map(|it| stage.cluster.keepers[it].clone());
        let pid = frozen.pid().unwrap();
        let faults: [&dyn Fn(bool); 3] = [
            &|is_on| if is_on { pid.pause() } else { pid.resume() },
            &|is_on| if is_on { killed.cut_power() } else { killed.revive() },
            &|is_on| stuck.stall_disk(is_on),
        ];
        for (fault, is_on) in faults.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            fault(is_on);
            let longest = create_for(&stage, &actor, secs(2)).await;
            assert!(longest < ms(55), "{longest:?}");
            let members = stage.cluster.host(A).replication().unwrap().members;
            assert_eq!(members.len(), if is_on { 0 } else { 3 });
        }
    });
}

#[test]
fn a_store_that_refuses_drains_fails_changes_in_time_and_costs_none_that_was_answered() {
    tell(async |stage| {
        let (actor, mut made) = (stage.cluster.client(), 0);
        let (full, since) = (stage.cluster.fill_store(Room::None), now());
        while actor.create(stage.shot, &name(&format!("f{made}")), Kind::File).await.is_ok() {
            made += 1;
            sleep(ms(10)).await;
        }
        assert!(made > 0 && now() - since < READ_LEASE, "{made} in {:?}", now() - since);
        assert_eq!(stage.operator.list(stage.shot).await.unwrap().len(), 1 + made);
        let killed = stage.cluster.kill_server(stage.server_of(A));
        full.heal();
        assert_eq!(stage.operator.list(stage.shot).await.unwrap().len(), 1 + made);
        killed.heal();
    });
}

#[test]
fn a_living_owner_carries_on_without_any_keeper() {
    tell(async |stage| {
        let actor = stage.cluster.client();
        drop(stage.cluster.trouble(Victim::Service));
        stage.cluster.keepers.iter().for_each(|it| it.cut_power());
        assert!(create_for(&stage, &actor, secs(3)).await < secs(1));
        assert!(stage.cluster.host(A).replication().unwrap().is_unvouched);
        stage.cluster.keepers.iter().for_each(|it| it.revive());
        create_for(&stage, &actor, secs(2)).await;
        assert!(!stage.cluster.host(A).replication().unwrap().is_unvouched);
    });
}

#[test]
fn a_file_system_gains_keepers_without_a_takeover_or_a_long_wait() {
    tell_on(
        &[Log::Keepers],
        Settings { upgraded_at: secs(8), ..Settings::default() },
        async |stage| {
            let (actor, host) = (stage.cluster.client(), stage.cluster.host(A));
            assert_eq!(host.replication(), None);
            assert!(create_for(&stage, &actor, secs(8)).await < ms(50));
            assert_eq!((host.status().term, host.replication().unwrap().members.len()), (1, 3));
        },
    );
}

/// No process lives through it, and no server has a note.
#[test]
fn a_store_that_has_gone_back_is_not_served() {
    tell(async |stage| {
        let (cluster, store, older) = (&stage.cluster, &world().store, world().store.copy());
        stage.publish().await;
        sleep(ms(300)).await;
        let restart_on = async |objects| {
            let servers = Fault::all((0..3).map(|it| cluster.kill_server(it)));
            cluster.keepers.iter().for_each(|it| it.cut_power());
            sleep(ms(100)).await;
            let replaced = store.copy();
            store.replace_with(objects);
            cluster.keepers.iter().for_each(|it| it.revive());
            servers.heal();
            replaced
        };
        let (over, newest) = (cluster.trouble(Victim::Service), restart_on(older).await);
        cluster.events.take();
        sleep(secs(20)).await;
        assert_eq!(
            cluster.count_events(|it| matches!(it, Event::Serving { .. })),
            0,
            "an older store is served"
        );
        restart_on(newest).await;
        over();
    });
}

#[cfg(debug_assertions)]
mod defences {
    use baton_protocol::sabotage::{Defence, without};

    use super::*;
    use crate::defences::needs_on;

    #[test]
    fn a_successor_fetches_what_only_keepers_have() {
        needs_on(
            &[Log::Keepers],
            Settings::default(),
            Defence::SuccessorsClose,
            "",
            kill_the_owner_of_undrained_records,
        );
    }

    /// The drains of the shot's shard stall, `story` runs for a second, and then only the store is left.
    fn the_store_alone_needs_the_wait_for(
        symptom: &str,
        story: impl AsyncFnOnce(Stage) + Copy + 'static,
    ) {
        let run = move || {
            let settings = Settings { inline_bytes: 0, ..Settings::default() };
            simulate(0, false, async move {
                let stage = Stage::set(settings).await;
                let (cluster, stall) = (stage.cluster.clone(), stall_drains(&stage, A));
                within(secs(1), async {
                    story(stage).await;
                    sleep(secs(1)).await
                })
                .await;
                drop(stall);
                cluster.give_up_undrained_records();
                audit::the_tree_is_whole(&cluster).await;
            })
            .result
        };
        run().unwrap();
        let caught = without(Defence::NothingOvertakesTheDrain, run)
            .expect_err("the sabotage went unnoticed");
        assert!(caught.contains(symptom), "caught, but for another reason: {caught}");
    }

    #[test]
    fn no_subtree_leaves_before_its_export_is_drained() {
        the_store_alone_needs_the_wait_for("owners", async |stage| stage.move_to(B).await);
    }

    #[test]
    fn no_other_shard_hears_of_a_rename_before_it_is_drained() {
        the_store_alone_needs_the_wait_for("not whole", async |stage| {
            let (file, to) = (name("file"), stage.anchors[2]);
            drop(
                stage
                    .cluster
                    .client()
                    .rename((stage.shot, file.clone()), (to, file), RenameMode::Replace)
                    .await,
            );
        });
    }

    #[test]
    fn no_block_is_deleted_or_swept_before_its_truncate_is_drained() {
        the_store_alone_needs_the_wait_for("not whole", async |stage| {
            let actor = stage.cluster.client();
            actor.truncate(stage.file, 0).await.unwrap();
            audit::sweep(&actor).await;
        });
    }
}

#[test]
fn random_runs_with_keepers_keep_every_promise() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let campaign = Campaign::of(0..110, threads, workload::run_with_keepers, |_, _| {});
    if let Some((seed, why)) = campaign.failures.first_key_value() {
        panic!(
            "seed {seed}: {why}\nFor its trace: cargo run -p baton-sim -- --keepers --trace {seed}"
        );
    }
    for path in [
        "fault: keeper's disk emptied",
        "fault: keeper's disk gone back",
        "fault: keeper's disk rotten",
        "fault: power cut of everything",
        "fault: two keepers' disks lost",
        "keepers: records given up",
        "keepers: runs stored",
        "keepers: writes torn",
    ] {
        assert!(campaign.counts.get(path).is_some_and(|count| *count > 0), "never reached: {path}");
    }
}
