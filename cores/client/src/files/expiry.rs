//! What becomes of the files when the client expires.
//!
//! One hold's end is the end of all: every file loses what it has buffered, fails the changes that
//! wait in it, and gives up its locks and its right to write, whichever shard they are at. The locks
//! go only once no shard can make a change that was asked for under them.

use baton_protocol::{Id, Release, Tick};

use super::Files;
use super::file::{Change, File, Job};
use super::loan::Lapse;
use super::locks::Locks;
use crate::Error;
use crate::session::Session;

impl Files {
    pub fn expire(&mut self, session: &mut Session) {
        // No file may move on before all have let go, or it could send something of the old life.
        for file in self.files.values_mut() {
            if std::mem::take(&mut file.has_lost_claim) || file.claim().is_some() {
                for writer in &file.writers {
                    self.handles.get_mut(writer).expect("it is open").fail_reads();
                }
            }
            self.dirty -= file.cost();
            file.abandon(session);
            self.dirty += file.cost();
        }
        for id in self.files.keys().copied().collect::<Vec<_>>() {
            self.update(session, id, |_, _| {});
        }
    }

    pub fn in_flight_at_expiry(&self) -> Vec<Id> {
        let files = self.files.values().filter(|file| file.is_abandoned && file.is_dirty());
        files.map(|file| file.id).collect()
    }
}

impl File {
    /// When the hold was last confirmed, if somebody would lose something by its end. A hold that
    /// only keeps an open file alive is simply taken again.
    pub fn claim(&self) -> Option<Tick> {
        let lapse = self.loan.lapse.map(|lapse| lapse.confirmed);
        lapse.or_else(|| self.claim_if(self.was_written || self.loan.has_pages()))
    }

    fn claim_if(&self, was_written: bool) -> Option<Tick> {
        let hold = self.hold.as_ref().filter(|_| !self.is_abandoned)?;
        let is_writing = hold.grant.is_some() && was_written && !self.writers.is_empty();
        let matters = is_writing || self.may_have_lock() || self.has_unflushed();
        matters.then_some(hold.confirmed)
    }

    /// A first write makes a claim of a grant, which may have ended while it was none.
    pub fn is_grant_in_doubt(&self, session: &Session) -> bool {
        let (lease, now) = (&session.turn.write_lease, session.turn.now);
        let granted = self.hold.as_ref().filter(|hold| hold.grant.is_some() && !self.was_written);
        granted.is_some_and(|hold| lease.would_be_in_doubt(hold.confirmed, now))
    }

    fn may_have_lock(&self) -> bool {
        !self.locks.is_empty() || matches!(self.change, Some(Change::Lock { .. }))
    }

    /// The shard has ended the hold. If that was an eviction, it keeps the locks until we release them.
    pub fn hold_ended(&mut self, session: &mut Session) {
        self.has_lost_claim |= self.claim_if(self.was_written).is_some();
        if let Some(confirmed) = self.claim().filter(|_| !self.has_lost_claim) {
            self.loan.lapse.get_or_insert(Lapse { confirmed, heard: session.turn.now });
        }
        session.has_expired |= self.has_lost_claim;
        if self.has_buffer() {
            session.losses.mark_maybe_lost(self.id);
        }
        if self.has_unflushed() {
            self.drop_batches(session, 0, Error::Lost);
        }
        let has_locks = self.has_old_locks || (self.has_lost_claim && !self.locks.is_empty());
        self.released(session, if has_locks { Release::Write } else { Release::Hold });
    }

    fn abandon(&mut self, session: &mut Session) {
        // Only the shard knows whether it has made a flush that is in flight.
        let in_flight =
            if let Some(Change::Flush { batches, .. }) = self.change { batches } else { 0 };
        if self.batches.len() > in_flight || !self.buffer.is_empty() {
            self.drop_batches(session, in_flight, Error::Lost);
        }
        for job in std::mem::take(&mut self.jobs) {
            match job {
                Job::Write(ticket, ..) | Job::SetAttr(ticket, _) | Job::Lock(Some(ticket), _) => {
                    session.turn.done(ticket, Err(Error::Lost));
                }
                Job::Lock(None, _) => {}
            }
        }
        let may_gain = matches!(self.change, Some(Change::Acquire { .. } | Change::Lock { .. }));
        self.is_abandoned |= may_gain || self.grant().is_some() || !self.locks.is_empty();
        self.has_old_locks |= self.may_have_lock();
        self.writers.clear();
        self.loan.lapse = None;
        (self.locks, self.last_lock) = (Locks::default(), None);
    }
}
