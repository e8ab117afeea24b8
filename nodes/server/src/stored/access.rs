//! How long the store may take, and what a process does about an object of a later level.

use std::time::Duration;

use baton_net::LARGE;
use baton_protocol::Level;
use baton_protocol::codec::Newer;
use baton_store::{OpenError, Store, StoreError, StoreOp, StoreReply, StoreResult};

const RETRY: Duration = Duration::from_secs(1);
/// Longer than a store takes to route round a frozen daemon of its own. Giving up sooner would
/// only queue a second attempt behind the first.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// Fails on an object of a later level, so that no caller takes it for damaged or absent.
pub async fn execute(store: &dyn Store, op: StoreOp) -> StoreResult {
    let key = op.key().to_owned();
    unless_newer(&key, in_time(store, op).await?)
}

pub async fn in_time(store: &dyn Store, op: StoreOp) -> StoreResult {
    let timed_out = |_| Err(StoreError::Unavailable(format!("nothing for {PATIENCE:?}")));
    tokio::time::timeout(PATIENCE, store.execute(op)).await.unwrap_or_else(timed_out)
}

pub fn unless_newer(key: &str, reply: StoreReply) -> StoreResult {
    match &reply {
        StoreReply::Found { body, .. }
            if let Some(level) = Level::ceiling().passed_by(key, body) =>
        {
            Err(newer(key, Newer::Level(level)))
        }
        _ => Ok(reply),
    }
}

pub fn newer(key: &str, why: Newer) -> StoreError {
    StoreError::Refused(format!("cannot read {key}: {why}"))
}

/// Whether the store says anything about this object, or its absence, to a read that costs it next to nothing.
/// The answer may need a large packet.
pub async fn is_within_reach(store: &dyn Store, key: &str) -> bool {
    let read =
        execute(store, StoreOp::GetRange { key: key.into(), offset: 0, len: LARGE as _ }).await;
    !matches!(read, Err(StoreError::Unavailable(_)))
}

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
