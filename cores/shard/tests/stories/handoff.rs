use std::time::Duration;

use baton_protocol::message::{Cap, ToClient, ToShard};
use baton_protocol::*;
use baton_shard::{Event, Input, Limits};

use crate::leases::revocation;
use crate::stage::*;

const READER: Client = Client(1);
const WRITER: Client = Client(2);

#[test]
fn an_append_sent_again_after_a_move_lands_once() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let reply = stage.call(WRITER, A, create(shot, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    let line = Flush { append: true, ..flush(id, token, vec![Extent::inline(0, "line\n".into())]) };

    let request = stage.ask_handling(WRITER, A, Op::Flush(line.clone()), vec![Cap::Inode(id)]);
    let first = stage.reply(WRITER, A, &request).unwrap();
    stage.hand_over(shot, A, B);
    stage.send(WRITER, B, ToShard::Request(request.clone()));
    assert_eq!(stage.reply(WRITER, B, &request).unwrap().outcome, first.outcome);

    let next = stage.call(WRITER, B, Op::Flush(line)).outcome;
    assert!(matches!(next, Ok(Outcome::Flushed { offset: 5, size: 10, .. })), "{next:?}");
}

#[test]
fn a_reply_that_a_move_has_overtaken_grants_nothing_of_its_region() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let reply = stage.call(WRITER, A, create(shot, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    stage.unwritable = Some("end/0");
    let write = flush(id, token, vec![Extent::inline(0, "line\n".into())]);
    let request = stage.ask_handling(WRITER, A, Op::Flush(write), vec![Cap::Inode(id)]);
    stage.hand_over(shot, A, B);
    stage.pass(Duration::from_millis(500));
    assert!(
        stage.take(WRITER, A, |it| matches!(it, ToClient::Moved { .. }).then_some(())).is_some()
    );
    stage.unwritable = None;
    let (_, is_granted) = inode_in(&stage.await_reply(WRITER, A, &request).0);
    assert!(!is_granted, "the importer's revocation may have come and gone");
}

#[test]
fn a_shard_owns_up_to_a_hold_that_has_slipped_past_an_eviction() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let reply = stage.call(WRITER, A, create(shot, "log", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    let evict = |stage: &mut Stage, at| {
        stage.events.clear();
        stage.tell(
            at,
            Input::Evict {
                session: SessionId(WRITER.0),
                step: Eviction::Order(Default::default()),
                number: 7,
            },
        );
        let answer = |event: &Event| match *event {
            Event::Evicted { number: 7, settled_for, .. } => settled_for,
            _ => None,
        };
        stage.events.iter().find_map(answer).unwrap()
    };
    let moment = Duration::from_millis(20);
    stage.pass(LEASES.read);

    assert!(evict(&mut stage, B) >= LEASES.read);
    stage.losing = Some("bundle");
    stage.hand_over(shot, A, B);
    stage.pass(moment);
    assert_eq!(evict(&mut stage, A), Duration::ZERO, "it is on its way");
    stage.losing = None;
    stage.pass(LEASES.read / 8);
    assert!(evict(&mut stage, A) < LEASES.read / 8, "it has arrived since B was told");

    assert!(evict(&mut stage, B) >= LEASES.read);
    let late = flush(id, token, vec![Extent::inline(0, "late".into())]);
    assert_eq!(stage.call(WRITER, B, Op::Flush(late)).outcome, Err(Error::Expired));
}

#[test]
fn an_evicted_lock_passes_on_when_its_lease_ends_and_no_sooner() {
    let (session, rival) = (SessionId(WRITER.0), READER);
    let (kind, mode) = (LockKind::Flock, LockMode::Exclusive);
    let lock = Lock { kind, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let reply = stage.call(WRITER, A, create(shot, "job", Kind::File, true));
    let (token, id) = (Token(reply.seq.0), created(reply).id);
    stage.call(WRITER, A, Op::Lock { id, token, lock }).outcome.unwrap();
    let step = Eviction::Order(Default::default());
    stage.tell(A, Input::Evict { session, step, number: 0 });
    stage.hand_over(shot, A, B);
    let is_free = |stage: &mut Stage| {
        stage.pass(LEASES.read);
        stage.call(rival, B, Op::QueueForLock { id, lock, waited: Duration::ZERO }).outcome.is_ok()
    };
    assert!(!is_free(&mut stage));

    // The command of release 0.2.1 asks for this.
    let step = Eviction::FreeLocks(token);
    stage.tell(B, Input::Evict { session, step, number: 0 });
    assert!(!is_free(&mut stage));
    stage.pass(LEASES.write - 2 * LEASES.read);
    assert!(is_free(&mut stage));
}

#[test]
fn a_move_waits_for_no_reader_and_neither_shortens_nor_restarts_a_revocation() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let id = stage.make(A, shot, "scene", Kind::File).id;
    let lease = stage.call(READER, A, Op::GetAttr { id, whole: false }).lease;
    let change = stage.ask(WRITER, A, chmod(id, 0o600));

    let half = Duration::from_secs(1);
    stage.pass(half);
    stage.hand_over(shot, A, B);
    stage.send(READER, B, ToShard::Renew { nonce: 0 });
    stage.take(READER, B, |it| matches!(it, ToClient::Adopted { .. }).then_some(())).unwrap();
    stage.take(READER, B, revocation).unwrap();

    stage.send(WRITER, B, ToShard::Request(change.clone()));
    let (_, waited) = stage.await_reply(WRITER, B, &change);
    assert!((lease..lease + Duration::from_millis(100)).contains(&(half + waited)), "{waited:?}");
}

#[test]
fn a_change_that_has_moved_away_keeps_nobody_from_caching_when_its_file_returns() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let id = stage.make(A, shot, "scene", Kind::File).id;
    stage.call(READER, A, Op::GetAttr { id, whole: false });
    let change = stage.ask(WRITER, A, chmod(id, 0o600));
    stage.hand_over(shot, A, B);
    stage.send(READER, B, ToShard::Renew { nonce: 0 });
    let (number, _) = stage.take(READER, B, revocation).unwrap();
    stage.send(READER, B, ToShard::Revoked { number });
    stage.send(WRITER, B, ToShard::Request(change));

    stage.hand_over(shot, B, A);
    let (inode, may_cache) = inode_in(&stage.call(READER, A, Op::GetAttr { id, whole: false }));
    assert_eq!((inode.mode, may_cache), (0o600, true));
}

#[test]
fn an_importer_waits_neither_for_a_visitor_nor_for_a_reader_that_left_without_hearing_of_it() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let id = stage.make(A, shot, "texture", Kind::File).id;
    let operator = Client(3);
    stage.send(operator, A, ToShard::Visiting);
    assert_eq!(stage.call(operator, A, Op::GetAttr { id, whole: false }).lease, Duration::ZERO);
    stage.call(READER, A, Op::GetAttr { id, whole: false });
    stage.hand_over(shot, A, B);
    stage.send(READER, A, ToShard::Goodbye);

    let change = stage.ask(WRITER, B, chmod(id, 0o600));
    assert!(stage.reply(WRITER, B, &change).is_some());
}

#[test]
fn a_move_rolls_forward_when_the_exporter_dies_before_the_importer_hears() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    stage.make(A, shot, "frame", Kind::File);

    stage.paused = vec![B];
    stage.hand_over(shot, A, B);
    stage.paused = vec![A];
    stage.pass(Duration::from_millis(10));
    stage.paused = vec![B];
    stage.pass(Duration::from_millis(10));
    assert!(stage.events.contains(&Event::Exported { dir: shot, to: ShardId(1) }));

    stage.paused = vec![A, B];
    stage.start(ShardId(0));
    let importer = stage.start(ShardId(1));
    stage.pass(LEASES.read * 2);
    assert_eq!(stage.names(importer, shot), ["frame"]);
}

#[test]
fn when_a_successor_finishes_a_move_its_readers_wait_for_a_live_writer_and_not_for_a_dead_one() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let dead = Client(3);
    let [live_log, dead_log] = [(WRITER, "live"), (dead, "dead")].map(|(writer, log)| {
        created(stage.call(writer, A, create(shot, log, Kind::File, true))).id
    });
    stage.losing = Some("bundle");
    stage.hand_over(shot, A, B);
    stage.paused = vec![A];
    stage.losing = None;
    stage.start(ShardId(0));
    stage.pass(LEASES.read * 3 / 4);
    stage.send(WRITER, B, ToShard::Renew { nonce: 0 });
    stage.pass(LEASES.read / 2);

    let [of_live, of_dead] =
        [live_log, dead_log].map(|id| stage.ask(READER, B, Op::GetAttr { id, whole: false }));
    assert!(stage.reply(READER, B, &of_dead).is_some_and(|reply| reply.outcome.is_ok()));
    assert_eq!(stage.reply(READER, B, &of_live), None);
}

#[test]
fn a_writer_is_not_taken_for_silent_while_nobody_can_tell_it_of_the_move() {
    for importer_dies_too in [false, true] {
        let mut stage = Stage::new();
        let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
        let id = created(stage.call(WRITER, A, create(shot, "log", Kind::File, true))).id;
        stage.hand_over(shot, A, B);
        stage.paused = vec![A];
        let importer = if importer_dies_too { stage.start(ShardId(1)) } else { B };

        let read = stage.ask(READER, importer, Op::GetAttr { id, whole: false });
        stage.pass(LEASES.read * 3 / 2);
        stage.start(ShardId(0));
        let (_, waited) = stage.await_reply(READER, importer, &read);
        assert!(waited >= LEASES.read && waited < LEASES.read * 5 / 4, "{waited:?}");
    }
}

#[test]
fn an_exporter_whose_word_is_merely_late_gives_a_dead_writer_no_second_lease() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    stage.pass(LEASES.read * 2);
    let id = created(stage.call(WRITER, A, create(shot, "log", Kind::File, true))).id;
    stage.hand_over(shot, A, B);
    stage.losing = Some("owns");

    let read = stage.ask(READER, B, Op::GetAttr { id, whole: false });
    stage.pass(LEASES.read * 3 / 4);
    stage.losing = None;
    let (_, waited) = stage.await_reply(READER, B, &read);
    assert!(waited < LEASES.read / 2, "{waited:?}");
}

#[test]
fn a_read_after_a_move_waits_for_a_buffering_writer_whose_link_has_just_broken() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let id = created(stage.call(WRITER, A, create(shot, "log", Kind::File, true))).id;
    stage.pass(LEASES.read * 2);
    stage.send(WRITER, A, ToShard::Renew { nonce: 0 });
    stage.break_link(WRITER, A);
    stage.hand_over(shot, A, B);

    let read = stage.ask(READER, B, Op::GetAttr { id, whole: false });
    let (_, waited) = stage.await_reply(READER, B, &read);
    assert!(waited >= LEASES.read, "the writer may buffer for {:?} more", LEASES.read - waited);
}

/// A shot with far more dirty keys than a bundle should carry, and its frames.
fn dirty_shot() -> (Stage, Id, Vec<Id>) {
    let mut stage = Stage::with(Limits { dirty_bytes: 64 << 10, ..Limits::default() });
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let frame = |number: u32| {
        let take = stage.make(A, shot, &number.to_string(), Kind::Directory).id;
        stage.make(A, take, "frame", Kind::File).id
    };
    let frames = (0..40).map(frame).collect();
    (stage, shot, frames)
}

#[test]
fn what_is_dirty_goes_ahead_of_the_bundle() {
    let bundle = |losing| {
        let (mut stage, shot, frames) = dirty_shot();
        stage.losing = losing;
        stage.hand_over(shot, A, B);
        stage.pass(LEASES.read);
        frames.iter().for_each(|frame| _ = stage.inode(B, *frame).unwrap());
        stage.events.iter().find_map(|event| match event {
            Event::Moved { bytes, .. } => Some(*bytes),
            _ => None,
        })
    };
    let (short, whole) = (bundle(None).unwrap(), bundle(Some("precopy")).unwrap());
    assert!(short < whole / 2, "bundles of {short} and {whole} bytes");
}

#[test]
fn a_change_made_after_its_key_was_sent_ahead_is_not_undone() {
    let (mut stage, shot, frames) = dirty_shot();
    stage.pass(Limits::default().dirty_age - Duration::from_millis(300));
    // The importer gets two chunks, and the exporter is kept waiting after that.
    stage.paused = vec![B];
    stage.hand_over(shot, A, B);
    for running in [B, A, B, A, B] {
        stage.paused = vec![A + B - running];
        stage.pass(Duration::from_millis(10));
    }
    stage.losing = Some("precopy");
    stage.paused.clear();
    stage.call_once(A, chmod(frames[0], 0o600));

    stage.pass(LEASES.read);
    assert_eq!(stage.inode(B, frames[0]).unwrap().mode, 0o600);
}

#[test]
fn a_move_rolls_forward_when_the_importer_loses_its_precopy() {
    let (mut stage, shot, frames) = dirty_shot();
    stage.losing = Some("bundle");
    stage.hand_over(shot, A, B);
    stage.pass(Duration::from_millis(50));
    assert!(stage.overheard.contains_key("precopy-ack") && stage.overheard.contains_key("bundle"));

    stage.paused = vec![B];
    let importer = stage.start(ShardId(1));
    stage.losing = None;
    stage.pass(LEASES.read);
    frames.iter().for_each(|frame| _ = stage.inode(importer, *frame).unwrap());
}

#[test]
fn a_read_after_a_resignation_waits_for_a_buffering_writer_that_was_heard_just_before() {
    let mut stage = Stage::new();
    let id = created(stage.call(WRITER, A, create(Id::ROOT, "log", Kind::File, true))).id;
    stage.pass(LEASES.read);
    stage.send(WRITER, A, ToShard::Renew { nonce: 0 });
    stage.tell(A, Input::Resign);
    stage.pass(LEASES.read / 4 * 3);
    stage.send(WRITER, A, ToShard::Renew { nonce: 1 });
    stage.pass(LEASES.read / 4);
    assert_eq!(stage.stops, [(A, baton_shard::Stop::Resigned)]);

    let successor = stage.start(ShardId(0));
    let read = stage.ask(READER, successor, Op::GetAttr { id, whole: false });
    stage.pass(LEASES.read / 2);
    assert_eq!(stage.reply(READER, successor, &read), None, "the writer had no time to link");
}

#[test]
fn a_sync_after_a_move_waits_for_a_watcher_that_has_no_hold_yet() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let id = stage.make(A, shot, "log", Kind::File).id;
    stage.call(READER, A, Op::GetAttr { id, whole: false });
    stage.send(READER, A, ToShard::Watching { id });
    stage.hand_over(shot, A, B);
    let sync = stage.ask(WRITER, B, Op::CatchUp { id });
    assert_eq!(stage.reply(WRITER, B, &sync), None);
    stage.await_reply(WRITER, B, &sync);
}
