//! Sets the kernel's size and pages right after another mount's change, or a gap in a file's cover.
//!
//! `splice`, `sendfile`, `copy_file_range`, asynchronous reads and mappings use them without asking. A sync
//! elsewhere waits until we have set them right, but only while the file has its
//! [cover](baton_client::Client::cover). Otherwise those calls wait at the [gate](super::read_gate).

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{ALL_PAGES, Errno, NodeId};
use baton_kernel_cache::{Busy, Pages};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Inode, Kind, Tick};
use futures::future::select;
use tokio::time::{sleep, timeout};

use super::{Files, OpenFile};
use crate::convert::Result;
use crate::kernel::LOCK_PATIENCE;

/// How long a call waits for the kernel to give up an old size.
pub(super) const CORRECTION_PATIENCE: Duration = Duration::from_millis(250);
/// How often a catch-up looks whether a fetch is holding it up.
const FETCH_LOOK_EVERY: Duration = Duration::from_millis(10);

impl Files {
    /// The catch-up is owed from this call on, however late the future is polled.
    pub fn catch_up_all_nodes(self: &Arc<Self>, id: Id) -> impl Future<Output = ()> + use<> {
        let (nodes, until) = (self.nodes_of(id), self.client.cover(id).map(|it| it.end));
        // Whoever opens a file sets it right.
        let until = until.unwrap_or(Tick(u64::MAX));
        nodes.iter().for_each(|it| self.caches.pages(*it, |pages| pages.owe_catch_up(until)));
        // While this lasts, no renewal of the file's cover keeps the gate open.
        let owing = scopeguard::guard(self.clone(), move |this| {
            for node in nodes {
                this.caches.pages(node, |pages| pages.end_catch_up(until));
                this.plan(node, None);
            }
        });
        let this = self.clone();
        let catch_up = async move {
            for node in owing.nodes_of(id) {
                if owing.try_to_catch_up(node, id).await.is_err() {
                    owing.shut_out(node).await;
                }
            }
        };
        async move { _ = select(tokio::spawn(catch_up), pin!(this.shut_out_if_held_up(id))).await }
    }

    /// Has every read come to the gate, and every mapping fetch its page, so that the writer can go on buffering.
    /// A write here would take its offset from the old size, and a copy be cut to it, so those catch up instead.
    /// So does a tethered file, which has too many pages to lose.
    pub async fn heed_warning(self: &Arc<Self>, id: Id) {
        let nodes = self.nodes_of(id);
        let needs_the_size = |node: &NodeId| {
            self.any_of(*node, OpenFile::is_writable)
                || self.caches.pages(*node, |it| it.is_costly_unverified())
        };
        if nodes.iter().any(needs_the_size) || self.tethered_until(id).is_some() {
            return self.catch_up_all_nodes(id).await;
        }
        for &node in &nodes {
            self.caches.pages(node, |pages| pages.warned(now()));
            self.plan(node, None);
            self.caches.overtake_fetches(node, &ALL_PAGES);
        }
        for node in nodes {
            let look = |it: &mut Pages| (it.has_fetches(), !it.is_empty() || it.has_transfers());
            match self.caches.pages(node, look) {
                (true, _) => self.caches.drop_around_fetches(node, ALL_PAGES).await,
                (false, true) => self.caches.drop_past_fetches(node).await,
                (false, false) => {}
            }
        }
    }

    /// A catch-up may be waiting for the mount that waits for it, above all by way of a truncate of ours. Returns only
    /// if there is such a truncate or it has taken long, and the kernel has to ask us before it shows anything.
    async fn shut_out_if_held_up(&self, id: Id) {
        let late = now() + self.read_lease * 3 / 4;
        // One that has had its answer still waits for the pages of fetches.
        let is_truncating = |node| {
            self.caches.pages(node, |it| {
                it.is_being_truncated() || it.has_fetches() && it.size().has_unfinished_change()
            })
        };
        sleep(LOCK_PATIENCE).await;
        while now() < late && !self.nodes_of(id).into_iter().any(is_truncating) {
            sleep(LOCK_PATIENCE).await;
        }
        for node in self.nodes_of(id) {
            self.shut_out(node).await;
        }
    }

    /// Stands in for a catch-up: every read comes to the gate, and every mapping fetches its page.
    async fn shut_out(&self, node: NodeId) {
        self.caches.pages(node, |pages| pages.start(Busy::Lag));
        self.fall_behind(node);
        self.caches.pages(node, |pages| pages.end_lag(now()));
        self.caches.overtake_fetches(node, &ALL_PAGES);
        // No other mount has changed the file since its pages were lent, and they may have to wait for the store.
        let is_lent = |id| self.borrows_pages(node) && self.client.lent_until(id).is_some();
        match self.caches.id(node).is_ok_and(is_lent) {
            true => self.revocations.revoke(node).await,
            false => self.caches.drop_around_fetches(node, ALL_PAGES).await,
        }
    }

    pub async fn catch_up(&self, node: NodeId, id: Id) {
        _ = self.try_to_catch_up(node, id).await;
    }

    async fn try_to_catch_up(&self, node: NodeId, id: Id) -> Result<()> {
        let mut shown = pin!(self.show_latest(node, id, false));
        // Soon after this, the mount that is waiting may be answered without it.
        let outcome = match timeout(self.read_lease / 2, &mut shown).await {
            Ok(outcome) => outcome,
            Err(_) => {
                self.caches.pages(node, |pages| pages.start(Busy::Lag));
                let outcome = shown.await;
                self.caches.pages(node, |pages| pages.end_lag(now()));
                outcome
            }
        };
        if self.any_of(node, OpenFile::is_writable) {
            // Otherwise a write that begins after this, at the old size, could be an append.
            self.caches.rule_out_old_sizes(node, CORRECTION_PATIENCE).await;
        }
        outcome
    }

    /// The time from which a catch-up counts. Asking for the cover notes a gap that has just ended.
    pub(super) fn begin_catching_up(&self, id: Id) -> Tick {
        self.client.cover(id);
        now()
    }

    /// For a reader, it goes around fetches, and fails if another mount keeps writes or a removal has been lost.
    pub(super) async fn show_latest(
        &self,
        node: NodeId,
        id: Id,
        is_for_a_reader: bool,
    ) -> Result<()> {
        let began = self.begin_catching_up(id);
        let attr = match is_for_a_reader {
            true => self.client.getattr_for_reading(id).await,
            false => self.client.getattr(id).await,
        };
        let inode = attr.inspect_err(|_| self.fall_behind(node))?.value;
        if is_for_a_reader && id.is_directory() {
            return if inode.nlink == 0 { Ok(()) } else { Err(Errno::STALE.into()) };
        }
        self.caches.show_owner(node, &inode).await;
        if inode.kind != Kind::File {
            return Ok(());
        }
        tokio::select! {
            biased;
            () = self.caches.show_file(node, &inode) => {}
            () = self.show_around_fetches((node, id), &inode, is_for_a_reader) => {}
        }
        self.caches.pages(node, |pages| pages.caught_up(began));
        self.plan(node, None);
        Ok(())
    }

    /// A fetch may be waiting for the right to buffer, with its pages locked, while the mount that has the
    /// right waits for us to catch up. The kernel takes a size in before it waits for such a page.
    /// Returns only if there was one, and all else has been set right.
    async fn show_around_fetches(&self, (node, id): (NodeId, Id), inode: &Inode, passes_any: bool) {
        let is_held_up = || {
            let passes_fetches =
                passes_any || self.borrows_pages(node) && self.client.lent_until(id).is_none();
            passes_fetches && self.caches.pages(node, |it| it.has(Busy::Notice) && it.has_fetches())
        };
        sleep(FETCH_LOOK_EVERY).await;
        while !(is_held_up() && self.caches.needs_no_cut(node, inode).await) {
            sleep(FETCH_LOOK_EVERY).await;
        }
        self.caches.overtake_fetches(node, &ALL_PAGES);
        self.caches.drop_around_fetches(node, ALL_PAGES).await;
        if !self.caches.lengthen_past_fetches(node, inode).await {
            std::future::pending().await
        }
    }

    fn fall_behind(&self, node: NodeId) {
        self.caches.pages(node, |pages| pages.fell_behind(now()));
        self.plan(node, None);
    }

    /// Another mount keeps writes to the file, because the store does not take them. Reads that need them fail,
    /// so until a catch-up finds none, each must come to the gate.
    pub fn hear_of_kept_writes(&self, id: Id) {
        for node in self.nodes_of(id) {
            self.caches.pages(node, Pages::missed_a_write);
            self.fall_behind(node);
        }
    }

    /// Whether the kernel's size may lack what another mount has synced.
    pub(super) fn is_unverified(&self, open: &OpenFile) -> bool {
        let until = |cover| self.caches.pages(open.node, |it| it.right_until(&cover, now()));
        self.client.cover(open.file.id()).is_some_and(|cover| until(cover) <= now())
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
}
