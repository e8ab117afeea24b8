//! The memory that calls may hold while they are under way: by link, by credential, and in all.
//!
//! Uploads get half of it at most, so that reads do not wait behind a store that is slow to write.
//! They and read-ahead together leave an eighth to the reads that programs wait for.

mod outflow;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use baton_net::blocks::{LINK_WINDOW, Lane};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use self::outflow::Outflow;

/// All of a polite client's windows.
const LINK_BYTES: usize = 3 * LINK_WINDOW as usize;
const PROBES_PER_LINK: usize = 16;
/// With less than this in all, the largest call might never fit.
const BUFFERS_MIN: u64 = 16 << 20;

pub struct Budgets {
    bytes: usize,
    total: Share,
    /// By serial. Each link has a strong reference, so the count of those is the number of links.
    credentials: Mutex<BTreeMap<u64, Weak<Share>>>,
    outflow: Mutex<Outflow>,
}

struct Share {
    calls: Semaphore,
    unawaited: Semaphore,
    uploads: Semaphore,
}

impl Share {
    fn of(bytes: usize) -> Share {
        let [calls, unawaited, uploads] = [bytes, bytes / 8 * 7, bytes / 2].map(Semaphore::new);
        Share { calls, unawaited, uploads }
    }
}

/// What one link draws on.
pub struct Budget<'a> {
    link: Semaphore,
    probes: Semaphore,
    credential: Arc<Share>,
    total: &'a Share,
}

/// What one call holds. It is given back when this is dropped.
pub struct Room<'a> {
    budget: &'a Budget<'a>,
    lane: Lane,
    link: SemaphorePermit<'a>,
    shared: Vec<SemaphorePermit<'a>>,
}

impl Budgets {
    /// Counts a body that is being sent.
    pub fn is_crowded_with(&self, bytes: usize) -> bool {
        self.outflow.lock().is_crowded_with(baton_net::clock::tick(), bytes)
    }

    pub fn new(bytes: u64) -> Budgets {
        let bytes = bytes.max(BUFFERS_MIN) as usize;
        Budgets {
            bytes,
            total: Share::of(bytes),
            credentials: Mutex::default(),
            outflow: Mutex::default(),
        }
    }

    pub fn for_link(&self, serial: u64) -> Budget<'_> {
        let mut credentials = self.credentials.lock();
        let credential = credentials.get(&serial).and_then(Weak::upgrade).unwrap_or_else(|| {
            credentials.retain(|_, credential| credential.strong_count() > 0);
            let credential = Arc::new(Share::of(self.bytes / 4 * 3));
            credentials.insert(serial, Arc::downgrade(&credential));
            credential
        });
        Budget {
            link: Semaphore::new(LINK_BYTES),
            probes: Semaphore::new(PROBES_PER_LINK),
            credential,
            total: &self.total,
        }
    }

    /// The number of links, and the bytes that their calls hold.
    pub fn figures(&self) -> (u64, u64) {
        let links: usize = self.credentials.lock().values().map(Weak::strong_count).sum();
        (links as u64, (self.bytes - self.total.calls.available_permits()) as u64)
    }
}

impl Budget<'_> {
    /// Waits while the link's own calls are in the way, which a polite client's never are. The room
    /// has no memory yet.
    pub async fn enter(&self, bytes: u32, lane: Lane) -> Room<'_> {
        let link = self.link.acquire_many(bytes).await.expect("budgets are never closed");
        Room { budget: self, lane, link, shared: Vec::new() }
    }

    /// A probe needs no memory, so that it waits for no other kind of call.
    pub async fn enter_probe(&self) -> Room<'_> {
        let link = self.probes.acquire().await.expect("budgets are never closed");
        Room { budget: self, lane: Lane::Awaited, link, shared: Vec::new() }
    }
}

impl<'a> Room<'a> {
    /// Takes the memory if it is free and nobody waits for it.
    pub fn try_to_fill(&mut self) -> bool {
        let taken = self.pools().map(|pool| pool.try_acquire_many(self.bytes()).ok());
        self.shared = taken.collect::<Option<_>>().unwrap_or_default();
        !self.shared.is_empty()
    }

    /// Callers are served in order.
    pub async fn fill(&mut self) {
        for pool in self.pools() {
            let taken = pool.acquire_many(self.bytes()).await;
            self.shared.push(taken.expect("budgets are never closed"));
        }
    }

    pub fn is_for(&self, bytes: u32, lane: Lane) -> bool {
        (self.bytes(), self.lane) == (bytes, lane)
    }

    fn bytes(&self) -> u32 {
        self.link.num_permits() as u32
    }

    /// Every call takes from them in this order, so that no two wait for each other.
    fn pools(&self) -> impl Iterator<Item = &'a Semaphore> + use<'a> {
        let shares = [&*self.budget.credential, self.budget.total];
        let passed_by = match self.lane {
            Lane::Uploads => 0,
            Lane::Ahead => 1,
            Lane::Awaited => 2,
        };
        let pools = [
            shares.map(|it| &it.uploads),
            shares.map(|it| &it.unawaited),
            shares.map(|it| &it.calls),
        ];
        pools.into_iter().skip(passed_by).flatten()
    }
}
