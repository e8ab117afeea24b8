//! Open files whose writers on other mounts may overlook this one.
//!
//! `splice`, `sendfile`, `copy_file_range` and asynchronous reads use the kernel's size and pages without
//! asking. A sync elsewhere waits until we have set those right, but only while the file has its
//! [cover](baton_client::Client::cover). So before that ends we invent a greater size, which makes those
//! calls ask. And whoever asks after a gap in the cover waits until the kernel has caught up.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::NodeId;
use baton_kernel_cache::MARGIN;
use baton_net::clock::tick as now;
use baton_protocol::{Id, Tick};
use tokio::time::sleep;

use super::{Files, OpenFile};
use crate::convert::Result;
use crate::kernel::SWEEP_EVERY;

impl Files {
    /// Never returns.
    pub async fn guard_open_files(self: &Arc<Self>, read_lease: Duration) {
        let margin = MARGIN.min(read_lease / 4);
        loop {
            sleep(SWEEP_EVERY).await;
            let unguarded = self.caches.ledger().unguarded_files(now() + margin);
            for (node, id) in unguarded {
                match self.lasting_cover(id, margin) {
                    Some(until) => self.caches.pages(node, |pages| pages.end_guard(until)),
                    None => _ = tokio::spawn(self.clone().guard(node, id, margin)),
                }
            }
        }
    }

    /// When the file's cover ends, unless that is too soon. A closed file needs none.
    fn lasting_cover(&self, id: Id, margin: Duration) -> Option<Tick> {
        let Some(cover) = self.client.cover(id) else { return Some(Tick(0)) };
        (now() + margin < cover.end).then_some(cover.end)
    }

    async fn guard(self: Arc<Self>, node: NodeId, id: Id, margin: Duration) {
        let (mut has_invented, mut has_dropped) = (false, false);
        while self.lasting_cover(id, margin).is_none() {
            // The sweep's drop of all pages stops at the first that a waiting fetch has locked.
            if !has_dropped && self.caches.pages(node, |pages| pages.has_fetches()) {
                let caches = self.caches.clone();
                tokio::spawn(async move { caches.drop_around_fetches(node, 0).await });
                has_dropped = true;
            }
            // The kernel would put the offset after an append beyond the invented size.
            let must_be_true = |open: &OpenFile| open.appends() || open.file.is_sole_writer();
            if self.caches.can_shorten() && !self.any_of(node, must_be_true) {
                self.caches.invent_a_size(node).await;
                has_invented = true;
            }
            sleep(SWEEP_EVERY).await;
        }
        self.caches.pages(node, |pages| pages.end_guard(Tick(0)));
        if has_invented {
            self.catch_up(node, id).await;
        }
    }

    /// Whether the kernel's size and pages may lack what another mount has synced.
    pub(super) fn may_be_behind(&self, open: &OpenFile) -> bool {
        let is_behind = |cover| self.caches.pages(open.node, |it| it.may_be_behind(&cover, now()));
        self.client.cover(open.file.id()).is_some_and(is_behind)
    }

    /// For a read that has no page locked. The next may begin at the kernel's size, and not ask.
    pub(super) async fn prepare_for_next_read(&self, open: &OpenFile) -> Result<()> {
        if self.may_be_behind(open) {
            self.caches.prepare_to_read(open.node, &open.file.attr().await?.value).await;
        }
        Ok(())
    }
}
