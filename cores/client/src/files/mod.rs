//! Open files, and closed ones that still have something to flush or release.
//!
//! Each [`File`] takes its jobs in order and has one change in flight. Opening costs nothing: a
//! hold is taken only to write, to lock, or to pin a file that no capability covers.

mod async_creates;
mod buffer;
mod file;
mod flush;
mod hold;
mod locks;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use baton_protocol::message::ToShard;
use baton_protocol::{
    AttrChange, BlockId, Error as Refusal, FILE_SIZE_MAX, FLUSH_INLINE_MAX, Grant, Id, Lock,
    LockMode, Op, Seq, Tick, Timestamp, Token, WINDOW,
};
use bytes::Bytes;

use self::buffer::Waiter;
use self::file::{File, Job};
use crate::cache::CachedInode;
use crate::session::Session;
use crate::{Access, Answer, Attr, Core, Effect, Error, Handle, LinkId, Ticket, View};

/// Beyond this many closed files with unreported losses, only `syncfs` reports the further ones.
const UNREPORTED_MAX: usize = 16 << 10;

/// A change to a file's data. Each is atomic.
#[derive(Clone, Debug)]
pub enum Write {
    /// At most [`Write::AT_MAX`] bytes.
    At(u64, Bytes),
    /// At most [`Write::APPEND_MAX`] bytes.
    Append(Bytes),
    Punch(Range<u64>),
    ExtendTo(u64),
}

impl Write {
    pub const AT_MAX: usize = WINDOW as usize;
    pub const APPEND_MAX: usize = FLUSH_INLINE_MAX as usize;

    /// How large the file must be allowed to be. An append needs its length on top of the size.
    fn end(&self) -> u64 {
        match self {
            Write::At(offset, data) => offset.saturating_add(data.len() as u64),
            Write::Append(data) => data.len() as u64,
            Write::Punch(_) => 0,
            Write::ExtendTo(size) => *size,
        }
    }
}

#[derive(Default)]
pub(crate) struct Files {
    files: BTreeMap<Id, File>,
    /// `None` until the create that opens it is answered.
    handles: BTreeMap<Handle, Option<Opening>>,
    last_handle: u64,
    /// The sum of every file's [`File::cost`].
    dirty: usize,
    /// Files whose next write waits for `dirty` to fall.
    stalled: BTreeSet<Id>,
    /// Some buffer may be waiting for its timer, which a stalled write must not wait for too.
    any_unsealed: bool,
    /// Losses that the next `fsync` of the file reports.
    unreported: BTreeMap<Id, Error>,
    /// A loss that the next `syncfs` reports.
    unreported_anywhere: Option<Error>,
    /// Where the last creates were that had to wait, and how many in a row.
    creating_in: Option<(Id, u64)>,
}

struct Opening {
    id: Id,
    access: Access,
    /// For good: its later writes would land on top of a gap.
    lost: bool,
    fail_next_write: Option<Error>,
    fail_next_sync: Option<Error>,
}

impl Core {
    pub fn open(&mut self, id: Id, access: Access) -> Handle {
        let handle = self.files.reserve_handle();
        self.files.bind(&mut self.session, handle, id, access);
        handle
    }

    /// What is left is flushed and released in the background.
    pub fn close(&mut self, handle: Handle) {
        self.files.close(&mut self.session, handle);
    }

    /// Fails if the handle has lost its lease.
    pub fn check_open(&mut self, handle: Handle) -> Result<(), Error> {
        self.files.opening(handle).map(drop)
    }

    /// Fails if the next `fsync` is already bound to.
    pub fn check_writes(&mut self, handle: Handle) -> Result<(), Error> {
        self.files.opening(handle)?.fail_next_sync.clone().map_or(Ok(()), Err)
    }

    pub fn write(&mut self, ticket: Ticket, handle: Handle, write: Write, mtime: Timestamp) {
        let checked = self.files.opening(handle).and_then(|opening| match opening.access {
            Access::Read => Err(Error::BadHandle),
            _ if opening.id.is_directory() => Err(Refusal::IsDirectory.into()),
            _ if write.end() > FILE_SIZE_MAX => Err(Refusal::TooLarge.into()),
            Access::Write => opening.fail_next_write.take().map_or(Ok(opening.id), Err),
        });
        match checked {
            Ok(id) => self.files.submit(&mut self.session, id, Job::Write(ticket, write, mtime)),
            Err(error) => self.session.turn.done(ticket, Err(error)),
        }
    }

    /// Never waits for another holder: it fails with `Locked`.
    pub fn lock(&mut self, ticket: Ticket, handle: Handle, lock: Lock) {
        let opened = self.files.handles.get(&handle).and_then(|it| Some(it.as_ref()?.id));
        match self.files.opening(handle).map(|opening| opening.id) {
            Ok(id) => self.files.submit(&mut self.session, id, Job::Lock(Some(ticket), lock)),
            Err(error) => {
                // A lock that waited through the loss was taken under a new hold, and is real.
                if let Some(id) = opened.filter(|_| lock.mode == LockMode::Unlock) {
                    self.files.submit(&mut self.session, id, Job::Lock(None, lock));
                }
                self.session.turn.done(ticket, Err(error));
            }
        }
    }

    /// The caller of [`Core::lock`] has gone without its answer, so it must not get the lock.
    pub fn cancel_lock(&mut self, ticket: Ticket, id: Id) {
        self.files.update(&mut self.session, id, |file, session| file.cancel_lock(session, ticket));
    }

    /// Whether some write to it has returned and is not committed.
    pub fn is_dirty(&self, id: Id) -> bool {
        self.files.files.get(&id).is_some_and(File::is_dirty)
    }

    pub fn dirty_files(&self) -> Vec<Id> {
        self.files.files.iter().filter(|(_, file)| file.is_dirty()).map(|(id, _)| *id).collect()
    }

    /// Done once every write to the file that has returned is committed or lost.
    pub fn flush_and_wait(&mut self, ticket: Ticket, id: Id) {
        if self.is_dirty(id) {
            let waiter = Waiter::Caller(ticket);
            self.files.update(&mut self.session, id, |file, session| {
                file.flush_and_wait(session, waiter)
            });
        } else {
            self.session.turn.done(ticket, Ok(Answer::at(0)));
        }
    }

    /// What `fsync` reports, once the file has settled.
    pub fn report_loss(&mut self, handle: Handle) -> Result<(), Error> {
        let reported = self.files.handles.get(&handle).and_then(|opening| opening.as_ref());
        let of_file = reported.map_or(Ok(()), |opening| {
            self.files.unreported.remove(&opening.id).map_or(Ok(()), Err)
        });
        let opening = self.files.opening(handle)?;
        opening.fail_next_write = None;
        opening.fail_next_sync.take().map_or(of_file, Err)
    }

    pub fn report_loss_of(&mut self, id: Id) -> Result<(), Error> {
        self.files.unreported.remove(&id).map_or(Ok(()), Err)
    }

    /// What `syncfs` reports, once every file has settled.
    pub fn report_any_loss(&mut self) -> Result<(), Error> {
        self.files.unreported_anywhere.take().map_or(Ok(()), Err)
    }

    /// The outcome of an [`Effect::Upload`](crate::Effect::Upload). Retrying is the driver's job.
    pub fn uploaded(&mut self, id: Id, block: BlockId, result: Result<(), Error>) {
        // Its batch was given up before any flush could name it.
        if result.is_ok() && !self.files.files.get(&id).is_some_and(|it| it.is_uploading(block)) {
            self.session.turn.effects.push(Effect::Discard { file: id, block });
        }
        self.files.update(&mut self.session, id, |file, session| {
            file.uploaded(session, block, result);
        });
    }
}

impl Files {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn reserve_handle(&mut self) -> Handle {
        self.last_handle += 1;
        self.handles.insert(Handle(self.last_handle), None);
        Handle(self.last_handle)
    }

    fn opening(&mut self, handle: Handle) -> Result<&mut Opening, Error> {
        let opening = self.handles.get_mut(&handle).and_then(Option::as_mut);
        Some(opening.ok_or(Error::BadHandle)?).filter(|opening| !opening.lost).ok_or(Error::Lost)
    }

    fn entry(&mut self, session: &Session, id: Id) -> &mut File {
        self.files.entry(id).or_insert_with(|| File::new(id, session.turn.now))
    }

    fn bind(&mut self, session: &mut Session, handle: Handle, id: Id, access: Access) {
        let Some(slot) = self.handles.get_mut(&handle) else { return };
        *slot =
            Some(Opening { id, access, lost: false, fail_next_write: None, fail_next_sync: None });
        self.entry(session, id).opened(session, handle, access);
    }

    fn close(&mut self, session: &mut Session, handle: Handle) {
        if let Some(opening) = self.handles.remove(&handle).flatten() {
            self.update(session, opening.id, |file, session| file.closed(session, handle));
        }
    }

    pub fn close_all(&mut self, session: &mut Session) {
        while let Some((&handle, _)) = self.handles.first_key_value() {
            self.close(session, handle);
        }
        for dir in self.files.keys().copied().filter(Id::is_directory).collect::<Vec<_>>() {
            self.recalled(session, dir);
        }
    }

    fn submit(&mut self, session: &mut Session, id: Id, job: Job) {
        self.entry(session, id);
        self.update(session, id, |file, _| file.jobs.push_back(job));
    }

    pub fn set_attr(&mut self, session: &mut Session, ticket: Ticket, id: Id, change: AttrChange) {
        self.submit(session, id, Job::SetAttr(ticket, change));
    }

    /// If the caller has gone, so has the handle, and the hold is released at once.
    pub fn created(
        &mut self,
        session: &mut Session,
        handle: Option<Handle>,
        id: Id,
        (seq, asked): (Seq, Tick),
        grant: Option<Grant>,
    ) {
        self.entry(session, id);
        handle.into_iter().for_each(|handle| self.bind(session, handle, id, Access::Write));
        self.update(session, id, |file, session| file.created(session, Token(seq.0), asked, grant));
    }

    pub fn changed(&mut self, session: &mut Session, id: Id, asked: Tick, answer: Answered) {
        self.update(session, id, |file, session| file.changed(session, asked, answer));
    }

    pub fn refreshed(&mut self, session: &mut Session, id: Id, op: &Op, answer: Answered) {
        self.update(session, id, |file, session| file.refreshed(session, op.token(), answer));
    }

    pub fn flush_requested(&mut self, session: &mut Session, id: Id, link: LinkId, nonce: u64) {
        if id.is_directory() {
            // It is no longer ours alone, and the reader would like to cache it.
            self.recalled(session, id);
        }
        if self.files.get(&id).is_some_and(File::has_unflushed) {
            let waiter = Waiter::FlushRequest { link, nonce };
            self.update(session, id, |file, session| file.flush_and_wait(session, waiter));
        } else {
            session.turn.send(link, ToShard::FlushDone { id, nonce });
        }
    }

    pub fn recalled(&mut self, session: &mut Session, id: Id) {
        self.update(session, id, |file, session| file.recall(session));
    }

    pub fn poll(&mut self, session: &mut Session) {
        for id in self.files.keys().copied().collect::<Vec<_>>() {
            self.update(session, id, |file, session| file.poll(session));
        }
    }

    /// Whether a change of ours has yet to show. The upper cache learns of it only from its caller,
    /// who may have gone by then, so meanwhile it must keep nothing.
    pub fn is_changing(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| !file.jobs.is_empty() || file.is_writing_through())
    }

    pub fn with_buffered_writes(&self, id: Id, attr: &Attr) -> Attr {
        let mut attr = attr.clone();
        if let Some(file) = self.files.get(&id).filter(|file| file.is_dirty()) {
            let inode = Arc::make_mut(&mut attr);
            let size = file.size_over(inode.size);
            inode.stored = (inode.stored + (size - inode.size).min(file.cost() as u64)).min(size);
            inode.size = size;
            file.lay_attributes_over(inode);
        }
        attr
    }

    pub fn view(&self, id: Id, cached: &CachedInode, range: Range<u64>) -> Option<View> {
        let Some(file) = self.files.get(&id).filter(|file| file.is_dirty()) else {
            return cached.layout.view(&cached.attr, cached.attr.size, range);
        };
        let mut view = cached.layout.view(&cached.attr, file.size_over(cached.attr.size), range)?;
        view.overlay(file.buffered_layers());
        Some(view)
    }

    /// Every change to a file goes through here, and is followed by whatever it makes possible.
    fn update(&mut self, session: &mut Session, id: Id, act: impl FnOnce(&mut File, &mut Session)) {
        self.update_one(session, id, act);
        while self.dirty < session.config.dirty_bytes.max(1)
            && let Some(id) = self.stalled.pop_first()
        {
            self.update_one(session, id, |_, _| {});
        }
        if !self.stalled.is_empty() && std::mem::take(&mut self.any_unsealed) {
            self.seal_all(session);
        }
    }

    pub fn seal_all(&mut self, session: &mut Session) {
        for id in self.files.keys().copied().collect::<Vec<_>>() {
            self.update_one(session, id, |file, session| file.seal(session));
        }
    }

    fn update_one(
        &mut self,
        session: &mut Session,
        id: Id,
        act: impl FnOnce(&mut File, &mut Session),
    ) {
        let Some(file) = self.files.get_mut(&id) else { return };
        let others = self.dirty - file.cost();
        act(file, session);
        if file.advance(session, session.config.dirty_bytes.max(1).saturating_sub(others)) {
            self.stalled.insert(id);
        }
        self.dirty = others + file.cost();
        self.any_unsealed |= !file.buffer.is_empty();
        if file.loss.is_some() {
            self.unreported_anywhere.clone_from(&file.loss);
        }
        let of_rights = std::mem::take(&mut file.has_lost_rights).then_some(Error::Lost);
        if let Some(loss) = of_rights.or(file.loss.take()) {
            for handle in &file.writers {
                let opening = self.handles.get_mut(handle).and_then(Option::as_mut);
                let opening = opening.expect("a file lists only handles that are open");
                opening.lost |= loss == Error::Lost;
                opening.fail_next_write = Some(loss.clone());
                opening.fail_next_sync = Some(loss.clone());
            }
            if loss == Error::Lost {
                file.writers.clear();
            }
            if self.unreported.len() < UNREPORTED_MAX {
                self.unreported.insert(id, loss);
            }
        }
        if file.is_finished() {
            self.files.remove(&id);
        }
    }
}

pub(crate) type Answered = Result<Answer, Error>;
