//! Our own changes to a directory, which must not begin while the kernel caches names there.
//!
//! When such a request reaches us the kernel has the directory locked, so it is too late to take
//! the names back. But on `ESTALE` the kernel unlocks and makes the whole system call once more,
//! unseen by the application. That second try begins by checking the directory's permissions, and
//! we hold it there until the names are gone.
//!
//! The kernel also fails a first try by itself, when it meets under a new parent a directory that
//! another mount has moved (see `moved`).

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Errno, NodeId};
use baton_kernel_cache::{Place, Recall, RequestContext};
use baton_net::clock::tick as now;
use baton_protocol::Tick;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::caller::threads;
use crate::convert::Result;
use crate::kernel::Caches;

/// A second try that has not reached us after this long has probably failed in the kernel. The time
/// that it may have spent there behind another call's locks does not count.
const SECOND_TRY_WITHIN: Duration = Duration::from_secs(60);
/// A request that has waited this long may have kept second tries waiting in the kernel.
const HOLD_UP: Duration = Duration::from_secs(1);
/// Beyond this many threads, those that have ended are forgotten.
const THREADS_REMEMBERED: usize = 1024;
/// How long its directories are kept clear for it.
const KEPT_CLEAR_FOR: Duration = Duration::from_secs(3);
/// How long we hold a thread that may have the very lock that we need.
pub const PATIENCE: Duration = Duration::from_millis(500);

/// The threads whose system call may be on its second and last try.
#[derive(Default)]
pub struct SecondTries(Mutex<FxHashMap<u32, SecondTry>>);

#[derive(Default)]
struct SecondTry {
    since: Tick,
    of: Call,
    clearing: Vec<oneshot::Receiver<()>>,
    keeping_clear: Vec<oneshot::Sender<()>>,
    reparent: Option<PendingReparent>,
    /// We do not know its directories, so it is promised none of the names that it looks up.
    promised_nothing_until: Tick,
}

/// A directory that the kernel had to move to `place` on the thread's last lookup.
pub struct PendingReparent {
    pub dir: NodeId,
    pub place: Place,
    pub may_change: bool,
}

/// What we know of the call whose first try has failed. It may have ended since, unseen by us.
#[derive(Default, PartialEq)]
enum Call {
    #[default]
    HasNotFailed,
    ChangesNothing,
    Naming(Bytes),
    Unknown,
}

/// While this lasts, the kernel is promised no names in its directories.
pub struct Change {
    caches: Arc<Caches>,
    dirs: Vec<NodeId>,
}

impl Drop for Change {
    fn drop(&mut self) {
        self.caches.ledger().end_change(&self.dirs, now());
    }
}

impl Change {
    fn begin(
        caches: &Arc<Caches>,
        (dirs, places): (Vec<NodeId>, &[Place]),
        may_wait: bool,
    ) -> (Change, Option<Recall>) {
        let in_the_way = caches.ledger().begin_change((&dirs, places), may_wait, now());
        (Change { caches: caches.clone(), dirs }, in_the_way)
    }

    /// For a directory that the kernel has not locked for the change.
    pub async fn once_clear(caches: &Arc<Caches>, dir: NodeId) -> Change {
        let (change, in_the_way) = Change::begin(caches, (vec![dir], &[]), true);
        change.clear(in_the_way).await;
        change
    }

    async fn clear(&self, in_the_way: Option<Recall>) {
        if let Some(recall) = in_the_way {
            self.caches.recall(recall).await;
            self.caches.ledger().cleared(&self.dirs);
        }
    }
}

impl SecondTry {
    fn clear(&mut self, (change, in_the_way): (Change, Option<Recall>)) {
        let ((cleared, clearing), (keeping, begun)) = (oneshot::channel(), oneshot::channel());
        self.clearing.push(clearing);
        self.keeping_clear.push(keeping);
        if in_the_way.is_some() {
            change.dirs.iter().for_each(|dir| _ = change.caches.forget_attrs(*dir));
        }
        tokio::spawn(async move {
            change.clear(in_the_way).await;
            drop(cleared);
            let _ = timeout(KEPT_CLEAR_FOR, begun).await;
            drop(change);
        });
    }
}

impl SecondTries {
    fn note(&self, thread: u32, act: impl FnOnce(&mut SecondTry)) {
        let (mut tries, since) = (self.0.lock(), now());
        // Age alone is no reason to forget a thread. Its second try can wait in the kernel for as
        // long as an outage lasts, and would fail for good if we took it for a first.
        if tries.len() >= THREADS_REMEMBERED && tries.len() == tries.capacity() {
            tries.retain(|thread, second| {
                since - second.since < SECOND_TRY_WITHIN || threads::exists(*thread)
            });
        }
        let second = tries.entry(thread).or_default();
        second.since = since;
        act(second);
    }

    /// A request is about to be answered, and the kernel may have held locks for it all this time.
    pub fn held_up_for(&self, waited: Duration) {
        if waited >= HOLD_UP {
            let now = now();
            self.0.lock().values_mut().for_each(|it| it.since = now.min(it.since + waited));
        }
    }

    /// We have answered `ESTALE`.
    pub fn expect(&self, thread: u32) {
        self.note(thread, |second| {
            if second.clearing.is_empty() {
                second.of = Call::Unknown;
            }
        });
    }

    pub fn reparent(&self, thread: u32, reparent: PendingReparent) {
        self.note(thread, |second| second.reparent = Some(reparent));
    }

    pub fn is_on_one(&self, thread: u32) -> bool {
        let is_on =
            |it: &SecondTry| it.of != Call::HasNotFailed && now() - it.since < SECOND_TRY_WITHIN;
        self.0.lock().get(&thread).is_some_and(is_on)
    }

    pub fn is_promised_nothing(&self, thread: u32) -> bool {
        self.0.lock().get(&thread).is_some_and(|it| now() < it.promised_nothing_until)
    }

    /// Fails with `ESTALE` if names must be cleared first, unless the call cannot be tried again.
    pub fn begin(
        &self,
        caches: &Arc<Caches>,
        (dirs, names, places): (Vec<NodeId>, [&Bytes; 2], &[Place]),
        retrying_thread: Option<u32>,
    ) -> Result<Change> {
        let earlier = retrying_thread.and_then(|thread| self.0.lock().remove(&thread));
        let is_second = earlier.as_ref().is_some_and(|second| match &second.of {
            Call::HasNotFailed | Call::ChangesNothing => false,
            Call::Naming(name) => names.contains(&name),
            Call::Unknown => true,
        });
        let thread = retrying_thread.filter(|_| !is_second);
        match (thread, Change::begin(caches, (dirs, places), thread.is_some())) {
            (Some(thread), change @ (_, Some(_))) => {
                self.note(thread, |second| {
                    second.of = Call::Naming(names[0].clone());
                    second.clear(change);
                });
                Err(Errno::STALE.into())
            }
            (_, (change, _)) => Ok(change),
        }
    }

    /// Holds a second try back, at a point where it should have no lock yet.
    pub async fn prepare(&self, context: &RequestContext) -> Option<PendingReparent> {
        let (clearing, reparent) = self.0.lock().get_mut(&context.thread).map(|second| {
            // Had the kernel moved the directory, the thread would have gone on into it.
            match second.reparent.as_ref().filter(|reparent| reparent.dir != context.node) {
                Some(PendingReparent { may_change: true, .. }) => {
                    second.of = Call::Unknown;
                    second.promised_nothing_until = now() + KEPT_CLEAR_FOR;
                }
                Some(_) if second.of == Call::HasNotFailed => second.of = Call::ChangesNothing,
                _ => {}
            }
            (std::mem::take(&mut second.clearing), second.reparent.take())
        })?;
        if !clearing.is_empty() {
            let _ = timeout(PATIENCE, futures::future::join_all(clearing)).await;
        }
        reparent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_try_is_remembered_through_an_outage_that_keeps_it_in_the_kernel() {
        let (tries, outage) = (SecondTries::default(), SECOND_TRY_WITHIN + HOLD_UP);
        let thread = std::process::id();
        tries.expect(thread);
        tries.0.lock().get_mut(&thread).unwrap().since = now().earlier_by(outage);
        (1..3 * THREADS_REMEMBERED as u32).for_each(|other| tries.expect(thread + other));
        assert!(tries.0.lock().contains_key(&thread));
        tries.held_up_for(outage);
        assert!(tries.is_on_one(thread));
    }
}
