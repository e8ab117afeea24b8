//! Finding out whether a client could store a block promptly just now, by storing one as it would.

use std::sync::Arc;
use std::time::Duration;

use baton_net::admin;
use baton_net::blocks::{BlockLink, Reply, Request};
use baton_net::problems::DATA_STORE;
use baton_net::security::SessionSecret;
use baton_protocol::store::{Delayed, StoreError};
use baton_protocol::{BlockId, Id, NextBatch, Token, WINDOW};
use baton_shard::Canary;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::room::Gauge;
use crate::node::Node;

/// Canaries take a few seconds to be deleted, and must not take the room that a writer waits for.
const ROOM_MIN: u64 = 16 * WINDOW;

/// Takes half a read lease at least, so that one may follow another.
pub async fn send(node: Arc<Node>, gauge: Arc<Gauge>) -> Canary {
    let lease = node.dialer.cluster().leases.read;
    let ((carrier, delayed), ()) = tokio::join!(survey(&node, lease), sleep(lease / 2));
    if is_all_but_full(&gauge) {
        return Canary::Refused;
    }
    // No directory has blocks, so the gateway will have this one deleted within seconds. With an
    // overdraft, it gets in however small the allowances are.
    let secret = SessionSecret::random();
    let block = BlockId { session: secret.session(), token: Token(0), number: 0 };
    let batch = NextBatch { number: 0, is_buffered: true };
    let write = Request::Overdraw { file: Id::ROOT, block, secret, batch };
    let link = BlockLink::dial(node.dialer.clone(), carrier, drop);
    let sent = Instant::now();
    match timeout(lease, link.call(write, vec![0; WINDOW as usize].into())).await {
        Ok(Ok((Reply::Done, _))) => Canary::Prompt { took: sent.elapsed(), delayed },
        Ok(Ok((Reply::Failed(StoreError::Full | StoreError::Refused(_)), _))) => Canary::Refused,
        _ => Canary::Slow,
    }
}

fn is_all_but_full(gauge: &Gauge) -> bool {
    gauge.space.lock().get(DATA_STORE).is_some_and(|space| {
        space.capacity_bytes.is_some_and(|all| all - space.used_bytes.unwrap_or(0) < ROOM_MIN)
    })
}

/// Returns the address of any live gateway, or else of this server, and the sessions that any gateway
/// or server has kept waiting. The canary has a credential of its own, so it would not meet that wait.
async fn survey(node: &Node, patience: Duration) -> (String, Delayed) {
    let ask = async |address: &String| match timeout(
        patience,
        node.dialer.ask_at(address, &admin::Request::Delayed),
    )
    .await
    {
        Ok(Ok(admin::Reply::Delayed(delayed))) => Some((address.clone(), delayed)),
        _ => None,
    };
    let cluster = node.dialer.cluster();
    let (gateways, servers) = tokio::join!(
        join_all(cluster.gateways.iter().map(|it| ask(&it.address))),
        join_all(cluster.servers.iter().map(|it| ask(&it.address))),
    );
    let (live, answers): (Vec<_>, Vec<_>) = gateways.into_iter().flatten().unzip();
    let mut delayed = Delayed::default();
    let of_servers = servers.into_iter().flatten().map(|(_, it)| it);
    answers.into_iter().chain(of_servers).for_each(|it| delayed.merge(it));
    (fastrand::choice(live).unwrap_or_else(|| node.me.address.clone()), delayed)
}
