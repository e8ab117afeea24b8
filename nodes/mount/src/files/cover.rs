//! Open files whose writers on other mounts may overlook this one.
//!
//! `splice`, `sendfile`, `copy_file_range` and asynchronous reads use the kernel's size and pages without
//! asking. A sync elsewhere waits until we have set those right, but only while the file has its
//! [cover](baton_client::Client::cover). So before that ends we invent a greater size, which makes those
//! calls ask. And whoever asks after a gap in the cover waits until the kernel has caught up.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_fuse::NodeId;
use baton_kernel_cache::MARGIN;
use baton_net::clock::tick as now;
use baton_protocol::{Id, Tick};
use tokio::sync::Semaphore;
use tokio::task::coop::consume_budget;
use tokio::time::{sleep, timeout};

use super::{Files, OpenFile};
use crate::convert::Result;
use crate::kernel::{LOCK_PATIENCE, SWEEP_EVERY};

/// So many files are seen to at a time, and a file that takes longer makes way for the next.
const GUARDS_AT_WORK: usize = 64;
/// Each further so many files without cover are looked at less often.
const GUARDS_PER_SWEEP: usize = 1000;
/// About as long as it takes to invent a size.
const TIME_FOR_A_FILE: Duration = Duration::from_micros(100);

struct Guards {
    turns: Semaphore,
}

/// A cover that ends sooner than this counts as ended. All may end together, and one that is being renewed
/// has about three quarters of a lease left.
fn margin(read_lease: Duration, files: usize) -> Duration {
    (MARGIN.min(read_lease / 4) + TIME_FOR_A_FILE * files as u32).min(read_lease / 2)
}

impl Guards {
    async fn in_turn(&self, work: impl Future<Output = ()>) {
        let (turn, mut work) = (self.turns.acquire().await, pin!(work));
        if timeout(LOCK_PATIENCE, &mut work).await.is_err() {
            drop(turn);
            work.await;
        }
    }
}

impl Files {
    /// Never returns.
    pub async fn guard_open_files(self: &Arc<Self>, read_lease: Duration) {
        let guards = Arc::new(Guards { turns: Semaphore::new(GUARDS_AT_WORK) });
        loop {
            sleep(SWEEP_EVERY).await;
            let margin = margin(read_lease, self.planned_files());
            let unguarded = self.caches.ledger().unguarded_files(now() + margin);
            for (node, id) in unguarded {
                match self.lasting_cover(id, margin) {
                    Some(until) => self.caches.ledger().end_guard(node, until),
                    None => {
                        _ = tokio::spawn(self.clone().guard((node, id), guards.clone(), margin))
                    }
                }
                consume_budget().await;
            }
        }
    }

    /// The kernel would put the offset after an append beyond the invented size. The right to buffer is
    /// no reason to go without one, since an eviction ends that right without our hearing of it.
    pub(super) fn may_invent(&self, node: NodeId) -> bool {
        !self.any_of(node, OpenFile::appends)
    }

    /// When the file's cover ends, unless that is too soon. A closed file needs none.
    fn lasting_cover(&self, id: Id, margin: Duration) -> Option<Tick> {
        let Some(cover) = self.client.cover(id) else { return Some(Tick(0)) };
        (now() + margin < cover.end).then_some(cover.end)
    }

    async fn guard(
        self: Arc<Self>,
        (node, id): (NodeId, Id),
        guards: Arc<Guards>,
        margin: Duration,
    ) {
        let is_bare = || self.lasting_cover(id, margin).is_none();
        let (mut has_invented, mut has_dropped) = (false, false);
        while is_bare() {
            // The sweep's drop of all pages stops at the first that a waiting fetch has locked.
            if !has_dropped && self.caches.pages(node, |pages| pages.has_fetches()) {
                let caches = self.caches.clone();
                tokio::spawn(async move { caches.drop_around_fetches(node, 0).await });
                has_dropped = true;
            }
            let invent = async {
                if is_bare() && self.may_invent(node) {
                    has_invented = true;
                    self.caches.invent_a_size(node).await;
                }
            };
            guards.in_turn(invent).await;
            sleep(SWEEP_EVERY * (1 + Arc::strong_count(&guards) / GUARDS_PER_SWEEP) as u32).await;
        }
        self.caches.ledger().end_guard(node, Tick(0));
        if has_invented {
            guards.in_turn(self.catch_up(node, id)).await;
        }
    }

    /// Whether the kernel's size and pages may lack what another mount has synced.
    pub(super) fn may_be_behind(&self, open: &OpenFile) -> bool {
        let is_behind = |cover| self.caches.pages(open.node, |it| it.may_be_behind(&cover, now()));
        self.client.cover(open.file.id()).is_some_and(is_behind)
    }

    /// Since when other mounts' changes have waited for the kernel to catch up, if they do now.
    pub(super) fn cover_start(&self, open: &OpenFile) -> Option<Tick> {
        let cover = self.client.cover(open.file.id())?;
        self.caches.pages(open.node, |it| it.in_step_since(&cover, now()))
    }

    /// No write through the handle may have taken the kernel's size yet, but for one that is in hand.
    pub(super) fn note_cover(&self, open: &OpenFile) {
        self.cover_start(open).into_iter().for_each(|start| *open.cover_start.lock() = start);
    }

    /// For a read that has no page locked. The next may begin at the kernel's size, and not ask.
    pub(super) async fn prepare_for_next_read(&self, open: &OpenFile) -> Result<()> {
        if self.may_be_behind(open) {
            self.caches.prepare_to_read(open.node, &open.file.attr().await?.value).await;
        }
        Ok(())
    }
}
