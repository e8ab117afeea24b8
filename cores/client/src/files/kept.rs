//! Writes that have returned, and that the store does not take. They are **kept** until it does.
//! So are those whose flush meets damaged metadata or the quarantine.
//!
//! Nothing waits for a kept write for longer than one try at the store:
//!
//! - A write or a sync has the store tried again, and fails if it refuses again.
//! - A write-back cannot fail, so it is accepted and kept too. Its pages were [lent](super::loan)
//!   under the right to buffer, so the shard makes others wait for it. What bounds these write-backs
//!   is that the upper cache gets no more pages.
//! - A reader here lays the kept writes over what the shard has. The shard is told that they are
//!   kept, and fails its other clients' reads and writes.
//! - Locks, removals and truncates overtake them. A file *reconciles* to find out whether another
//!   client has truncated or removed it, and then discards what that has made needless.
//!
//! [`crate::retries`] has the store tried again when nobody asks.

use baton_protocol::message::ToShard;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{AttrChange, Id, Op, Outcome, Seq};

use super::file::{Change, File, Job};
use super::state::buffer::{Standing, Waiter};
use super::state::kept::Step;
use super::{Answered, Files, Write};
use crate::session::Session;
use crate::{Answer, Effect, Error, Unstored};

/// No page is handed out for storing while the client keeps this many times its usual buffers.
const WRITE_BACK_BUFFERS: usize = 4;

impl Files {
    /// Has the files whose turn has come try the store again.
    pub fn retry(&mut self, session: &mut Session) {
        for id in session.retries.take_due(&mut session.turn) {
            self.update(session, id, File::try_again);
        }
    }

    /// The client has been frozen, and no longer knows whether the store would refuse.
    pub fn forget_refusals(&mut self, session: &mut Session) {
        for id in Vec::from_iter(session.retries.files()) {
            self.update(session, id, |File { kept, .. }, _| {
                (kept.upload, kept.commit) = (None, None)
            });
        }
    }

    /// The shard will not show us the file until we have reconciled.
    pub fn truncated(&mut self, session: &mut Session, id: Id) {
        self.update(session, id, |file, _| file.truncated());
    }

    /// Whether the file's buffered writes still fit over what its shard had after the request `asked`.
    pub fn is_unchanged_since(&self, id: Id, asked: Seq) -> bool {
        self.files.get(&id).is_some_and(|it| it.contents_changed <= asked && !it.may_be_cut_off())
    }

    /// Fails, as the store has, if too much is being kept to accept the write-back of further pages.
    pub fn check_room_for_stores(&self, session: &Session) -> Result<(), Error> {
        if self.dirty < WRITE_BACK_BUFFERS * session.config.dirty_bytes {
            return Ok(());
        }
        let why = session.retries.files().find_map(|id| self.files[&id].why_kept());
        why.cloned().map_or(Ok(()), Err)
    }

    pub fn kept(&self) -> impl Iterator<Item = Unstored> {
        self.files.values().filter(|file| file.is_dirty()).filter_map(|file| {
            let (why, bytes) =
                (file.why_kept()?.clone(), file.buffered_layers().map(|it| it.bytes()));
            Some(Unstored { file: file.id, bytes: bytes.sum(), is_kept: true, why })
        })
    }

    /// Notes as lost all that has returned and is not known to be committed.
    pub fn note_all_as_lost(&self, session: &mut Session) {
        for file in self.files.values().filter(|file| file.is_dirty()) {
            let why = file.why_kept().unwrap_or(&Error::ShutDown);
            session.lose(file.id, why, file.missing_without(0), false);
        }
    }

    /// Loses the kept writes, because the session is ending. Returns whether it must end without
    /// releasing its holds, because a shard `is_stranded` and nothing is left that could be stored.
    pub fn give_up(&mut self, session: &mut Session, is_stranded: bool) -> bool {
        let is_hopeless =
            is_stranded && self.files.values().all(|it| it.is_kept() || !it.is_dirty());
        for id in Vec::from_iter(session.retries.files()) {
            self.update(session, id, |file, session| {
                let Some(why) = file.why_kept().cloned() else { return };
                if !matches!(file.change, Some(Change::Flush { .. })) {
                    file.batches.iter().for_each(|it| file.discard(session, it.unused_blocks()));
                } else if !is_hopeless {
                    return;
                }
                file.drop_batches(session, 0, why);
            });
        }
        is_hopeless
    }
}

impl File {
    fn why_kept(&self) -> Option<&Error> {
        self.kept.upload.as_ref().or(self.kept.commit.as_ref())
    }

    pub fn is_kept(&self) -> bool {
        self.why_kept().is_some()
    }

    pub fn enter_for_retries(&self, session: &mut Session) {
        let Session { turn, retries, .. } = session;
        match self.why_kept() {
            Some(why) => {
                turn.effects
                    .extend(retries.is_empty().then(|| Effect::Keeping { why: why.clone() }));
                retries.add(turn, self.id);
            }
            None => retries.remove(turn, self.id),
        }
    }

    /// The store has said no, so nobody may go on waiting for the file's writes.
    pub fn refused(&mut self, session: &mut Session, step: Step, why: Error) {
        let kept = if step == Step::Upload { &mut self.kept.upload } else { &mut self.kept.commit };
        *kept = Some(why.clone());
        self.kept.trying_since = None;
        if step == Step::Log {
            self.kept.log_refused_until = session.turn.now + session.config.leases.read;
        }
        let has_kept_bytes = self.is_dirty();
        session.turn.effects.extend(has_kept_bytes.then_some(Effect::Refused(self.id)));

        let mut write_backs = Vec::new();
        for job in std::mem::take(&mut self.jobs) {
            match job {
                _ if job.is_write_back() => write_backs.push(job),
                Job::Write(ticket, ..) | Job::SetAttr(ticket, _)
                    if !job.overtakes_kept_writes() =>
                {
                    session.turn.done(ticket, Err(why.clone()));
                }
                _ => self.jobs.push_back(job),
            }
        }
        self.jobs.extend(write_backs);

        let batches = self.batches.iter_mut().map(|batch| &mut batch.waiters);
        let lists = batches.chain([&mut self.kept.after_truncate, &mut self.shown.readers]);
        let goes = |waiter: &mut Waiter| !matches!(waiter, Waiter::Write { .. });
        for waiter in Vec::from_iter(lists.flat_map(|list| list.extract_if(.., goes))) {
            self.answer_as_kept(session, waiter, &why, step != Step::Log);
        }
    }

    /// The store has taken what it had refused at this step, or something like it.
    pub fn taken(&mut self, step: Step) {
        if step == Step::Upload {
            self.kept.upload = None;
            self.kept.is_due = self.is_kept();
        } else {
            self.kept.commit = None;
        }
    }

    /// Returns the waiter unless it has been seen to. A sync waits for one more try, and so does
    /// another client, since the last refusal may be older than its call.
    pub fn answer_if_kept(&mut self, session: &mut Session, waiter: Waiter) -> Option<Waiter> {
        let Some(why) = self.why_kept().cloned() else { return Some(waiter) };
        if let Waiter::Caller(_) | Waiter::FlushRequest { .. } = waiter {
            self.try_again(session);
            return Some(waiter);
        }
        self.answer_as_kept(session, waiter, &why, true);
        None
    }

    /// `may_wait` if a change that is in flight can be expected to be answered.
    fn answer_as_kept(
        &mut self,
        session: &mut Session,
        waiter: Waiter,
        why: &Error,
        may_wait: bool,
    ) {
        let must_guard =
            self.kept.log_refused_until <= session.turn.now && self.must_guard_kept_writes(session);
        let (turn, is_full) = (&mut session.turn, why.errno() == libc::ENOSPC);
        let (id, end) = (self.id, self.size_over(0));
        match waiter {
            Waiter::Caller(ticket) | Waiter::Write { ticket, .. } => {
                turn.done(ticket, Err(why.clone()))
            }
            _ if may_wait && self.may_be_cut_off() => self.kept.after_truncate.push(waiter),
            Waiter::Reader(ticket) if self.may_be_cut_off() => turn.done(ticket, Err(why.clone())),
            Waiter::Reader(_) if must_guard => self.shown.readers.push(waiter),
            Waiter::Reader(ticket) => {
                turn.done(
                    ticket,
                    Ok(Answer { outcome: Outcome::Kept { is_full, end }, ..Answer::at(0) }),
                );
            }
            Waiter::FlushRequest { link, nonce } => {
                turn.send(link, ToShard::Keeping { id, nonce, is_full, end, gives_way: false });
            }
            // The shard repeats its recall, and one answer will do for all.
            Waiter::Recall { .. } if self.loan.has_pages() => self.loan.after_return = vec![waiter],
            Waiter::Recall { link, nonce } => {
                self.loan.has_given_way = true;
                turn.send(link, ToShard::Keeping { id, nonce, is_full, end, gives_way: true });
            }
        }
    }

    pub fn try_again(&mut self, session: &mut Session) {
        if self.is_kept() {
            self.kept.is_due = true;
            self.kept.trying_since.get_or_insert(session.turn.now);
            self.reconcile_if_overtaken(session);
            self.seal(session);
        }
    }

    /// The first part of [`File::advance`].
    pub fn advance_kept(&mut self, session: &mut Session) {
        // A store that is now merely slow makes calls wait. One that refuses says so well before.
        let patience = session.config.leases.read * 3 / 2;
        if self.kept.trying_since.is_some_and(|since| since + patience <= session.turn.now) {
            (self.kept.upload, self.kept.commit) = (None, None);
        }
        if self.is_kept() {
            self.accept_write_backs(session);
            let is_waiting = self.jobs.iter().any(Job::is_write_back) && !self.kept.is_due;
            if !is_waiting && !self.has_unflushed() {
                self.kept.commit = None;
            }
            self.kept.upload.take_if(|_| self.batches.iter().all(|it| it.uploads.is_empty()));
        }
        if !self.is_kept() {
            (self.kept.is_due, self.kept.trying_since) = (false, None);
        }
        self.kept.must_reconcile &= self.keeps_its_hold();
        if !self.may_be_cut_off() {
            for waiter in std::mem::take(&mut self.kept.after_truncate) {
                self.flush_and_wait(session, waiter);
            }
        }
        self.advance_shown(session);
    }

    pub fn keeps_its_buffer(&self) -> bool {
        let is_releasing =
            matches!(self.change, Some(Change::Release(_) | Change::Flush { then: Some(_), .. }));
        self.has_buffer() && !is_releasing
    }

    fn accept_write_backs(&mut self, session: &mut Session) {
        if !self.keeps_its_buffer() || self.is_abandoned {
            return;
        }
        if let Some(batch) =
            self.batches.front_mut().filter(|it| it.standing == Standing::WrittenBack)
        {
            batch.standing = Standing::Accepted;
            let writes = batch.waiters.extract_if(.., |it| matches!(it, Waiter::Write { .. }));
            for waiter in Vec::from_iter(writes) {
                self.tell(session, waiter, Ok(0));
            }
        }
        while let Some(at) = self.jobs.iter().position(|job| !matches!(job, Job::Lock(..)))
            && let Job::Write(ticket, Write::Back(runs), mtime) = &self.jobs[at]
        {
            if self.buffer.is_full(0..0) || !self.buffer.has_room_for(runs) {
                self.seal(session);
                continue;
            }
            self.buffer.write_runs(session.turn.now, runs, *mtime);
            session.turn.done(*ticket, Ok(Answer::at(runs.last().map_or(0, |(at, _)| *at))));
            self.jobs.remove(at);
        }
    }

    pub fn may_upload(&self) -> bool {
        self.kept.upload.is_none()
    }

    /// Whether a flush may be sent now. If a try is due, it is made: with the oldest block alone,
    /// unless that is on its way already.
    pub fn may_commit(&mut self, session: &mut Session) -> bool {
        let is_due = std::mem::take(&mut self.kept.is_due);
        let oldest = self.batches.iter().flat_map(|batch| &batch.uploads).next();
        if is_due && oldest.is_some_and(|upload| !upload.is_sent) {
            self.start_uploads(session, true);
        }
        is_due || self.kept.commit.is_none()
    }

    /// Whether a truncate may have been made that the buffered writes do not show yet.
    pub fn may_be_cut_off(&self) -> bool {
        match &self.change {
            Some(Change::Reconcile) => true,
            Some(Change::SetAttr(_, change)) if change.size.is_some() => true,
            _ => self.kept.must_reconcile,
        }
    }

    /// Whoever truncates or removes the file takes our capability, so only without one need we ask.
    /// Nobody overtakes a file whose pages are lent.
    pub fn reconcile_if_overtaken(&mut self, session: &mut Session) {
        if self.is_kept() && !self.loan.has_pages() {
            let Session { turn, links, cache, .. } = session;
            let nlink = cache.inode(turn, links, self.id).map(|(cached, _)| cached.attr.nlink);
            self.kept.must_reconcile |= nlink.is_none_or(|nlink| nlink == 0 && self.handles == 0);
        }
    }

    /// The shard has refused a request with `Error::Truncated`.
    pub fn truncated(&mut self) {
        (self.kept.must_reconcile, self.kept.is_due) = (true, true);
    }

    pub fn reconcile_next(&mut self) {
        self.kept.must_reconcile = true;
    }

    pub fn must_reconcile(&self) -> bool {
        self.kept.must_reconcile
    }

    pub fn reconcile(&mut self, session: &mut Session) {
        (self.kept.must_reconcile, self.loan.has_given_way) = (false, false);
        let token = self.hold.as_ref().expect("only a holder can be overtaken").token;
        let op = Op::Reconcile { id: self.id, token, is_closed: self.handles == 0 };
        self.send(session, Change::Reconcile, op);
    }

    pub fn reconciled(&mut self, session: &mut Session, answer: Answered) {
        match answer.map(|answer| answer.outcome) {
            Ok(Outcome::Truncated { size }) => {
                self.overtaken_by(session, &AttrChange { size: Some(size), ..Default::default() });
            }
            Ok(Outcome::Removed) => {
                self.seal(session);
                self.cut_off(session, 0, false);
            }
            Ok(_) => {}
            Err(why) => {
                self.loan.has_given_way = true;
                self.refuse_borrowers(session, &why);
            }
        }
    }

    /// The shard has made a change that comes after all that is buffered.
    pub fn overtaken_by(&mut self, session: &mut Session, change: &AttrChange) {
        self.seal(session);
        if change.size.is_some() {
            self.batches.iter_mut().for_each(|batch| batch.marks.assumed_size = None);
        }
        if let Some(size) = change.size.filter(|_| !is_off(Defence::TruncatesCutKeptWrites)) {
            self.cut_off(session, size, change.mtime.is_none());
        }
    }

    /// Discards the accepted bytes from `size` on. That loses nothing. If it `keeps_mtime`, a batch
    /// that is left empty is still committed, which takes no room.
    fn cut_off(&mut self, session: &mut Session, size: u64, keeps_mtime: bool) {
        if self.is_dirty() {
            session.withdraw_from_upper_cache(self.id);
        }
        self.contents_changed = session.requests.last();
        for mut batch in std::mem::take(&mut self.batches) {
            if batch.is_accepted() {
                self.discard(session, batch.cut_off(size));
                if batch.extents.is_empty() && !keeps_mtime {
                    let place = self.batches.len();
                    batch
                        .waiters
                        .into_iter()
                        .for_each(|it| self.pass_on(session, place, it, Ok(0)));
                    continue;
                }
            }
            self.batches.push_back(batch);
        }
        if self.batches.iter().all(|batch| batch.extents.is_empty()) {
            self.taken(Step::Commit);
        }
    }

    pub fn check_kept(&self) {
        let has_write_backs = self.jobs.iter().any(Job::is_write_back);
        assert!(!self.is_kept() || self.has_unflushed() || has_write_backs, "nothing is kept");
        assert!(self.kept.after_truncate.is_empty() || self.may_be_cut_off());
    }
}
