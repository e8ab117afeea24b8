//! Open files, and closed ones that still have something to flush or release.
//!
//! Each [`File`] takes its jobs in order and has one change in flight. Opening costs nothing: a
//! hold is taken only to write, to lock, or to pin a file that no capability covers.
//!
//! Imports run one way. `state` has the parts of a file, and `file` puts them together. The other modules
//! each have the rules for one part, and `advance` chooses among their steps.

mod advance;
mod expiry;
mod file;
mod flush;
mod handover;
mod hold;
mod kept;
mod loan;
mod marks;
mod openings;
mod orphans;
mod shown;
mod sponsors;
mod state;
mod stranded;
mod timers;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use baton_protocol::message::{Cap, ToShard};
use baton_protocol::{
    AttrChange, BlockHash, BlockId, Error as Refusal, Grant, Id, Lock, Op, Seq, Tick, Token,
};

pub(crate) use self::expiry::Buffers;
use self::file::{Answered, File, Job};
use self::openings::Opening;
use self::state::buffer::Waiter;
pub use self::state::copy::{Copy, Excerpt};
pub use self::state::hold::Tenure;
pub use self::state::loan::Borrower;
use self::state::watch::Watchers;
pub use self::state::write::{Edit, Write};
use self::timers::Timers;
use crate::extents::KnownLayout;
use crate::session::Session;
use crate::{Answer, Attr, Effect, Error, Handle, LinkId, Ticket, Urgency, View};

#[derive(Default)]
pub(crate) struct Files {
    files: BTreeMap<Id, File>,
    handles: BTreeMap<Handle, Opening>,
    last_handle: u64,
    /// The sum of every file's [`File::cost`].
    dirty: usize,
    /// Files whose next write waits for `dirty` to fall.
    stalled: BTreeSet<Id>,
    /// Files whose buffers are waiting for their timers, which a stalled write must not wait for too.
    unsealed: BTreeSet<Id>,
    timers: Timers,
}

impl Files {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn is_open(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.handles > 0)
    }

    pub fn is_dirty(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(File::is_dirty)
    }

    pub fn buffered_end(&self, id: Id) -> u64 {
        self.files.get(&id).map_or(0, |file| file.size_over(0))
    }

    pub fn is_uploading(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.batches.iter().any(|it| !it.uploads.is_empty()))
    }

    pub fn is_sole_writer(&self, session: &Session, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.may_buffer(session))
    }

    pub fn tenure(&self, id: Id) -> Option<Tenure> {
        self.files.get(&id)?.tenure()
    }

    pub fn dirty_files(&self) -> Vec<Id> {
        self.files.iter().filter(|(_, file)| file.is_dirty()).map(|(id, _)| *id).collect()
    }

    pub fn flush_and_wait(&mut self, session: &mut Session, ticket: Ticket, id: Id, to_read: bool) {
        self.files.entry(id).and_modify(|file| file.marking.note_wait(session));
        if self.is_dirty(id) {
            let waiter = if to_read { Waiter::Reader(ticket) } else { Waiter::Caller(ticket) };
            self.update(session, id, |file, session| file.flush_and_wait(session, waiter));
        } else {
            session.turn.done(ticket, Ok(Answer::at(0)));
        }
    }

    /// Whether a flush of the open file that was asked for after the request `began` has been committed.
    pub fn has_flushed_after(&self, id: Id, began: Seq) -> bool {
        self.files.get(&id).is_some_and(|file| file.flush_committed > began)
    }

    pub fn is_awaited(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.is_awaited)
    }

    pub fn urgency(&self, id: Id, block: BlockId) -> Urgency {
        self.files.get(&id).map_or(Urgency::Unwanted, |file| file.urgency(block))
    }

    pub fn another_name(&mut self, id: Id, block: BlockId) -> Option<BlockId> {
        let file = self.files.get_mut(&id)?;
        file.batch_of(block).and_then(|at| file.batches[at].another_name(block))
    }

    pub fn uploaded(
        &mut self,
        session: &mut Session,
        id: Id,
        block: BlockId,
        result: Result<BlockHash, Error>,
    ) {
        // Its batch was given up before any flush could name it.
        if result.is_ok() && self.urgency(id, block) == Urgency::Unwanted {
            session.turn.effects.push(Effect::Discard { file: id, block });
        }
        self.update(session, id, |file, session| file.uploaded(session, block, result));
    }

    pub fn count_unbuffered(&mut self, id: Id, more: isize) {
        self.files
            .entry(id)
            .and_modify(|it| it.unbuffered = it.unbuffered.saturating_add_signed(more));
    }

    pub fn is_downgrade(&self, id: Id, lock: &Lock) -> bool {
        self.files.get(&id).is_some_and(|file| file.is_downgrade(lock))
    }

    pub fn cancel_lock(&mut self, session: &mut Session, ticket: Ticket, id: Id) {
        self.update(session, id, |file, session| file.cancel_lock(session, ticket));
    }

    fn entry(&mut self, session: &Session, id: Id) -> &mut File {
        self.files.entry(id).or_insert_with(|| File::new(id, session))
    }

    /// A lock must outlast every change that was asked for on the strength of it. So the files that have
    /// locks stay open until a call that finds none under way.
    pub fn close_all(&mut self, session: &mut Session) {
        self.files.values_mut().filter(|file| !file.writers.is_empty()).for_each(File::cut_short);
        let is_changing = session.requests.has_guarded_changes()
            || self.files.values().any(|file| !file.jobs.is_empty() || file.has_unflushed());
        let is_locked = |id| self.files.get(&id).is_some_and(|file| !file.locks.is_empty());
        let handles = self.handles.iter();
        let due = handles.filter(|(_, it)| !(is_changing && it.file().is_some_and(is_locked)));
        for handle in Vec::from_iter(due.map(|(handle, _)| *handle)) {
            self.close(session, handle);
        }
    }

    fn submit(&mut self, session: &mut Session, id: Id, job: Job) {
        self.entry(session, id);
        session.requests.hurry(&mut session.turn, &mut session.links, id);
        self.update(session, id, |file, session| {
            // It will wait for kept writes, or behind a job that does, until the store has answered.
            if !job.is_write_back() && (!job.overtakes_kept_writes() || !file.jobs.is_empty()) {
                file.try_again(session);
            }
            file.jobs.push_back(job);
        });
    }

    pub fn set_attr(&mut self, session: &mut Session, ticket: Ticket, id: Id, change: AttrChange) {
        let file = self.entry(session, id);
        file.marking.note_wait(session);
        if change.size.is_some() {
            file.author.user = session.requests.author.user;
        }
        self.submit(session, id, Job::SetAttr(ticket, change));
    }

    /// If the caller has gone, so has the handle, and the hold is released at once.
    pub fn created(
        &mut self,
        session: &mut Session,
        handle: Option<Handle>,
        id: Id,
        seq: Seq,
        asked: Tick,
        grant: Option<Grant>,
    ) {
        self.entry(session, id);
        handle.into_iter().for_each(|handle| self.bind(session, handle, id));
        self.update(session, id, |file, session| file.created(session, Token(seq.0), asked, grant));
    }

    pub fn changed(&mut self, session: &mut Session, id: Id, asked: Tick, answer: Answered) {
        self.update(session, id, |file, session| file.changed(session, asked, answer));
    }

    /// Comes before [`Files::changed`], with the shard's own words.
    pub fn flush_refused(&mut self, session: &mut Session, id: Id, asked: Tick, refusal: Refusal) {
        self.files.entry(id).and_modify(|file| file.flush_refused(session, asked, refusal));
    }

    pub fn refreshed(&mut self, session: &mut Session, id: Id, op: &Op, answer: Answered) {
        self.update(session, id, |file, session| file.refreshed(session, op.token(), answer));
    }

    pub fn flush_requested(&mut self, session: &mut Session, id: Id, link: LinkId, nonce: u64) {
        self.files.entry(id).and_modify(|file| file.warning.spent = session.turn.now);
        if self.files.get(&id).is_some_and(File::has_unflushed) {
            self.update(session, id, |file, session| {
                file.is_awaited = true;
                file.reconcile_if_overtaken(session);
                file.flush_and_wait(session, Waiter::FlushRequest { link, nonce });
            });
        } else if !self.files.get(&id).is_some_and(|file| file.marking.has_lost()) {
            session.turn.send(link, ToShard::FlushDone { id, nonce });
        }
    }

    pub fn watch(&mut self, session: &mut Session, id: Id, mut caller: Option<Ticket>) {
        self.update(session, id, |file, session| file.watch(session, &mut caller));
        caller.into_iter().for_each(|ticket| session.turn.done(ticket, Ok(Answer::at(0))));
    }

    /// The shard is revoking a capability, which may cover open files. A hold cannot be had before we
    /// acknowledge that, so the shard is told at once that the writer must not overlook us.
    pub fn revoked(&mut self, session: &mut Session, cap: Cap, link: LinkId) {
        let files = match cap {
            Cap::Inode(id) => self.files.range(id..=id),
            Cap::Home(home) => self.files.range(home..),
            Cap::Name(..) | Cap::Times(_) => return,
        };
        let below = files.take_while(|(id, _)| id.is_under(&cap.home()));
        let bared =
            below.filter(|(id, file)| cap.covers_inode(**id) && file.is_open_without_a_hold());
        for id in Vec::from_iter(bared.map(|(id, _)| *id)) {
            self.update(session, id, |file, session| {
                file.say_watching(session, link);
                file.watch(session, &mut None);
            });
        }
    }

    pub fn watched(&mut self, id: Id, now: Tick) {
        if let Some(file) = self.files.get_mut(&id) {
            (file.watchers, file.warning.spent) = (Watchers::Announced, now);
        }
    }

    pub fn must_warn(&self, session: &Session, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.must_warn_watchers(session))
    }

    pub fn has_warned(&mut self, id: Id, asked: Tick) {
        self.files.entry(id).and_modify(|file| file.warning.asked = file.warning.asked.max(asked));
    }

    pub fn is_watched(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.watchers != Watchers::None)
    }

    /// See [`Core::cover`](crate::Core::cover).
    pub fn cover(&mut self, session: &mut Session, id: Id) -> Option<Range<Tick>> {
        self.files.get_mut(&id)?.cover(session)
    }

    /// A change of ours has ended our capability for the inode, and may not have brought a new one.
    /// If it `was_of_names`, the file may have been removed.
    pub fn inode_changed(&mut self, session: &mut Session, id: Id, was_of_names: bool) {
        if was_of_names && self.files.get(&id).is_some_and(File::is_kept) {
            self.update(session, id, File::reconcile_if_overtaken);
        }
        if self.files.get(&id).is_some_and(File::is_open_without_a_hold) {
            self.update(session, id, |file, session| file.watch_unless_cached(session));
        }
    }

    pub fn recalled(&mut self, session: &mut Session, id: Id, link: LinkId, nonce: u64) {
        self.update(session, id, |file, session| {
            file.is_awaited = true;
            file.recall(session);
            // If the writes are refused only later, the shard will have repeated its recall.
            if file.is_kept() {
                file.reconcile_if_overtaken(session);
                file.flush_and_wait(session, Waiter::Recall { link, nonce });
            }
        });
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
            let buffered = file.buffered_layers().map(|layer| layer.bytes());
            inode.stored = (inode.stored + buffered.sum::<u64>()).min(size);
            inode.size = size;
            file.lay_times_over(inode);
        }
        attr
    }

    /// Lays the buffered writes over what is committed.
    pub fn view(
        &self,
        id: Id,
        attr: &Attr,
        layout: &KnownLayout,
        range: Range<u64>,
    ) -> Option<View> {
        let Some(file) = self.files.get(&id).filter(|file| file.is_dirty()) else {
            return layout.view(attr, attr.size, range);
        };
        let mut view = layout.view(attr, file.size_over(attr.size), range)?;
        view.overlay(file.buffered_layers());
        Some(view)
    }

    /// Every change to a file goes through here, and is followed by whatever it makes possible.
    fn update(&mut self, session: &mut Session, id: Id, act: impl FnOnce(&mut File, &mut Session)) {
        self.update_one(session, id, act);
        // While some writes are kept the others go straight through, and need no room.
        while (self.dirty < session.pace.limit() || !session.retries.is_empty())
            && let Some(id) = self.stalled.pop_first()
        {
            self.update_one(session, id, |_, _| {});
        }
        if !self.stalled.is_empty() {
            self.seal_all(session);
        }
    }

    pub fn seal_all(&mut self, session: &mut Session) {
        for id in std::mem::take(&mut self.unsealed) {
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
        let others = self.dirty.checked_sub(file.cost()).expect("the sum includes this file");
        let wake = session.turn.take_wake();
        act(file, session);
        session.turn.write_lease.set_claim(id, file.claim(), !file.locks.is_empty());
        if file.advance(session, others) {
            self.stalled.insert(id);
        }
        self.dirty = others + file.cost();
        match file.buffer.is_empty() {
            true => self.unsealed.remove(&id),
            false => self.unsealed.insert(id),
        };
        session.turn.write_lease.set_claim(id, file.claim(), !file.locks.is_empty());
        file.enter_for_retries(session);
        if let Some(loss) = file.loss.take() {
            for handle in &file.writers {
                self.handles.get_mut(handle).expect("only open handles are listed").lost(&loss);
            }
        }
        self.timers.note(session, file, wake);
        if file.is_finished() {
            self.timers.forget(file);
            self.files.remove(&id);
        }
    }

    pub fn check_invariants(&self, session: &Session) {
        assert_eq!(self.dirty, self.files.values().map(File::cost).sum());
        self.timers.check_invariants(&self.files);
        let bound = self.handles.values().filter(|opening| opening.is_bound()).count();
        assert_eq!(bound, self.files.values().map(|file| file.handles).sum());
        let kept = self.files.values().filter(|file| file.is_kept()).map(|file| file.id);
        assert!(kept.eq(session.retries.files()), "some kept writes would never be sent");
        for file in self.files.values() {
            assert!(file.writers.iter().all(|writer| self.handles.contains_key(writer)));
            assert!(file.batches.iter().skip(1).all(|batch| batch.is_accepted()));
            file.check_kept();
        }
    }
}
