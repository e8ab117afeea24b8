//! Buffered creates and attributes, under a [`Delegation`](baton_protocol::Licence).
//!
//! A file is born here, in the cache, and its creation is registered with the shard at once but
//! unawaited. Until the answer the file is **unregistered** to everybody else, and nothing else that
//! concerns it or its directory is sent: that keeps the client's order with no help from the shard.

use std::sync::Arc;

use baton_protocol::{
    AsyncCreate, AttrChange, Delegation, Entry, Error as Refusal, Grant, Id, Inode, Kind, Name,
    NameHash, NewInode, Op, Outcome, Release, Subdirectory, Tick, Timestamp, Token, WINDOW,
};

use super::async_mkdirs::Birth;
use super::buffer::Waiter;
use super::file::{Change, File};
use super::hold::{Hold, flush_time};
use super::{Answered, Files};
use crate::losses::Missing;
use crate::requests::Purpose;
use crate::session::Session;
use crate::{Access, Error, Handle};

/// Whoever looks in the directory waits for this many, at most.
const UNREGISTERED_MAX: usize = 64;
/// No shard refuses a symlink or attributes this small.
const EXTRAS_MAX: usize = 2048;
/// A buffered create earns one credit, and any other costs two. With this much, the client is copying a tree.
const CREDIT_OF_A_COPY: u32 = 8;
/// After this many buffered changes, the next ones are sent in groups.
pub(super) const LONG_RUN: u32 = 64;
const CREDIT_MAX: u32 = 256;
/// A new directory gets half of its parent's inode numbers, and at most so many that each serial can have them.
const INOS_PASSED_ON: u64 = Delegation::INOS / (Delegation::SUBDIRECTORIES + 1);

/// Who may be relying on a file's attributes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Exposure {
    /// It was born here, its creator has it open, and no other client has looked at it. Only such a
    /// file's attributes are buffered, since every sync that must store them can find them.
    Private,
    /// The same, but it has just been closed. Its attributes and its rename are still buffered.
    Closed,
    Shared,
    /// It may have a name in any directory.
    Relinked,
}

impl Files {
    pub fn create_buffered(
        &mut self,
        session: &mut Session,
        (dir, name): (Id, &Name),
        new: &NewInode,
        open: bool,
        at: Timestamp,
    ) -> Option<(Entry, Option<Handle>)> {
        self.removing = None;
        let is_mkdir = new.kind == Kind::Directory;
        if is_mkdir && !self.count_mkdir(session, dir) {
            return None;
        }
        self.credit = self.credit.saturating_sub(2);
        if !session.config.buffer_names || !dir.is_subtree() || !session.is_absent(dir, name) {
            return None;
        }
        if session.quotas.nearing(dir).files {
            return None;
        }
        let Some((token, delegation, born, subdirectory)) =
            self.files.get(&dir).and_then(|it| it.next_async_create(session, is_mkdir))
        else {
            self.seek_delegation(session, dir, is_mkdir);
            return None;
        };
        let (ino, is_shown) = (delegation.ino(born), false);
        let create = AsyncCreate {
            dir,
            token,
            name: name.clone(),
            new: new.clone(),
            ino,
            at,
            write: open,
            is_shown,
            subdirectory,
        };
        let entry = Entry { id: create.id(), ino, kind: new.kind };
        let Session { turn, links, cache, .. } = session;
        let parent = &cache.inode(turn, links, dir)?.0.attr;
        let extras = new.xattrs.iter().map(|(name, value)| 1 + name.len() + value.len());
        let is_plain = match new.kind {
            Kind::File => true,
            Kind::Symlink => !open,
            kind => kind == Kind::Directory && !open && entry.id.is_subtree(),
        };
        if !is_plain || new.target.len() + extras.sum::<usize>() > EXTRAS_MAX || parent.nlink == 0 {
            return None;
        }
        self.credit = CREDIT_MAX.min(self.credit + 3);
        cache.bear(dir, name, entry, Arc::new(new.born(ino, dir, at)));

        let seq = session.ask_later(Op::Register(Box::new(create)), Purpose::AsyncCreate(entry.id));
        let passed_on = born + 1..born + 1 + subdirectory.map_or(0, |it| u64::from(it.inos));
        self.update(session, dir, |file, session| {
            file.name_is_on_its_way(session);
            let hold = file.hold.as_mut().expect("it has a delegation");
            hold.inos.start = passed_on.end;
            hold.subdirectories.start += u64::from(is_mkdir);
            match &mut file.birth {
                Birth::Awaited(creates) => creates.push(seq),
                _ => session.send_unawaited(seq),
            }
        });
        if self.credit >= LONG_RUN {
            session.expect_more();
        }
        self.entry(session, entry.id).unregistered = 1;
        if is_mkdir {
            self.update(session, entry.id, |file, session| {
                let grant = Grant::with_subdirectories(delegation, 1);
                file.held(session, Token(seq.0), session.turn.now, Some(grant));
                file.hold.as_mut().expect("it has just been given one").inos = passed_on;
                file.birth = Birth::Awaited(Vec::new());
            });
        }
        let file = self.entry(session, entry.id);
        if !open {
            return Some((entry, None));
        }
        let grant = Grant { size: WINDOW, buffer: true, delegation: Some(delegation) };
        file.held(session, Token(seq.0), session.turn.now, Some(grant));
        file.exposure = Exposure::Private;
        let handle = self.reserve_handle(session.turn.write_lease.generation(), Access::Write);
        self.bind(session, handle, entry.id);
        Some((entry, Some(handle)))
    }

    /// Whether a copy's create could be buffered here once what is under way has been answered.
    pub fn is_about_to_buffer(&self, dir: Id) -> bool {
        let is_near = |dir: &File| {
            matches!(dir.change, Some(Change::Acquire { to_write: true, .. }))
                || dir.is_delegated() && !dir.is_recalled() && dir.has_unflushed()
        };
        self.credit >= CREDIT_OF_A_COPY && self.files.get(&dir).is_some_and(is_near)
    }

    pub fn has_delegation(&self, dir: Id) -> bool {
        self.files.get(&dir).is_some_and(|it| it.is_delegated() && !it.is_recalled())
    }

    /// Gives back the delegations of the directories above `id`, or else all.
    pub fn give_back(&mut self, session: &mut Session, id: Option<Id>) {
        let dirs = match id {
            Some(id) => Vec::from_iter(id.home().lineage()),
            None => self.files.keys().copied().filter(Id::is_directory).collect(),
        };
        dirs.into_iter().for_each(|dir| self.update(session, dir, File::recall));
    }

    pub fn set_attr_buffered(
        &mut self,
        session: &mut Session,
        id: Id,
        change: &AttrChange,
        at: Timestamp,
    ) -> bool {
        if self.last_closed == Some(id) && change.mtime.is_some() {
            // A program that finishes one file after closing it will do so with the next.
            self.linger_until = session.turn.now + session.config.leases.read / 2;
        }
        let Some(file) = self.files.get(&id) else { return false };
        let Session { turn, links, cache, .. } = session;
        // Paths lead through a directory even while its changes are kept, and go by its mode and owner.
        let sets_access = change.mode.is_some() || change.uid.is_some() || change.gid.is_some();
        let may = cache.inode(turn, links, id).is_some()
            && if id.is_directory() { !sets_access } else { file.exposure <= Exposure::Closed }
            && file.is_delegated()
            && change.may_ride_in_a_flush()
            && file.may_buffer(session)
            && file.jobs.is_empty();
        if may {
            session.turn.stats.buffered_changes += 1;
            self.update(session, id, |file, session| {
                file.buffer.set_attr(session.turn.now, change, at);
                session.turn.wake_by(flush_time(session, session.turn.now));
            });
        }
        may
    }

    /// A program is closing the file.
    pub(super) fn closing(&mut self, id: Id, now: Tick) {
        if let Some(file) = self.files.get_mut(&id).filter(|it| it.exposure == Exposure::Private) {
            file.exposure =
                if now < self.linger_until { Exposure::Closed } else { Exposure::Shared };
            self.last_closed = Some(id);
        }
    }

    pub(super) fn expose(&mut self, id: Id, to: Exposure) {
        self.files.entry(id).and_modify(|file| file.exposure = file.exposure.max(to));
    }

    /// The files and directories that have buffered attributes, and may have a name in `dir`.
    pub fn with_buffered_attributes(&self, session: &mut Session, dir: Id) -> Vec<Id> {
        let Session { turn, links, cache, .. } = session;
        let may_be_inside = |file: &&File| match file.id.is_directory() {
            true => {
                let known = cache.inode(turn, links, file.id);
                known.is_none_or(|(it, _)| it.attr.parent == Some(dir))
            }
            false => file.id.home() == dir || file.exposure == Exposure::Relinked,
        };
        let buffering = self.files.values().filter(|file| file.has_buffered_attributes());
        buffering.filter(may_be_inside).map(|file| file.id).collect()
    }

    /// Asks on the second create in a row, or the first of a copy, and ever more rarely while that is refused.
    fn seek_delegation(&mut self, session: &mut Session, dir: Id, is_mkdir: bool) {
        let run = 1 + self.creating_in.filter(|(last, _)| *last == dir).map_or(0, |(_, run)| run);
        self.creating_in = Some((dir, run));
        let lacks = |file: &File| file.hold.as_ref().is_none_or(|it| !it.has_numbers(is_mkdir));
        if (run > 1 || self.credit >= CREDIT_OF_A_COPY) && run.is_power_of_two()
            || self.files.get(&dir).is_some_and(File::is_delegated)
        {
            self.entry(session, dir);
            self.update(session, dir, |file, session| {
                if lacks(file) && file.is_quiet() && file.jobs.is_empty() {
                    match is_mkdir {
                        true => file.acquire_for_mkdir(session),
                        false => file.acquire(session, Some(0)),
                    }
                } else if file.can_wait {
                    file.hurry(session);
                }
            });
        }
    }

    /// Keeps a request back if it would overtake something buffered, or else returns it.
    pub fn hold_back(
        &mut self,
        session: &mut Session,
        op: Op,
        purpose: Purpose,
    ) -> Option<(Op, Purpose)> {
        let mut concerned = match &op {
            _ if !session.config.buffer_names => return Some((op, purpose)),
            Op::Link { dir, entry, .. } | Op::Unlink { dir, entry, .. } => vec![*dir, entry.id],
            Op::Rename(it) => {
                let replaced = it.replaced.unwrap_or(it.entry);
                vec![it.from_dir, it.to_dir, it.entry.id, replaced.id]
            }
            op => vec![op.target()],
        };
        if matches!(op, Op::Link { .. } | Op::Rename(_)) {
            concerned.iter().for_each(|id| self.expose(*id, Exposure::Relinked));
        }
        let relinking = concerned.iter().find(|id| self.relinking.contains(id));
        concerned.extend(relinking.map(|id| id.home()));
        let is_apart = match &op {
            // It cannot meet an asynchronous create, since no unregistered file has that name.
            Op::Create { dir, name, .. } => session.is_absent(*dir, name),
            // Only unlinks can be on their way into it. If it passes any, it is refused and made again.
            Op::Unlink { dir, name, entry, .. } => {
                session.is_emptied(entry.id) && !session.is_changing(*dir, name)
            }
            _ => false,
        };
        let is_in_the_way = |id: &Id| {
            self.files.get(id).is_some_and(|file| {
                file.unregistered > 0 && !is_apart
                    || file.is_unborn()
                    || id.is_directory() && file.has_buffered()
            })
        };
        let Some(id) = concerned.into_iter().find(is_in_the_way) else {
            return Some((op, purpose));
        };
        let waiter =
            Waiter::Request(Box::new((op, purpose, session.turn.write_lease.generation())));
        self.update(session, id, |file, session| file.flush_and_wait(session, waiter));
        self.hasten_renames(session, id, false);
        None
    }

    pub fn registered(
        &mut self,
        session: &mut Session,
        (id, name): (Id, NameHash),
        answer: Answered,
    ) {
        let has_ended = matches!(answer, Err(Error::Refused(Refusal::Expired)));
        let outcome = match answer.map(|answer| answer.outcome) {
            Ok(Outcome::Created { grant, .. }) => Ok(grant),
            Ok(_) => Err(Error::BadAnswer),
            // The name can be taken only if its removal was answered early, and has been lost. So can
            // the directory be missing only if its `mkdir` has.
            Err(Error::Refused(Refusal::Expired | Refusal::Exists | Refusal::NotFound)) => {
                Err(Error::Lost)
            }
            Err(error) => Err(error),
        };
        self.update(session, id, |file, session| {
            match &outcome {
                Ok(grant) => file.hold.iter_mut().for_each(|hold| hold.grant = *grant),
                Err(error) => {
                    file.drop_batches(session, 0, error.clone());
                    file.released(session, Release::Hold);
                }
            }
            if id.is_directory() { file.begin_filling(session) } else { file.one_is_born(session) }
        });
        let dir = id.birthplace().expect("no client makes the root");
        if let Err(error) = outcome {
            self.name_is_lost(session, (dir, name), &error, has_ended);
        }
        self.one_is_answered(session, id.home());
    }

    /// A buffered change of this name has been refused, perhaps with the news that the hold `has_ended`.
    pub(super) fn name_is_lost(
        &mut self,
        session: &mut Session,
        (dir, name): (Id, NameHash),
        error: &Error,
        has_ended: bool,
    ) {
        self.update(session, dir, |dir, session| {
            session.lose(dir.id, error, vec![Missing::Name(name)]);
            session.withdraw_from_upper_cache(dir.id);
            // The next create had better hear the reason for itself.
            if has_ended { dir.hold_ended(session) } else { dir.recall(session) }
        });
    }
}

impl Hold {
    fn has_numbers(&self, for_mkdir: bool) -> bool {
        !(self.inos.is_empty() || for_mkdir && self.subdirectories.is_empty())
    }
}

impl File {
    pub fn is_delegated(&self) -> bool {
        self.grant().is_some_and(|grant| grant.delegation.is_some())
    }

    fn has_buffered_attributes(&self) -> bool {
        self.buffer.marks.attrs.is_some() || self.batches.iter().any(|it| it.marks.attrs.is_some())
    }

    /// The directory's hold and delegation, and the place in that of the next inode number.
    fn next_async_create(
        &self,
        session: &Session,
        is_mkdir: bool,
    ) -> Option<(Token, Delegation, u64, Option<Subdirectory>)> {
        let hold = self
            .hold
            .as_ref()
            .filter(|it| it.has_numbers(is_mkdir) && self.takes_names(session))?;
        let inos = INOS_PASSED_ON.min((hold.inos.end - hold.inos.start) / 2) as u16;
        let subdirectory =
            is_mkdir.then_some(Subdirectory { serial: hold.subdirectories.start, inos });
        Some((hold.token, hold.grant?.delegation?, hold.inos.start, subdirectory))
    }

    /// Whether one more change of a name may be buffered here.
    pub fn takes_names(&self, session: &Session) -> bool {
        self.may_buffer(session)
            && !self.has_buffered()
            && self.jobs.is_empty()
            && self.after_async_creates.is_empty()
            && self.unregistered < UNREGISTERED_MAX
            && !session.requests.fill_a_window()
    }

    pub fn name_is_on_its_way(&mut self, session: &mut Session) {
        self.unregistered += 1;
        session.turn.stats.buffered_changes += 1;
        self.hold.iter_mut().for_each(|hold| hold.last_write = session.turn.now);
    }

    pub fn one_is_born(&mut self, session: &mut Session) {
        self.unregistered -= 1;
        if self.unregistered == 0 {
            std::mem::take(&mut self.after_async_creates)
                .into_iter()
                .for_each(|it| self.flush_and_wait(session, it));
        }
    }

    /// Lays the buffered times, mode and owner over what is committed, as the shard will.
    pub fn lay_attributes_over(&self, inode: &mut Inode) {
        for marks in self.batches.iter().map(|batch| &batch.marks).chain([&self.buffer.marks]) {
            if marks.mtime.is_some() {
                inode.drop_capabilities();
            }
            inode.mtime = marks.mtime_over(inode.mtime);
            inode.ctime = inode.ctime.max(marks.ctime);
            marks.attrs.iter().for_each(|change| change.apply_to(inode));
        }
    }
}
