use std::time::Duration;

use baton_protocol::*;
use baton_shard::Input;

use crate::stage::*;

const READER: Client = Client(1);
const WRITER: Client = Client(2);

fn rename(from: (Id, &str), entry: Entry, to: (Id, &str), ancestry: Vec<(Id, Id)>) -> Op {
    let plain = Rename::plain((from.0, name(from.1)), entry, (to.0, name(to.1)));
    Op::Rename(Box::new(Rename { ancestry, ..plain }))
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
    assert_eq!(
        stage.call(READER, A, over("slow", slow, Some(latest))).outcome,
        Ok(Outcome::Removed)
    );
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
    assert_eq!(stage.reply(WRITER, A, &rival).unwrap().outcome, Ok(Outcome::Removed));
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
    let link = Op::Link { dir: Id::ROOT, name: name("latest"), entry: frame, grounds: None };
    assert_eq!(stage.call_once(A, link).outcome, Ok(Outcome::Done));

    stage.pass(Duration::from_secs(3700));
    let message = stage.overheard["order"].clone();
    stage.losing = Some("order");
    stage.tell(B, Input::Peer { from: ShardId(0), message });
    stage.losing = None;
    assert_eq!(stage.inode(B, frame.id).unwrap().nlink, 2);
}

/// A has decided a rename from its `drafts` onto B's `shot/latest`, and cannot log that.
fn an_unlogged_verdict(is_taken: bool) -> (Stage, Id) {
    let mut stage = Stage::new();
    let [drafts, shot] =
        ["drafts", "shot"].map(|name| stage.make(A, Id::ROOT, name, Kind::Directory).id);
    let draft = stage.make(A, drafts, "draft", Kind::File);
    if is_taken {
        stage.make(A, shot, "latest", Kind::File);
    }
    stage.hand_over(shot, A, B);

    stage.paused = vec![B];
    stage.ask(WRITER, A, rename((drafts, "draft"), draft, (shot, "latest"), Vec::new()));
    // A's own part of a commit will wait for this reader, from whom a sync revokes the directory's times.
    stage.call(READER, A, Op::GetAttr { id: drafts, whole: false });
    stage.ask(Client(23), A, Op::CatchUp { id: drafts });
    assert!(stage.take(READER, A, crate::leases::revocation).is_some());
    (stage.paused, stage.stalled) = (Vec::new(), vec![A]);
    stage.overheard.clear();
    stage.pass(Duration::from_millis(10));
    assert!(stage.overheard.contains_key("prepared"));
    (stage, drafts)
}

#[test]
fn a_rename_between_shards_hides_no_name_while_it_waits_for_a_reader_of_times() {
    let mut stage = Stage::new();
    let [drafts, shot] =
        ["drafts", "shot"].map(|name| stage.make(A, Id::ROOT, name, Kind::Directory).id);
    let draft = stage.make(A, drafts, "draft", Kind::File);
    stage.hand_over(shot, A, B);
    stage.call(READER, A, Op::GetAttr { id: drafts, whole: false });

    let asked = stage.ask(WRITER, A, rename((drafts, "draft"), draft, (shot, "v1"), Vec::new()));
    stage.pass(LEASES.read / 2);
    assert_eq!(stage.reply(WRITER, A, &asked), None);
    let lookup = Op::Lookup { dir: drafts, name: name("draft"), whole: false };
    let lookup = stage.ask(Client(23), A, lookup);
    assert_eq!(stage.await_reply(Client(23), A, &lookup).1, Duration::ZERO);
    stage.send(Client(23), A, message::ToShard::Goodbye);
    assert_eq!(stage.await_reply(WRITER, A, &asked).0.outcome, Ok(Outcome::Done));
}

#[test]
fn an_order_that_follows_a_move_does_not_get_ahead_of_its_verdict() {
    let (mut stage, drafts) = an_unlogged_verdict(false);
    stage.hand_over(drafts, A, B);
    assert!(stage.overheard.contains_key("accept"));
    assert!(!stage.overheard.contains_key("order"), "A's successor may decide otherwise");
}

#[test]
fn a_name_stays_hidden_until_the_abort_of_its_rename_is_durable() {
    let (mut stage, dir) = an_unlogged_verdict(true);
    let lookup = stage.ask(READER, A, Op::Lookup { dir, name: name("draft"), whole: false });
    assert_eq!(stage.reply(READER, A, &lookup), None, "A's successor may yet commit it");
    stage.stalled.clear();
    assert_eq!(stage.await_reply(READER, A, &lookup).0.outcome, Ok(Outcome::Done));
}

#[test]
fn a_loser_that_comes_back_late_wins_if_nobody_else_has() {
    let mut stage = Stage::new();
    let root = Id::ROOT;
    let latest = stage.make(A, root, "latest", Kind::File);
    let losers = Vec::from_iter((10..20).map(|number| {
        let from = number.to_string();
        let entry = stage.make(A, root, &from, Kind::File);
        (Client(number), Rename::plain((root, name(&from)), entry, (root, name("latest"))))
    }));
    for (loser, rename) in &losers {
        let lost = stage.call(*loser, A, Op::Rename(Box::new(rename.clone())));
        assert_eq!(lost.outcome, Err(Error::Raced));
    }
    stage.pass(LEASES.read);
    let (first, rename) = losers[0].clone();
    let again = Op::Rename(Box::new(Rename { replaced: Some(latest), ..rename }));
    let again = stage.ask(first, A, again);
    assert_eq!(stage.reply(first, A, &again).map(|it| it.outcome), Some(Ok(Outcome::Removed)));
}

#[test]
fn a_loser_that_stays_away_loses_its_turn_however_often_the_name_changes() {
    let mut stage = Stage::new();
    let root = Id::ROOT;
    let [mut latest, slow, quick] =
        ["latest", "slow", "quick"].map(|name| stage.make(A, root, name, Kind::File));
    let lost = stage.call(READER, A, rename((root, "slow"), slow, (root, "latest"), Vec::new()));
    assert_eq!(lost.outcome, Err(Error::Raced));
    for _ in 0..LEASES.read.as_millis() / 100 {
        stage.call_once(
            A,
            Op::Unlink { dir: root, name: name("latest"), entry: latest, grounds: None },
        );
        latest = stage.make(A, root, "latest", Kind::File);
        stage.pass(Duration::from_millis(100));
    }
    let plain = Rename::plain((root, name("quick")), quick, (root, name("latest")));
    let rival = Op::Rename(Box::new(Rename { replaced: Some(latest), ..plain }));
    let rival = stage.ask(WRITER, A, rival);
    assert_eq!(stage.reply(WRITER, A, &rival).map(|it| it.outcome), Some(Ok(Outcome::Removed)));
}
