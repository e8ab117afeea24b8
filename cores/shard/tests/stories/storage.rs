use std::time::Duration;

use baton_protocol::*;
use baton_shard::{Event, Limits, Stop};

use crate::stage::*;

const WRITER: Client = Client(2);

fn tiny() -> Limits {
    let dirty_age = Duration::from_millis(100);
    Limits { cache_bytes: 2000, page_bytes: 500, dirty_age, log_records: 10, ..Limits::default() }
}

#[test]
fn a_create_whose_store_reply_is_lost_is_acknowledged_once() {
    let mut stage = Stage::new();
    stage.lose_next_append_reply = true;
    stage.make(A, Id::ROOT, "frame", Kind::File);
    assert!(stage.stops.is_empty());

    let successor = stage.start(ShardId(0));
    assert_eq!(stage.names(successor, Id::ROOT), ["frame"]);
}

#[test]
fn a_successor_reads_at_once_and_changes_nothing_for_one_lease() {
    let mut stage = Stage::new();
    stage.paused = vec![A];
    let successor = stage.start(ShardId(0));

    let read = stage.ask(WRITER, successor, Op::Locate { id: Id::ROOT });
    assert!(stage.reply(WRITER, successor, &read).is_some());
    let change = stage.ask(WRITER, successor, chmod(Id::ROOT, 0o700));
    assert!(stage.await_reply(WRITER, successor, &change).1 >= LEASES.read);
}

#[test]
fn an_owner_that_resigns_serves_until_its_leases_end_and_then_only_its_successor_need_not_wait() {
    let (mut stage, reader) = (Stage::new(), Client(3));
    let lease = stage.call(reader, A, Op::GetAttr { id: Id::ROOT, whole: false }).lease;
    stage.tell(A, baton_shard::Input::Resign);
    stage.pass(lease / 2);
    assert!(stage.call(reader, A, Op::Locate { id: Id::ROOT }).lease <= lease / 2);
    assert!(stage.stops.is_empty());
    stage.pass(lease / 2 + LEASES.read / 16);
    assert_eq!(stage.stops, [(A, Stop::Resigned)]);

    let successor = stage.start(ShardId(0));
    let change = stage.ask(WRITER, successor, chmod(Id::ROOT, 0o700));
    assert!(stage.await_reply(WRITER, successor, &change).1 < LEASES.read / 16);

    stage.paused = vec![successor];
    let third = stage.start(ShardId(0));
    let change = stage.ask(WRITER, third, chmod(Id::ROOT, 0o750));
    assert!(stage.await_reply(WRITER, third, &change).1 >= LEASES.read);
}

#[test]
fn an_owner_that_wakes_after_its_log_was_trimmed_acknowledges_nothing() {
    let mut stage = Stage::with(tiny());
    stage.paused = vec![A];
    let successor = stage.start(ShardId(0));
    stage.pass(Duration::from_secs(30));
    assert!(stage.keys("log/0/") < 50, "the log is trimmed");

    let stale = stage.ask(WRITER, A, create(Id::ROOT, "ghost", Kind::File, false));
    stage.paused.clear();
    stage.pass(LEASES.read);
    assert_eq!(stage.stops, [(A, Stop::Deposed)]);
    assert_eq!(stage.reply(WRITER, A, &stale), None);
    assert!(stage.names(successor, Id::ROOT).is_empty());
}

#[test]
fn a_damaged_log_record_stops_a_takeover_and_is_named() {
    let mut stage = Stage::new();
    stage.make(A, Id::ROOT, "frame", Kind::File);
    let (key, (body, _)) =
        stage.store.iter_mut().rfind(|(key, _)| key.starts_with("log/0/")).unwrap();
    *body = body.slice(1..);
    let key = key.clone();

    let successor = stage.start(ShardId(0));
    let why = "its checksum does not match".into();
    assert!(stage.stops.contains(&(successor, Stop::Damaged { key, why })));
}

#[test]
fn a_directory_splits_survives_a_takeover_and_gives_all_its_space_back() {
    let mut stage = Stage::with(tiny());
    let dir = stage.make(A, Id::ROOT, "frames", Kind::Directory);
    let names: Vec<_> = (0..300).map(|frame| format!("{frame:04}.exr")).collect();
    let files: Vec<_> = names.iter().map(|name| stage.make(A, dir.id, name, Kind::File)).collect();
    stage.pass(Duration::from_secs(5));
    assert!(stage.keys("leaf/") > 20);

    let successor = stage.start(ShardId(0));
    assert_eq!(stage.names(successor, dir.id), names);
    for (called, entry) in names.iter().zip(files) {
        let unlink = Op::Unlink { dir: dir.id, name: name(called), entry, grounds: None };
        stage.call_once(successor, unlink).outcome.unwrap();
    }
    let rmdir = Op::Unlink { dir: Id::ROOT, name: name("frames"), entry: dir, grounds: None };
    stage.call_once(successor, rmdir).outcome.unwrap();
    stage.pass(LEASES.write * 2);
    assert_eq!((stage.keys("leaf/"), stage.keys("dir/")), (0, 1));
}

#[test]
fn many_small_appends_become_one_block_which_goes_with_the_file() {
    let mut stage = Stage::new();
    let reply = stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true));
    let (token, entry) = (Token(reply.seq.0), created(reply));
    for line in 0..100u8 {
        let extents = vec![Extent::inline(0, vec![line; 1000].into())];
        let append = Op::Flush(Flush { append: true, ..flush(entry.id, token, extents) });
        stage.ask_handling(WRITER, A, append, vec![message::Cap::Inode(entry.id)]);
    }
    stage.call(WRITER, A, Op::Release { id: entry.id, token, release: Release::Hold });
    stage.pass(Duration::from_secs(6));
    assert!(stage.events.contains(&Event::Compacted { file: entry.id, extents: 100 }));

    let (key, (object, _)) = stage.store.iter().find(|(key, _)| key.starts_with("data/i")).unwrap();
    let bytes: Vec<u8> = (0..100_000).map(|at| (at / 1000) as u8).collect();
    assert!(*object == block::encode(&[bytes]).0, "{key} holds other bytes");

    stage.call_once(A, Op::Unlink { dir: Id::ROOT, name: name("log"), entry, grounds: None });
    stage.pass(LEASES.write);
    assert_eq!(stage.keys("data/i"), 1, "somebody may still have it open");
    stage.pass(LEASES.read * 2);
    assert_eq!(stage.keys("data/i"), 0);
}

#[test]
fn a_page_of_names_fits_in_a_message_whatever_attributes_their_files_have() {
    let mut stage = Stage::new();
    let dir = stage.make(A, Id::ROOT, "tagged", Kind::Directory).id;
    let xattrs = (0..16).map(|tag| (vec![tag; 255].into(), Default::default())).collect();
    let new = NewInode { xattrs, ..NewInode::default() };
    for file in 0..1024 {
        let (name, new) = (name(&file.to_string()), new.clone());
        stage.call_once(A, Op::Create { dir, name, new, write: false });
    }
    stage.pass(LEASES.read);
    let page = stage.call_once(A, Op::ReadDir { dir, after: NameHash(3) });
    assert!(codec::encode(&page).len() < message::MESSAGE_MAX);
}

/// Returns a new file, and the token of the writer's hold on it.
fn open_new(stage: &mut Stage, called: &str) -> (Id, Token) {
    let reply = stage.call(WRITER, A, create(Id::ROOT, called, Kind::File, true));
    let token = Token(reply.seq.0);
    (created(reply).id, token)
}

#[test]
fn a_change_does_not_wait_for_all_that_was_dirty_when_the_store_filled() {
    let mut stage =
        Stage::with(Limits { dirty_age: Duration::from_secs(3600), ..Limits::default() });
    for number in 0..100 {
        let dir = stage.make(A, Id::ROOT, &number.to_string(), Kind::Directory).id;
        let reply = stage.call(WRITER, A, create(dir, "note", Kind::File, true));
        let (token, extents) =
            (Token(reply.seq.0), vec![Extent::inline(0, vec![7; 15_000].into())]);
        stage.call(WRITER, A, Op::Flush(flush(created(reply).id, token, extents))).outcome.unwrap();
    }
    stage.set_room(A, 0);
    stage.is_store_slow = true;
    let change = AttrChange { mode: Some(0o700), ..AttrChange::default() };
    stage.call_once(A, Op::SetAttr { id: Id::ROOT, change }).outcome.unwrap();
    assert!(stage.status(A).dirty_bytes > 1_000_000);
}

#[test]
fn a_change_is_refused_only_by_a_measurement_of_the_room_that_is_newer_than_it() {
    let mut stage = Stage::new();
    stage.make(A, Id::ROOT, "first", Kind::File);
    // The last measurement never comes.
    for (name, next) in [("made", Some(1 << 30)), ("refused", Some(0)), ("late", None)] {
        stage.measure_room(A, 0);
        stage.pass(LEASES.read / 16);
        let request = stage.ask(WRITER, A, create(Id::ROOT, name, Kind::File, false));
        stage.pass(LEASES.read / 16);
        assert!(stage.reply(WRITER, A, &request).is_none());
        match next {
            Some(room) => stage.measure_room(A, room),
            None => stage.pass(LEASES.read),
        }
        stage.pass(LEASES.read / 16);
        let refusal = stage.reply(WRITER, A, &request).unwrap().outcome.err();
        assert_eq!(refusal, (name != "made").then_some(Error::NoSpace));
    }
}

/// Ceph's figures do not say when they were taken.
#[test]
fn a_change_is_not_refused_by_an_old_figure_of_unknown_age() {
    let mut stage = Stage::new();
    stage.set_room(A, 0);
    stage.pass(LEASES.read / 16);
    // Room is made here, and the next figure shows it.
    let request = stage.ask(WRITER, A, create(Id::ROOT, "frame", Kind::File, false));
    stage.pass(LEASES.read / 16);
    stage.set_room(A, 1 << 30);
    stage.pass(LEASES.read);
    let refusal = stage.reply(WRITER, A, &request).unwrap().outcome.err();
    baton_known_bugs::expect_failure("W60", "NoSpace", || assert_eq!(refusal, None));
}

#[test]
fn removals_from_a_full_store_do_not_outrun_the_trimming_of_the_log() {
    let mut stage = Stage::new();
    let make = |frame: u32| (frame, stage.make(A, Id::ROOT, &frame.to_string(), Kind::File));
    let frames: Vec<_> = (0..300).map(make).collect();
    stage.set_room(A, 0);
    stage.pass(LEASES.write);

    stage.unwritable = Some("snap/");
    for (frame, entry) in frames {
        let unlink =
            Op::Unlink { dir: Id::ROOT, name: name(&frame.to_string()), entry, grounds: None };
        stage.ask(Client(100 + u64::from(frame) % 10), A, unlink);
        stage.pass(Duration::from_millis(10));
    }
    assert!(stage.keys("log/0/") < 120, "{} records", stage.keys("log/0/"));
    stage.pass(LEASES.read);
    assert_eq!(stage.names(A, Id::ROOT).len(), 0);
}

#[test]
fn a_shard_on_a_full_store_copies_only_a_page_at_a_time() {
    let mut stage = Stage::with(Limits { dirty_age: Duration::from_secs(1), ..Limits::default() });
    let mut files = Vec::new();
    for number in 0..100 {
        let (id, token) = open_new(&mut stage, &number.to_string());
        let extents = vec![Extent::inline(0, vec![7; 15_000].into())];
        let then = Some(Release::Hold);
        stage
            .call(WRITER, A, Op::Flush(Flush { then, ..flush(id, token, extents) }))
            .outcome
            .unwrap();
        files.push(id);
    }
    stage.pass(Duration::from_secs(5));
    let before = stage.keys("leaf/");
    assert!(before > 10);

    stage.set_room(A, 0);
    for id in files.into_iter().step_by(3) {
        let change = AttrChange { size: Some(0), ..AttrChange::default() };
        stage.call_once(A, Op::SetAttr { id, change }).outcome.unwrap();
    }
    stage.is_store_slow = true;
    for _ in 0..500 {
        stage.pass(Duration::from_millis(10));
        assert!(stage.keys("leaf/") <= before + 2, "{} of {before}", stage.keys("leaf/"));
    }
    assert_eq!(stage.status(A).dirty_bytes, 0);
}

#[test]
fn a_block_that_its_hold_has_passed_over_is_garbage_and_can_never_be_committed() {
    let mut stage = Stage::new();
    let (id, token) = open_new(&mut stage, "frame");
    let block = |number| BlockId { session: SessionId(WRITER.0), token, number };
    let commit = |stage: &mut Stage, at, number| {
        let hash = BlockHash::default();
        let source = Source::Block { block: block(number), at: 0, block_len: 9, hash };
        let extents = vec![Extent { offset: 0, len: 9, source }];
        stage.call(WRITER, at, Op::Flush(flush(id, token, extents))).outcome.map(drop)
    };
    assert_eq!([1, 3].map(|number| commit(&mut stage, A, number)), [Ok(()), Ok(())]);

    stage.paused = vec![A];
    let successor = stage.start(ShardId(0));
    assert_eq!(commit(&mut stage, successor, 2), Err(Error::Invalid));
    let blocks = (1..=4).map(block).collect();
    let found =
        stage.call_once(successor, Op::FindGarbage { id, blocks, offset: 0, ignore_holds: false });
    assert_eq!(
        found.outcome,
        Ok(Outcome::Garbage { blocks: vec![block(1), block(2)], resume_at: None })
    );
}

/// H4672.
#[test]
fn a_flush_of_scattered_writes_loads_its_leaves_together() {
    let dirty_age = Duration::from_millis(100);
    let mut stage = Stage::with(Limits { page_bytes: 500, dirty_age, ..Limits::default() });
    let (writer, shot) = (Client(2), stage.make(A, Id::ROOT, "shot", Kind::Directory).id);
    let creation = stage.ask(writer, A, create(shot, "table", Kind::File, true));
    let (id, token) =
        (created(stage.await_reply(writer, A, &creation).0).id, Token(creation.seq.0));
    let scattered = |step| {
        let extents =
            (0..300).step_by(step).map(|it| Extent::inline(it * 1000, vec![7; 50].into()));
        Op::Flush(flush(id, token, extents.collect()))
    };
    stage.call(writer, A, scattered(1)).outcome.unwrap();
    stage.pass(Duration::from_secs(1));
    stage.hand_over(shot, A, B);
    stage.inode(B, id).unwrap();

    let loaded = |stage: &Stage| stage.status(B).counters.pages_loaded;
    let before = loaded(&stage);
    stage.is_store_slow = true;
    let request = stage.ask(writer, B, scattered(30));
    assert!(loaded(&stage) >= before + 8, "{} leaves are being loaded", loaded(&stage) - before);
    stage.is_store_slow = false;
    stage.await_reply(writer, B, &request).0.outcome.unwrap();
}
