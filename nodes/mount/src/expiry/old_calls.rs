//! The threads that are still in a system call which began before the client expired.
//!
//! A request from such a thread can reach us long after the expiry. Its call may have been waiting
//! for one of the kernel's locks, or may have got no further than a lookup. We know the call again
//! by its number and arguments in `/proc`, and it stays old until one of its requests has failed.

use std::time::Duration;

use baton_client::Generation;
use baton_net::clock::tick as now;
use baton_protocol::Tick;
use futures::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::caller::{SystemCall, system_call, threads};

const KEPT_FOR: Duration = Duration::from_secs(3600);
/// If we may not read a thread's system call, we cannot tell it from the thread's next one.
const UNREADABLE_KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct OldCalls(Mutex<FxHashMap<u32, OldCall>>);

#[derive(Clone, Copy)]
struct OldCall {
    call: Option<SystemCall>,
    began: Generation,
    until: Tick,
}

impl OldCalls {
    /// Notes every thread that may be waiting for a lock in the kernel. Linux does not say for
    /// which, but a call on another file system sends us no request.
    pub async fn note_blocked_threads(&self, began: Generation) {
        self.0.lock().retain(|_, old| now() < old.until);
        let blocked = tokio::task::spawn_blocking(threads::blocked).await.unwrap_or_default();
        join_all(blocked.into_iter().map(|thread| self.note(thread, began))).await;
    }

    pub async fn note(&self, thread: u32, began: Generation) {
        let call = system_call(thread).await;
        if call.is_none_or(|call| threads::may_change(&call)) {
            let until = now() + if call.is_some() { KEPT_FOR } else { UNREADABLE_KEPT_FOR };
            self.0.lock().insert(thread, OldCall { call, began, until });
        }
    }

    /// When the thread's system call began, if the thread is still in the one that was noted.
    pub async fn began(&self, thread: u32) -> Option<Generation> {
        let old = *self.0.lock().get(&thread)?;
        if now() < old.until && system_call(thread).await == old.call {
            return Some(old.began);
        }
        self.ended(thread);
        None
    }

    pub fn ended(&self, thread: u32) {
        self.0.lock().remove(&thread);
    }
}
