//! Writes of pages that land long after their writer was replaced, or that never come to count.

use std::ops::Range;

use baton_client::{Access, RenameMode};
use baton_protocol::Kind;
use baton_protocol::store::{Condition, StoreOp};
use baton_shard::Limits;
use baton_sim::audit;
use baton_sim::history::Victim;
use baton_sim::nodes::{Settings, name};
use baton_sim::world::{Gate, Machine, Rule, Traffic, Weather, ms, now, secs, sleep, world};
use futures::future::join_all;

use crate::stage::*;

#[derive(Clone, Copy, Debug)]
enum Writer {
    Killed,
    Frozen,
    Exports,
    /// It gives up on the write and tries again.
    CarriesOn,
}

/// Of the writes to a new directory's head, those in `late` land only after it has been deleted.
async fn write_late_to_a_removed_directory(stage: Stage, writer: Writer, late: &'static [u32]) {
    let (client, gate, mut writes) = (stage.cluster.client(), Gate::default(), 0);
    let dir = client.create(stage.shot, &name("scratch"), Kind::Directory).await.unwrap().id;
    let (head, over) = (format!("dir/{dir}"), stage.cluster.trouble(Victim::Store));
    let its_key = head.clone();
    let _late = Rule::hold(&gate, move |traffic| {
        let is_it = matches!(traffic, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if *key == its_key);
        writes += u32::from(is_it);
        is_it && late.contains(&writes)
    });
    client.create(dir, &name("temporary"), Kind::File).await.unwrap();
    sleep(secs(11)).await;
    client.unlink(dir, &name("temporary")).await.unwrap();
    gate.reached().await;
    let fault = match writer {
        Writer::Killed => Some(stage.cluster.kill_server(stage.server_of(A))),
        Writer::Frozen => Some(stage.cluster.pause_server(stage.server_of(A))),
        Writer::Exports => {
            stage.move_to(B).await;
            None
        }
        Writer::CarriesOn => None,
    };
    sleep(secs(20)).await;
    client.rmdir(stage.shot, &name("scratch")).await.unwrap();
    sleep(3 * WRITE_LEASE).await;
    assert!(!world().store.list("dir/").iter().any(|(key, _)| *key == head), "it was deleted");

    gate.open();
    sleep(ms(10)).await;
    fault.into_iter().for_each(|fault| fault.heal());
    over();
    sleep(secs(10)).await;
    // A process that is still standing in the directory.
    let (from, to) = ((stage.shot, name("file")), (dir, name("file")));
    let renamed = client.rename(from, to, RenameMode::Replace).await;
    assert!(renamed.is_err(), "{writer:?}, {late:?}: a file went where no name leads");
}

#[test]
fn a_late_write_does_not_bring_a_removed_directory_back() {
    use Writer::*;
    // Until a checkpoint has passed the removal, each replay would delete the head again.
    let limits = Limits { log_records: 20, ..Limits::default() };
    for (writer, etags) in
        [Killed, Frozen, Exports, CarriesOn].map(|it| [(it, false), (it, true)]).concat()
    {
        for late in [&[1][..], &[2], &[1, 3]] {
            tell_with(Settings { limits, ..Settings::default() }, async move |stage| {
                world().store.etags.set(etags);
                write_late_to_a_removed_directory(stage, writer, late).await;
            });
        }
    }
}

#[test]
fn the_late_creation_of_a_whole_head_does_not_bring_a_removed_directory_back() {
    create_a_whole_head_late(false);
}

#[test]
fn a_sweep_frees_a_head_that_has_landed_late() {
    baton_known_bugs::expect_failure("U36", "the head stays", || create_a_whole_head_late(true));
}

fn create_a_whole_head_late(must_be_swept: bool) {
    // Write-back is always in a hurry.
    let limits = Limits { log_records: 20, dirty_bytes: 200, ..Limits::default() };
    for writer in [Writer::Killed, Writer::Frozen] {
        tell_with(Settings { limits, ..Settings::default() }, async move |stage| {
            let (client, gate, mut held) = (stage.cluster.client(), Gate::default(), false);
            sleep(secs(11)).await;
            let over = stage.cluster.trouble(Victim::Store);
            let _late = Rule::hold(&gate, move |traffic| {
                matches!(traffic, Traffic::Store { op: StoreOp::Put { key, when: Condition::Absent, .. }, .. } if key.starts_with("dir/"))
                    && !std::mem::replace(&mut held, true)
            });
            let dir =
                client.create(stage.shot, &name("scratch"), Kind::Directory).await.unwrap().id;
            gate.reached().await;
            sleep(ms(100)).await;
            let fault = match writer {
                Writer::Killed => stage.cluster.kill_server(stage.server_of(A)),
                _ => stage.cluster.pause_server(stage.server_of(A)),
            };
            sleep(secs(20)).await;
            client.rmdir(stage.shot, &name("scratch")).await.unwrap();
            sleep(3 * WRITE_LEASE).await;
            gate.open();
            sleep(ms(10)).await;
            let (_, bytes) =
                world().store.list(&format!("dir/{dir}")).pop().expect("it has landed");
            assert!(bytes > 30, "it is blank");

            fault.heal();
            over();
            sleep(secs(10)).await;
            let (from, to) = ((stage.shot, name("file")), (dir, name("file")));
            let renamed = client.rename(from, to, RenameMode::Replace).await;
            assert!(renamed.is_err(), "{writer:?}: a file went where no name leads");
            if must_be_swept {
                baton_sim::audit::sweep(&stage.operator).await;
                assert!(world().store.list(&format!("dir/{dir}")).is_empty(), "the head stays");
            }
        });
    }
}

/// A swap that lost, one that is still on its way, and one whose writer died before tidying up.
#[test]
fn a_sweep_takes_the_leaves_and_checkpoints_that_can_never_count_and_no_others() {
    let limits = Limits { page_bytes: 300, dirty_age: ms(50), log_records: 4, ..Limits::default() };
    for (swaps, swept) in
        [("dir/", "garbage: leaves swept"), ("shard/", "garbage: checkpoints swept")]
    {
        for lands in [true, false] {
            tell_with(Settings { limits, ..Settings::default() }, async move |stage| {
                let (client, swap) = (stage.cluster.client(), Gate::default());
                let fill = async |numbers: Range<u32>| {
                    for name in numbers.map(|number| name(&format!("frame{number}"))) {
                        client.create(stage.shot, &name, Kind::File).await.unwrap();
                    }
                    sleep(ms(500)).await;
                };
                fill(0..8).await;
                let server = stage.server_of(A);
                let _swaps = Rule::hold(&swap, move |traffic| {
                    matches!(traffic, Traffic::Store { by, op: StoreOp::Put { key, .. } }
                        if by == Machine::Server(server) && key.starts_with(swaps))
                });
                fill(8..16).await;
                audit::sweep(&stage.operator).await;
                assert_eq!(world().trace.counted(swept), 0, "the swap may still win");

                let dead = stage.cluster.kill_server(server);
                if lands {
                    swap.open();
                }
                fill(16..24).await;
                swap.open();
                dead.heal();
                audit::sweep(&stage.operator).await;
                // A successor trims what the claim says that its predecessor was about to.
                let is_tidied = lands && swaps == "shard/";
                assert!(is_tidied || world().trace.counted(swept) > 0, "{swaps}, {lands}");
                audit::nothing_is_left_behind(&stage.cluster).await;
                assert!(world().store.list("snap/1/").len() <= 2);
            });
        }
    }
}

#[test]
fn a_scan_of_many_cold_leaves_does_not_wait_for_them_one_by_one() {
    let limits = Limits { page_bytes: 200, dirty_age: ms(50), ..Limits::default() };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        let (writer, file) = stage.writer();
        for cell in 0..100 {
            file.write(20 * cell..20 * cell + 8).await.and(file.sync().await).unwrap();
        }
        writer.client.shutdown().await.unwrap();
        sleep(ms(500)).await;
        stage.move_to(B).await;

        let (reader, store) = (stage.cluster.client(), Weather::calm(ms(5)));
        let leaves = world().store.list("leaf/").len() as u32;
        world().store.weather.set(store);
        let took = timed(reader.open(stage.file, Access::Read).read(0..2000)).await;
        assert!(leaves > 30 && took < 12 * 2 * store.longest(), "{leaves} leaves took {took:?}");
    });
}

#[test]
fn a_change_that_waits_for_room_does_not_lose_the_pages_that_it_has_loaded() {
    let limits = Limits {
        cache_bytes: 0,
        page_bytes: 200,
        dirty_bytes: 2 << 10,
        dirty_age: ms(50),
        ..Limits::default()
    };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        let ((_, file), flooder) = (stage.writer(), stage.cluster.client());
        for cell in 0..40 {
            file.write(10 * cell..10 * cell + 8).await.and(file.sync().await).unwrap();
        }
        sleep(ms(500)).await;
        world().store.weather.set(Weather::calm(ms(4)));
        let (elsewhere, until) = (stage.anchors[1], now() + secs(3));
        let flood = join_all((0..20).map(async |_| {
            while now() < until {
                let name = name(&format!("f{}", stage.cluster.serial()));
                flooder.create(elsewhere, &name, Kind::File).await.unwrap();
            }
        }));
        let head = format!("dir/{}", stage.shot);
        let loads = Tally::of(
            move |traffic| matches!(traffic, Traffic::Store { op: StoreOp::Get { key }, .. } if *key == head),
        );
        futures::join!(flood, async {
            sleep(ms(100)).await;
            let took = timed(stage.operator.truncate(stage.file, 0)).await;
            assert_eq!(loads.get(), 1, "in {took:?}");
        });
    });
}
