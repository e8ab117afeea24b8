//! The requests of a file take their time while nobody waits for them, since groups cost the servers less.
//! They are [gathered](crate::requests::Requests::gather) here, and their shard [puts its append off](Op::can_wait).

use baton_protocol::Op;

use super::buffer::Waiter;
use super::file::File;
use crate::requests::Purpose;
use crate::session::Session;

impl File {
    /// Whether a call or another client is waiting for what the file has under way.
    pub fn keeps_somebody_waiting(&self) -> bool {
        let of_batches = self.batches.iter().flat_map(|batch| &batch.waiters);
        let mut waiters = of_batches.chain(&self.after_async_creates);
        waiters.any(|it| !matches!(it, Waiter::Rename(_)))
            || self.is_awaited
            || !self.jobs.is_empty()
            || self.wants_a_hold()
            || !self.loan.is_idle()
    }

    pub fn hurry_if_awaited(&mut self, session: &mut Session) {
        if (self.unregistered > 0 || self.can_wait) && self.keeps_somebody_waiting() {
            self.hurry(session);
        }
    }

    pub fn hurry(&mut self, session: &mut Session) {
        session.stop_gathering();
        if std::mem::take(&mut self.can_wait) && session.unsettled.has_met_witnesses() {
            session.ask(Op::Sync { id: self.id }, Purpose::Hurry);
        }
    }
}
