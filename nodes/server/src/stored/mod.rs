//! The few objects that a file system has beside its shards and blocks, and how they are read and replaced.

mod access;
pub mod credentials;
pub mod logs;
pub mod need_of_keepers;
pub mod quarantine;
pub mod roster;
pub mod superblock;

use anyhow::anyhow;
use baton_protocol::codec::{self, Damaged};
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply, Version};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::access::{
    PATIENCE, execute, in_time, is_within_reach, newer, unless_newer, wait_for_store,
};
pub use self::roster::Roster;
pub use self::superblock::Superblock;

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
