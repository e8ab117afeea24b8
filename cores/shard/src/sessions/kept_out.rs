//! The clients that call, and that the server does not let in. They can renew nothing, and that is not their
//! doing, so each call counts in place of a renewal. A dead client makes no calls, however large the crowd.

use baton_protocol::{SessionId, Tick};
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::state::ServiceTime;

#[derive(Default)]
pub struct KeptOut {
    /// The last call of each that has a hold, so the limit on holds bounds these.
    holders: FxHashMap<SessionId, (ServiceTime, Tick)>,
    last: Option<ServiceTime>,
}

impl KeptOut {
    pub fn note(&mut self, cx: &Context, session: SessionId) {
        self.last = Some(cx.served());
        if cx.state.hold_counts.has_any(session) {
            self.holders.insert(session, (cx.served(), cx.now()));
        }
    }

    pub fn called(&self, holder: SessionId) -> Option<ServiceTime> {
        self.holders.get(&holder).map(|(served, _)| *served)
    }

    /// The same by the clock, which runs on while the store refuses the log.
    pub fn called_at(&self, holder: SessionId) -> Option<Tick> {
        self.holders.get(&holder).map(|(_, at)| *at)
    }

    pub fn has_holders(&self) -> bool {
        !self.holders.is_empty()
    }

    /// Whether a client is being kept out. It may have a removed file open, and be unable to take its hold.
    pub fn is_anybody(&self, cx: &Context) -> bool {
        self.last.is_some_and(|at| cx.served().since(at) < cx.timing().redirection())
    }

    pub fn forget_old(&mut self, cx: &Context) {
        self.holders.retain(|session, (served, _)| {
            cx.served().since(*served) < cx.timing().write_lease()
                && cx.state.hold_counts.has_any(*session)
        });
    }
}
