//! Keeps what began before the client expired from changing anything afterwards.
//!
//! The client library does that for the calls and files that it knows. This module covers what
//! only the kernel knows:
//!
//! - how long a request has been in its queue ([`Arrivals`]);
//! - which calls it has held back behind its own locks (`held_back`);
//! - that a lookup may be followed by a change, in a new request of the same system call;
//! - which descriptor or mapping is behind a request that names none. Its node says so, because
//!   the ledger gives a file a new one for all that is opened after an expiry.
//!
//! A call is new unless it has waited through the expiry: for a lock, in the kernel's queue or with
//! us. Such a call fails, unless we can see that it only looks.

mod arrivals;
mod held_back;

use std::sync::Arc;
use std::time::Duration;

use baton_client::{Access, Client, Error, Generation};
use baton_fuse::{Errno, NodeId, Operation};
use baton_net::clock::tick as now;
use baton_protocol::Tick;
use parking_lot::Mutex;

pub use self::arrivals::Arrivals;
pub use self::held_back::HeldBackEstate;
use crate::caller;
use crate::convert::{Failure, Result};
use crate::files::{Files, OpenFile, access};
use crate::kernel::Caches;

/// How long a step waits for a server to say whether a lease that has just lapsed is really over.
const VERDICT_PATIENCE: Duration = Duration::from_secs(1);
const VERDICT_LOOK_EVERY: Duration = Duration::from_millis(5);

/// What an expiry that comes before its answer means for a request.
#[derive(Clone, Copy, PartialEq)]
enum Stake {
    /// None, or only what the client sees to: it fails a change that comes too late.
    None,
    /// It is a step of a system call that may go on to make a change.
    Step,
    /// A step that Linux takes again after any error but this one, having first detached whatever
    /// is mounted on the name.
    Lookup,
    /// A step of `truncate` or `chown`, which go on even if it fails.
    CapabilityCheck,
    /// Its bytes may take the place of a page that held a mapping's stores.
    Fill,
}

/// A request that has been let in, and whose answer must pass [`Expiry::review`].
pub struct Admitted {
    node: NodeId,
    thread: u32,
    began: Generation,
    arrived: Tick,
    stake: Stake,
}

pub struct Expiry {
    client: Client,
    caches: Arc<Caches>,
    arrivals: Arc<Arrivals>,
    files: Arc<Files>,
    /// When a step first found the lease lapsed, unless one has since found it good.
    doubt_noticed: Mutex<Option<Tick>>,
}

impl Expiry {
    pub fn new(
        client: Client,
        caches: Arc<Caches>,
        arrivals: Arc<Arrivals>,
        files: Arc<Files>,
    ) -> Expiry {
        Expiry { client, caches, arrivals, files, doubt_noticed: Mutex::default() }
    }

    /// Refuses a change that comes through a descriptor from before the expiry, where the client
    /// could not tell. Only a call that reached its file by no name can still be on an old node.
    pub async fn admit(
        &self,
        node: NodeId,
        thread: u32,
        operation: &Operation,
        began: Generation,
    ) -> Result<Admitted> {
        use Operation::*;
        let (changed, stake) = match operation {
            Lookup { .. } => (None, Stake::Lookup),
            GetXattr { name, size: 0 } if name == "security.capability" => {
                (None, Stake::CapabilityCheck)
            }
            GetAttr { handle: None } | GetXattr { .. } | ReadLink => (None, Stake::Step),
            Open { flags } if access(*flags) == Access::Write => (Some(node), Stake::Step),
            SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => (Some(node), Stake::None),
            Link { target, .. } => (Some(*target), Stake::None),
            Fetch { .. } => (None, Stake::Fill),
            WriteBack(_) => {
                self.caches.ledger().note_stores(node);
                (None, Stake::None)
            }
            _ => (None, Stake::None),
        };
        if changed.is_some_and(|node| self.caches.ledger().is_old(node)) {
            self.catch_up().await;
            self.arrivals.held_back.end(thread);
            return Err(Error::Lost.into());
        }
        Ok(Admitted { node, thread, began, arrived: now(), stake })
    }

    /// Fails a request whose system call would otherwise outlive the expiry.
    pub async fn review<T>(&self, request: Admitted, answer: Result<T>) -> Result<T> {
        let (node, errno) = (request.node, answer.as_ref().err().map(|Failure(errno)| *errno));
        let refusal = match request.stake {
            Stake::Fill => self.would_hide_lost_stores(node).then_some(Errno::IO),
            // After `ESTALE` the kernel makes the whole call again.
            Stake::None if errno != Some(Errno::STALE) => None,
            _ if !self.has_outlived_its_generation(&request).await => None,
            Stake::Lookup | Stake::Step | Stake::None
                if caller::only_looks(request.thread).await =>
            {
                self.catch_up().await;
                self.arrivals.held_back.note_call(request.thread);
                None
            }
            Stake::Lookup => Some(Errno::NOMEM),
            // Whatever the call goes on to change there is refused, and so an old `fstat` works.
            Stake::Step | Stake::CapabilityCheck if self.caches.ledger().keep_old(node) => None,
            Stake::CapabilityCheck => {
                self.retire(node).await;
                Some(Errno::IO)
            }
            Stake::Step | Stake::None => Some(Errno::IO),
        };
        if refusal.is_some() || errno == Some(Errno::IO) {
            self.catch_up().await;
            // These are followed by a change even so.
            if !matches!(request.stake, Stake::CapabilityCheck | Stake::Fill) {
                self.arrivals.held_back.end(request.thread);
            }
        }
        refusal.map_or(answer, |errno| Err(errno.into()))
    }

    /// A caller that hears of an expiry may try again at once, and that call must count as new.
    async fn catch_up(&self) {
        self.arrivals.catch_up(self.client.generation()).await;
    }

    /// A mapping whose stores are lost gets `SIGBUS`, and not the file's older bytes. Its pages are
    /// the node's, so no other descriptor may bring them in either.
    fn would_hide_lost_stores(&self, node: NodeId) -> bool {
        let may_have_lost_stores = self.caches.ledger().may_have_lost_stores(node);
        may_have_lost_stores && self.files.any_of(node, OpenFile::may_be_stored_into)
    }

    async fn retire(&self, node: NodeId) {
        let is_file = self.caches.id(node).is_ok_and(|id| !id.is_directory());
        if is_file && self.caches.ledger().retire(node) {
            self.arrivals.take_back_names().await;
        }
    }

    /// Whether the client is known to have expired since the request was made.
    ///
    /// While the lease has lapsed and no server has said what became of it, a step may be answered,
    /// since the change that follows it will wait in our hands, or be found by `held_back`. We wait a
    /// moment for the verdict all the same, so that an old call hears of the expiry even if it would
    /// have come to no change. A doubt that lasts holds nobody up.
    async fn has_outlived_its_generation(&self, request: &Admitted) -> bool {
        let mut deadline = None;
        loop {
            let (generation, lapsed_for) = self.client.standing();
            if generation != request.began || lapsed_for.is_none() {
                *self.doubt_noticed.lock() = None;
                return generation != request.began;
            }
            let now = now();
            let noticed = *self.doubt_noticed.lock().get_or_insert(now);
            let since = if now - request.arrived > VERDICT_PATIENCE { now } else { noticed };
            if now >= *deadline.get_or_insert(since + VERDICT_PATIENCE) {
                return false;
            }
            tokio::time::sleep(VERDICT_LOOK_EVERY).await;
        }
    }
}
