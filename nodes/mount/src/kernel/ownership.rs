//! The kernel tests ownership by what it remembers, without asking us. No notice changes that, so we have it
//! ask until we see that it has listened.

use std::sync::Arc;

use baton_fuse::{Caller, Errno, NodeId, apart};
use baton_protocol::Inode;
use rustix::fs::Statx;

use super::Caches;
use crate::convert::Result;
use crate::threads::Pool;

/// Each fails only if something else touches the inode at that very time.
const ATTEMPTS: usize = 100;

impl Caches {
    /// Otherwise the kernel would refuse a file's new owner.
    pub async fn show_owner(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        let is_forgotten = self.ledger().is_forgotten(node);
        if !is_forgotten && !self.ledger().knows_the_owner(node, inode) {
            _ = self.have_it_ask(node, Some((inode.uid, inode.gid))).await;
        }
    }

    /// The root's first mode is made up. The kernel ignores attributes that a notice has overtaken, as those
    /// of the [trial](super::trial) do, and would check the first caller's permissions by that mode.
    pub async fn show_root(self: &Arc<Self>, caller: Caller) -> Result<()> {
        if !self.root_is_shown.initialized() && !caller.is_the_mount() {
            self.root_is_shown.get_or_try_init(|| self.have_it_ask(NodeId::ROOT, None)).await?;
        }
        Ok(())
    }

    /// Ends once the kernel has this owner, or the mode and the owner of our last answer.
    async fn have_it_ask(self: &Arc<Self>, node: NodeId, owner: Option<(u32, u32)>) -> Result<()> {
        let (caches, rules) = (self.clone(), |it: Statx| (it.stx_mode, (it.stx_uid, it.stx_gid)));
        let ask = move || {
            let (inode, mut answer) = (caches.inode_probe.visit(node)?, None);
            for _ in 0..ATTEMPTS {
                let believed = rules(inode.believed()?);
                if answer == Some(believed) || owner == Some(believed.1) {
                    return Ok(());
                }
                answer = Some(rules(caches.own_call(node, || inode.ask())?));
            }
            Err(Errno::STALE.into())
        };
        Pool::Requests.run(|| apart(ask)).await
    }
}
