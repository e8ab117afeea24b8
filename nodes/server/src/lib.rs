//! The metadata server. It keeps nothing on its own disk.
//!
//! | Thread | Work |
//! |---|---|
//! | One for each shard ([`host`]) | The core and its links' sockets: a request crosses no thread |
//! | The failover monitor's ([`failover`]) | Heartbeats and takeovers, which must not wait for a busy shard |
//! | The witness's ([`witness`]) | Holds other servers' newest edits, and must not wait for a busy shard either |
//! | The caller's runtime ([`acceptor`]) | New connections, relays, operators, blocks for clients, [`balance`] and [`mod@sweep`] |

mod acceptor;
mod adoption;
mod balance;
mod clocks;
pub mod credentials;
mod failover;
mod gateway;
mod gossip;
mod greetings;
mod guard;
mod history;
mod host;
mod memory;
mod namesakes;
mod objects;
mod ownership;
mod patrol;
#[cfg(test)]
mod pinned;
mod quarantine;
mod reach;
mod room;
mod roster;
mod settlement;
mod stand_ins;
mod store;
mod superblock;
mod sweep;
mod upgrade;
mod witness;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

pub use adoption::adopt;
use anyhow::{Context, anyhow, bail};
use baton_gateway::Gateway;
pub use baton_gateway::Limits as GatewayLimits;
use baton_net::admin::{ServerStatus, Space};
use baton_net::problems::Problems;
use baton_net::security::Gate;
use baton_net::{Build, Cluster, Dialer, clock};
use baton_protocol::permission::PermitKey;
use baton_protocol::witness::WitnessId;
use baton_protocol::{Level, ShardId, Tick};
use baton_store::{Counted, Store};
use baton_witness::Witness;
pub use gateway::{GatewayOptions, GatewayProcess};
pub use guard::Guarded;
pub use host::record_last_task;
pub use memory::Memory;
pub use objects::{newer, unless_newer};
pub use ownership::FileSystem;
use parking_lot::Mutex;
pub use patrol::damaged_objects;
pub use quarantine::Strikes;
pub use roster::Roster;
pub use store::wait_for_store;
pub use superblock::{Superblock, format};
pub use sweep::{Swept, sweep};
use tokio::sync::mpsc;

use crate::credentials::Security;
use crate::gossip::Gossip;
use crate::history::History;
use crate::host::Hosted;
use crate::memory::Seats;
use crate::namesakes::Compared;

/// Whoever runs it also does what one server does for all: balancing, and sweeping the store.
const FIRST_SHARD: ShardId = ShardId(0);

/// For the last append of a shard that resigns.
const LEAVING: Duration = Duration::from_secs(1);

pub struct Options {
    pub url: String,
    pub name: String,
    pub listen: String,
    /// Where others find it, if not at `listen`.
    pub advertise: Option<String>,
    pub memory: Memory,
    // Off by default: tools/baton/src/server.rs says why, and when to turn it on.
    /// Tells clients not to open the store, even while there is no gateway.
    pub keyless: bool,
    pub security: Security,
}

/// It runs until the process ends, which may be at any moment: all that it has acknowledged is in
/// the store or with two witnesses, and its closed port tells the others to take over.
#[derive(Clone)]
pub struct Server(Arc<Node>);

/// What the threads of a server share.
struct Node {
    me: baton_net::Server,
    /// Tells this process from others that have had its name.
    incarnation: u64,
    memory: Memory,
    seats: Seats,
    permit_key: PermitKey,
    generation: u64,
    /// The cluster's, when this server started.
    first_level: Level,
    is_copy: bool,
    guarded: Arc<Guarded>,
    compared: Arc<Compared>,
    started: Tick,
    store: Arc<dyn Store>,
    /// For the watchdogs. It shares no pooled connection with a shard's thread, which may be stuck.
    spare_store: Arc<dyn Store>,
    main: tokio::runtime::Handle,
    room: Mutex<room::Room>,
    room_is_awaited: tokio::sync::Notify,
    /// The same store, for its figures.
    counted: Arc<Counted>,
    gateway: Arc<Gateway>,
    gate: Arc<Gate>,
    /// Also holds this server's view of the cluster.
    dialer: Dialer,
    roster: tokio::sync::watch::Sender<Roster>,
    shards: Mutex<BTreeMap<ShardId, Hosted>>,
    stand_ins: stand_ins::StandIns,
    history: Mutex<History>,
    problems: Arc<Problems>,
    space: Mutex<BTreeMap<String, Space>>,
    waits: history::Waits,
    monitor: mpsc::Sender<failover::News>,
    balancer: mpsc::Sender<balance::News>,
    witness: Mutex<Witness>,
    /// See [`witness::follow_setting`].
    uses_witnesses: AtomicBool,
    /// Connections from shards that want this server as their witness.
    witness_callers: mpsc::Sender<baton_net::Connection>,
    /// To each other server.
    peers: Mutex<BTreeMap<ShardId, mpsc::Sender<Gossip>>>,
    checks: gossip::Checks,
    reach: reach::Reach,
}

impl Server {
    /// Returns once it listens and is in the roster, however long the store takes. Its shard
    /// follows within seconds.
    pub async fn start(options: Options) -> anyhow::Result<Server> {
        let Options { url, name, listen, advertise, memory, keyless, security } = options;
        let say = |waiting: &str| tracing::warn!("{waiting}");
        let open = async {
            let file_system = wait_for_store(|| FileSystem::open(&url), say).await?;
            wait_for_store(|| file_system.check_conditions(), say).await?;
            wait_for_store(|| file_system.settle(), say).await?;
            let again = || async { Ok(baton_store::open(&url).await?) };
            anyhow::Ok((file_system, wait_for_store(again, say).await?))
        };
        let mut listener = None;
        let (file_system, spare_store) = tokio::select! {
            opened = open => opened?,
            never = store::tell_of_the_wait(&listen, &mut listener) => match never {},
        };
        let is_copy =
            file_system.copied_metadata().inspect(|why| tracing::error!("{why}")).is_some();
        let FileSystem { store, superblock, identity } = file_system;
        let Superblock { id, generation, leases, has_witnesses, level, .. } = superblock;
        let (guarded, problems) = (Guarded::new(store, id), Arc::<Problems>::default());
        let reporting = store::Reporting { store: guarded.clone(), problems: problems.clone() };
        let counted = Counted::new(Arc::new(reporting));
        let store: Arc<dyn Store> = counted.clone();
        let listener = match listener {
            Some(listener) => listener,
            None => baton_net::listen(&listen).await.map_err(|error| {
                anyhow!(
                    "cannot listen on {listen}: {error}; choose another HOST:PORT with --listen"
                )
            })?,
        };
        let address = advertise.unwrap_or(reachable(listener.local_addr()?));

        let data_url = baton_store::data_url(&url)?;
        let bound = listener.local_addr()?;
        let establish = || security.clone().establish((&store, &problems), &name, bound);
        let (gate, credential) = wait_for_store(establish, say).await?;
        let permit_key = wait_for_store(|| credentials::read(&*store), say).await?.permit_key();
        let cluster = Cluster { has_witnesses, data_url, keyless, ..Cluster::of(identity, leases) };
        let dialer = Dialer::knowing(cluster, &[], credential);
        let earlier = wait_for_store(|| Roster::read(&*store), say).await?;
        refuse_a_namesake(&dialer, &earlier, &name, &address).await?;
        let mut others = earlier.servers;
        others.retain(|it| it.name != name && it.address != address && !it.address.is_empty());
        dialer.check_releases(&others).await?;
        let admit = || Compared::admitted(store.clone(), &url, dialer.clone(), others.clone());
        let compared = Arc::new(wait_for_store(admit, say).await?);
        let store: Arc<dyn Store> = compared.clone();
        let enrol = || Roster::update(&*store, |roster| roster.enrol(&name, &address));
        let roster = wait_for_store(enrol, say).await?;
        let me = roster.servers.iter().find(|server| server.name == name);
        let me = me.context("the roster has lost this server")?.clone();

        let (monitor, news) = mpsc::channel(failover::NEWS_MAX);
        let (balancer, loads) = mpsc::channel(balance::NEWS_MAX);
        let (witness_callers, callers) = mpsc::channel(witness::CALLERS_MAX);
        let incarnation = fastrand::u64(..);
        let witness = Witness::new(WitnessId { server: me.shard, incarnation });
        let node = Arc::new(Node {
            me,
            incarnation,
            witness: Mutex::new(witness),
            uses_witnesses: has_witnesses.into(),
            witness_callers,
            memory,
            seats: memory.seats(),
            permit_key,
            gate: gate.clone(),
            generation,
            first_level: level,
            is_copy,
            guarded,
            compared,
            started: clock::tick(),
            gateway: Gateway::start(store.clone(), dialer.clone(), memory.blocks),
            store,
            spare_store,
            main: tokio::runtime::Handle::current(),
            room: Mutex::new(room::Room { bytes: u64::MAX, measured: None }),
            room_is_awaited: tokio::sync::Notify::new(),
            counted,
            dialer,
            roster: Default::default(),
            shards: Mutex::default(),
            stand_ins: Default::default(),
            history: Mutex::default(),
            problems,
            space: Mutex::default(),
            waits: Default::default(),
            monitor,
            balancer,
            peers: Mutex::default(),
            checks: Default::default(),
            reach: Default::default(),
        });
        node.adopt_roster(roster);
        tracing::info!(name, address, shard = %node.me.shard, "joined the cluster");
        let (shared, main) = (node.clone(), tokio::runtime::Handle::current());
        on_own_thread("failover".into(), move || failover::run(shared, main, news))?;
        let shared = node.clone();
        on_own_thread("witness".into(), move || witness::run(shared, callers))?;
        tokio::spawn(witness::follow_setting(node.clone()));
        tokio::spawn(balance::run(node.clone(), loads));
        tokio::spawn(patrol::run(node.clone()));
        tokio::spawn(sweep::run(node.clone()));
        room::start(&node);
        tokio::spawn(acceptor::run(node.clone(), gate, listener));
        Ok(Server(node))
    }

    pub fn status(&self) -> ServerStatus {
        self.0.status()
    }

    /// Resigns its shards, so that the end of the process costs their writers no wait. That takes
    /// up to one read lease, and is given up if the store does not answer. It then fails if this
    /// server has changes, as their shard's host or as a witness, that were answered and are not stored.
    pub async fn leave(&self) -> anyhow::Result<()> {
        let _ = self.0.monitor.send(failover::News::Input(baton_failover::Input::Leave)).await;
        let deadline = clock::tick() + self.0.dialer.cluster().leases.read + LEAVING;
        while !self.0.shards.lock().is_empty() && clock::tick() < deadline {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        // A witness deposits what it has been left with after a quarter of a read lease.
        let deadline = clock::tick() + self.0.dialer.cluster().leases.read / 2 + LEAVING;
        let mut held = self.0.witness.lock().unsaved();
        while !held.is_empty() && clock::tick() < deadline {
            tokio::time::sleep(Duration::from_millis(2)).await;
            held.retain(|shard, mark| !self.0.witness.lock().is_saved(*shard, *mark));
        }
        let mut own = self.0.shards.lock().clone();
        own.retain(|_, hosted| hosted.reading().status.is_ahead_of_the_store);
        let unsaved = Vec::from_iter(own.keys().chain(held.keys()).map(ShardId::to_string));
        anyhow::ensure!(
            unsaved.is_empty(),
            "the store has not taken the last changes of shard {}, which were answered early. They \
             are lost unless another server that has them runs until the store is back",
            unsaved.join(" and ")
        );
        Ok(())
    }

    /// Returns if another process takes this server's name, or another file system its store, or if its
    /// store turns out to be a copy, and says so. This one must then end.
    pub async fn replaced(&self) -> anyhow::Error {
        let Node { me, roster, guarded, compared, .. } = &*self.0;
        let mut roster = roster.subscribe();
        tokio::select! {
            why = compared.found_a_copy() => return why,
            why = guarded.disowned() => return why,
            _ = roster.wait_for(|roster| !roster.servers.contains(me)) => {}
        }
        anyhow!("another server has joined as {}; give each server its own --name", me.name)
    }
}

impl Node {
    fn adopt_roster(&self, roster: Roster) {
        let Roster { revision, servers, gateways, .. } = roster.clone();
        self.dialer.learn(Cluster { revision, servers, gateways, ..Cluster::default() });
        self.roster.send_if_modified(|known| {
            let newer = revision > known.revision;
            if newer {
                *known = roster;
            }
            newer
        });
    }

    fn uses_witnesses(&self) -> bool {
        self.uses_witnesses.load(SeqCst)
    }

    fn must_tell_of_witnesses(&self, client: &baton_net::greeting::Peer) -> bool {
        client.expects_no_witnesses && self.dialer.cluster().has_witnesses
    }

    fn level(&self) -> Level {
        self.first_level.max(self.guarded.level())
    }

    /// The name of the server that runs `shard`.
    fn host_name(&self, shard: ShardId) -> String {
        let cluster = self.dialer.cluster();
        cluster.host_of(shard).map_or_else(|| format!("shard {shard}"), |host| host.name.clone())
    }

    fn serves(&self, shard: ShardId) -> bool {
        self.shards.lock().get(&shard).is_some_and(|hosted| hosted.reading().status.serving)
    }

    fn gossip_to_host_of(self: &Arc<Self>, shard: ShardId, gossip: Gossip) {
        let Some(host) = self.dialer.cluster().host_of(shard).map(|host| host.shard) else {
            return;
        };
        match self.peers.lock().get(&host) {
            Some(peer) => drop(peer.try_send(gossip)),
            None => gossip.deliver(self),
        }
    }

    fn hosted(&self) -> Vec<Hosted> {
        self.shards.lock().values().cloned().collect()
    }

    fn status(&self) -> ServerStatus {
        let Roster { revision, orders, .. } = self.roster.borrow().clone();
        let readings: Vec<_> = self.hosted().iter().map(Hosted::reading).collect();
        let answers_early = |it: &host::Reading| {
            it.status.is_ahead_of_the_store || !it.report().witnesses.is_empty()
        };
        let history = self.history.lock();
        ServerStatus {
            name: self.me.name.clone(),
            address: self.me.address.clone(),
            up: true,
            build: Build::ours(),
            level: self.level(),
            uses_witnesses: self.uses_witnesses(),
            answers_early: readings.iter().any(answers_early)
                || !self.witness.lock().unsaved().is_empty(),
            pid: std::process::id(),
            uptime_s: (clock::tick() - self.started).as_secs_f64(),
            cpu_s: clock::cpu_seconds(),
            memory_bytes: resident_bytes().unwrap_or(0),
            requests: history.requests,
            requests_per_s: readings.iter().fold(0.0, |sum, reading| sum + reading.requests_per_s),
            moves_completed: history.moves_completed,
            takeovers: history.takeovers,
            store_read_bytes: self.counted.read_bytes(),
            store_writes: self.counted.writes(),
            blocks: self.gateway.traffic(),
            request_latency: self.waits.requests.read(),
            append_latency: self.waits.appends.read(),
            move_pauses: self.waits.moves.read(),
            shards: readings.iter().map(host::Reading::report).collect(),
            problems: self.problems.list(),
            space: self.space.lock().clone(),
            moves: history.moves.iter().cloned().collect(),
            revision,
            orders,
        }
    }
}

/// Two servers of one name would take their shard from each other for ever.
async fn refuse_a_namesake(
    dialer: &Dialer,
    roster: &Roster,
    name: &str,
    address: &str,
) -> anyhow::Result<()> {
    let moved = |server: &&baton_net::Server| server.name == name && server.address != address;
    if let Some(earlier) = roster.servers.iter().find(moved)
        && let Ok(baton_net::admin::Reply::Status(status)) =
            dialer.ask(earlier, &baton_net::admin::Request::Status).await
        && status.name == name
    {
        bail!("{name} is running at {}; stop it, or choose another --name", earlier.address);
    }
    Ok(())
}

fn reachable(bound: std::net::SocketAddr) -> String {
    if bound.ip().is_unspecified() {
        format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), bound.port())
    } else {
        bound.to_string()
    }
}

fn resident_bytes() -> Option<u64> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

fn on_own_thread<F: Future<Output = ()>>(
    name: String,
    begin: impl FnOnce() -> F + Send + 'static,
) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let thread = std::thread::Builder::new().name(name).spawn(move || {
        runtime.block_on(async { begin().await });
        // A write that hangs in the store must not keep the thread.
        runtime.shutdown_background();
    });
    thread.map(drop)
}
