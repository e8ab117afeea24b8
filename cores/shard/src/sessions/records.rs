//! Each credential's share of the completion records.
//!
//! One session's records are bounded, but sessions cost nothing to make and are remembered for an
//! hour. So they are counted by credential now and then, which costs a request nothing.

use std::collections::BTreeMap;

use baton_protocol::SessionId;
use baton_protocol::message::Request;

use super::Sessions;
use crate::context::Context;

/// A session may always have this many records, and weighs as much as they do.
const FEW: usize = 8;

#[derive(Default)]
struct Count {
    sessions: usize,
    records: usize,
}

/// The credentials that were at a limit when they were last counted.
#[derive(Default)]
pub struct RecordShares(BTreeMap<u64, Count>);

impl RecordShares {
    pub fn count(&mut self, cx: &mut Context, sessions: &Sessions) {
        self.0.clear();
        for (id, session) in &mut cx.clocks_mut().sessions {
            if session.credential.is_none() {
                session.credential = sessions.of(*id).and_then(|client| client.credential());
            }
            let count = self.0.entry(session.credential.unwrap_or_default()).or_default();
            count.sessions += 1;
            count.records += session.completed.len();
        }
        let limit = cx.config.limits.records;
        self.0.retain(|_, count| count.records.max(FEW * count.sessions) >= limit);
    }

    /// Whether the shard remembers the session, or has room to.
    pub fn admits(&self, cx: &Context, credential: u64, session: SessionId) -> bool {
        self.0.get(&credential).is_none_or(|count| {
            FEW * count.sessions < cx.config.limits.records
                || cx.state.own.sessions.contains_key(&session)
        })
    }

    /// Whether the change may be given a record. Once a credential has used its share, each of its
    /// sessions can still go on by giving a record back, or with its oldest change.
    pub fn has_room(
        &self,
        cx: &Context,
        (credential, session): (u64, SessionId),
        &Request { seq, answered_below, .. }: &Request,
    ) -> bool {
        if !self.0.contains_key(&credential) {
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
