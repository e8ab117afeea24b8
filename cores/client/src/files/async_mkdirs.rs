//! Buffered `mkdir`s, which are [buffered creates](super::async_creates) of a [`Subdirectory`].
//!
//! The new directory is filled at once, and the requests for that are sent when its own is answered. Its
//! parent counts it as unregistered until those are answered too. So whoever has waited for a directory can
//! find all that was made below it.
//!
//! [`Subdirectory`]: baton_protocol::Subdirectory

use baton_protocol::{Id, Ino, Seq};

use super::Files;
use super::file::File;
use crate::session::Session;

/// Serials that are set aside make ids longer, so only a client that has made this many directories in a
/// row asks for any.
const RUN_MIN: u64 = 8;
/// The last serial that takes two bytes of an id.
const LONG_SERIAL: u64 = 4095;

/// How far the shard has come with a directory that this client has made by itself.
#[derive(PartialEq)]
pub(super) enum Birth {
    /// Its `mkdir` is unanswered, and these creates wait for that.
    Awaited(Vec<Seq>),
    /// Some creates in it are unanswered.
    Filling,
    Over,
}

impl Files {
    /// Counts a `mkdir` in `dir`, and returns whether it is worth buffering.
    pub(super) fn count_mkdir(&mut self, session: &Session, dir: Id) -> bool {
        let (now, (last, length)) = (session.turn.now, self.mkdirs);
        let goes_on = now - last < session.config.leases.read / 4;
        self.mkdirs = (now, if goes_on { length + 1 } else { 1 });
        self.buffers_mkdirs(session, dir)
    }

    pub fn buffers_mkdirs(&self, session: &Session, dir: Id) -> bool {
        self.mkdirs.1 > RUN_MIN
            && session.subdirectories_refused_until <= session.turn.now
            && dir.subdirectory(LONG_SERIAL, Ino::ROOT).is_subtree()
    }

    /// The nearest directory, from this one up, whose birth is over. It waits for all those between.
    pub(super) fn settled_ancestor(&self, dir: Id) -> Id {
        let is_settled = |id: &Id| self.files.get(id).is_none_or(|it| it.birth == Birth::Over);
        dir.lineage().find(is_settled).expect("no client makes the root")
    }

    /// One of the directory's unregistered names has been answered.
    pub(super) fn one_is_answered(&mut self, session: &mut Session, dir: Id) {
        for dir in dir.lineage() {
            let mut is_over = false;
            self.update(session, dir, |dir, session| {
                dir.one_is_born(session);
                is_over = dir.unregistered == 0
                    && std::mem::replace(&mut dir.birth, Birth::Over) != Birth::Over;
            });
            if !is_over {
                return;
            }
        }
    }
}

impl File {
    /// Whether its own create is unanswered.
    pub fn is_unborn(&self) -> bool {
        match self.id.is_directory() {
            true => matches!(self.birth, Birth::Awaited(_)),
            false => self.unregistered > 0,
        }
    }

    /// Its `mkdir` has been answered. If that has failed, so will the creates that this sends.
    pub fn begin_filling(&mut self, session: &mut Session) {
        if let Birth::Awaited(creates) = std::mem::replace(&mut self.birth, Birth::Filling) {
            creates.into_iter().for_each(|seq| session.send_unawaited(seq));
        }
    }
}
