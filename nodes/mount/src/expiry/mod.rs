//! Keeps what began before the client expired from changing anything afterwards.
//!
//! The client library does that for the calls and files that it knows. This module covers what
//! only the kernel knows: how long a request has been in its queue, which system call a lookup is
//! part of, and which descriptor or mapping is behind a request that names none, or the wrong one.

mod old_calls;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_client::{Client, Error, Generation};
use baton_fuse::{Errno, InodeProbe, Kernel, Operation};
use baton_kernel_cache::RequestContext;
use tokio::task::spawn_blocking;

use self::old_calls::OldCalls;
use crate::caller::threads;
use crate::convert::{Failure, Result};
use crate::files::Files;
use crate::names::Names;

const QUEUE_LOOK_EVERY: Duration = Duration::from_millis(1);
const DOUBT_LOOK_EVERY: Duration = Duration::from_millis(20);

/// Gives each of the kernel's requests the generation in which it may have been made.
///
/// Requests carry no time, and those made while this process was frozen wait in the kernel's queue.
/// So after an expiry, requests count as old until that queue has once been seen empty. On a busy
/// mount it may never be, so it is also enough that a request of our own has passed through it.
pub struct Arrivals {
    kernel: Kernel,
    generation: AtomicU64,
    inode_probe: Option<InodeProbe>,
    catching_up: tokio::sync::Mutex<()>,
    old_calls: OldCalls,
}

impl Arrivals {
    pub fn new(kernel: Kernel, inode_probe: Option<InodeProbe>) -> Arc<Arrivals> {
        Arc::new(Arrivals {
            kernel,
            generation: AtomicU64::new(0),
            inode_probe,
            catching_up: ().into(),
            old_calls: OldCalls::default(),
        })
    }

    /// For the request that is about to be read.
    pub fn stamp(&self) -> Generation {
        Generation(self.generation.load(SeqCst))
    }

    /// Returns once new requests are stamped with `generation`, which has begun.
    pub async fn catch_up(&self, generation: Generation) {
        let _turn = self.catching_up.lock().await;
        if generation <= self.stamp() {
            return;
        }
        self.old_calls.note_blocked_threads(self.stamp()).await;
        let is_empty = async {
            while self.kernel.has_unread_requests() {
                tokio::time::sleep(QUEUE_LOOK_EVERY).await;
            }
        };
        let probe = self.inode_probe.clone();
        let ping = async { spawn_blocking(|| probe.is_some_and(|it| it.ping().is_ok())).await };
        tokio::select! {
            biased;
            () = is_empty => {}
            Ok(true) = ping => {}
        }
        self.generation.fetch_max(generation.0, SeqCst);
    }
}

/// What a request is to the system call that made it.
#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    Lookup,
    /// Another request may follow, and make the call's change.
    Preparation,
    Last,
}

impl Step {
    pub fn of(operation: &Operation) -> Step {
        use Operation::*;
        match operation {
            Lookup { .. } => Step::Lookup,
            GetAttr { .. } | GetXattr { .. } | Open { .. } | ReadLink => Step::Preparation,
            _ => Step::Last,
        }
    }
}

pub struct Expiry {
    client: Client,
    arrivals: Arc<Arrivals>,
    files: Arc<Files>,
    names: Arc<Names>,
}

impl Expiry {
    pub fn new(
        client: Client,
        arrivals: Arc<Arrivals>,
        files: Arc<Files>,
        names: Arc<Names>,
    ) -> Expiry {
        Expiry { client, arrivals, files, names }
    }

    /// The generation in which the thread's system call began, given its request's stamp.
    pub async fn began(&self, thread: u32, stamp: Generation) -> Generation {
        self.arrivals.old_calls.began(thread).await.unwrap_or(stamp)
    }

    /// Sees to it that a system call from before the expiry does not go on to make its change by a
    /// new request. The kernel also goes on after `ESTALE`, by making the whole call again.
    pub async fn end_step<T>(
        &self,
        (step, thread, began): (Step, u32, Generation),
        mut answer: Result<T>,
    ) -> Result<T> {
        let goes_on = step != Step::Last || matches!(answer, Err(Failure(Errno::STALE)));
        if goes_on && let Err(stopped) = self.check_system_call(thread).await {
            if step == Step::Lookup {
                // Failing might not end the call. If the kernel was checking a name that it has, it
                // could detach what is mounted there, and look the name up again.
                self.arrivals.catch_up(self.client.generation()).await;
                self.arrivals.old_calls.note(thread, began).await;
                return answer;
            }
            answer = Err(stopped);
        }
        if matches!(answer, Err(Failure(Errno::IO))) {
            // A caller that hears of an expiry may open its file again at once.
            self.arrivals.catch_up(self.client.generation()).await;
            self.arrivals.old_calls.ended(thread);
        }
        answer
    }

    /// Fails if the thread's system call began before an expiry and may change something.
    async fn check_system_call(&self, thread: u32) -> Result<()> {
        if self.client.call_is_current() == Some(true) || !threads::may_be_changing(thread).await {
            return Ok(());
        }
        loop {
            match self.client.call_is_current() {
                Some(true) => return Ok(()),
                Some(false) => return Err(Error::Lost.into()),
                None => tokio::time::sleep(DOUBT_LOOK_EVERY).await,
            }
        }
    }

    /// Refuses a change of attributes that may have come through a descriptor from before the
    /// expiry. Only `ftruncate` and `O_TRUNC` say which descriptor they use.
    pub async fn check_descriptor(
        &self,
        context: &RequestContext,
        operation: &Operation,
    ) -> Result<()> {
        match operation {
            Operation::SetAttr(baton_fuse::SetAttr { handle: Some(handle), .. }) => {
                return Ok(self.files.get(*handle)?.file.check_generation()?);
            }
            Operation::SetAttr(baton_fuse::SetAttr { size: None, .. })
            | Operation::SetXattr { .. }
            | Operation::RemoveXattr { .. } => {}
            _ => return Ok(()),
        }
        let (node, now) = (context.node, self.client.generation());
        let has_old_descriptor = now != Generation(0)
            && (self.files.has_old_file(node, |_| true) || self.names.has_old_directory(node));
        if has_old_descriptor && !threads::changes_attributes_by_path(context.thread).await {
            return Err(Error::Lost.into());
        }
        Ok(())
    }
}
