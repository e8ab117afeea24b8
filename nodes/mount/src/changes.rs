//! Our own changes to a directory, which must not begin while the kernel caches names there.
//!
//! When such a request reaches us the kernel has the directory locked, so it is too late to take
//! the names back. But on `ESTALE` the kernel unlocks and makes the whole system call once more,
//! unseen by the application. That second try begins by checking the directory's permissions, and
//! we hold it there until the names are gone.
//!
//! The kernel also fails a first try by itself, when it meets under a new parent a directory that
//! another mount has moved (see `places`). That second try is held while we look the name up.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Errno, NodeId};
use baton_net::clock::tick as now;
use baton_protocol::Tick;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::caches::Caches;
use crate::convert::Result;
use crate::ledger::Recall;
use crate::places::Place;
use crate::threads;

/// A second try that has not reached us after this long has failed in the kernel.
const SECOND_TRY_WITHIN: Duration = Duration::from_secs(60);
/// How long its directories are kept clear for it.
const KEPT_CLEAR_FOR: Duration = Duration::from_secs(3);
/// How long we hold a thread that may have the very lock that we need.
const PATIENCE: Duration = Duration::from_millis(500);

/// The threads whose system call may be on its second and last try.
#[derive(Default)]
pub struct SecondTries(Mutex<FxHashMap<u32, SecondTry>>);

#[derive(Default)]
struct SecondTry {
    since: Tick,
    of: Call,
    clearing: Vec<oneshot::Receiver<()>>,
    keeping_clear: Vec<oneshot::Sender<()>>,
    /// Where the first try found a directory that had moved.
    to_visit: Option<Place>,
    /// We do not know its directories, so we clear each that it passes until then.
    clears_its_way_until: Tick,
}

/// What we know of the call whose first try has failed. It may have ended since, unseen by us.
#[derive(Default)]
enum Call {
    #[default]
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
    fn begin(caches: &Arc<Caches>, dirs: Vec<NodeId>, may_wait: bool) -> (Change, Option<Recall>) {
        let in_the_way = caches.ledger().begin_change(&dirs, may_wait);
        (Change { caches: caches.clone(), dirs }, in_the_way)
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
            if let Some(recall) = in_the_way {
                change.caches.recall(recall).await;
                change.caches.ledger().cleared(&change.dirs);
            }
            drop(cleared);
            let _ = timeout(KEPT_CLEAR_FOR, begun).await;
            drop(change);
        });
    }
}

impl SecondTries {
    fn note(&self, thread: u32, act: impl FnOnce(&mut SecondTry)) {
        let (mut tries, since) = (self.0.lock(), now());
        tries.retain(|_, second| since - second.since < SECOND_TRY_WITHIN);
        let second = tries.entry(thread).or_default();
        second.since = since;
        act(second);
    }

    /// We have answered `ESTALE`.
    pub fn expect(&self, thread: u32) {
        self.note(thread, |second| {
            if second.clearing.is_empty() {
                second.of = Call::Unknown;
            }
        });
    }

    /// The thread is about to hear of `dir`, which the kernel may have under another parent.
    pub fn found(&self, caches: &Arc<Caches>, thread: u32, dir: NodeId, moved_to: Option<Place>) {
        let Some(place) = moved_to.filter(|_| !threads::is_ours(thread)) else {
            let mut tries = self.0.lock();
            if let Some(second) =
                tries.get_mut(&thread).filter(|it| now() < it.clears_its_way_until)
            {
                second.clear(Change::begin(caches, vec![dir], true));
            }
            return;
        };
        // So that a second try has to ask for the parent's permissions before it takes its lock.
        let (withholding, parent) = (caches.clone(), place.0);
        drop(caches.ledger().attrs_changing(parent));
        caches.forget_attrs(parent);
        tokio::spawn(async move {
            sleep(PATIENCE).await;
            withholding.ledger().attrs_changed(parent);
        });
        let may_change = !threads::is_only_looking(thread);
        self.note(thread, |second| {
            if may_change {
                second.of = match second.of {
                    Call::ChangesNothing => Call::Naming(place.1.as_bytes().to_vec().into()),
                    _ => Call::Unknown,
                };
                second.clears_its_way_until = now() + PATIENCE;
                second.clear(Change::begin(caches, vec![parent], true));
            }
            second.to_visit = Some(place);
        });
    }

    /// Fails with `ESTALE` if names must be cleared first, unless the call cannot be tried again.
    pub fn begin(
        &self,
        caches: &Arc<Caches>,
        (dirs, names): (Vec<NodeId>, [&Bytes; 2]),
        retrying_thread: Option<u32>,
    ) -> Result<Change> {
        let earlier = retrying_thread.and_then(|thread| self.0.lock().remove(&thread));
        let is_second = earlier.as_ref().is_some_and(|second| match &second.of {
            Call::ChangesNothing => false,
            Call::Naming(name) => names.contains(&name),
            Call::Unknown => true,
        });
        let thread = retrying_thread.filter(|_| !is_second);
        match (thread, Change::begin(caches, dirs, thread.is_some())) {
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
    pub async fn prepare(&self, caches: &Caches, thread: u32) {
        let take = |it: &mut SecondTry| (std::mem::take(&mut it.clearing), it.to_visit.take());
        let (clearing, place) = self.0.lock().get_mut(&thread).map(take).unwrap_or_default();
        if !clearing.is_empty() {
            let _ = timeout(PATIENCE, futures::future::join_all(clearing)).await;
        }
        if let Some(((parent, name), visitor)) = place.zip(caches.visitor.clone()) {
            let until = now() + PATIENCE;
            let moving = spawn_blocking(move || {
                // It fails while any rename on this mount holds the lock that all of them share.
                let look = || visitor.visit(parent)?.look_up(name.as_bytes());
                while look() == Err(Errno::STALE) && now() < until {
                    std::thread::sleep(Duration::from_micros(200));
                }
            });
            let _ = timeout(PATIENCE, moving).await;
        }
    }
}
