//! `baton server`: joins the cluster, and starts the components.

mod acceptor;
mod leaving;
mod status;

use std::sync::Arc;

use anyhow::{Context, anyhow};
use baton_gateway::Gateway;
use baton_net::clock;
use baton_protocol::Tick;
use baton_store::{Counted, Store};
use tokio::sync::mpsc;

use crate::health::{keeper_watch, patrol};
use crate::host::Hosting;
use crate::identity::{self, Candidate, Compared, Established};
use crate::node::Node;
use crate::node::messages::{Peers, TO_MONITOR_MAX};
use crate::node::reach::Reach;
use crate::process::memory::Memory;
use crate::stored::credentials::Security;
use crate::stored::need_of_keepers::lacks_needed_keepers;
use crate::stored::{Roster, wait_for_store};
use crate::sweep::settlement::IdleClients;
use crate::{membership, sweep};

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
    /// Where it notes how far the logs have come.
    pub state_dir: std::path::PathBuf,
    // Off by default: tools/baton/src/server.rs says why, and when to turn it on.
    /// The operator vouches that the store is no older copy.
    pub trusts_store: bool,
}

/// It runs until the process ends, which may be at any moment: all that it has acknowledged is in
/// the store or on the keepers' disks, and its closed port tells the others to take over.
pub struct Server {
    hosting: Arc<Hosting>,
    gateway: Arc<Gateway>,
    /// The server's store, for its figures.
    counted: Arc<Counted>,
    compared: Arc<Compared>,
    started: Tick,
    settlers: IdleClients,
}

impl Server {
    /// Returns once it listens and is in the roster, however long the store takes. Its shard
    /// follows within seconds.
    pub async fn start(options: Options) -> anyhow::Result<Arc<Server>> {
        let Options {
            url,
            name,
            listen,
            advertise,
            memory,
            keyless,
            security,
            state_dir,
            trusts_store,
        } = options;
        let candidate = Candidate {
            url: &url,
            name: &name,
            listen: &listen,
            advertise,
            keyless,
            security,
            state_dir: &state_dir,
            trusts_store,
        };
        let Established {
            superblock,
            is_copy,
            guarded,
            counted,
            compared,
            spare_store,
            high_water,
            listener,
            address,
            admission,
            permit_key,
            lacks_keepers,
            dialer,
            problems,
        } = identity::establish(candidate).await?;

        let store: Arc<dyn Store> = compared.clone();
        let lacks = || lacks_needed_keepers(&*store);
        let has_awaited_keepers = !superblock.level.has_keepers()
            && wait_for_store(lacks, |waiting| tracing::warn!("{waiting}")).await?;
        let enrol = || Roster::update(&*store, |roster| roster.enrol(&name, &address));
        let roster = wait_for_store(enrol, |waiting| tracing::warn!("{waiting}")).await?;
        let me = roster.servers.iter().find(|server| server.name == name);
        let me = me.context("the roster has lost this server")?.clone();
        let node = Arc::new(Node {
            me,
            incarnation: fastrand::u64(..),
            memory,
            permit_key,
            admission,
            generation: superblock.generation,
            first_level: superblock.level,
            has_awaited_keepers,
            is_copy,
            is_on_rados: baton_store::is_rados(&url),
            guarded,
            store,
            spare_store,
            high_water: high_water.accept(),
            lacks_keepers,
            overload: Default::default(),
            speeds: Default::default(),
            wires: Default::default(),
            main: tokio::runtime::Handle::current(),
            dialer,
            roster: Default::default(),
            problems,
        });
        node.adopt_roster(roster);
        tracing::info!(name, address, shard = %node.me.shard, "joined the cluster");

        let gateway = Gateway::start(node.store.clone(), node.dialer.clone(), node.memory.blocks);
        let hosting = start_components(node)?;
        let (started, settlers) = (clock::tick(), IdleClients::default());
        let server = Arc::new(Server { hosting, gateway, counted, compared, started, settlers });
        acceptor::start(server.clone(), listener)?;
        Ok(server)
    }

    /// Those whose servers have been forgotten, wherever they run.
    pub fn vacant_shards(&self) -> Vec<baton_protocol::ShardId> {
        self.hosting.node.dialer.cluster().vacant.clone()
    }

    /// Returns if another process takes this server's name, or another file system its store, or if its
    /// store turns out to be a copy, and says so. This one must then end.
    pub async fn replaced(&self) -> anyhow::Error {
        let Node { me, roster, guarded, .. } = &*self.hosting.node;
        let mut roster = roster.subscribe();
        tokio::select! {
            why = self.compared.found_a_copy() => return why,
            why = guarded.disowned() => return why,
            _ = roster.wait_for(|roster| !roster.servers.contains(me)) => {}
        }
        if roster.borrow().servers.iter().all(|it| it.name != me.name) {
            return anyhow!("{} has been forgotten; start it again to have it join anew", me.name);
        }
        anyhow!("another server has joined as {}; give each server its own --name", me.name)
    }
}

fn start_components(node: Arc<Node>) -> std::io::Result<Arc<Hosting>> {
    let (monitor, inbox) = mpsc::channel(TO_MONITOR_MAX);
    let peers = Arc::<Peers>::default();
    let hosting = Hosting::start(node.clone(), Reach::new(node.clone(), peers.clone()), monitor)?;
    let read_lease = node.dialer.cluster().leases.read;
    tokio::spawn(async move {
        node.high_water.watch(&*node.store, read_lease, || node.level().has_keepers()).await
    });
    keeper_watch::start(&hosting);
    tokio::spawn(patrol::run(hosting.clone()));
    tokio::spawn(sweep::run(hosting.clone()));
    membership::start(hosting.clone(), peers, inbox)?;
    Ok(hosting)
}
