//! What is in the store and on keepers' disks never changes its form.

use baton_formats::{Format, hex};
use baton_keeper::index::{Run, StoredIndex, StoredRun};
use baton_keeper::keeper::ring::{Entry, RING_BYTES_MIN};
use baton_keeper::keeper::{Effect, Link};
use baton_keeper::message::{DiskId, Life};
use baton_keeper::{Index, Keeper, ToKeeper};
use baton_protocol::ShardId;

#[test]
fn what_keepers_and_their_logs_store_is_frozen() {
    let mut keeper = Keeper::start(&[0; RING_BYTES_MIN], Life(1), DiskId(2)).unwrap();
    let mut batch = |file_system| {
        let mut out = Vec::new();
        keeper.heard(Link(0), ToKeeper::Found { file_system, replaces: Some(3) }, &mut out);
        keeper.poll(&mut out);
        let Some(Effect::Write(write)) = out.pop() else { panic!() };
        keeper.synced(&mut out);
        format!("{} at {}", hex(&write.bytes[..48]), write.offset)
    };
    let run = Run { positions: 300..400, swap: 20, nonce: 30 };
    Format::default()
        .root::<StoredRun>(&run.key(ShardId(23)))
        .root::<StoredIndex>(&Index::key(ShardId(23)))
        .root::<Vec<Entry>>("batch of a ring")
        .fact("start of a snapshot", batch(3))
        .fact("start of the next batch", batch(4))
        .assert_pinned("keeper");
}
