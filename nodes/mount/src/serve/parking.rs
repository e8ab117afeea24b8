//! The requests that wait, unbegun, while the mount [pauses](baton_fuse::Pause) for a handover.
//!
//! Their callers may hold locks of the kernel for which our work is waiting. So those are let go on which
//! that may be waiting for, and now and then all. Each caller soon comes to a request that holds no lock.

use std::sync::Arc;

use baton_client::Generation;
use baton_fuse::{NodeId, Operation, PAUSE, RENAME_LOCK, Reply, Request};
use baton_kernel_cache::duties::{Driver, Position};
use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::FileSystem;

pub struct Parked {
    request: Request,
    reply: Reply,
    began: Generation,
}

impl FileSystem {
    pub(super) fn park_or_take(
        self: &Arc<Self>,
        request: Request,
        reply: Reply,
        began: Generation,
    ) {
        use Operation::*;
        let may_wait = match request.operation {
            // Nobody waits for these, or our own work does.
            Forget(_) | Release { .. } | ReleaseDir { .. } | WriteBack(_) => false,
            // It rests where drops can go around it.
            Fetch { .. } if self.files.borrows_pages(request.node) => false,
            _ => reply.request().is_some() && !request.caller.is_the_mount(),
        };
        let mut parked = self.parked.lock();
        if may_wait && PAUSE.is_on() && !self.caches.kernel.is_unmounted() {
            return parked.push(Parked { request, reply, began });
        }
        drop(parked);
        self.take(request, reply, began)
    }

    fn unpark(self: &Arc<Self>, mut is_due: impl FnMut(&Request) -> bool) {
        let all = std::mem::take(&mut *self.parked.lock());
        let (due, left): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| is_due(&it.request));
        self.parked.lock().splice(..0, left);
        due.into_iter().for_each(|it| self.take(it.request, it.reply, it.began));
    }

    /// One more step towards a state that can be handed over. Returns whether the client has come to that.
    pub fn come_to_rest(self: &Arc<Self>) -> bool {
        self.signals.pause_all();
        self.client.come_to_rest()
    }

    pub fn unpark_lock_holders(self: &Arc<Self>) {
        let awaited = FxHashSet::from_iter(PAUSE.awaited_nodes());
        self.unpark(|it| self.may_hold_a_lock(it, |node| awaited.contains(&node)));
    }

    fn may_hold_a_lock(&self, request: &Request, of: impl Fn(NodeId) -> bool) -> bool {
        use Operation::*;
        let (node, thread) = (request.node, request.caller.thread);
        match request.operation {
            Open { .. } | OpenDir | SetLock { .. } | TestLock(_) | Interrupt(_) | StatFs => false,
            Rename { .. } | Lookup { .. } | GetAttr { .. } | GetXattr { .. } if of(RENAME_LOCK) => {
                true
            }
            Rename { to_dir: other, .. }
            | Link { target: other, .. }
            | CopyRange { target: other, .. } => of(node) || of(other),
            GetAttr { .. } | GetXattr { .. } => {
                of(node)
                    && !matches!(
                        self.caches.position(thread),
                        Position::Walking | Position::Running
                    )
            }
            _ => of(node),
        }
    }

    /// A wait for a file lock holds nothing up, and would only begin again.
    pub fn unpark_all(self: &Arc<Self>) {
        let waits = |it: &Request| matches!(it.operation, Operation::SetLock { wait: true, .. });
        self.unpark(|it| !(PAUSE.is_on() && waits(it)));
        self.files.end_rests();
    }

    /// All that have been read and not answered, if there is no work. `None` if one began before an expiry.
    pub(super) fn unanswered(&self, generation: Generation) -> Option<Vec<Bytes>> {
        let parked = self.parked.lock();
        let parked =
            parked.iter().map(|it| it.reply.request().filter(|_| it.began == generation).cloned());
        self.fetches.requests().into_iter().map(Some).chain(parked).collect()
    }
}
