//! The root is the one inode that the kernel has before the cluster has described it.
//!
//! Its first mode is made up. The kernel ignores attributes that a notice has overtaken, as those of the
//! [trial](super::trial) do, and then checks permissions by the mode that it has.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Caller, NodeId, apart};
use baton_protocol::Inode;
use tokio::time::timeout;

use super::Caches;
use crate::threads::Pool;

/// Each fails only if something else touches the inode at that very time.
const ATTEMPTS: usize = 100;
/// If a program in another pid namespace has mounted for us, we cannot tell our own request from
/// a caller's, and it waits for itself.
const PATIENCE: Duration = Duration::from_secs(10);

impl Caches {
    /// Before the first caller is told the root's attributes, has the kernel ask until it has listened.
    pub async fn show_root(self: &Arc<Self>, caller: Caller) {
        if self.root_is_shown.initialized() || caller.is_the_mount() {
            return;
        }
        let caches = self.clone();
        let show = move || {
            let root = caches.reach_somehow(NodeId::ROOT).ok()?;
            (0..ATTEMPTS).find(|_| root.takes_in_its_rules() != Ok(false))
        };
        let shown = async { _ = timeout(PATIENCE, Pool::Requests.run(|| apart(show))).await };
        self.root_is_shown.get_or_init(|| shown).await;
    }

    /// Attributes that let the trial in. An ordinary user's mount begins with a mode that lets nobody in.
    pub fn root_for_the_trial(&self) -> Option<Inode> {
        let root = self.ledger().as_last_told(NodeId::ROOT)?;
        let is_shut = self.enters_by_the_root() && root.mode == 0;
        // With no right for the group, the kernel asks for no ACL, which would take a server.
        (is_shut && !self.root_is_shown.initialized()).then_some(Inode { mode: 0o101, ..root })
    }
}
