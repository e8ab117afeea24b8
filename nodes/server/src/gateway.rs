//! `baton gateway`: a [`Gateway`] in a process of its own. It finds the cluster in the store and
//! checks credentials just as a server does, and runs no shard.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use baton_gateway::Gateway;
use baton_net::admin::{GatewayStatus, Order, Reply, Request};
use baton_net::greeting::{Arrival, Purpose, Welcome};
use baton_net::problems::{DATA_STORE, Kind, Problems};
use baton_net::{Cluster, Dialer, Error, clock};
use baton_protocol::Tick;
use baton_store::{Counted, Store, StoreError, Vouched};
use tokio::time::{sleep, timeout};

use crate::connections::blocks;
use crate::connections::greeter::{self, GREETING};
use crate::identity::{FileSystem, Guarded, Reporting};
use crate::process::memory::Memory;
use crate::process::seats::Seats;
use crate::process::{reachable, resident_bytes};
use crate::stored::credentials::Security;
use crate::stored::{Roster, wait_for_store};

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
    vouched: Vouched,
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
        let reporting =
            |store| -> Arc<dyn Store> { Arc::new(Reporting { store, problems: problems.clone() }) };
        let store = reporting(guarded.clone());
        let listener = baton_net::listen(&listen).await.map_err(|error| {
            anyhow!("cannot listen on {listen}: {error}; choose another HOST:PORT with --listen")
        })?;
        let bound = listener.local_addr()?;
        let address = advertise.unwrap_or(reachable(bound));
        let me = baton_net::Gateway { name: name.unwrap_or(address.clone()), address };
        Roster::default().enrol_gateway(&me)?;

        let establish = || security.clone().establish(&store, &problems, &me.name, bound);
        let (admission, credential) = wait_for_store(establish, say).await?;
        let has_keepers = superblock.level.has_keepers();
        crate::identity::revocations::watch(
            guarded.clone(),
            &identity,
            has_keepers,
            admission.clone(),
            problems.clone(),
        );
        let dialer = Dialer::knowing(Cluster::of(identity, superblock.leases), &[], credential);
        let asking = dialer.clone();
        let vouched =
            Vouched::new(guarded.clone(), &url, move |number| asking.clone().sees_probe(number));
        let counted = Counted::new(reporting(Arc::new(vouched.clone())));
        if let Ok(roster) = Roster::read(&*store).await {
            dialer.check_welcome(&roster.servers).await?;
        }
        let gateway = Gateway::start(counted.clone(), dialer.clone(), memory.blocks);
        let (started, seats) = (clock::tick(), memory.seats());
        let process = Arc::new(GatewayProcess {
            me,
            started,
            gateway,
            seats,
            store: counted,
            guarded,
            vouched,
            dialer,
            problems,
        });
        tokio::spawn(process.clone().follow_roster());
        tokio::spawn(crate::stored::credentials::ask_for_revocations(
            admission.clone(),
            process.dialer.clone(),
        ));
        let admitting = process.clone();
        let admit = move |arrival, place| admitting.clone().admit(arrival, place);
        let onlookers =
            greeter::Onlookers { seats: Some(process.seats.clone()), ..Default::default() };
        greeter::greet_callers(admission, listener, memory.greetings(), onlookers.into(), admit)?;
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
        tokio::select! {
            why = self.guarded.disowned() => why,
            why = self.vouched.found_a_copy() => why.into(),
        }
    }

    pub async fn reaches_the_store(&self) -> bool {
        self.gateway.reaches_the_store().await
    }

    async fn admit(self: Arc<Self>, arrival: Arrival, place: greeter::Place) -> Result<(), Error> {
        let Arrival::Caller { mut connection, hello, rights } = arrival else {
            return Err(Error::Refused("a gateway relays nothing".into()));
        };
        let is_ours = hello.cluster == Some(self.dialer.cluster().id);
        match hello.purpose {
            Purpose::Blocks | Purpose::Uploads if is_ours => {
                blocks::serve(
                    (&self.gateway, &self.seats),
                    (connection, rights, place),
                    &hello.purpose,
                )
                .await
            }
            Purpose::Admin if is_ours => {
                let exchange = async {
                    connection.send(&Welcome::Accepted { term: 0 }).await?;
                    let reply = match connection.recv().await? {
                        Request::Status => Reply::GatewayStatus(Box::new(self.status())),
                        Request::Delayed if rights.admin => Reply::Delayed(self.gateway.delayed()),
                        _ => Reply::Failed("a gateway tells only of itself".into()),
                    };
                    connection.send(&reply).await
                };
                timeout(GREETING, exchange).await?
            }
            Purpose::Watch(_) if is_ours => greeter::tell_of(&self.dialer, connection).await,
            _ if !is_ours && hello.cluster.is_some() => {
                greeter::tell_of(&self.dialer, connection).await
            }
            _ => {
                greeter::refuse(connection, "this is a gateway; give the address of a server").await
            }
        }
    }

    /// It joins by an order to a server, so that the servers know of it at once.
    async fn follow_roster(self: Arc<Self>) {
        let mut has_joined = false;
        loop {
            if let Ok(roster) = Roster::read(&*self.store).await {
                let (vacant, Roster { revision, servers, gateways, .. }) =
                    (roster.vacant(), roster);
                self.dialer.learn(Cluster {
                    revision,
                    servers,
                    gateways,
                    vacant,
                    ..Cluster::default()
                });
            }
            // With a store that it cannot write to, it can still serve reads.
            let verdict = self.vouched.is_original().await;
            let may_join = !has_joined
                && matches!(verdict, Ok(true) | Err(StoreError::Full | StoreError::Refused(_)));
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
