//! Fails the fetches that an unmount has left without a reader.
//!
//! The readahead of a killed reader does not keep the mount busy. An unmount then waits for every notice
//! that is under way, and every later notice waits for the unmount. So if one is waiting for such a fetch's
//! pages, whatever sends another stands still, and that may be what would have answered the fetch.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::{Kernel, NodeId, Notice, Reply, RequestId};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Only an unmount keeps a notice about attributes asleep through so many looks at its thread.
const LOOKS_AT_A_NOTICE: u32 = 10;
/// No inode has this number.
const NO_NODE: NodeId = NodeId(u64::MAX);

pub struct Fetches {
    kernel: Kernel,
    in_hand: Mutex<HashMap<RequestId, Bytes>>,
}

/// A fetch that is in hand for as long as this lasts.
pub struct Fetch(Arc<Fetches>, RequestId);

impl Drop for Fetch {
    fn drop(&mut self) {
        self.0.in_hand.lock().remove(&self.1);
    }
}

impl Fetches {
    /// Starts a thread that depends on no other, and ends when this is dropped.
    pub fn watch(kernel: Kernel) -> Arc<Fetches> {
        let fetches = Arc::new(Fetches { kernel, in_hand: Mutex::default() });
        let watched = Arc::downgrade(&fetches);
        let thread = std::thread::Builder::new().name("last-fetches".into());
        thread.spawn(move || Fetches::keep_watch(&watched)).expect("threads can start");
        fetches
    }

    pub fn begin(self: &Arc<Self>, reply: &Reply) -> Fetch {
        self.in_hand.lock().insert(reply.id(), reply.request().cloned().unwrap_or_default());
        Fetch(self.clone(), reply.id())
    }

    /// As the kernel sent them.
    pub fn requests(&self) -> Vec<Bytes> {
        self.in_hand.lock().values().cloned().collect()
    }

    fn keep_watch(this: &Weak<Fetches>) {
        let mut before = HashSet::new();
        while let Some(this) = this.upgrade() {
            let now = HashSet::from_iter(this.in_hand.lock().keys().copied());
            if !now.is_disjoint(&before) && this.is_being_unmounted() {
                // The kernel refuses their own answers, if those ever come.
                for request in &now {
                    Reply::new(this.kernel.clone(), *request, true).error(Errno::IO);
                }
            }
            before = now;
            drop(this);
            std::thread::sleep(LOOK_EVERY);
        }
    }

    fn is_being_unmounted(&self) -> bool {
        let (kernel, (says, hears)) = (self.kernel.clone(), mpsc::channel());
        let notify = move || {
            _ = says.send(crate::this_thread());
            kernel.notify(Notice::Attributes(NO_NODE));
        };
        _ = std::thread::Builder::new().spawn(notify);
        let Ok(thread) = hears.recv() else { return false };
        let status = format!("/proc/{thread}/status");
        (0..LOOKS_AT_A_NOTICE).all(|_| {
            std::thread::sleep(LOOK_EVERY / LOOKS_AT_A_NOTICE);
            std::fs::read_to_string(&status).is_ok_and(|it| it.contains("State:\tD"))
        })
    }
}
