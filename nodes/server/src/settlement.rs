//! Tells a gateway which of the blocks that it has created are committed or gone, and deletes those
//! that never will be committed. Gateways themselves delete nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_net::admin::{SETTLE_MAX, SETTLE_PATIENCE, Unsettled};
use baton_net::{AdminClient, Dialer};
use baton_protocol::{BlockId, Id};
use baton_store::{Store, StoreOp, StoreReply};
use futures::future::join_all;
use tokio::time::Instant;

use crate::objects;
use crate::sweep::{Holds, find_garbage};

/// For each answer of a shard, so that one that is away does not use up the time of the others' files.
const SHARD_PATIENCE: Duration = Duration::from_secs(1);
const STORE_OPS_AT_ONCE: usize = 32;
const ADMIN_CLIENTS_MAX: usize = 8;
/// Each admin client dials shards for itself, which is not worth while for fewer files than this.
const FILES_PER_CLIENT_MIN: usize = 64;

pub async fn settle(
    dialer: &Dialer,
    store: &dyn Store,
    uploads: Vec<Unsettled>,
) -> Vec<(Id, BlockId)> {
    let mut files = BTreeMap::<Id, Vec<Unsettled>>::new();
    for upload in uploads.into_iter().take(SETTLE_MAX) {
        files.entry(upload.file).or_default().push(upload);
    }
    let (mut files, deadline) = (Vec::from_iter(files), Instant::now() + SETTLE_PATIENCE);
    // Otherwise the same slow files would always come first.
    fastrand::shuffle(&mut files);
    let shares = files.chunks(FILES_PER_CLIENT_MIN.max(files.len().div_ceil(ADMIN_CLIENTS_MAX)));
    let settle_share = |share| settle_files(dialer, store, share, deadline);
    join_all(shares.map(settle_share).collect::<Vec<_>>()).await.concat()
}

async fn settle_files(
    dialer: &Dialer,
    store: &dyn Store,
    files: &[(Id, Vec<Unsettled>)],
    deadline: Instant,
) -> Vec<(Id, BlockId)> {
    let (mut admin_client, mut settled) = (AdminClient::new(dialer), Vec::new());
    for (file, uploads) in files {
        if Instant::now() >= deadline {
            break;
        }
        let _ = settle_file(&mut admin_client, store, *file, uploads, deadline, &mut settled).await;
    }
    settled
}

/// It does some of the work however late it is. Otherwise a large file, or a slow store, would have
/// every question run out of time before it had settled anything.
async fn settle_file(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    file: Id,
    uploads: &[Unsettled],
    deadline: Instant,
    settled: &mut Vec<(Id, BlockId)>,
) -> anyhow::Result<()> {
    let blocks: Vec<_> = uploads.iter().map(|upload| upload.block).collect();
    let unused =
        find_garbage(admin_client, file, blocks.clone(), Holds::Ignore, SHARD_PATIENCE).await?;
    settled.extend(blocks.into_iter().filter(|it| !unused.contains(it)).map(|it| (file, it)));
    let mut garbage = Vec::new();
    if !unused.is_empty() {
        garbage = find_garbage(admin_client, file, unused.clone(), Holds::Respect, SHARD_PATIENCE)
            .await?;
    }
    let mut unused =
        Vec::from_iter(uploads.iter().filter(|it| unused.contains(&it.block)).copied());
    fastrand::shuffle(&mut unused);
    for some in unused.chunks(STORE_OPS_AT_ONCE) {
        let mut looks = Vec::new();
        for upload in some {
            // A client that commits a block after discarding it spoils only what it has just written.
            let is_garbage = upload.is_discarded || garbage.contains(&upload.block);
            looks.push(settle_unused(store, file, upload.block, is_garbage));
        }
        settled.extend(join_all(looks).await.into_iter().flatten());
        if Instant::now() >= deadline {
            break;
        }
    }
    Ok(())
}

/// Returns the block if it is no longer in the store.
async fn settle_unused(
    store: &dyn Store,
    file: Id,
    block: BlockId,
    is_garbage: bool,
) -> Option<(Id, BlockId)> {
    let key = block.key(file);
    let op = match is_garbage {
        true => StoreOp::Delete { key },
        // It may have been committed, overwritten and collected since it was uploaded.
        false => StoreOp::GetRange { key, offset: 0, len: 1 },
    };
    let reply = objects::execute(store, op).await;
    matches!(reply, Ok(StoreReply::Deleted | StoreReply::Missing)).then_some((file, block))
}
