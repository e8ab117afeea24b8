//! Looks for the blocks that the writer of an expired hold may have uploaded, by their names.

use std::time::Duration;

use baton_net::AdminClient;
use baton_protocol::{BlockId, Id};
use baton_store::{Store, StoreOp, StoreReply};
use futures::future::try_join_all;

use super::judge::{Swept, sweep_file};
use crate::host::Hosting;
use crate::stored;

/// A client uploads a file's blocks in order, and several at once. None follows so many that are missing.
const GAP_MAX: u64 = 32;
/// A modified client could go on for ever.
const GAPS_MAX: u64 = 256;
const PAUSE_MAX: Duration = Duration::from_secs(60);

pub async fn run(hosting: &Hosting) {
    let (node, abandoned) = (&hosting.node, &hosting.history.abandoned);
    let (mut admin_client, mut pause) = (None, Duration::ZERO);
    loop {
        let Some((file, next)) = abandoned.pop() else {
            admin_client = None;
            abandoned.until_pushed().await;
            continue;
        };
        let admin_client = admin_client.get_or_insert_with(|| AdminClient::new(&node.dialer));
        match sweep_after(admin_client, &*node.store, file, next).await {
            Ok(Swept { blocks_deleted: blocks, bytes_freed: bytes, .. }) => {
                if blocks > 0 {
                    tracing::info!(%file, blocks, bytes, "deleted what a writer never committed");
                }
                pause = Duration::ZERO;
            }
            Err(error) => {
                tracing::debug!(%file, %error, "will look again for what a writer never committed");
                abandoned.push(file, next);
                pause = (2 * pause).clamp(Duration::from_secs(1), PAUSE_MAX);
                tokio::time::sleep(pause).await;
            }
        }
    }
}

async fn sweep_after(
    admin_client: &mut AdminClient,
    store: &dyn Store,
    file: Id,
    next: BlockId,
) -> anyhow::Result<Swept> {
    let stored = async |numbers: Vec<u64>| {
        let look = |number| async move {
            let block = BlockId { number, ..next };
            let read = StoreOp::GetRange { key: block.key(file), offset: 0, len: 1 };
            stored::execute(store, read)
                .await
                .map(|it| (it != StoreReply::Missing).then_some(block))
        };
        try_join_all(numbers.into_iter().map(look))
            .await
            .map(|it| Vec::from_iter(it.into_iter().flatten()))
    };
    let name = |block: u64, which: u64| block.wrapping_mul(BlockId::NAMES).wrapping_add(1 + which);
    let (first, mut swept) =
        (next.number.saturating_sub(1).div_ceil(BlockId::NAMES), Swept::default());
    for start in (0..GAPS_MAX).map(|it| first + it * GAP_MAX) {
        let mut blocks = stored((start..start + GAP_MAX).map(|it| name(it, 0)).collect()).await?;
        if blocks.is_empty() {
            break;
        }
        for block in blocks.clone() {
            let further = (1..BlockId::NAMES).map(|it| block.number.wrapping_add(it));
            blocks.extend(stored(further.collect()).await?);
        }
        swept += sweep_file(admin_client, store, file, &blocks).await?;
    }
    Ok(swept)
}
