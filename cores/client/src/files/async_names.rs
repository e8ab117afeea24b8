//! Buffered unlinks, under a delegation that [removes](baton_protocol::Grant::removes), and buffered
//! renames of small files that have just been made.
//!
//! They go as [buffered creates](super::async_creates) do: the name leaves the cache, its request is
//! sent unawaited, and until the answer nothing else that concerns the directory or the file follows.

use baton_protocol::message::Cap;
use baton_protocol::{
    Delegation, Entry, Error as Refusal, Grounds, Id, Name, NameHash, Op, Rename, Seq, Tick,
    Timestamp,
};

use super::async_creates::{Exposure, LONG_RUN};
use super::buffer::{Batch, Waiter};
use super::file::File;
use super::{Answered, Files};
use crate::Error;
use crate::requests::Purpose;
use crate::session::Session;

/// Such a delegation costs others their caches, so only a client that has removed this many files
/// in a row asks for one.
const RUN_MIN: u64 = 8;

/// The removals since the last create or pause.
#[derive(Clone, Copy)]
pub(super) struct Run {
    length: u64,
    last: Tick,
    /// Where the last were, and how many.
    dir: Id,
    there: u64,
}

impl Files {
    /// Returns whether the name is gone. `grounds` are those on which the caller has been allowed this.
    pub fn unlink_buffered(
        &mut self,
        session: &mut Session,
        (dir, name, entry): (Id, &Name, Entry),
        grounds: Option<Grounds>,
        at: Timestamp,
    ) -> bool {
        if !session.config.buffer_names || entry.id.home() != dir || !dir.is_subtree() {
            return false;
        }
        self.count_removal(session, dir);
        let Session { turn, links, cache, .. } = session;
        if !self.files.get(&dir).is_some_and(File::removes)
            || self.files.contains_key(&entry.id)
            || cache.inode(turn, links, entry.id).is_none_or(|(it, _)| it.attr.nlink != 1)
        {
            return false;
        }
        let grounds @ Some(_) = self.take_name(session, (dir, name, entry), grounds, at) else {
            return false;
        };
        let op = Op::Unlink { dir, name: name.clone(), entry, grounds };
        let seq = session.ask_later(op, Purpose::AsyncName(entry.id));
        session.send_unawaited(seq);
        if self.removing.is_some_and(|run| run.length >= LONG_RUN.into()) {
            session.expect_more();
        }
        true
    }

    /// Returns whether the file has its new name. The shard hears of that only after the file's bytes.
    /// Whoever looks in the directory waits for those, so they must be few enough to do without an upload.
    pub fn rename_buffered(
        &mut self,
        session: &mut Session,
        rename: &Rename,
        at: Timestamp,
    ) -> bool {
        let &Rename { from_dir: dir, ref from_name, entry, ref to_name, grounds, .. } = rename;
        let Session { turn, links, cache, .. } = session;
        let is_empty = cache.inode(turn, links, entry.id).is_some_and(|(it, _)| it.attr.size == 0);
        let is_small_and_new = |file: &File| {
            file.exposure == Exposure::Closed
                && is_empty
                && file.buffer.marks.attrs.is_some()
                && file.buffer.data.bytes() <= Delegation::FIRST_FLUSH_BYTES
                && file.may_buffer(session)
                && file.jobs.is_empty()
                && file.batches.is_empty()
                && (session.uploads_refused_until <= session.turn.now
                    || !file.buffer.needs_a_block(session.config.inline_bytes))
        };
        if (rename.to_dir, entry.id.home(), rename.replaced) != (dir, dir, None)
            || !self.files.get(&entry.id).is_some_and(is_small_and_new)
            || session.losses.check(entry.id).is_err()
            || from_name.hashed() == to_name.hashed()
            || !session.is_absent(dir, to_name)
        {
            return false;
        }
        let grounds @ Some(_) = self.take_name(session, (dir, from_name, entry), grounds[0], at)
        else {
            return false;
        };
        session.cache.change_name(dir, to_name, Some(entry), at);
        let op = Op::Rename(Box::new(Rename { grounds: [grounds, None], ..rename.clone() }));
        let waiter = Waiter::Rename(session.ask_later(op, Purpose::AsyncName(entry.id)));
        self.expose(entry.id, Exposure::Shared);
        self.update(session, entry.id, |file, session| {
            file.seal_even_if_unborn(session);
            file.flush_and_wait(session, waiter);
        });
        true
    }

    /// Somebody waits for the directory, and so for its renames. Another client must not wait for uploads.
    pub(super) fn hasten_renames(&mut self, session: &mut Session, dir: Id, is_another: bool) {
        let below = self.relinking.range(dir..).take_while(|id| id.is_under(&dir));
        for id in Vec::from_iter(below.copied()) {
            self.update(session, id, |file, session| {
                file.is_awaited = true;
                if is_another {
                    file.rename_without_uploads(session);
                }
            });
        }
    }

    /// Takes a file's name out of the cache, if a delegation allows that. Returns its request's grounds.
    fn take_name(
        &mut self,
        session: &mut Session,
        (dir, name, entry): (Id, &Name, Entry),
        grounds: Option<Grounds>,
        at: Timestamp,
    ) -> Option<Grounds> {
        let token = self.files.get(&dir).filter(|it| it.takes_names(session))?.hold.as_ref()?.token;
        let Session { turn, links, cache, .. } = session;
        cache.name(turn, links, dir, name).filter(|it| it.value == Some(entry))?;
        let rules = cache.inode(turn, links, dir)?.0.attr.rules();
        if grounds.is_some_and(|it| it.rules != rules || it.owner.is_some()) {
            return None;
        }
        cache.change_name(dir, name, None, at);
        cache.revoke(Cap::Inode(entry.id));
        self.relinking.insert(entry.id);
        self.update(session, dir, File::name_is_on_its_way);
        Some(Grounds { rules, owner: None, made: Some((token, at)) })
    }

    /// Asks for the delegation once the run is long, and ever more rarely while that is refused.
    fn count_removal(&mut self, session: &mut Session, dir: Id) {
        let now = session.turn.now;
        let before = self.removing.filter(|it| now - it.last < session.config.leases.read / 4);
        let length = 1 + before.map_or(0, |it| it.length);
        let there = 1 + before.filter(|it| it.dir == dir).map_or(0, |it| it.there);
        self.removing = Some(Run { length, last: now, dir, there });
        if length >= RUN_MIN && there.is_power_of_two() {
            self.entry(session, dir);
            self.update(session, dir, |file, session| {
                if !file.removes() && file.is_quiet() && file.jobs.is_empty() {
                    file.acquire_alone(session);
                } else if file.can_wait {
                    file.hurry(session);
                }
            });
        }
    }

    pub fn name_changed(
        &mut self,
        session: &mut Session,
        id: Id,
        place: (Id, NameHash),
        answer: Answered,
    ) {
        self.relinking.remove(&id);
        let has_ended = matches!(answer, Err(Error::Refused(Refusal::Expired)));
        let error = answer.err().map(|error| match error {
            Error::Refused(Refusal::Expired | Refusal::Raced | Refusal::NotFound) => Error::Lost,
            error => error,
        });
        error.inspect(|error| self.name_is_lost(session, place, error, has_ended));
        self.one_is_answered(session, place.0);
    }
}

impl File {
    /// Sends the rename that has waited for the file's bytes. If those are lost, it is withdrawn.
    pub fn send_rename(&self, session: &mut Session, seq: Seq) {
        match session.losses.check(self.id) {
            Ok(()) => session.send_unawaited(seq),
            Err(_) => self.withdraw_rename(session),
        }
    }

    /// If a rename waits for blocks, puts their bytes into its flush instead, and returns true.
    pub fn rename_without_uploads(&mut self, session: &mut Session) -> bool {
        let is_awaited = |it: &Batch| it.waiters.iter().any(|it| matches!(it, Waiter::Rename(_)));
        let batch = self.batches.front_mut().filter(|it| !it.uploads.is_empty() && is_awaited(it));
        batch.map(Batch::inline).map(|stored| self.discard(session, stored)).is_some()
    }

    pub fn withdraw_rename(&self, session: &mut Session) {
        let is_it = |it| matches!(it, Purpose::AsyncName(id) if id == self.id);
        session.requests.orphan(&mut session.turn, &mut session.links, is_it);
    }

    fn removes(&self) -> bool {
        self.grant().is_some_and(|grant| grant.removes())
    }
}
