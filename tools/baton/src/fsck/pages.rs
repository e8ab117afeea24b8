//! Reads the metadata as it is stored, which shows what no server will: a damaged object that
//! nobody has needed yet, and an inode that no name leads to.

use anyhow::Result;
use baton_net::{Dialer, Errand, ErrandError};
use baton_protocol::store::{StoreOp, StoreReply};
use baton_store::Store;
use futures::{StreamExt, TryStreamExt};

use super::tree::Found;
use super::{Fault, Problem};
use crate::output;
use crate::walk::ERRANDS;

pub async fn check(dialer: &Dialer, store: &dyn Store, found: &mut Found) -> Result<()> {
    let progress = output::counter("stored objects checked");
    let mut errand = Errand::new(dialer);
    let listed = futures::stream::iter(baton_shard::PREFIXES).flat_map(|prefix| store.list(prefix));
    let fetch = async |listed: baton_store::Listed| {
        Ok((store.execute(StoreOp::Get { key: listed.key.clone() }).await?, listed.key))
    };
    let mut objects = std::pin::pin!(listed.map_ok(fetch).try_buffer_unordered(ERRANDS));
    while let Some((reply, key)) = objects.try_next().await? {
        let StoreReply::Found { body, .. } = reply else { continue };
        progress.inc(1);
        found.counts.objects += 1;
        let inodes = match baton_shard::inodes_in(&key, &body) {
            Ok(inodes) => inodes,
            Err(why) => {
                found.problems.push(Problem::about(Fault::DamagedObject, key, why.to_string()));
                continue;
            }
        };
        for (id, _) in inodes.into_iter().filter(|(_, ino)| !found.links.contains_key(ino)) {
            // Pages lag behind the log, so only its server knows whether it is still there.
            match errand.inode(id).await {
                Ok(inode) if inode.nlink > 0 => {
                    let (kind, size) = (inode.kind, inode.size);
                    let detail = format!("no name leads to this {kind:?} of {size} bytes");
                    let problem = Problem::about(Fault::Nameless, id, detail);
                    found.problems.push(Problem { changed: inode.ctime, ..problem });
                }
                Ok(_) | Err(ErrandError::Refused(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    progress.finish_and_clear();
    Ok(())
}
