//! What a sync, a close or a rename is told of [lost writes](crate::losses).

use std::ops::Range;

use baton_protocol::Id;

use super::Files;
use crate::losses::Missing;
use crate::{Access, Core, Error, Handle};

impl Files {
    /// Makes the next `fsync` of every open file fail, after a loss that may concern any of them.
    pub fn fail_next_syncs(&mut self, why: &Error) {
        self.handles.values_mut().for_each(|opening| opening.fail_next_sync = Some(why.clone()));
    }
}

impl Core {
    /// For `close`: fails if the handle's next `fsync` is already bound to.
    pub fn check_writes(&mut self, handle: Handle) -> Result<(), Error> {
        let (_, opening) = self.files.opening(&self.session, handle)?;
        opening.fail_next_sync.clone().map_or(Ok(()), Err)
    }

    /// What `fsync` reports, once the file's writes are committed or lost.
    pub fn report_loss(&mut self, handle: Handle) -> Result<(), Error> {
        if self.files.handles.get(&handle).is_some_and(|it| it.access == Access::Write) {
            self.check_generation(handle)?;
        }
        let opening = self.files.handles.get_mut(&handle).ok_or(Error::BadHandle)?;
        if opening.access == Access::Write {
            opening.fail_next_write = None;
        }
        opening.fail_next_sync.take().map_or(Ok(()), Err)?;
        self.session.losses.check(opening.id.ok_or(Error::BadHandle)?)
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

    /// The incomplete files that follow `after`, in order.
    pub fn incomplete_files(&self, after: Option<Id>) -> impl Iterator<Item = Id> {
        self.session.losses.after(after)
    }

    /// The file has no name any more. Unless it is open here, nobody can miss what it lacks.
    pub fn forget_loss(&mut self, id: Id) {
        if self.files.files.get(&id).is_none_or(|file| file.handles == 0) {
            self.session.losses.forget(id);
        }
    }

    /// Until the matching [`Core::end_write_back`], no write to the file makes up for a lost one.
    pub fn begin_write_back(&mut self, id: Id) {
        self.session.losses.begin_write_back(id);
    }

    pub fn end_write_back(&mut self, id: Id) {
        self.session.losses.end_write_back(id);
    }

    /// The upper cache has dropped writes of its own, which their callers believe to be made.
    pub fn lost_above(&mut self, id: Id, bytes: Range<u64>, why: &Error) {
        self.session.lose(id, why, vec![Missing::Bytes(bytes)]);
    }
}
