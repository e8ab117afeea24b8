//! What servers say to each other, and the connections that carry it. Any of it may be lost.

use std::pin::pin;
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

use crate::clocks::Clock;
use crate::failover::News;
use crate::{Node, balance, reach};

const QUEUED_MAX: usize = 256;
const REDIAL: Duration = Duration::from_millis(100);
const GREETING: Duration = Duration::from_secs(2);
/// How often a server checks that another takes new connections. Among many servers it does so less
/// often, so that it makes one check in each [`REDIAL`] at most.
const CHECK: Duration = Duration::from_secs(1);
/// After so many checks on end have failed, it says no more to that server.
const FAILED_CHECKS: u32 = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Gossip {
    /// `revision` is that of the sender's roster.
    Heartbeat { from: ShardId, revision: u64, clock: Clock, heartbeat: Heartbeat },
    /// To the server that runs the balancer.
    Load(Report),
    /// From it, to the exporter's server.
    Move(Move),
    /// The store leaves the sender's reads of this object unanswered.
    OutOfReach { from: ShardId, key: String },
    /// It has just answered the sender's.
    WithinReach { key: String },
}

impl Gossip {
    pub fn deliver(self, node: &Arc<Node>) {
        match self {
            Gossip::Heartbeat { from, revision, clock, heartbeat } => {
                drop(node.monitor.try_send(News::Heartbeat { from, revision, clock, heartbeat }));
            }
            Gossip::Load(report) => drop(node.balancer.try_send(balance::News::Load(report))),
            Gossip::Move(wish) => drop(node.balancer.try_send(balance::News::Move(wish))),
            Gossip::OutOfReach { from, key } => reach::try_for(node, from, key),
            Gossip::WithinReach { key } => node.reach.vouch_for(&key),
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
    node: &Arc<Node>,
    server: ShardId,
    queue: &mut mpsc::Receiver<Gossip>,
) -> Result<(), Error> {
    let (connection, incarnation) = greet(node.clone(), server).await?;
    let mut checks = pin!(check_new_connections(node, server, incarnation));
    let (sender, mut receiver) = connection.split::<Gossip, ()>();
    // What was said while nobody listened is out of date.
    while queue.try_recv().is_ok() {}
    loop {
        tokio::select! {
            Some(gossip) = queue.recv() => sender.send(&gossip),
            ended = receiver.recv() => return ended,
            () = &mut checks => return Err(Error::Closed),
        }
        receiver.drained().await?;
    }
}

/// Connects to the server where the roster has it now, and learns which process answers there.
///
/// Heartbeats are small, and would keep a shard on a server that loses all that is large. No relay
/// helps with that. So such a server counts as out of reach, unless that is true of half of them.
async fn greet(node: Arc<Node>, to: ShardId) -> Result<(Connection, u64), Error> {
    let cluster = node.dialer.cluster();
    let server = cluster.server(to).ok_or(Error::Closed)?;
    let greet = async {
        let mut connection = node.dialer.call(server, Purpose::Heartbeats { to }).await?;
        let incarnation = connection.recv().await?;
        Ok((connection, incarnation))
    };
    let began = tokio::time::Instant::now();
    let greeted = timeout(GREETING, greet).await.unwrap_or(Err(Error::Silent));
    // A server that is merely busy is as slow to greet.
    let is_lossy = greeted.is_ok()
        && cluster.servers.len() > 2
        && timeout(CHECK.max(4 * began.elapsed()), node.dialer.echo_large_packets(server))
            .await
            .is_err();
    let mut unlinkable = node.unlinkable.lock();
    match greeted {
        Ok(_) if !is_lossy => unlinkable.remove(&to),
        _ => unlinkable.insert(to),
    };
    match is_lossy && 2 * unlinkable.len() < cluster.servers.len() {
        true => Err(Error::Silent),
        false => greeted,
    }
}

/// An old connection shows neither that the server can still be dialled, as its clients must, nor that
/// it has not been replaced. This returns when the conversation should end.
///
/// A server that no longer hears most others loses its shards, as if it were cut off. So that is never
/// done to half of the cluster: the fault would then be ours, or there would be nobody to take them.
async fn check_new_connections(node: &Arc<Node>, server: ShardId, incarnation: u64) {
    let mut failures = 0;
    loop {
        let servers = node.dialer.cluster().servers.len();
        let pause = CHECK.max(REDIAL * servers as u32);
        sleep(if (1..FAILED_CHECKS).contains(&failures) { REDIAL } else { pause }).await;
        // A handshake would take long on this thread, which naps.
        match node.main.spawn(greet(node.clone(), server)).await {
            Ok(Ok((_, answered))) if answered != incarnation => return,
            Ok(Ok(_)) => failures = 0,
            _ => failures += 1,
        }
        if failures >= FAILED_CHECKS && 2 * node.unlinkable.lock().len() < servers {
            let name = node.dialer.cluster().server(server).map(|it| it.name.clone());
            return tracing::warn!(server = name, "cannot make a new connection");
        }
    }
}

pub async fn listen(node: Arc<Node>, connection: Connection) -> Result<(), Error> {
    let mut connection = connection.limit(MESSAGE_MAX);
    connection.adopt()?;
    loop {
        connection.recv::<Gossip>().await?.deliver(&node);
    }
}
