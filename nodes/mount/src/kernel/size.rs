//! Sets right the size that the kernel believes a file to have, by means that it cannot ignore.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_fuse::{Errno, NodeId, Notice, Visited, apart, this_thread};
use baton_kernel_cache::{Pages, Size};
use baton_protocol::Inode;
use futures::future::select;
use rustix::fs::StatxTimestamp;
use tokio::time::{sleep, timeout};

use super::{Caches, LOCK_PATIENCE};
use crate::caller::stacks;
use crate::threads::{Pool, until};

/// Each fails only if something else touches the inode at that very time.
const SHORTENING_ATTEMPTS: usize = 1000;
/// A thread that takes longer than this to run leaves its answer late, until the lock proves otherwise.
pub(super) const MARK_PATIENCE: Duration = Duration::from_secs(1);
/// After this, a fetch for a mapping fails. Attributes go on waiting for such a thread.
const STARVED_PATIENCE: Duration = Duration::from_secs(20);
pub(super) const CUT_LOOK_EVERY: Duration = Duration::from_millis(1);
const STARVED_LOOK_EVERY: Duration = Duration::from_millis(2);
pub(super) const MARK_LOOK_EVERY: Duration = Duration::from_micros(200);

impl Caches {
    pub fn size<T: Default>(&self, node: NodeId, act: impl FnOnce(&mut Size) -> T) -> T {
        self.pages(node, |pages| act(pages.size()))
    }

    /// Passes on news of a late answer, and wakes those for whom `hear` says that it is meant.
    pub fn hear_of_size(&self, node: NodeId, hear: impl FnOnce(&mut Size) -> bool) {
        if self.size(node, hear) {
            self.settled.notify_waiters();
        }
    }

    /// Returns once no answer that we have sent can make the kernel believe another size than this
    /// inode's. That may take the inode's lock, so its holder must not be waiting for the caller.
    pub async fn until_settled(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        let late = self.size(node, |size| {
            size.rely_on(inode);
            size.late_against(inode.size)
        });
        while late.is_some() {
            let settled = self.settled.notified();
            if self.size(node, |size| size.late_against(inode.size)) != late {
                return;
            }
            self.start_pass(node);
            settled.await;
        }
    }

    pub(super) fn start_pass(self: &Arc<Self>, node: NodeId) {
        if self.size(node, Size::start_pass) {
            let caches = self.clone();
            drop(Pool::Locks.run(move || {
                let passed = caches.visit(node, |it| it.pass_lock()).is_ok();
                caches.size(node, |size| size.end_pass(passed));
                caches.settled.notify_waiters();
            }));
        }
    }

    /// Passes the inode's lock, so that a write at a size which the kernel no longer believes cannot be an
    /// append. Its holder may be waiting for our caller, so this waits only while none has a request in hand.
    pub async fn rule_out_old_sizes(self: &Arc<Self>, node: NodeId, patience: Duration) {
        let passed = async {
            // A pass that is under way may have begun before the size was set.
            for _ in 0..2 {
                if self.size(node, |size| size.has_doubts()) {
                    self.start_pass(node);
                }
                let is_over = |it: &mut Size| !it.is_passing() || it.is_locked_for_us();
                until(&self.settled, || self.size(node, is_over)).await;
            }
        };
        let _ = timeout(patience, passed).await;
    }

    /// Looks for the mark of a late answer, before other attributes wipe it out. This proof takes no
    /// lock, so it also serves a request whose caller has the lock.
    pub async fn look_for_mark(self: &Arc<Self>, node: NodeId) {
        let Some((answer, mark)) = self.size(node, |size| size.marked()) else { return };
        let caches = self.clone();
        let look = move || {
            let atime = |it: StatxTimestamp| it.tv_sec as i128 * 1_000_000_000 + it.tv_nsec as i128;
            let file = caches.inode_probe.visit(node).ok()?;
            let began = Instant::now();
            while atime(file.believed().ok()?.stx_atime) != i128::from(mark.0) {
                let is_awaited =
                    |it: &mut Size| it.marked() == Some((answer, mark)) && !it.is_overdue();
                if !caches.size(node, is_awaited) || began.elapsed() > MARK_PATIENCE {
                    return Some(false);
                }
                std::thread::sleep(MARK_LOOK_EVERY);
            }
            Some(true)
        };
        let was_found = Pool::Looks.run(|| apart(look)).await;
        match was_found {
            Some(false) => self.size(node, |size| size.missed_mark(answer)),
            _ => self.hear_of_size(node, |size| size.looked_for(answer, was_found.is_some())),
        }
        self.follow_late_cut(node);
    }

    pub(super) fn follow_late_cut(self: &Arc<Self>, node: NodeId) {
        if self.size(node, |size| size.has_late_cut()) {
            self.start_pass(node);
        }
    }

    /// The kernel is about to read or seek, as far as it believes the file to go.
    ///
    /// It ignores the attributes that it is waiting for if any notice, write or other reply comes
    /// first, and carries on with its old size and pages. So we set both right by other means.
    /// Returns false if the size may be too great, though no change is under way.
    pub async fn prepare_to_read(self: &Arc<Self>, node: NodeId, inode: &Inode) -> bool {
        self.set_right(node, inode, |_| false).await
    }

    /// Sets size and pages right for the calls that read without asking us. A size that is too great
    /// would give them zeros, since the kernel ignores a short read as it does attributes.
    pub async fn show_file(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        self.until_settled(node, inode).await;
        // Our own truncate will set the size, and may be waiting for the mount that waits for us.
        self.set_right(node, inode, Pages::is_being_truncated).await;
    }

    /// Waits until no late answer can cut the file short of this size, and so throw stores away.
    /// Returns false if its thread has had no processor for too long. The caller may have the lock.
    pub(super) async fn outwait_late_answer(self: &Arc<Self>, node: NodeId, size: u64) -> bool {
        let began = Instant::now();
        loop {
            self.look_for_mark(node).await;
            let may_cut = |it: &mut Size| it.may_fall_below(size) && it.marked().is_some();
            if !self.size(node, may_cut) {
                return true;
            } else if began.elapsed() > STARVED_PATIENCE {
                return false;
            }
            self.start_pass(node);
            sleep(STARVED_LOOK_EVERY).await;
        }
    }

    async fn set_right(
        self: &Arc<Self>,
        node: NodeId,
        inode: &Inode,
        gives_way: fn(&Pages) -> bool,
    ) -> bool {
        let has_shrunk = self.size(node, |size| {
            size.rely_on(inode);
            size.may_seem_longer_than(inode.size)
        });
        // The kernel drops pages when it takes the size in.
        let shorten = move |caches: &Caches| caches.shorten(node, gives_way);
        let is_reached = !has_shrunk || self.notify_from(Pool::Cuts, node, shorten).await;
        self.drop_and_lengthen(node, inode).await;
        is_reached
    }

    /// As `show_file`, but never shortens it, which the kernel ignores while it waits for a change.
    pub async fn show_new_bytes(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        self.until_settled(node, inode).await;
        self.drop_and_lengthen(node, inode).await;
    }

    async fn drop_and_lengthen(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        if self.pages(node, |pages| pages.is_stale(inode)) {
            self.drop_pages(node, Some(inode.data_version)).await;
        }
        if self.size(node, |size| size.may_seem_shorter_than(inode.size)) {
            let wanted = (inode.data_version, inode.size);
            self.notify_from(Pool::Pages, node, move |it| it.lengthen(node, wanted)).await;
        }
    }

    /// Whether the kernel's size is no greater than this inode's, and no answer of ours can still change it.
    pub async fn needs_no_cut(self: &Arc<Self>, node: NodeId, inode: &Inode) -> bool {
        self.size(node, |size| size.late_against(inode.size).is_none())
            && (!self.size(node, |size| size.may_seem_longer_than(inode.size))
                || self.believed_size(node).await.is_some_and(|it| it <= inode.size))
    }

    /// Has the kernel believe all of this inode's size. The notice sets that and then waits for the last
    /// page, which a fetch may have locked, so we look too. Returns false if a look has failed.
    pub async fn lengthen_past_fetches(self: &Arc<Self>, node: NodeId, inode: &Inode) -> bool {
        if !self.size(node, |size| size.may_seem_shorter_than(inode.size)) {
            return true;
        }
        let wanted = (inode.data_version, inode.size);
        let is_seen = async {
            while self.believed_size(node).await? < inode.size {
                sleep(CUT_LOOK_EVERY).await;
            }
            Some(())
        };
        tokio::select! {
            biased;
            () = self.notify_from(Pool::Pages, node, move |it| it.lengthen(node, wanted)) => true,
            seen = is_seen => seen.is_some(),
        }
    }

    /// Makes the kernel believe that the file is at least this long, for the sake of its mappings. No
    /// page below `end` may be padded with zeros, but the last may be locked until the caller answers.
    ///
    /// Returns false if a smaller size is known that is newer than `data_version`, or it may not have happened yet.
    pub async fn let_mappings_reach(
        self: &Arc<Self>,
        pool: Pool,
        node: NodeId,
        data_version: u64,
        end: u64,
    ) -> bool {
        let is_overtaken =
            || self.size(node, |it| it.newer_than(data_version)).is_some_and(|it| it < end);
        if !self.size(node, |it| it.may_seem_shorter_than(end)) {
            return true;
        } else if is_overtaken() {
            return false;
        } else if timeout(LOCK_PATIENCE, self.believed_size(node)).await.ok() >= Some(Some(end)) {
            return true;
        }
        // The notice sets the size and then waits for the last page, so we look instead of waiting for it.
        let notice = self.notify_from(pool, node, move |it| it.lengthen(node, (data_version, end)));
        let is_seen = async {
            while self.believed_size(node).await < Some(end) && !is_overtaken() {
                sleep(MARK_LOOK_EVERY).await;
            }
        };
        timeout(MARK_PATIENCE, select(pin!(notice), pin!(is_seen))).await.is_ok() && !is_overtaken()
    }

    /// Where the kernel ends a read. This waits for no page, so the caller may have some locked.
    pub async fn believed_size(self: &Arc<Self>, node: NodeId) -> Option<u64> {
        let caches = self.clone();
        let look = move || Some(caches.visit(node, |it| it.believed()).ok()?.stx_size);
        Pool::Looks.run(look).await
    }

    pub(super) fn lengthen(&self, node: NodeId, (data_version, wanted): (u64, u64)) {
        // Whoever has found a still greater size may have yet to drop the page that is padded at this one.
        let newest = |size: &Size| size.newer_than(data_version).unwrap_or(wanted).min(wanted);
        let (began, wanted, is_known) = loop {
            let mut since = Instant::now();
            while self.must_wait_for_cut(node, self.size(node, |size| newest(size)), &mut since) {
                std::thread::sleep(CUT_LOOK_EVERY);
            }
            let (began, wanted) =
                self.size(node, |size| (size.start_lengthening(newest(size)), newest(size)));
            // The second notice makes the kernel ignore older attributes only if it changes the size.
            let is_known = wanted > 0 && self.kernel.notify(Notice::Attributes(node));
            if self.size(node, |size| size.cut_below(wanted)).is_none() {
                break (began, wanted, is_known);
            }
            self.size(node, |size| size.end_lengthening(began, 0));
        };
        let has_grown = is_known && self.kernel.notify(Notice::AtLeast(node, wanted));
        self.size(node, |size| size.end_lengthening(began, if has_grown { wanted } else { 0 }));
        if has_grown {
            // It has left an empty page. A reader would fetch that itself and hold on to it while
            // it waits, and could then meet a still greater size with the zeros that pad it.
            self.kernel.notify(Notice::Pages(node, wanted - 1..wanted));
        }
    }

    /// `act` is bound by the rules of [`apart`].
    fn visit<T: Send>(
        &self,
        node: NodeId,
        act: impl Fn(Visited) -> Result<T, Errno> + Sync,
    ) -> Result<T, Errno> {
        apart(|| act(self.inode_probe.visit(node)?))
    }

    /// Makes a call that may bring the kernel a new size, and so cut the node's pages.
    pub(super) fn own_call<T>(&self, node: NodeId, call: impl FnOnce() -> T) -> T {
        self.size(node, |size| size.start_own_call(this_thread()));
        let outcome = call();
        self.size(node, |size| size.end_own_call(this_thread()));
        outcome
    }

    /// After its cut such a call drops all other pages, and so waits for every fetch, however slow.
    /// Only its stack shows that it has got that far.
    fn look_for_own_cuts(&self, node: NodeId) {
        let if_held_up = |it: &mut Pages| it.has_fetches().then(|| it.size().own_cutters());
        if let Some((threads, began)) = self.pages(node, if_held_up) {
            for thread in threads.into_iter().filter(|it| stacks::is_past_its_cut(*it)) {
                self.size(node, |size| size.has_cut(thread, began));
            }
        }
    }

    /// Returns once the size may be raised to this. A cut waits for every page that is locked.
    pub async fn until_cut(&self, node: NodeId, end: u64) {
        let mut since = Instant::now();
        while self.must_wait_for_cut(node, end, &mut since) {
            sleep(CUT_LOOK_EVERY).await;
        }
    }

    /// Our caller may have the lock that would show the end of a late answer's cut. So once no fetch has
    /// held that up for a while, the size may be raised, and fetches wait for the cut instead.
    fn must_wait_for_cut(&self, node: NodeId, end: u64, since: &mut Instant) -> bool {
        let must_wait = self.pages(node, |pages| {
            if pages.has_fetches() {
                *since = Instant::now();
            } else if since.elapsed() > MARK_PATIENCE {
                pages.size().overrun_late_cut();
            }
            pages.size().cut_below(end).is_some()
        });
        if let Some(this) = self.this.upgrade().filter(|_| must_wait) {
            this.follow_late_cut(node);
            this.look_for_own_cuts(node);
        }
        must_wait
    }

    /// Nothing shows when another's thread has cut the pages. So we change the size ourselves, and its
    /// attributes then change nothing.
    pub(super) async fn forestall_cut(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        if self.size(node, |size| size.may_seem_longer_than(inode.size)) {
            let shorten = move |caches: &Caches| caches.shorten(node, Pages::is_being_truncated);
            // The caller may have a lock that our call needs.
            if timeout(MARK_PATIENCE, self.notify_from(Pool::Cuts, node, shorten)).await.is_err() {
                self.forget_attrs(node);
            }
        }
        self.until_cut(node, inode.size).await;
    }

    /// No notice shortens a file, so we have the kernel ask until we see that it has listened.
    /// Returns false if it has not, unless a change has the inode's lock, so that no `lseek` can.
    pub(super) fn shorten(&self, node: NodeId, gives_way: fn(&Pages) -> bool) -> bool {
        self.size(node, Size::start_look);
        let seen = self.visit(node, |file| {
            let true_size = || self.own_call(node, || file.ask().map(|it| it.stx_size));
            let mut size = true_size()?;
            for _ in 0..SHORTENING_ATTEMPTS {
                let believed = file.believed()?.stx_size;
                if believed > size {
                    size = true_size()?;
                }
                if believed <= size {
                    return Ok(believed);
                } else if self.pages(node, |pages| gives_way(pages)) {
                    break;
                }
            }
            Err(Errno::AGAIN)
        });
        if let Err(error) = seen {
            tracing::debug!(%error, node = node.0, "the kernel may believe a file too long");
        }
        self.size(node, |size| size.end_look(seen.ok()));
        seen.is_ok() || seen == Err(Errno::AGAIN) && self.size(node, |size| size.may_be_changing())
    }
}
