//! Directories that have been removed, and that somebody still names.

use std::time::Duration;

use baton_protocol::*;
use baton_shard::{Event, Limits};

use crate::stage::*;

const CLIENT: Client = Client(1);
const STEP: Duration = Duration::from_millis(10);

fn remove(stage: &mut Stage, entry: Entry) {
    let unlink = Op::Unlink { dir: Id::ROOT, name: name("gone"), entry, grounds: None };
    stage.call_once(A, unlink).outcome.unwrap();
}

#[test]
fn a_head_that_is_deleted_just_as_the_log_is_refused_is_not_taken_for_lost() {
    let mut stage =
        Stage::with(Limits { dirty_age: 10 * STEP, cache_bytes: 0, ..Limits::default() });
    let gone = stage.make(A, Id::ROOT, "gone", Kind::Directory);
    stage.pass(LEASES.read);
    let heads = stage.keys("dir/");
    remove(&mut stage, gone);
    stage.is_store_slow = true;
    for _ in 0..10_000 {
        if stage.keys("dir/") < heads {
            break;
        }
        stage.pass(STEP);
    }
    assert_eq!(stage.keys("dir/"), heads - 1);
    stage.denied = Some("log/");
    stage.pass(2 * LEASES.read);

    let lookup = Op::Lookup { dir: gone.id, name: name("any"), whole: false };
    assert_ne!(stage.call(CLIENT, A, lookup).outcome, Err(Error::Corrupt));
    assert!(!stage.events.iter().any(|it| matches!(it, Event::Damaged { .. })));
}

#[test]
fn a_directory_that_has_been_reaped_is_not_moved() {
    let mut stage = Stage::new();
    let gone = stage.make(A, Id::ROOT, "gone", Kind::Directory);
    remove(&mut stage, gone);
    stage.pass_quickly(2 * LEASES.write);
    let moved = stage.call(CLIENT, A, Op::Move { dir: gone.id, to: ShardId(1) });
    assert_eq!(moved.outcome, Err(Error::Stale));
    assert_eq!(stage.status(A).counters.exports, 0);
}

/// Its owner keeps only the evidence of its death, until the owner of its birthplace takes it.
#[test]
fn an_old_head_that_is_put_back_brings_no_dead_directory_back() {
    let mut stage =
        Stage::with(Limits { dirty_age: 10 * STEP, cache_bytes: 0, ..Limits::default() });
    let gone = stage.make(A, Id::ROOT, "gone", Kind::Directory);
    stage.pass(LEASES.read);
    let key = format!("dir/{}", gone.id);
    let head = stage.store[&key].clone();
    stage.hand_over(gone.id, A, B);
    remove(&mut stage, gone);
    stage.losing = Some("offer");
    stage.pass_quickly(2 * LEASES.write);
    assert!(stage.store.insert(key.clone(), head).is_none());
    stage.pass(LEASES.read);
    assert_eq!(stage.inode(B, gone.id), Err(Error::Stale));
    assert!(!stage.store.contains_key(&key));
}
