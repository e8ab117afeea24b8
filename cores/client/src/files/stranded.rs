//! The calls that wait for a file while the store refuses its shard's log. They all fail, and the
//! file [keeps](super::kept) what it has buffered.

use baton_protocol::{Id, LockMode};

use super::Files;
use super::file::{Change, File, Job};
use super::state::buffer::Waiter;
use super::state::kept::Step;
use crate::Error;
use crate::error::StoreRefusal;
use crate::session::Session;

impl Files {
    /// Whether the file's change in flight is one that its callers are still waiting for.
    pub fn may_withdraw(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| match file.change {
            Some(Change::SetAttr(..)) => true,
            Some(Change::Flush { .. }) => file.may_fail_first_batch(),
            _ => false,
        })
    }

    /// The change that has been withdrawn may have been made, and its callers cannot wait to know.
    pub fn abandon_change(&mut self, session: &mut Session, id: Id, why: StoreRefusal) {
        self.files.get(&id).inspect(|file| file.leave_in_doubt(session, why.unknown_outcome()));
    }

    /// `refusal_for` says which files are stranded.
    pub fn fail_waiting_calls(
        &mut self,
        session: &mut Session,
        refusal_for: impl Fn(Id) -> Option<StoreRefusal>,
    ) {
        let stranded = |it: &File| Some((it.id, refusal_for(it.id)?));
        for (id, why) in Vec::from_iter(self.files.values().filter_map(stranded)) {
            self.update(session, id, |file, session| file.strand(session, why));
        }
    }
}

impl File {
    /// Tells the callers of the change in flight that it may or may not have been made.
    pub fn leave_in_doubt(&self, session: &mut Session, unknown: Error) {
        if let Some(Change::SetAttr(ticket, _)) = self.change {
            return session.turn.done(ticket, Err(unknown));
        }
        for waiter in self.batches.front().into_iter().flat_map(|batch| &batch.waiters) {
            if let Waiter::Write { ticket, .. } = waiter {
                session.turn.done(*ticket, Err(unknown.clone()));
            }
        }
    }

    fn strand(&mut self, session: &mut Session, why: StoreRefusal) {
        if self.may_fail_first_batch() && !matches!(self.change, Some(Change::Flush { .. })) {
            self.fail_first_batch(session, &why.error());
        }
        let turn = &mut session.turn;
        self.jobs.retain_mut(|job| match job {
            // The lock is given up as soon as that can be logged.
            Job::Lock(ticket, lock) if lock.mode == LockMode::Unlock => {
                ticket.take().inspect(|it| turn.done(*it, Err(why.unknown_outcome())));
                true
            }
            Job::SetAttr(ticket, _) | Job::Lock(Some(ticket), _) => {
                turn.done(*ticket, Err(why.error()));
                false
            }
            Job::Lock(None, _) | Job::Write(..) => true,
        });
        if let Some(Change::Lock { ticket: Some(ticket), lock, cancelled }) = &mut self.change {
            // A lock that turns out to have been granted is taken back.
            *cancelled |= lock.mode != LockMode::Unlock;
            turn.done(*ticket, Err(why.unknown_outcome()));
        }
        self.stop_waiting_for_hold(session);
        self.refuse_borrowers(session, &why.error());
        self.refused(session, Step::Log, why.error());
    }
}
