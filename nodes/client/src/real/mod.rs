//! The [`Host`] of real clocks, sockets and stores, on Tokio.

mod prices;
mod reporter;
mod routes;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_net::problems::{Problems, Report};
use baton_net::{Dialer, clock};
use baton_protocol::block::PartRead;
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::pack::PackId;
use baton_protocol::store::{StoreError, StoreOp, StoreResult};
use baton_protocol::{Leases, SessionId, ShardId, Tick, Timestamp};
use baton_store::Store;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use tokio::runtime::Handle;

use self::reporter::Reporter;
use self::routes::RealRoutes;
use crate::cork;
use crate::routing::Routes;
use crate::{Host, Link, Proven, Space, Upload, Uploaded, Uploading};

/// One is enough for all the clients of a process.
pub struct RealHost {
    dialer: Dialer,
    routes: Arc<RealRoutes>,
    reporter: Reporter,
    runtime: Handle,
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Cluster(#[from] baton_net::Error),
    #[error("without gateways or --keyless, a client opens the store itself, but: {0}")]
    Store(baton_store::OpenError),
}

impl RealHost {
    /// Finds the cluster through any of the `addresses`, each `HOST:PORT`. It opens the store only if
    /// the cluster has no gateways, and expects its clients to hold keys.
    pub async fn connect(addresses: &[String]) -> Result<Arc<RealHost>, ConnectError> {
        RealHost::through(Dialer::connect(addresses).await?).await
    }

    /// For a dialer with a credential other than the one that `BATON_CREDENTIAL` names.
    pub async fn through(dialer: Dialer) -> Result<Arc<RealHost>, ConnectError> {
        if !dialer.cluster().clients_open_the_store() {
            return Ok(RealHost::keyless(dialer));
        }
        let store = RealHost::open_store(&dialer).await.map_err(ConnectError::Store)?;
        Ok(RealHost::new(dialer, store))
    }

    /// The cluster's data store, unless its URL leads to another on this machine.
    pub async fn open_store(dialer: &Dialer) -> Result<Arc<dyn Store>, baton_store::OpenError> {
        let (cluster, dialer) = (dialer.cluster(), dialer.clone());
        let sees = move |number| dialer.clone().sees_probe(number);
        baton_store::open_data(&cluster.data_url, &cluster.identity, sees).await
    }

    /// Blocks go straight to `store`, which is from [`RealHost::open_store`], and by a gateway or a
    /// server when that fails. Its clients' tasks run on the calling runtime.
    pub fn new(dialer: Dialer, store: Arc<dyn Store>) -> Arc<RealHost> {
        RealHost::with(dialer, Some(store))
    }

    /// Blocks go by the gateways, and by the servers when no gateway works.
    pub fn keyless(dialer: Dialer) -> Arc<RealHost> {
        RealHost::with(dialer, None)
    }

    fn with(dialer: Dialer, store: Option<Arc<dyn Store>>) -> Arc<RealHost> {
        Arc::new(RealHost {
            reporter: Reporter::new(dialer.clone()),
            routes: RealRoutes::new(dialer.clone(), store),
            dialer,
            runtime: Handle::current(),
        })
    }

    /// What has lately gone wrong for the clients of this process.
    pub fn problems(&self) -> Arc<Problems> {
        self.reporter.problems.clone()
    }

    /// How many blocks were asked for or sent, and how many of those by two routes at once.
    pub fn routing_stats(&self) -> baton_router::Stats {
        self.routes.router().lock().stats()
    }

    pub fn dialer(&self) -> &Dialer {
        &self.dialer
    }
}

impl Host for RealHost {
    fn now(&self) -> Tick {
        clock::tick()
    }

    fn clock_lead(&self) -> i64 {
        clock::lead()
    }

    fn wall(&self) -> Timestamp {
        clock::wall()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _context = self.runtime.enter();
        tokio::time::sleep(duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn rights(&self) -> baton_protocol::message::Rights {
        self.dialer.rights()
    }

    fn leases(&self) -> Leases {
        self.dialer.cluster().leases
    }

    fn new_session(&self) -> SessionId {
        self.dialer.new_session()
    }

    fn end_session(&self, session: SessionId) {
        self.dialer.end_session(session);
    }

    fn dial(
        &self,
        shard: ShardId,
        session: SessionId,
        name: &str,
    ) -> BoxFuture<'static, Result<Link, String>> {
        let (dialer, name) = (self.dialer.clone(), name.to_owned());
        let has_linked = self.reporter.on_a_new_link();
        Box::pin(async move {
            let dialled = dialer.dial(shard, session, &name).await;
            let (sender, mut receiver) = dialled.map_err(|error| error.to_string())?;
            has_linked();
            let (wire, sender) = (sender.wire(), Arc::new(sender));
            let send = Box::new(move |mut message| {
                if let ToShard::Request(request) = &mut message {
                    request.op.fit_to_wire(wire);
                }
                cork::send(&sender, &message);
                true
            });
            let receive =
                futures::stream::poll_fn(move |cx| receiver.poll_recv(cx).map(Result::ok));
            let receive = receive.inspect(move |message| match message {
                ToClient::Crowded => dialer.hear_of_a_crowd(),
                ToClient::Busy => dialer.hear_of_a_busy_shard(shard),
                _ => {}
            });
            Ok(Link { send, receive: receive.boxed() })
        })
    }

    fn denial(&self) -> Option<baton_protocol::Denial> {
        self.dialer.denial()
    }

    fn is_overloaded(&self, shard: ShardId) -> bool {
        self.dialer.is_host_overloaded(shard)
    }

    fn store(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        self.routes.clone().execute(op, false).boxed()
    }

    fn read_part(&self, read: PartRead) -> BoxFuture<'static, Result<Option<Proven>, StoreError>> {
        self.routes.clone().read_part(read).boxed()
    }

    fn read_afresh(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        self.routes.clone().execute(op, true).boxed()
    }

    fn is_crowded(&self) -> bool {
        self.routes.is_crowded()
    }

    fn read_pack(&self, pack: PackId, range: Range<u32>) -> BoxFuture<'static, Option<Bytes>> {
        self.routes.clone().read_pack(pack, range).boxed()
    }

    fn dial_early(&self) {
        self.routes.dial_gateways();
    }

    fn shards(&self) -> Vec<ShardId> {
        self.dialer.cluster().shards().collect()
    }

    fn report(&self, report: Report) {
        self.reporter.report(report);
    }

    fn upload(&self, upload: Upload) -> BoxFuture<'static, Result<Uploaded, StoreError>> {
        self.routes.clone().upload(upload).boxed()
    }

    fn copy(
        &self,
        copy: crate::BlockCopy,
    ) -> BoxFuture<'static, Result<crate::Copied, StoreError>> {
        self.routes.clone().copy(copy).boxed()
    }

    fn hedges_uploads(&self) -> bool {
        baton_store::is_rados(&self.dialer.cluster().data_url)
    }

    fn upload_by_gateway(&self, upload: Upload) -> Option<Uploading> {
        self.routes.has_keys().then(|| self.routes.clone().upload_by_gateway(upload).boxed())
    }

    fn space(&self) -> BoxFuture<'static, Result<Space, StoreError>> {
        self.routes.clone().space().boxed()
    }
}
