//! The writers that have been asked to flush or to give their buffer up, and have not done so.
//!
//! Renewing a hold must not be enough to keep a file's readers waiting for ever. But an honest writer
//! can take any time if the store is slow, so only **good time** counts against a debt: time in which
//! the server's own [`Canary`] blocks were stored promptly, and no gateway kept this writer waiting.
//! A writer defaults after a write lease of good time, whatever it says or sends.
//!
//! A thief can have a gateway keep it waiting, by using up the share of its own credential from other
//! sessions. So the gateways' word excuses a writer for only so long.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::message::ToClient;
use baton_protocol::{Id, SessionId};

use crate::context::Context;
use crate::interface::Canary;
use crate::sessions::Sessions;
use crate::state::ServiceTime;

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

/// Both are scaled to a store that takes no time.
struct Overdue {
    /// The time in which canaries were prompt.
    store_was_ready: Duration,
    /// The part of that in which no gateway kept the writer waiting.
    good: Duration,
    /// No canary has told of the time since then.
    until: ServiceTime,
}

impl Overdue {
    fn starting(cx: &Context) -> Overdue {
        Overdue { store_was_ready: Duration::ZERO, good: Duration::ZERO, until: cx.served() }
    }

    fn count(&mut self, cx: &Context, writer: SessionId, canary: &Canary) {
        let passed = cx.served().since(std::mem::replace(&mut self.until, cx.served()));
        match canary {
            Canary::Prompt { took, delayed } => {
                let (timing, one_block) = (cx.timing(), cx.log.latency.max(*took));
                let scale = timing.write_lease().div_duration_f64(timing.flush_limit(one_block));
                let counted = passed.min(timing.canary_reach()).mul_f64(scale);
                self.store_was_ready += counted;
                if !delayed.may_include(writer) {
                    self.good += counted;
                }
            }
            Canary::Slow => {}
            // A store that is all but full takes a block now and then, and may never take the writer's.
            Canary::Refused => *self = Overdue::starting(cx),
        }
    }

    fn has_defaulted(&self, write_lease: Duration) -> bool {
        self.good >= write_lease || self.store_was_ready >= write_lease * LEASES_WHEN_DELAYED
    }
}

/// A file has one buffering writer at most, so the limit on holds bounds these.
#[derive(Default)]
pub struct Debts {
    by_file: BTreeMap<Id, Debt>,
    overdue: usize,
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

    pub fn count_time(&mut self, cx: &Context, canary: &Canary) {
        let canary = match canary {
            _ if cx.store_is_full() => &Canary::Refused,
            Canary::Prompt { .. } if cx.may_change().is_err() => &Canary::Slow,
            _ => canary,
        };
        for Debt { writer, overdue, .. } in self.by_file.values_mut() {
            overdue.iter_mut().for_each(|overdue| overdue.count(cx, *writer, canary));
        }
    }

    /// Asks the overdue writers again, since those who waited may have been refused and have gone.
    /// Returns each writer that has defaulted, with one of its files.
    pub fn pursue(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        nonce: u64,
    ) -> BTreeMap<SessionId, Id> {
        self.by_file.retain(|id, debt| debt.stands(cx, *id));
        let (timing, mut defaulters) = (cx.timing(), BTreeMap::new());
        for (&id, debt) in &mut self.by_file {
            if debt.overdue.as_ref().is_some_and(|it| it.has_defaulted(timing.write_lease())) {
                defaulters.insert(debt.writer, id);
            } else if cx.served().since(debt.asked) >= timing.reminder() {
                debt.remind(cx, sessions, id, nonce);
            }
        }
        self.overdue = self.by_file.values().filter(|debt| debt.overdue.is_some()).count();
        defaulters
    }

    /// How many debts were overdue when they were last pursued.
    pub fn overdue(&self) -> usize {
        self.overdue
    }

    fn of(&mut self, id: Id, writer: SessionId) -> Option<&mut Debt> {
        self.by_file.get_mut(&id).filter(|debt| debt.writer == writer)
    }
}

impl Debt {
    fn stands(&self, cx: &Context, id: Id) -> bool {
        let hold = cx.state.own.holds.get(&(id, self.writer));
        hold.is_some_and(|hold| hold.buffers() && !hold.is_evicted)
    }

    fn remind(&mut self, cx: &mut Context, sessions: &mut Sessions, id: Id, nonce: u64) {
        self.asked = cx.served();
        self.overdue.get_or_insert_with(|| Overdue::starting(cx));
        if let Some(client) = sessions.of_mut(self.writer).filter(|client| client.is_linked()) {
            let request = match self.owed {
                Owed::Flush(_) => ToClient::FlushRequest { id, nonce },
                Owed::Buffer => ToClient::Recall { id },
            };
            client.send(request, &mut cx.io);
        }
    }
}
