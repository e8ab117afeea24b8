//! When a block goes by way of a server.
//!
//! Other clients' reads wait for our flushes, so our being cut off from the store must not stop
//! those. But a store that is merely busy gains nothing from being asked twice. So an operation
//! goes by way of a server only if the store is silent, or has answered one that began much later.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_net::{Dialer, clock};
use baton_protocol::Tick;
use baton_protocol::store::{StoreError, StoreOp, StoreResult};
use baton_store::Store;
use futures::future::{Either, select};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

const FALLBACKS_MAX: usize = 8;
const LOOK: Duration = Duration::from_millis(50);
const WARNING: Duration = Duration::from_secs(60);

pub(crate) struct ProxyFallback {
    /// Since when the store has owed us an answer and given none, or zero.
    silent_since: AtomicU64,
    /// When the youngest operation that it has answered began.
    answered_up_to: AtomicU64,
    warn_at: AtomicU64,
    places: Semaphore,
}

impl ProxyFallback {
    pub fn new() -> ProxyFallback {
        let (silent_since, answered_up_to, warn_at) = Default::default();
        ProxyFallback {
            silent_since,
            answered_up_to,
            warn_at,
            places: Semaphore::new(FALLBACKS_MAX),
        }
    }

    /// Blocks are immutable, so it does no harm if both ways succeed.
    pub async fn execute(&self, store: &dyn Store, dialer: &Dialer, op: StoreOp) -> StoreResult {
        let began = clock::tick();
        let around = pin!(self.go_around(dialer, &op, began));
        match select(store.execute(op.clone()), around).await {
            Either::Left((
                Err(error @ (StoreError::Unavailable(_) | StoreError::Refused(_))),
                _,
            )) => self.try_a_server(dialer, &op).await.unwrap_or(Err(error)),
            Either::Left((answer, _)) => {
                self.silent_since.store(0, Relaxed);
                self.answered_up_to.fetch_max(began.0, Relaxed);
                answer
            }
            Either::Right((answer, _)) => answer,
        }
    }

    async fn go_around(&self, dialer: &Dialer, op: &StoreOp, began: Tick) -> StoreResult {
        let mut pause = LOOK;
        loop {
            sleep(pause).await;
            let (now, patience) = (clock::tick(), dialer.cluster().leases.read / 4);
            _ = self.silent_since.compare_exchange(0, now.0, Relaxed, Relaxed);
            let silent_since = self.silent_since.load(Relaxed);
            let is_silent = silent_since != 0 && now - Tick(silent_since) > patience;
            if is_silent || Tick(self.answered_up_to.load(Relaxed)) > began + patience {
                match self.try_a_server(dialer, op).await {
                    Some(answer) => return answer,
                    None => pause = patience.min(pause * 2),
                }
            }
        }
    }

    async fn try_a_server(&self, dialer: &Dialer, op: &StoreOp) -> Option<StoreResult> {
        let _place = self.places.acquire().await.ok()?;
        let cluster = dialer.cluster();
        // A server that runs no shard is probably away.
        let hosts = cluster.servers.iter().filter_map(|server| cluster.host_of(server.shard));
        let server = fastrand::choice(hosts.collect::<Vec<_>>())?;
        let answer = timeout(cluster.leases.read, dialer.carry(server, op)).await.ok()?.ok()?;
        let now = clock::tick();
        if Tick(self.warn_at.load(Relaxed)) <= now {
            self.warn_at.store((now + WARNING).0, Relaxed);
            tracing::warn!("the store answers servers and not this machine, so blocks go by them");
        }
        Some(answer)
    }
}
