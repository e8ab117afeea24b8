//! Ending a session's holds on an operator's word.
//!
//! Each shard is told by itself, and logs it, so that it survives a takeover and follows a move. But
//! a hold can slip through by moving from a shard that has not been told to one that has. So each says
//! for how long none can have left it, and the operator asks again unless that covers the whole round.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::{SessionId, Tick};

use crate::interface::Event;
use crate::shard::Shard;
use crate::state::{Edit, Lsn, SubtreeState};

/// Longer than any round that an operator waits for.
const MEMORY: Duration = Duration::from_secs(10);
const UNANSWERED_MAX: usize = 1024;

#[derive(Default)]
pub struct Evictions {
    /// When a move last finished taking away a hold of each session.
    departures: BTreeMap<SessionId, Tick>,
    /// What left before then is not known.
    known_since: Tick,
    /// To report once the log is durable that far.
    unanswered: VecDeque<(Lsn, Event)>,
}

impl Evictions {
    pub fn departed(&mut self, subtree: &SubtreeState, now: Tick) {
        self.departures.extend(holders(subtree).map(|session| (session, now)));
    }

    pub fn forget_before(&mut self, moment: Tick) {
        self.known_since = self.known_since.max(moment);
        self.departures.retain(|_, departed| *departed > moment);
    }

    pub fn forget_old(&mut self, now: Tick) {
        self.forget_before(now.earlier_by(MEMORY));
    }
}

fn holders(subtree: &SubtreeState) -> impl Iterator<Item = SessionId> {
    subtree.holds.iter().filter(|(_, hold)| !hold.is_evicted).map(|((_, session), _)| *session)
}

impl Shard {
    pub(crate) fn evict(&mut self, session: SessionId, number: u64) {
        if !self.cx.is_serving() || self.evictions.unanswered.len() >= UNANSWERED_MAX {
            return self.cx.io.report(Event::Evicted { number, settled_for: None });
        }
        self.cx.log(Edit::Evict(session));
        self.readers.close(session, &mut self.cx.io);
        self.start_what_is_due();

        let Evictions { departures, known_since, unanswered } = &mut self.evictions;
        let mut leaving = self.cx.state.outbox.values().flat_map(|(_, it)| holders(&it.subtree));
        let settled_for = match leaving.any(|holder| holder == session) {
            true => Duration::ZERO,
            false => self.cx.now() - *departures.get(&session).unwrap_or(known_since),
        };
        let answer = Event::Evicted { number, settled_for: Some(settled_for) };
        unanswered.push_back((self.cx.log.latest, answer));
    }

    pub(crate) fn answer_evictions(&mut self) {
        let (unanswered, durable) = (&mut self.evictions.unanswered, self.cx.log.durable);
        while let Some((_, answer)) = unanswered.pop_front_if(|(lsn, _)| *lsn <= durable) {
            self.cx.io.report(answer);
        }
    }
}
