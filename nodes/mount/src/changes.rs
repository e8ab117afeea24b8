//! Our own changes to a directory, which must not begin while the kernel caches names there.
//!
//! When such a request reaches us the kernel has the directory locked, so it is too late to take
//! the names back. But on `ESTALE` the kernel unlocks and makes the whole system call once more,
//! unseen by the application. That second try begins by checking the directory's permissions, and
//! we hold it there until the names are gone.

use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Errno, NodeId};
use baton_net::clock::tick as now;
use baton_protocol::Tick;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::caches::Caches;
use crate::convert::Result;

/// A second try that has not reached us after this long has failed in the kernel.
const SECOND_TRY_WITHIN: Duration = Duration::from_secs(60);

/// The threads whose system call may be on its second and last try.
#[derive(Default)]
pub struct SecondTries(Mutex<FxHashMap<u32, SecondTry>>);

struct SecondTry {
    since: Tick,
    clearing: Option<JoinHandle<()>>,
}

/// While this lasts, the kernel is promised no names in its directories.
pub struct Change {
    caches: Arc<Caches>,
    dirs: [NodeId; 2],
}

impl Drop for Change {
    fn drop(&mut self) {
        self.caches.ledger().end_change(self.dirs, now());
    }
}

impl SecondTries {
    pub fn expect(&self, thread: u32) {
        let (mut tries, since) = (self.0.lock(), now());
        tries.retain(|_, second| since - second.since < SECOND_TRY_WITHIN);
        tries.entry(thread).or_insert(SecondTry { since, clearing: None });
    }

    /// Fails with `ESTALE` if names must be cleared first, unless the call cannot be tried again.
    pub fn begin(
        &self,
        caches: &Arc<Caches>,
        dirs: [NodeId; 2],
        retrying_thread: Option<u32>,
    ) -> Result<Change> {
        let thread = retrying_thread.filter(|thread| self.0.lock().remove(thread).is_none());
        let in_the_way = caches.ledger().begin_change(dirs, thread.is_some());
        let change = Change { caches: caches.clone(), dirs };
        let Some((thread, recall)) = thread.zip(in_the_way) else { return Ok(change) };

        dirs.into_iter().for_each(|dir| caches.forget_attrs(dir));
        let clearing = Some(tokio::spawn(async move {
            change.caches.recall(recall).await;
            change.caches.ledger().cleared(dirs);
            drop(change);
        }));
        self.0.lock().insert(thread, SecondTry { since: now(), clearing });
        Err(Errno::STALE.into())
    }

    /// Holds a second try back, at a point where it has no lock yet.
    pub async fn wait_for_clearing(&self, thread: u32) {
        let clearing = self.0.lock().get_mut(&thread).and_then(|second| second.clearing.take());
        if let Some(clearing) = clearing {
            let _ = clearing.await;
        }
    }
}
