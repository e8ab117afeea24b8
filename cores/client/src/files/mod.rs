//! Open files, and closed ones that still have something to flush or release.
//!
//! Each [`File`] takes its jobs in order and has one change in flight. Opening costs nothing: a
//! hold is taken only to write, to lock, or to pin a file that no capability covers.

mod async_creates;
mod buffer;
mod expiry;
mod file;
mod flush;
mod hold;
mod locks;
mod reports;
mod stranded;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use baton_protocol::message::ToShard;
use baton_protocol::permission::Permit;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{
    AttrChange, BlockHash, BlockId, Error as Refusal, FILE_SIZE_MAX, FLUSH_INLINE_MAX, Grant, Id,
    Lock, LockMode, Op, Seq, Tick, Timestamp, Token, WINDOW,
};
use bytes::Bytes;

use self::buffer::Waiter;
use self::file::{File, Job};
use crate::cache::CachedInode;
use crate::session::Session;
use crate::{Access, Answer, Attr, Core, Effect, Error, Generation, Handle, LinkId, Ticket, View};

/// A change to a file's data. Each is atomic.
#[derive(Clone, Debug)]
pub enum Write {
    /// At most [`Write::AT_MAX`] bytes.
    At(u64, Bytes),
    /// At most [`Write::APPEND_MAX`] bytes.
    Append(Bytes),
    /// As `At`, of bytes that were partly read from the file in this tenure. If that is over, they
    /// might undo another client's write, and this fails with `Raced`.
    Merged(u64, Bytes, Tenure),
    Punch(Range<u64>),
    ExtendTo(u64),
}

/// An unbroken stretch of time in which no other client can write to a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tenure(u64);

impl Write {
    pub const AT_MAX: usize = WINDOW as usize;
    pub const APPEND_MAX: usize = FLUSH_INLINE_MAX as usize;

    /// How large the file must be allowed to be. An append needs its length on top of the size.
    fn end(&self) -> u64 {
        match self {
            Write::At(offset, data) | Write::Merged(offset, data, _) => {
                offset.saturating_add(data.len() as u64)
            }
            Write::Append(data) => data.len() as u64,
            Write::Punch(_) => 0,
            Write::ExtendTo(size) => *size,
        }
    }
}

#[derive(Default)]
pub(crate) struct Files {
    files: BTreeMap<Id, File>,
    handles: BTreeMap<Handle, Opening>,
    last_handle: u64,
    /// The sum of every file's [`File::cost`].
    dirty: usize,
    /// Files whose next write waits for `dirty` to fall.
    stalled: BTreeSet<Id>,
    /// Some buffer may be waiting for its timer, which a stalled write must not wait for too.
    any_unsealed: bool,
    /// Where the last creates were that had to wait, and how many in a row.
    creating_in: Option<(Id, u64)>,
}

struct Opening {
    /// `None` until the create that opens it is answered.
    id: Option<Id>,
    access: Access,
    generation: Generation,
    fails_reads: bool,
    fail_next_write: Option<Error>,
    fail_next_sync: Option<Error>,
}

impl Core {
    pub fn open(&mut self, id: Id, access: Access) -> Handle {
        self.open_in(self.generation(), id, access)
    }

    /// For a call that began in `generation`, which may be over by now.
    pub fn open_in(&mut self, generation: Generation, id: Id, access: Access) -> Handle {
        let handle = self.files.reserve_handle(generation, access);
        self.files.bind(&mut self.session, handle, id);
        handle
    }

    /// Shows the permit with each request about the file, until the handle is closed.
    pub fn keep_permit(&mut self, open: (Id, Handle), permit: Permit) {
        self.session.requests.keep_permit(open, permit);
    }

    /// What is left is flushed and released in the background.
    pub fn close(&mut self, handle: Handle) {
        self.files.close(&mut self.session, handle);
    }

    /// Fails if the file was being written through the handle when the client expired, since a read
    /// might not show what was written. Other old handles read on.
    pub fn check_open(&mut self, handle: Handle) -> Result<(), Error> {
        match self.files.handles.get(&handle) {
            Some(Opening { fails_reads: false, .. }) => Ok(()),
            _ => self.check_generation(handle),
        }
    }

    /// Fails if the handle was opened before the client expired.
    pub fn check_generation(&mut self, handle: Handle) -> Result<(), Error> {
        self.files.opening(&self.session, handle).map(drop)
    }

    pub fn write(&mut self, ticket: Ticket, handle: Handle, write: Write, mtime: Timestamp) {
        let opening = self.files.opening(&self.session, handle);
        let checked = opening.and_then(|(id, opening)| match opening.access {
            Access::Read => Err(Error::BadHandle),
            _ if id.is_directory() => Err(Refusal::IsDirectory.into()),
            _ if write.end() > FILE_SIZE_MAX => Err(Refusal::TooLarge.into()),
            Access::Write => opening.fail_next_write.take().map_or(Ok(id), Err),
        });
        match checked {
            Ok(id) => self.files.submit(&mut self.session, id, Job::Write(ticket, write, mtime)),
            Err(error) => self.session.turn.done(ticket, Err(error)),
        }
    }

    /// Never waits for another holder: it fails with `Locked`.
    pub fn lock(&mut self, ticket: Ticket, handle: Handle, lock: Lock) {
        let opened = self.files.handles.get(&handle).and_then(|it| it.id);
        match self.files.opening(&self.session, handle) {
            Ok((id, _)) => self.files.submit(&mut self.session, id, Job::Lock(Some(ticket), lock)),
            Err(error) => {
                // The owner may have locked the file again through a newer handle.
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

    /// Whether this client may buffer writes to the file, so that no other can be making any.
    pub fn is_sole_writer(&self, id: Id) -> bool {
        self.files.files.get(&id).is_some_and(|file| file.may_buffer(&self.session))
    }

    /// `None` while other clients may be writing to the file.
    pub fn tenure(&self, id: Id) -> Option<Tenure> {
        self.files.files.get(&id)?.tenure()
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

    /// The outcome of an [`Effect::Upload`](crate::Effect::Upload). Retrying is the driver's job.
    pub fn urgency(&self, id: Id, block: BlockId) -> crate::Urgency {
        self.files.files.get(&id).map_or(crate::Urgency::Unwanted, |file| file.urgency(block))
    }

    pub fn uploaded(&mut self, id: Id, block: BlockId, result: Result<BlockHash, Error>) {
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

    pub fn reserve_handle(&mut self, generation: Generation, access: Access) -> Handle {
        self.last_handle += 1;
        let opening = Opening {
            id: None,
            access,
            generation,
            fails_reads: false,
            fail_next_write: None,
            fail_next_sync: None,
        };
        self.handles.insert(Handle(self.last_handle), opening);
        Handle(self.last_handle)
    }

    /// The handle and its file, if it may still change anything.
    fn opening(&mut self, session: &Session, handle: Handle) -> Result<(Id, &mut Opening), Error> {
        let opening = self.handles.get_mut(&handle).ok_or(Error::BadHandle)?;
        if opening.is_old(session) && !is_off(Defence::OldHandlesAreFenced) {
            return Err(Error::Lost);
        }
        Ok((opening.id.ok_or(Error::BadHandle)?, opening))
    }

    fn entry(&mut self, session: &Session, id: Id) -> &mut File {
        self.files.entry(id).or_insert_with(|| File::new(id, session))
    }

    fn bind(&mut self, session: &mut Session, handle: Handle, id: Id) {
        let Some(opening) = self.handles.get_mut(&handle) else { return };
        opening.id = Some(id);
        let is_writer = opening.access == Access::Write && !opening.is_old(session);
        self.entry(session, id).opened(session, handle, is_writer);
    }

    fn close(&mut self, session: &mut Session, handle: Handle) {
        if let Some(id) = self.handles.remove(&handle).and_then(|opening| opening.id) {
            self.update(session, id, |file, session| file.closed(session, handle));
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
        handle.into_iter().for_each(|handle| self.bind(session, handle, id));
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

    pub fn watch(&mut self, session: &mut Session, id: Id, mut caller: Option<Ticket>) {
        self.update(session, id, |file, session| file.watch(session, &mut caller));
        caller.into_iter().for_each(|ticket| session.turn.done(ticket, Ok(Answer::at(0))));
    }

    /// The shard is revoking the file's inode. A hold cannot be had before we acknowledge that, so
    /// the shard is told at once that one is coming, and that the writer must not overlook us.
    pub fn revoked(&mut self, session: &mut Session, id: Id, link: LinkId) {
        if self.files.get(&id).is_some_and(|file| file.lacks_a_hold(session)) {
            session.turn.send(link, ToShard::Watching { id });
            self.watch(session, id, None);
        }
    }

    /// A change of ours has ended our capability for the inode, and may not have brought a new one.
    pub fn inode_changed(&mut self, session: &mut Session, id: Id) {
        if self.files.get(&id).is_some_and(|file| file.lacks_a_hold(session)) {
            self.update(session, id, |file, session| file.watch_unless_cached(session));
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
            // Too much if it overwrites, but never too little: `tar -S` skips a file with none.
            let buffered = file.buffered_layers().flat_map(|layer| layer.iter()).map(|it| it.len);
            inode.stored = (inode.stored + buffered.sum::<u64>()).min(size);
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
        session.turn.write_lease.set_claim(id, file.claim());
        if file.advance(session, session.config.dirty_bytes.max(1).saturating_sub(others)) {
            self.stalled.insert(id);
        }
        self.dirty = others + file.cost();
        self.any_unsealed |= !file.buffer.is_empty();
        session.turn.write_lease.set_claim(id, file.claim());
        if let Some(loss) = file.loss.take() {
            for handle in &file.writers {
                let opening = self.handles.get_mut(handle).expect("only open handles are listed");
                opening.fail_next_write = Some(loss.clone());
                opening.fail_next_sync = Some(loss.clone());
            }
        }
        if file.is_finished() {
            self.files.remove(&id);
        }
    }
}

impl Opening {
    /// Whether it was opened before the client last expired.
    fn is_old(&self, session: &Session) -> bool {
        self.generation != session.turn.write_lease.generation()
    }
}

pub(crate) type Answered = Result<Answer, Error>;
