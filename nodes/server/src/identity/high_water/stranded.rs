//! Records that lie beyond the end of their log, in a store that an old release has trimmed.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use baton_protocol::ShardId;
use baton_shard::{Claim, LOG_GAP_MAX, place_of_record, record_key};
use baton_store::{Store, StoreError};
use futures::TryStreamExt;

use crate::identity::ownership;
use crate::stored;

/// Finds a backup that was copied on top of a store whose logs have been trimmed since. A replay notices that
/// by the records which trimming spares, but the releases before level 14 did not all spare any.
pub async fn refuse_stranded_records(store: &dyn Store, url: &str) -> anyhow::Result<()> {
    let (mut logs, mut listing) = (BTreeMap::<_, BTreeSet<u64>>::new(), store.list("log/"));
    while let Some(listed) = listing.try_next().await? {
        if let Some((shard, position)) = place_of_record(&listed.key) {
            logs.entry(shard).or_default().insert(position);
        }
    }
    for (shard, records) in logs {
        let neighbours = records.iter().zip(records.iter().skip(1));
        for (_, &later) in neighbours.filter(|(earlier, later)| *later - *earlier > LOG_GAP_MAX + 1)
        {
            // Most such gaps are trimmed, and a listing may also miss what is being appended.
            let mut is_stranded = true;
            for position in later - LOG_GAP_MAX - 1..later {
                is_stranded = is_stranded && lacks(store, shard, position).await?;
            }
            ensure!(
                !is_stranded,
                "a log in {url} breaks off before {}, and later records are there. If a backup has \
                 been copied over this store, empty the store and put the backup in again",
                record_key(shard, later)
            );
        }
    }
    Ok(())
}

/// Whether the record is missing, and not because it has been trimmed. A log that is damaged, or that we may
/// not read, is left to its shard, which will not serve it.
pub(super) async fn lacks(
    store: &dyn Store,
    shard: ShardId,
    position: u64,
) -> anyhow::Result<bool> {
    let look = async {
        // In this order, since a claim tells of a checkpoint before the records behind that are deleted.
        let is_there = ownership::has(store, &record_key(shard, position)).await?;
        let claim = stored::get::<Claim>(store, &Claim::key(shard)).await?;
        anyhow::Ok(!is_there && claim.is_none_or(|(claim, _)| claim.replay_from() <= position))
    };
    match look.await {
        Err(why) if !matches!(why.downcast_ref(), Some(StoreError::Unavailable(_))) => Ok(false),
        outcome => outcome,
    }
}
