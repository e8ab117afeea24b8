//! The changes of a file whose callers have gone. None is begun, and one that has left is withdrawn.
//!
//! A write that has been taken into a batch is like a buffered one, and is seen through.

use baton_protocol::LockMode;

use super::Files;
use super::file::{Change, File, Job};
use crate::requests::Purpose;
use crate::session::Session;
use crate::{Error, Ticket};

impl Files {
    pub fn withdraw(&mut self, session: &mut Session, gone: Ticket) {
        if let Some(id) = self.files.values().find(|file| file.works_for(gone)).map(|it| it.id) {
            self.update(session, id, |file, session| file.withdraw(session, gone));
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
            || matches!(self.change,
                Some(Change::SetAttr(ticket, _) | Change::Lock { ticket: Some(ticket), .. })
                    if ticket == caller)
    }

    fn withdraw(&mut self, session: &mut Session, gone: Ticket) {
        if let Some(at) = self.jobs.iter().position(|job| job.is_for(gone)) {
            self.jobs.remove(at);
            session.turn.done(gone, Err(Error::Lost));
        } else if let Some(Change::SetAttr(..)) = self.change {
            let is_ours = |purpose| matches!(purpose, Purpose::FileChange(id) if id == self.id);
            session.requests.orphan(&mut session.turn, &mut session.links, is_ours);
        } else {
            self.cancel_lock(session, gone);
        }
    }
}
