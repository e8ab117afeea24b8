//! The sessions whose uploads this gateway keeps waiting. A shard does not count that time against a
//! writer that it has asked to flush. This module does no I/O, and the simulator runs it too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::store::Delayed;
use baton_protocol::{SessionId, Tick};

/// A store or a server that takes longer than this to answer is delaying whoever waits for that.
pub const SLOW: Duration = Duration::from_secs(1);
/// How long a delay is remembered. A client that is turned away asks again within half of this.
const MEMORY: Duration = Duration::from_secs(2);
const SESSIONS_MAX: usize = 1 << 15;

#[derive(Default)]
pub struct Delays {
    /// From when each wait counts as a delay. The limits on calls bound these.
    waits: BTreeMap<Wait, Tick>,
    last_number: u64,
    /// Those that have ended in the [`MEMORY`] from `newer_since`, and in the one before.
    newer: Delayed,
    older: Delayed,
    newer_since: Tick,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wait(SessionId, u64);

impl Delays {
    /// An upload begins to wait. That is a delay if it lasts until `counts_from`.
    pub fn begin(&mut self, session: SessionId, counts_from: Tick) -> Wait {
        self.last_number += 1;
        let wait = Wait(session, self.last_number);
        self.waits.insert(wait, counts_from);
        wait
    }

    pub fn end(&mut self, now: Tick, wait: Wait) {
        if self.waits.remove(&wait).is_some_and(|counts_from| counts_from <= now) {
            self.note(now, wait.0);
        }
    }

    pub fn note(&mut self, now: Tick, session: SessionId) {
        self.age(now);
        match self.newer.sessions.len() < SESSIONS_MAX {
            true => _ = self.newer.sessions.insert(session),
            false => self.newer.is_incomplete = true,
        }
    }

    pub fn lately(&mut self, now: Tick) -> Delayed {
        self.age(now);
        let waiting = self.waits.iter().filter(|(_, counts_from)| **counts_from <= now);
        let waiting = BTreeSet::from_iter(waiting.map(|(wait, _)| wait.0));
        waiting.into_iter().for_each(|session| self.note(now, session));
        let mut all = self.older.clone();
        all.merge(self.newer.clone());
        all
    }

    fn age(&mut self, now: Tick) {
        let age = now - self.newer_since;
        if age >= MEMORY {
            let newer = std::mem::take(&mut self.newer);
            self.older = if age < 2 * MEMORY { newer } else { Delayed::default() };
            self.newer_since = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_is_told_of_until_a_little_after_its_end_and_a_flood_hides_nobody() {
        let (mut delays, at) = (Delays::default(), |s| Tick(0) + Duration::from_secs(s));
        let (short, long) = (SessionId(1), SessionId(2));
        let waits = [short, long].map(|session| delays.begin(session, at(2)));
        delays.end(at(1), waits[0]);
        assert_eq!(delays.lately(at(1)), Delayed::default());
        assert_eq!(delays.lately(at(60)).sessions, [long].into());
        delays.end(at(61), waits[1]);
        assert!(delays.lately(at(63)).may_include(long));
        assert_eq!(delays.lately(at(66)), Delayed::default());

        (10..100_000).for_each(|session| delays.note(at(66), SessionId(session)));
        delays.note(at(66), short);
        let told = delays.lately(at(66));
        assert!(told.may_include(short) && told.sessions.len() <= SESSIONS_MAX);
    }
}
