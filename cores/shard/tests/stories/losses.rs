//! The records of what dead writers may have lost.

use baton_protocol::message::{Rights, ToShard};
use baton_protocol::*;

use crate::stage::*;

const WRITER: Client = Client(1);
const ASKER: Client = Client(2);

fn stage_at(level: Level) -> Stage {
    let mut stage = Stage::new();
    [A, B].into_iter().for_each(|shard| stage.raise_level(shard, level));
    stage
}

fn open_files(stage: &mut Stage, dir: Id, count: usize) -> Vec<Id> {
    let mut files = Vec::new();
    // No more fit in a link's window.
    for numbers in Vec::from_iter(0..count).chunks(100) {
        let op = |number: &usize| create(dir, &number.to_string(), Kind::File, true);
        let requests = Vec::from_iter(numbers.iter().map(|it| stage.ask(WRITER, A, op(it))));
        files.extend(requests.iter().map(|it| created(stage.await_reply(WRITER, A, it).0).id));
    }
    files
}

/// All pages of the shard's list, the subtrees that it leaves to others, and whether it records any.
fn list(stage: &mut Stage, shard: usize, id: Id) -> (Vec<(Id, Certainty)>, Vec<Id>, bool) {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let outcome = stage.call(ASKER, shard, Op::Losses { id, after }).outcome.unwrap();
        let Outcome::Losses { losses, more, elsewhere, are_recorded } = outcome else { panic!() };
        after = losses.last().map(|it| (it.id, it.session));
        all.extend(losses.iter().map(|it| (it.id, it.certainty)));
        if !more {
            return (all, elsewhere, are_recorded);
        }
    }
}

#[test]
fn each_of_many_files_is_listed_once_while_its_writer_is_silent_and_after_it_has_expired() {
    let mut stage = stage_at(Level::L13);
    let shot = stage.make(A, Id::ROOT, "shot", Kind::Directory).id;
    let mut files = open_files(&mut stage, shot, 600);
    files.sort();
    let all = |certainty| Vec::from_iter(files.iter().map(|id| (*id, certainty)));
    stage.pass(2 * LEASES.read);
    assert_eq!(list(&mut stage, A, Id::ROOT), (all(Certainty::Silent), vec![], true));
    stage.pass_quickly(2 * LEASES.write);
    assert_eq!(list(&mut stage, A, Id::ROOT), (all(Certainty::Possible), vec![], true));

    stage.hand_over(shot, A, B);
    stage.pass(LEASES.read);
    assert_eq!(list(&mut stage, A, Id::ROOT), (vec![], vec![shot], true));
    let successor = stage.start(ShardId(1));
    stage.pass(2 * LEASES.read);
    assert_eq!(list(&mut stage, successor, shot).0, all(Certainty::Possible));
}

#[test]
fn a_file_whose_loss_had_no_room_for_a_record_does_not_pass_for_whole() {
    let mut stage = stage_at(Level::L13);
    let files = open_files(&mut stage, Id::ROOT, 129);
    let (&last, others) = files.split_last().unwrap();
    for loser in 100..356 {
        for &id in others {
            let op = Op::SetLoss { id, session: SessionId(loser), is_lost: true };
            stage.call(Client(loser), A, op).outcome.unwrap();
        }
        stage.send(Client(loser), A, ToShard::Goodbye);
    }
    stage.pass_quickly(2 * LEASES.write);
    let acknowledge = |id, session| Op::SetLoss { id, session: SessionId(session), is_lost: false };
    for op in [acknowledge(others[0], 100), acknowledge(Id::ROOT, 0)] {
        assert_eq!(list(&mut stage, A, last), (vec![], vec![], false));
        stage.call(ASKER, A, op).outcome.unwrap();
    }
    assert_eq!(list(&mut stage, A, last), (vec![], vec![], true));
}

#[test]
fn a_shard_whose_level_records_nothing_says_so() {
    let mut stage = stage_at(Level::FIRST);
    open_files(&mut stage, Id::ROOT, 1);
    stage.pass_quickly(2 * LEASES.write);
    assert_eq!(list(&mut stage, A, Id::ROOT), (vec![], vec![], false));
    assert!(stage.events.iter().any(|it| matches!(it, baton_shard::Event::Loss { .. })));
}

#[test]
fn no_client_can_blame_another_and_a_reader_can_end_no_record() {
    let mut stage = stage_at(Level::L13);
    let (id, session) = (open_files(&mut stage, Id::ROOT, 1)[0], SessionId(WRITER.0));
    let set = |is_lost| Op::SetLoss { id, session, is_lost };
    assert_eq!(stage.call(ASKER, A, set(true)).outcome, Err(Error::Denied));
    stage.call(WRITER, A, set(true)).outcome.unwrap();
    stage.rights.insert(Client(3), Rights::READ_ONLY);
    assert_eq!(stage.call(Client(3), A, set(false)).outcome, Err(Error::ReadOnly));
    // The end of its hold does not make it doubtful again.
    stage.pass_quickly(2 * LEASES.write);
    assert_eq!(list(&mut stage, A, Id::ROOT).0, [(id, Certainty::Certain)]);
    stage.call(ASKER, A, set(false)).outcome.unwrap();
    assert_eq!(list(&mut stage, A, Id::ROOT).0, []);
}

const MACHINE: Machine = Machine(7);

fn mark(id: Id, token: Token) -> Op {
    let (origin, bytes) = (Origin { machine: MACHINE, place: 0 }, std::iter::once(0..9).collect());
    Op::Mark {
        id,
        token,
        mark: Box::new(Mark { origin, since: 0, version: 1, bytes, has_pages: false }),
    }
}

fn marked_files(stage: &mut Stage, count: usize) -> Vec<Id> {
    let files = open_files(stage, Id::ROOT, count);
    for &id in &files {
        let acquire = Op::Acquire { id, token: None, write_to: Some(9), to_keep: false };
        let Ok(Outcome::Held { token, .. }) = stage.call(WRITER, A, acquire).outcome else {
            panic!()
        };
        assert_eq!(stage.call(WRITER, A, mark(id, token)).outcome, Ok(Outcome::Marked));
    }
    files
}

/// All pages of the files that the machine has lost.
fn lost(stage: &mut Stage, machine: Machine) -> Vec<Id> {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let outcome = stage.call(ASKER, A, Op::Marks { id: Id::ROOT, machine, after }).outcome;
        let Ok(Outcome::Marks { marks, more, .. }) = outcome else { panic!() };
        after = marks.last().map(|it| (it.id, it.session));
        all.extend(marks.iter().filter(|it| it.is_lost).map(|it| it.id));
        if !more {
            return all;
        }
    }
}

#[test]
fn a_mark_becomes_a_record_though_there_is_no_room_for_other_records() {
    let mut stage = stage_at(Level::L16);
    let mut files = marked_files(&mut stage, 128);
    for loser in 100..357 {
        for &id in &files {
            let op = Op::SetLoss { id, session: SessionId(loser), is_lost: true };
            stage.call(Client(loser), A, op).outcome.unwrap();
        }
        stage.send(Client(loser), A, ToShard::Goodbye);
    }
    stage.pass_quickly(2 * LEASES.write);
    files.sort();
    assert_eq!(lost(&mut stage, MACHINE), files);
    assert_eq!(lost(&mut stage, Machine(8)), []);
}

#[test]
fn an_amendment_of_another_version_ends_no_record() {
    let mut stage = stage_at(Level::L16);
    let (id, session) = (marked_files(&mut stage, 1)[0], SessionId(WRITER.0));
    stage.pass_quickly(2 * LEASES.write);
    for (version, left) in [(0, vec![id]), (2, vec![id]), (1, vec![])] {
        let amend = Op::Amend { id, session, version, missing: ByteRanges::default() };
        stage.call(ASKER, A, amend).outcome.unwrap();
        assert_eq!(lost(&mut stage, MACHINE), left);
    }
}
