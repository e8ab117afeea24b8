//! Changes that return at once, because their homes are delegated to this client.
//!
//! A change is buffered only if the cache shows that no shard could refuse it. It is then made in
//! the cache and joins the [queue](crate::queue), from which [`batches`](super::batches) sends it.
//! If the cache loses it first, whoever needs it waits for the queue and then asks the shard.

use std::sync::Arc;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{
    BUFFERED_EXTRAS_MAX, Buffered, BufferedChange, Delegation, Entry, Flush, Id, Inode, Kind, Name,
    NameHash, NewInode, Op, Timestamp, Token,
};

use super::buffer::Marks;
use super::file::File;
use super::{Files, Write};
use crate::losses::Missing;
use crate::requests::Purpose;
use crate::session::Session;
use crate::waiter::Waiter;
use crate::{Access, Answer, Attr, Core, Handle, Ticket};

/// Why a change has not been buffered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unbuffered {
    /// Try again after [`Core::wait_to_buffer`].
    NotYet,
    /// Ask a shard, and wait for its answer.
    Never,
}

use Unbuffered::{Never, NotYet};

fn require(condition: bool) -> Result<(), Unbuffered> {
    if condition { Ok(()) } else { Err(Never) }
}

impl Core {
    /// Creates a file, a symlink or a directory. With `open`, the file is also opened for writing.
    pub fn create_buffered(
        &mut self,
        (dir, name): (Id, &Name),
        new: &NewInode,
        open: bool,
        at: Timestamp,
    ) -> Result<(Entry, Option<Handle>), Unbuffered> {
        let Core { session, files } = self;
        require(session.config.buffer_names && session.name_is(dir, name, None))?;
        let is_plain = matches!(new.kind, Kind::Symlink | Kind::Directory) && !open;
        let mut inode = new.born(Default::default(), dir, at);
        require((is_plain || new.kind == Kind::File) && inode.extra_bytes() < BUFFERED_EXTRAS_MAX)?;
        require(new.xattrs.iter().all(|(name, _)| name != baton_protocol::FILE_CAPABILITIES))?;
        require(new.xattrs.len() <= baton_protocol::NEW_XATTRS_MAX)?;
        let owners = [session.live_inode(dir)?.uid, new.uid];
        let token = files.admit(session, &[dir], &owners)?;

        let entry = session.delegations.allocate(dir, new.kind).ok_or(Never)?;
        inode.ino = entry.ino;
        session.cache.bear(dir, entry.id, Arc::new(inode));
        let change = BufferedChange::Create { dir, name: name.clone(), new: new.clone(), entry };
        files.enqueue(session, Buffered { at, change });
        if !open {
            return Ok((entry, None));
        }
        let handle = files.reserve_handle(session.turn.write_lease.generation(), Access::Write);
        files.bind(session, handle, entry.id);
        files.update(session, entry.id, |file, _| file.delegated = Some(token));
        Ok((entry, Some(handle)))
    }

    /// Makes a link, an unlink, a rename or a change of attributes.
    pub fn change_buffered(
        &mut self,
        change: BufferedChange,
        at: Timestamp,
    ) -> Result<(), Unbuffered> {
        let Core { session, files } = self;
        require(session.config.buffer_names)?;
        let mut owners = Vec::new();
        for (dir, name, before, _) in change.names() {
            require(session.name_is(dir, name, before))?;
            owners.push(session.live_inode(dir)?.uid);
        }
        match &change {
            BufferedChange::Link { entry, .. } => {
                require(!entry.id.is_directory() && session.losses.check(entry.id).is_ok())?;
                let inode = session.live_inode(entry.id)?;
                require((inode.ino, inode.kind) == (entry.ino, entry.kind))?;
            }
            // Losing a rename that replaces a file, or that publishes a tree, must fail the rename.
            BufferedChange::Rename(it) => {
                require(it.replaced.is_none() && !it.exchange && !it.entry.id.is_directory())?;
                require(session.losses.check(it.entry.id).is_ok())?;
            }
            BufferedChange::Unlink { entry, .. } if entry.id.is_directory() => {
                session.live_inode(entry.id)?;
                let Session { turn, links, cache, .. } = session;
                let page = cache.page(turn, links, entry.id, NameHash(0));
                require(page.is_some_and(|page| page.names.is_empty() && !page.more))?;
            }
            BufferedChange::Unlink { .. } => {}
            BufferedChange::SetAttr { id, change } => {
                let mut inode = Inode::clone(&*session.live_inode(*id)?);
                owners.push(inode.uid);
                require(change.size.is_none() && !change.gives_capabilities())?;
                require(change.apply_to(&mut inode, at).is_ok())?;
                let name_bytes = change.xattr.as_ref().map_or(0, |(name, ..)| name.len());
                require(inode.extra_bytes().max(name_bytes) <= BUFFERED_EXTRAS_MAX)?;
                owners.push(inode.uid);
            }
            BufferedChange::Create { .. } | BufferedChange::Write(_) => return Err(Never),
        }
        let inodes = change.inodes();
        files.admit(session, &inodes, &owners)?;

        // What has been written to the file goes ahead of the change that may publish it.
        for id in inodes {
            files.update(session, id, |file, session| file.seal(session));
        }
        if let BufferedChange::Unlink { entry, .. } = change {
            files.queue_writes_in(session, entry.id);
            session.delegations.begin_removal(entry.id);
        }
        files.enqueue(session, Buffered { at, change });
        Ok(())
    }

    /// Done when whatever made a change [`Unbuffered::NotYet`] may have passed.
    pub fn wait_to_buffer(&mut self, ticket: Ticket) {
        self.session.turn.stats.awaited_requests += 1;
        self.session.retries.push(ticket);
        if self.session.queue.has_room() && !self.session.delegations.is_asking() {
            self.session.wake_retries();
        }
    }

    /// Whether changes in the directory are being buffered, so that no other client caches its names.
    pub fn has_delegation(&self, dir: Id) -> bool {
        self.session.usable_delegation(dir).is_some()
    }
}

impl Session {
    fn name_is(&mut self, dir: Id, name: &Name, entry: Option<Entry>) -> bool {
        let cached = self.cache.name(&mut self.turn, &mut self.links, dir, name);
        cached.is_some_and(|cached| cached.value == entry)
    }

    /// The inode, if it is cached and has a name.
    fn live_inode(&mut self, id: Id) -> Result<Attr, Unbuffered> {
        let cached = self.cache.inode(&mut self.turn, &mut self.links, id);
        cached.map(|(it, _)| it.attr.clone()).filter(|attr| attr.nlink > 0).ok_or(Never)
    }

    /// Makes the change in the cache, and queues it.
    fn enqueue(&mut self, buffered: Buffered) {
        let (change, now) = (&buffered.change, self.turn.now);
        self.cache.foresee(&buffered);
        self.requests.protect(&change.caps());
        for (dir, name, ..) in change.names() {
            self.losses.repair(dir, Missing::Name(name.hashed()));
        }
        if let BufferedChange::SetAttr { id, .. } = change {
            self.losses.repair(*id, Missing::Attributes);
        }
        let inodes = change.inodes();
        self.turn.stats.buffered_changes += 1;
        self.queue.push(buffered, now);
        for home in inodes.into_iter().map(Id::home) {
            self.delegations.get_mut(home).into_iter().for_each(|it| it.last_used = now);
            self.tend_delegation(home);
        }
    }
}

impl Files {
    /// Whether a change to `inodes`, which concerns these `owners`, may join the queue now. If so,
    /// returns the token of the first inode's delegation.
    fn admit(
        &self,
        session: &mut Session,
        inodes: &[Id],
        owners: &[u32],
    ) -> Result<Token, Unbuffered> {
        session.delegations.count_change(session.turn.now, session.config.leases.read / 4);
        // What a file does under a hold of its own is not ordered by the queue.
        let is_busy =
            |file: &File| file.grant().is_some() || file.change.is_some() || !file.jobs.is_empty();
        require(
            !inodes.iter().filter_map(|id| self.files.get(id)).any(is_busy) && !self.is_voided,
        )?;
        let mut has_all = true;
        for home in inodes.iter().map(|id| id.home()) {
            match session.usable_delegation(home) {
                Some(it) => require(owners.iter().all(|uid| it.delegation.covers(*uid)))?,
                None => {
                    require(session.seek_delegation(home))?;
                    has_all = false;
                }
            }
        }
        let first = session.delegations.get(inodes[0].home());
        first.filter(|_| has_all && session.queue.has_room()).map(|it| it.token).ok_or(NotYet)
    }

    fn enqueue(&mut self, session: &mut Session, buffered: Buffered) {
        for id in buffered.change.inodes() {
            self.entry(session, id).queued += 1;
        }
        session.enqueue(buffered);
    }

    /// Keeps a request back if it would overtake something buffered, or else returns it. A read waits
    /// only for the home that it reads. A change waits for the whole queue, so that a crash cannot
    /// keep it and lose what came before it.
    pub fn hold_back(
        &mut self,
        session: &mut Session,
        op: Op,
        purpose: Purpose,
    ) -> Option<(Op, Purpose)> {
        if session.queue.is_empty() || is_off(Defence::RequestsWaitForBufferedChanges) {
            return Some((op, purpose));
        }
        let home = Some(op.target().home()).filter(|_| !op.is_guarded());
        let waiter =
            Waiter::Request(Box::new((op, purpose, session.turn.write_lease.generation())));
        match session.queue.wait_for(home, waiter)? {
            Waiter::Request(request) => Some((request.0, request.1)),
            _ => unreachable!("the same waiter comes back"),
        }
    }

    /// Queues what is being written in the directory, buffers no more there, and gives it back.
    pub(super) fn end_delegation(&mut self, session: &mut Session, dir: Id) {
        self.queue_writes_in(session, dir);
        session.end_delegation(dir);
    }

    fn queue_writes_in(&mut self, session: &mut Session, dir: Id) {
        let writers = session.delegations.get(dir).map(|it| it.writers.clone());
        for id in writers.into_iter().flatten() {
            self.update(session, id, |file, session| file.leave_delegation(session));
        }
    }
}

impl File {
    /// Whether a write that ends at `end` may be buffered with no hold on the file.
    pub fn may_write_delegated(&self, session: &mut Session, write: &Write, end: u64) -> bool {
        let may = self.delegated.is_some()
            && matches!(write, Write::At(..) | Write::Append(_))
            && end <= Delegation::FILE_SIZE_MAX
            && session.usable_delegation(self.id.home()).is_some();
        if may && let Some(delegated) = session.delegations.get_mut(self.id.home()) {
            delegated.last_used = session.turn.now;
        }
        may
    }

    /// From now on, the file needs a hold of its own in order to be written.
    pub fn leave_delegation(&mut self, session: &mut Session) {
        if self.delegated.is_some() {
            self.seal(session);
            self.delegated = None;
        }
    }

    /// Queues the batch of writes that has just been sealed. Reads see its data until it is made.
    pub fn enqueue_last_batch(&mut self, session: &mut Session, token: Token) {
        let batch = self.batches.back_mut().expect("a batch has just been sealed");
        // The times go into the cache, since later changes of attributes are made there too.
        let Marks { mtime, ctime: at } = std::mem::take(&mut batch.marks);
        let (id, extents, mtime) = (self.id, batch.extents.clone(), mtime.unwrap_or_default());
        let flush =
            Flush { id, token, extents, append: false, size_at_least: 0, mtime, then: None };
        self.queued += 1;
        session.enqueue(Buffered { at, change: BufferedChange::Write(flush) });
    }
}

impl Session {
    /// Tells a waiter that what it waits for is committed or lost. `landed` is where that was written.
    pub fn tell(&mut self, waiter: Waiter, landed: Result<u64, crate::Error>) {
        match waiter {
            Waiter::Write { ticket, offset } => {
                self.turn.done(ticket, landed.map(|base| Answer::at(base + offset)));
            }
            Waiter::Caller(ticket) => self.turn.done(ticket, Ok(Answer::at(0))),
            Waiter::Request(request) => self.held_back.push_back(*request),
            Waiter::FlushRequest { id, link, nonce } => {
                self.turn.send(link, baton_protocol::message::ToShard::FlushDone { id, nonce });
            }
        }
    }
}
