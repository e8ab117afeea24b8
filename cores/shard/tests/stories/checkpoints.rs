//! Checkpoints that are too large for one object.

use std::time::Duration;

use baton_protocol::{Id, Kind, ShardId};
use baton_shard::{Inventory, Limits, Stop};

use crate::stage::*;

const FILES: usize = 200;
const OBJECT_MAX: usize = 512;

/// Nothing is written into pages, so the checkpoint has all of the files.
fn after_a_large_checkpoint() -> (Stage, Vec<String>) {
    let (log_records, dirty_age) = (40, Duration::from_secs(3600));
    let limits = Limits { record_bytes: OBJECT_MAX, log_records, dirty_age, ..Limits::default() };
    let mut stage = Stage::with(limits);
    (0..FILES).for_each(|frame| _ = stage.make(A, Id::ROOT, &frame.to_string(), Kind::File));
    stage.pass(LEASES.read);
    let parts = stage.store.keys().filter(|key| key.starts_with("snap/0/")).cloned().collect();
    (stage, parts)
}

#[test]
fn a_checkpoint_of_any_size_is_stored_in_small_objects_and_a_successor_starts_from_it() {
    let (mut stage, parts) = after_a_large_checkpoint();
    assert!(parts.iter().all(|key| stage.store[key].0.len() < OBJECT_MAX + 64));
    assert!(parts.len() > 16 && stage.keys("log/0/") < FILES, "the log has not been trimmed");
    let position = |key: &String| key["snap/0/".len()..][..16].to_owned();
    assert_eq!(position(&parts[0]), position(&parts[parts.len() - 1]), "older parts are left");
    assert!(parts.iter().all(|key| baton_shard::inodes_in(key, &stage.store[key].0).is_ok()));

    let successor = stage.start(ShardId(0));
    assert_eq!(stage.names(successor, Id::ROOT).len(), FILES);
}

#[test]
fn a_part_that_is_lost_or_in_anothers_place_is_named_and_never_done_without() {
    for is_lost in [true, false] {
        let (mut stage, parts) = after_a_large_checkpoint();
        stage.paused = vec![A];
        let (key, other) = (&parts[10], stage.store[&parts[11]].clone());
        if is_lost {
            stage.store.remove(key);
            let mut inventory = Inventory::default();
            stage.store.iter().for_each(|(key, (object, _))| inventory.add(key, object));
            assert_eq!(inventory.missing(), std::slice::from_ref(key));
        } else {
            stage.store.insert(key.clone(), other);
        }
        let successor = stage.start(ShardId(0));
        let [(at, Stop::Damaged { key: named, .. })] = &stage.stops[..] else {
            panic!("{:?}", stage.stops)
        };
        assert_eq!((*at, named), (successor, key));
    }
}

#[test]
fn a_log_that_cannot_be_trimmed_shows_in_the_status() {
    let mut stage = Stage::with(Limits { log_records: 10, ..Limits::default() });
    stage.unwritable = Some("snap/");
    stage.pass(LEASES.write);
    assert!(stage.status(A).untrimmed_for > LEASES.write / 2);
    stage.unwritable = None;
    stage.pass(LEASES.read);
    assert_eq!(stage.status(A).untrimmed_for, Duration::ZERO);
}
