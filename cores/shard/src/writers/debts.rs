//! The writers that have been asked to flush or to give their buffer up, and have not done so.
//!
//! Renewing a hold must not be enough to keep a file's readers waiting for ever. But an honest writer
//! can take any time if the store is slow, so only **good time** counts against a debt: time in which
//! the server's own [`Canary`] blocks were stored promptly, and neither a gateway nor the shard itself
//! kept this writer waiting.
//!
//! After a write lease of good time in which it has committed nothing, the writer is **late**, and those
//! who wait for it get an error. It keeps its writes, since no shard can tell a thin link from ill will.
//! A writer **defaults**, and is evicted, only if it has not even answered a reminder in such a time.
//!
//! A thief can trickle, say that it is uploading, or have a gateway or the shard keep it waiting. So those excuse a writer for
//! only so long.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::message::ToClient;
use baton_protocol::{Id, SessionId};

use super::liveness::Liveness;
use crate::context::Context;
use crate::interface::Canary;
use crate::sessions::Sessions;
use crate::state::ServiceTime;
use crate::waiting::Wait;

/// Links take turns at a gateway, so this is time for some thousands of honest mounts to empty their
/// buffers through one.
const LEASES_WHEN_DELAYED: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owed {
    /// An answer to a flush request with at least this nonce.
    Flush(u64),
    Buffer,
}

struct Debt {
    writer: SessionId,
    owed: Owed,
    /// When the writer was first asked, or last reminded.
    asked: ServiceTime,
    /// From the first reminder on.
    overdue: Option<Overdue>,
}

struct Overdue {
    /// Since the first reminder, or since the writer last told those who wait that it cannot flush.
    waited: Counted,
    /// An answer with a lower one ends no wait that began since.
    least_nonce: u64,
    /// Since the first reminder, or since the writer last answered one.
    ignored: Counted,
    answered: Option<ServiceTime>,
    /// No canary has told of the time since then.
    until: ServiceTime,
    /// Since then, the shard has put off a change of the writer's.
    is_put_off: bool,
}

/// Both are scaled to a store that takes no time.
#[derive(Default)]
struct Counted {
    /// The time in which canaries were prompt.
    store_was_ready: Duration,
    /// The part of that in which nobody kept the writer waiting.
    good: Duration,
}

impl Counted {
    fn is_too_long(&self, write_lease: Duration) -> bool {
        self.good >= write_lease || self.is_beyond_excuse(write_lease)
    }

    fn is_beyond_excuse(&self, write_lease: Duration) -> bool {
        self.store_was_ready >= write_lease * LEASES_WHEN_DELAYED
    }
}

impl Overdue {
    fn starting(cx: &Context) -> Overdue {
        let (waited, ignored) = Default::default();
        Overdue {
            waited,
            least_nonce: 0,
            ignored,
            answered: None,
            until: cx.served(),
            is_put_off: false,
        }
    }

    fn count(&mut self, cx: &Context, writer: SessionId, canary: &Canary) {
        let passed = cx.served().since(std::mem::replace(&mut self.until, cx.served()));
        let was_put_off = std::mem::take(&mut self.is_put_off);
        match canary {
            Canary::Prompt { took, delayed } => {
                // The writer's answers wait for the log.
                let stalled = cx.log.unconfirmed_for(cx.now());
                let one_append = cx.log.append_time().max(stalled);
                let (timing, one_block) = (cx.timing(), one_append.max(*took));
                let scale = timing.write_lease().div_duration_f64(timing.flush_limit(one_block));
                let counted = passed.min(timing.canary_reach()).mul_f64(scale);
                for time in [&mut self.waited, &mut self.ignored] {
                    time.store_was_ready += counted;
                    if !was_put_off && !delayed.may_include(writer) {
                        time.good += counted;
                    }
                }
            }
            Canary::Slow => {}
            // A store that is all but full takes a block now and then, and may never take the writer's.
            Canary::Refused => *self = Overdue::starting(cx),
        }
    }
}

/// A file has one buffering writer at most, so the limit on holds bounds these.
#[derive(Default)]
pub struct Debts {
    by_file: BTreeMap<Id, Debt>,
    overdue: usize,
    /// The writers of those, and whether each has committed anything since the last canary.
    debtors: BTreeMap<SessionId, bool>,
}

impl Debts {
    /// Somebody has begun to wait for the file's writer. To give the buffer up includes flushing it.
    pub fn incur(&mut self, cx: &Context, id: Id, writer: SessionId, owed: Owed) {
        let new = Debt { writer, owed, asked: cx.served(), overdue: None };
        let debt = self.by_file.entry(id).or_insert(new);
        if owed == Owed::Buffer {
            debt.owed = owed;
        }
    }

    pub fn flushed(&mut self, id: Id, writer: SessionId, nonce: u64) {
        if self.of(id, writer).is_some_and(|it| matches!(it.owed, Owed::Flush(at) if at <= nonce)) {
            self.by_file.remove(&id);
        }
    }

    pub fn hold_changed(&mut self, cx: &Context, id: Id) {
        if self.by_file.get(&id).is_some_and(|debt| !debt.stands(cx, id)) {
            self.by_file.remove(&id);
        }
    }

    /// The shard itself has had no room for the writer's flush.
    pub fn forgive(&mut self, id: Id, writer: SessionId) {
        if self.of(id, writer).is_some() {
            self.by_file.remove(&id);
        }
    }

    /// The writer has answered a reminder. Returns whether it owes anything.
    pub fn answered(
        &mut self,
        cx: &Context,
        id: Id,
        writer: SessionId,
        is_uploading: bool,
    ) -> bool {
        let Some(overdue) = self.overdue_of(id, writer) else { return false };
        // It may have been cut off until now. And no canary takes the way that its blocks do.
        if overdue.answered.is_none() || is_uploading {
            overdue.waited.good = Duration::ZERO;
        }
        (overdue.ignored, overdue.answered) = (Counted::default(), Some(cx.served()));
        true
    }

    /// The writer has said that it cannot flush. If that answers a question since it last did, those who
    /// were waiting then wait no more.
    pub fn keeping(&mut self, (id, writer): (Id, SessionId), nonce: u64, next_nonce: u64) {
        if let Some(overdue) = self.overdue_of(id, writer).filter(|it| it.least_nonce <= nonce) {
            (overdue.waited, overdue.least_nonce) = (Counted::default(), next_nonce);
        }
    }

    /// The session has committed writes to some file, so those that it owes may be next.
    pub fn committed(&mut self, session: SessionId) {
        self.debtors.entry(session).and_modify(|has_committed| *has_committed = true);
    }

    /// The shard has a change of the writer's, and cannot make it yet.
    pub fn put_off(&mut self, id: Id, writer: SessionId) {
        self.overdue_of(id, writer).into_iter().for_each(|it| it.is_put_off = true);
    }

    /// A writer that has stopped answering is not late: it is about to be silent, to expire or to default.
    pub fn is_late(&self, cx: &Context, id: Id) -> bool {
        let (timing, served) = (cx.timing(), cx.served());
        self.by_file.get(&id).and_then(|debt| debt.overdue.as_ref()).is_some_and(|it| {
            it.waited.is_too_long(timing.write_lease())
                && it.answered.is_some_and(|at| served.since(at) < 2 * timing.reminder())
        })
    }

    pub fn count_time(&mut self, cx: &Context, canary: &Canary) {
        let canary = match canary {
            _ if cx.store_is_full() => &Canary::Refused,
            Canary::Prompt { .. } if cx.may_change().is_err() => &Canary::Slow,
            _ => canary,
        };
        // A page is as much the store's as a block, and a flush may be queued behind any request.
        let mut paging = BTreeSet::new();
        for (wait, request) in cx.waiting.requests() {
            let op = &request.request.op;
            match wait {
                Wait::Page(_) | Wait::AnyPage => {
                    let is_slow = cx.now() - request.since >= cx.timing().healthy_append();
                    paging.extend(is_slow.then_some(request.session));
                }
                // These are of the client's own making.
                Wait::Ack(_) | Wait::Room(_) => {}
                _ if op.is_change() => self.put_off(op.target(), request.session),
                _ => {}
            }
        }
        for Debt { writer, overdue, .. } in self.by_file.values_mut() {
            let is_paging = matches!(canary, Canary::Prompt { .. }) && paging.contains(writer);
            let canary = if is_paging { &Canary::Slow } else { canary };
            let Some(overdue) = overdue else { continue };
            overdue.count(cx, *writer, canary);
            if self.debtors.get(writer) == Some(&true) {
                overdue.waited.good = Duration::ZERO;
            }
        }
        self.debtors.values_mut().for_each(|has_committed| *has_committed = false);
    }

    /// Asks the overdue writers again, since those who waited may have been refused and have gone.
    /// Returns each writer that has defaulted, with one of its files.
    pub fn pursue(
        &mut self,
        cx: &mut Context,
        (sessions, liveness): (&mut Sessions, &Liveness),
        nonce: u64,
    ) -> BTreeMap<SessionId, Id> {
        self.by_file.retain(|id, debt| debt.stands(cx, *id));
        let (timing, mut defaulters) = (cx.timing(), BTreeMap::new());
        for (&id, debt) in &mut self.by_file {
            // Its answers are behind its flushes.
            if sessions.of(debt.writer).is_some_and(|it| it.is_lagging(cx)) {
                debt.overdue.iter_mut().for_each(|it| it.ignored.good = Duration::ZERO);
            }
            // It cannot be reminded. Those who wait for it too long get an error, and it keeps its writes.
            if let Some(called) = sessions.kept_out.called(debt.writer)
                && !sessions.is_linked(debt.writer)
                && let Some(overdue) = debt.overdue.as_mut().filter(|it| it.answered < Some(called))
            {
                (overdue.ignored, overdue.answered) = (Counted::default(), Some(called));
            }
            // Nobody may have been able to tell it where the file is.
            if !sessions.is_linked(debt.writer)
                && liveness.may_be_astray(cx, &cx.state.own.holds[&(id, debt.writer)])
            {
                debt.overdue.iter_mut().for_each(|it| (it.ignored, it.waited) = Default::default());
            }
            let is_behind = sessions.of(debt.writer).is_some_and(|it| it.is_behind(cx));
            let has_defaulted = |it: &Overdue| match is_behind {
                true => it.ignored.is_beyond_excuse(timing.write_lease()),
                false => it.ignored.is_too_long(timing.write_lease()),
            };
            if debt.overdue.as_ref().is_some_and(has_defaulted) {
                defaulters.insert(debt.writer, id);
            } else if cx.served().since(debt.asked) >= timing.reminder() {
                debt.remind(cx, sessions, id, nonce);
            }
        }
        let overdue = || self.by_file.values().filter(|debt| debt.overdue.is_some());
        self.overdue = overdue().count();
        let has_committed = |writer| self.debtors.get(&writer) == Some(&true);
        self.debtors = overdue().map(|debt| (debt.writer, has_committed(debt.writer))).collect();
        defaulters
    }

    /// How many debts were overdue when they were last pursued.
    pub fn overdue(&self) -> usize {
        self.overdue
    }

    fn of(&mut self, id: Id, writer: SessionId) -> Option<&mut Debt> {
        self.by_file.get_mut(&id).filter(|debt| debt.writer == writer)
    }

    fn overdue_of(&mut self, id: Id, writer: SessionId) -> Option<&mut Overdue> {
        self.of(id, writer)?.overdue.as_mut()
    }
}

impl Debt {
    fn stands(&self, cx: &Context, id: Id) -> bool {
        let hold = cx.state.own.holds.get(&(id, self.writer));
        hold.is_some_and(|hold| hold.buffers() && !hold.is_evicted)
    }

    fn remind(&mut self, cx: &mut Context, sessions: &mut Sessions, id: Id, nonce: u64) {
        self.overdue.get_or_insert_with(|| Overdue::starting(cx));
        if let Some(client) = sessions.of_mut(self.writer).filter(|client| client.is_linked()) {
            self.asked = cx.served();
            let request = match self.owed {
                Owed::Flush(_) => ToClient::FlushRequest { id, nonce },
                Owed::Buffer => ToClient::Recall { id, nonce },
            };
            client.send(request, &mut cx.io);
            client.send(ToClient::Reminder { id }, &mut cx.io);
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Now;

    use super::*;
    use crate::testkit::*;

    /// Blocks may have a store of their own, and a flush waits for the answer to the one before it.
    #[test]
    fn a_log_that_has_just_become_slow_excuses_a_writer_although_blocks_are_quick() {
        let mut cx = context();
        let mut overdue = Overdue::starting(&cx);
        let canary = Canary::Prompt { took: Duration::ZERO, delayed: Default::default() };
        for _ in 0..15 {
            for _ in 0..4 {
                cx.set_time(Now { tick: cx.now() + LEASE / 8, wall: cx.wall() });
                cx.poll_log();
            }
            make_durable(&mut cx);
            overdue.count(&cx, SessionId(1), &canary);
        }
        let counted = overdue.waited.good;
        assert!((LEASE..3 * LEASE).contains(&counted), "{counted:?} of 15 s have counted");
    }
}
