//! The server's own few objects in the store, and a limit on how long the store may take.

use std::time::Duration;

use anyhow::anyhow;
use baton_net::LARGE;
use baton_protocol::Level;
use baton_protocol::codec::{self, Damaged, Newer};
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply, StoreResult, Version};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Longer than a store takes to route round a frozen daemon of its own. Giving up sooner would
/// only queue a second attempt behind the first.
pub const PATIENCE: Duration = Duration::from_secs(10);

/// An object that is not sealed alike at every level says how it is.
pub trait Object: Serialize + DeserializeOwned {
    fn seal(&self, key: &str) -> Bytes {
        codec::seal(key, self)
    }

    fn open(key: &str, object: &[u8]) -> Result<Self, Damaged> {
        codec::unseal(key, object)
    }
}

impl Object for () {}
impl Object for baton_store::Owner {}
impl Object for baton_shard::Claim {}
impl Object for (baton_failover::StoreHeartbeat, Vec<u8>) {}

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

pub async fn get<T: Object>(store: &dyn Store, key: &str) -> anyhow::Result<Option<(T, Version)>> {
    let StoreReply::Found { body, version } =
        execute(store, StoreOp::Get { key: key.into() }).await?
    else {
        return Ok(None);
    };
    match T::open(key, &body) {
        Ok(value) => Ok(Some((value, version))),
        Err(Damaged::Newer(why)) => Err(newer(key, why).into()),
        Err(why @ Damaged::Older(_)) => {
            Err(anyhow!("cannot read the store's {key}: {why}; run the release that wrote it"))
        }
        Err(why) => Err(anyhow!("the store's {key} is damaged: {why}; restore it from a backup")),
    }
}

/// Replaces whatever is there. Unlike a put without a condition, no late copy of it can undo a later change.
/// For that, the object must never have had this value.
pub async fn replace<T: Object>(store: &dyn Store, key: &str, value: &T) -> Result<(), StoreError> {
    loop {
        let when = match execute(store, StoreOp::Get { key: key.into() }).await? {
            StoreReply::Found { body, .. } if body == value.seal(key) => return Ok(()),
            StoreReply::Found { version, .. } => Condition::Matches(version),
            _ => Condition::Absent,
        };
        match put(store, key, value, when).await {
            Err(StoreError::Lost) => {}
            result => return result,
        }
    }
}

pub async fn put<T: Object>(
    store: &dyn Store,
    key: &str,
    value: &T,
    when: Condition,
) -> Result<(), StoreError> {
    let body = value.seal(key);
    execute(store, StoreOp::Put { key: key.into(), body, when }).await.map(drop)
}
