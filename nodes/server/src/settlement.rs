//! Tells a gateway which of the blocks that it has created are committed or gone, and deletes those
//! that never will be committed. Gateways themselves delete nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_net::admin::{SETTLE_MAX, SETTLE_PATIENCE, Unsettled};
use baton_net::{AdminClient, Dialer};
use baton_protocol::{BlockId, Id};
use baton_store::{Store, StoreOp, StoreReply};
use futures::future::join_all;
use tokio::time::{Instant, timeout_at};

use crate::objects;
use crate::sweep::{Holds, find_garbage};

/// So that a shard that is away does not use up the time of the files on other shards.
const FILE_PATIENCE: Duration = Duration::from_secs(1);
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
        let work = settle_file(&mut admin_client, store, *file, uploads, &mut settled);
        let _ = timeout_at(deadline.min(Instant::now() + FILE_PATIENCE), work).await;
    }
    settled
}

async fn settle_file(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    file: Id,
    uploads: &[Unsettled],
    settled: &mut Vec<(Id, BlockId)>,
) -> anyhow::Result<()> {
    // Only a modified client uploads for a directory, and no extent can use such a block.
    let mut unused: Vec<_> = uploads.iter().map(|upload| upload.block).collect();
    let mut garbage = unused.clone();
    if !file.is_directory() {
        unused = find_garbage(admin_client, file, unused, Holds::Ignore).await?;
        settled.extend(garbage.drain(..).filter(|it| !unused.contains(it)).map(|it| (file, it)));
        if !unused.is_empty() {
            garbage = find_garbage(admin_client, file, unused.clone(), Holds::Respect).await?;
        }
    }
    for &Unsettled { block, is_discarded, .. } in uploads {
        let key = block.key(file);
        // A client that commits a block after discarding it spoils only what it has just written.
        let op = match unused.contains(&block) {
            false => continue,
            true if is_discarded || garbage.contains(&block) => StoreOp::Delete { key },
            // It may have been committed, overwritten and collected since it was uploaded.
            true => StoreOp::GetRange { key, offset: 0, len: 1 },
        };
        if let StoreReply::Deleted | StoreReply::Missing = objects::execute(store, op).await? {
            settled.push((file, block));
        }
    }
    Ok(())
}
