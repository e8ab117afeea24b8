//! The root is the one inode that the kernel has before the cluster has described it.
//!
//! Its first mode is made up. The kernel ignores attributes that a notice has overtaken, as those of the
//! [trial](super::trial) do, and then checks permissions by the mode that it has.

use std::sync::Arc;

use baton_fuse::{Caller, Errno, NodeId, apart, knows_its_own_calls};
use baton_protocol::Inode;

use super::Caches;
use crate::convert::Result;
use crate::threads::Pool;

/// Each fails only if something else touches the inode at that very time.
const ATTEMPTS: usize = 100;

impl Caches {
    /// Before the first caller is told the root's attributes, has the kernel ask until it has listened.
    pub async fn show_root(self: &Arc<Self>, caller: Caller) -> Result<()> {
        if self.root_is_shown.initialized() || caller.is_the_mount() {
            return Ok(());
        }
        let caches = self.clone();
        let show = move || apart(|| caches.ask_for_the_root());
        let shown = async { Pool::Requests.run(show).await.unwrap_or(Err(Errno::IO)) };
        self.root_is_shown.get_or_try_init(|| shown).await?;
        Ok(())
    }

    /// A mount that cannot ask does without, since the made-up mode lets no other user in.
    fn ask_for_the_root(&self) -> std::result::Result<(), Errno> {
        // A call of ours that passes for a caller's would wait for itself.
        let can_ask = !self.enters_by_the_root() || knows_its_own_calls(&self.mountpoint);
        let Some(Ok(root)) = can_ask.then(|| self.reach_somehow(NodeId::ROOT)) else {
            return Ok(());
        };
        for _ in 0..ATTEMPTS {
            if root.takes_in_its_rules()? {
                return Ok(());
            }
        }
        Err(Errno::STALE)
    }

    /// Attributes that let the trial in. An ordinary user's mount begins with a mode that lets nobody in.
    pub fn root_for_the_trial(&self) -> Option<Inode> {
        let root = self.ledger().as_last_told(NodeId::ROOT)?;
        let is_shut = self.enters_by_the_root() && root.mode == 0;
        // With no right for the group, the kernel asks for no ACL, which would take a server.
        (is_shut && !self.root_is_shown.initialized()).then_some(Inode { mode: 0o101, ..root })
    }
}
