//! Lets a program see the size and the times of writes that are only in the buffer.
//!
//! Other clients pass a writer that is silent, and would then see less than was shown here. So first the shard
//! logs that they must wait for this one: see [`Op::Show`]. That lasts until a flush leaves nothing behind.

use baton_protocol::{Id, Op, Tick, Token};

use super::buffer::{Batch, Waiter};
use super::file::{Change, File};
use super::{Answered, Files};
use crate::session::Session;
use crate::{Answer, Ticket};

#[derive(Default)]
pub(super) struct Shown {
    /// The hold in which it is logged, or will be as soon as the file is.
    logged_in: Option<Token>,
    /// That was asked for with the file's creation, and nobody has needed it yet.
    is_unused: bool,
    /// The shard has refused, so until then the writes are committed instead.
    refused_until: Tick,
    callers: Vec<Ticket>,
}

impl Shown {
    pub fn with_creation(token: Token) -> Shown {
        Shown { logged_in: Some(token), is_unused: true, ..Shown::default() }
    }

    pub fn has_callers(&self) -> bool {
        !self.callers.is_empty()
    }

    /// For a flush that is being sent, or a release that has been made. Returns whether others must still wait.
    pub fn ends_unless(&mut self, session: &mut Session, leaves_writes: bool) -> bool {
        if !leaves_writes {
            session.shows_new_files &= !std::mem::take(&mut self.is_unused);
            self.logged_in = None;
        }
        self.logged_in.is_some()
    }
}

impl Files {
    /// See [`Core::prepare_to_show`](crate::Core::prepare_to_show).
    pub fn prepare_to_show(&mut self, session: &mut Session, ticket: Ticket, id: Id) {
        match self.may_show(id) {
            true => session.turn.done(ticket, Ok(Answer::at(0))),
            false => self.update(session, id, |file, _| file.shown.callers.push(ticket)),
        }
    }

    pub fn may_show(&mut self, id: Id) -> bool {
        self.files.get_mut(&id).is_none_or(File::may_show)
    }
}

impl File {
    fn may_show(&mut self) -> bool {
        if self.buffer.is_empty() && !self.batches.back().is_some_and(Batch::is_accepted) {
            return true;
        }
        self.shown.is_unused = false;
        !self.is_abandoned
            && self.hold.as_ref().is_some_and(|it| Some(it.token) == self.shown.logged_in)
    }

    pub fn advance_shown(&mut self, session: &mut Session) {
        if self.shown.callers.is_empty() {
            return;
        }
        let must_commit = self.is_kept()
            || self.is_recalled()
            || self.is_abandoned
            || session.turn.now < self.shown.refused_until;
        let token = self.hold.as_ref().map(|it| it.token).filter(|_| !must_commit);
        if self.may_show() {
            self.shown.callers.drain(..).for_each(|it| session.turn.done(it, Ok(Answer::at(0))));
        } else if let Some(token) = token {
            if self.change.is_none() && self.unregistered == 0 {
                self.send(session, Change::Show, Op::Show { id: self.id, token });
            }
        } else {
            for ticket in std::mem::take(&mut self.shown.callers) {
                self.flush_and_wait(session, Waiter::Reader(ticket));
            }
        }
    }

    pub fn show_answered(&mut self, session: &mut Session, answer: Answered) {
        if answer.is_ok() {
            self.shown.logged_in = self.hold.as_ref().map(|it| it.token);
            session.shows_new_files |= self.is_delegated();
        } else {
            self.shown.refused_until = session.turn.now + session.config.leases.write;
        }
    }
}
