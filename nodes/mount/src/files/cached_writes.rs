//! Writes through the page cache, whose bytes can be read before we are sent them.
//!
//! Linux **announces** each one: with the inode locked, and before it copies a byte, it asks for the file's
//! capabilities. So there are three rules. `journal/cached-writes.md` has the alternatives.
//!
//! - A write that is going to fail is refused at its announcement.
//! - After that its bytes count as stores do: they are kept, or reported as lost.
//! - No read is answered with bytes that a running write may have replaced in the pages.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Client, Error};
use baton_fuse::{Caller, Errno, NodeId, Queue, apart, page_size};
use baton_kernel_cache::duties::Driver;
use baton_kernel_cache::{RunningWrites, Step};
use baton_net::clock::tick as now;
use baton_protocol::{FILE_SIZE_MAX, Id};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{Files, OpenFile, Piece};
use crate::caller::{self, stacks, stacks::Writing};
use crate::convert::{Failure, Result};
use crate::kernel::LOCK_PATIENCE;
use crate::threads::{Pool, until};

const FIRST_LOOK: Duration = Duration::from_millis(1);
/// A fetch fails once a write has waited for its buffer for so many read leases. Two writes that copy
/// from mappings of each other's files could otherwise wait for ever.
const BUFFER_PATIENCE_LEASES: u32 = 30;

pub(super) struct CachedWrites {
    running: Mutex<RunningWrites>,
    changed: Notify,
    /// The thread whose write to each node is being refused, and why.
    refusals: Mutex<FxHashMap<NodeId, (u32, Errno)>>,
    /// The volumes in which a piece has been kept in spite of the quota.
    overrun: Mutex<FxHashSet<Id>>,
    queue: Arc<Queue>,
}

/// A request of a write. Its thread copies nothing while this lasts.
pub struct InHand<'a>(&'a CachedWrites, NodeId, Step);

impl InHand<'_> {
    /// The file has the piece's bytes, or never will.
    pub(super) fn settle(&self) {
        self.0.update(|it| it.settled(self.1, self.2));
    }
}

impl Drop for InHand<'_> {
    fn drop(&mut self) {
        self.0.update(|it| it.answered(self.1, self.2));
    }
}

impl CachedWrites {
    pub fn new(queue: Arc<Queue>) -> CachedWrites {
        let (running, changed, refusals, overrun) = Default::default();
        CachedWrites { running, changed, refusals, overrun, queue }
    }

    pub fn update<T>(&self, act: impl FnOnce(&mut RunningWrites) -> T) -> T {
        let outcome = act(&mut self.running.lock());
        self.changed.notify_waiters();
        outcome
    }

    pub fn arrived(&self, node: NodeId, piece: &Piece) -> InHand<'_> {
        let copied = if piece.is_cached { piece.bytes() } else { 0..0 };
        InHand(self, node, self.update(|it| it.arrived(node, piece.caller.thread, copied)))
    }
}

impl Files {
    /// The thread has asked for the node's capabilities. Returns a handle through which it may be about
    /// to write, if there is one.
    pub fn announce(&self, node: NodeId, thread: u32) -> Option<(Arc<OpenFile>, InHand<'_>)> {
        let handles = self.handles.all_of(node);
        let open = handles.iter().find(|it| it.is_writable() && !it.is_direct)?.clone();
        let step = self.cached_writes.update(|it| it.announced(node, thread));
        self.note_handles(node);
        Some((open, InHand(&self.cached_writes, node, step)))
    }

    /// A request's caller has the inode's lock. A fetch could not pass that, if the request came to wait for its page.
    pub fn end_other_writes(&self, node: NodeId) {
        if self.abilities.announces_writes {
            self.cached_writes.update(|it| it.heard_with_the_lock(node));
        }
    }

    pub fn may_have_other_writes(&self, node: NodeId, thread: u32) -> bool {
        self.cached_writes.running.lock().copying(node).iter().any(|it| it.0 != thread)
    }

    /// One of the node's handles has come or gone.
    pub(super) fn note_handles(&self, node: NodeId) {
        if self.abilities.announces_writes {
            self.cached_writes.update(|writes| match self.handles.oldest_of(node) {
                None => writes.forget(node),
                Some(_) => writes.note_readers(node, || self.any_of(node, OpenFile::uses_pages)),
            });
        }
    }

    /// Fails as the announced write would, while that does no harm.
    pub async fn admit_write(
        self: &Arc<Self>,
        open: &OpenFile,
        write: &InHand<'_>,
        thread: u32,
    ) -> Result<()> {
        if self.cached_writes.running.lock().may_be_seen(open.node) {
            if self.any_of(open.node, OpenFile::is_synchronous) {
                // Its write may fail after all, and must not have replaced any by then.
                self.collect_stores_under_lock(open.node).await;
            }
            open.file.retry_kept_writes().await?;
            self.check_quota(open, thread).await?;
            // Later the write may have a page locked that they need.
            self.let_others_go_first(open).await;
        }
        self.prepare_for_copy(open, write).await
    }

    /// Once a piece has been kept beyond a quota, and until there is room, a write must be seen to add nothing.
    async fn check_quota(&self, open: &OpenFile, thread: u32) -> Result<()> {
        let (overrun, id) = (&self.cached_writes.overrun, open.file.id());
        let Some(volume) = id.volume().filter(|it| overrun.lock().contains(it)) else {
            return Ok(());
        };
        if self.client.capacity(id).await?.free > 0 {
            overrun.lock().remove(&volume);
            return Ok(());
        }
        let bytes =
            caller::bytes_written_by(thread, open.node.ino().0).await.ok_or(Errno::DQUOT)?;
        match open.file.seek_hole(bytes.start).await {
            Ok(hole) if hole >= bytes.end => Ok(()),
            Ok(_) | Err(Error::NoData) => Err(Errno::DQUOT.into()),
            Err(why) => Err(why.into()),
        }
    }

    /// Takes the right to buffer until the next piece is in the file, so that it can be kept whatever the store says.
    pub(super) async fn prepare_for_copy(
        self: &Arc<Self>,
        open: &OpenFile,
        write: &InHand<'_>,
    ) -> Result<()> {
        let (this, node, step) = (self.clone(), open.node, write.2);
        if !self.cached_writes.running.lock().may_be_seen(node) {
            return Ok(());
        }
        let ended = async move {
            let CachedWrites { running, changed, .. } = &this.cached_writes;
            let landed = || until(changed, || running.lock().is_past(node, step));
            if timeout(FIRST_LOOK, landed()).await.is_err() {
                tokio::select! {
                    () = landed() => {}
                    () = Driver::pass_lock(&*this.caches, node) => {}
                    // Its buffer may never come.
                    () = sleep(this.read_lease / 2) => {}
                }
            }
        };
        self.keep_others_out(open, ended).await
    }

    /// Linux heeds no error in the answer to an announcement. But if the file seems to have capabilities, it
    /// asks once more, and then to remove them, and that error ends the write.
    pub fn refuse_write(&self, node: NodeId, thread: u32, Failure(why): Failure) {
        self.cached_writes.refusals.lock().insert(node, (thread, why));
    }

    /// Why the thread's write is being refused, if it is. `is_last` if it hears that now.
    pub fn refusal_of_write(&self, node: NodeId, thread: u32, is_last: bool) -> Option<Errno> {
        let mut refusals = self.cached_writes.refusals.lock();
        let (_, why) = *refusals.get(&node).filter(|it| it.0 == thread)?;
        is_last.then(|| refusals.remove(&node));
        Some(why)
    }

    /// A thread has been answered although its request goes on.
    pub fn let_go(&self, node: NodeId, thread: u32) {
        self.cached_writes.update(|it| it.let_go(node, thread));
    }

    /// For a piece that has failed. It may have been read, or have replaced stores, so it cannot be undone.
    /// But a call with `O_SYNC` would fail all the same, so its piece is kept only for another handle's sake.
    pub(super) async fn keep(
        &self,
        open: &OpenFile,
        piece: &Piece,
        why: Failure,
    ) -> Result<Range<u64>> {
        let is_another_reader = |it: &OpenFile| it.uses_pages() && !std::ptr::eq(it, open);
        let may_be_seen = match open.is_synchronous() {
            true => self.any_of(open.node, is_another_reader),
            false => self.cached_writes.running.lock().may_be_seen(open.node),
        };
        let is_within = self.caches.size(open.node, |size| size.may_seem_longer_than(piece.offset));
        if !may_be_seen || !is_within || piece.bytes().end > FILE_SIZE_MAX {
            return Err(why);
        }
        let runs = [piece.bytes()];
        loop {
            let keep = open.file.write_back_runs(piece.offset, &piece.data, &runs);
            match Client::called_by(None, keep).await {
                Ok(()) => break,
                // The right to buffer has gone since the last answer, and takes room to get back.
                Err(why) if why.errno() == libc::ENOSPC => sleep(self.read_lease / 4).await,
                Err(why) => {
                    open.file.lost(piece.bytes(), &why);
                    return Err(why.into());
                }
            }
        }
        if why == Failure(Errno::DQUOT) {
            self.cached_writes.overrun.lock().extend(open.file.id().volume());
        }
        Ok(piece.bytes())
    }

    /// Returns once the file has all that running writes have shown of these bytes. A fetch `has_locked`
    /// their pages, so a write may be waiting for it.
    pub(super) async fn follow_cached_writes(
        &self,
        (node, caller): (NodeId, Caller),
        bytes: &Range<u64>,
        has_locked: bool,
    ) -> Result<()> {
        if !self.abilities.announces_writes {
            return Ok(());
        }
        let writes @ CachedWrites { running, changed, .. } = &self.cached_writes;
        let copying = writes.running.lock().copying(node);
        for (thread, step) in copying {
            tokio::select! {
                biased;
                () = until(changed, || !running.lock().copying(node).contains(&(thread, step))) => {}
                harmless = self.until_harmless(node, (thread, caller), bytes), if has_locked => harmless?,
                () = Driver::pass_lock(&*self.caches, node) => writes.update(|it| it.ended(node, step)),
            }
        }
        let arrived = writes.running.lock().now();
        until(changed, || !running.lock().has_unsettled(node, bytes, arrived)).await;
        Ok(())
    }

    /// If a writer is killed before we have read its request, Linux takes that back, and marks its pages as unread
    /// though they are dirty. Our answer to a fetch would replace their stores, so it fails, and they are written back.
    /// No readahead asks for a page that the kernel has.
    pub(super) async fn refuse_to_fill_over_stores(
        &self,
        node: NodeId,
        pages: Range<u64>,
    ) -> Result<()> {
        let may_be_dirty = pages.end - pages.start <= page_size() as u64
            && self.may_be_stored_into(node)
            && self.cached_writes.running.lock().may_be_seen(node);
        if !may_be_dirty {
            return Ok(());
        }
        let (caches, probe, page) =
            (self.caches.clone(), self.caches.inode_probe.clone(), pages.start);
        match Pool::Looks.run(move || apart(|| probe.is_dirty(node, page))).await {
            // Before Linux 6.5 nothing shows it, and such mappings need an option. A sandbox may hide it too.
            Ok(false) | Err(Errno::NOSYS | Errno::PERM) => Ok(()),
            _ => {
                tokio::spawn(async move { caches.drop_from(Pool::Pages, node, vec![pages]).await });
                Err(Errno::IO.into())
            }
        }
    }

    /// Returns if the thread is seen to have copied nothing into the pages that a fetch has locked.
    async fn until_harmless(
        &self,
        node: NodeId,
        (thread, fetcher): (u32, Caller),
        pages: &Range<u64>,
    ) -> Result<()> {
        let (began, mut understood_at) = (now(), now());
        loop {
            let writing = stacks::writing(thread);
            let is_blocked = match writing {
                Some(Writing::No) => return Ok(()),
                Some(Writing::AwaitsPage) => true,
                Some(Writing::AwaitsUnknown) => false,
                Some(Writing::AwaitsBuffer) => {
                    stacks::writing(fetcher.thread) == writing
                        || caller::writes_from_mapping_of(thread, node.ino().0).await
                }
                None if now() - began < FIRST_LOOK => false,
                None if Pool::Callers.run(move || stacks::has_left_its_write(thread)).await => {
                    return Ok(());
                }
                None => false,
            };
            // A wait that we do not know may be for these pages, and then only our failure ends it.
            let is_unknown = writing == Some(Writing::AwaitsUnknown);
            understood_at = if is_unknown { understood_at } else { now() };
            let until = (began + self.read_lease * BUFFER_PATIENCE_LEASES)
                .min(understood_at + self.read_lease);
            if (is_blocked || is_unknown) && pages.end - pages.start > page_size() as u64 {
                // The kernel unlocks the pages of a readahead that fails, and asks for the one that it needs.
                return Err(Errno::AGAIN.into());
            } else if is_blocked {
                // A write copies in order, so it has not reached the last page that is locked.
                let queue = self.cached_writes.queue.clone();
                Pool::Looks.run(move || queue.wait_for(&[node])).await;
                if !self.caches.pages(node, |it| it.in_hand.has_locked_beyond(pages.end))
                    && stacks::writing(thread) == writing
                {
                    return Ok(());
                }
            } else if now() > until {
                tracing::warn!(node = node.0, thread, "a read fails, since a write stands still");
                return Err(Errno::IO.into());
            }
            sleep((now() - began).clamp(FIRST_LOOK, LOCK_PATIENCE)).await;
        }
    }
}
