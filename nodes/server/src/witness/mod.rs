//! This server as a witness for others, and its shards' connections to their own witnesses.
//!
//! An early answer waits for one round trip to each witness, so that path crosses no thread. A shard's
//! connections live on the shard's thread. The connections from other servers live on a thread of
//! their own, which never waits for a busy shard.

mod setting;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use baton_net::greeting::Purpose;
use baton_net::{Connection, Error};
use baton_protocol::ShardId;
use baton_protocol::message::MESSAGE_MAX;
use baton_protocol::witness::{FromWitness, ToWitness, WitnessId, witness_tick};
use baton_witness::Witness;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

pub use self::setting::{follow_setting, prepare, switch};
use crate::node::Node;
use crate::objects;

pub const CALLERS_MAX: usize = 1024;
/// What does not fit is dropped, and reaches the store instead.
const QUEUED_MAX: usize = 64;
const REDIAL: Duration = Duration::from_millis(20);
/// A connection that has been asked something and has said nothing for this long is made anew.
const SILENCE: Duration = Duration::from_secs(1);

pub struct Witnessing {
    node: Arc<Node>,
    pub witness: Mutex<Witness>,
    /// See [`follow_setting`].
    is_used: AtomicBool,
}

impl Witnessing {
    pub fn new(node: Arc<Node>, is_used: bool) -> Arc<Witnessing> {
        let id = WitnessId { server: node.me.shard, incarnation: node.incarnation };
        Arc::new(Witnessing {
            node,
            witness: Mutex::new(Witness::new(id)),
            is_used: is_used.into(),
        })
    }

    /// Whether this server's shards may answer early.
    pub fn is_used(&self) -> bool {
        self.is_used.load(SeqCst)
    }
}

/// Answers the shards of other servers.
pub async fn run(us: Arc<Witnessing>, mut callers: mpsc::Receiver<Connection>) {
    tokio::spawn(deposit(us.clone()));
    while let Some(connection) = callers.recv().await {
        tokio::spawn(testify(us.clone(), connection));
    }
}

/// The store is used from the main runtime, so that its pooled connections do not run on this thread.
async fn deposit(us: Arc<Witnessing>) {
    let interval = witness_tick(us.node.dialer.cluster().leases);
    loop {
        sleep(interval).await;
        for (shard, first) in us.witness.lock().tick() {
            let (main, us, mut next) = (&us.node.main, us.clone(), Some(first));
            main.spawn(async move {
                while let Some(op) = next {
                    let result = objects::execute(&*us.node.store, op).await;
                    next = us.witness.lock().stored(shard, result);
                }
            });
        }
    }
}

async fn testify(us: Arc<Witnessing>, connection: Connection) -> Result<(), Error> {
    let mut connection = connection.limit(MESSAGE_MAX);
    connection.adopt()?;
    loop {
        let message = connection.recv().await?;
        let answer = us.witness.lock().step(message);
        if let Some(answer) = answer {
            connection.send(&answer).await?;
        }
    }
}

/// Carries a shard's messages to the witness on `server`, and the answers back, until the returned
/// sender is dropped.
pub fn speak_to(
    us: Arc<Witnessing>,
    server: ShardId,
    deliver: impl Fn(FromWitness) + Send + Sync + 'static,
) -> mpsc::Sender<ToWitness> {
    let (sender, mut queue) = mpsc::channel(QUEUED_MAX);
    tokio::spawn(async move {
        while let Some(message) = queue.recv().await {
            if server == us.node.me.shard {
                // A successor is often one of its predecessor's witnesses.
                us.witness.lock().step(message).into_iter().for_each(&deliver);
            } else if converse(&us.node, server, (message, &mut queue), &deliver).await.is_err() {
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
