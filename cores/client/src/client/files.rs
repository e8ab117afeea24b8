//! The calls on open files, and on files that have something buffered.

use std::ops::Range;

use baton_protocol::permission::Permit;
use baton_protocol::{BlockHash, BlockId, Id, Lock, Tick, Timestamp};

use super::{Core, Moment};
use crate::session::Session;
use crate::{
    Access, Answer, Attr, Borrower, Error, Generation, Handle, OpenFile, Tenure, Ticket, Urgency,
    View, Write,
};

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
    pub fn keep_permit(&mut self, open: OpenFile, permit: Permit) {
        self.session.requests.keep_permit(open, permit);
    }

    /// What is left is flushed and released in the background.
    pub fn close(&mut self, handle: Handle) {
        self.files.close(&mut self.session, handle);
    }

    /// Fails if the file was being written through the handle when the client expired, since a read
    /// might not show what was written. Other old handles read on.
    pub fn check_open(&mut self, handle: Handle) -> Result<(), Error> {
        if self.files.reads_on(handle) { Ok(()) } else { self.check_generation(handle) }
    }

    /// Fails if the handle was opened before the client expired.
    pub fn check_generation(&mut self, handle: Handle) -> Result<(), Error> {
        self.files.check_generation(&self.session, handle).map(drop)
    }

    pub fn write(&mut self, ticket: Ticket, handle: Handle, write: Write, mtime: Timestamp) {
        self.files.write(&mut self.session, ticket, handle, write, mtime);
    }

    /// Each write to this open file goes through, until as many calls of [`Core::resume_buffering`].
    pub fn stop_buffering(&mut self, id: Id) {
        self.files.count_unbuffered(id, 1);
    }

    pub fn resume_buffering(&mut self, id: Id) {
        self.files.count_unbuffered(id, -1);
    }

    /// Never waits for another holder: it fails with `Locked`.
    pub fn lock(&mut self, ticket: Ticket, handle: Handle, lock: Lock) {
        self.files.lock(&mut self.session, ticket, handle, lock);
    }

    /// Whether `lock` would make an exclusive lock of its owner's shared.
    pub fn is_downgrade(&self, id: Id, lock: &Lock) -> bool {
        self.files.is_downgrade(id, lock)
    }

    /// The caller of [`Core::lock`] has gone without its answer, so it must not get the lock.
    pub fn cancel_lock(&mut self, ticket: Ticket, id: Id) {
        self.files.cancel_lock(&mut self.session, ticket, id);
    }

    /// The caller of this change has gone without its answer. It is not begun, or else is withdrawn.
    pub fn withdraw(&mut self, ticket: Ticket) {
        self.files.withdraw(&mut self.session, ticket);
        let session = &mut self.session;
        let (turn, links) = (&mut session.turn, &mut session.links);
        session.requests.orphan(turn, links, |purpose| purpose.caller() == Some(ticket));
    }

    /// Whether a shard may still make a change that has been [withdrawn](Core::withdraw).
    pub fn may_orphans_be_made(&mut self) -> bool {
        self.session.requests.may_orphans_be_made(&mut self.session.turn)
    }

    /// Done once the open file has a hold, or at once if that is long overdue.
    pub fn watch(&mut self, ticket: Ticket, id: Id) {
        self.files.watch(&mut self.session, id, Some(ticket));
    }

    /// The last unbroken stretch of time in which no other client's sync of the file can overlook this
    /// one. The first begins at zero. `None` unless an upper cache has the file open.
    pub fn cover(&mut self, id: Id) -> Option<Range<Tick>> {
        self.files.cover(&mut self.session, id)
    }

    /// Asks for the file's hold to be [tethered](baton_protocol::Op::Tether). It fails if there is none.
    pub fn tether(&mut self, ticket: Ticket, id: Id) {
        self.files.tether(&mut self.session, id, ticket);
    }

    /// Until when no other client's change of the file returns before the upper cache has caught up with it,
    /// however silent this client is.
    pub fn tethered_until(&self, id: Id) -> Option<Tick> {
        self.files.tethered_until(&self.session, id)
    }

    /// Whether a file that this client writes is open in another.
    pub fn is_watched(&self, id: Id) -> bool {
        self.files.is_watched(id)
    }

    /// The present time, if a write that has just been buffered must wait for an `Op::Warn`.
    pub fn must_warn(&self, id: Id) -> Option<Tick> {
        self.files.must_warn(&self.session, id).then_some(self.session.turn.now)
    }

    /// The warning that [`Core::must_warn`] called for at this time has been answered.
    pub fn has_warned(&mut self, id: Id, asked: Tick) {
        self.files.has_warned(id, asked);
    }

    /// Whether buffered writes may have made the file longer than its shard knows.
    pub fn has_buffered_growth(&mut self, id: Id) -> bool {
        let Session { turn, links, cache, .. } = &mut self.session;
        self.files.buffered_end(id) > cache.inode(turn, links, id).map_or(0, |(it, _)| it.attr.size)
    }

    /// Whether some write to it has returned and is not committed.
    pub fn is_dirty(&self, id: Id) -> bool {
        self.files.is_dirty(id)
    }

    /// Whether this client may buffer writes to the file, so that no other can be making any.
    pub fn is_sole_writer(&self, id: Id) -> bool {
        self.files.is_sole_writer(&self.session, id)
    }

    /// False if other clients could pass the file's kept writes by. The shard refuses an `Op::Show` below level 14,
    /// and cannot log one while the store refuses its log.
    pub fn can_have_others_wait(&self, id: Id) -> bool {
        self.files.can_have_others_wait(&self.session, id)
    }

    /// Fails if the upper cache may have no more pages that can be stored into, because so many
    /// stores are being kept. The write-backs of those that it has are always accepted.
    pub fn check_room_for_stores(&self) -> Result<(), Error> {
        self.files.check_room_for_stores(&self.session)
    }

    /// Done once the upper cache may have pages that can be stored into. It may keep them until
    /// [`Effect::TakePagesBack`](crate::Effect::TakePagesBack).
    ///
    /// A [`Borrower::Write`] is followed by [`Core::pages_returned`], whatever its outcome.
    pub fn borrow_pages(&mut self, ticket: Ticket, id: Id, who: Borrower) {
        if who == Borrower::Write {
            self.note_stores(id);
        }
        self.files.borrow_pages(&mut self.session, ticket, id, who);
    }

    /// Until when no other client can change the file, if pages of it are lent.
    pub fn lent_until(&self, id: Id) -> Option<Tick> {
        self.files.has_lent_pages(id).then(|| self.session.turn.write_lease.sure_until())
    }

    /// Some lent page has been stored into. If its hold has ended, the client expires.
    pub fn note_stores(&mut self, id: Id) {
        self.judge_claims(|core| core.files.note_stores(&mut core.session, id));
    }

    pub fn is_taking_pages_back(&self, id: Id) -> bool {
        self.files.is_taking_pages_back(id)
    }

    pub fn pages_returned(&mut self, id: Id) {
        self.judge_claims(|core| core.files.pages_returned(&mut core.session, id));
    }

    /// `None` while other clients may be writing to the file.
    pub fn tenure(&self, id: Id) -> Option<Tenure> {
        self.files.tenure(id)
    }

    pub fn dirty_files(&self) -> Vec<Id> {
        self.files.dirty_files()
    }

    /// Done once every write to the file that has returned is committed or lost. Fails if the store
    /// refuses them, and they are then kept.
    pub fn flush_and_wait(&mut self, ticket: Ticket, id: Id) {
        self.files.flush_and_wait(&mut self.session, ticket, id, false);
    }

    /// The same for a caller who is about to ask the file's shard. If the outcome is `Outcome::Kept`,
    /// the answer will lack writes, which [`Core::attr_with_kept_writes`] and
    /// [`Core::view_with_kept_writes`] add.
    pub fn flush_for_reading(&mut self, ticket: Ticket, id: Id) {
        self.files.flush_and_wait(&mut self.session, ticket, id, true);
    }

    /// Lays the kept writes over an answer that was `asked` for then. `None` if they have since been
    /// committed or cut off, so that the two may not fit together.
    pub fn attr_with_kept_writes(&self, id: Id, asked: Moment, answer: &Answer) -> Option<Attr> {
        let attr = answer.attr(id).filter(|_| self.files.is_unchanged_since(id, asked.0))?;
        Some(self.files.with_buffered_writes(id, &attr))
    }

    /// See [`Core::attr_with_kept_writes`].
    pub fn view_with_kept_writes(
        &self,
        id: Id,
        range: Range<u64>,
        asked: Moment,
        answer: &Answer,
    ) -> Result<Option<View>, Error> {
        if !self.files.is_unchanged_since(id, asked.0) {
            return Ok(None);
        }
        let (attr, layout) = answer.known_layout(id)?;
        self.files.view(id, attr, &layout, range).map(Some).ok_or(Error::BadAnswer)
    }

    /// Whether another client has asked for writes to the file that are not committed yet.
    pub fn is_awaited(&self, id: Id) -> bool {
        self.files.is_awaited(id)
    }

    pub fn urgency(&self, id: Id, block: BlockId) -> Urgency {
        self.files.urgency(id, block)
    }

    /// A further name that a block may be uploaded under, if it has one left. [`Core::uploaded`] is then
    /// told the name that was stored, and the driver discards the others.
    pub fn another_name(&mut self, id: Id, block: BlockId) -> Option<BlockId> {
        self.files.another_name(id, block)
    }

    /// The outcome of an [`Effect::Upload`](crate::Effect::Upload). The driver waits out a slow
    /// store itself, and reports one that is full or refuses.
    pub fn uploaded(&mut self, id: Id, block: BlockId, result: Result<BlockHash, Error>) {
        self.files.uploaded(&mut self.session, id, block, result);
    }
}
