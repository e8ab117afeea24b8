//! The notes of how far a log has come.

use baton_known_bugs::expect_failure;
use baton_protocol::message::ToShard;
use baton_protocol::{Id, Kind, Level, ShardId};
use baton_shard::{Config, Mark, Shard, Stop, record_key};

use crate::stage::*;

fn stops_its_shard_until_it_is_deleted(note: &str) {
    let mut stage = Stage::new();
    stage.paused.push(A);
    stage.store.get_mut(note).unwrap().0 = "garbage".into();
    let refused = stage.start(ShardId(0));
    stage.pass(2 * LEASES.read);
    let [(at, Stop::Damaged { key, why })] = &stage.stops[..] else { panic!("it is served") };
    assert!(*at == refused && key == note && why.contains("delete this object"), "{why}");

    stage.store.remove(note);
    let successor = stage.start(ShardId(0));
    stage.pass(2 * LEASES.read);
    assert!(stage.status(successor).serving);
}

#[test]
fn a_corrupt_anchor_stops_its_shard_until_an_operator_deletes_it() {
    stops_its_shard_until_it_is_deleted("data/anchor.0");
}

#[test]
fn so_does_a_corrupt_note_of_the_end() {
    stops_its_shard_until_it_is_deleted("end/0");
}

fn is_served_by_a_successor(stage: &mut Stage) -> bool {
    let successor = stage.start(ShardId(0));
    stage.pass(2 * LEASES.read);
    stage.paused.push(successor);
    stage.stops.iter().all(|(at, _)| *at != successor) && stage.status(successor).serving
}

#[test]
fn only_the_last_owners_machine_does_without_a_corrupt_note_of_the_end() {
    let mut stage = Stage::new();
    stage.paused.push(A);
    stage.store.get_mut("end/0").unwrap().0 = "garbage".into();
    stage.marks = vec![Mark { fence: None, ..stage.mark(A) }];
    assert!(!is_served_by_a_successor(&mut stage));
    stage.marks = vec![stage.mark(A)];
    assert!(is_served_by_a_successor(&mut stage));
    stage.store.get_mut("end/0").unwrap().0 = "garbage".into();
    assert!(!is_served_by_a_successor(&mut stage));
}

#[test]
fn an_owner_confirms_nothing_on_a_store_that_has_gone_back() {
    for level in [Level::FIRST, Level::L14] {
        for (loses_a_change, loses_the_note) in [(false, false), (true, false), (true, true)] {
            let mut stage = Stage::new();
            stage.raise_level(A, level);
            stage.pass(LEASES.read);
            let mut older = stage.store.clone();
            older.retain(|key, _| !loses_the_note || key != "end/0");
            if loses_a_change {
                stage.make(A, Id::ROOT, "lost", Kind::File);
            }
            stage.pass(LEASES.read / 4);
            stage.store = older;
            let request = stage.ask(Client(1), A, create(Id::ROOT, "frame", Kind::File, false));
            stage.pass(LEASES.read);
            assert!(stage.reply(Client(1), A, &request).is_none(), "it is confirmed beyond a gap");
            assert!(stage.stops.iter().any(|(at, _)| *at == A));
        }
    }
}

#[test]
fn an_owner_confirms_nothing_on_a_copy_that_lacks_only_the_record_that_its_note_carries() {
    let mut stage = Stage::new();
    stage.raise_level(A, Level::L14);
    stage.pass(LEASES.read);
    stage.call(Client(1), A, create(Id::ROOT, "carried", Kind::File, false)).outcome.unwrap();
    stage.send(Client(1), A, ToShard::Goodbye);
    stage.store.remove(&record_key(ShardId(0), stage.mark(A).position - 1)).unwrap();
    let request = stage.ask(Client(2), A, create(Id::ROOT, "frame", Kind::File, false));
    stage.pass(LEASES.read);
    expect_failure("L710", "beyond a gap", || {
        assert!(stage.reply(Client(2), A, &request).is_none(), "it is confirmed beyond a gap");
    });
}

#[test]
fn no_spare_note_confirms_a_change_on_a_store_that_has_gone_back() {
    let mut stage = Stage::new();
    let dirs = ["one", "other"].map(|it| stage.make(A, Id::ROOT, it, Kind::Directory).id);
    let owner =
        stage.start_with(ShardId(0), |it| Shard::new(Config { has_spare_ends: true, ..it }));
    stage.raise_level(owner, Level::L14);
    stage.pass(2 * LEASES.read);
    let older = stage.store.clone();
    for dir in dirs {
        stage.make(owner, dir, "lost", Kind::File);
    }
    (stage.store, stage.is_store_slow) = (older, true);
    let requests =
        dirs.map(|it| stage.ask(Client(1), owner, create(it, "frame", Kind::File, false)));
    stage.pass(LEASES.read);
    assert!(stage.stops.iter().any(|(at, _)| *at == owner));
    expect_failure("L710", "beyond a gap", || {
        let is_confirmed = requests.iter().any(|it| stage.reply(Client(1), owner, it).is_some());
        assert!(!is_confirmed, "it is confirmed beyond a gap");
    });
}

#[test]
fn a_log_that_has_grown_over_a_mark_is_refused_and_an_objection_stops_everybody() {
    let mut stage = Stage::new();
    let older = stage.store.clone();
    stage.make(A, Id::ROOT, "frame", Kind::File);
    let mark = stage.mark(A);
    (stage.paused, stage.store, stage.marks) = (vec![A, B], older, vec![mark]);
    assert!(!is_served_by_a_successor(&mut stage));
    stage.marks.clear();
    assert!(is_served_by_a_successor(&mut stage), "nothing tells this one");
    stage.marks = vec![mark];
    assert!(!is_served_by_a_successor(&mut stage));

    stage.marks.clear();
    let ignorant = stage.start(ShardId(0));
    stage.pass(2 * LEASES.read);
    let (note, version) = stage.store.get_mut("end/0").unwrap();
    (*note, version.0) = (mark.objection("end/0", Some(note)).unwrap(), "objection".into());
    stage.pass(LEASES.read / 4);
    assert!(stage.stops.iter().any(|(at, _)| *at == ignorant));
    assert!(!is_served_by_a_successor(&mut stage));
}
