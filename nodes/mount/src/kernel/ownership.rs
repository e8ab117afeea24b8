//! The kernel tests ownership by what it remembers, without asking us. No notice changes that, so we have it
//! ask until we see that it has listened.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Caller, Errno, NodeId, apart};
use baton_kernel_cache::RequestContext;
use baton_protocol::Inode;
use rustix::fs::Statx;
use tokio::time::timeout;

use super::{Caches, UNKNOWN_HOLDER_PATIENCE};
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

    /// For before an ACL, or the lack of one, is answered. The kernel keeps that within its lease, or not at all.
    pub async fn lease_acl(
        self: &Arc<Self>,
        context: &RequestContext,
        caller: Caller,
        valid_for: Duration,
    ) {
        let (node, due) = (context.node, self.ledger().acl_due(context, valid_for));
        if self.acl_timeouts.lock().set(node, due.0) {
            return;
        }
        if caller.is_the_mount() || !self.forget_attrs_behind_mode(node).await {
            self.forget_attrs(node);
        }
    }

    /// Sends a notice that overtakes no new mode. Returns false, and sends none, if the kernel cannot be made to ask.
    async fn forget_attrs_behind_mode(self: &Arc<Self>, node: NodeId) -> bool {
        for _ in 0..ATTEMPTS {
            let unseen = {
                let ledger = self.ledger();
                let Some(unseen) = ledger.unseen_mode(node) else {
                    self.forget_attrs(node);
                    return true;
                };
                unseen
            };
            // The caller may hold the inode's lock.
            let Ok(Ok(())) = timeout(UNKNOWN_HOLDER_PATIENCE, self.have_it_ask(node, None)).await
            else {
                break;
            };
            self.ledger().mode_is_seen(node, unseen);
        }
        false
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
