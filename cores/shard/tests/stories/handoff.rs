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

fn rename(from: (Id, &str), entry: Entry, to: (Id, &str), ancestry: Vec<(Id, Id)>) -> Op {
    Op::Rename(Box::new(Rename {
        from_dir: from.0,
        from_name: name(from.1),
        entry,
        to_dir: to.0,
        to_name: name(to.1),
        replaced: None,
        exchange: false,
        ancestry,
    }))
}

#[test]
fn a_rename_that_lost_a_race_wins_the_next() {
    let mut stage = Stage::new();
    let root = Id::ROOT;
    let [latest, slow, quick] =
        ["latest", "slow", "quick"].map(|name| stage.make(A, root, name, Kind::File));
    let over = |from, entry, replaced| {
        let Op::Rename(it) = rename((root, from), entry, (root, "latest"), Vec::new()) else {
            panic!()
        };
        Op::Rename(Box::new(Rename { replaced, ..*it }))
    };
    assert_eq!(stage.call(READER, A, over("slow", slow, None)).outcome, Err(Error::Raced));

    let rival = stage.ask(WRITER, A, over("quick", quick, Some(latest)));
    assert_eq!(stage.call(READER, A, over("slow", slow, Some(latest))).outcome, Ok(Outcome::Done));
    assert_eq!(stage.reply(WRITER, A, &rival).unwrap().outcome, Err(Error::Raced));
}

#[test]
fn a_loser_that_gives_up_keeps_nobody_waiting() {
    let mut stage = Stage::new();
    let root = Id::ROOT;
    let [latest, slow, quick] =
        ["latest", "slow", "quick"].map(|name| stage.make(A, root, name, Kind::File));
    let lost = stage.call(READER, A, rename((root, "slow"), slow, (root, "latest"), Vec::new()));
    assert_eq!(lost.outcome, Err(Error::Raced));
    let Op::Rename(it) = rename((root, "quick"), quick, (root, "latest"), Vec::new()) else {
        panic!()
    };
    let rival =
        stage.ask(WRITER, A, Op::Rename(Box::new(Rename { replaced: Some(latest), ..*it })));
    assert_eq!(stage.reply(WRITER, A, &rival), None);

    stage.ask(READER, A, Op::Forgo { dir: root, name: name("latest") });
    assert_eq!(stage.reply(WRITER, A, &rival).unwrap().outcome, Ok(Outcome::Done));
}

#[test]
fn a_rename_across_two_shards_takes_five_appends_however_many_parts_it_has() {
    let mut stage = Stage::new();
    let [drafts, shot] =
        ["drafts", "shot"].map(|name| stage.make(A, Id::ROOT, name, Kind::Directory).id);
    let draft = stage.make(A, drafts, "draft", Kind::File);
    let replaced = Some(stage.make(A, shot, "latest", Kind::File));
    stage.hand_over(shot, A, B);
    let Op::Rename(it) = rename((drafts, "draft"), draft, (shot, "latest"), Vec::new()) else {
        panic!()
    };
    let before = stage.keys("log/");
    let request = stage.ask(WRITER, A, Op::Rename(Box::new(Rename { replaced, ..*it })));
    assert_eq!(stage.reply(WRITER, A, &request).unwrap().outcome, Ok(Outcome::Done));
    assert_eq!(stage.keys("log/") - before, 5);
}

#[test]
fn a_rename_across_shards_that_is_not_next_keeps_nothing_from_the_one_that_is() {
    let mut stage = Stage::new();
    let [drafts, shot] =
        ["drafts", "shot"].map(|name| stage.make(A, Id::ROOT, name, Kind::Directory).id);
    let [latest, slow, quick] =
        ["latest", "slow", "quick"].map(|name| stage.make(A, drafts, name, Kind::File));
    assert!(latest.id < shot, "so the replaced file is prepared before its name");
    stage.hand_over(shot, A, B);
    let mut publish = |client, from, entry, replaced| {
        let Op::Rename(it) = rename((drafts, from), entry, (shot, "latest"), Vec::new()) else {
            panic!()
        };
        let op = Op::Rename(Box::new(Rename { replaced, ..*it }));
        stage.call(client, if op.target() == shot { B } else { A }, op).outcome
    };
    assert_eq!(publish(WRITER, "latest", latest, None), Ok(Outcome::Done));
    assert_eq!(publish(READER, "slow", slow, None), Err(Error::Raced));

    assert_eq!(publish(WRITER, "quick", quick, Some(latest)), Err(Error::Raced));
    assert_eq!(publish(READER, "slow", slow, Some(latest)), Ok(Outcome::Done));
    assert_eq!(publish(WRITER, "quick", quick, Some(slow)), Ok(Outcome::Done));
}

#[test]
fn of_two_renames_across_shards_that_would_make_a_cycle_only_one_commits() {
    let mut stage = Stage::new();
    let root = Id::ROOT;
    let [x, y] = ["x", "y"].map(|name| stage.make(A, root, name, Kind::Directory));
    stage.hand_over(y.id, A, B);

    stage.paused = vec![B];
    let x_into_y = stage.ask(READER, A, rename((root, "x"), x, (y.id, "x"), vec![(y.id, root)]));
    let y_into_x = stage.ask(WRITER, A, rename((root, "y"), y, (x.id, "y"), vec![(x.id, root)]));
    stage.paused.clear();

    assert_eq!(stage.await_reply(READER, A, &x_into_y).0.outcome, Ok(Outcome::Done));
    assert_eq!(stage.await_reply(WRITER, A, &y_into_x).0.outcome, Err(Error::Raced));
    assert_eq!(stage.names(A, root), ["y"]);
    assert_eq!(stage.names(B, y.id), ["x"]);
    assert_eq!(stage.inode(A, x.id).unwrap().parent, Some(y.id));
}

#[test]
fn an_order_that_turns_up_when_its_session_is_forgotten_hides_nothing_for_good() {
    let mut stage = Stage::new();
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let frame = stage.make(A, shot, "frame", Kind::File);
    stage.hand_over(shot, A, B);
    let link = Op::Link { dir: Id::ROOT, name: name("latest"), entry: frame };
    assert_eq!(stage.call_once(A, link).outcome, Ok(Outcome::Done));

    stage.pass(Duration::from_secs(3700));
    let message = stage.overheard["order"].clone();
    stage.losing = Some("order");
    stage.tell(B, Input::Peer { from: ShardId(0), message });
    stage.losing = None;
    assert_eq!(stage.inode(B, frame.id).unwrap().nlink, 2);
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
    let (short, whole) = (bundle(None).unwrap(), bundle(Some("instalment")).unwrap());
    assert!(short < whole / 2, "bundles of {short} and {whole} bytes");
}

#[test]
fn a_change_made_after_its_key_was_sent_ahead_is_not_undone() {
    let (mut stage, shot, frames) = dirty_shot();
    stage.pass(Limits::default().dirty_age - Duration::from_millis(300));
    // The importer gets two instalments, and the exporter is kept waiting after that.
    stage.paused = vec![B];
    stage.hand_over(shot, A, B);
    for running in [B, A, B, A, B] {
        stage.paused = vec![A + B - running];
        stage.pass(Duration::from_millis(10));
    }
    stage.losing = Some("instalment");
    stage.paused.clear();
    stage.call_once(A, chmod(frames[0], 0o600));

    stage.pass(LEASES.read);
    assert_eq!(stage.inode(B, frames[0]).unwrap().mode, 0o600);
}

#[test]
fn a_move_rolls_forward_when_the_importer_loses_its_deposit() {
    let (mut stage, shot, frames) = dirty_shot();
    stage.losing = Some("bundle");
    stage.hand_over(shot, A, B);
    stage.pass(Duration::from_millis(50));
    assert!(stage.overheard.contains_key("deposited") && stage.overheard.contains_key("bundle"));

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
