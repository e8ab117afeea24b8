//! The calls that wait for a file while the store refuses its shard. They fail, and the file keeps
//! all that it has buffered. [`crate::stranded`] has the rules.

use baton_protocol::{Id, LockMode};

use super::Files;
use super::buffer::Waiter;
use super::file::{Change, File, Job};
use crate::requests::Purpose;
use crate::session::Session;
use crate::stranded::StoreRefusal;

impl Files {
    /// Whether the file's change in flight is one that its callers are still waiting for.
    pub fn may_withdraw(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| match file.change {
            Some(Change::SetAttr(..)) => true,
            Some(Change::Flush { .. }) => file.is_writing_through(),
            _ => false,
        })
    }

    /// The change that has been withdrawn may have been made, and its callers cannot wait to know.
    pub fn abandon_change(&mut self, session: &mut Session, id: Id, why: StoreRefusal) {
        let Some(file) = self.files.get(&id) else { return };
        let waiters = file.batches.iter().flat_map(|batch| &batch.waiters);
        let mut callers: Vec<_> = waiters
            .filter_map(
                |it| if let Waiter::Write { ticket, .. } = it { Some(*ticket) } else { None },
            )
            .collect();
        if let Some(Change::SetAttr(ticket, _)) = file.change {
            callers.push(ticket);
        }
        callers.into_iter().for_each(|it| session.turn.done(it, Err(why.unknown_outcome())));
    }

    /// `refusal_for` says which files are stranded. Writes that wait for room in the buffers may
    /// be waiting for those, so they fail too, with `any`.
    pub fn fail_waiting_calls(
        &mut self,
        session: &mut Session,
        any: StoreRefusal,
        refusal_for: impl Fn(Id) -> Option<StoreRefusal>,
    ) {
        let lacks_room = |id: &Id| self.stalled.contains(id).then_some(any);
        let files =
            self.files.keys().filter_map(|id| Some((*id, refusal_for(*id).or(lacks_room(id))?)));
        for (id, why) in files.collect::<Vec<_>>() {
            self.update(session, id, |file, session| file.fail_waiting_calls(session, why));
        }
    }
}

impl File {
    fn fail_waiting_calls(&mut self, session: &mut Session, why: StoreRefusal) {
        if self.is_writing_through() && matches!(self.change, Some(Change::Acquire { .. })) {
            self.drop_batches(session, 0, why.error());
        }
        let turn = &mut session.turn;
        let batches = self.batches.iter_mut().map(|batch| &mut batch.waiters);
        for waiters in batches.chain([&mut self.after_async_creates]) {
            waiters.retain(|waiter| {
                let caller = match waiter {
                    Waiter::Caller(ticket) => Some(*ticket),
                    Waiter::Request(request) => match request.1 {
                        Purpose::Call(ticket) | Purpose::CreateOpen(ticket, _) => {
                            why.fails(&request.0).then_some(ticket)
                        }
                        _ => None,
                    },
                    Waiter::Write { .. } | Waiter::FlushRequest { .. } => None,
                };
                caller.inspect(|ticket| turn.done(*ticket, Err(why.error()))).is_none()
            });
        }
        self.jobs.retain_mut(|job| match job {
            Job::Lock(..) if why.is_full => true,
            // The lock is given up as soon as that can be logged.
            Job::Lock(ticket, lock) if lock.mode == LockMode::Unlock => {
                ticket.take().inspect(|it| turn.done(*it, Err(why.unknown_outcome())));
                true
            }
            Job::Lock(None, _) => true,
            Job::Write(ticket, ..) | Job::SetAttr(ticket, _) | Job::Lock(Some(ticket), _) => {
                turn.done(*ticket, Err(why.error()));
                false
            }
        });
        if let Some(Change::Lock { ticket: Some(ticket), lock, cancelled }) = &mut self.change
            && !why.is_full
        {
            // A lock that turns out to have been granted is taken back.
            *cancelled |= lock.mode != LockMode::Unlock;
            turn.done(*ticket, Err(why.unknown_outcome()));
        }
    }
}
