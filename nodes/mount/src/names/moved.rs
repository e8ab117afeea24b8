//! A directory that another mount has given a new parent, while the kernel has it under the old.
//!
//! On meeting it, the kernel must move its copy, and fails the call with `ESTALE` if a lock that
//! this takes is busy. Inside a `rename` one always is. It then tries the call only once more.
//!
//! So a call that cannot afford that gets a **stand-in**: a second node for the same directory,
//! which the kernel has nowhere yet. Nothing is promised of a stand-in, so the next lookup of its
//! name replaces it. A call that only looks gets the real node first, since working directories
//! and the kernel's cache follow only that.

use std::time::Duration;

use baton_fuse::{Errno, NodeId, Operation};
use baton_kernel_cache::RequestContext;
use baton_net::clock::tick as now;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::changes::{Change, PATIENCE, PendingReparent};
use super::{Found, LookedUp, Names};
use crate::caller::threads::{self, Doing};
use crate::kernel::Changing;

impl Names {
    /// The answer to a lookup that has found a directory.
    pub(super) async fn found_directory(
        &self,
        context: &RequestContext,
        mut found: Found,
    ) -> LookedUp {
        let (dir, parent, thread) = (found.node(), context.node, context.thread);
        let has_moved = || self.caches.ledger().places().has_moved(dir, parent);
        if !has_moved() || threads::is_ours(thread) {
            return LookedUp::Found(found);
        }
        // The kernel would refuse to make a directory its own ancestor.
        if self.caches.ledger().places().is_above(dir, parent) {
            return LookedUp::StandIn(found);
        }
        let (doing, way_is_made) =
            (threads::doing(thread).await, self.caches.make_way(dir, parent));
        if doing == Doing::ChangingNames {
            return LookedUp::StandIn(found);
        }
        way_is_made.await;
        // `getcwd` fails in a stand-in once that has been replaced.
        if has_moved() && self.second_tries.is_on_one(thread) && doing != Doing::Entering {
            return LookedUp::StandIn(found);
        }

        // If the kernel manages, the thread asks for these next. If it does not, the second try
        // asks for the parent's before it takes that lock.
        found.attr.valid_for = Duration::ZERO;
        let caches = self.caches.clone();
        drop(caches.ledger().attrs_changing(parent));
        caches.forget_attrs(parent);
        tokio::spawn(async move {
            sleep(PATIENCE).await;
            caches.ledger().attrs_changed(parent);
        });
        let place = (parent, found.name.clone());
        self.second_tries
            .reparent(thread, PendingReparent { dir, place, may_change: doing == Doing::Unknown });
        LookedUp::Found(found)
    }

    /// Sees the move through that the thread's last lookup began, from a thread that has no lock.
    pub(super) async fn finish_reparent(
        &self,
        context: &RequestContext,
        PendingReparent { dir, place, .. }: PendingReparent,
    ) {
        let has_settled = match self.caches.inode_probe().cloned() {
            None => context.node == dir,
            Some(inode_probe) => {
                let ((parent, name), until) = (place.clone(), now() + PATIENCE);
                let moving = spawn_blocking(move || {
                    loop {
                        // It fails while any rename between directories is under way on this mount.
                        match inode_probe.visit(parent).and_then(|it| it.look_up(name.as_bytes())) {
                            Err(Errno::STALE) if now() < until => {}
                            outcome => return outcome.is_ok(),
                        }
                        std::thread::sleep(Duration::from_micros(200));
                    }
                });
                matches!(timeout(PATIENCE, moving).await, Ok(Ok(true)))
            }
        };
        if has_settled {
            self.caches.ledger().places().settled(dir, &place);
        }
    }

    /// The kernel does not know that a change in a stand-in is one in the real directory too.
    pub(super) async fn clear_real_directories(
        &self,
        context: &RequestContext,
        operation: &Operation,
    ) -> Vec<(Change, Changing<'_>)> {
        use Operation::*;
        let other = match operation {
            Make { .. } | Symlink { .. } | Create { .. } | Link { .. } => None,
            Unlink { .. } | RemoveDir { .. } => None,
            Rename { to_dir, .. } => Some(*to_dir),
            _ => return Vec::new(),
        };
        let mut cleared = Vec::new();
        for dir in [context.node].into_iter().chain(other) {
            let real: Option<NodeId> = self.caches.ledger().stands_in_for(dir);
            if let Some(real) = real {
                let change = Change::once_clear(&self.caches, real).await;
                cleared.push((change, self.caches.changing(real).await));
            }
        }
        cleared
    }
}
