//! The calls that Linux holds back through an expiry, behind the lock of a directory or a file, or the
//! one that all renames between directories share.
//!
//! Such a call has sent us nothing, but its thread shows in `/proc`. So before any old request is
//! failed, which would let the next call go, we note each thread that is held up, with its system call.
//! A request is old if its thread is still in that call.

use std::sync::Arc;
use std::time::Duration;

use baton_client::Generation;
use baton_fuse::Operation;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::processes::{call_of, held_up};
use crate::threads::Pool;

/// How often we look whether those threads have gone on. One may make the very same call again.
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The threads of the machine bound these.
#[derive(Default)]
pub struct HeldBack(Mutex<FxHashMap<u32, (String, Generation)>>);

impl HeldBack {
    /// The calls that are held up now began in `generation` at the latest.
    pub async fn note_all(self: &Arc<Self>, generation: Generation) {
        // One that has just been woken cannot be told from its thread's next, which then fails.
        let calls = || Vec::from_iter(held_up().into_iter().map(|it| (it, call_of(it))));
        let calls = Pool::Looks.run(calls).await.unwrap_or_default().into_iter();
        *self.0.lock() =
            calls.map(|(it, call)| (it, (call.unwrap_or_default(), generation))).collect();
        tokio::spawn(self.clone().forget_those_that_end(generation));
    }

    async fn forget_those_that_end(self: Arc<Self>, generation: Generation) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let mut noted = self.0.lock().clone();
            noted.retain(|_, (call, began)| *began == generation && !call.is_empty());
            if noted.is_empty() {
                return;
            }
            noted.retain(|thread, (call, _)| call_of(*thread).is_some_and(|now| now != *call));
            self.0.lock().retain(|thread, it| noted.get(thread) != Some(it));
        }
    }

    /// When the call began, if this is a request of one that was held back.
    pub async fn began(&self, thread: u32, operation: &Operation) -> Option<Generation> {
        let (noted, began) = self.0.lock().get(&thread).filter(|_| is_by_path(operation))?.clone();
        // We may have read the thread's request before it has gone to sleep.
        let call = loop {
            match call_of(thread) {
                Some(call) => break call,
                None => tokio::time::sleep(Duration::from_millis(1)).await,
            }
        };
        if noted != call {
            self.end(thread);
        }
        (noted == call || noted.is_empty()).then_some(began)
    }

    /// The thread's call is over, or is about to fail.
    pub fn end(&self, thread: u32) {
        self.0.lock().remove(&thread);
    }
}

/// Any other request has a descriptor, which has a generation of its own.
fn is_by_path(operation: &Operation) -> bool {
    use Operation::*;
    matches!(operation, Lookup { .. } | GetAttr { handle: None } | GetXattr { .. } | ReadLink)
        || matches!(operation, Open { .. } | Create { .. } | Make { .. } | Symlink { .. })
        || matches!(operation, Link { .. } | Rename { .. } | Unlink { .. } | RemoveDir { .. })
        || matches!(operation, SetAttr(_) | SetXattr { .. } | RemoveXattr { .. })
}
