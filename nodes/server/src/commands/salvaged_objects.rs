//! The objects that a repair's records rely on, and that may have gone with the store.

use anyhow::{Context, ensure};
use baton_protocol::{Level, ShardId};
use baton_shard::salvage::{Needs, Replay};
use baton_shard::{Claim, record_key};
use baton_store::{Store, StoreOp, StoreReply};
use bytes::Bytes;

use crate::identity::ownership;
use crate::stored::{self, logs};

/// Returns the objects that must be written before these records. It fails if the records would destroy something
/// that the store or the keepers still have.
pub async fn objects_for(
    store: &dyn Store,
    shard: ShardId,
    records: &[(u64, Bytes)],
    level: Level,
) -> anyhow::Result<Vec<(String, Bytes)>> {
    let needs = Needs::of(shard, records)?;
    ensure!(
        !needs.later_pages,
        "a directory has moved or a snapshot has changed since the store's time"
    );
    for key in &needs.compacted_blocks {
        ensure!(
            ownership::has(store, key).await?,
            "a file has been compacted into {key} since the store's time, and would lose its older bytes"
        );
    }
    if !needs.segments_of_events {
        return Ok(Vec::new());
    }
    let mut replay = replay_what_is_stored(store, shard).await?;
    records.iter().try_for_each(|(_, body)| replay.add(body, false))?;
    Ok(replay.segments(level))
}

async fn replay_what_is_stored(store: &dyn Store, shard: ShardId) -> anyhow::Result<Replay> {
    let claim = stored::get::<Claim>(store, &Claim::key(shard)).await?;
    let (claim, _) = claim.context("its claim is missing")?;
    let (_, index) = logs::indexes(store, [shard]).await?.pop().context("its index is missing")?;
    let mut checkpoint = Vec::new();
    for key in Replay::checkpoint_keys(shard, &claim) {
        checkpoint.push(read(store, key).await?);
    }
    let mut replay = Replay::begin(shard, &claim, &checkpoint)?;
    while replay.position < index.positions().start {
        replay.add(&read(store, record_key(shard, replay.position)).await?, true)?;
    }
    let from = replay.position;
    let mut add = |start: u64, bodies: &[Bytes]| {
        let mut wanted = (start..).zip(bodies).filter(|(position, _)| *position >= from);
        wanted.try_for_each(|(_, body)| replay.add(body, false))
    };
    for run in index.runs.iter().filter(|it| from < it.positions.end) {
        add(run.positions.start, &run.open(shard, &read(store, run.key(shard)).await?)?)?;
    }
    add(index.tail_start(), &index.tail)?;
    Ok(replay)
}

async fn read(store: &dyn Store, key: String) -> anyhow::Result<Bytes> {
    match stored::execute(store, StoreOp::Get { key: key.clone() }).await? {
        StoreReply::Found { body, .. } => Ok(body),
        _ => anyhow::bail!("{key} is missing"),
    }
}
