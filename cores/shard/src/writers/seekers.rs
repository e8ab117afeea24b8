//! The sessions that are known to keep the [rules](baton_protocol::message) of wire 20.
//!
//! Such a **seeker** asks every shard for a hold whose renewal is overdue. So it needs no exporter to send it here,
//! and its holds expire on time after a move. It can also bear the lapse of a grant under which it buffers nothing.
//!
//! None of this is logged. To forget a seeker only makes others wait for it as for an older client.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Id, Level, SessionId, ShardId};

use crate::context::Context;
use crate::peer::Message;
use crate::sessions::Sessions;
use crate::state::{ExportedState, ServiceTime};

const FIRST_WIRE: u16 = 20;

#[derive(Default)]
pub struct Seekers {
    /// When each was last known to be about.
    known: BTreeMap<SessionId, ServiceTime>,
    reviewed: ServiceTime,
}

impl Seekers {
    pub fn linked(&mut self, cx: &Context, session: SessionId, wire: u16) {
        if wire >= FIRST_WIRE {
            self.known.insert(session, cx.served());
        }
    }

    pub fn contains(&self, session: SessionId) -> bool {
        self.known.contains_key(&session)
    }

    pub fn tell_importer(&self, cx: &mut Context, to: ShardId, exported: &ExportedState) {
        let holders = exported.subtree.holds.keys().map(|(_, session)| *session);
        let seekers = BTreeSet::from_iter(holders.filter(|it| self.contains(*it)));
        if cx.io.level() >= Level::L18 && !seekers.is_empty() {
            let (dir, sessions) = (exported.region.root, Vec::from_iter(seekers));
            cx.io.tell(to, Message::Seekers { dir, sessions });
        }
    }

    /// An exporter's word, which can come before its bundle or after it.
    pub fn hear_of(&mut self, cx: &mut Context, dir: Id, sessions: Vec<SessionId>) {
        self.known.extend(sessions.into_iter().map(|it| (it, cx.served())));
        self.stop_excusing(cx, dir);
    }

    /// Lets the seekers' holds below `dir` expire on time.
    pub fn stop_excusing(&self, cx: &mut Context, dir: Id) {
        let holds = cx.clocks_mut().holds.range_mut((dir, SessionId(0))..);
        for ((_, session), hold) in holds.take_while(|((id, _), _)| id.is_under(&dir)) {
            hold.is_sought |= self.contains(*session);
        }
    }

    /// A seeker that has gone is remembered until its holds have run out.
    pub fn forget_old(&mut self, cx: &Context, sessions: &Sessions) {
        let (served, timing) = (cx.served(), cx.timing());
        if served.since(self.reviewed) < timing.read_lease() {
            return;
        }
        self.reviewed = served;
        self.known.retain(|session, seen| {
            if sessions.of(*session).is_some() {
                *seen = served;
            }
            served.since(*seen) < timing.write_lease() + timing.read_lease()
        });
    }
}
