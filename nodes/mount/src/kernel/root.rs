//! The root is the one inode that the kernel has before the cluster has described it.
//!
//! Its first mode is made up. The kernel ignores attributes that a notice has overtaken, as those of the
//! [trial](super::trial) do, and then checks permissions by the mode that it has.

use std::sync::Arc;

use baton_fuse::{Caller, Errno, NodeId, apart};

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

    fn ask_for_the_root(&self) -> std::result::Result<(), Errno> {
        let root = self.visit_node(NodeId::ROOT)?;
        for _ in 0..ATTEMPTS {
            if root.takes_in_its_rules()? {
                return Ok(());
            }
        }
        Err(Errno::STALE)
    }
}
