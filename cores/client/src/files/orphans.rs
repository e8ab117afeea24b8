//! The changes of a file whose callers have gone. None is begun, and one that has left is withdrawn.
//!
//! A write that has been taken into a batch takes the batch with it. Linux sends a mount one write
//! of an inode at a time. Should a batch have other writers all the same, it is seen through, and no
//! lock is given up meanwhile.

use baton_protocol::LockMode;

use super::Files;
use super::file::{Change, File, Job};
use super::state::buffer::Waiter;
use crate::requests::Purpose;
use crate::session::Session;
use crate::{Error, Ticket};

impl Files {
    pub fn withdraw(&mut self, session: &mut Session, gone: Ticket) {
        if let Some(id) = self.files.values().find(|file| file.works_for(gone)).map(|it| it.id) {
            self.update(session, id, |file, session| file.withdraw(session, gone));
        } else if self.files.values().flat_map(File::batched_writers).any(|it| it == gone) {
            session.turn.orphaned_writes.insert(gone);
        }
    }
}

impl Job {
    /// An unlock goes on without its caller.
    fn is_for(&self, caller: Ticket) -> bool {
        match self {
            Job::Write(ticket, ..) | Job::SetAttr(ticket, _) => *ticket == caller,
            Job::Lock(ticket, lock) => *ticket == Some(caller) && lock.mode != LockMode::Unlock,
        }
    }
}

impl File {
    fn works_for(&self, caller: Ticket) -> bool {
        self.jobs.iter().any(|job| job.is_for(caller))
            || self.is_writing_only_for(caller)
            || matches!(self.change,
                Some(Change::SetAttr(ticket, _) | Change::Lock { ticket: Some(ticket), .. })
                    if ticket == caller)
    }

    /// The callers whose writes are in a batch.
    fn batched_writers(&self) -> impl Iterator<Item = Ticket> {
        self.batches.iter().flat_map(|batch| &batch.waiters).filter_map(|waiter| match waiter {
            Waiter::Write { ticket, .. } => Some(*ticket),
            _ => None,
        })
    }

    fn is_writing_only_for(&self, caller: Ticket) -> bool {
        self.may_fail_first_batch() && self.batched_writers().eq([caller])
    }

    fn withdraw(&mut self, session: &mut Session, gone: Ticket) {
        if let Some(at) = self.jobs.iter().position(|job| job.is_for(gone)) {
            self.jobs.remove(at);
            session.turn.done(gone, Err(Error::Lost));
        } else if let Some(Change::SetAttr(..) | Change::Flush { .. }) = self.change {
            let is_ours = |purpose| matches!(purpose, Purpose::FileChange(id) if id == self.id);
            session.requests.orphan(&mut session.turn, &mut session.links, is_ours);
        } else if self.is_writing_only_for(gone) {
            self.fail_first_batch(session, &Error::Lost);
        } else {
            self.cancel_lock(session, gone);
        }
    }
}
