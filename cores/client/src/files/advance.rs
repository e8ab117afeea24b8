//! Chooses a file's next step, and passes each answer to the step that has asked for it.

use baton_protocol::{Error as Refusal, Lock, LockMode, Op, Outcome, Release, Tick};

use super::file::{Answered, Change, File, Job, Progress};
use super::state::kept::Step;
use crate::session::Session;
use crate::{Answer, Error};

impl File {
    /// Does all that can be done now, given what the `others` have buffered. Returns whether a write
    /// waits for them to make room.
    pub fn advance(&mut self, session: &mut Session, others: usize) -> bool {
        if session.has_expired {
            // Every job is about to fail, and must not take a new hold first.
            return false;
        }
        self.is_abandoned &= self.hold.is_some() || self.change.is_some();
        self.has_old_locks &= self.is_abandoned;
        self.has_old_exclusive_lock &= self.is_abandoned;
        self.is_awaited &= self.has_unflushed();
        self.fail_beyond_its_tenure(session);
        self.advance_kept(session);
        self.advance_loan(session);
        let room = session.pace.limit().saturating_sub(others);
        let mut progress = Progress::Done;
        while matches!(progress, Progress::Done) && !self.jobs.is_empty() {
            progress = self.try_next_job(session, room);
        }
        let release = self.wanted_release().filter(|_| !self.is_resting(session));
        let release = release.and_then(|release| match self.must_keep_old_locks(session) {
            // Its readers are waiting for the record of what it has lost.
            true => self.marking.has_lost().then_some(Release::Write),
            false => Some(release),
        });
        // A write that waits only for its mark is about to join the buffer.
        let is_marking = matches!(self.change, Some(Change::Mark { .. }));
        if !self.jobs.is_empty() && !is_marking || release.is_some() {
            self.seal(session);
        }
        if self.change.is_none() {
            if self.must_reconcile() {
                self.reconcile(session);
            } else if !self.batches.is_empty() {
                if self.may_commit(session) {
                    self.commit(session, release);
                }
            } else if let Some(release) = release
                && !self.blank_mark_before_release(session)
            {
                self.release(session, release);
            }
        }
        if self.may_upload() {
            self.start_uploads(session, false);
        }
        self.advance_watch(session);
        matches!(progress, Progress::OutOfRoom)
    }

    fn try_next_job(&mut self, session: &mut Session, room: usize) -> Progress {
        let (lease, now) = (&session.turn.write_lease, session.turn.now);
        // No page is lent while a neighbour is in doubt, so these stores come before any of its lock's next holder.
        let is_in_doubt = lease.doubts_own_claims(now)
            || lease.doubts_neighbours(now) && !self.is_write_back_awaited()
            || matches!(self.jobs[0], Job::Write(..)) && self.is_grant_in_doubt(session);
        // Whatever was written before a change of attributes or locks goes before it, if it can.
        let is_its_turn = match self.is_kept() && self.jobs[0].overtakes_kept_writes() {
            true => self.change.is_none(),
            false => self.is_quiet() && !self.is_recalled(),
        };
        match &self.jobs[0] {
            _ if self.is_abandoned => return Progress::Waiting,
            Job::Write(..) | Job::SetAttr(..) if is_in_doubt => {
                // Otherwise the answer to what is on its way will tell whether the hold stands.
                if self.is_quiet() {
                    self.renew_if_due(session);
                }
                return Progress::Waiting;
            }
            Job::Write(_, write, _)
                if write.tenure().is_some_and(|it| Some(it) != self.tenure()) =>
            {
                self.fail_next_job(session, Refusal::Raced.into());
                return Progress::Done;
            }
            Job::Write(..) => return self.try_write(session, room),
            Job::Lock(ticket, lock) if self.change.is_none() && self.locks.is_needless(lock) => {
                ticket.iter().for_each(|ticket| session.turn.done(*ticket, Ok(Answer::at(0))));
                self.jobs.pop_front();
                return Progress::Done;
            }
            // A change of a caller that has been killed must not come after the lock's next holder.
            Job::Lock(_, Lock { mode: LockMode::Unlock, .. })
                if session.requests.may_orphans_be_made(&mut session.turn) =>
            {
                return Progress::Waiting;
            }
            _ if !is_its_turn || self.must_reconcile() => return Progress::Waiting,
            Job::Lock(..) if self.hold.is_none() => {
                self.acquire(session, None);
                return Progress::Waiting;
            }
            Job::Lock(..) | Job::SetAttr(..) => {}
        }
        let id = self.id;
        match (self.jobs.pop_front(), &self.hold) {
            (Some(Job::SetAttr(ticket, change)), _) => {
                let in_flight = Change::SetAttr(ticket, Box::new(change.clone()));
                self.send(session, in_flight, Op::SetAttr { id, change });
            }
            (Some(Job::Lock(ticket, lock)), Some(hold)) => {
                let op = Op::Lock { id, token: hold.token, lock };
                self.send(session, Change::Lock { ticket, lock, cancelled: false }, op);
            }
            _ => unreachable!("every other case has returned"),
        }
        Progress::Done
    }

    /// The change in flight, first sent at `asked`, has been answered.
    pub fn changed(&mut self, session: &mut Session, asked: Tick, answer: Answered) {
        let change = self.change.take().expect("only a change in flight is answered");
        let expired = matches!(answer, Err(Error::Refused(Refusal::Expired)));
        if let (Some(hold), Ok(_)) = (&mut self.hold, &answer)
            && !matches!(change, Change::SetAttr(..))
        {
            hold.renewed = hold.renewed.max(asked);
            hold.confirmed = hold.confirmed.max(asked);
        }
        // The shard keeps the mark of a hold that it has failed to release, and records nothing.
        if matches!(change, Change::Release(_))
            && answer.is_err()
            && !expired
            && self.marking.has_lost()
        {
            session.losses.note_unmarked(self.id);
        }
        let is_spared = std::mem::take(&mut self.is_flush_spared);
        match change {
            Change::Flush { .. } if is_spared && matches!(answer, Err(Error::Lost)) => {}
            Change::SetAttr(ticket, change)
                if matches!(answer, Err(Error::Refused(Refusal::Truncated))) =>
            {
                self.jobs.push_front(Job::SetAttr(ticket, *change));
                self.truncated();
            }
            Change::SetAttr(ticket, change) => {
                if answer.is_ok() {
                    if let Some(size) = change.size {
                        session.losses.cut(self.id, size);
                    }
                    self.overtaken_by(session, &change);
                }
                session.turn.done(ticket, answer);
            }
            // Even if the lock was granted, it goes with the hold.
            Change::Lock { ticket, .. } if self.is_abandoned => {
                ticket.into_iter().for_each(|ticket| session.turn.done(ticket, Err(Error::Lost)));
            }
            Change::Lock { ticket, lock, .. } if expired => {
                if self.locks.is_empty() {
                    self.jobs.push_front(Job::Lock(ticket, lock));
                } else if let Some(ticket) = ticket {
                    session.turn.done(ticket, Err(Error::Lost));
                }
                self.hold_ended(session);
            }
            Change::Lock { ticket, lock, cancelled } => {
                if answer.is_ok() {
                    let undoable = ticket.filter(|_| lock.mode != LockMode::Unlock);
                    self.last_lock = undoable.map(|ticket| (ticket, self.locks.undoing(lock)));
                    self.locks.apply(lock);
                }
                if let Some(ticket) = ticket {
                    session.turn.done(ticket, answer);
                    if cancelled {
                        self.cancel_lock(session, ticket);
                    }
                }
            }
            // There was nothing left to lose.
            Change::Release(Release::Hold) => {
                if expired && self.has_buffer() {
                    session.losses.mark_maybe_lost(self.id);
                }
                self.released(session, Release::Hold);
            }
            _ if expired => self.hold_ended(session),
            Change::Release(release) => self.released(session, release),
            Change::Show => self.show_answered(session, answer),
            Change::Mark { mark, for_pages } => {
                self.mark_answered(session, *mark, for_pages, answer)
            }
            Change::Reconcile => self.reconciled(session, answer),
            // The log could not take this refusal when it was made, so it says nothing of the present.
            Change::Flush { .. }
                if matches!(answer, Err(Error::Refused(Refusal::NoSpace)))
                    && self.is_kept()
                    && !self.is_writing_through()
                    && session.turn.now - asked > session.config.leases.read =>
            {
                self.taken(Step::Commit);
            }
            Change::Flush { batches, then, stays_marked } => {
                if !stays_marked && answer.is_ok() {
                    self.marking.flushed(then.is_some());
                }
                self.flushed(session, batches, then, answer);
            }
            Change::Acquire { to_write, for_pages } => match answer.map(|answer| answer.outcome) {
                Ok(Outcome::Held { token, grant }) => {
                    self.held(session, token, asked, grant);
                    self.hold.iter_mut().for_each(|hold| hold.is_for_keeps |= for_pages);
                    if to_write {
                        self.taken(Step::Commit);
                    }
                }
                // It has outlasted the shard's memory. Whatever needs the hold asks again.
                Err(Error::Refused(Refusal::Forgotten)) => {}
                answer if for_pages => {
                    self.refuse_borrowers(session, &answer.err().unwrap_or(Error::BadAnswer));
                }
                Ok(_) => self.refused_hold(session, to_write, Error::BadAnswer),
                Err(error) => self.refused_hold(session, to_write, error),
            },
        }
    }
}
