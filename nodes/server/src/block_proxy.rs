//! Reads and writes blocks for clients that cannot reach the store.

use std::time::Duration;

use baton_net::block_proxy::{BlockProxy, CARRIED_MAX, Proxied};
use baton_net::greeting::Welcome;
use baton_net::{Connection, Error};
use baton_store::{Condition, StoreOp};
use tokio::time::timeout;

use crate::{Node, objects};

/// When the store is slow for everybody, every client asks. This is all that they can add to it.
pub const PROXIED_MAX: usize = 16;
const TRANSFER: Duration = Duration::from_secs(10);

/// Hangs up unless it has room, and a store that answers. The client then tries another server.
pub async fn serve(
    node: &Node,
    connection: Connection,
    block_proxy: BlockProxy,
) -> Result<(), Error> {
    let _place = node.block_proxies.try_acquire().map_err(|_| Error::Closed)?;
    let stalled = node.dialer.cluster().leases.read / 8;
    if node.hosted().iter().any(|hosted| hosted.reading().status.stalled_for > stalled) {
        return Err(Error::Closed);
    }
    let mut connection = connection.limit(CARRIED_MAX);
    connection.send(&Welcome::Accepted { term: 0 }).await?;
    let key = block_proxy.block.key(block_proxy.file);
    let op = match block_proxy.read {
        Some((offset, len)) => StoreOp::GetRange { key, offset, len: len.min(CARRIED_MAX as u64) },
        None => {
            let body = timeout(TRANSFER, connection.recv()).await??;
            StoreOp::Put { key, body, when: Condition::Always }
        }
    };
    let carried = Proxied::from(objects::execute(&*node.store, op).await);
    timeout(TRANSFER, connection.send(&carried)).await?
}
