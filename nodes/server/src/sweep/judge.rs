//! Decides whether objects that have been seen in the store are garbage, and deletes those that are.
//!
//! Age proves nothing. A block goes only when its file's owner says that no extent uses it, and
//! that the hold under which it could be committed is gone.
//!
//! Where the store holds the metadata too, the leaves and checkpoints that crashed servers left go
//! as well.

use std::time::Duration;

use anyhow::Context;
use baton_net::{AdminClient, AdminError};
use baton_protocol::codec::Damaged;
use baton_protocol::events::{Question, SegmentId};
use baton_protocol::{BlockId, Error, Id, Op, Outcome};
use baton_shard::{Leftovers, Suspects};
use baton_store::{Store, StoreOp, StoreReply};
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;

use crate::stored;

const BLOCKS_PER_QUESTION: usize = 1024;
const DELETIONS_AT_ONCE: usize = 4;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Swept {
    pub blocks_seen: u64,
    pub blocks_deleted: u64,
    pub bytes_freed: u64,
    /// Their files' metadata is damaged, so they were kept.
    pub blocks_in_doubt: u64,
    /// Leaves, checkpoints and segments of events.
    pub leftovers_deleted: u64,
}

impl std::ops::AddAssign for Swept {
    fn add_assign(&mut self, more: Swept) {
        self.blocks_seen += more.blocks_seen;
        self.blocks_deleted += more.blocks_deleted;
        self.bytes_freed += more.bytes_freed;
        self.blocks_in_doubt += more.blocks_in_doubt;
        self.leftovers_deleted += more.leftovers_deleted;
    }
}

pub async fn sweep_leftovers(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    suspects: Suspects,
) -> anyhow::Result<u64> {
    let judged_by = suspects.judge();
    let judge = match stored::execute(store, StoreOp::Get { key: judged_by.clone() }).await? {
        StoreReply::Found { body, .. } => Some(body),
        _ => None,
    };
    // A damaged head condemns nothing. Its shard reports it, and so does fsck.
    let leftovers = match suspects.leftovers(judge.as_deref()) {
        Ok(Leftovers::Certain(keys)) => keys,
        Ok(Leftovers::IfDead(id, keys)) => {
            match admin_client
                .ask(Op::FindGarbage { id, blocks: Vec::new(), offset: 0, ignore_holds: false })
                .await
            {
                Ok(_) => keys,
                Err(AdminError::Refused(_)) => Vec::new(),
                Err(error) => {
                    Err(error).context(format!("cannot ask whether {id} has been removed"))?
                }
            }
        }
        Err(Damaged::Newer(why)) => return Err(stored::newer(&judged_by, why).into()),
        Err(_) => Vec::new(),
    };
    for key in &leftovers {
        stored::execute(store, StoreOp::Delete { key: key.clone() }).await?;
    }
    Ok(leftovers.len() as u64)
}

/// They are all of one shard and one volume.
pub async fn sweep_events(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    segments: &[SegmentId],
) -> anyhow::Result<u64> {
    let SegmentId { shard, volume, .. } = segments[0];
    let summary = admin_client.event_summary(shard, volume, Question::StoredSummary).await;
    let summary = summary.with_context(|| format!("cannot ask shard {shard} about its events"))?;
    let mut deleted = 0;
    for segment in segments.iter().filter(|it| it.is_spent(&summary)) {
        stored::execute(store, StoreOp::Delete { key: segment.key() }).await?;
        deleted += 1;
    }
    Ok(deleted)
}

pub async fn sweep_file(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    file: Id,
    blocks: &[BlockId],
) -> anyhow::Result<Swept> {
    let mut swept = Swept { blocks_seen: blocks.len() as u64, ..Swept::default() };
    for blocks in blocks.chunks(BLOCKS_PER_QUESTION) {
        let answer = find_garbage(admin_client, file, blocks.into(), Holds::Respect, Duration::MAX);
        let garbage = match answer.await {
            Err(AdminError::Refused(Error::Corrupt | Error::Quarantined)) => {
                swept.blocks_in_doubt += blocks.len() as u64;
                continue;
            }
            answer => answer.with_context(|| format!("cannot ask about the blocks of {file}"))?,
        };
        swept.blocks_deleted += garbage.len() as u64;
        let deletions = futures::stream::iter(garbage).map(|it| delete(store, it.key(file)));
        let sizes: Vec<u64> = deletions.buffer_unordered(DELETIONS_AT_ONCE).try_collect().await?;
        swept.bytes_freed += sizes.iter().sum::<u64>();
    }
    Ok(swept)
}

/// Returns its size. Garbage is rare, so reading it costs far less than listing every object's size.
async fn delete(store: &dyn Store, key: String) -> anyhow::Result<u64> {
    let size = match stored::execute(store, StoreOp::Get { key: key.clone() }).await {
        Ok(StoreReply::Found { body, .. }) => body.len() as u64,
        _ => 0,
    };
    stored::execute(store, StoreOp::Delete { key }).await?;
    Ok(size)
}

/// Whether a block that a flush could still commit is left out of the garbage.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Holds {
    Respect,
    Ignore,
}

/// A shard searches a large file a part at a time. The patience is for each part.
pub(crate) async fn find_garbage(
    admin_client: &mut AdminClient,
    id: Id,
    mut blocks: Vec<BlockId>,
    holds: Holds,
    patience: Duration,
) -> Result<Vec<BlockId>, AdminError> {
    // No extent can use a block of a directory. It is a canary, or comes from a modified client.
    if id.is_directory() {
        return Ok(blocks);
    }
    let (mut offset, ignore_holds) = (0, holds == Holds::Ignore);
    loop {
        let part = admin_client.ask(Op::FindGarbage { id, blocks, offset, ignore_holds });
        match tokio::time::timeout(patience, part).await.map_err(baton_net::Error::from)??.0 {
            Outcome::Garbage { blocks, resume_at: None } => return Ok(blocks),
            Outcome::Garbage { blocks: left, resume_at: Some(at) } => (blocks, offset) = (left, at),
            _ => return Err(baton_net::Error::Junk.into()),
        }
    }
}
