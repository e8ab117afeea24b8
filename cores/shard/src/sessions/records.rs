//! Each credential's share of the completion records.
//!
//! One session's records are bounded, but sessions cost nothing to make and are remembered for an
//! hour. So they are counted by credential now and then, which costs a request nothing.

use std::collections::BTreeMap;

use baton_protocol::message::Request;
use baton_protocol::{Holdings, SessionId, Watermark};

use super::Sessions;
use crate::context::Context;

/// A session may always have this many records, and weighs as much as they do.
const FEW: usize = 8;

/// This many stragglers of a watermark weigh as much as a record.
const STRAGGLERS_PER_RECORD: usize = 8;

/// As they were last counted.
#[derive(Default)]
pub struct RecordShares {
    /// For each credential, its records or else what its sessions weigh, whichever is more.
    records: Holdings,
    /// What the sessions weigh.
    sessions: Holdings,
}

impl RecordShares {
    pub fn count(&mut self, cx: &mut Context, sessions: &Sessions) {
        *self = RecordShares::default();
        let mut counts = BTreeMap::<u64, (usize, usize)>::new();
        for (id, session) in &mut cx.clocks_mut().sessions {
            if session.credential.is_none() {
                session.credential = sessions.of(*id).and_then(|client| client.credential());
            }
            let (sessions, records) =
                counts.entry(session.credential.unwrap_or_default()).or_default();
            *sessions += FEW;
            *records += session.completed.len();
            *records += session.answered.stragglers.capacity() / STRAGGLERS_PER_RECORD;
        }
        for (credential, (sessions, records)) in counts {
            self.sessions.take(credential, sessions);
            self.records.take(credential, records.max(sessions));
        }
    }

    /// Whether there is room for the watermark. A long one is counted at once.
    pub fn take_room_for(&mut self, cx: &Context, credential: u64, watermark: &Watermark) -> bool {
        let weight = watermark.stragglers.len() / STRAGGLERS_PER_RECORD;
        let has_room = self.records.has_room(credential, 2 * cx.config.limits.records);
        if has_room && weight > FEW {
            self.records.take(credential, weight);
        }
        has_room || weight <= FEW
    }

    /// Whether the shard remembers the session, or has room to.
    pub fn admits(&self, cx: &Context, credential: u64, session: SessionId) -> bool {
        self.sessions.has_room(credential, 2 * cx.config.limits.records)
            || cx.state.own.sessions.contains_key(&session)
    }

    /// Whether the change may be given a record. Once a credential has used its share, each of its
    /// sessions can still go on by giving a record back, or with its oldest change.
    pub fn has_room(
        &self,
        cx: &Context,
        (credential, session): (u64, SessionId),
        &Request { seq, answered_below, .. }: &Request,
    ) -> bool {
        if self.records.has_room(credential, 2 * cx.config.limits.records) {
            return true;
        }
        let Some(known) = cx.state.own.sessions.get(&session) else {
            return self.admits(cx, credential, session);
        };
        known.completed.len() < FEW
            || seq <= answered_below
            || known.completed.keys().next().is_some_and(|(oldest, _)| *oldest < answered_below)
    }
}
