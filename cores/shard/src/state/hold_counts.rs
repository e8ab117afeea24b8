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
