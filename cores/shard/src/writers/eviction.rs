//! Ending a session's holds on an operator's word, or because it will not flush.
//!
//! Each shard is told by itself, and logs it, so that it survives a takeover and follows a move. But
//! a hold can slip through by moving from a shard that has not been told to one that has. So each says
//! for how long none can have left it, and the operator asks again unless that covers the whole round.
//!
//! An evicted client may not know it yet. Other shards go on making its changes until their deadlines, and
//! the other mounts of its machine count on its locks for a write lease. So those stay until the client gives
//! them up, or that lease ends.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::{Eviction, Id, SessionId, Tick};

use crate::context::Context;
use crate::interface::Event;
use crate::sessions::Sessions;
use crate::state::{Edit, Lsn, SubtreeState};

/// How long departures are remembered. It is longer than any round that an operator waits for.
const MEMORY: Duration = Duration::from_secs(10);
const UNANSWERED_MAX: usize = 1024;
/// An eviction passes over all holds, so one round of housekeeping makes no more than this many.
const DEFAULTERS_PER_ROUND: usize = 16;

#[derive(Default)]
pub struct Evictions {
    /// When a move last finished taking away a hold of each session.
    departures: BTreeMap<SessionId, Tick>,
    /// Which holds left before then is not known.
    known_since: Tick,
    /// The answers to give once the log is durable that far.
    unanswered: VecDeque<(Lsn, Event)>,
}

impl Evictions {
    /// A move has finished taking this state away.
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
    let holds = subtree.holds.iter().filter(|(_, hold)| !hold.is_evicted || !hold.locks.is_empty());
    holds.map(|((_, session), _)| *session)
}

impl Evictions {
    /// A client that linked during a replay was greeted without the news of its eviction.
    pub fn close_early_links(cx: &mut Context, sessions: &mut Sessions) {
        let evicted = cx.state.own.sessions.iter().filter(|(_, it)| it.evicted.is_some());
        for session in evicted.map(|(id, _)| *id).collect::<Vec<_>>() {
            sessions.close(cx, session);
        }
    }

    /// Takes one step of an operator's eviction. Returns whether it could.
    pub fn evict(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        (session, step): (SessionId, Eviction),
        number: u64,
    ) -> bool {
        if !cx.is_serving() || self.unanswered.len() >= UNANSWERED_MAX {
            cx.io.report(Event::Evicted { number, settled_for: None, newest: None });
            return false;
        }
        if let Eviction::Order(ordered) = step {
            cx.log(Edit::Evict(session, ordered));
            sessions.close(cx, session);
        }

        let Evictions { departures, known_since, unanswered } = self;
        let mut leaving = cx.state.outbox.values();
        let settled_for = match leaving.any(|(_, it)| holders(&it.subtree).any(|it| it == session))
        {
            true => Duration::ZERO,
            false => cx.now() - *departures.get(&session).unwrap_or(known_since),
        };
        let answer = Event::Evicted { number, settled_for: Some(settled_for), newest: None };
        unanswered.push_back((cx.log.latest, answer));
        self.answer(cx);
        true
    }

    /// Such a client goes on renewing, and so counts on its holds. Only an eviction tells it otherwise.
    pub fn evict_defaulters(
        cx: &mut Context,
        sessions: &mut Sessions,
        defaulters: BTreeMap<SessionId, Id>,
    ) {
        for (session, file) in defaulters.into_iter().take(DEFAULTERS_PER_ROUND) {
            cx.log(Edit::Evict(session, cx.wall()));
            sessions.close(cx, session);
            cx.io.report(Event::Defaulted { session, file });
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.unanswered.len() <= UNANSWERED_MAX);
        assert!(self.unanswered.iter().all(|(lsn, _)| cx.log.durable < *lsn));
    }

    /// Reports the evictions that are durable now.
    pub fn answer(&mut self, cx: &mut Context) {
        while let Some((_, answer)) = self.unanswered.pop_front_if(|it| cx.log.await_durable(it.0))
        {
            cx.io.report(answer);
        }
    }
}
