//! A crowded shard, whose clients read in bursts, and a file that all of them read.

use baton_client::{Access, RenameMode};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Id, Kind, NameHash, Op};
use baton_shard::Limits;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Settings, name};
use baton_sim::world::{Gate, Rule, Traffic, ms, sleep, within};
use futures::FutureExt;
use futures::future::{join, join_all};

use crate::guesses::{find, import, install, small_files, wave};
use crate::stage::*;

const CROWD: usize = 4;

fn crowded() -> Settings {
    Settings { limits: Limits { notices: CROWD, ..Limits::default() }, ..Settings::default() }
}

async fn read_once(stage: &Stage, reader: &Actor) {
    reader.open(stage.file, Access::Read).read(0..4).await.unwrap();
}

/// Each has asked for the file, and has it cached. The last has been told of the crowd.
async fn readers(stage: &Stage) -> [Actor; 3 * CROWD] {
    let readers = std::array::from_fn(|_| stage.cluster.client());
    for reader in &readers {
        read_once(stage, reader).await;
    }
    readers
}

fn is_request(message: &ToShard) -> bool {
    matches!(message, ToShard::Request(_))
}

fn is_a_close(message: &ToShard) -> bool {
    matches!(message, ToShard::Request(it) if matches!(it.op, Op::Flush(_) | Op::Release { .. }))
}

fn is_layout(message: &ToShard) -> bool {
    matches!(message, ToShard::Request(it) if matches!(it.op, Op::Layout { .. }))
}

#[test]
fn a_burst_of_reads_costs_one_exchange() {
    tell_with(crowded(), async |stage| {
        let [_others @ .., reader] = readers(&stage).await;
        sleep(2 * READ_LEASE).await;
        let said = Tally::of(sent_by(&reader, Some(A), anything));
        for _ in 0..3 {
            for _ in 0..10 {
                reader.stat(stage.file).await.unwrap();
                sleep(READ_LEASE / 20).await;
            }
            sleep(2 * READ_LEASE).await;
        }
        assert_eq!(said.get(), 3);
    });
}

#[test]
fn the_next_burst_waits_for_one_lapsed_lease_and_wakes_the_others_once() {
    tell(async |stage| {
        let reader = stage.cluster.client();
        let burst = async |anchors: &[Id]| {
            let asked = Tally::of(sent_by(&reader, None, is_request));
            let said_to_b = Tally::of(sent_by(&reader, Some(B), anything));
            for &anchor in anchors {
                reader.client.getattr(anchor).await.unwrap();
                sleep(ms(100)).await;
            }
            let counts = (asked.get(), said_to_b.get());
            sleep(5 * READ_LEASE).await;
            counts
        };
        burst(&stage.anchors).await;
        assert_eq!(burst(&stage.anchors).await.0, 1);
        assert_eq!(burst(&stage.anchors[..1]).await, (1, 1));
        assert_eq!(burst(&stage.anchors[..1]).await, (1, 0));
    });
}

#[test]
fn behind_a_queue_a_closed_file_waits_for_its_timed_flush_or_for_a_reader() {
    for (delay, has_a_reader) in [(ms(0), false), (ms(200), false), (ms(200), true)] {
        tell_with(crowded(), async move |stage| {
            let [reader, _others @ .., writer] = readers(&stage).await;
            writer.create(stage.shot, &name("quick"), Kind::File).await.unwrap();
            let (gate, called) = (Gate::default(), name("frame"));
            let queue = Rule::hold(&gate, sent_by(&writer, Some(A), is_request));
            let pass = sleep(delay).map(|()| {
                gate.open();
                drop(queue);
            });
            let (frame, _) = join(writer.create_open(stage.shot, &called), pass).await;
            let (frame, asked) = (frame.unwrap(), Tally::of(sent_by(&writer, Some(A), is_a_close)));
            frame.write(0..4).await.unwrap();
            let id = frame.id;
            drop(frame);
            if has_a_reader {
                let frame = reader.open(id, Access::Read);
                assert!(within(ms(200), frame.read(0..4)).await.is_some());
            }
            sleep(READ_LEASE / 4).await;
            assert_eq!(asked.get(), u64::from(delay.is_zero() || has_a_reader));
            sleep(READ_LEASE / 3).await;
            assert_eq!(asked.get(), 1);
        });
    }
}

#[test]
fn a_steady_reader_keeps_its_lease_and_so_does_an_open_file() {
    tell_with(crowded(), async |stage| {
        let [_others @ .., steady, idle] = readers(&stage).await;
        let file = idle.open(stage.file, Access::Read);
        let asked = [&steady, &idle].map(|it| Tally::of(sent_by(it, Some(A), is_request)));
        let renewals = sent_by(&idle, Some(A), |it| matches!(it, ToShard::Renew { .. }));
        let renewals = Tally::of(renewals);
        for _ in 0..100 {
            steady.stat(stage.file).await.unwrap();
            sleep(READ_LEASE / 10).await;
        }
        file.read(0..4).await.unwrap();
        assert_eq!(asked.map(|it| it.get()), [0, 0]);
        assert!(renewals.get() >= 19, "the file has at times had under half of its lease");
    });
}

#[test]
#[cfg(debug_assertions)]
fn a_reader_between_bursts_hears_of_a_change_only_with_its_next_answer() {
    let defence = baton_protocol::sabotage::Defence::UnawaitedRevocationsArrive;
    crate::defences::needs_with(crowded(), defence, "stale read", async |stage| {
        let [_others @ .., reader] = readers(&stage).await;
        sleep(2 * READ_LEASE).await;
        let heard = Tally::of(sent_to(&reader, Some(A), anything));
        let answers = sent_by(&reader, Some(A), |it| matches!(it, ToShard::Revoked { .. }));
        let answers = Tally::of(answers);
        stage.publish().await;
        sleep(5 * READ_LEASE).await;
        assert_eq!(heard.get(), 0);

        reader.client.getattr(stage.anchors[usize::from(A.0)]).await.unwrap();
        read_once(&stage, &reader).await;
        assert_eq!(answers.get(), 0);
    });
}

#[test]
fn a_mount_between_bursts_follows_a_directory_before_its_rename_returns() {
    for (rest, is_awaited) in [(2 * READ_LEASE, true), (5 * READ_LEASE, false)] {
        tell_with(Settings { mounts: 1.0, ..crowded() }, async move |stage| {
            let readers = readers(&stage).await;
            for reader in &readers {
                reader.client.getattr(stage.shot).await.unwrap();
            }
            sleep(rest).await;
            let mount = &readers[2 * CROWD];
            let told = sent_to(mount, Some(A), |it| matches!(it, ToClient::Revoke { .. }));
            let followed = sent_by(mount, Some(A), |it| matches!(it, ToShard::CaughtUp { .. }));
            let (told, followed) = (Tally::of(told), Tally::of(followed));
            let (from, to) = ((Id::ROOT, name("shot")), (stage.anchors[0], name("shot")));
            stage.operator.rename(from, to, RenameMode::Replace).await.unwrap();
            assert_eq!(followed.get() > 0, is_awaited);
            sleep(READ_LEASE / 4).await;
            assert!(told.get() > 0);
        });
    }
}

#[test]
fn a_crowd_does_not_wait_for_its_writer_unless_that_goes_on_writing() {
    tell_with(crowded(), async |stage| {
        let readers = readers(&stage).await;
        let (writer, file) = stage.writer();
        let asked = sent_to(&writer, Some(A), |it| matches!(it, ToClient::FlushRequest { .. }));
        let asked = Tally::of(asked);
        for is_buffered in [false, true] {
            file.write(0..4).await.unwrap();
            join_all(readers.iter().map(|it| read_once(&stage, it))).await;
            assert_eq!(asked.get() > 0, is_buffered);
            sleep(READ_LEASE).await;
        }
    });
}

#[test]
fn only_those_who_keep_the_file_open_wait_while_the_rest_of_a_crowd_is_told() {
    tell_with(crowded(), async |stage| {
        let [slow @ .., passing, keeping] = readers(&stage).await;
        let (file, gate) = (keeping.open(stage.file, Access::Read), Gate::default());
        let _slow = slow.each_ref().map(|it| Rule::hold(&gate, sent_by(it, Some(A), anything)));
        slow.iter().for_each(|it| stage.blame(it));
        let reads = Tally::of(sent_by(&keeping, Some(A), is_layout));
        let meanwhile = async {
            sleep(ms(200)).await;
            assert!(within(ms(50), read_once(&stage, &passing)).await.is_some());
            let read_often = async {
                for _ in 0..10 {
                    file.read(0..4).await.unwrap();
                }
            };
            let answer = async {
                sleep(ms(100)).await;
                gate.open();
            };
            join(read_often, answer).await;
        };
        join(stage.publish(), meanwhile).await;
        assert!(reads.get() <= 2, "{} reads", reads.get());
    });
}

#[test]
fn a_crowd_does_not_turn_to_the_shard_for_a_pack_that_is_slow_or_was_once_late() {
    for (delay, layouts) in [(READ_LEASE / 2, 0), (2 * READ_LEASE, 1)] {
        let settings = Settings { cell: 4000, limits: crowded().limits, ..small_files() };
        tell_once(0, settings, async move |stage| {
            let (lib, gate) = (install(&stage).await, Gate::default());
            let _slow = Rule::hold(
                &gate,
                |it| matches!(it, Traffic::Up { message: ToShard::Request(it), .. } if matches!(it.op, Op::Pack(_))),
            );
            let slowness = stage.cluster.trouble(Victim::Service);
            let (_crowd, reader) = (wave(&stage, lib, 20).await, stage.cluster.client());
            let asked = Tally::of(sent_by(&reader, Some(A), is_layout));
            let package = find(&reader, lib, 0).await;
            reader.client.readdir(package, NameHash(0)).await.unwrap();
            sleep(6 * READ_LEASE).await;
            join(import(&reader, lib, 0, 0), sleep(delay).map(|()| gate.open())).await;
            sleep(2 * READ_LEASE).await;
            import(&reader, lib, 0, 1).await;
            assert_eq!(asked.get(), layouts);
            slowness();
        });
    }
}

#[test]
fn a_round_with_many_windows_of_readers_is_announced() {
    for (count, announcements) in [(8 * CROWD, 0), (8 * CROWD + 1, 1)] {
        tell_once(0, crowded(), async move |stage| {
            let readers = Vec::from_iter((0..count).map(|_| stage.cluster.client()));
            join_all(readers.iter().map(|it| read_once(&stage, it))).await;
            let told = Tally::of(sent_to(&readers[0], Some(A), |it| *it == ToClient::Busy));
            stage.publish().await;
            assert_eq!(told.get(), announcements);
        });
    }
}
