//! The handles through which files are open, and what each may still do.

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error as Refusal, FILE_SIZE_MAX, Id, Lock, LockMode, Timestamp};

use super::file::Job;
use super::{Files, Write};
use crate::estate::{Cause, OpeningEstate};
use crate::session::Session;
use crate::{Access, Error, Generation, Handle, OpenFile, Ticket};

pub(super) struct Opening {
    /// `None` until the create that opens it is answered.
    id: Option<Id>,
    access: Access,
    generation: Generation,
    has_written: bool,
    /// Some write through it was no append.
    has_placed: bool,
    /// Its file has lost a write while it was open.
    has_lost: bool,
    fails_reads: bool,
    fail_next_write: Option<Error>,
    fail_next_sync: Option<Error>,
}

impl Opening {
    pub fn is_bound(&self) -> bool {
        self.id.is_some()
    }

    pub fn file(&self) -> Option<Id> {
        self.id
    }

    pub fn fail_reads(&mut self) {
        self.fails_reads = true;
    }

    /// Writes that may have come through this handle have been dropped.
    pub fn lost(&mut self, why: &Error) {
        self.has_lost = true;
        (self.fail_next_write, self.fail_next_sync) = (Some(why.clone()), Some(why.clone()));
    }

    pub fn bequeath(&self, session: &Session, handle: Handle) -> Option<OpeningEstate> {
        let Opening {
            id,
            access,
            generation,
            has_written,
            has_placed,
            has_lost,
            fails_reads,
            ref fail_next_write,
            ref fail_next_sync,
        } = *self;
        Some(OpeningEstate {
            handle,
            id: id?,
            access,
            generation,
            permit: session.requests.permit_of(OpenFile { id: id?, handle }),
            has_written,
            has_placed,
            has_lost,
            fails_reads,
            fail_next_write: fail_next_write.as_ref().map(Cause::of),
            fail_next_sync: fail_next_sync.as_ref().map(Cause::of),
        })
    }

    /// It has yet to be bound.
    pub fn inherit(estate: &OpeningEstate) -> Opening {
        Opening {
            id: None,
            access: estate.access,
            generation: estate.generation,
            has_written: estate.has_written,
            has_placed: estate.has_placed,
            has_lost: estate.has_lost,
            fails_reads: estate.fails_reads,
            fail_next_write: estate.fail_next_write.map(Cause::error),
            fail_next_sync: estate.fail_next_sync.map(Cause::error),
        }
    }

    /// Whether it was opened before the client last expired.
    fn is_old(&self, session: &Session) -> bool {
        self.generation != session.turn.write_lease.generation()
    }
}

impl Files {
    pub fn reserve_handle(&mut self, generation: Generation, access: Access) -> Handle {
        self.last_handle += 1;
        let opening = Opening {
            id: None,
            access,
            generation,
            has_written: false,
            has_placed: false,
            has_lost: false,
            fails_reads: false,
            fail_next_write: None,
            fail_next_sync: None,
        };
        self.handles.insert(Handle(self.last_handle), opening);
        Handle(self.last_handle)
    }

    pub fn bind(&mut self, session: &mut Session, handle: Handle, id: Id) {
        let Some(opening) = self.handles.get_mut(&handle) else { return };
        opening.id = Some(id);
        let is_writer = opening.access == Access::Write && !opening.is_old(session);
        self.entry(session, id).opened(session, handle, is_writer);
    }

    pub fn close(&mut self, session: &mut Session, handle: Handle) {
        if let Some(id) = self.handles.remove(&handle).and_then(|opening| opening.id) {
            let mut writers = self.files.get(&id).into_iter().flat_map(|file| &file.writers);
            let is_written =
                writers.any(|it| self.handles.get(it).is_some_and(|it| it.has_written));
            self.update(session, id, |file, session| {
                file.closed(session, handle);
                // Stores into pages come through no handle until they are written back.
                file.was_written &= is_written || file.loan.has_pages();
            });
        }
    }

    /// The handle and its file, if it may still change anything.
    fn opening(&mut self, session: &Session, handle: Handle) -> Result<(Id, &mut Opening), Error> {
        let opening = self.handles.get_mut(&handle).ok_or_else(|| why_closed(session))?;
        if opening.is_old(session) && !is_off(Defence::OldHandlesAreFenced) {
            return Err(Error::Lost);
        }
        Ok((opening.id.ok_or(Error::BadHandle)?, opening))
    }

    /// The handle's file, unless the handle was opened before the client expired.
    pub fn check_generation(&mut self, session: &Session, handle: Handle) -> Result<Id, Error> {
        self.opening(session, handle).map(|(id, _)| id)
    }

    /// Whether the handle may read, however old it is.
    pub fn reads_on(&self, handle: Handle) -> bool {
        self.handles.get(&handle).is_some_and(|opening| !opening.fails_reads)
    }

    pub fn write(
        &mut self,
        session: &mut Session,
        ticket: Ticket,
        handle: Handle,
        write: Write,
        mtime: Timestamp,
    ) {
        let checked =
            self.opening(session, handle).and_then(|(id, opening)| match opening.access {
                Access::Read => Err(Error::BadHandle),
                _ if id.is_directory() => Err(Refusal::IsDirectory.into()),
                _ if write.end() > FILE_SIZE_MAX => Err(Refusal::TooLarge.into()),
                Access::Write => {
                    opening.has_written = true;
                    opening.has_placed |= !write.is_an_append();
                    opening.fail_next_write.take().map_or(Ok(id), Err)
                }
            });
        match checked {
            Ok(id) => self.submit(session, id, Job::Write(ticket, write, mtime)),
            Err(error) => session.turn.done(ticket, Err(error)),
        }
    }

    pub fn lock(&mut self, session: &mut Session, ticket: Ticket, handle: Handle, lock: Lock) {
        let opened = self.handles.get(&handle).and_then(|it| it.id);
        match self.opening(session, handle) {
            Ok((id, _)) => self.submit(session, id, Job::Lock(Some(ticket), lock)),
            Err(error) => {
                // The owner may have locked the file again through a newer handle.
                if let Some(id) = opened.filter(|_| lock.mode == LockMode::Unlock) {
                    self.submit(session, id, Job::Lock(None, lock));
                }
                session.turn.done(ticket, Err(error));
            }
        }
    }

    pub fn check_writes(&mut self, session: &Session, handle: Handle) -> Result<(), Error> {
        self.opening(session, handle)?.1.fail_next_sync.clone().map_or(Ok(()), Err)
    }

    pub fn has_written(&self, handle: Handle) -> bool {
        self.handles.get(&handle).is_some_and(|it| it.has_written)
    }

    pub fn has_only_appended(&self, handle: Handle) -> bool {
        self.handles.get(&handle).is_some_and(|it| it.has_written && !it.has_placed)
    }

    pub fn has_lost(&self, handle: Handle) -> bool {
        self.handles.get(&handle).is_some_and(|it| it.has_lost)
    }

    pub fn is_writer(&self, handle: Handle) -> bool {
        self.handles.get(&handle).is_some_and(|it| it.access == Access::Write)
    }

    /// Fails if something was lost while the handle was open. Otherwise returns its file.
    pub fn report_loss(&mut self, session: &Session, handle: Handle) -> Result<Id, Error> {
        if self.is_writer(handle) {
            self.opening(session, handle)?.1.fail_next_write = None;
        }
        let opening = self.handles.get_mut(&handle).ok_or_else(|| why_closed(session))?;
        opening.fail_next_sync.take().map_or(opening.id.ok_or(Error::BadHandle), Err)
    }
}

/// A client that ends closes its handles, of which their users know nothing.
fn why_closed(session: &Session) -> Error {
    if session.is_ending { Error::ShutDown } else { Error::BadHandle }
}
