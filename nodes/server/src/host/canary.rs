//! Finding out whether a client could store a block promptly just now, by storing one as it would.

use std::sync::Arc;

use baton_net::blocks::{BlockLink, Reply, Request};
use baton_net::problems::DATA_STORE;
use baton_net::security::SessionSecret;
use baton_protocol::store::StoreError;
use baton_protocol::{BlockId, Id, Token, WINDOW};
use baton_shard::Canary;
use tokio::time::{sleep, timeout};

use crate::Node;

/// Canaries take a few seconds to be deleted, and must not take the room that a writer waits for.
const ROOM_MIN: u64 = 16 * WINDOW;

/// Takes half a read lease at least, so that one may follow another.
///
/// A gateway that turns uploads away makes honest writers wait however fast the store is. The canary
/// would not meet that, since it has a credential of its own, so it asks.
pub async fn send(node: Arc<Node>) -> Canary {
    let lease = node.dialer.cluster().leases.read;
    let (_, throttled_before) = survey(&node).await;
    sleep(lease / 2).await;
    let (carrier, throttled) = survey(&node).await;
    if is_all_but_full(&node) {
        return Canary::Refused;
    } else if throttled != throttled_before {
        return Canary::Slow;
    }
    // No directory has blocks, so the gateway will have this one deleted within seconds.
    let secret = SessionSecret::random();
    let block = BlockId { session: secret.session(), token: Token(0), number: 0 };
    let write = Request::Write { file: Id::ROOT, block, secret };
    let link = BlockLink::dial(node.dialer.clone(), carrier, || ());
    match timeout(lease, link.call(write, vec![0; WINDOW as usize].into())).await {
        Ok(Ok((Reply::Done, _))) => Canary::Prompt,
        Ok(Ok((Reply::Failed(StoreError::Full | StoreError::Refused(_)), _))) => Canary::Refused,
        _ => Canary::Slow,
    }
}

fn is_all_but_full(node: &Node) -> bool {
    node.space.lock().get(DATA_STORE).is_some_and(|space| {
        space.capacity_bytes.is_some_and(|all| all - space.used_bytes.unwrap_or(0) < ROOM_MIN)
    })
}

/// Returns the address of any live gateway, or else of this server, and how many calls all of them
/// have turned away.
async fn survey(node: &Node) -> (String, u64) {
    let mut gateways = node.dialer.gateways().await;
    gateways.retain(|gateway| gateway.up);
    let throttled = gateways.iter().map(|gateway| gateway.blocks.throttled).sum::<u64>();
    let carrier = fastrand::choice(gateways).map_or(node.me.address.clone(), |it| it.address);
    (carrier, throttled + node.gateway.traffic().throttled)
}
