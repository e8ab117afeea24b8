//! Messages between shards. The cores resend what matters, so these may drop what does not fit.

use std::sync::Arc;
use std::time::Duration;

use baton_net::greeting::Purpose;
use baton_net::{Connection, Error};
use baton_protocol::ShardId;
use baton_shard::{Input, PeerMessage};
use tokio::sync::mpsc;

use super::Command;
use crate::Node;

const QUEUED_MAX: usize = 4096;
/// A bundle, and room to spare.
const MESSAGE_MAX: usize = 256 << 20;
const BATCH_BYTES: usize = 256 << 10;
const REDIAL: Duration = Duration::from_millis(20);

/// Follows the shard `to` from host to host, through a relay if need be.
pub fn speak_to(node: Arc<Node>, from: ShardId, to: ShardId) -> mpsc::Sender<PeerMessage> {
    let (sender, mut queue) = mpsc::channel(QUEUED_MAX);
    tokio::spawn(async move {
        while let Some(first) = queue.recv().await {
            if let Err(Error::Silent) = converse(&node, (from, to), first, &mut queue).await {
                while queue.try_recv().is_ok() {}
            }
            tokio::time::sleep(REDIAL).await;
        }
    });
    sender
}

async fn converse(
    node: &Node,
    (from, to): (ShardId, ShardId),
    mut next: PeerMessage,
    queue: &mut mpsc::Receiver<PeerMessage>,
) -> Result<(), Error> {
    let (sender, mut receiver) = node.dialer.dial_for(to, Purpose::Peer { from, to }).await?;
    loop {
        sender.queue(&next);
        if queue.is_empty() || sender.backlog() > BATCH_BYTES {
            receiver.drained().await?;
        }
        next = tokio::select! {
            biased;
            Some(message) = queue.recv() => message,
            ended = receiver.recv() => return ended,
        };
    }
}

pub async fn listen(
    connection: Connection,
    from: ShardId,
    shard: mpsc::Sender<Command>,
) -> Result<(), Error> {
    let mut connection = connection.limit(MESSAGE_MAX);
    connection.adopt()?;
    loop {
        let input = Input::Peer { from, message: connection.recv().await? };
        shard.send(Command::Input(input)).await.map_err(|_| Error::Closed)?;
    }
}
