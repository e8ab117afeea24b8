//! Measures the work that a shard does in one turn, of which a move's is the longest.

use std::sync::Arc;

use baton_protocol::codec::{encode, seal};
use baton_protocol::{Id, Ino, MoveId, SessionId, ShardId, Timestamp, Token};

use crate::Limits;
use crate::format::{Head, Key, LeafId};
use crate::state::{Edit, Hold, Lsn, ServiceTime, State};

/// `cargo test -p baton-shard --lib longest_turns -- --ignored --nocapture`
#[test]
#[ignore = "it measures, and asserts nothing"]
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it times the core")]
fn the_longest_turns_of_a_shard_that_is_at_all_its_limits() {
    fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
        let (began, result) = (std::time::Instant::now(), work());
        println!("{what}: {:?}", began.elapsed());
        result
    }
    let apply = |state: &mut State, edit| state.apply(edit, Lsn(0), ServiceTime::START);
    let (limits, mut state) = (Limits::default(), State::new(ShardId(0)));
    let (dir, to) = (Id::ROOT.subdirectory(1, Ino(2)), ShardId(1));
    for n in 0..limits.holds as u64 {
        let (id, session) = (dir.file(Ino(3 + n)), SessionId(1 + n % 4000));
        apply(&mut state, Edit::Hold { id, session, hold: Some(Hold::new(Token(n))) });
    }
    for n in 3.. {
        let (key, value) = (Key::inode(dir.file(Ino(n))), Some(vec![0; 48].into()));
        apply(&mut state, Edit::Put { home: dir, key, value });
        if state.own.dirty.bytes() >= limits.dirty_bytes {
            break;
        }
    }
    println!("{} bytes", timed("checkpoint", || seal("snap", &state)).len());
    timed("eviction", || apply(&mut state, Edit::Evict(SessionId(1), Timestamp(1))));
    let region = state.ownership.region(dir);
    timed("export", || apply(&mut state, Edit::Export { to, region }));
    let exported = Arc::clone(&state.outbox[&to].1);
    timed("bundle", || encode(&exported));
    let id = MoveId { exporter: ShardId(0), number: 1 };
    let import = Edit::Import { id, exported, with_precopy: false };
    let mut importer = State::new(to);
    timed("import", || apply(&mut importer, import));

    let leaf = |n| LeafId { shard: to, term: 9, number: n, born: n };
    let leaves = (0..limits.leaves as u64).map(|n| (Key::inode(dir.file(Ino(n << 10))), leaf(n)));
    let head = Head { leaves: leaves.collect(), ..Head::default() };
    println!("{} bytes", timed("head", || seal("dir", &head.clone())).len());
}
