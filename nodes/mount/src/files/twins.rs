//! Makes one file of the several nodes that it has after an expiry.

use std::sync::Arc;

use baton_fuse::{Caller, Errno, NodeId};
use baton_protocol::Id;

use super::Files;
use crate::convert::Result;

impl Files {
    /// A new descriptor of such a node would not see the stores into a mapping that was made by name. After this error
    /// the kernel follows the caller's path once more. Our own opens are for the read gate.
    pub fn refuse_if_superseded(&self, node: NodeId, caller: Caller) -> Result<()> {
        let is_superseded = self.caches.ledger().is_superseded(node);
        if is_superseded && !caller.is_the_mount() { Err(Errno::STALE.into()) } else { Ok(()) }
    }

    /// The file's bytes or size have been changed through `node`. Nobody revokes our own change
    /// from us, and the kernel takes the node's twins for other files.
    pub async fn show_to_twins(self: &Arc<Self>, node: NodeId) {
        let twins = self.caches.ledger().twins_of(node);
        if twins.is_empty() || self.caches.ledger().is_old(node) {
            return;
        }
        let Ok(id) = self.caches.id(node) else { return };
        for twin in twins {
            let refresh = self.clone().refresh(twin, id);
            // A twin that is not old may be truncated too, through a bind mount, and then each would
            // wait for the other.
            if self.caches.ledger().is_old(twin) {
                refresh.await;
            } else {
                tokio::spawn(refresh);
            }
        }
    }

    /// For `fsync`, before which the kernel writes back the mappings of `node` alone.
    pub(super) async fn collect_stores_of_twins(&self, node: NodeId) -> Result<()> {
        let twins = self.caches.ledger().twins_of(node);
        for twin in twins.into_iter().filter(|twin| self.mappings.may_be_stored_into(*twin)) {
            // The kernel makes no `fsync` again.
            self.caches.collect_stores(twin).await.map_err(|_| Errno::AGAIN)?;
        }
        Ok(())
    }

    async fn refresh(self: Arc<Self>, twin: NodeId, id: Id) {
        self.caches.pages(twin, |pages| pages.wrote(false));
        if self.caches.pages(twin, |pages| pages.may_be_mapped()) {
            self.caches.drop_pages(twin, None).await;
        }
        if self.caches.pages(twin, |pages| pages.is_open()) {
            self.catch_up(twin, id).await;
        }
    }
}
