//! A shard stores nothing above its cluster's level, and stops at what is above its own.

use std::time::Duration;

use baton_protocol::codec::{Newer, unseal_bytes};
use baton_protocol::{Id, Kind, Level, Op, ShardId};
use baton_shard::{Event, Limits, Shard, Stop};

use crate::stage::*;

const SECOND: Duration = Duration::from_secs(1);
const NEXT: Level = Level(Level::NEWEST.0 + 1);

fn keys_above_the_first(stage: &Stage) -> Vec<&String> {
    let is_above = |key: &&String| Level::FIRST.passed_by(key, &stage.store[*key].0).is_some();
    stage.store.keys().filter(is_above).collect()
}

/// With a checkpoint, and a root that is split into leaves.
fn used() -> Stage {
    let (page_bytes, log_records, dirty_age) = (300, 8, SECOND / 10);
    let mut stage = Stage::with(Limits { page_bytes, log_records, dirty_age, ..Limits::default() });
    (0..20).for_each(|it| _ = stage.make(A, Id::ROOT, &format!("frame{it}"), Kind::File));
    stage.pass(3 * SECOND);
    stage
}

#[test]
fn a_level_passes_to_successors_and_importers_that_have_not_heard_of_it() {
    let mut stage = used();
    assert_eq!(keys_above_the_first(&stage), [""; 0]);

    stage.paused.push(A);
    let told = stage.start_with(ShardId(0), |config| {
        let mut shard = Shard::new(config);
        shard.raise_level(Level::WITHOUT_KEEPERS);
        shard
    });
    stage.pass(3 * SECOND);
    stage.paused.push(told);
    let successor = stage.start(ShardId(0));
    stage.pass(3 * SECOND);
    let shot = stage.make(successor, Id::ROOT, "shot", Kind::Directory);
    assert!(keys_above_the_first(&stage).iter().all(|key| !key.starts_with("log/1/")));
    stage.hand_over(shot.id, successor, B);
    for log in ["log/0/", "log/1/"] {
        let last = stage.store.keys().rfind(|key| key.starts_with(log)).unwrap();
        assert!(keys_above_the_first(&stage).contains(&last), "{last}");
    }
}

#[test]
fn a_newer_object_of_any_kind_stops_a_successor_and_is_left_as_it_is() {
    for prefix in ["shard/0", "log/0/", "snap/0/", "end/0", "data/anchor.0", "dir/", "leaf/"] {
        let mut stage = used();
        stage.paused.push(A);
        let (key, (object, _)) =
            stage.store.iter_mut().rfind(|it| it.0.starts_with(prefix)).unwrap();
        *object = NEXT.seal_bytes(key, unseal_bytes(key, object).unwrap().to_vec());
        let (key, object) = (key.clone(), object.clone());

        let successor = stage.start(ShardId(0));
        stage.pass(3 * SECOND);
        stage.ask(Client(1), successor, Op::ReadDir { dir: Id::ROOT, after: Default::default() });
        stage.pass(SECOND);
        assert_eq!(stage.store[&key].0, object);
        assert_eq!(stage.stops, [(successor, Stop::Newer { key, why: Newer::Level(NEXT) })]);
        assert!(!stage.events.iter().any(|event| matches!(event, Event::Damaged { .. })));
    }
}

#[test]
fn a_record_with_an_unknown_edit_is_newer() {
    let mut stage = used();
    stage.paused.push(A);
    let (key, (object, _)) = stage.store.iter_mut().rfind(|it| it.0.starts_with("log/0/")).unwrap();
    // Its term, date, extension and two counts, and then one edit.
    *object = Level::FIRST.seal(key, &([1u8; 6], vec![127u8]));
    let stop = Stop::Newer { key: key.clone(), why: Newer::Variant };
    let successor = stage.start(ShardId(0));
    stage.pass(SECOND);
    assert_eq!(stage.stops, [(successor, stop)]);
}
