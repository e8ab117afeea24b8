//! What servers say to each other, and the connections that carry it. Any of it may be lost.

use std::sync::Arc;
use std::time::Duration;

use baton_balancer::{Move, Report};
use baton_failover::{Heartbeat, Input};
use baton_net::greeting::Purpose;
use baton_net::{Connection, Error};
use baton_protocol::ShardId;
use baton_protocol::message::MESSAGE_MAX;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::failover::News;
use crate::{Node, balance};

const QUEUED_MAX: usize = 256;
const REDIAL: Duration = Duration::from_millis(100);
const GREETING: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Gossip {
    /// `revision` is that of the sender's roster.
    Heartbeat { from: ShardId, revision: u64, heartbeat: Heartbeat },
    /// To the server that runs the balancer.
    Load(Report),
    /// From it, to the exporter's server.
    Move(Move),
}

impl Gossip {
    pub fn deliver(self, node: &Node) {
        match self {
            Gossip::Heartbeat { from, revision, heartbeat } => {
                drop(node.monitor.try_send(News::Heartbeat { from, revision, heartbeat }));
            }
            Gossip::Load(report) => drop(node.balancer.try_send(balance::News::Load(report))),
            Gossip::Move(wish) => drop(node.balancer.try_send(balance::News::Move(wish))),
        }
    }
}

/// Keeps a connection to one server for as long as the process lives.
pub fn speak_to(node: Arc<Node>, server: ShardId) -> mpsc::Sender<Gossip> {
    let (sender, mut queue) = mpsc::channel(QUEUED_MAX);
    tokio::spawn(async move {
        loop {
            let began = tokio::time::Instant::now();
            if let Err(Error::Io(error)) = converse(&node, server, &mut queue).await
                && error.kind() == std::io::ErrorKind::ConnectionRefused
            {
                let _ = node.monitor.send(News::Input(Input::Refused(server))).await;
            }
            // After a long conversation the next dial is at once: it tells whether the peer died.
            sleep(REDIAL.saturating_sub(began.elapsed())).await;
        }
    });
    sender
}

async fn converse(
    node: &Node,
    server: ShardId,
    queue: &mut mpsc::Receiver<Gossip>,
) -> Result<(), Error> {
    let server = node.dialer.cluster().server(server).cloned().ok_or(Error::Closed)?;
    let connection = timeout(GREETING, node.dialer.call(&server, Purpose::Heartbeats)).await??;
    let (sender, mut receiver) = connection.split::<Gossip, ()>();
    // What was said while nobody listened is out of date.
    while queue.try_recv().is_ok() {}
    loop {
        tokio::select! {
            Some(gossip) = queue.recv() => sender.send(&gossip),
            ended = receiver.recv() => return ended,
        }
        receiver.drained().await?;
    }
}

pub async fn listen(node: Arc<Node>, connection: Connection) -> Result<(), Error> {
    let mut connection = connection.limit(MESSAGE_MAX);
    connection.adopt()?;
    loop {
        connection.recv::<Gossip>().await?.deliver(&node);
    }
}
