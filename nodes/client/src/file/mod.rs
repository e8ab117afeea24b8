//! An open file: writing, syncing and locking. Reading is in [`crate::file::read`].

mod catch_up;
pub(crate) mod read;
pub(crate) mod readahead;
mod streams;
mod write_back;

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use baton_client_core::{Handle, OpenFile, Tenure, Ticket, Write};
use baton_protocol::{AttrChange, Error as Refusal, Id, Lock, LockKind, LockMode, Op, Outcome};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, pending, select};
use parking_lot::Mutex;

use self::readahead::ReadaheadState;
pub use self::write_back::LentPages;
use crate::{Access, Attr, Client, Error, Leased, Result, call};

/// Dropping it is `close`: what is still buffered is flushed in the background.
pub struct File {
    pub(crate) client: Client,
    pub(crate) id: Id,
    pub(crate) handle: Handle,
    readahead: Mutex<ReadaheadState>,
}

impl Drop for File {
    fn drop(&mut self) {
        self.client.driver().with(|core| core.close(self.handle));
    }
}

impl std::fmt::Debug for File {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "File({})", self.id)
    }
}

impl Client {
    /// Asks nobody, so it cannot fail. The file stays readable if it is unlinked from now on.
    pub fn open(&self, id: Id, access: Access) -> File {
        let handle = self.driver().with(|core| core.open_in(call::generation(core), id, access));
        File::new(self.clone(), id, handle)
    }
}

impl File {
    pub(crate) fn new(client: Client, id: Id, handle: Handle) -> File {
        File { client, id, handle, readahead: Mutex::default() }
    }

    pub fn id(&self) -> Id {
        self.id
    }

    pub(crate) fn opening(&self) -> OpenFile {
        OpenFile { id: self.id, handle: self.handle }
    }

    pub fn read_lease(&self) -> Duration {
        self.client.driver().host.leases().read
    }

    /// See [`Client::getattr_for_reading`].
    pub async fn attr(&self) -> Result<Leased<Attr>> {
        self.client.getattr_for_reading(self.id).await
    }

    /// Whether its shard has said that another client may have the file open.
    pub fn is_watched(&self) -> bool {
        self.client.driver().with(|core| core.is_watched(self.id))
    }

    /// The tenure in which a write at this offset is the same as an append: the file is cached with
    /// that size, and no other client can be changing it. In a file that lacks a lost write the two
    /// always differ, since an append mends nothing.
    pub fn ends_at(&self, size: u64) -> Option<Tenure> {
        self.client.driver().with(|core| {
            core.check_complete(self.id).ok()?;
            let attr = core.is_sole_writer(self.id).then(|| core.cached_attr(self.id))??;
            core.tenure(self.id).filter(|_| attr.value.size == size)
        })
    }

    /// As [`File::write_without_mending`], of at most 4 MiB. Writes nothing and returns false if the
    /// tenure is over.
    pub async fn write_in(&self, tenure: Tenure, offset: u64, data: Bytes) -> Result<bool> {
        match self.change(Write::Within(offset, data, tenure)).await {
            Err(Error::Refused(Refusal::Raced)) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Every client sees it once this returns. Each 4 MiB of it is atomic.
    pub async fn write(&self, offset: u64, data: Bytes) -> Result<()> {
        self.write_parts(Write::At, offset, data).await
    }

    /// For a write that its caller may have meant as an append, and so not to replace lost bytes.
    pub async fn write_without_mending(&self, offset: u64, data: Bytes) -> Result<()> {
        self.write_parts(Write::MaybeAppend, offset, data).await
    }

    pub(crate) async fn write_parts(
        &self,
        write: fn(u64, Bytes) -> Write,
        mut offset: u64,
        mut data: Bytes,
    ) -> Result<()> {
        while !data.is_empty() {
            let part = data.split_to(data.len().min(Write::AT_MAX));
            let len = part.len() as u64;
            self.change(write(offset, part)).await?;
            offset += len;
        }
        self.end_write().await
    }

    /// Returns where it landed. Up to 1 MiB lands in one piece, whoever else is appending.
    pub async fn append(&self, mut data: Bytes) -> Result<u64> {
        let mut first = None;
        while !data.is_empty() {
            let part = data.split_to(data.len().min(Write::APPEND_MAX));
            first.get_or_insert(self.change(Write::Append(part)).await?);
        }
        match first {
            Some(offset) => self.end_write().await.map(|()| offset),
            None => Ok(self.attr().await?.value.size),
        }
    }

    /// A mount shows its writes by itself, once it has let go of what other mounts may be waiting for.
    pub(crate) async fn end_write(&self) -> Result<()> {
        if self.client.has_upper_cache() { Ok(()) } else { self.show_to_watchers().await }
    }

    pub(crate) async fn change(&self, write: Write) -> Result<u64> {
        let driver = self.client.driver();
        let mtime = driver.host.wall();
        let (_, done) =
            driver.begin_change(|core, ticket| core.write(ticket, self.handle, write, mtime))?;
        Ok(done.await?.offset)
    }

    /// `ftruncate`, `fchmod` and the like. Only a handle that may write can change the size.
    /// See [`Client::setattr`].
    pub async fn setattr(&self, change: AttrChange) -> Result<Option<Leased<Attr>>> {
        let call = async {
            let may_write = self.client.driver().with(|core| core.may_write(self.handle));
            self.check_generation()?;
            if change.size.is_some() && !may_write {
                return Err(Error::BadHandle);
            }
            self.client.setattr(self.id, change).await
        };
        self.client.as_one_call(call).await
    }

    /// Fails if the file was opened before the client last expired.
    pub fn check_generation(&self) -> Result<()> {
        self.client.driver().with(|core| core.check_generation(self.handle))
    }

    /// Records that a cache above the client has dropped these bytes of the file, although their
    /// writer believes them written. The file is then incomplete, as after any lost write.
    pub fn lost(&self, bytes: Range<u64>, why: &Error) {
        self.client.driver().with(|core| core.lost_above(self.opening(), bytes, why));
    }

    /// `fsync`. Fails for as long as the file lacks a write that this client or its machine has lost,
    /// or that it is keeping because the store refuses it.
    pub async fn sync(&self) -> Result<()> {
        let durable = self.client.make_durable(self.id).await;
        let reviewed = self.client.review_unless_cached(self.id).await;
        self.client.driver().with(|core| core.report_loss(self.handle)).and(durable).and(reviewed)
    }

    /// The same, but it vouches for nothing that a log had lost before it was opened.
    pub async fn sync_own_writes(&self) -> Result<()> {
        let durable = self.client.make_durable(self.id).await;
        self.client.driver().with(|core| core.report_own_loss(self.handle)).and(durable)
    }

    /// Whether it has been written through, and only by [`File::append`] or [`File::put_at_the_end`].
    pub fn has_only_appended(&self) -> bool {
        self.client.driver().with(|core| core.has_only_appended(self.handle))
    }

    pub fn has_written(&self) -> bool {
        self.client.driver().with(|core| core.has_written(self.handle))
    }

    /// For `close`: fails if a loss is already known, and waits for nothing.
    pub fn check(&self) -> Result<()> {
        self.client.driver().with(|core| core.check_writes(self.handle))
    }

    /// Without `wait`, a conflict is `Refused(Locked)`. If the future is dropped, the lock is not
    /// taken, but an exclusive one that it replaces may have become shared. All of a client's locks
    /// on a file go when it closes its last handle.
    pub async fn lock(&self, lock: Lock, wait: bool) -> Result<()> {
        if wait && lock.mode != LockMode::Unlock {
            return self.lock_unless(lock, pending::<()>()).await;
        }
        let outcome = self.try_lock(lock).await;
        if outcome == Err(Refusal::Locked.into()) {
            self.give_up_to_convert(lock).await?;
        }
        outcome
    }

    /// Waits for a shared or exclusive lock. If `interruption` ends the wait, that is
    /// `Refused(Locked)`, and the owner's exclusive locks are as they were.
    pub async fn lock_unless(&self, lock: Lock, interruption: impl Future) -> Result<()> {
        let mut interruption = pin!(interruption.map(drop));
        let driver = self.client.driver();
        let unlocks = driver.unlocks_of(self.id, lock.owner);
        let mut place = PlaceInQueue { file: self, lock: Some(lock) };
        let (began, mut may_convert) = (driver.host.now(), true);
        loop {
            let our_turn = async {
                let mut may_correct = true;
                loop {
                    self.check_generation()?;
                    let unlocked = pin!(unlocks.notified());
                    let waited = driver.host.now() - began;
                    match driver.ask(Op::QueueForLock { id: self.id, lock, waited }).await {
                        // Asking again keeps the place, and finds the new queue after a move or a takeover.
                        Err(Error::Refused(Refusal::Locked)) => {}
                        answer => return answer.map(drop),
                    }
                    if std::mem::take(&mut may_convert) {
                        self.give_up_to_convert(lock).await?;
                    }
                    // A request that was held up, as by a takeover, has understated our wait.
                    let lease = driver.host.leases().read;
                    let is_late = may_correct && driver.host.now() - began > waited + lease / 64;
                    may_correct = !is_late;
                    let again = driver.host.sleep(if is_late { Duration::ZERO } else { lease / 4 });
                    if let Either::Left(_) = select(unlocked, again).await {
                        return Ok(());
                    }
                }
            };
            unless(&mut interruption, our_turn).await??;
            // Readers come in as soon as it is made, so a downgrade cannot be taken back.
            let outcome = if driver.with(|core| core.is_downgrade(self.id, &lock)) {
                self.try_lock(lock).await
            } else {
                unless(&mut interruption, self.try_lock(lock)).await?
            };
            // Otherwise somebody who does not wait, and so does not queue, was quicker.
            if outcome != Err(Refusal::Locked.into()) {
                return outcome.inspect(|()| place.lock = None);
            }
        }
    }

    /// As on a local disk, a shared `flock` that cannot become exclusive at once is given up.
    /// Otherwise two holders that both want that would wait for each other.
    async fn give_up_to_convert(&self, wanted: Lock) -> Result<()> {
        match (wanted.kind, wanted.mode) {
            (LockKind::Flock, LockMode::Exclusive) => {
                self.try_lock(Lock { mode: LockMode::Unlock, ..wanted }).await
            }
            _ => Ok(()),
        }
    }

    async fn try_lock(&self, lock: Lock) -> Result<()> {
        let (ticket, answer) = self
            .client
            .driver()
            .begin_change(|core, ticket| core.lock(ticket, self.handle, lock))?;
        let mut attempt = Attempt { file: self, unanswered: Some(ticket) };
        let answer = answer.await;
        attempt.unanswered = None;
        answer.map(drop)
    }

    /// A lock that would be in the way.
    pub async fn test_lock(&self, lock: Lock) -> Result<Option<Lock>> {
        match self.client.driver().ask(Op::TestLock { id: self.id, lock }).await?.outcome {
            Outcome::Conflict(conflict) => Ok(conflict),
            _ => Err(Error::BadAnswer),
        }
    }
}

async fn unless<T>(interruption: impl Future + Unpin, step: impl Future<Output = T>) -> Result<T> {
    match select(pin!(step), interruption).await {
        Either::Left((outcome, _)) => Ok(outcome),
        Either::Right(_) => Err(Refusal::Locked.into()),
    }
}

/// Leaves the queue for a lock if the caller goes without it, so that nobody waits for its turn.
struct PlaceInQueue<'a> {
    file: &'a File,
    lock: Option<Lock>,
}

impl Drop for PlaceInQueue<'_> {
    fn drop(&mut self) {
        if let Some(lock) = self.lock {
            let leave = Op::LeaveLockQueue { id: self.file.id, lock };
            drop(self.file.client.driver().begin(|core, ticket| core.call(ticket, leave)));
        }
    }
}

/// Takes a lock back if its caller leaves before hearing that it got it.
struct Attempt<'a> {
    file: &'a File,
    unanswered: Option<Ticket>,
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.unanswered {
            self.file.client.driver().with(|core| core.cancel_lock(ticket, self.file.id));
        }
    }
}
