//! Tells a gateway which of the blocks that it has created are committed or gone, and deletes those
//! that never will be committed. Gateways themselves delete nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_net::admin::{SETTLE_MAX, SETTLE_PATIENCE, Unsettled};
use baton_net::{AdminClient, Dialer};
use baton_protocol::{BlockId, Id, Op, Outcome};
use baton_store::{Store, StoreOp, StoreReply};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::judge::{Holds, find_garbage};
use crate::stored;

/// For each answer of a shard, so that one that is away does not use up the time of the others' files.
const SHARD_PATIENCE: Duration = Duration::from_secs(1);
const STORE_OPS_AT_ONCE: usize = 32;
const ADMIN_CLIENTS_MAX: usize = 8;
/// Each admin client dials shards for itself, which is not worth while for fewer files than this.
const FILES_PER_CLIENT_MIN: usize = 64;
const IDLE_MAX: Duration = Duration::from_secs(8);

/// The admin clients that earlier questions have left. A new one shakes hands with every shard, and is
/// redirected once for each subtree, while the gateways of a farm ask dozens of times a second.
#[derive(Clone, Default)]
pub struct IdleClients(Arc<Mutex<Vec<(Instant, AdminClient)>>>);

impl IdleClients {
    fn take(&self, dialer: &Dialer) -> AdminClient {
        self.0.lock().pop().map_or_else(|| AdminClient::new(dialer), |(_, idle)| idle)
    }

    fn keep(&self, admin_client: AdminClient) {
        let (all, mut idle) = (self.0.clone(), self.0.lock());
        if idle.len() < ADMIN_CLIENTS_MAX {
            idle.push((Instant::now(), admin_client));
            tokio::spawn(async move {
                sleep(IDLE_MAX).await;
                all.lock().retain(|(since, _)| since.elapsed() < IDLE_MAX);
            });
        }
    }
}

pub async fn settle(
    dialer: &Dialer,
    idle: &IdleClients,
    store: &dyn Store,
    uploads: Vec<Unsettled>,
) -> Vec<(Id, BlockId)> {
    let mut files = BTreeMap::<Id, Vec<Unsettled>>::new();
    for upload in uploads.into_iter().take(SETTLE_MAX) {
        files.entry(upload.file).or_default().push(upload);
    }
    let (mut files, deadline) = (Vec::from_iter(files), Instant::now() + SETTLE_PATIENCE);
    let mut admin_client = idle.take(dialer);
    let committed = take_committed(&mut admin_client, &mut files).await;
    idle.keep(admin_client);
    // Otherwise the same slow files would always come first.
    fastrand::shuffle(&mut files);
    let shares = files.chunks(FILES_PER_CLIENT_MIN.max(files.len().div_ceil(ADMIN_CLIENTS_MAX)));
    let settle_share = |share| settle_files(dialer, idle, store, share, deadline);
    [committed, join_all(shares.map(settle_share).collect::<Vec<_>>()).await.concat()].concat()
}

/// Nearly every upload has been committed by now. Takes out the files of which one answer shows that.
async fn take_committed(
    admin_client: &mut AdminClient,
    files: &mut Vec<(Id, Vec<Unsettled>)>,
) -> Vec<(Id, BlockId)> {
    let mut questions = Vec::new();
    for (id, uploads) in files.iter() {
        let blocks = uploads.iter().map(|upload| upload.block).collect();
        questions.push(Op::FindGarbage { id: *id, blocks, offset: 0, ignore_holds: true });
    }
    let mut committed = Vec::new();
    for (place, outcome) in
        admin_client.try_all(questions, SHARD_PATIENCE / 2).await.into_iter().rev()
    {
        if matches!(outcome, Outcome::Garbage { blocks, resume_at: None } if blocks.is_empty()) {
            committed.extend(files.swap_remove(place).1.iter().map(|it| (it.file, it.block)));
        }
    }
    committed
}

async fn settle_files(
    dialer: &Dialer,
    idle: &IdleClients,
    store: &dyn Store,
    files: &[(Id, Vec<Unsettled>)],
    deadline: Instant,
) -> Vec<(Id, BlockId)> {
    let (mut admin_client, mut settled, mut is_well) = (idle.take(dialer), Vec::new(), true);
    for (file, uploads) in files {
        if Instant::now() >= deadline {
            break;
        }
        is_well &= settle_file(&mut admin_client, store, *file, uploads, deadline, &mut settled)
            .await
            .is_ok();
    }
    // Otherwise its hints may lead to a shard that is away, and so cannot redirect it.
    if is_well {
        idle.keep(admin_client);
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
    let reply = stored::execute(store, op).await;
    matches!(reply, Ok(StoreReply::Deleted | StoreReply::Missing)).then_some((file, block))
}
