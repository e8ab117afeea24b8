//! What the store alone tells of the logs that are on keepers.

use baton_keeper::Index;
use baton_protocol::ShardId;
use baton_shard::{Claim, log_end_copy_key};
use baton_store::{Store, StoreOp, StoreReply};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::stored;

const AT_ONCE: usize = 32;

/// A log whose index names members. Those may have answered records that the store lacks.
/// A shard that resigns leaves none.
pub struct OpenLog {
    pub shard: ShardId,
    /// The server that has last claimed it.
    pub host: String,
}

/// The indexes that these shards have, in their order.
pub async fn indexes(
    store: &dyn Store,
    shards: impl IntoIterator<Item = ShardId>,
) -> anyhow::Result<Vec<(ShardId, Index)>> {
    let read = async |shard| {
        anyhow::Ok(match stored::execute(store, StoreOp::Get { key: Index::key(shard) }).await? {
            StoreReply::Found { body, .. } => Some((shard, Index::open(shard, &body)?)),
            _ => None,
        })
    };
    let found = stream::iter(shards).map(read).buffered(AT_ONCE);
    Ok(found.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}

/// The note of how far the log has come, as it is stored. A shard that has never run has none.
pub async fn end_copy(store: &dyn Store, shard: ShardId) -> anyhow::Result<Option<Bytes>> {
    Ok(match stored::execute(store, StoreOp::Get { key: log_end_copy_key(shard) }).await? {
        StoreReply::Found { body, .. } => Some(body),
        _ => None,
    })
}

/// A claim is read after its index, so a segment that a successor has opened is never taken for its predecessor's.
pub async fn open_logs(
    store: &dyn Store,
    shards: impl IntoIterator<Item = ShardId>,
) -> anyhow::Result<Vec<OpenLog>> {
    let mut open = Vec::new();
    for (shard, index) in indexes(store, shards).await? {
        if index.members.is_some() {
            let claim = stored::get::<Claim>(store, &Claim::key(shard)).await?;
            open.push(OpenLog { shard, host: claim.map(|(it, _)| it.host).unwrap_or_default() });
        }
    }
    Ok(open)
}

/// Such as "shard 0" or "shards 0, 2".
pub fn name_shards(shards: &[ShardId]) -> String {
    let numbers = Vec::from_iter(shards.iter().map(ShardId::to_string)).join(", ");
    format!("{} {numbers}", if shards.len() == 1 { "shard" } else { "shards" })
}
