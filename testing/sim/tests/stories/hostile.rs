//! A writer that neither flushes nor answers is evicted. One that is merely slow never is.

use baton_client::Access;
use baton_known_bugs::expect_failure;
use baton_protocol::store::StoreOp;
use baton_sim::faults::Fault;
use baton_sim::history::{NEVER, Victim};
use baton_sim::nodes::{Opened, Rogue, Settings, name};
use baton_sim::world::{Gate, Machine, Rule, Traffic, now, secs, sleep, within, world};

use crate::stage::*;

pub const EVICTED: &str = "lease: writers evicted for not flushing";

#[test]
fn a_rogue_that_sits_on_a_file_is_evicted_after_a_write_lease() {
    tell(async |stage| {
        let (mut rogue, file) = (Rogue::new(&stage.cluster), stage.file);
        let publish = async {
            sleep(READ_LEASE).await;
            stage.publish().await
        };
        let ((), took) = futures::join!(rogue.sit_on(file, 3 * WRITE_LEASE), publish);
        assert!((WRITE_LEASE..WRITE_LEASE + 4 * READ_LEASE).contains(&took), "{took:?}");
        assert_eq!(world().trace.counted(EVICTED), 1);
    });
}

#[test]
fn a_rogue_that_answers_reminders_and_never_flushes_is_evicted_within_sixteen_write_leases() {
    let story = async |stage: Stage| {
        let (mut rogue, file) = (Rogue::new(&stage.cluster), stage.file);
        rogue.answers_reminders = true;
        expect_errors(&stage);
        let read = async {
            sleep(READ_LEASE).await;
            let file = stage.cluster.client().open(file, Access::Read);
            assert!(within(2 * WRITE_LEASE, file.read(0..4)).await.is_some());
        };
        futures::join!(rogue.sit_on(file, 18 * WRITE_LEASE), read);
        world().trace.counted(EVICTED)
    };
    let evicted = tell_once(0, Settings::default(), story);
    expect_failure("L6", "it keeps the file", || assert_eq!(evicted, 1, "it keeps the file"));
}

/// Somebody asks for the file, and its writer cannot flush until the fault is healed.
async fn outlast_sixteen_leases(stage: &Stage, file: &Opened, fault: Fault) {
    let read = stage.cluster.client().open(stage.file, Access::Read);
    assert!(within(18 * WRITE_LEASE, read.read(0..4)).await.is_some_and(|it| it.is_err()));
    sleep(18 * WRITE_LEASE).await;
    fault.heal();
    sleep(4 * READ_LEASE).await;
    file.sync().await.unwrap();
    assert_eq!(world().trace.counted(EVICTED), 0);
}

#[test]
fn a_writer_whose_link_is_too_thin_for_any_block_keeps_its_hold() {
    tell_once(0, Settings::default(), async |stage| {
        let (writer, file) = stage.writer();
        expect_errors(&stage);
        world().store.are_links_thin.set(true);
        let machine = writer.machine();
        let is_its = move |it: Traffic| matches!(it, Traffic::Store { by, .. } if by == machine);
        let thin = stage.cluster.hold("fault: blocks stuck", Victim::Store, is_its);
        file.write(0..20).await.unwrap();
        outlast_sixteen_leases(&stage, &file, thin).await;
    });
}

#[test]
fn a_writer_that_is_in_doubt_because_another_shard_is_away_keeps_its_hold() {
    let settings = Settings { inline_bytes: 16 << 10, ..Settings::default() };
    tell_once(0, settings, async |stage| {
        let (writer, file) = stage.writer();
        expect_errors(&stage);
        let other = writer.create_open(stage.anchors[2], &name("other")).await.unwrap();
        other.write(0..1).await.unwrap();
        file.write(0..1).await.unwrap();
        let away =
            stage.cluster.hold("fault: one log stalled", Victim::Store, |it| is_append_to(B, it));
        // Its flush is held up until its deadline has passed.
        let late = Rule::lose(sent_by(&writer, Some(A), is_flush));
        file.write(0..1000).await.unwrap();
        sleep(2 * WRITE_LEASE).await;
        drop(late);
        stage.cluster.break_client_links(&writer, |host| host.id == A);
        sleep(READ_LEASE).await;
        outlast_sixteen_leases(&stage, &file, away).await;
    });
}

#[test]
fn a_writer_whose_blocks_are_stuck_keeps_its_hold_while_the_store_is_well_for_everybody_else() {
    tell(async |stage| {
        let ((writer, file), link) = (stage.writer(), Gate::default());
        let (machine, slowness) = (writer.machine(), stage.cluster.trouble(Victim::Store));
        let _thin =
            Rule::hold(&link, move |it| matches!(it, Traffic::Store { by, .. } if by == machine));
        file.write(0..20).await.unwrap();
        let mut publish = Box::pin(stage.publish());
        assert!(within(10 * WRITE_LEASE, &mut publish).await.is_none());
        link.open();
        slowness();
        publish.await;
        file.sync().await.unwrap();
        assert_eq!(world().trace.counted(EVICTED), 0);
    });
}

#[test]
fn a_writer_keeps_its_hold_however_long_a_busy_store_takes_with_its_blocks() {
    for upload_time in [READ_LEASE / 2, 2 * WRITE_LEASE] {
        tell(async move |stage| {
            let gateways = stage.cluster.start_gateways(2, Default::default(), 1);
            let ((_writer, file), slowness) =
                (stage.writer(), stage.cluster.trouble(Victim::Service));
            gateways.upload_time.set(upload_time);
            for number in 0..40 {
                file.write(number * 100..number * 100 + 20).await.unwrap();
                drop(within(READ_LEASE / 100, file.sync()).await);
            }
            assert!(stage.publish().await > 3 * WRITE_LEASE / 2);
            gateways.upload_time.set(Default::default());
            slowness();
            file.sync().await.unwrap();
            assert_eq!(world().trace.counted(EVICTED), 0);
        });
    }
}

/// Those who wait for such a writer get the error of a store that refuses, so the checker is told of one.
pub fn expect_errors(stage: &Stage) {
    stage.cluster.history.borrow_mut().store_refused.push(now()..NEVER);
    stage.cluster.history.borrow_mut().store_refused_reads = true;
}

#[test]
fn a_writer_on_a_thin_link_keeps_its_hold_while_the_store_is_well_for_everybody_else() {
    tell(async |stage| {
        let ((writer, file), slowness) = (stage.writer(), stage.cluster.trouble(Victim::Store));
        expect_errors(&stage);
        let (machine, mut busy_until) = (writer.machine(), now());
        world().store.are_links_thin.set(true);
        // One block gets through in every four seconds, and the others time out.
        let thin = Rule::lose(move |it| {
            let is_its = matches!(it, Traffic::Store { by, .. } if by == machine);
            let is_lost = is_its && now() < busy_until;
            if is_its && !is_lost {
                busy_until = now() + secs(4);
            }
            is_lost
        });
        for number in 0..20 {
            file.write(number * 100..number * 100 + 20).await.unwrap();
            drop(within(READ_LEASE / 100, file.sync()).await);
        }
        let read = stage.cluster.client().open(stage.file, Access::Read);
        let took = timed(read.read(0..4)).await;
        assert!((WRITE_LEASE..17 * WRITE_LEASE).contains(&took), "{took:?}");
        sleep(2 * WRITE_LEASE).await;
        drop(thin);
        file.sync().await.unwrap();
        slowness();
        stage.publish().await;
        assert_eq!(world().trace.counted(EVICTED), 0);
    });
}

#[test]
fn a_writer_keeps_its_hold_however_long_its_blocks_are_stuck() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        expect_errors(&stage);
        let machine = writer.machine();
        let is_its = move |it: Traffic| matches!(it, Traffic::Store { by, .. } if by == machine);
        let stuck = stage.cluster.hold("fault: blocks stuck", Victim::Store, is_its);
        file.write(0..20).await.unwrap();
        let read = stage.cluster.client().open(stage.file, Access::Read);
        let read = within(18 * WRITE_LEASE, read.read(0..4)).await;
        assert!(read.is_some_and(|it| it.is_err()), "the reader is told");
        sleep(2 * WRITE_LEASE).await;
        stuck.heal();
        file.sync().await.unwrap();
        stage.publish().await;
        assert_eq!(world().trace.counted(EVICTED), 0);
    });
}

#[test]
fn a_reader_outwaits_blocks_that_are_stuck_for_two_write_leases() {
    let read = tell_once(0, Settings::default(), async |stage| {
        let (writer, file) = stage.writer();
        expect_errors(&stage);
        world().store.are_links_thin.set(true);
        let machine = writer.machine();
        let is_its = move |it: Traffic| matches!(it, Traffic::Store { by, .. } if by == machine);
        stage
            .cluster
            .hold("fault: blocks stuck", Victim::Store, is_its)
            .heal_after(2 * WRITE_LEASE);
        file.write(0..20).await.unwrap();
        let read = stage.cluster.client().open(stage.file, Access::Read).read(0..4).await;
        file.sync().await.unwrap();
        read
    });
    assert!(read.is_ok(), "the read failed");
}

/// Moves the shot to a shard that cannot read its pages until the fault is healed.
async fn move_to_slow_pages(stage: &Stage) -> Fault {
    let slow = stage.cluster.hold("fault: pages slow", Victim::Store, |it| {
        matches!(it, Traffic::Store { by: Machine::Server(_), op: StoreOp::Get { key } }
            if key.starts_with("dir/"))
    });
    stage.move_to(B).await;
    slow
}

#[test]
fn a_flush_that_waits_for_the_shards_own_page_costs_neither_its_writer_nor_a_reader_anything() {
    tell_with(writing_back_soon(), async |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..20).await.unwrap();
        file.sync().await.unwrap();
        sleep(READ_LEASE).await;
        let slow = move_to_slow_pages(&stage).await;
        let read = stage.cluster.client().open(stage.file, Access::Read);
        let write = async {
            file.write(0..20).await.unwrap();
            file.sync().await.unwrap();
        };
        slow.heal_after(3 * WRITE_LEASE);
        let read = async {
            sleep(READ_LEASE).await;
            read.read(0..4).await
        };
        let (took, read) = futures::join!(timed(write), read);
        assert!(took > 2 * WRITE_LEASE && read.is_ok(), "{took:?}");
        assert_eq!(world().trace.counted(EVICTED), 0);
    });
}

fn writing_back_soon() -> Settings {
    Settings { limits: ahead_of_time(), ..Settings::default() }
}
