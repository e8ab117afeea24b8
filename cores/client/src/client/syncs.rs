//! What syncs, renames and operators are told of writes that are [lost](crate::losses) or kept.

use std::ops::Range;

use baton_protocol::Id;

use super::{Core, Moment};
use crate::{Error, Handle, Unstored};

impl Core {
    /// For `close`: fails if the handle's next `fsync` is already bound to.
    pub fn check_writes(&mut self, handle: Handle) -> Result<(), Error> {
        self.files.check_writes(&self.session, handle)
    }

    /// What `fsync` reports, once the file's writes are committed or lost.
    pub fn report_loss(&mut self, handle: Handle) -> Result<(), Error> {
        let id = self.files.report_loss(&self.session, handle)?;
        self.check_complete(id)
    }

    pub fn may_write(&self, handle: Handle) -> bool {
        self.files.is_writer(handle)
    }

    /// Fails if the file lacks a write that has been lost.
    pub fn check_complete(&self, id: Id) -> Result<(), Error> {
        self.session.losses.check(id)
    }

    /// Fails if the client has lost track of which files are incomplete.
    pub fn check_losses_are_known(&self) -> Result<(), Error> {
        self.session.losses.has_overflowed()
    }

    /// Fails once for any losses since the last time, whether or not they have been repaired.
    pub fn report_any_loss(&mut self) -> Result<(), Error> {
        self.session.losses.report_anywhere()
    }

    /// The number of the last loss, from 1, unless all are acknowledged, or mended and reported.
    pub fn last_loss(&self) -> Option<u64> {
        self.session.losses.last()
    }

    /// The incomplete files that follow `after`, in order.
    pub fn incomplete_files(&self, after: Option<Id>) -> impl Iterator<Item = Id> {
        self.session.losses.after(after)
    }

    /// Takes so many of the files of which their shards must be told whether they lack a lost write.
    pub fn take_unrecorded_losses(&mut self, most: usize) -> Vec<(Id, bool)> {
        self.session.losses.take_unrecorded(most)
    }

    /// The shard could not be told.
    pub fn loss_is_unrecorded(&mut self, id: Id) {
        self.session.losses.mark_maybe_lost(id);
    }

    /// The files with a flush from before an expiry. Only its answer will say whether it is lost.
    pub fn in_flight_at_expiry(&self) -> Vec<Id> {
        self.files.in_flight_at_expiry()
    }

    /// The incomplete files, and then those whose writes are being kept.
    pub fn unstored(&self) -> Vec<Unstored> {
        self.session.losses.list().chain(self.files.kept().filter(|_| !self.has_stopped)).collect()
    }

    /// No effect is carried out any more, so whatever is unstored is lost. Returns whether that is news.
    pub fn stop(&mut self) -> bool {
        let is_news = !std::mem::replace(&mut self.has_stopped, true);
        if is_news {
            self.files.note_all_as_lost(&mut self.session);
        }
        is_news
    }

    /// The file has no name any more. Unless it is open here, nobody can miss what it lacks.
    pub fn forget_loss(&mut self, id: Id) {
        if !self.files.is_open(id) {
            self.session.losses.forget(id);
        }
    }

    /// A person accepts these files as they are, so they are no longer incomplete.
    pub fn acknowledge_losses(&mut self, files: &[Id]) {
        self.session.losses.acknowledge(files);
    }

    /// The upper cache has dropped writes of its own, which their callers believe to be made.
    pub fn lost_above(&mut self, id: Id, bytes: Range<u64>, why: &Error) {
        self.session.lose(id, why, vec![bytes]);
    }

    /// A program has stored into these bytes, and a [`Write::Back`](crate::Write::Back) through the
    /// handle has written them. That makes up for whatever was lost there.
    pub fn stored(&mut self, handle: Handle, bytes: Range<u64>) {
        if let Ok(id) = self.files.check_generation(&self.session, handle) {
            self.session.losses.repair(id, bytes);
        }
    }

    /// Whether the file's owner has stored all that it had done when a sync `began`. It has if it
    /// has committed a flush that was asked for since then.
    pub fn owner_has_stored(&self, id: Id, Moment(began): Moment) -> bool {
        self.files.has_flushed_after(id, began)
    }

    /// The directories of which others may show times from before a change of ours.
    pub fn changed_directories(&mut self) -> Vec<Id> {
        self.session.changed.lately(self.session.turn.now)
    }
}
