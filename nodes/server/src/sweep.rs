//! Deletes the blocks that nothing refers to: those that a client uploaded and did not live to
//! commit. Shards delete all others as they go.
//!
//! Age proves nothing. A block goes only when its file's owner says that no extent uses it, and
//! that the hold under which it could be committed is gone.
//!
//! Where the store holds the metadata too, the leaves and checkpoints that crashed servers left go
//! as well.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::codec::Damaged;
use baton_protocol::{BlockId, Error, Id, Op, Outcome};
use baton_shard::{Leftovers, Suspects};
use baton_store::{Listed, Store, StoreOp, StoreReply};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use serde::Serialize;

use crate::host::Hosting;
use crate::node::FIRST_SHARD;
use crate::{Superblock, objects};

/// A sweep lists the whole store and asks about every file, to win back what crashes have leaked.
const FIRST_SWEEP: Duration = Duration::from_secs(3600);
const SWEEP_GAP: Duration = Duration::from_secs(24 * 3600);
/// Sorted together, so that the files of one directory are asked about while its page is loaded.
const BATCH: usize = 100_000;
const BLOCKS_PER_QUESTION: usize = 1024;
const ADMIN_CLIENTS: usize = 8;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Swept {
    pub blocks_seen: u64,
    pub blocks_deleted: u64,
    pub bytes_freed: u64,
    /// Their files' metadata is damaged, so they were kept.
    pub blocks_in_doubt: u64,
    /// Leaves and checkpoints.
    pub leftovers_deleted: u64,
}

/// Safe at any time, and from several places at once.
pub async fn sweep(
    dialer: &Dialer,
    store: &dyn Store,
    mut progress: impl FnMut(Swept),
) -> anyhow::Result<Swept> {
    let mut admin_clients: Vec<_> = (0..ADMIN_CLIENTS).map(|_| AdminClient::new(dialer)).collect();
    let mut batches = store.list("data/").chunks(BATCH);
    let mut total = Swept::default();
    while let Some(batch) = batches.next().await {
        let mut files = BTreeMap::<Id, BTreeMap<BlockId, u64>>::new();
        for listed in batch {
            let Listed { key, size } = listed?;
            if let Some((file, block)) = BlockId::from_key(&key) {
                files.entry(file).or_default().insert(block, size);
            }
        }
        let files = Vec::from_iter(files);
        let shares = admin_clients.iter_mut().zip(files.chunks(files.len() / ADMIN_CLIENTS + 1));
        let shares: Vec<_> =
            shares.map(|(admin_client, files)| sweep_files(admin_client, store, files)).collect();
        for share in try_join_all(shares).await? {
            total.blocks_seen += share.blocks_seen;
            total.blocks_deleted += share.blocks_deleted;
            total.bytes_freed += share.bytes_freed;
            total.blocks_in_doubt += share.blocks_in_doubt;
        }
        progress(total);
    }
    let superblock = match Superblock::find(store).await {
        Err(error) if error.is::<baton_store::StoreError>() => return Err(error),
        found => found,
    };
    // A data store that once held the metadata too may still have pages, which are no longer ours.
    let is_whole = matches!(superblock, Ok(Some(it)) if it.id == dialer.cluster().identity.id);
    for prefix in Suspects::PREFIXES.into_iter().filter(|_| is_whole) {
        let mut batches = store.list(prefix).map_ok(|listed| listed.key).try_chunks(BATCH);
        while let Some(keys) = batches.try_next().await? {
            for suspects in Suspects::among(keys) {
                total.leftovers_deleted +=
                    sweep_leftovers(&mut admin_clients[0], store, suspects).await?;
            }
        }
    }
    Ok(total)
}

async fn sweep_leftovers(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    suspects: Suspects,
) -> anyhow::Result<u64> {
    let judged_by = suspects.judge();
    let judge = match objects::execute(store, StoreOp::Get { key: judged_by.clone() }).await? {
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
                Err(error) => bail!("cannot ask whether {id} has been removed: {error}"),
            }
        }
        Err(Damaged::Newer(why)) => return Err(objects::newer(&judged_by, why).into()),
        Err(_) => Vec::new(),
    };
    for key in &leftovers {
        objects::execute(store, StoreOp::Delete { key: key.clone() }).await?;
    }
    Ok(leftovers.len() as u64)
}

async fn sweep_files(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    files: &[(Id, BTreeMap<BlockId, u64>)],
) -> anyhow::Result<Swept> {
    let mut swept = Swept::default();
    for (id, sizes) in files {
        for blocks in Vec::from_iter(sizes.keys().copied()).chunks(BLOCKS_PER_QUESTION) {
            swept.blocks_seen += blocks.len() as u64;
            let garbage =
                match find_garbage(admin_client, *id, blocks.into(), Holds::Respect, Duration::MAX)
                    .await
                {
                    Ok(garbage) => garbage,
                    Err(AdminError::Refused(Error::Corrupt)) => {
                        swept.blocks_in_doubt += blocks.len() as u64;
                        continue;
                    }
                    Err(error) => bail!("cannot ask about the blocks of {id}: {error}"),
                };
            swept.blocks_deleted += garbage.len() as u64;
            swept.bytes_freed += garbage.iter().filter_map(|block| sizes.get(block)).sum::<u64>();
            let delete =
                |block: BlockId| objects::execute(store, StoreOp::Delete { key: block.key(*id) });
            let deletions = futures::stream::iter(garbage).map(delete).buffer_unordered(4);
            deletions.try_for_each(async |_| Ok(())).await?;
        }
    }
    Ok(swept)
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

/// Sweeps once a day, if shard 0 runs here.
pub async fn run(hosting: Arc<Hosting>) {
    let node = &hosting.node;
    let mut gap = FIRST_SWEEP;
    loop {
        tokio::time::sleep(std::mem::replace(&mut gap, FIRST_SWEEP)).await;
        if hosting.serves(FIRST_SHARD) {
            match sweep(&node.dialer, &*node.store, drop).await {
                Ok(swept) => {
                    tracing::info!(?swept, "swept the store");
                    gap = SWEEP_GAP;
                }
                Err(error) => tracing::warn!(%error, "the sweep failed, and will be tried again"),
            }
        }
    }
}
