use baton_client::{Access, Error};
use baton_protocol::message::IN_FLIGHT_MAX;
use baton_protocol::store::StoreOp;
use baton_protocol::{AttrChange, Kind, Op, ShardId};
use baton_shard::{Claim, Event, Limits};
use baton_sim::audit;
use baton_sim::faults::both_ways;
use baton_sim::history::Victim;
use baton_sim::nodes::{Rogue, Settings, name};
use baton_sim::world::{Gate, Room, Rule, Traffic, is_of_log, ms, secs, sleep, within, world};
use futures::future::join_all;

use crate::stage::*;

/// Its last append waits while it is replaced, and it hears nothing that would warn it.
pub async fn wake_a_deposed_owner(stage: Stage) {
    let (old, mut rogue, append) =
        (stage.cluster.host(A), Rogue::new(&stage.cluster), Gate::default());
    let change = Op::SetAttr { id: stage.anchors[1], change: AttrChange::default() };
    rogue.ask(change.clone()).await.unwrap();
    let machine = old.pid.machine();
    let cut = stage.cluster.cut(
        "fault: server cut from peers",
        Victim::Service,
        both_ways(machine, stage.cluster.servers()),
    );
    let _warnings = Rule::lose(
        move |traffic| matches!(traffic, Traffic::Store { by, op: StoreOp::Get { key } } if by == machine && *key == Claim::key(A)),
    );
    let _append = Rule::hold(
        &append,
        move |traffic| matches!(traffic, Traffic::Store { by, op: StoreOp::Put { key, .. } } if by == machine && is_of_log(key, None)),
    );
    within(ms(50), rogue.ask(change)).await;
    append.reached().await;
    let (position, frozen) = (old.status().log_position, stage.cluster.pause_server(old.server));

    sleep(secs(2)).await;
    for _ in 0..10 {
        stage.publish().await;
    }
    frozen.heal();
    append.open();
    sleep(secs(1)).await;
    assert_eq!(old.status().log_position, position, "the deposed owner acknowledged an append");
    cut.heal();
}

#[test]
fn trap_19_trimming_reopens_a_fenced_position_of_the_log() {
    let settings =
        Settings { limits: Limits { log_records: 4, ..Limits::default() }, ..Settings::default() };
    tell_on(Log::IN_THE_STORE, settings, async |stage| {
        wake_a_deposed_owner(stage.clone()).await;
        assert!(
            stage.cluster.count_events(|event| matches!(event, Event::Checkpointed { .. })) > 0
        );
        assert!(
            ["log/1/", "run/1/"].iter().all(|it| world().store.list(it).len() < 20),
            "the log was trimmed"
        );
    });
}

#[test]
fn trap_20_a_collector_that_goes_by_age_deletes_live_data() {
    for (stall, survives) in [(WRITE_LEASE / 2, true), (WRITE_LEASE * 2, false)] {
        tell(async move |stage| {
            let ((writer, file), commit) = (stage.writer(), Gate::default());
            file.write(0..100).await.unwrap();
            stage.blame(&writer);
            let _flush = Rule::hold(&commit, sent_by(&writer, None, is_flush));
            let (synced, ()) = futures::join!(file.sync(), async {
                commit.reached().await;
                sleep(stall).await;
                audit::sweep(&stage.operator).await;
                sleep(ms(100)).await;
                assert_eq!(world().store.list("data/i").len(), usize::from(survives));
                commit.open();
            });
            assert_eq!(synced.is_ok(), survives);
        });
    }
}

/// The log works, so the shard's clock runs. But the flushes wait, and leave no room on the link.
fn stall_under_many_open_files(stalls: fn(&StoreOp) -> bool, owner: ShardId) {
    let limits = Limits { dirty_bytes: 64 << 10, ..Limits::default() };
    tell_once(0, Settings { limits, ..Settings::default() }, async move |stage| {
        let (writer, pages, mut files) = (stage.cluster.client(), Gate::default(), Vec::new());
        for number in 0..600 {
            files.push(writer.create_open(stage.shot, &name(&format!("f{number}"))).await.unwrap());
        }
        let unlinked = writer.open(stage.file, Access::Read);
        unlinked.read(0..4).await.unwrap();
        let over = stage.cluster.trouble(Victim::Store);
        let _stuck =
            Rule::hold(&pages, move |it| matches!(it, Traffic::Store { op, .. } if stalls(op)));
        for file in &files {
            file.write(0..4).await.unwrap();
        }
        sleep(ms(800)).await;
        stage.operator.unlink(stage.shot, &name("file")).await.unwrap();
        stage.move_to(owner).await;
        sleep(2 * WRITE_LEASE).await;
        assert!(stage.cluster.host(owner).status().waiting >= IN_FLIGHT_MAX as u64);
        pages.open();
        over();
        writer.sync_all().await.unwrap();
        sleep(READ_LEASE).await;
        assert_eq!(unlinked.read(0..4).await.unwrap().len(), 4);
        assert_eq!(world().trace.counted("lease: holds expired"), 0);
    });
}

#[test]
fn a_store_that_takes_no_pages_costs_a_client_with_many_files_only_time() {
    stall_under_many_open_files(
        |op| matches!(op, StoreOp::Put { key, .. } if key.starts_with("dir/")),
        A,
    );
}

#[test]
fn nor_does_one_that_gives_an_importer_no_pages_cost_it_more() {
    stall_under_many_open_files(
        |op| matches!(op, StoreOp::Get { key } if key.starts_with("dir/")),
        B,
    );
}

#[test]
fn the_kernel_forgets_the_size_of_a_kept_write_that_another_client_cuts_off() {
    tell_with(Settings { mounts: 1.0, ..Settings::default() }, async |stage| {
        let (writer, file) = stage.writer();
        file.write(0..1).await.and(file.sync().await).unwrap();
        let full = stage.cluster.fill_store(Room::OnlyForMetadata);
        file.write(0..100).await.unwrap();
        assert_eq!(writer.stat(stage.file).await.unwrap().size, 100);
        assert_eq!(file.sync().await, Err(Error::StoreFull));
        assert_eq!(writer.stat(stage.file).await.unwrap().size, 100);
        stage.operator.truncate(stage.file, 4).await.unwrap();
        assert_eq!(writer.stat(stage.file).await.unwrap().size, 4);
        full.heal();
    });
}

#[test]
fn a_client_that_fills_a_shard_does_not_put_the_others_behind_all_its_requests() {
    let limits = Limits { dirty_bytes: 2 << 10, ..Limits::default() };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        let (flooder, other, shot) = (stage.cluster.client(), stage.cluster.client(), stage.shot);
        let flood = flooder.spawn(async move |flooder| {
            let names: Vec<_> = (0..IN_FLIGHT_MAX).map(|it| name(&format!("f{it}"))).collect();
            timed(join_all(names.iter().map(|name| flooder.create(shot, name, Kind::File)))).await
        });
        sleep(ms(3)).await;
        let (mine, flood) = (timed(other.chgrp(stage.anchors[1])).await, flood.await.unwrap());
        assert!(mine < flood / 4, "{mine:?} beside {flood:?}");
    });
}
