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
/// Locks may take this part of each bound. Whoever may read a file can lock it, and must not keep others from writing.
const LOCKS_SHARE: usize = 2;
const SPLITS_SHARE: usize = 8;
/// A session may have this part of the bound on locks even when others have taken all, since its credential is also theirs.
const SESSION_RESERVE: usize = 1024;
/// Those reserves together have this part more. Sessions cost nothing, so they must not use up those of credentials.
const SESSION_RESERVES: usize = 4;

/// Derived from the holds, and counted again after a replay.
#[derive(Debug, Default, PartialEq)]
pub struct HoldCounts {
    /// Holds and locks together.
    all: Tally,
    locks: Tally,
    buffers: FxHashMap<SessionId, usize>,
}

#[derive(Debug, Default, PartialEq)]
struct Tally {
    by_session: FxHashMap<SessionId, usize>,
    by_credential: FxHashMap<u64, usize>,
    total: usize,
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
        self.all.total
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.all.by_session.keys().copied()
    }

    pub fn has_any(&self, session: SessionId) -> bool {
        self.all.by_session.contains_key(&session)
    }

    pub fn buffers(&self, session: SessionId) -> bool {
        self.buffers.contains_key(&session)
    }

    pub fn add(&mut self, session: SessionId, hold: &Hold) {
        let principal = Principal { credential: hold.credential, session };
        self.all.add(principal, 1 + hold.locks.len());
        self.locks.add(principal, hold.locks.len());
        if hold.buffers() {
            *self.buffers.entry(session).or_default() += 1;
        }
    }

    pub fn remove(&mut self, session: SessionId, hold: &Hold) {
        let principal = Principal { credential: hold.credential, session };
        self.all.remove(principal, 1 + hold.locks.len());
        self.locks.remove(principal, hold.locks.len());
        if hold.buffers() {
            subtract(&mut self.buffers, session, 1);
        }
    }

    /// `Ok` if the session may have one more hold, or lock. What `is_refused_last` has twice the limit.
    pub fn check_room(
        &self,
        principal: Principal,
        limit: usize,
        (is_lock, is_refused_last): (bool, bool),
    ) -> Result<(), Error> {
        if is_lock {
            // An unlock that splits a lock has a little more room.
            let most = limit / LOCKS_SHARE + if is_refused_last { limit / SPLITS_SHARE } else { 0 };
            let own = self.locks.by_session.get(&principal.session).unwrap_or(&0);
            let is_in_reserve =
                *own < most / SESSION_RESERVE && self.locks.total < most + most / SESSION_RESERVES;
            if !is_in_reserve {
                self.locks.check_room(principal, most, false)?;
            }
        }
        self.all.check_room(principal, limit, is_refused_last)
    }
}

impl Tally {
    fn add(&mut self, Principal { credential, session }: Principal, weight: usize) {
        if weight > 0 {
            *self.by_session.entry(session).or_default() += weight;
            *self.by_credential.entry(credential).or_default() += weight;
            self.total += weight;
        }
    }

    fn remove(&mut self, Principal { credential, session }: Principal, weight: usize) {
        subtract(&mut self.by_session, session, weight);
        subtract(&mut self.by_credential, credential, weight);
        self.total = self.total.saturating_sub(weight);
    }

    fn check_room(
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
