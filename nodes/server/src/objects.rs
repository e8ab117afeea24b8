//! The server's own few objects in the store, and a limit on how long the store may take.

use std::time::Duration;

use anyhow::anyhow;
use baton_net::LARGE;
use baton_protocol::codec;
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply, StoreResult, Version};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Longer than a store takes to route round a frozen daemon of its own. Giving up sooner would
/// only queue a second attempt behind the first.
pub const PATIENCE: Duration = Duration::from_secs(10);

pub async fn execute(store: &dyn Store, op: StoreOp) -> StoreResult {
    let timed_out = |_| Err(StoreError::Unavailable(format!("nothing for {PATIENCE:?}")));
    tokio::time::timeout(PATIENCE, store.execute(op)).await.unwrap_or_else(timed_out)
}

/// Whether the store says anything about this object, or its absence, to a read that costs it next to nothing.
/// The answer may need a large packet.
pub async fn is_within_reach(store: &dyn Store, key: &str) -> bool {
    let read =
        execute(store, StoreOp::GetRange { key: key.into(), offset: 0, len: LARGE as _ }).await;
    !matches!(read, Err(StoreError::Unavailable(_)))
}

pub async fn get<T: DeserializeOwned>(
    store: &dyn Store,
    key: &str,
) -> anyhow::Result<Option<(T, Version)>> {
    let StoreReply::Found { body, version } =
        execute(store, StoreOp::Get { key: key.into() }).await?
    else {
        return Ok(None);
    };
    match codec::unseal(key, &body) {
        Ok(value) => Ok(Some((value, version))),
        Err(why @ codec::Damaged::Version(_)) => {
            Err(anyhow!("cannot read the store's {key}: {why}; run the release that wrote it"))
        }
        Err(why) => Err(anyhow!("the store's {key} is damaged: {why}; restore it from a backup")),
    }
}

pub async fn put<T: Serialize>(
    store: &dyn Store,
    key: &str,
    value: &T,
    when: Condition,
) -> Result<(), StoreError> {
    let body = codec::seal(key, value);
    execute(store, StoreOp::Put { key: key.into(), body, when }).await.map(drop)
}
