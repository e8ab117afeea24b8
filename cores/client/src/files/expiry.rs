//! What becomes of the files when the client expires.
//!
//! One hold's end is the end of all: every file loses what it has buffered, fails the changes that
//! wait in it, and gives up its locks and its right to write, whichever shard they are at. The locks
//! go only once no shard can make a change that was asked for under them.
//!
//! A client that expires only because a neighbour has lost a lock still has its holds. Each buffered write was
//! made while that lock stood, and no other client has seen the file without it. So those are committed as usual.

use baton_protocol::{Id, Release, Seq, Tick};

use super::Files;
use super::file::{Change, File, Job};
use super::state::loan::Lapse;
use super::state::locks::Locks;
use crate::Error;
use crate::session::Session;

/// What an expiry does to the writes that have returned.
#[derive(Clone, Copy, PartialEq)]
pub enum Buffers {
    Lost,
    Spared,
}

impl Files {
    pub fn expire(&mut self, session: &mut Session, buffers: Buffers) {
        let void_before = session.turn.write_lease.void_below();
        session.requests.void_all(&mut session.turn, &mut session.links);
        // No file may move on before all have let go, or it could send something of the old life.
        for file in self.files.values_mut() {
            if std::mem::take(&mut file.has_lost_claim) || file.claim().is_some() {
                for writer in &file.writers {
                    self.handles.get_mut(writer).expect("it is open").fail_reads();
                }
            }
            self.dirty -= file.cost();
            file.abandon(session, buffers, void_before);
            self.dirty += file.cost();
        }
        for id in self.files.keys().copied().collect::<Vec<_>>() {
            self.update(session, id, |_, _| {});
        }
    }

    pub fn in_flight_at_expiry(&self) -> Vec<Id> {
        self.files.values().filter(|file| file.was_in_flight()).map(|file| file.id).collect()
    }

    pub fn is_in_flight_at_expiry(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.was_in_flight())
    }
}

impl File {
    fn was_in_flight(&self) -> bool {
        self.is_abandoned && self.is_dirty()
    }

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

    /// Whether we or a neighbour may still make a change under a lock from before the expiry.
    pub fn must_keep_old_locks(&self, session: &mut Session) -> bool {
        let turn = &mut session.turn;
        self.has_old_exclusive_lock && !turn.reached(turn.write_lease.old_locks_until())
            || self.has_old_locks && session.requests.may_void_changes_be_made(turn)
    }

    /// An earlier expiry has made the requests below `void_before` void.
    fn abandon(&mut self, session: &mut Session, buffers: Buffers, void_before: Seq) {
        // Only the shard knows whether it has made a flush that is in flight.
        let in_flight =
            if let Some(Change::Flush { batches, .. }) = self.change { batches } else { 0 };
        let is_spared = buffers == Buffers::Spared && self.loan.lapse.is_none();
        self.is_flush_spared = is_spared
            && in_flight > 0
            && !self.may_fail_first_batch()
            && (self.is_flush_spared || self.flush_sent >= void_before);
        if is_spared && in_flight == 0 && self.may_fail_first_batch() {
            self.fail_first_batch(session, &Error::Lost);
        } else if !is_spared && (self.batches.len() > in_flight || !self.buffer.is_empty()) {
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
        let may_gain = matches!(self.change, Some(Change::Acquire { .. }));
        self.is_abandoned |=
            self.may_have_lock() || !is_spared && (may_gain || self.grant().is_some());
        self.has_old_locks |= self.may_have_lock();
        self.has_old_exclusive_lock |= self.locks.any_is_exclusive();
        // The stores into its pages will be refused, perhaps only after the hold has been released.
        if self.marking.has_pages() {
            self.lose_marked(session, &[]);
        }
        if !self.writers.is_empty() {
            self.cut_short();
        }
        self.writers.clear();
        self.loan.lapse = None;
        (self.locks, self.last_lock) = (Locks::default(), None);
    }
}
