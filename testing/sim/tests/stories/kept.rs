//! Writes that have returned are kept while the store is full or refuses, and nobody waits for them.

use baton_client::{Access, Error, RenameMode};
use baton_protocol::message::ToShard;
use baton_protocol::store::StoreOp;
use baton_protocol::{AttrChange, Id, Kind, Lock, LockKind, LockMode, Timestamp};
use baton_shard::Limits;
use baton_sim::faults::Fault;
use baton_sim::history::Victim;
use baton_sim::nodes::{Actor, Opened, Settings, name};
use baton_sim::world::{Machine, Refusing, Room, Traffic, ms, secs, sleep, within};

use crate::stage::*;

const LOCK: Lock =
    Lock { kind: LockKind::Range, mode: LockMode::Exclusive, owner: 1, pid: 1, first: 0, last: 0 };

/// The ways in which a store can say no while the shards can still log.
#[derive(Clone, Copy)]
enum No {
    RoomForBlocks,
    /// The write is so small that it travels in the flush.
    RoomAtAll,
    RightToWrite,
}

const EVERY_NO: [No; 3] = [No::RoomForBlocks, No::RoomAtAll, No::RightToWrite];

impl No {
    fn begin(self, stage: &Stage) -> Fault {
        match self {
            No::RoomForBlocks => stage.cluster.fill_store(Room::OnlyForMetadata),
            No::RoomAtAll => stage.cluster.fill_store(Room::OnlyToDelete),
            No::RightToWrite => stage.cluster.make_store_refuse(Refusing::Blocks),
        }
    }

    fn cells(self) -> u64 {
        if let No::RoomAtAll = self { 8 } else { 40 }
    }
}

async fn in_time<T>(call: impl Future<Output = T>) -> T {
    within(secs(4), call).await.expect("the call is still waiting")
}

async fn is_refused<T>(call: impl Future<Output = Result<T, Error>>) -> bool {
    in_time(call).await.is_err_and(|error| error.is_refusal_by_the_store())
}

/// A client that is keeping a write to the start of the shot's file, and the write's stamp.
async fn keep_a_write(stage: &Stage, no: No) -> (Actor, Opened, u32, Fault) {
    let (writer, file) = stage.writer();
    file.write(0..1).await.and(file.sync().await).unwrap();
    let fault = no.begin(stage);
    sleep(ms(200)).await;
    let stamp = file.write(0..no.cells()).await.unwrap();
    assert!(is_refused(file.sync()).await);
    (writer, file, stamp, fault)
}

async fn read_elsewhere(stage: &Stage) -> Result<Vec<u32>, Error> {
    stage.operator.open(stage.file, Access::Read).read(0..100).await
}

async fn outlast(stage: Stage, no: No) {
    let (writer, file, stamp, fault) = keep_a_write(&stage, no).await;
    drop(file);
    sleep(3 * WRITE_LEASE).await;
    fault.heal();
    sleep(2 * READ_LEASE).await;
    drop(writer.sync_all().await);
    drop(read_elsewhere(&stage).await.inspect(|cells| {
        assert!(
            writer.client.stats().lost_writes > 0 || *cells == vec![stamp; no.cells() as usize]
        );
    }));
}

#[test]
fn a_closed_file_is_stored_unasked_however_long_the_store_has_said_no() {
    EVERY_NO.into_iter().for_each(|no| tell(async move |stage| outlast(stage, no).await));
}

#[test]
#[cfg(debug_assertions)]
fn the_checkers_notice_a_write_that_is_dropped_or_that_outlives_a_truncate() {
    use baton_protocol::sabotage::Defence;

    use crate::defences::needs;
    for no in EVERY_NO {
        needs(Defence::RefusedWritesAreKept, "misses a write", async move |stage| {
            outlast(stage, no).await
        });
    }
    needs(Defence::TruncatesCutKeptWrites, "stale read", async |stage| {
        let (_writer, file, _, full) = keep_a_write(&stage, No::RoomForBlocks).await;
        stage.operator.truncate(stage.file, 2).await.unwrap();
        full.heal();
        file.sync().await.and(read_elsewhere(&stage).await).unwrap();
    });
}

#[test]
fn calls_that_need_kept_writes_fail_in_time_and_the_others_go_on() {
    for no in EVERY_NO {
        tell(async move |stage| {
            let (writer, file, stamp, fault) = keep_a_write(&stage, no).await;
            let (from, to) = ((stage.shot, name("file")), (stage.shot, name("final")));
            assert!(is_refused(file.write(0..1)).await && is_refused(writer.sync_all()).await);
            assert!(is_refused(writer.utimens(stage.file, Timestamp(1))).await);
            assert!(is_refused(writer.rename(from, to, RenameMode::Replace)).await);
            assert_eq!(in_time(file.read(0..1)).await, Ok(vec![stamp]));
            in_time(file.lock(LOCK, false)).await.unwrap();
            in_time(file.lock(Lock { mode: LockMode::Unlock, ..LOCK }, false)).await.unwrap();

            let (other, theirs) = stage.writer();
            assert!(is_refused(theirs.read(0..1)).await && is_refused(theirs.write(0..1)).await);
            assert!(is_refused(other.stat(stage.file)).await);
            let size_for =
                async |it: &Actor| it.client.getattr(stage.file).await.unwrap().value.size;
            assert_eq!(in_time(size_for(&other)).await, size_for(&writer).await);
            // That takes the writer's capability, so that it must ask the shard in order to read.
            in_time(other.chgrp(stage.file)).await.unwrap();
            assert_eq!(in_time(file.stat()).await.unwrap().size, no.cells());
            assert_eq!(in_time(file.read(5..6)).await, Ok(vec![stamp]));

            fault.heal();
            sleep(ms(200)).await;
            file.sync().await.unwrap();
            assert_eq!(theirs.read(5..6).await, Ok(vec![stamp]));
        });
    }
}

#[test]
fn a_store_that_has_stopped_refusing_and_is_only_slow_makes_readers_wait() {
    tell(async |stage| {
        let (writer, _file, stamp, full) = keep_a_write(&stage, No::RoomForBlocks).await;
        let ways = vec![(writer.machine(), Machine::Store)];
        let cut = stage.cluster.cut("fault: cut from store", Victim::Client(writer.number), ways);
        full.heal();
        sleep(3 * READ_LEASE).await;
        let (read, ()) = futures::join!(read_elsewhere(&stage), cut.lasting(READ_LEASE));
        assert_eq!(read, Ok(vec![stamp; 40]));
    });
}

#[test]
fn a_writers_late_word_of_a_full_store_fails_no_call_that_began_once_there_was_room() {
    tell(async |stage| {
        let (writer, _file, _, full) = keep_a_write(&stage, No::RoomForBlocks).await;
        let (reader, file) = (stage.cluster.client(), stage.file);
        let its_word = sent_by(&writer, None, |it| matches!(it, ToShard::Keeping { .. }));
        let slow =
            stage.cluster.hold("fault: link stalled", Victim::Client(writer.number), its_word);
        drop(reader.spawn(async move |reader| drop(reader.client.stat(file).await)));
        full.lasting(READ_LEASE / 2).await;
        slow.heal_after(ms(100));
        reader.client.stat(file).await.unwrap();
    });
}

#[test]
fn a_truncate_by_anybody_overtakes_kept_writes_and_leaves_those_before_it() {
    for (no, is_own, size) in EVERY_NO
        .into_iter()
        .flat_map(|no| [(no, true, 0), (no, false, 0), (no, true, 6), (no, false, 6)])
    {
        tell(async move |stage| {
            let (writer, file, stamp, fault) = keep_a_write(&stage, no).await;
            let truncater = if is_own { &writer } else { &stage.operator };
            in_time(truncater.truncate(stage.file, size)).await.unwrap();
            assert_eq!(is_refused(file.sync()).await, size > 0);
            let left = Ok(vec![stamp; size as usize]);
            assert_eq!(in_time(file.read(0..100)).await, left);
            fault.lasting(secs(1)).await;
            sleep(2 * READ_LEASE).await;
            assert_eq!((read_elsewhere(&stage).await, writer.sync_all().await), (left, Ok(())));
        });
    }
}

#[test]
fn the_mtime_of_kept_writes_outlasts_a_truncate_that_discards_them() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        writer.utimens(stage.file, Timestamp(i64::MAX / 2)).await.unwrap();
        file.write(0..1).await.and(file.sync().await).unwrap();
        let full = No::RoomForBlocks.begin(&stage);
        // Each raises mtime, if only by a nanosecond, and the truncate raises it once.
        for _ in 0..3 {
            file.write(0..40).await.unwrap();
        }
        let shown = file.stat().await.unwrap().mtime;
        assert!(is_refused(file.sync()).await);
        stage.operator.truncate(stage.file, 0).await.and(file.sync().await).unwrap();
        assert!(stage.operator.stat(stage.file).await.unwrap().mtime >= shown);
        full.heal();
    });
}

#[test]
fn a_lookup_in_a_directory_that_was_never_stored_does_not_wait_for_the_log() {
    let limits = Limits { cache_bytes: 1, ..Limits::default() };
    tell_with(Settings { limits, ..Settings::default() }, async |stage| {
        let take = stage.operator.create(stage.shot, &name("take"), Kind::Directory).await.unwrap();
        let full = stage.cluster.fill_store(Room::None);
        sleep(2 * READ_LEASE).await;
        drop(in_time(stage.cluster.client().lookup(take.id, &name("frame"))).await);
        full.heal();
    });
}

#[test]
fn a_call_on_a_directory_whose_move_the_store_has_stopped_does_not_wait_for_it() {
    tell(async |stage| {
        let between = |it: Traffic| matches!(it, Traffic::Peer { from: A, to: B });
        let (cluster, shot) = (stage.cluster.clone(), stage.shot);
        let is_moving = || {
            cluster.events.borrow().iter().any(|(_, shard, event)| {
            matches!((*shard, event), (A, baton_shard::Event::Exported { dir, .. }) if *dir == shot)
        })
        };
        stage.cluster.wish(shot, B);
        while !is_moving() {
            sleep(ms(1) / 50).await;
        }
        let full = stage.cluster.fill_store(Room::None);
        let slow = stage.cluster.hold("fault: shards out of touch", Victim::Service, between);
        slow.lasting(2 * READ_LEASE).await;
        drop(in_time(stage.cluster.client().lookup(shot, &name("file"))).await);
        full.heal();
    });
}

#[test]
fn a_truncate_that_overtook_kept_writes_outlives_a_takeover_and_a_move() {
    tell(async |stage| {
        let (writer, file, _, full) = keep_a_write(&stage, No::RoomForBlocks).await;
        let is_reconcile = |it: &_| matches!(it, baton_protocol::message::ToShard::Request(it) if matches!(it.op, baton_protocol::Op::Reconcile { .. }));
        let unheard = baton_sim::world::Rule::lose(sent_by(&writer, None, is_reconcile));
        stage.blame(&writer);
        let truncate = stage.operator.spawn(async move |it| it.truncate(stage.file, 0).await);
        sleep(secs(1)).await;
        stage.move_to(B).await;
        stage.cluster.kill_server(stage.server_of(B)).lasting(secs(5)).await;
        drop(unheard);
        full.heal();
        assert_eq!((truncate.await, file.sync().await), (Some(Ok(())), Ok(())));
        assert_eq!(read_elsewhere(&stage).await, Ok(Vec::new()));
    });
}

#[test]
fn a_removal_by_anybody_discards_kept_writes_unless_the_file_is_open() {
    for (is_own, is_open_elsewhere) in [(true, false), (false, false), (true, true)] {
        tell(async move |stage| {
            let (writer, file, stamp, full) = keep_a_write(&stage, No::RoomForBlocks).await;
            let reader = is_open_elsewhere.then(|| stage.operator.open(stage.file, Access::Read));
            sleep(READ_LEASE).await;
            let remover = if is_own { &writer } else { &stage.operator };
            in_time(remover.unlink(stage.shot, &name("file"))).await.unwrap();
            assert!(is_refused(writer.sync_all()).await);
            assert_eq!(file.read(5..6).await, Ok(vec![stamp]));
            drop(file);
            assert_eq!(is_refused(writer.sync_all()).await, is_open_elsewhere);
            full.heal();
            assert_eq!((writer.sync_all().await, writer.client.stats().lost_writes), (Ok(()), 0));
            if let Some(reader) = reader {
                assert_eq!(reader.read(5..6).await, Ok(vec![stamp]));
            }
        });
    }
}

#[test]
fn a_removed_file_is_not_freed_under_a_reader_that_has_had_no_time_to_take_a_hold() {
    for (mounts, has_looked) in [(0.0, true), (0.0, false), (1.0, true), (1.0, false)] {
        tell_with(Settings { mounts, ..Settings::default() }, async move |stage| {
            let reader = stage.bystander().await;
            let (writer, file, stamp, full) = keep_a_write(&stage, No::RoomForBlocks).await;
            if has_looked {
                reader.lookup(stage.shot, &name("file")).await.unwrap();
            }
            let open = reader.open(stage.file, Access::Read);
            if has_looked {
                sleep(2 * READ_LEASE).await;
            }
            drop(file);
            stage.operator.unlink(stage.shot, &name("file")).await.unwrap();
            assert!(is_refused(writer.sync_all()).await);
            full.heal();
            writer.sync_all().await.unwrap();
            assert_eq!(open.read(5..6).await, Ok(vec![stamp]));
        });
    }
}

#[test]
fn a_frozen_reader_of_a_removed_file_gets_an_error_and_not_what_its_discarded_writes_replaced() {
    tell(async |stage| {
        let reader = stage.cluster.client();
        let open = reader.open(stage.file, Access::Read);
        open.read(0..1).await.unwrap();
        let frozen = stage.cluster.pause_client(&reader);
        let (writer, file, _, full) = keep_a_write(&stage, No::RoomForBlocks).await;
        drop(file);
        stage.operator.unlink(stage.shot, &name("file")).await.unwrap();
        in_time(writer.sync_all()).await.unwrap();
        frozen.heal();
        assert_eq!(in_time(open.read(0..1)).await, Err(baton_protocol::Error::Stale.into()));
        full.heal();
    });
}

#[test]
fn kept_writes_that_fill_the_buffers_hold_up_no_other_file_and_no_other_directory() {
    tell_with(Settings { dirty_bytes: 1, ..Settings::default() }, async |stage| {
        let (writer, _file, _, full) = keep_a_write(&stage, No::RoomForBlocks).await;
        let take = writer.create(stage.shot, &name("take"), Kind::Directory).await.unwrap();
        let note = writer.create_open(take.id, &name("note")).await.unwrap();
        assert_eq!(in_time(note.write(0..40)).await, Err(Error::StoreFull));
        in_time(note.write(0..2)).await.and(note.sync().await).unwrap();
        let rename =
            |dir, from, to| writer.rename((dir, name(from)), (dir, name(to)), RenameMode::Replace);
        in_time(rename(stage.shot, "take", "last")).await.unwrap();
        assert!(is_refused(rename(Id::ROOT, "shot", "final")).await);
        full.heal();
    });
}

#[test]
fn the_rename_of_a_directory_does_not_wait_for_a_slow_upload_elsewhere() {
    tell(async |stage| {
        let (writer, file) = stage.writer();
        writer.create(stage.shot, &name("take"), Kind::Directory).await.unwrap();
        let ways = vec![(writer.machine(), Machine::Store)];
        let cut = stage.cluster.cut("fault: cut from store", Victim::Client(writer.number), ways);
        file.write(0..40).await.unwrap();
        let (from, to) = ((stage.shot, name("take")), (stage.shot, name("last")));
        in_time(writer.rename(from, to, RenameMode::Replace)).await.unwrap();
        cut.heal();
    });
}

#[test]
fn nor_does_it_wait_again_after_it_has_lost_a_race() {
    tell(async |stage| {
        let ((writer, file), rival) = (stage.writer(), stage.cluster.client());
        writer.create(stage.shot, &name("take"), Kind::Directory).await.unwrap();
        rival.create(stage.shot, &name("other"), Kind::Directory).await.unwrap();
        let ways = vec![(writer.machine(), Machine::Store)];
        let cut = stage.cluster.cut("fault: cut from store", Victim::Client(writer.number), ways);
        file.write(0..40).await.unwrap();
        let (from, to) = ((stage.shot, name("take")), (stage.shot, name("last")));
        let rename = async { writer.rename(from, to, RenameMode::Replace).await.unwrap() };
        let race = async {
            sleep(READ_LEASE / 64).await;
            rival.create(stage.shot, &name("last"), Kind::Directory).await.unwrap();
        };
        let (took, ()) = futures::join!(timed(rename), race);
        assert!(took < READ_LEASE / 8, "{took:?}");
        cut.heal();
    });
}

#[test]
fn a_client_with_many_kept_files_tries_one_block_at_a_time_and_then_stores_them_all() {
    tell(async |stage| {
        let (writer, mut files) = (stage.cluster.client(), Vec::new());
        for number in 0..20 {
            files.push(writer.create_open(stage.shot, &name(&format!("f{number}"))).await.unwrap());
        }
        let full = stage.cluster.fill_store(Room::OnlyForMetadata);
        for file in files {
            file.write(0..40).await.unwrap();
        }
        sleep(READ_LEASE).await;
        let uploads = Tally::of(
            |it| matches!(it, Traffic::Store { op: StoreOp::Put { key, .. }, .. } if key.starts_with("data/") && !key.contains("anchor")),
        );
        full.lasting(5 * READ_LEASE).await;
        assert!((9..=11).contains(&uploads.get()), "{}", uploads.get());
        sleep(READ_LEASE).await;
        assert!(writer.client.unstored().await.is_empty());
    });
}

#[test]
fn a_write_back_is_kept_whatever_rights_its_client_has_and_whatever_the_store_refuses() {
    let rooms = [Room::OnlyForMetadata, Room::OnlyToDelete, Room::None];
    for (room, is_shared) in rooms.into_iter().flat_map(|room| [(room, false), (room, true)]) {
        tell(async move |stage| {
            let (mapper, other) = (stage.cluster.client(), stage.cluster.client());
            let id = other.create(stage.shot, &name("index"), Kind::File).await.unwrap().id;
            let (mapped, theirs) =
                (mapper.client.open(id, Access::Write), other.client.open(id, Access::Write));
            if is_shared {
                theirs.write(0, "?".into()).await.and(mapped.write(0, "!".into()).await).unwrap();
            }
            mapper.client.prepare_to_map(id).await.unwrap();
            let full = stage.cluster.fill_store(room);
            sleep(ms(200)).await;
            let len = if room == Room::OnlyToDelete { 8 } else { 4096 };
            for fill in 1..=3 {
                let (page, all) = (vec![fill; len].into(), 0..len as u64);
                in_time(mapped.write_back_runs(0, &page, &[all])).await.unwrap();
                assert!(is_refused(mapped.sync()).await);
            }
            full.lasting(2 * WRITE_LEASE).await;
            sleep(2 * READ_LEASE).await;
            assert_eq!(theirs.read(0, 2 * len).await.unwrap(), vec![3; len]);
            // The history knows nothing of these bytes.
            other.truncate(id, 0).await.unwrap();
        });
    }
}

#[test]
fn a_write_back_that_is_kept_while_no_log_can_be_written_is_passed_by_no_reader_or_writer() {
    tell(async |stage| {
        let (mapper, other) = (stage.cluster.client(), stage.cluster.client());
        let id = other.create(stage.shot, &name("index"), Kind::File).await.unwrap().id;
        let (mapped, theirs) =
            (mapper.client.open(id, Access::Write), other.client.open(id, Access::Write));
        mapper.client.prepare_to_map(id).await.unwrap();
        assert!(theirs.read(0, 8).await.unwrap().is_empty());
        let full = stage.cluster.fill_store(Room::None);
        sleep(2 * READ_LEASE).await;
        assert!(is_refused(other.client.prepare_to_map(id)).await);
        in_time(mapped.write_back_runs(0, &"stores".into(), &[const { 0..6 }])).await.unwrap();
        for _ in 0..3 {
            assert!(is_refused(theirs.read(0, 8)).await);
            in_time(mapper.client.prepare_to_map(id)).await.unwrap();
            sleep(READ_LEASE).await;
        }
        full.heal();
        while theirs.write(0, "T".into()).await.is_err() {
            sleep(ms(10)).await;
        }
        mapped.sync().await.unwrap();
        assert_eq!(theirs.read(0, 8).await.unwrap(), "Ttores");
        // The history knows nothing of these bytes.
        other.truncate(id, 0).await.unwrap();
    });
}

#[test]
fn only_one_client_keeps_write_backs_and_they_are_cut_off_but_not_passed() {
    for no in EVERY_NO {
        tell(async move |stage| {
            let [mapper, second, other] = [(); 3].map(|()| stage.cluster.client());
            let id = other.create(stage.shot, &name("index"), Kind::File).await.unwrap().id;
            let [first, late, theirs] =
                [&mapper, &second, &other].map(|it| it.client.open(id, Access::Write));
            first.write(0, "1".into()).await.and(late.write(0, "2".into()).await).unwrap();
            let fault = no.begin(&stage);
            sleep(ms(200)).await;
            let len = if let No::RoomAtAll = no { 8 } else { 4096 };
            for (at, fill) in [(0, b'A'), (len, b'B')] {
                in_time(mapper.client.prepare_to_map(id)).await.unwrap();
                let (page, all) = (vec![fill; len as usize].into(), at..at + len);
                in_time(first.write_back_runs(at, &page, &[all])).await.unwrap();
                assert!(is_refused(second.client.prepare_to_map(id)).await);
            }
            assert!(is_refused(late.read(len, 1)).await);
            let change = AttrChange { size: Some(len + 2), ..Default::default() };
            in_time(theirs.setattr(change)).await.unwrap();

            fault.heal();
            while theirs.write(len, "T".into()).await.is_err() {
                sleep(ms(10)).await;
            }
            first.sync().await.and(late.sync().await).unwrap();
            assert_eq!(theirs.read(len - 1, 8).await.unwrap(), "ATB");
            // The history knows nothing of these bytes.
            other.truncate(id, 0).await.unwrap();
        });
    }
}

#[test]
fn a_kept_write_back_is_not_passed_by_another_writer_of_the_file() {
    for (no, is_truncated) in EVERY_NO.into_iter().flat_map(|no| [(no, false), (no, true)]) {
        tell(async move |stage| {
            let (mapper, other) = (stage.cluster.client(), stage.cluster.client());
            let id = other.create(stage.shot, &name("index"), Kind::File).await.unwrap().id;
            let (mapped, theirs) =
                (mapper.client.open(id, Access::Write), other.client.open(id, Access::Write));
            theirs.write(0, "?".into()).await.and(mapped.write(0, "!".into()).await).unwrap();
            let fault = no.begin(&stage);
            sleep(ms(200)).await;
            let len = if let No::RoomAtAll = no { 8 } else { 4096 };
            let (page, all) = (vec![b'M'; len].into(), 0..len as u64);
            in_time(mapped.write_back_runs(0, &page, &[all])).await.unwrap();

            assert!(is_refused(theirs.read(0, 1)).await);
            assert!(is_refused(theirs.write(0, "T".into())).await);
            if is_truncated {
                let change = AttrChange { size: Some(2), ..Default::default() };
                in_time(theirs.setattr(change)).await.unwrap();
            }
            fault.heal();
            sleep(READ_LEASE).await;
            theirs.write(0, "T".into()).await.and(mapped.sync().await).unwrap();
            let stores = vec![b'M'; if is_truncated { 1 } else { len - 1 }];
            assert_eq!(theirs.read(0, len).await.unwrap(), [b"T", &stores[..]].concat());
            // The history knows nothing of these bytes.
            other.truncate(id, 0).await.unwrap();
        });
    }
}

#[test]
fn every_call_fails_in_time_once_the_store_has_no_room_for_the_log() {
    tell_through_the_store(async |stage| {
        let (writer, file) = stage.writer();
        let (other, theirs) = stage.writer();
        let stamp = file.write(0..1).await.unwrap();
        let full = stage.cluster.fill_store(Room::None);
        drop(
            unless_undecided(&other, other.create(stage.anchors[1], &name("early"), Kind::File))
                .await,
        );
        drop(in_time(other.sync_all()).await);
        for _ in 0..2 {
            assert_eq!(in_time(file.sync()).await, Err(Error::StoreFull));
            assert!(in_time(theirs.read(0..1)).await.is_err());
            assert!(in_time(theirs.lock(LOCK, false)).await.is_err());
            assert!(in_time(writer.unlink(stage.shot, &name("file"))).await.is_err());
            sleep(WRITE_LEASE).await;
        }
        full.heal();
        sleep(READ_LEASE).await;
        assert_eq!((file.sync().await, theirs.read(0..1).await), (Ok(()), Ok(vec![stamp])));
    });
}

#[test]
fn a_shutdown_names_what_it_cannot_store_and_fails() {
    for room in [Room::OnlyForMetadata, Room::None] {
        tell(async move |stage| {
            let (writer, file) = stage.writer();
            file.write(0..1).await.unwrap();
            let full = stage.cluster.fill_store(room);
            file.write(0..40).await.unwrap();
            assert!(is_refused(file.sync()).await);
            let unstored = in_time(writer.client.unstored()).await;
            let listed = unstored.iter().map(|it| (it.place(), it.is_kept));
            assert_eq!(Vec::from_iter(listed), [("/shot/file".into(), true)]);
            assert!(is_refused(writer.client.shutdown()).await);
            stage.blame(&writer);
            full.heal();
        });
    }
}

#[test]
fn a_writer_that_wakes_fails_no_call_for_a_refusal_that_ended_while_it_was_frozen() {
    for (room, cells) in [(Room::OnlyForMetadata, 40), (Room::OnlyToDelete, 8), (Room::None, 8)] {
        // It is frozen before the refusal has reached it, or after.
        for frozen_after in (0..20).map(|it| ms(it) / 10).chain([ms(500), ms(1500), secs(3)]) {
            tell(async move |stage| {
                let (writer, file) = stage.writer();
                file.write(0..1).await.and(file.sync().await).unwrap();
                let stamp = file.write(0..cells).await.unwrap();
                let full = stage.cluster.fill_store(room);
                let outage = async {
                    sleep(frozen_after).await;
                    let frozen = stage.cluster.pause_client(&writer);
                    full.lasting(READ_LEASE).await;
                    frozen.lasting(2 * READ_LEASE).await;
                    sleep(ms(1)).await;
                    futures::join!(read_elsewhere(&stage), file.sync())
                };
                let (_, (read, synced)) = futures::join!(file.sync(), outage);
                assert_eq!((read, synced), (Ok(vec![stamp; cells as usize]), Ok(())));
            });
        }
    }
}

#[test]
fn a_reader_neither_misses_nor_waits_for_kept_stores_beside_a_dead_writer() {
    for read_after in (0..16).map(|it| ms(400) * it) {
        tell(async move |stage| {
            let [mapper, reader, dead] = [(); 3].map(|()| stage.cluster.client());
            let id = dead.create(stage.shot, &name("index"), Kind::File).await.unwrap().id;
            let buffered = dead.client.open(id, Access::Write);
            buffered.write(0, "lost".into()).await.unwrap();
            stage.cluster.kill_client(&dead);
            let mapped = mapper.client.open(id, Access::Write);
            mapper.client.prepare_to_map(id).await.unwrap();
            let full = stage.cluster.fill_store(Room::None);
            sleep(2 * READ_LEASE).await;
            let stores = "stores".into();
            in_time(mapped.write_back_runs(0, &stores, &[const { 0..6 }])).await.unwrap();
            let theirs = reader.client.open(id, Access::Read);
            assert!(is_refused(theirs.read(0, 8)).await);
            full.heal();
            sleep(read_after).await;
            // One read on a mount is several: its opening, its size and its bytes.
            let reads = async {
                for _ in 0..4 {
                    match theirs.read(0, 8).await {
                        Ok(found) => assert_eq!(found, stores),
                        Err(why) => assert!(why.is_refusal_by_the_store(), "{why}"),
                    }
                }
            };
            within(READ_LEASE, reads).await.expect("the reads are still waiting");
            sleep(WRITE_LEASE).await;
            mapped.sync().await.unwrap();
            assert_eq!(theirs.read(0, 8).await.unwrap(), stores);
            // The history knows nothing of these bytes.
            reader.truncate(id, 0).await.unwrap();
        });
    }
}
