//! The store as a server uses it: it is waited for at the start, and its refusals are reported.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use baton_net::problems::{Problems, Report};
use baton_store::{
    Listing, OpenError, Share, Store, StoreError, StoreOp, StoreResult, Tour, Usage,
};
use tokio::net::TcpListener;

const RETRY: Duration = Duration::from_secs(1);
const SLOW_TO_OPEN: Duration = Duration::from_millis(500);

/// Repeats a step of a process's start for as long as it fails because the store is silent or
/// full. After a power cut the store and its users start together, and the store takes longer.
pub async fn wait_for_store<T, F: Future<Output = anyhow::Result<T>>>(
    step: impl Fn() -> F,
    say: impl Fn(&str),
) -> anyhow::Result<T> {
    let may_pass = |cause: &(dyn std::error::Error + 'static)| {
        matches!(cause.downcast_ref(), Some(StoreError::Unavailable(_) | StoreError::Full))
            || cause.downcast_ref().is_some_and(OpenError::may_pass)
    };
    loop {
        match step().await {
            Err(error) if error.chain().any(may_pass) => {
                say(&format!("waiting for the store: {error:#}"));
            }
            result => return result,
        }
        tokio::time::sleep(RETRY).await;
    }
}

/// Listens early if the store is slow to open, so that mounts know to wait too.
pub async fn tell_of_the_wait(address: &str, listener: &mut Option<TcpListener>) -> Infallible {
    tokio::time::sleep(SLOW_TO_OPEN).await;
    match baton_net::listen(address).await {
        Ok(early) => baton_net::waiting::say_so(listener.insert(early)).await,
        // It is tried again, and reported, once the store has answered.
        Err(_) => std::future::pending().await,
    }
}

/// Raises a problem whenever the store says no, whichever part of the server asked.
pub struct Reporting {
    pub store: Arc<dyn Store>,
    pub problems: Arc<Problems>,
}

#[async_trait]
impl Store for Reporting {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        let key = op.key().to_owned();
        let result = self.store.execute(op).await;
        if let Err(error @ (StoreError::Full | StoreError::Refused(_))) = &result {
            self.problems.record(&Report::of_store(&key, error));
        }
        result
    }

    async fn duplicate(&self, block: baton_store::Duplicate) -> Result<bool, StoreError> {
        self.store.duplicate(block).await
    }

    fn list(&self, prefix: &str) -> Listing {
        self.store.list(prefix)
    }

    fn tour(&self, prefix: &str, from: &str, share: Share) -> Tour {
        self.store.tour(prefix, from, share)
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.store.usage().await
    }

    async fn metadata_usage(&self) -> Result<Usage, StoreError> {
        self.store.metadata_usage().await
    }

    async fn keep_reserve(&self) -> Result<(), StoreError> {
        self.store.keep_reserve().await
    }
}
