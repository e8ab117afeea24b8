//! How many holds and locks each session and each credential has, so that their bounds are enforced
//! without a search.

use std::collections::BTreeMap;
use std::hash::Hash;

use baton_protocol::permission::Principal;
use baton_protocol::{Error, Id, SessionId};
use rustc_hash::FxHashMap;

use super::Hold;

/// One session may have this part of the shard's limit.
const SESSION_SHARE: usize = 4;
/// A credential may have this part of it even when others have taken the rest.
const CREDENTIAL_RESERVE: usize = 16;
/// The reserves end once the shard has this many times its limit.
const RESERVES_END: usize = 3;

/// Derived from the holds, and counted again after a replay.
#[derive(Debug, Default, PartialEq)]
pub struct HoldCounts {
    by_session: FxHashMap<SessionId, usize>,
    by_credential: FxHashMap<u64, usize>,
    buffers: FxHashMap<SessionId, usize>,
    total: usize,
}

fn weight(hold: &Hold) -> usize {
    1 + hold.locks.len()
}

/// During a replay, the holds of the checkpoint have not been counted.
fn subtract<K: Eq + Hash>(counts: &mut FxHashMap<K, usize>, key: K, weight: usize) {
    match counts.get_mut(&key) {
        Some(count) if *count > weight => *count -= weight,
        _ => _ = counts.remove(&key),
    }
}

impl HoldCounts {
    pub fn of(holds: &BTreeMap<(Id, SessionId), Hold>) -> HoldCounts {
        let mut counts = HoldCounts::default();
        holds.iter().for_each(|((_, session), hold)| counts.add(*session, hold));
        counts
    }

    pub fn total(&self) -> usize {
        self.total
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.by_session.keys().copied()
    }

    pub fn has_any(&self, session: SessionId) -> bool {
        self.by_session.contains_key(&session)
    }

    pub fn buffers(&self, session: SessionId) -> bool {
        self.buffers.contains_key(&session)
    }

    pub fn add(&mut self, session: SessionId, hold: &Hold) {
        *self.by_session.entry(session).or_default() += weight(hold);
        *self.by_credential.entry(hold.credential).or_default() += weight(hold);
        self.total += weight(hold);
        if hold.buffers() {
            *self.buffers.entry(session).or_default() += 1;
        }
    }

    pub fn remove(&mut self, session: SessionId, hold: &Hold) {
        subtract(&mut self.by_session, session, weight(hold));
        subtract(&mut self.by_credential, hold.credential, weight(hold));
        self.total = self.total.saturating_sub(weight(hold));
        if hold.buffers() {
            subtract(&mut self.buffers, session, 1);
        }
    }

    /// `Ok` if the session may have one more hold or lock. What `is_refused_last` has twice the limit.
    pub fn check_room(
        &self,
        Principal { credential, session }: Principal,
        limit: usize,
        is_refused_last: bool,
    ) -> Result<(), Error> {
        let most = if is_refused_last { 2 * limit } else { limit };
        let is_in_reserve = || {
            self.by_credential.get(&credential).unwrap_or(&0) < &(limit / CREDENTIAL_RESERVE)
                && self.total < RESERVES_END * limit
        };
        let has_room = self.by_session.get(&session).unwrap_or(&0) < &(most / SESSION_SHARE)
            && (self.total < most || is_in_reserve());
        if has_room { Ok(()) } else { Err(Error::TooManyHolds) }
    }
}
