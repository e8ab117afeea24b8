//! What a lost server costs its writers: the wait for its leases passes while it is being missed.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use baton_client::{Access, RenameMode};
use baton_protocol::message::ToClient;
use baton_protocol::store::{Condition, StoreOp, StoreReply};
use baton_protocol::{Id, Kind, Leases};
use baton_shard::{Claim, Event, Input, Limits};
use baton_sim::faults::{Fault, both_ways};
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{
    Gate, Machine, Pid, Refusing, Room, Rule, Traffic, Verdict, is_of_log, ms, secs, sleep, within,
    world,
};
use futures::future::join_all;

use crate::stage::*;

fn costs_at_most(milliseconds: u64, strike: fn(&Stage, usize) -> Fault) {
    tell(async move |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..4).await.and(file.sync().await).unwrap();
        let fault = strike(&stage, stage.server_of(A));
        let took = timed(async { file.write(0..4).await.and(file.sync().await).unwrap() }).await;
        assert!(took < ms(milliseconds), "the sync took {took:?}");
        sleep(secs(1)).await;
        fault.heal();
    });
}

#[test]
fn a_frozen_server_costs_little_more_than_a_killed_one() {
    costs_at_most(2200, |stage, server| stage.cluster.kill_server(server));
    costs_at_most(2300, |stage, server| stage.cluster.pause_server(server));
}

#[test]
fn so_does_one_that_has_lost_the_store() {
    costs_at_most(2700, |stage, server| {
        let ways = both_ways(Machine::Server(server), [Machine::Store]);
        stage.cluster.cut("fault: server cut from the store", Victim::Service, ways)
    });
}

/// It goes on appending and serving, but what needs another shard waits from the start.
#[test]
fn one_that_loses_touch_with_its_peers_gives_shorter_leases() {
    tell(async |stage| {
        let (client, name) = (stage.cluster.client(), name("file"));
        let lone = Machine::Server(stage.server_of(A));
        let ways = both_ways(lone, stage.cluster.servers().filter(|other| *other != lone));
        let cut = stage.cluster.cut("fault: server cut from peers", Victim::Service, ways);
        let rename = client.rename(
            (stage.shot, name.clone()),
            (stage.anchors[2], name),
            RenameMode::Replace,
        );
        let took = timed(async { rename.await.unwrap() }).await;
        assert!(took < ms(2700), "the rename took {took:?}");
        cut.heal();
    });
}

/// The reader's lease is the exporter's, so the importer cannot shorten it.
#[test]
fn a_warned_importer_still_has_its_successor_wait_for_the_leases_that_came_with_a_move() {
    tell(async |stage| {
        let importer = stage.cluster.host(B);
        importer.tell(Input::Warn);
        for _ in 0..10 {
            sleep(ms(100)).await;
            importer.tell(Input::Warn);
        }
        let reader = stage.cluster.client();
        stage.keep_reading(&reader);
        sleep(ms(50)).await;
        let cut = stage.cluster.isolate_client(&reader);
        stage.move_to(B).await;
        let dead = stage.cluster.kill_server(importer.server);
        stage.publish().await;
        cut.lasting(secs(1)).await;
        dead.heal();
    });
}

#[test]
fn a_store_that_is_slow_to_delete_does_not_lengthen_the_replay() {
    let limits = Limits { log_records: 100, ..Limits::default() };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        // Each wave of deletes takes as long as 300 appends.
        let gate = Rc::new(RefCell::new(Gate::default()));
        let held = gate.clone();
        let slow = Rule::new(move |traffic| match traffic {
            Traffic::Store { op: StoreOp::Delete { key }, .. } if is_of_log(key, None) => {
                held.borrow().hold()
            }
            _ => Verdict::Pass,
        });
        let (_writer, file) = stage.writer();
        for round in 1..=4000 {
            file.write(0..4).await.and(file.sync().await).unwrap();
            if round % 300 == 0 {
                gate.take().open();
            }
        }
        stage.cluster.kill_server(stage.server_of(A)).heal();
        drop(slow);
        gate.borrow().open();
        file.write(0..4).await.and(file.sync().await).unwrap();
        let is_long = |event: &Event| matches!(event, Event::Serving { replayed: 450.., .. });
        assert_eq!(stage.cluster.count_events(is_long), 0);
    });
}

#[test]
fn a_greeting_that_never_comes_holds_a_client_up_for_less_than_a_read_lease() {
    tell(async |stage| {
        let (client, greeting) = (stage.cluster.client(), Gate::default());
        stage.blame(&client);
        let rule = Rule::hold(&greeting, sent_to(&client, Some(A), anything));
        let (took, ()) = futures::join!(timed(client.stat(stage.file)), async {
            greeting.reached().await;
            drop(rule);
        });
        assert!(READ_LEASE / 2 < took && took < READ_LEASE, "it took {took:?}");
    });
}

#[test]
fn a_data_store_that_refuses_fails_calls_on_a_shard_that_has_yet_to_be_taken_over() {
    tell(async |stage| {
        let refusing = stage.cluster.make_store_refuse(Refusing::Blocks);
        let killed = stage.cluster.kill_server(stage.server_of(A));
        // The dead server may have made what was sent to it, so such a change would wait.
        sleep(ms(50)).await;
        let changed = within(secs(4), stage.operator.chgrp(stage.file)).await;
        assert_eq!(changed.map(|it| it.is_ok()), Some(false));
        refusing.heal();
        sleep(secs(2)).await;
        let changed = within(secs(2), stage.operator.chgrp(stage.file)).await;
        assert_eq!(changed.map(|it| it.is_ok()), Some(true));
        killed.heal();
    });
}

#[test]
fn a_successor_whose_claim_loses_to_a_last_checkpoint_need_not_start_again() {
    tell(async |stage| {
        let (claim, key) = (Gate::default(), Claim::key(A));
        let killed = stage.cluster.kill_server(stage.server_of(A));
        let starts = Tally::of(
            |it| matches!(it, Traffic::Store { op: StoreOp::Get { key }, .. } if key == "data/anchor.1"),
        );
        let _held = Rule::hold(
            &claim,
            |it| matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if *key == Claim::key(A)),
        );
        claim.reached().await;
        let apply = |op| world().store.apply(Machine::Director, &op).unwrap();
        let StoreReply::Found { body, .. } = apply(StoreOp::Get { key: key.clone() }) else {
            panic!("there is no claim")
        };
        apply(StoreOp::Put { key, body, when: Condition::Always });
        claim.open();
        stage.publish().await;
        assert_eq!(starts.get(), 1);
        killed.heal();
    });
}

#[test]
fn no_checkpoint_hides_a_resignation() {
    let limits = Limits { log_records: 1, ..Limits::default() };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        let server = stage.server_of(A);
        let checkpoints = Tally::of(move |it| {
            matches!(it, Traffic::Store { by, op: StoreOp::Put { key, .. } }
                if by == Machine::Server(server) && key.starts_with("snap/"))
        });
        stage.operator.stat(stage.file).await.unwrap();
        let (stopped, before) = futures::join!(stage.cluster.stop_server(server, secs(3)), async {
            sleep(ms(200)).await;
            checkpoints.get()
        });
        assert_eq!(checkpoints.get(), before);
        stopped.heal();
    });
}

/// The servers' writes and reads take so long, for as long as the rule is kept.
fn slow_store(writes: Duration, reads: Duration) -> Rule {
    Rule::new(move |traffic| {
        let took = match traffic {
            Traffic::Store { by: Machine::Server(_), op: StoreOp::Put { .. } } => writes,
            Traffic::Store { by: Machine::Server(_), op: StoreOp::Get { .. } } => reads,
            _ => return Verdict::Pass,
        };
        let gate = Gate::default();
        let opened = gate.clone();
        Pid::DIRECTOR.detach(async move {
            sleep(took).await;
            opened.open();
        });
        gate.hold()
    })
}

fn only_slows_calls(writes: Duration, reads: Duration) {
    tell(async move |stage| {
        let (_slow, _excuse) = (slow_store(writes, reads), stage.cluster.trouble(Victim::Store));
        sleep(2 * writes).await;
        let rename = stage.operator.rename(
            (stage.shot, name("file")),
            (stage.anchors[2], name("file")),
            RenameMode::Replace,
        );
        within(30 * writes, rename).await.expect("the rename waits for ever").unwrap();
        within(30 * writes, stage.publish()).await.expect("the sync waits for ever");

        let killed = stage.cluster.kill_server(stage.server_of(A));
        within(40 * writes, stage.publish()).await.expect("no successor takes a change");
        killed.heal();
    });
}

#[test]
fn a_store_that_takes_longer_than_a_read_lease_for_each_write_only_slows_calls() {
    for (writes, reads) in [(1990, 0), (2200, 0), (4500, 0), (2200, 500)] {
        only_slows_calls(ms(writes), ms(reads));
    }
}

#[test]
fn so_does_one_that_is_as_slow_to_read() {
    for (writes, reads) in [(2200, 2200), (1100, 1100), (1900, 1300), (2200, 700), (4500, 4500)] {
        only_slows_calls(ms(writes), ms(reads));
    }
}

#[test]
fn an_extension_passes_while_the_store_refuses_a_successor_that_never_heard_its_predecessor() {
    tell(async |stage| {
        let cluster = &stage.cluster;
        let slow = cluster.slow_store(ms(4500), ms(2000));
        sleep(secs(25)).await;
        let killed = Fault::all((0..cluster.settings.servers).map(|it| cluster.kill_server(it)));
        slow.lasting(secs(5)).await;
        let full = cluster.fill_store(Room::None);
        killed.heal();
        full.lasting(secs(15)).await;
        sleep(secs(1)).await;
        within(secs(3), stage.publish()).await.expect("the extension was waited out again");
    });
}

#[test]
fn a_writer_keeps_its_writes_however_slow_the_appends_are() {
    for (writes, reads) in [(2200, 1100), (6000, 0), (15_000, 600), (2200, 2200), (4500, 4500)] {
        tell(async move |stage| {
            let (actor, file) = stage.writer();
            file.write(0..4).await.unwrap();
            let slow = (slow_store(ms(writes), ms(reads)), stage.cluster.trouble(Victim::Store));
            let work = actor.spawn(|_| async move {
                for _ in 0..6 {
                    file.write(0..4).await.unwrap();
                    sleep(secs(7)).await;
                    file.write(2..6).await.unwrap();
                    file.sync().await.unwrap();
                }
            });
            sleep(4 * WRITE_LEASE).await;
            drop(slow);
            work.await.unwrap();
        });
    }
}

/// A client cannot name a hold before it has had the answer that grants it, which waits for up to three
/// writes. These clients' appends overlap, so the shard serves all the while.
#[test]
fn a_new_hold_outlasts_the_wait_for_its_answer() {
    for writes in [2100, 2400] {
        let leases = Leases { read: secs(1), write: secs(6) };
        tell_with(Settings { leases, ..Settings::default() }, async move |stage| {
            let slow = stage.cluster.slow_store(ms(writes), ms(writes / 2));
            let render = async |number: u32| {
                sleep(ms(6 * writes) + ms(450) * number).await;
                let (actor, take) = (stage.cluster.client(), name(&format!("take{number}")));
                let dir = actor.create(stage.shot, &take, Kind::Directory).await.unwrap().id;
                let file = actor.create_open(dir, &name("frame")).await.unwrap();
                file.write(0..4).await.and(file.sync().await).unwrap();
            };
            futures::join!(join_all((0..24).map(render)), slow.lasting(secs(60)));
        });
    }
}

#[test]
fn a_dead_writers_lease_runs_out_on_a_store_that_is_slow_for_everything() {
    tell(async |stage| {
        let (actor, file) = stage.writer();
        file.write(0..4).await.unwrap();
        let slow = stage.cluster.slow_store(ms(3000), ms(3000));
        sleep(secs(20)).await;
        stage.cluster.kill_client(&actor);
        within(3 * WRITE_LEASE, stage.publish()).await.expect("the sync waits for ever");
        slow.heal();
    });
}

#[test]
fn a_takeover_costs_no_more_for_a_store_that_was_slow_a_moment_ago() {
    tell(async |stage| {
        stage.cluster.slow_store(ms(4500), ms(4500)).lasting(secs(40)).await;
        sleep(ms(4500) + READ_LEASE / 2).await;
        let killed = stage.cluster.kill_server(stage.server_of(A));
        let took = stage.publish().await;
        assert!(took < ONE_LEASE, "the sync took {took:?}");
        killed.heal();
    });
}

/// The end of the grace renews every hold, and an importer must not take that for a sign of life.
#[test]
fn a_move_just_after_a_takeover_gives_a_dead_writer_no_second_read_lease() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..4).await.unwrap();
        stage.cluster.kill_client(&writer);
        sleep(secs(1)).await;
        let file = stage.cluster.client().open(stage.file, Access::Read);
        sleep(secs(1)).await;
        let paused = stage.cluster.pause_server(stage.server_of(A));
        let (took, ()) = futures::join!(timed(file.read(0..4)), stage.move_to(B));
        assert!(took < ms(3500), "the read took {took:?}");
        paused.heal();
    });
}

#[test]
fn nor_do_two_moves_in_a_row() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..4).await.unwrap();
        stage.cluster.kill_client(&writer);
        sleep(secs(1)).await;
        let file = stage.cluster.client().open(stage.file, Access::Read);
        sleep(secs(1)).await;
        let paused = stage.cluster.pause_server(stage.server_of(A));
        let moves = async {
            stage.move_to(B).await;
            stage.move_to(A).await;
        };
        let (took, ()) = futures::join!(timed(file.read(0..4)), moves);
        assert!(took < ms(3500), "the read took {took:?}");
        paused.heal();
    });
}

#[test]
fn nor_does_a_resignation_just_after_a_takeover() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..4).await.unwrap();
        stage.cluster.kill_client(&writer);
        sleep(secs(1)).await;
        let file = stage.cluster.client().open(stage.file, Access::Read);
        sleep(secs(1)).await;
        let killed = stage.cluster.kill_server(stage.server_of(A));
        sleep(ms(600)).await;
        // The shard waits for its grace to end, and then resigns.
        let leave = stage.cluster.stop_server(stage.server_of(A), secs(10));
        let read = async {
            sleep(READ_LEASE).await;
            timed(file.read(0..4)).await
        };
        let (left, took) = futures::join!(leave, read);
        assert!(took < READ_LEASE / 20, "the read took {took:?}");
        Fault::all([killed, left]).heal();
    });
}

/// The writer is heard only in the grace, and so has no capability that would go with the move.
#[test]
fn a_move_just_after_a_takeover_still_waits_for_a_writer_that_was_heard_in_the_grace() {
    for pause in [ms(1200), ms(1600), ms(1900)] {
        tell(async move |stage| {
            let (writer, file) = stage.writer();
            let stamp = file.write(0..4).await.unwrap();
            let killed = stage.cluster.kill_server(stage.server_of(A));
            let read = async {
                sleep(pause).await;
                stage.cluster.pause_client(&writer).heal_after(ms(1200));
                stage.move_to(B).await;
                stage.cluster.client().open(stage.file, Access::Read).read(0..1).await
            };
            assert_eq!(read.await, Ok(vec![stamp]));
            killed.heal();
        });
    }
}

/// The shot moves to `B`, and `A` dies before any client has heard. Nobody can take its place.
async fn lose_the_exporter(stage: &Stage) -> Fault {
    let (cluster, exporter) = (&stage.cluster, stage.server_of(A));
    let unheard = Rule::lose(|it| matches!(it, Traffic::Down { shard: A, .. }));
    cluster.wish(stage.shot, B);
    while !cluster.host(B).status().subtrees.contains(&stage.shot) {
        sleep(ms(1)).await;
    }
    let no_successor = cluster.hold(
        "fault: a claim out of reach",
        Victim::Service,
        |it| matches!(it, Traffic::Store { op, .. } if op.key() == Claim::key(A)),
    );
    let dead = cluster.kill_server(exporter);
    drop(unheard);
    sleep(2 * READ_LEASE).await;
    Fault::all([no_successor, dead])
}

#[test]
fn a_writer_keeps_its_writes_however_long_the_only_shard_that_it_knows_is_away() {
    for (moves_on, wire) in [(false, 19), (true, 19), (false, 20), (true, 20)] {
        tell_with(Settings { wire, ..Settings::default() }, async move |stage| {
            let (_writer, file) = stage.writer();
            file.write(0..4).await.and(file.sync().await).and(file.write(0..4).await).unwrap();
            let outage = lose_the_exporter(&stage).await;
            if moves_on {
                stage.cluster.wish(stage.shot, ROOT);
                sleep(READ_LEASE).await;
                stage.cluster.kill_server(stage.server_of(ROOT)).heal();
            }
            sleep(2 * WRITE_LEASE).await;
            outage.heal();
            file.sync().await.unwrap();
        });
    }
}

#[test]
fn nor_is_it_evicted_for_the_reminders_that_its_importer_could_not_send() {
    tell_once(0, Settings::default(), async |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..4).await.and(file.sync().await).and(file.write(0..4).await).unwrap();
        let outage = lose_the_exporter(&stage).await;
        let (other, theirs) = stage.writer();
        drop(other.spawn(async move |_| drop(theirs.write(0..4).await)));
        sleep(17 * WRITE_LEASE).await;
        outage.heal();
        file.sync().await.unwrap();
    });
}

#[test]
fn a_dead_writers_hold_that_has_moved_ends_soon_after_the_exporter_is_back() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..4).await.and(file.sync().await).unwrap();
        let outage = lose_the_exporter(&stage).await;
        stage.cluster.kill_client(&writer);
        sleep(WRITE_LEASE).await;
        outage.heal();
        let took = stage.publish().await;
        assert!(took < 4 * READ_LEASE, "{took:?}");
    });
}

#[test]
fn a_dead_writer_whose_file_has_moved_keeps_nobody_waiting_while_its_old_shard_is_away() {
    for dies_first in [false, true] {
        // A level without keepers has no word for seekers.
        tell_on(&[Log::Keepers], Settings::default(), async move |stage| {
            let (writer, file) = stage.writer();
            file.write(0..4).await.and(file.sync().await).unwrap();
            dies_first.then(|| stage.cluster.kill_client(&writer));
            let outage = lose_the_exporter(&stage).await;
            (!dies_first).then(|| stage.cluster.kill_client(&writer));
            let (_rival, file) = stage.writer();
            let publish = async { file.write(0..4).await.and(file.sync().await) };
            within(WRITE_LEASE, publish).await.expect("the next writer is still waiting").unwrap();
            outage.heal();
        });
    }
}

#[test]
fn nor_does_one_of_an_older_release() {
    let is_published = tell_once(0, Settings { wire: 19, ..Settings::default() }, async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..4).await.and(file.sync().await).unwrap();
        let outage = lose_the_exporter(&stage).await;
        stage.cluster.kill_client(&writer);
        let (rival, file) = stage.writer();
        let published = rival.spawn(async move |_| file.write(0..4).await.and(file.sync().await));
        let mut published = std::pin::pin!(published);
        let is_published = within(3 * WRITE_LEASE, &mut published).await.is_some();
        outage.heal();
        if !is_published {
            published.await.unwrap().unwrap();
        }
        is_published
    });
    baton_known_bugs::expect_failure("L60", "the next writer is still waiting", || {
        assert!(is_published, "the next writer is still waiting");
    });
}

/// `B` starts afresh, and hears only from the root's shard. So it sends the writer there for all of the shot.
#[test]
fn a_writer_keeps_its_writes_if_a_wrong_hint_sends_its_renewals_to_a_shard_that_is_away() {
    tell(async |stage| {
        let (cluster, operator) = (&stage.cluster, &stage.operator);
        let take = operator.create(stage.shot, &name("take"), Kind::Directory).await.unwrap().id;
        operator.client.move_dir(take, B).await.unwrap();
        let (writer, file) = stage.writer();
        stage.blame(&writer);
        writer.client.getattr(take).await.unwrap();
        let _unheard = Rule::lose(sent_to(&writer, None, |it| {
            matches!(it, ToClient::Moved { .. } | ToClient::Adopted { .. })
        }));
        operator.client.move_dir(take, A).await.unwrap();
        sleep(READ_LEASE).await;
        let apart = Rule::lose(|it| matches!(it, Traffic::Peer { from: A, to: B, .. }));
        cluster.kill_server(stage.server_of(B)).heal();
        sleep(4 * READ_LEASE).await;
        file.write(0..4).await.and(file.sync().await).and(file.write(0..4).await).unwrap();

        let is_stalled = |it: Traffic| {
            matches!(it, Traffic::Up { shard: ROOT, .. } | Traffic::Down { shard: ROOT, .. })
        };
        let stalled = cluster.hold("fault: a shard out of reach", Victim::Service, is_stalled);
        let redirects = Tally::of(sent_to(&writer, Some(B), |it| {
            matches!(it, ToClient::Redirect { subtree: Id::ROOT, .. })
        }));
        drop(writer.spawn(async move |writer| drop(writer.client.getattr(take).await)));
        sleep(2 * WRITE_LEASE).await;
        assert_eq!(redirects.get(), 1);
        stalled.heal();
        drop(apart);
        file.write(0..4).await.and(file.sync().await).unwrap();
    });
}

#[test]
fn a_removed_file_stays_for_its_reader_however_long_the_only_shard_that_it_knows_is_away() {
    tell(async |stage| {
        let reader = stage.cluster.client();
        let file = reader.open(stage.file, Access::Read);
        file.stat().await.unwrap();
        let outage = lose_the_exporter(&stage).await;
        stage.cluster.client().unlink(stage.shot, &name("file")).await.unwrap();
        sleep(2 * WRITE_LEASE).await;
        outage.heal();
        assert_eq!(file.read(0..4).await.unwrap().len(), 4);
    });
}

#[test]
fn reads_go_on_if_a_shard_is_taken_over_while_its_log_is_refused() {
    let read = tell_once(0, Settings::default(), async |stage| {
        let refusal = stage.cluster.make_store_refuse(Refusing::Log(A));
        sleep(READ_LEASE).await;
        let killed = stage.cluster.kill_server(stage.server_of(A));
        let file = stage.cluster.client().open(stage.file, Access::Read);
        let read = within(WRITE_LEASE, file.read(0..4)).await;
        Fault::all([refusal, killed]).heal();
        read
    });
    baton_known_bugs::expect_failure("H67", "the read failed", || {
        assert!(matches!(read, Some(Ok(_))), "the read failed");
    });
}

#[test]
fn a_wave_of_syncs_on_a_store_with_a_limited_rate_waits_only_for_the_stores_queue() {
    sync_at_ten_blocks_a_second(45, ms(4600), false);
    sync_at_ten_blocks_a_second(45, ms(4600), true);
    // The last eleven outlast the store's timeout, and join its queue again.
    sync_at_ten_blocks_a_second(60, ms(7200), false);
}

#[test]
fn no_block_is_sent_twice_however_long_the_stores_queue_is() {
    baton_known_bugs::expect_failure("K60", "the last sync took", || {
        sync_at_ten_blocks_a_second(60, ms(6100), false);
    });
}

fn sync_at_ten_blocks_a_second(count: usize, limit: Duration, hedges: bool) {
    tell_with(Settings { hedges, ..Settings::default() }, async move |stage| {
        let (actor, mut files) = (stage.cluster.client(), Vec::new());
        for number in 0..count {
            let file = actor.create_open(stage.shot, &name(&format!("f{number}"))).await;
            files.push(file.unwrap());
        }
        let _busy = stage.cluster.trouble(Victim::Store);
        let free_at = std::cell::Cell::new(baton_sim::world::now());
        let _limit = Rule::new(move |traffic| {
            let Traffic::Store { op: StoreOp::Put { key, .. }, .. } = traffic else {
                return Verdict::Pass;
            };
            if !key.starts_with("data/i") {
                return Verdict::Pass;
            }
            let (gate, now) = (Gate::default(), baton_sim::world::now());
            free_at.set(free_at.get().max(now) + ms(100));
            let (opened, wait) = (gate.clone(), free_at.get() - now);
            Pid::DIRECTOR.detach(async move {
                sleep(wait).await;
                opened.open();
            });
            gate.hold()
        });
        let syncs = files.iter().map(async |file| {
            file.write(0..32).await.and(file.sync().await).unwrap();
        });
        let took = timed(join_all(syncs)).await;
        assert!(took < limit, "the last sync took {took:?}");
    });
}

#[test]
fn a_create_outlasts_an_outage_of_over_half_an_hour() {
    baton_known_bugs::expect_failure("H93", "Forgotten", || {
        tell_once(0, Settings::default(), async |stage| {
            let (client, servers) = (stage.cluster.client(), 0..stage.cluster.servers().count());
            client.stat(stage.shot).await.unwrap();
            Fault::all(servers.map(|it| stage.cluster.pause_server(it)))
                .heal_after(ms(31 * 60_000));
            client.create(stage.shot, &name("new"), Kind::File).await.unwrap();
        });
    });
}
