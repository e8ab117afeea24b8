//! Checks that can fail. Each story passes as it stands, and is caught once the one defence that
//! it is about has been switched off.

#![cfg(debug_assertions)]

use baton_client::Access;
use baton_protocol::message::ToClient;
use baton_protocol::sabotage::{self, Defence};
use baton_protocol::store::StoreOp;
use baton_shard::Limits;
use baton_sim::faults::both_ways;
use baton_sim::history::Victim;
use baton_sim::nodes::{Rogue, Settings};
use baton_sim::world::{Gate, Machine, Rule, Traffic, is_of_log, ms, secs, sleep, world};

use crate::stage::*;
use crate::traps;

pub fn needs_on(
    logs: &[Log],
    settings: Settings,
    defence: Defence,
    symptom: &str,
    story: impl AsyncFnOnce(Stage) + Clone + 'static,
) {
    tell_on(logs, settings.clone(), story.clone());
    for log in logs {
        let sabotaged = || run(0, false, log.settings(&settings), log.story(story.clone())).result;
        let outcome = sabotage::without(defence, sabotaged);
        let caught =
            outcome.err().unwrap_or_else(|| panic!("the sabotage went unnoticed on {log:?}"));
        assert!(caught.contains(symptom), "caught on {log:?}, but for another reason: {caught}");
    }
}

pub fn needs_with(
    settings: Settings,
    defence: Defence,
    symptom: &str,
    story: impl AsyncFnOnce(Stage) + Clone + 'static,
) {
    needs_on(Log::USUAL, settings, defence, symptom, story);
}

pub fn needs(defence: Defence, symptom: &str, story: impl AsyncFnOnce(Stage) + Clone + 'static) {
    needs_with(Settings::default(), defence, symptom, story);
}

#[test]
fn a_lease_counts_from_when_it_was_asked_for() {
    needs(Defence::LeaseFromSending, "stale read", async |stage| {
        let (reader, slow, stuck) = (stage.reader().await, Gate::default(), Gate::default());
        let renewal = Rule::hold(
            &slow,
            sent_to(&reader, Some(A), |it| matches!(it, ToClient::Renewed { .. })),
        );
        slow.reached().await;
        drop(renewal);
        stage.blame(&reader);
        let _rest = Rule::hold(&stuck, sent_to(&reader, None, anything));
        let _later_renewals = Rule::hold(&stuck, sent_by(&reader, None, anything));
        sleep(ms(1500)).await;
        slow.open();
        stage.publish().await;
        sleep(secs(1)).await;
        stuck.open();
    });
}

#[test]
fn renewing_at_the_exporter_does_not_extend_what_has_moved() {
    needs(Defence::MovedCapsTheLease, "stale read", async |stage| {
        let (reader, importer) = (stage.reader().await, Gate::default());
        stage.blame(&reader);
        let _deaf = Rule::hold(&importer, sent_to(&reader, Some(B), anything));
        stage.move_to(B).await;
        stage.publish().await;
        sleep(secs(1)).await;
        importer.open();
    });
}

#[test]
fn only_the_importer_puts_a_capability_under_its_lease() {
    needs(Defence::OnlyTheImporterAdopts, "stale read", async |stage| {
        let reader = stage.reader().await;
        let told = Tally::of(sent_to(&reader, Some(A), |it| matches!(it, ToClient::Moved { .. })));
        let cluster = stage.cluster.clone();
        let bundle = Rule::lose(move |traffic| {
            let exported = cluster.host(A).status().counters.exports > 0;
            exported && matches!(traffic, Traffic::Peer { from: A, to: B })
        });
        stage.cluster.wish(stage.shot, B);
        sleep(ms(300)).await;
        assert_eq!(told.get(), 1);
        drop(bundle);
        let dead = stage.cluster.kill_server(stage.server_of(A));
        stage.publish().await;
        dead.lasting(secs(1)).await;
    });
}

#[test]
fn an_adoption_names_the_very_move() {
    needs(Defence::AdoptionNamesTheMove, "stale read", async |stage| {
        let (reader, middleman) = (stage.reader().await, Gate::default());
        stage.blame(&reader);
        let _deaf = Rule::hold(&middleman, sent_to(&reader, Some(B), anything));
        stage.move_to(B).await;
        stage.publish().await;
        // Meanwhile the reader has asked B, whose newer grant is stuck on its way.
        sleep(secs(1)).await;
        stage.move_to(ROOT).await;
        sleep(secs(1)).await;
        middleman.open();
    });
}

#[test]
fn a_grant_that_its_own_revocation_overtook_is_not_taken() {
    needs(Defence::LateGrantsAreRefused, "stale read", async |stage| {
        let (reader, exporter) = (stage.bystander().await, Gate::default());
        stage.blame(&reader);
        let file = stage.file;
        let _late = Rule::hold(&exporter, sent_to(&reader, Some(A), is_reply));
        let asked = reader.spawn(async move |reader| reader.stat(file).await);
        exporter.reached().await;
        stage.move_to(B).await;
        assert!(stage.publish().await < ms(100));
        exporter.open();
        asked.await;
        reader.open(file, Access::Read).read(0..4).await.unwrap();
    });
}

#[test]
fn the_importer_honours_the_lease_left_at_the_exporter() {
    needs(Defence::LeasesMove, "stale read", async |stage| {
        let (reader, cut) = (stage.cluster.client(), Gate::default());
        stage.keep_reading(&reader);
        sleep(ms(200)).await;
        stage.blame(&reader);
        let _deaf = Rule::hold(&cut, sent_to(&reader, None, anything));
        stage.move_to(B).await;
        stage.publish().await;
        sleep(secs(1)).await;
        cut.open();
    });
}

#[test]
fn a_revocation_under_way_moves_with_its_deadline() {
    needs(Defence::RevocationsMove, "stale read", async |stage| {
        let (reader, cut) = (stage.bystander().await, Gate::default());
        // One that opens the file with no capability says so, and writers wait for it on that ground too.
        reader.stat(stage.file).await.unwrap();
        stage.keep_reading(&reader);
        sleep(ms(200)).await;
        stage.blame(&reader);
        let _deaf = Rule::hold(&cut, sent_to(&reader, None, anything));
        let moving = async {
            sleep(ms(100)).await;
            stage.move_to(B).await;
        };
        futures::join!(stage.publish(), moving);
        sleep(secs(1)).await;
        cut.open();
    });
}

#[test]
fn a_successor_waits_out_the_read_lease() {
    needs(Defence::SuccessorWaits, "stale read", async |stage| {
        let reader = stage.reader().await;
        let cut = stage.cluster.isolate_client(&reader);
        let dead = stage.cluster.kill_server(stage.server_of(A));
        stage.publish().await;
        cut.lasting(secs(1)).await;
        dead.heal();
    });
}

/// The log stalls for one owner alone, whose last append is long past when it is replaced.
#[test]
fn a_successor_also_waits_out_what_was_promised_by_reading_the_claim() {
    needs_on(
        Log::IN_THE_STORE,
        Settings::default(),
        Defence::SuccessorWaitsFromItsClaim,
        "stale read",
        async |stage| {
            let (reader, old, appends) =
                (stage.reader().await, stage.cluster.host(A), Gate::default());
            let (machine, over) = (old.pid.machine(), stage.cluster.trouble(Victim::Store));
            let _stalled = Rule::hold(&appends, move |traffic| {
                matches!(traffic, Traffic::Store { by, op: StoreOp::Put { key, .. } }
                if by == machine && is_of_log(key, None))
            });
            sleep(2 * READ_LEASE).await;
            let cut = stage.cluster.isolate_client(&reader);
            let dead = stage.cluster.kill_server(old.server);
            stage.publish().await;
            cut.lasting(secs(1)).await;
            appends.open();
            over();
            dead.heal();
        },
    );
}

/// The owner is left with its reader just as the store gets quick, and appends no more. A checkpoint
/// may be about to cover its last record, and a first successor may die before it has served.
#[test]
fn a_successor_waits_out_a_lease_that_a_slow_store_has_extended() {
    let story = |last: &'static str, successor_dies: bool| {
        async move |stage: Stage| {
            let (reader, (writer, file)) = (stage.reader().await, stage.writer());
            let (cluster, old) = (&stage.cluster, Machine::Server(stage.server_of(A)));
            let slow = cluster.slow_store(ms(4500), ms(2000));
            sleep(secs(25)).await;
            let (stored, appends) = (Gate::default(), Gate::default());
            let seen = stored.clone();
            let _watching = Rule::watch(move |traffic| {
                if matches!(traffic, Traffic::Stored { op: StoreOp::Put { key, .. }, .. }
                    if key.starts_with(last))
                {
                    seen.hold();
                }
            });
            stored.reached().await;
            slow.heal();
            let stalled = Rule::hold(&appends, move |traffic| {
                matches!(traffic, Traffic::Store { by, op: StoreOp::Put { key, .. } }
                    if by == old && is_of_log(key, None))
            });
            sleep(ms(100)).await;
            let others = || cluster.servers().filter(|it| *it != old);
            let mut ways = both_ways(old, others().chain([Machine::Store, writer.machine()]));
            ways.extend(both_ways(reader.machine(), others()));
            let cut = cluster.cut("fault: server left with its reader", Victim::AllClients, ways);
            if successor_dies {
                sleep(ms(1200)).await;
                let mut hosts = cluster.hosts(A).into_iter().map(|it| it.server);
                let successor = hosts.find(|it| Machine::Server(*it) != old).unwrap();
                cluster.kill_server(successor).heal_after(secs(10));
            }
            file.write(0..4).await.and(file.sync().await).unwrap();
            cut.lasting(secs(1)).await;
            drop(stalled);
            appends.open();
        }
    };
    for (log_records, last, successor_dies) in
        [(1000, "log/1/", false), (1, "snap/1/", false), (1000, "log/1/", true)]
    {
        let limits = Limits { log_records, ..Limits::default() };
        let settings = Settings { limits, servers: 5, rumour: secs(15), ..Settings::default() };
        let defence = Defence::SuccessorWaitsOutExtensions;
        needs_on(&[Log::Objects], settings, defence, "stale read", story(last, successor_dies));
    }
}

#[test]
fn an_owner_that_resigns_first_waits_out_the_leases_that_it_gave() {
    needs(Defence::ResignerWaits, "stale read", async |stage| {
        let reader = stage.reader().await;
        let cut = stage.cluster.isolate_client(&reader);
        stage.cluster.hosts(A).iter().for_each(|host| host.tell(baton_shard::Input::Resign));
        sleep(ms(10)).await;
        stage.publish().await;
        cut.lasting(secs(1)).await;
    });
}

#[test]
fn a_client_trusts_nothing_that_a_predecessor_granted() {
    needs(Defence::BrokenLinksDropTheCache, "stale read", async |stage| {
        let reader = stage.bystander().await;
        reader.open(stage.file, Access::Read).read(0..4).await.unwrap();
        let dead = stage.cluster.kill_server(stage.server_of(A));
        stage.publish().await;
        reader.open(stage.file, Access::Read).read(0..4).await.unwrap();
        dead.heal();
    });
}

#[test]
fn completion_records_keep_a_retry_from_landing_twice() {
    needs(
        Defence::CompletionRecords,
        "applied twice",
        traps::append_with_a_lost_answer_across_a_move,
    );
}

#[test]
fn the_shard_itself_checks_the_granted_size() {
    needs(Defence::SizeCheck, "passed a grant", async |stage| {
        Rogue::new(&stage.cluster).write_past_grant(stage.file).await;
    });
}

#[test]
fn the_fence_stops_a_deposed_owner() {
    needs_on(
        &[Log::Objects],
        Settings::default(),
        Defence::Fence,
        "the deposed owner acknowledged",
        traps::wake_a_deposed_owner,
    );
}

#[test]
fn the_fence_outlives_the_log_around_it() {
    let settings =
        Settings { limits: Limits { log_records: 4, ..Limits::default() }, ..Settings::default() };
    needs_on(
        &[Log::Objects],
        settings,
        Defence::FencesAreKept,
        "the deposed owner acknowledged",
        traps::wake_a_deposed_owner,
    );
}

#[test]
fn what_has_been_sent_ahead_is_not_written_back() {
    let settings = Settings { limits: ahead_of_time(), ..Settings::default() };
    needs_with(settings, Defence::WhatIsSentAheadStaysDirty, "stale read", async |stage| {
        stage.operator.chgrp(stage.file).await.unwrap();
        stage.litter().await;
        let receipt = Gate::default();
        let _slow = Rule::hold(&receipt, |traffic| {
            let has_begun = world().trace.counted("move: chunks sent ahead") > 0;
            has_begun && matches!(traffic, Traffic::Peer { from: B, to: A })
        });
        futures::join!(stage.move_to(B), async {
            receipt.reached().await;
            stage.operator.chgrp(stage.file).await.unwrap();
            sleep(ms(400)).await;
            receipt.open();
        });
    });
}

/// H2101. A mount ends each `chown` by having the others catch up.
#[test]
fn a_change_of_owner_waits_only_one_lease_for_a_frozen_mount_that_had_looked_at_the_file() {
    needs(Defence::WatchersAreWaitedOutOnce, "it has waited twice", async |stage| {
        let reader = stage.cluster.client();
        reader.stat(stage.file).await.unwrap();
        let frozen = stage.cluster.pause_client(&reader);
        let took = timed(async {
            stage.operator.chgrp(stage.file).await.unwrap();
            stage.operator.client.show_new_owner(stage.file, None).await;
        });
        let took = took.await;
        assert!(took < READ_LEASE * 5 / 4, "it has waited twice: {took:?}");
        frozen.heal();
    });
}
