//! What syncs, renames and operators are told of writes that are [lost](crate::losses) or kept.

use std::ops::Range;

use baton_protocol::{Id, Mark, MarkReport};

use super::{Core, Moment};
use crate::{Error, Findings, Handle, OpenFile, Review, Unstored};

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

    /// The same, but for a loss from before the handle was opened, if the file has only been appended to since.
    pub fn report_own_loss(&mut self, handle: Handle) -> Result<(), Error> {
        let id = self.files.report_loss(&self.session, handle)?;
        if self.files.has_lost(handle) || self.session.losses.is_rewritten(id) {
            self.check_complete(id)
        } else {
            Ok(())
        }
    }

    pub fn has_only_appended(&self, handle: Handle) -> bool {
        self.files.has_only_appended(handle)
    }

    pub fn has_written(&self, handle: Handle) -> bool {
        self.files.has_written(handle)
    }

    /// Whether the file may lack a lost write, going by the inodes that we have been told.
    pub fn is_suspect(&self, id: Id) -> bool {
        self.session.losses.is_suspect(id) || self.is_in_flight_at_expiry(id)
    }

    /// Whether it is one of [`Core::in_flight_at_expiry`].
    pub fn is_in_flight_at_expiry(&self, id: Id) -> bool {
        self.files.is_in_flight_at_expiry(id)
    }

    /// Whether we would have been told of another mount's writes to the file, or of their loss.
    pub fn has_usable_inode(&mut self, id: Id) -> bool {
        let crate::session::Session { turn, links, cache, .. } = &mut self.session;
        cache.inode(turn, links, id).is_some()
    }

    /// For a call that is about to send [`Op::Marks`](baton_protocol::Op::Marks) for one file.
    pub fn begin_review(&self) -> Review {
        self.session.losses.begin_review()
    }

    /// Takes in all that the shard has answered.
    pub fn review(&mut self, id: Id, review: Review, reports: &[MarkReport]) -> Findings {
        let is_settled = self.files.are_losses_settled(id);
        self.session.losses.review(&self.session.config, (id, review), reports, is_settled)
    }

    /// See [`Config::succeeds`](crate::Config::succeeds).
    pub fn succeeds(&self, mark: &Mark) -> bool {
        self.session.config.succeeds(mark)
    }

    /// Whether a sync of everything must fail while the file is incomplete.
    pub fn fails_sync_all(&self, id: Id) -> bool {
        self.session.losses.fails_sync_all(id)
    }

    pub fn is_stub(&self, id: Id) -> bool {
        self.session.losses.leniency(id).is_stub
    }

    /// Whether the file is incomplete only for stores into mappings from before an expiry.
    pub fn lacks_only_old_stores(&self, id: Id) -> bool {
        self.check_complete(id).is_err() && self.session.losses.leniency(id).lacks_only_old_stores
    }

    /// It rises whenever a write of the current generation is lost, or that generation ends.
    pub fn mishaps(&self) -> u64 {
        self.generation().0 + self.session.losses.without_expiry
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

    /// Takes the files of which their shards must be told, each with whether it lacks a write
    /// that no mark covered.
    pub fn take_unrecorded_losses(&mut self) -> Vec<(Id, bool)> {
        self.session.losses.take_unrecorded()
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
    pub fn lost_above(
        &mut self,
        OpenFile { id, handle }: OpenFile,
        bytes: Range<u64>,
        why: &Error,
    ) {
        let is_current = self.files.check_generation(&self.session, handle).is_ok();
        self.session.losses.without_expiry += u64::from(is_current);
        let is_marked = self.files.lose_stores(&mut self.session, id);
        let before = self.session.losses.leniency(id);
        self.session.lose(id, why, vec![bytes], is_marked);
        if !is_current {
            self.session.losses.keep_leniency(id, before);
        }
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
