//! How many holds and locks each session has, so that their bounds are enforced without a search.

use std::collections::BTreeMap;

use baton_protocol::{Error, Id, SessionId};

use super::{Edit, Hold, State};

/// One session may have this part of the shard's limit.
const SESSION_SHARE: usize = 4;

/// Derived from the holds, and counted again after a replay.
#[derive(Debug, Default, PartialEq)]
pub struct HoldCounts {
    by_session: BTreeMap<SessionId, usize>,
    total: usize,
}

fn weight(hold: Option<&Hold>) -> usize {
    hold.map_or(0, |hold| 1 + hold.locks.len())
}

impl HoldCounts {
    pub fn of(holds: &BTreeMap<(Id, SessionId), Hold>) -> HoldCounts {
        let mut counts = HoldCounts::default();
        holds.iter().for_each(|((_, session), hold)| counts.replace(*session, None, Some(hold)));
        counts
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn replace(&mut self, session: SessionId, old: Option<&Hold>, new: Option<&Hold>) {
        let count = self.by_session.entry(session).or_default();
        // During a replay, the holds of the checkpoint have not been counted.
        for count in [&mut *count, &mut self.total] {
            *count = (*count + weight(new)).saturating_sub(weight(old));
        }
        if *count == 0 {
            self.by_session.remove(&session);
        }
    }
}

impl State {
    /// Refuses edits that would add to the holds or locks of a session or a shard that is at its limit.
    pub fn check_room_for_holds(&self, edits: &[Edit], limit: usize) -> Result<(), Error> {
        let HoldCounts { by_session, total } = &self.hold_counts;
        for edit in edits {
            let Edit::Hold { id, session, hold } = edit else { continue };
            let grows = weight(hold.as_ref()) > weight(self.own.holds.get(&(*id, *session)));
            let own = by_session.get(session).copied().unwrap_or(0);
            if grows && (own >= limit / SESSION_SHARE || *total >= limit) {
                return Err(Error::TooManyHolds);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use baton_protocol::codec::{encode, seal};
    use baton_protocol::{Ino, MoveId, ShardId, Timestamp, Token};

    use super::*;
    use crate::Limits;
    use crate::format::{Head, Key, LeafId};
    use crate::state::{Lsn, ServiceTime};

    /// `cargo test --release -p baton-shard --lib longest_turns -- --ignored --nocapture`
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
        let leaves =
            (0..limits.leaves as u64).map(|n| (Key::inode(dir.file(Ino(n << 10))), leaf(n)));
        let head = Head { leaves: leaves.collect(), ..Head::default() };
        println!("{} bytes", timed("head", || seal("dir", &head.clone())).len());
    }
}
