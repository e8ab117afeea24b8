//! Keeps the kernel's caches in step with the [`Ledger`]: sends the notices that take its promises
//! back, and runs the errands that no notice can do.
//!
//! A notice can block on a lock that the kernel holds for a request which we have not answered, so
//! notices go out on blocking threads, and nobody waits for one beyond the point where it matters.

mod driver;
mod errands;
mod fetches;
mod ownership;
mod pages;
mod size;
mod trial;

use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_client::{Attr, Client, Leased};
use baton_fuse::{
    Device, Errno, InodeProbe, Kernel, NodeId, Notice, Session, Timeouts, WriteBacks,
};
use baton_kernel_cache::duties;
use baton_kernel_cache::{Ledger, MARGIN, Recall, RequestContext};
use baton_net::activity::Activity;
use baton_net::clock::tick as now;
use baton_protocol::{Id, Inode};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashSet;
use tokio::sync::{Notify, OnceCell};

pub use self::fetches::{Fetching, drop_around};
use self::pages::Try;
use self::trial::Trial;
pub use self::trial::TrialEstate;
use crate::convert::Result;
use crate::threads::{Outcome, Pool};

/// How long we wait for a kernel lock whose holder may itself be waiting for us.
pub const LOCK_PATIENCE: Duration = Duration::from_millis(50);
/// How long we wait for a file's lock while none of its requests shows what the holder is waiting for.
pub const UNKNOWN_HOLDER_PATIENCE: Duration = Duration::from_secs(2);
/// To have the kernel take in an answer. Each fails only if something else touches the inode at that very time.
const ATTEMPTS: usize = 100;
const SLOW_RECALL: Duration = Duration::from_secs(1);
const RECALLED_AT_ONCE: usize = 1024;
pub const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// The kernel is asked to let go of so many inodes at a time.
const PRUNED_AT_ONCE: usize = 32 << 10;

/// The kernel's requests, and our answers.
pub static REQUESTS: Activity = Activity::none();

pub struct Caches {
    this: Weak<Caches>,
    client: Client,
    read_lease: Duration,
    inodes_max: usize,
    pub device: Device,
    pub kernel: Kernel,
    pub inode_probe: InodeProbe,
    write_backs: Option<Arc<WriteBacks>>,
    ledger: Mutex<Ledger>,
    timeouts: Mutex<Timeouts>,
    /// Notified whenever a chore has got further.
    woken: Notify,
    pub trial: Trial,
    pub root_is_shown: OnceCell<()>,
    /// Notified whenever the kernel is known to have taken in an answer that set a size.
    settled: Notify,
    /// The tries that are still waiting for the kernel.
    tries: Mutex<FxHashSet<(NodeId, Try)>>,
}

impl Caches {
    pub fn new(
        session: &Session,
        client: Client,
        root: Id,
        inodes_max: usize,
        read_lease: Duration,
    ) -> Arc<Caches> {
        Arc::new_cyclic(|this| Caches {
            this: this.clone(),
            client,
            read_lease,
            inodes_max,
            device: session.inode_probe.device,
            kernel: session.kernel.clone(),
            inode_probe: session.inode_probe.clone(),
            write_backs: session.write_backs.clone(),
            ledger: Mutex::new(Ledger::rooted_at(root)),
            timeouts: Mutex::new(session.timeouts()),
            woken: Notify::new(),
            trial: Trial::default(),
            root_is_shown: OnceCell::new(),
            settled: Notify::new(),
            tries: Mutex::default(),
        })
    }

    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    pub fn id(&self, node: NodeId) -> Result<Id> {
        Ok(self.ledger().id(node).ok_or(Errno::STALE)?)
    }

    /// Returns whether the kernel has the inode.
    pub fn forget_attrs(&self, node: NodeId) -> bool {
        self.kernel.notify(Notice::Attributes(node))
    }

    /// Makes the kernel ignore an answer with these attributes, if it would count a removal twice, or show
    /// a directory's old times while it takes them in.
    pub fn screen(&self, node: NodeId, inode: &Inode) {
        let misleads = |it: &mut Ledger| {
            it.would_miscount(node, inode) || it.must_be_ignored(node, inode, now())
        };
        if misleads(&mut self.ledger()) {
            self.forget_attrs(node);
        }
    }

    /// The timeout for an answer to a request for attributes. The deputy ends it in time, however late it starts.
    pub fn promise_attrs(&self, context: &RequestContext, attr: &Leased<Attr>) -> Duration {
        let (about, now) = ((context.node, &*attr.value), now());
        let timeout = self.ledger().promise_attrs(context, about, true, attr.valid_for, now);
        let is_safe =
            timeout.is_zero() || self.timeouts.lock().set(context.node, (now + timeout).0);
        if is_safe { timeout } else { Duration::ZERO }
    }

    /// Nobody revokes our own change from us, and others may see it before the kernel hears that
    /// it is made. So the kernel forgets the old attributes first, and asks each time while the result lasts.
    pub async fn changing(self: &Arc<Self>, node: NodeId) -> impl Sized {
        let changing = self.writing(node).await;
        Box::pin(self.recall(Recall { attrs: [node].into_iter().collect(), ..Recall::default() }))
            .await;
        changing
    }

    /// The same for a write, which needs no notice: a file's attributes have no timeout, and its ACL stays.
    pub async fn writing(self: &Arc<Self>, node: NodeId) -> impl Sized {
        self.ledger().attrs_changing(node);
        scopeguard::guard((), move |()| self.ledger().attrs_changed(node))
    }

    /// Returns once the kernel will no longer use what is recalled.
    pub async fn recall(self: &Arc<Self>, mut recall: Recall) {
        let (began, pages) = (now(), std::mem::take(&mut recall.pages));
        let pages = stream::iter(pages)
            .for_each_concurrent(RECALLED_AT_ONCE, |node| self.drop_past_fetches(node));
        duties::end_timeouts(&**self, &recall).await;
        duties::recall(&**self, &recall);
        pages.boxed().await;
        let took = now() - began;
        if took > SLOW_RECALL {
            tracing::info!(?took, "the kernel was slow to forget");
        }
    }

    pub fn is_idle(&self) -> bool {
        REQUESTS.is_quiet() && !self.ledger().has_live_nodes()
    }

    /// Looks after what no revocation announces. Never returns.
    pub async fn sweep(self: Arc<Self>) {
        let mut pruning = None;
        loop {
            let (mut asleep_at, _) = (now(), REQUESTS.take_first());
            if self.is_idle() {
                REQUESTS.rest().await;
                asleep_at = REQUESTS.take_first();
            }
            tokio::time::sleep(SWEEP_EVERY).await;
            let woken_at = now();
            // The kernel's timeouts stand still while the machine is suspended.
            let mut patience = MARGIN;
            if woken_at - asleep_at > MARGIN {
                let recall = self.ledger().revoke_timeouts();
                duties::recall(&*self, &recall);
                patience = Duration::ZERO;
            }
            let unverified = self.ledger().sweep(woken_at);
            for file in unverified {
                tokio::spawn(self.clone().check_pages(file, patience));
            }
            // We find out early that answers have been taken in, so that a reader seldom has to.
            let unsettled = self.ledger().unsettled_sizes();
            unsettled.into_iter().for_each(|node| self.start_pass(node));
            // Long names keep the kernel from letting go.
            if pruning.as_mut().is_none_or(|it: &mut Outcome<_>| it.now_or_never().is_some()) {
                let (this, old) =
                    (self.clone(), self.ledger().surplus(self.inodes_max, PRUNED_AT_ONCE));
                pruning = (!old.is_empty())
                    .then(|| Pool::Locks.run(move || this.kernel.notify(Notice::Prune(&old))));
            }
        }
    }
}
