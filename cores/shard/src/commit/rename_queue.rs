//! Fairness between renames over one name.
//!
//! A rename says what it expects to replace, and must look again if another got there first. A slow
//! client, or one whose rename spans shards, could lose that race for ever. So losers queue, and the
//! name is kept as it is for the first of them. Losing the queue in a move costs only another race.
//!
//! A turn is short, since the first loser may be dead. If all are too slow for theirs, none would ever win.
//! So one that has been passed over may still win, as long as nobody else has.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::{Error, Id, NameHash, SessionId, Tick};

use crate::context::Context;
use crate::namespace::Draft;
use crate::sessions::Sessions;
use crate::state::Step;
use crate::storage::Cache;
use crate::waiting::{Halt, Wait};

const NAMES_MAX: usize = 1 << 16;
const LOSERS_MAX: usize = 1024;

struct Queue {
    losers: VecDeque<SessionId>,
    /// Since when the name has been kept for the first loser.
    since: Tick,
    /// Those whose turns have run out since the name last changed.
    passed_over: Vec<SessionId>,
}

#[derive(Default)]
pub struct RenameQueue(BTreeMap<(Id, NameHash), Queue>);

impl RenameQueue {
    /// The session has changed the name. Returns whether that was its turn, which lets another go.
    pub fn taken(&mut self, name: (Id, NameHash), session: SessionId, now: Tick) -> bool {
        let Some(queue) = self.0.get_mut(&name) else { return false };
        let was_first = queue.losers.pop_front_if(|first| *first == session).is_some();
        let was_late = std::mem::take(&mut queue.passed_over).contains(&session);
        if was_late {
            queue.losers.retain(|loser| *loser != session);
        }
        if was_first || was_late {
            queue.since = now;
        }
        was_first || was_late
    }

    /// Whether the session must wait for other losers.
    /// A loser that came back early would take intents that the first needs, only to be refused.
    pub fn is_behind(&self, name: (Id, NameHash), session: SessionId) -> bool {
        self.0.get(&name).is_some_and(|queue| queue.losers.iter().skip(1).any(|it| *it == session))
    }

    /// Takes the session out of the queue.
    /// Most losers find, when they look again, that there is nothing left to rename.
    pub fn leave(&mut self, name: (Id, NameHash), session: SessionId, now: Tick) {
        let Some(queue) = self.0.get_mut(&name) else { return };
        if queue.losers.front() == Some(&session) {
            queue.since = now;
        }
        queue.losers.retain(|loser| *loser != session);
    }

    pub fn check_invariants(&self) {
        assert!(self.0.len() <= NAMES_MAX);
        assert!(self.0.values().all(|queue| queue.losers.len() <= LOSERS_MAX));
    }

    /// Passes over whoever has not come back in time, and with it all who have no link to wait on.
    pub fn skip_absent(&mut self, sessions: &Sessions, limit: Duration, now: Tick) {
        self.0.retain(|_, queue| {
            if now - queue.since > limit {
                let late = queue.losers.pop_front();
                queue.passed_over.extend(late.filter(|_| queue.passed_over.len() < LOSERS_MAX));
                queue.losers.retain(|loser| sessions.is_linked(*loser));
                queue.since = now;
            }
            !queue.losers.is_empty()
        });
    }

    /// `Ok` if no earlier loser is ahead of the session for any name that the steps replace.
    ///
    /// A rename that `has_intents` must not wait, since the first in the queue may need one of
    /// them: both replace the same inode. It counts as a loser instead, and lets go.
    pub fn await_turn(
        &mut self,
        (cx, cache): (&Context, &Cache),
        dir: Id,
        steps: &[Step],
        session: SessionId,
        has_intents: bool,
    ) -> Result<(), Halt> {
        for step in steps {
            let Step::Name { name, from, to: Some(_), or: Error::Raced } = step else { continue };
            // Whoever may not change the name must not have it kept.
            let mut needs = steps.iter().filter(|it| matches!(it, Step::Needs(..)));
            needs.try_for_each(|need| Draft::of(cx, cache).step(dir, need))?;
            let key = (dir, name.hashed());
            let has_lost = Draft::of(cx, cache).name(dir, key.1)?.map(|(_, entry)| entry) != *from;
            let (turns, since) = (&mut self.0, cx.now());
            let ahead = turns.get(&key).filter(|queue| !queue.passed_over.contains(&session));
            let first = ahead.and_then(|queue| queue.losers.front());
            let is_early = !has_lost && first.is_some_and(|first| *first != session);
            if (has_lost || is_early && has_intents) && turns.len() < NAMES_MAX {
                let (losers, passed_over) = Default::default();
                let queue = turns.entry(key).or_insert(Queue { losers, since, passed_over });
                if queue.losers.len() < LOSERS_MAX && !queue.losers.contains(&session) {
                    queue.losers.push_back(session);
                }
            }
            if is_early {
                return Err(if has_intents { Error::Raced.into() } else { Wait::File(dir).into() });
            }
        }
        Ok(())
    }
}
