//! The notes of how far a log has come.

use baton_known_bugs::expect_failure;
use baton_protocol::ShardId;
use baton_shard::Stop;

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
    expect_failure("L19", "it is served", || stops_its_shard_until_it_is_deleted("end/0"));
}
