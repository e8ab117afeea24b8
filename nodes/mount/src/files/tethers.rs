//! Keeps the pages of open files within what can be dropped before a writer passes this mount.
//!
//! When the [`Burden`] nears its limit, the largest files are [tethered](baton_protocol::Op::Tether), so that their
//! writers wait longer. Where that fails or is not enough, they lose their oldest pages. At the limit, fetches and opens wait.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use baton_fuse::NodeId;
use baton_kernel_cache::{Burden, Recall, Share, Term, Weight};
use baton_net::clock::thread_cpu_seconds;
use baton_protocol::{Id, Leases, Tick};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Files;
use crate::caller::mappers;
use crate::kernel::drop_around;
use crate::threads::{Pool, until};

const FILES_AT_ONCE: usize = 64;
/// A count of the mappers is followed by a rest of so many times the processor time that it took.
const REST_AFTER_A_COUNT: f64 = 200.0;

pub struct Tethers {
    burden: Mutex<Burden>,
    /// As they were last counted, by inode number.
    mappers: Mutex<FxHashMap<u64, u32>>,
    /// Notified whenever its weight changes.
    changed: Notify,
    /// Some file has needed one. Until then, the client is not asked.
    are_used: AtomicBool,
    /// The client is about to give up its holds.
    have_ended: AtomicBool,
}

impl Tethers {
    pub fn new(leases: Leases) -> Tethers {
        let memory = rustix::system::sysinfo();
        let memory = memory.totalram * u64::from(memory.mem_unit);
        let burden = Mutex::new(Burden::new(leases, memory));
        let (mappers, changed, are_used, have_ended) = Default::default();
        Tethers { burden, mappers, changed, are_used, have_ended }
    }

    /// See [`Burden::set`]. Returns the file's [lead](Burden::lead).
    pub fn count(&self, node: NodeId, term: Term, share: Share) -> Duration {
        let mappers = self.mappers.lock().get(&node.ino().0).copied();
        let share = Share { handles: share.handles.max(mappers.unwrap_or(0)), ..share };
        let mut burden = self.burden.lock();
        let before = burden.weight();
        burden.set(node, term, share);
        if burden.weight() != before {
            self.changed.notify_waiters();
        }
        burden.lead(term)
    }

    /// For before the kernel gets a page, or a handle of a file that has some.
    pub async fn until_there_is_room(&self) {
        until(&self.changed, || self.burden.lock().weight() != Weight::TooGreat).await
    }
}

impl Files {
    /// See [`Client::tethered_until`](baton_client::Client::tethered_until).
    pub(super) fn tethered_until(&self, id: Id) -> Option<Tick> {
        let Tethers { are_used, have_ended, .. } = &self.deadlines.tethers;
        (are_used.load(SeqCst) && !have_ended.load(SeqCst))
            .then(|| self.client.tethered_until(id))?
    }

    /// For before the session ends, which programs and their mappings may outlive.
    pub async fn end_tethers(&self) {
        let tethers = &self.deadlines.tethers;
        tethers.have_ended.store(true, SeqCst);
        let tethered = tethers.burden.lock().files_of(Term::Tethered);
        tethered.into_iter().for_each(|node| _ = self.plan(node, None));
        tethers.until_there_is_room().await
    }

    /// Never returns.
    pub(super) async fn keep_within_the_burden(&self) {
        let Tethers { burden, changed, are_used, have_ended, .. } = &self.deadlines.tethers;
        let tether = async |node| {
            let may_be_tethered = !have_ended.load(SeqCst) && burden.lock().is_worth_a_tether(node);
            if let Some(id) = self.caches.id(node).ok().filter(|_| may_be_tethered) {
                are_used.store(true, SeqCst);
                self.client.try_to_tether(id).await;
            }
            self.plan(node, None);
        };
        loop {
            until(changed, || burden.lock().weight() != Weight::Light).await;
            let files = burden.lock().too_much_for_a_read_lease();
            let tried = FxHashSet::from_iter(files.into_iter().map(|(node, _)| node));
            let all = stream::iter(&tried).for_each_concurrent(FILES_AT_ONCE, |it| tether(*it));
            _ = timeout(self.read_lease / 2, all).await;
            // Fetches may have brought other files into question meanwhile, which get their turn.
            let mut surplus = burden.lock().too_much_for_a_read_lease();
            surplus.retain(|(node, _)| tried.contains(node));
            self.shed(surplus).await;
            let surplus = burden.lock().too_much_for_a_write_lease();
            self.shed(surplus).await;
            tokio::task::yield_now().await;
        }
    }

    /// Processes that have inherited a mapping share one handle, and Linux tells of no `fork`. Never returns.
    pub(super) async fn keep_counting_mappers(&self) {
        let (Tethers { burden, mappers: counted, .. }, device) =
            (&self.deadlines.tethers, self.caches.device);
        let mut earlier = FxHashSet::default();
        loop {
            sleep(self.read_lease).await;
            let large = FxHashSet::from_iter(burden.lock().worth_a_tether());
            // Most files are closed again too soon to be worth a count.
            if std::mem::replace(&mut earlier, large).is_disjoint(&earlier) {
                counted.lock().clear();
                continue;
            }
            let count = move || {
                let began = thread_cpu_seconds();
                (mappers::count(device), thread_cpu_seconds() - began)
            };
            let (counts, seconds) = Pool::Callers.run(count).await;
            *counted.lock() = counts;
            earlier.iter().for_each(|node| _ = self.plan(*node, None));
            sleep(Duration::from_secs_f64(seconds * REST_AFTER_A_COUNT)).await;
        }
    }

    /// Drops so many of each file's oldest bytes. The fetches that are waiting for this have some pages locked.
    pub(super) async fn shed(&self, surplus: Vec<(NodeId, u64)>) {
        let caches = &self.caches;
        let shed = async |(node, bytes)| {
            let (dropping, oldest) = caches.pages(node, |it| (it.start_drop(), it.oldest(bytes)));
            for bytes in oldest {
                let drop = |ranges| caches.drop_from(Pool::DropsForFetches, node, ranges);
                drop_around(|_| caches.around_fetches(node, &bytes), drop).await;
                caches.pages(node, |pages| pages.end_drop_of(&dropping, &bytes));
            }
            self.plan(node, None);
        };
        stream::iter(surplus).for_each_concurrent(FILES_AT_ONCE, shed).await
    }

    /// Takes the tethered files out of a revocation. No change of one returns before its catch-up, which
    /// drops only what has changed.
    pub fn spare_the_tethered(&self, recall: &mut Recall) {
        let is_tethered = |id| self.tethered_until(id).is_some();
        recall.pages.retain(|node| !self.caches.id(*node).is_ok_and(is_tethered));
    }
}
