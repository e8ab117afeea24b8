//! The memory that calls may hold while they are under way: by link, by credential, and in all.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_net::blocks::{CALL_COST_MIN, LINK_WINDOW};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// Both of a polite client's windows, and a few probes.
const LINK_BYTES: usize = 2 * LINK_WINDOW as usize + 16 * CALL_COST_MIN as usize;
/// A whole farm may share one credential.
const LINKS_PER_CREDENTIAL: usize = 16_384;
/// With less than this in all, the largest call might never fit.
const BUFFERS_MIN: u64 = 16 << 20;
/// A client breaks its connection when we have read nothing from it for twice as long.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Budgets {
    bytes: usize,
    total: Semaphore,
    /// By serial. Each link has a strong reference, so the count of those is the number of links.
    credentials: Mutex<BTreeMap<u64, Weak<Semaphore>>>,
}

/// What one link draws on.
pub struct Budget<'a> {
    link: Semaphore,
    credential: Arc<Semaphore>,
    total: &'a Semaphore,
}

/// The room is given back when this is dropped.
pub struct Room<'a> {
    _link: SemaphorePermit<'a>,
    shared: Option<[SemaphorePermit<'a>; 2]>,
}

impl Budgets {
    pub fn new(bytes: u64) -> Budgets {
        let bytes = bytes.max(BUFFERS_MIN) as usize;
        Budgets { bytes, total: Semaphore::new(bytes), credentials: Mutex::default() }
    }

    /// `None` if the credential has too many links already.
    pub fn for_link(&self, serial: u64) -> Option<Budget<'_>> {
        let mut credentials = self.credentials.lock();
        let credential = credentials.get(&serial).and_then(Weak::upgrade).unwrap_or_else(|| {
            credentials.retain(|_, credential| credential.strong_count() > 0);
            let credential = Arc::new(Semaphore::new(self.bytes / 4 * 3));
            credentials.insert(serial, Arc::downgrade(&credential));
            credential
        });
        let has_room = Arc::strong_count(&credential) <= LINKS_PER_CREDENTIAL;
        has_room.then(|| Budget {
            link: Semaphore::new(LINK_BYTES),
            credential,
            total: &self.total,
        })
    }

    /// The number of links, and the bytes that their calls hold.
    pub fn figures(&self) -> (u64, u64) {
        let links: usize = self.credentials.lock().values().map(Weak::strong_count).sum();
        (links as u64, (self.bytes - self.total.available_permits()) as u64)
    }
}

impl Budget<'_> {
    /// Waits for as long as the link's own calls are in the way, but only briefly for other links'.
    /// Callers are served in order, and each link has one place in the queue.
    pub async fn reserve(&self, bytes: u32) -> Room<'_> {
        let link = self.link.acquire_many(bytes).await.expect("budgets are never closed");
        let shared = async {
            let credential = self.credential.acquire_many(bytes).await.ok()?;
            Some([credential, self.total.acquire_many(bytes).await.ok()?])
        };
        Room { _link: link, shared: timeout(PATIENCE, shared).await.ok().flatten() }
    }
}

impl Room<'_> {
    /// If not, there is room only to turn the call away.
    pub fn is_granted(&self) -> bool {
        self.shared.is_some()
    }
}
