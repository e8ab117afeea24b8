//! Sets the kernel's size right while a fetch has some of the file's pages locked.
//!
//! The kernel pads a short fetch with zeros, and may ignore that it was short. So the size
//! must be right before the answer. Whatever sets it goes on to wait for the locked pages, so we start
//! that and then look at the inode. It then cuts the pages, so until it has, the size must not be raised.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_fuse::{ALL_PAGES, Errno, NodeId, page_size};
use baton_kernel_cache::{Busy, Pages, Size, Turn};
use baton_protocol::Inode;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::size::{CUT_LOOK_EVERY, MARK_LOOK_EVERY, MARK_PATIENCE};
use super::{Caches, LOCK_PATIENCE};
use crate::caller;
use crate::convert::Result;
use crate::threads::Pool;

/// A fetch fails once the kernel has ignored so many corrections.
const CORRECTIONS_MAX: u32 = 200;
/// A cut that takes longer than this is taken to be waiting for the fetch's own pages.
const CUT_PATIENCE: Duration = Duration::from_millis(10);

/// A fetch in hand. Until it is settled, drops can go around its pages.
pub struct Fetching<'a> {
    caches: &'a Arc<Caches>,
    node: NodeId,
    bytes: Range<u64>,
    thread: u32,
    corrections: u32,
    /// The last try to shorten the file.
    shortening: Option<JoinHandle<bool>>,
    /// When the first of them was due.
    shortened_since: Option<Instant>,
    /// A cut short of this takes the pages away whole, and no stores with them.
    harmless_below: u64,
}

impl<'a> Fetching<'a> {
    pub fn start(
        caches: &'a Arc<Caches>,
        node: NodeId,
        bytes: Range<u64>,
        thread: u32,
    ) -> Fetching<'a> {
        Fetching {
            caches,
            node,
            bytes,
            thread,
            corrections: 0,
            shortening: None,
            shortened_since: None,
            harmless_below: 0,
        }
    }

    /// For a fetch that has been waiting `since` then, for a call that may need its pages. Only a failure frees
    /// those. It comes soon if they will be asked for again, and otherwise late, and only if the call `seems_stuck`.
    async fn give_way(&self, since: Instant, seems_stuck: bool) -> Result<()> {
        let is_readahead = self.bytes.end - self.bytes.start > page_size() as u64;
        if since.elapsed() >= LOCK_PATIENCE
            && (is_readahead
                || caller::will_ask_again(self.thread, &self.caches.inode_probe, self.node).await)
        {
            Err(Errno::IO.into())
        } else if since.elapsed() > MARK_PATIENCE && seems_stuck {
            tracing::info!(node = self.node.0, "a read may fail, since a change needs its page");
            Err(Errno::IO.into())
        } else {
            Ok(())
        }
    }

    /// For a fetch that waits for another mount's right to buffer. That mount may be waiting for ours to catch up, and
    /// that for a call here which needs these pages. Returns once the fetch should fail, and so let them go.
    /// Only a readahead or a transfer is made to ask again, since the short count that it may return is no end.
    pub async fn until_in_the_way(&self) {
        let is_readahead = self.bytes.end - self.bytes.start > page_size() as u64;
        let is_needed = |it: &mut Size| {
            it.cut_below(u64::MAX).is_some() || it.is_passing() && !it.is_locked_for_us()
        };
        let transfers = async || {
            caller::system_call(self.thread)
                .await
                .is_some_and(|it| caller::TRANSFERS.contains(&it.number))
                && caller::will_ask_again(self.thread, &self.caches.inode_probe, self.node).await
        };
        let mut pause = LOCK_PATIENCE;
        loop {
            sleep(pause).await;
            if self.caches.size(self.node, is_needed) && (is_readahead || transfers().await) {
                return;
            }
            pause = (pause + pause / 4).min(MARK_PATIENCE);
        }
    }

    /// Fails if a cut may put zeros over these bytes while the kernel shows them, or throw stores away.
    /// That takes a size that was raised in spite of the cut.
    pub async fn check_cuts(&mut self, end: u64, may_be_stored_into: bool) -> Result<()> {
        let (caches, node, began) = (self.caches, self.node, Instant::now());
        self.harmless_below = if may_be_stored_into { 0 } else { self.bytes.start + 1 };
        let is_harmful = |cut: &u64| *cut >= self.harmless_below;
        loop {
            let (cut, is_overrun) = caches.size(node, |size| {
                (
                    size.own_cut_below(end).filter(is_harmful),
                    size.overrun_cut_below(end).filter(is_harmful).is_some(),
                )
            });
            if cut.is_none() && !is_overrun {
                break;
            }
            let _sizing = caches.busy(node, Busy::Sizing);
            caches.follow_late_cut(node);
            if !is_overrun
                && caches.believed_size(node).await.is_some_and(|believed| Some(believed) <= cut)
            {
                break;
            }
            self.give_way(began, true).await?;
            sleep(CUT_LOOK_EVERY).await;
        }
        Ok(())
    }

    /// Whether the size cannot be raised to this before the fetch is answered. Whoever would tell a program
    /// of the greater size waits for the cut, and then raises it.
    pub async fn holds_up_a_cut(&self, end: u64) -> bool {
        let is_waiting = || self.caches.size(self.node, |size| size.cut_below(end)).is_some();
        is_waiting() && timeout(CUT_PATIENCE, self.caches.until_cut(self.node, end)).await.is_err()
    }

    /// Raises the kernel's size to this inode's, unless a cut that is waiting for the fetch keeps it down.
    pub async fn show_size(&mut self, inode: &Inode) -> Result<()> {
        let Fetching { caches, node, .. } = *self;
        caches.size(node, |size| size.rely_on(inode));
        self.until_no_answer_cuts(inode.size).await?;
        let is_short = caches.size(node, |size| size.may_seem_shorter_than(inode.size));
        if is_short && !self.holds_up_a_cut(inode.size).await {
            caches.drop_any_around_fetches(Pool::DropsForFetches, node).await;
            let Inode { data_version, size, .. } = *inode;
            caches.let_mappings_reach(Pool::SizesForFetches, node, data_version, size).await;
        }
        Ok(())
    }

    /// Whether the kernel would show the zeros that it puts after this end.
    pub async fn would_show_padding(&self, end: u64) -> Result<bool> {
        let Fetching { caches, node, .. } = *self;
        let is_in_doubt = caches.size(node, |size| size.may_seem_longer_than(end));
        if end == self.bytes.end || !is_in_doubt {
            return Ok(false);
        }
        let _sizing = caches.busy(node, Busy::Sizing);
        Ok(caches.believed_size(node).await.ok_or(Errno::IO)? > end)
    }

    /// Whether it would show them once a call that has had its answer has raised the size.
    pub fn may_show_padding_later(&self, end: u64) -> bool {
        end < self.bytes.end && self.caches.size(self.node, |size| size.may_rise_above(end))
    }

    /// Waits for the end of such a call, which a truncate has overtaken.
    pub async fn outwait_overtaken_call(&self, inode: &Inode) -> Result<()> {
        let (since, mut ended) =
            (Instant::now(), pin!(self.caches.until_settled(self.node, inode)));
        while timeout(LOCK_PATIENCE, &mut ended).await.is_err() {
            self.give_way(since, true).await?;
        }
        Ok(())
    }

    /// Has the kernel ask for the size, and gives it a moment to come down to this one. That is in vain while a
    /// truncate or an `fallocate` that has had its answer waits for these pages, since it keeps the size up until it ends.
    pub async fn shorten(&mut self, end: u64) -> Result<()> {
        let (caches, node) = (self.caches.clone(), self.node);
        let _sizing = self.caches.busy(node, Busy::Sizing);
        let since = *self.shortened_since.get_or_insert_with(Instant::now);
        self.give_way(
            since,
            self.corrections > 1
                && caches.size(node, |it| it.may_be_changing() || it.has_late_cut()),
        )
        .await?;
        // A try that has had no answer yet is only slow. One that has may be waiting for our pages.
        let is_under_way = self.shortening.as_ref().is_some_and(|it| !it.is_finished())
            && caches.size(node, |size| size.own_cut_below(u64::MAX)).is_none();
        // The kernel listens to nothing else until it has the answer to its own truncate.
        if !is_under_way && !caches.pages(node, |pages| pages.is_being_truncated()) {
            self.corrections += 1;
            if self.corrections > CORRECTIONS_MAX {
                tracing::warn!(node = node.0, "a read fails, since the kernel keeps a wrong size");
                return Err(Errno::IO.into());
            }
            let shorten = move |caches: &Caches| caches.shorten(node, Pages::is_being_truncated);
            let shortening = async move {
                // However long it waits for its turn, its answer must go around our pages.
                let _sizing = caches.busy(node, Busy::Sizing);
                caches.notify_from(Pool::SizesForFetches, node, shorten).await
            };
            self.shortening = Some(tokio::spawn(shortening));
        }
        let until = Instant::now() + LOCK_PATIENCE;
        while self.caches.believed_size(node).await.ok_or(Errno::IO)? > end
            && Instant::now() < until
        {
            sleep(MARK_LOOK_EVERY).await;
        }
        Ok(())
    }

    /// Waits until no late answer can cut the file short of this, and so throw stores away.
    pub async fn until_no_answer_cuts(&self, end: u64) -> Result<()> {
        let (caches, node) = (self.caches, self.node);
        let may_cut = caches.size(node, |size| size.may_fall_below(end));
        let is_safe = !may_cut || caches.outwait_late_answer(node, end).await;
        if is_safe { Ok(()) } else { Err(Errno::IO.into()) }
    }

    /// Returns whether the bytes up to `end`, which are no older than this data version, may be sent.
    /// If so, nothing may be waited for before they are.
    pub fn settle(&self, turn: Turn, data_version: u64, end: u64) -> bool {
        self.caches.ledger().pages(self.node).is_none_or(|pages| {
            let size = pages.size();
            let is_overrun =
                size.overrun_cut_below(end).is_some_and(|cut| cut >= self.harmless_below);
            if is_overrun {
                return false;
            } else if end < self.bytes.end {
                size.may_end_at(end);
                // A short read would take back a greater size that some reader has since been told.
                let is_overtaken = size.newer_than(data_version).is_some_and(|newer| newer > end);
                if is_overtaken || size.may_rise_above(end) {
                    return false;
                }
                size.will_be_padded(end);
            }
            pages.in_hand.end_reading(turn)
        })
    }
}

impl Caches {
    /// See [`InHand::overtake`](baton_kernel_cache::InHand::overtake).
    pub fn overtake_fetches(&self, node: NodeId, bytes: &Range<u64>) {
        self.pages(node, |pages| pages.in_hand.overtake(bytes));
    }

    /// Drops the pages, if there are any, but for those that fetches have yet to fill.
    pub async fn drop_any_around_fetches(self: &Arc<Self>, pool: Pool, node: NodeId) {
        if self.pages(node, |pages| !pages.is_empty() || pages.has_fetches()) {
            let free = |_| self.around_fetches(node, &ALL_PAGES);
            drop_around(free, |ranges| self.drop_from(pool, node, ranges)).await
        }
    }

    /// The same for these pages, and waits for their write-backs. Whatever a take-back may be waiting for must
    /// drop pages in this way, since a fetch may be waiting for that take-back, and a pool's threads for the fetch.
    pub async fn drop_around_fetches(self: &Arc<Self>, node: NodeId, pages: Range<u64>) {
        let free = |_| self.around_fetches(node, &pages);
        drop_around(free, |ranges| self.drop_from(Pool::Own, node, ranges)).await;
        self.until_written_back(Pool::Own, node).await
    }

    /// Drops these pages for a write that is in hand, and has the fetches of them read again.
    pub async fn drop_under_a_write(self: &Arc<Self>, node: NodeId, bytes: Range<u64>) {
        let page = page_size() as u64;
        let last = bytes.end.saturating_sub(1) / page * page;
        self.overtake_fetches(node, &bytes);
        if bytes.start < last {
            self.drop_around_fetches(node, bytes.start..last).await;
        }
        self.drop_page_or_wait_at_it((node, last), || true).await
    }

    /// These bytes, less the pages that fetches have locked.
    pub fn around_fetches(&self, node: NodeId, bytes: &Range<u64>) -> Vec<Range<u64>> {
        let free = self.pages(node, |pages| pages.in_hand.around_fetches()).into_iter();
        let free = free.map(|it| it.start.max(bytes.start)..it.end.min(bytes.end));
        free.filter(|it| !it.is_empty()).collect()
    }
}

/// Drops what is `free` after so long a time. It begins again if a page has been locked since, at which it may be waiting.
pub async fn drop_around<F: Future<Output = ()>>(
    mut free: impl FnMut(Duration) -> Vec<Range<u64>>,
    drop: impl Fn(Vec<Range<u64>>) -> F,
) {
    let (began, mut ranges) = (Instant::now(), free(Duration::ZERO));
    let mut dropping = Box::pin(drop(ranges.clone()));
    let next_look = || began.elapsed().clamp(CUT_LOOK_EVERY, LOCK_PATIENCE);
    while timeout(next_look(), &mut dropping).await.is_err() {
        let free = free(began.elapsed());
        if !ranges.iter().all(|it| free.iter().any(|f| f.start <= it.start && it.end <= f.end)) {
            (dropping, ranges) = (Box::pin(drop(free.clone())), free);
        }
    }
}
