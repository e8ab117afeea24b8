//! Keeps what began before the client expired from changing anything afterwards.
//!
//! The client library does that for the calls and files that it knows. This module covers what
//! only the kernel knows: how long a request has been in its queue, which system call a lookup is
//! part of, and which descriptor or mapping is behind a request that names none, or the wrong one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_client::{Error, Generation};
use baton_fuse::{Kernel, NodeId, Operation};
use baton_kernel_cache::RequestContext;

use crate::convert::Result;
use crate::files::OpenFile;
use crate::serve::FileSystem;
use crate::threads;

const QUEUE_LOOK_EVERY: Duration = Duration::from_millis(1);
const DOUBT_LOOK_EVERY: Duration = Duration::from_millis(20);

/// Gives each of the kernel's requests the generation in which it may have been made.
///
/// Requests carry no time, and those made while this process was frozen wait in the kernel's queue.
/// So after an expiry, requests count as old until that queue has once been seen empty.
pub struct Arrivals {
    kernel: Kernel,
    generation: AtomicU64,
}

impl Arrivals {
    pub fn new(kernel: Kernel) -> Arc<Arrivals> {
        Arc::new(Arrivals { kernel, generation: AtomicU64::new(0) })
    }

    /// For the request that is about to be read.
    pub fn stamp(&self) -> Generation {
        Generation(self.generation.load(SeqCst))
    }

    /// Returns once new requests are stamped with `generation`, which has begun.
    pub async fn catch_up(&self, generation: Generation) {
        while self.stamp() < generation && self.kernel.has_unread_requests() {
            tokio::time::sleep(QUEUE_LOOK_EVERY).await;
        }
        self.generation.fetch_max(generation.0, SeqCst);
    }
}

/// Whether a system call may follow this request with another that makes its change.
pub fn may_lead_to_a_change(operation: &Operation) -> bool {
    use Operation::*;
    matches!(operation, Lookup { .. } | GetAttr { .. } | GetXattr { .. } | Open { .. } | ReadLink)
}

impl FileSystem {
    /// A system call that began before the expiry may have got no further than a lookup. Its change
    /// would come as a new request, so it is the lookup that has to fail.
    pub async fn stop_an_old_system_call(&self, thread: u32) -> Result<()> {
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
            && (self.has_old_file(node, |_| true)
                || self.directories.any_of(node, |it| it.opened_in != now));
        if has_old_descriptor && !threads::changes_attributes_by_path(context.thread).await {
            return Err(Error::Lost.into());
        }
        Ok(())
    }

    /// The kernel writes a dirty page back through the descriptor that was mapped last, whichever
    /// mapping dirtied it. A mapping keeps its own descriptor open until its pages are written.
    pub fn check_write_back(&self, node: NodeId) -> baton_client::Result<()> {
        let may_be_mapped = |open: &OpenFile| open.is_writable() && open.uses_pages();
        if self.has_old_file(node, may_be_mapped) { Err(Error::Lost) } else { Ok(()) }
    }

    fn has_old_file(&self, node: NodeId, counts: impl Fn(&OpenFile) -> bool) -> bool {
        self.client.generation() != Generation(0)
            && self.files.any_of(node, |open| counts(open) && open.file.check_generation().is_err())
    }
}
