//! The connections that carry [`Gossip`], and the checks that new ones can be made.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use baton_failover::Input;
use baton_net::greeting::Purpose;
use baton_net::{Connection, Error, clock};
use baton_protocol::ShardId;
use baton_protocol::message::MESSAGE_MAX;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::balance;
use crate::node::Node;
use crate::node::messages::{Gossip, Peers, ToMonitor};
use crate::node::reach::Reach;

const QUEUED_MAX: usize = 256;
const REDIAL: Duration = Duration::from_millis(100);
const GREETING: Duration = Duration::from_secs(2);
/// How often a server checks that another takes new connections. Among many servers it does so less
/// often, so that it makes one check in each [`REDIAL`] at most.
const CHECK: Duration = Duration::from_millis(500);
/// A check that has failed is made so many times more, each [`REDIAL`] after the one before has begun.
const RECHECKS: u32 = 3;
/// Enough for a packet of the echo to be sent again.
const ECHO_HEAD_START: Duration = Duration::from_millis(400);

pub struct Gossiper {
    pub node: Arc<Node>,
    pub peers: Arc<Peers>,
    pub reach: Arc<Reach>,
    pub monitor: mpsc::Sender<ToMonitor>,
    pub balancer: mpsc::Sender<balance::News>,
    pub checks: Checks,
}

/// What is known of new connections to the other servers.
#[derive(Default)]
pub struct Checks {
    /// Those with which the last try failed.
    unlinkable: Mutex<BTreeSet<ShardId>>,
    of: Mutex<BTreeMap<ShardId, Arc<Hearsay>>>,
}

/// What other servers say of their new connections to one.
#[derive(Default)]
struct Hearsay {
    /// Those that have failed, and wait for the outcome of our next check.
    doubters: Mutex<BTreeSet<ShardId>>,
    is_doubted: Notify,
    /// One has succeeded since our own began to fail.
    is_vouched_for: AtomicBool,
}

impl Checks {
    /// Whether another server can dial any that we cannot. One such answer must do for all, since
    /// a server that has had our farewell can be asked about no other.
    fn is_our_fault(&self) -> bool {
        let unlinkable = self.unlinkable.lock().clone();
        unlinkable.into_iter().any(|it| self.of(it).is_vouched_for.load(Relaxed))
    }

    pub fn forget(&self, servers: &[ShardId]) {
        self.unlinkable.lock().retain(|it| !servers.contains(it));
    }

    fn of(&self, server: ShardId) -> Arc<Hearsay> {
        self.of.lock().entry(server).or_default().clone()
    }
}

impl Gossip {
    fn deliver(self, us: &Arc<Gossiper>) {
        match self {
            Gossip::Heartbeat { from, revision, clock, heartbeat, .. } => {
                drop(us.monitor.try_send(ToMonitor::Heartbeat {
                    from,
                    revision,
                    clock,
                    heartbeat,
                }));
            }
            Gossip::Load(report) => drop(us.balancer.try_send(balance::News::Load(report))),
            Gossip::Move(wish) => drop(us.balancer.try_send(balance::News::Move(wish))),
            Gossip::OutOfReach { from, key } => us.reach.try_for(from, key),
            Gossip::WithinReach { key } => us.reach.vouch_for(&key),
            Gossip::Unlinkable { from, server } => {
                let hearsay = us.checks.of(server);
                hearsay.doubters.lock().insert(from);
                hearsay.is_doubted.notify_one();
            }
            Gossip::Linkable { server } => us.checks.of(server).is_vouched_for.store(true, Relaxed),
            Gossip::Overloaded { from } => {
                us.node.dialer.hear_of_overload(from);
                drop(us.monitor.try_send(ToMonitor::Input(Input::Overloaded(from))));
            }
            Gossip::Speed { from, percent } => us.node.speeds.hear(clock::tick(), from, percent),
            Gossip::Farewell { from } => {
                drop(us.monitor.try_send(ToMonitor::Input(Input::Refused(from))));
            }
        }
    }
}

/// Keeps a connection to one server for as long as the process lives.
pub fn speak_to(us: Arc<Gossiper>, server: ShardId) -> mpsc::Sender<Gossip> {
    let (sender, mut queue) = mpsc::channel(QUEUED_MAX);
    tokio::spawn(async move {
        let mut was_turned_away = false;
        loop {
            let began = Instant::now();
            let ended = converse(&us, server, &mut queue).await;
            match &ended {
                Err(Error::Io(error)) if error.kind() == std::io::ErrorKind::ConnectionRefused => {
                    let _ = us.monitor.send(ToMonitor::Input(Input::Refused(server))).await;
                }
                Err(error) if error.is_final() && !was_turned_away => {
                    let cluster = us.node.dialer.cluster();
                    let by = cluster.server(server).map(|it| it.name.as_str());
                    tracing::warn!(by, "this server is turned away: {error}");
                }
                _ => {}
            }
            was_turned_away = ended.is_err_and(|error| error.is_final());
            // After a long conversation the next dial is at once: it tells whether the peer died.
            sleep(REDIAL.saturating_sub(began.elapsed())).await;
        }
    });
    sender
}

async fn converse(
    us: &Arc<Gossiper>,
    server: ShardId,
    queue: &mut mpsc::Receiver<Gossip>,
) -> Result<(), Error> {
    let (connection, incarnation) = greet(us.clone(), server).await?;
    us.node.wires.lock().insert(server, connection.peer.wire);
    let mut checks = pin!(check_new_connections(us, server, incarnation));
    let (sender, mut receiver) = connection.split::<Gossip, ()>();
    // What was said while nobody listened is out of date.
    while queue.try_recv().is_ok() {}
    loop {
        tokio::select! {
            Some(gossip) = queue.recv() => sender.send(&gossip),
            ended = receiver.recv() => return ended,
            last_word = &mut checks => {
                last_word.iter().for_each(|it| sender.send(it));
                return Err(Error::Closed);
            }
        }
        receiver.drained().await?;
    }
}

/// Connects to the server where the roster has it now, and learns which process answers there.
///
/// Heartbeats are small, and would keep a shard on a server that loses all that is large. No relay
/// helps with that. So such a server counts as out of reach, unless that is true of half of them.
async fn greet(us: Arc<Gossiper>, to: ShardId) -> Result<(Connection, u64), Error> {
    let cluster = us.node.dialer.cluster();
    let server = cluster.server(to).ok_or(Error::Closed)?;
    let greet = async || {
        let call = async {
            let mut connection = us.node.dialer.call(server, Purpose::Heartbeats { to }).await?;
            let incarnation = connection.recv().await?;
            Ok((connection, incarnation))
        };
        us.node.dialer.timeout_unless_overloaded(to, GREETING, call).await?
    };
    let greeted = greet().await;
    // A server that is merely busy answers the echo before a later greeting.
    let overtaken = async {
        sleep(ECHO_HEAD_START).await;
        let began = Instant::now();
        if greet().await.is_ok() {
            sleep(REDIAL.max(2 * began.elapsed())).await;
        }
    };
    let is_lossy = greeted.is_ok()
        && cluster.servers.len() > 2
        && !us.node.dialer.is_overloaded(to)
        && tokio::select! {
            biased;
            _ = us.node.dialer.echo_large_packets(server) => false,
            () = overtaken => !us.node.dialer.is_overloaded(to),
        };
    if greeted.is_ok() && !is_lossy {
        us.checks.of(to).is_vouched_for.store(false, Relaxed);
    }
    let mut unlinkable = us.checks.unlinkable.lock();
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
/// it has not been replaced. This returns when the conversation should end, with any last word.
///
/// A server that no longer hears most others loses its shards, as if it were cut off. So that is not
/// done to half of the cluster, since there would be nobody to take them, unless another server can
/// still dial them. Then the fault is ours, and it is our shards that should go.
///
/// A server that says that it is overloaded is excused: others get in, and a successor would have the same crowd.
/// Nor do the checks of such a server count, since it may be dropping packets.
async fn check_new_connections(
    us: &Arc<Gossiper>,
    server: ShardId,
    incarnation: u64,
) -> Option<Gossip> {
    let (from, hearsay) = (us.node.me.shard, us.checks.of(server));
    let tell = |to, gossip| us.peers.tell(to, gossip);
    let check = async |turn: u32| {
        sleep(REDIAL * turn).await;
        // A handshake would take long on this thread, which naps.
        us.node.main.spawn(greet(us.clone(), server)).await.ok()?.ok().map(|(_, answered)| answered)
    };
    let mut is_failing = false;
    loop {
        let cluster = us.node.dialer.cluster();
        let servers = cluster.servers.len();
        sleep(REDIAL).await;
        let pause = CHECK.max(REDIAL * servers as u32) - REDIAL;
        _ = timeout(pause, hearsay.is_doubted.notified()).await;
        let doubters = std::mem::take(&mut *hearsay.doubters.lock());
        let are_most_linkable = || 2 * us.checks.unlinkable.lock().len() < servers;
        let mut answered = check(0).await;
        let is_excused = || [server, from].into_iter().any(|it| us.node.dialer.is_overloaded(it));
        let mut ends = false;
        if answered.is_none() && !is_excused() {
            // Checks that fail at once are over before any answer, which must then count for the next.
            hearsay.is_vouched_for.fetch_and(is_failing, Relaxed);
            let others = cluster.servers.iter().filter(|it| it.shard != server);
            others.for_each(|it| tell(it.shard, Gossip::Unlinkable { from, server }));
            let were_most_linkable = are_most_linkable();
            answered = join_all((0..RECHECKS).map(check)).await.into_iter().flatten().next();
            ends = are_most_linkable() || us.checks.is_our_fault();
            // A fault of the whole network may have ended since the last check began.
            if answered.is_none() && ends && !(were_most_linkable && are_most_linkable()) {
                answered = check(0).await;
            }
        }
        is_failing = answered.is_none();
        match answered {
            Some(answered) if answered != incarnation => return None,
            Some(_) => doubters.into_iter().for_each(|it| tell(it, Gossip::Linkable { server })),
            None if ends && !is_excused() => {
                let name = cluster.server(server).map(|it| it.name.clone());
                tracing::warn!(server = name, "cannot make a new connection");
                return Some(Gossip::Farewell { from });
            }
            None => {}
        }
    }
}

pub async fn listen(us: Arc<Gossiper>, connection: Connection) -> Result<(), Error> {
    let mut connection = connection.limit(MESSAGE_MAX);
    connection.adopt()?;
    loop {
        connection.recv::<Gossip>().await?.deliver(&us);
    }
}
