//! Which metadata the blocks in a data store belong to.
//!
//! Any other metadata would take those blocks for garbage, and delete them. That includes a copy of
//! the right metadata, which has the same identity but lacks whatever was written since. So
//! `data/owner` names the place of the metadata as well. A copy that is put back in that very place
//! is caught by the shards' anchors instead.

use std::time::Duration;

use anyhow::{Context, ensure};
use baton_protocol::ShardId;
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::{Superblock, objects};

pub const KEY: &str = "data/owner";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// As in the superblock.
    id: u64,
    /// `None` if the metadata is in the same store as the blocks, and goes wherever they go.
    metadata: Option<String>,
}

impl Owner {
    fn at(id: u64, url: &str) -> anyhow::Result<Owner> {
        Ok(Owner { id, metadata: baton_store::separate_metadata(url)? })
    }

    async fn find(store: &dyn Store) -> anyhow::Result<Option<Owner>> {
        Ok(objects::get(store, KEY).await?.map(|(owner, _)| owner))
    }
}

/// Makes a new file system the owner, unless the data store has one.
pub async fn found(store: &dyn Store, id: u64, url: &str) -> anyhow::Result<()> {
    let owner = Owner::at(id, url)?;
    match objects::put(store, KEY, &owner, Condition::Absent).await {
        Ok(()) | Err(StoreError::Lost) => {}
        Err(error) => return Err(error.into()),
    }
    ensure!(
        Owner::find(store).await? == Some(owner),
        "another file system keeps its data in that store; give each a store of its own"
    );
    Ok(())
}

/// `Ok` if the metadata at `url` is what the data store at `url` belongs to.
pub async fn check(store: &dyn Store, id: u64, url: &str) -> anyhow::Result<()> {
    let owner = Owner::find(store).await?.filter(|owner| owner.id == id).with_context(|| {
        format!(
            "the data store in {url} is not this file system's: give the URL that was formatted \
             or, if only its {KEY} is lost, run `baton adopt`"
        )
    })?;
    ensure!(
        owner == Owner::at(id, url)?,
        "the metadata in {url} is a copy: its blocks belong to the metadata in {}, and serving the \
         copy would delete them. For a drill, copy the data store too. To make the copy the \
         original for good, run `baton adopt`",
        owner.metadata.as_deref().unwrap_or("the data store itself")
    );
    Ok(())
}

/// Makes the metadata at `url` the owner of the data store at `url`, however old the metadata is.
/// Its servers will delete every block that it does not know of.
pub async fn adopt(url: &str) -> anyhow::Result<()> {
    let store = &*baton_store::open(url).await?;
    let superblock = Superblock::find(store).await?;
    let Superblock { id, leases, .. } =
        superblock.with_context(|| format!("{url} has no superblock"))?;
    let owner = match Owner::find(store).await {
        Err(error) if error.is::<StoreError>() => return Err(error),
        found => found.ok().flatten(),
    };
    ensure!(
        owner.is_none_or(|owner| owner.id == id),
        "the data store in {url} is another file system's: check the URL"
    );

    // A running shard rewrites its anchor at least twice in a read lease.
    let before = anchors(store).await?;
    tokio::time::sleep(leases.read + Duration::from_secs(1)).await;
    ensure!(
        anchors(store).await? == before,
        "servers are using the data store in {url}; stop them all first, or copy the data store too"
    );
    objects::put(store, KEY, &Owner::at(id, url)?, Condition::Always).await?;
    for (key, _) in before {
        objects::execute(store, StoreOp::Delete { key }).await?;
    }
    Ok(())
}

/// Every shard's anchor. Listing them would mean listing every block, on some stores.
async fn anchors(store: &dyn Store) -> anyhow::Result<Vec<(String, StoreReply)>> {
    let read = async |shard| {
        let key = baton_shard::anchor_key(ShardId(shard));
        objects::execute(store, StoreOp::Get { key: key.clone() }).await.map(|reply| (key, reply))
    };
    let replies = futures::stream::iter(0..ShardId::LIMIT).map(read).buffered(32);
    let mut anchors: Vec<_> = replies.try_collect().await?;
    anchors.retain(|(_, reply)| *reply != StoreReply::Missing);
    Ok(anchors)
}
