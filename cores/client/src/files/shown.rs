//! Has other clients wait for the writes that an upper cache may have shown.
//!
//! Once a write has returned, Linux can tell the new size without asking: as the offset after an append, or
//! by `statx` with `AT_STATX_DONT_SYNC`. So no write stays in the buffer before the shard has logged
//! an [`Op::Show`], which lasts until a flush leaves nothing behind.

use baton_protocol::{Op, Tick, Token};

use super::file::{Change, File};
use super::{Answered, Write};
use crate::session::Session;

#[derive(Default)]
pub(super) struct Shown {
    /// The hold in which it is logged.
    logged_in: Option<Token>,
    /// The shard has refused, so until then writes go through.
    pub refused_until: Tick,
}

impl Shown {
    /// For a flush that is being sent, or a release that has been made. Returns whether others must still wait.
    pub fn ends_unless(&mut self, leaves_writes: bool) -> bool {
        self.logged_in.take_if(|_| !leaves_writes);
        self.logged_in.is_some()
    }
}

impl File {
    /// Whether other clients could pass this write by, if it were buffered now. A store into a mapping
    /// changes no size, and has returned long ago.
    pub fn could_be_missed(&self, session: &Session, write: &Write) -> bool {
        session.config.has_upper_cache
            && !write.is_of_a_mapping()
            && self.hold.as_ref().is_none_or(|hold| Some(hold.token) != self.shown.logged_in)
    }

    pub fn have_others_wait(&mut self, session: &mut Session) {
        if let (Some(hold), None) = (&self.hold, &self.change) {
            self.send(session, Change::Show, Op::Show { id: self.id, token: hold.token });
        }
    }

    pub fn show_answered(&mut self, session: &mut Session, answer: Answered) {
        match answer {
            Ok(_) => self.shown.logged_in = self.hold.as_ref().map(|it| it.token),
            Err(_) => self.shown.refused_until = session.turn.now + session.config.leases.write,
        }
    }
}
