//! This server as a witness for others, and its shards' connections to their own witnesses.
//!
//! An early answer waits for one round trip to each witness, so that path crosses no thread. A shard's
//! connections live on the shard's thread. The connections from other servers live on a thread of
//! their own, which never waits for a busy shard.

mod setting;

use std::sync::Arc;
use std::time::Duration;

use baton_net::greeting::Purpose;
use baton_net::{Connection, Error};
use baton_protocol::ShardId;
use baton_protocol::message::MESSAGE_MAX;
use baton_protocol::witness::{FromWitness, ToWitness, witness_tick};
use baton_shard::Input;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

pub use self::setting::{follow_setting, prepare, switch};
use crate::host::Command;
use crate::{Node, objects};

pub const CALLERS_MAX: usize = 1024;
/// What does not fit is dropped, and reaches the store instead.
const QUEUED_MAX: usize = 64;
const REDIAL: Duration = Duration::from_millis(20);
/// A connection that has been asked something and has said nothing for this long is made anew.
const SILENCE: Duration = Duration::from_secs(1);

/// Answers the shards of other servers.
pub async fn run(node: Arc<Node>, mut callers: mpsc::Receiver<Connection>) {
    tokio::spawn(deposit(node.clone()));
    while let Some(connection) = callers.recv().await {
        tokio::spawn(testify(node.clone(), connection));
    }
}

/// The store is used from the main runtime, so that its pooled connections do not run on this thread.
async fn deposit(node: Arc<Node>) {
    let interval = witness_tick(node.dialer.cluster().leases);
    loop {
        sleep(interval).await;
        for (shard, first) in node.witness.lock().tick() {
            let (main, node, mut next) = (&node.main, node.clone(), Some(first));
            main.spawn(async move {
                while let Some(op) = next {
                    let result = objects::execute(&*node.store, op).await;
                    next = node.witness.lock().stored(shard, result);
                }
            });
        }
    }
}

async fn testify(node: Arc<Node>, connection: Connection) -> Result<(), Error> {
    let mut connection = connection.limit(MESSAGE_MAX);
    connection.adopt()?;
    loop {
        let message = connection.recv().await?;
        let answer = node.witness.lock().step(message);
        if let Some(answer) = answer {
            connection.send(&answer).await?;
        }
    }
}

/// Carries a shard's messages to the witness on `server`, and the answers back, until the returned
/// sender is dropped.
pub fn speak_to(
    node: Arc<Node>,
    server: ShardId,
    shard: mpsc::Sender<Command>,
) -> mpsc::Sender<ToWitness> {
    let (sender, mut queue) = mpsc::channel(QUEUED_MAX);
    let deliver = move |answer| drop(shard.try_send(Command::Input(Input::Witness(answer))));
    tokio::spawn(async move {
        while let Some(message) = queue.recv().await {
            if server == node.me.shard {
                // A successor is often one of its predecessor's witnesses.
                node.witness.lock().step(message).into_iter().for_each(&deliver);
            } else if converse(&node, server, (message, &mut queue), &deliver).await.is_err() {
                sleep(REDIAL).await;
                while queue.try_recv().is_ok() {}
            }
        }
    });
    sender
}

async fn converse(
    node: &Node,
    server: ShardId,
    (first, queue): (ToWitness, &mut mpsc::Receiver<ToWitness>),
    deliver: impl Fn(FromWitness),
) -> Result<(), Error> {
    let server = node.dialer.cluster().server(server).cloned().ok_or(Error::Closed)?;
    let call = node.dialer.call(&server, Purpose::Witness { to: server.shard });
    let connection = timeout(SILENCE, call).await??;
    let (sender, mut receiver) = connection.split();
    sender.send(&first);
    let mut awaited_since = Some(Instant::now());
    loop {
        tokio::select! {
            biased;
            answer = receiver.recv() => {
                deliver(answer?);
                awaited_since = None;
            }
            message = queue.recv() => {
                let Some(message) = message else { return Ok(()) };
                if awaited_since.get_or_insert_with(Instant::now).elapsed() > SILENCE {
                    return Err(Error::Silent);
                }
                if sender.backlog() < MESSAGE_MAX {
                    sender.send(&message);
                }
            }
        }
    }
}
