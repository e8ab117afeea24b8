//! `baton gateway`: a [`Gateway`] in a process of its own. It finds the cluster in the store and
//! checks credentials just as a server does, and runs no shard.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use baton_gateway::{Caller, Gateway};
use baton_net::admin::{GatewayStatus, Order, Reply, Request};
use baton_net::greeting::{Arrival, Purpose, Welcome};
use baton_net::problems::{DATA_STORE, Kind, Problems};
use baton_net::{Cluster, Dialer, Error, clock};
use baton_protocol::Tick;
use baton_store::{Counted, Store};
use tokio::sync::{OwnedSemaphorePermit, SetOnce};
use tokio::time::{sleep, timeout};

use crate::acceptor::{self, GREETING};
use crate::credentials::Security;
use crate::memory::{Memory, Seats};
use crate::{FileSystem, Guarded, Roster, reachable, resident_bytes, store, wait_for_store};

const ENROL_AGAIN: Duration = Duration::from_millis(200);
const ROSTER_CHECK: Duration = Duration::from_secs(5);

pub struct GatewayOptions {
    pub url: String,
    /// By default it is named after its address.
    pub name: Option<String>,
    pub listen: String,
    pub advertise: Option<String>,
    pub memory: Memory,
    pub security: Security,
}

pub struct GatewayProcess {
    me: baton_net::Gateway,
    started: Tick,
    gateway: Arc<Gateway>,
    seats: Seats,
    store: Arc<Counted>,
    guarded: Arc<Guarded>,
    url: String,
    /// Whether our data store is the servers', once that is known.
    is_shared: SetOnce<bool>,
    dialer: Dialer,
    problems: Arc<Problems>,
}

impl GatewayProcess {
    /// Returns once it listens, however long the store takes. It joins the roster as soon as a
    /// server runs.
    pub async fn start(options: GatewayOptions) -> anyhow::Result<Arc<GatewayProcess>> {
        let GatewayOptions { url, name, listen, advertise, memory, security } = options;
        let say = |waiting: &str| tracing::warn!("{waiting}");
        let file_system = wait_for_store(|| FileSystem::open(&url), say).await?;
        wait_for_store(|| file_system.check_conditions(), say).await?;
        let FileSystem { store, superblock, identity } = file_system;
        let (guarded, problems) = (Guarded::new(store, identity.id), Arc::<Problems>::default());
        let reporting = store::Reporting { store: guarded.clone(), problems: problems.clone() };
        let counted = Counted::new(Arc::new(reporting));
        let store: Arc<dyn Store> = counted.clone();
        let listener = baton_net::listen(&listen).await.map_err(|error| {
            anyhow!("cannot listen on {listen}: {error}; choose another HOST:PORT with --listen")
        })?;
        let bound = listener.local_addr()?;
        let address = advertise.unwrap_or(reachable(bound));
        let me = baton_net::Gateway { name: name.unwrap_or(address.clone()), address };
        Roster::default().enrol_gateway(&me)?;

        let establish = || security.clone().establish(&store, &me.name, bound);
        let (gate, credential) = wait_for_store(establish, say).await?;
        let is_shared = SetOnce::new();
        let dialer = Dialer::knowing(Cluster::of(identity, superblock.leases), &[], credential);
        let gateway = Gateway::start(store, dialer.clone(), memory.blocks);
        let (started, seats) = (clock::tick(), memory.seats());
        let process = Arc::new(GatewayProcess {
            me,
            started,
            gateway,
            seats,
            store: counted,
            guarded,
            url,
            is_shared,
            dialer,
            problems,
        });
        tokio::spawn(process.clone().follow_roster());
        let admitting = process.clone();
        let admit = move |arrival, place| admitting.clone().admit(arrival, place);
        tokio::spawn(acceptor::greet_callers(gate, listener, memory.greetings(), admit));
        Ok(process)
    }

    pub fn status(&self) -> GatewayStatus {
        GatewayStatus {
            name: self.me.name.clone(),
            address: self.me.address.clone(),
            up: true,
            build: baton_net::Build::ours(),
            pid: std::process::id(),
            uptime_s: (clock::tick() - self.started).as_secs_f64(),
            cpu_s: clock::cpu_seconds(),
            memory_bytes: resident_bytes().unwrap_or(0),
            store_read_bytes: self.store.read_bytes(),
            store_writes: self.store.writes(),
            blocks: self.gateway.traffic(),
            problems: self.problems.list(),
        }
    }

    /// Returns if its store is another file system's, or a copy, and says so. This process must then end.
    pub async fn replaced(&self) -> anyhow::Error {
        let is_astray = async { (!self.is_shared.wait().await).then_some(()) };
        tokio::select! {
            why = self.guarded.disowned() => why,
            Some(()) = is_astray => {
                baton_store::not_shared(&self.url, &self.dialer.cluster().identity).into()
            }
        }
    }

    pub async fn reaches_the_store(&self) -> bool {
        self.gateway.reaches_the_store().await
    }

    async fn admit(
        self: Arc<Self>,
        arrival: Arrival,
        place: OwnedSemaphorePermit,
    ) -> Result<(), Error> {
        let Arrival::Caller { mut connection, hello, rights } = arrival else {
            return Err(Error::Refused("a gateway relays nothing".into()));
        };
        let is_ours = hello.cluster == Some(self.dialer.cluster().id);
        // Until the probe has been looked for, the site must do, unless it is only a bucket's name.
        let has_its_site = || !baton_store::is_a_bucket(&self.dialer.cluster().identity.sites.data);
        let may_carry = self.is_shared.get().copied().unwrap_or_else(has_its_site);
        match hello.purpose {
            Purpose::Blocks if is_ours && !may_carry => Err(Error::Closed),
            Purpose::Blocks if is_ours => {
                let _seat = self.seats.take_for_blocks(rights.credential)?;
                drop(place);
                self.gateway.serve(connection, Caller::from(rights)).await
            }
            Purpose::Admin if is_ours => {
                let exchange = async {
                    connection.send(&Welcome::Accepted { term: 0 }).await?;
                    let reply = match connection.recv().await? {
                        Request::Status => Reply::GatewayStatus(Box::new(self.status())),
                        Request::Delayed => Reply::Delayed(self.gateway.delayed()),
                        _ => Reply::Failed("a gateway tells only of itself".into()),
                    };
                    connection.send(&reply).await
                };
                timeout(GREETING, exchange).await?
            }
            _ if !is_ours && hello.cluster.is_some() => {
                acceptor::tell_of(&self.dialer, connection).await
            }
            _ => {
                acceptor::refuse(connection, "this is a gateway; give the address of a server")
                    .await
            }
        }
    }

    /// It joins by an order to a server, so that the servers know of it at once.
    async fn follow_roster(self: Arc<Self>) {
        let mut has_joined = false;
        loop {
            if let Ok(Roster { revision, servers, gateways, .. }) = Roster::read(&*self.store).await
            {
                self.dialer.learn(Cluster { revision, servers, gateways, ..Cluster::default() });
            }
            if !self.is_shared.initialized() {
                let (cluster, sees) = (self.dialer.cluster(), |it| self.dialer.sees_probe(it));
                // Each try leaves a probe behind if we may not delete, so a server must be up first.
                if sees(0).await.is_some() {
                    let probe =
                        baton_store::is_no_namesake(&*self.guarded, &cluster.identity, sees);
                    let _ = probe.await.map(|is_shared| self.is_shared.set(is_shared));
                }
            }
            let may_join = !has_joined && self.is_shared.get() == Some(&true);
            if may_join && self.dialer.order(Order::AddGateway(self.me.clone())).await.is_ok() {
                has_joined = true;
                tracing::info!(
                    name = self.me.name,
                    address = self.me.address,
                    "joined the cluster"
                );
            }
            match self.reaches_the_store().await {
                true => self.problems.clear(Kind::StoreUnavailable, DATA_STORE),
                false => self.problems.raise(Kind::StoreUnavailable, DATA_STORE, "it is silent"),
            }
            sleep(if has_joined { ROSTER_CHECK } else { ENROL_AGAIN }).await;
        }
    }
}
