//! The [`Host`] of real clocks, sockets and stores, on Tokio.

use std::sync::Arc;
use std::time::Duration;

use baton_net::problems::{Problems, Report};
use baton_net::{Dialer, clock};
use baton_protocol::store::{StoreError, StoreOp, StoreResult};
use baton_protocol::{Leases, SessionId, ShardId, Tick, Timestamp};
use baton_store::Store;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use tokio::runtime::Handle;

use crate::proxy_fallback::ProxyFallback;
use crate::reporter::Reporter;
use crate::{Host, Link, Space};

/// One is enough for all the clients of a process.
pub struct RealHost {
    dialer: Dialer,
    store: Arc<dyn Store>,
    proxy_fallback: Arc<ProxyFallback>,
    reporter: Reporter,
    runtime: Handle,
}

#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    #[error(transparent)]
    Cluster(#[from] baton_net::Error),
    #[error("clients read and write file data in the store themselves, but: {0}")]
    Store(baton_store::OpenError),
}

impl RealHost {
    /// Finds the cluster through any of the `addresses`, each `HOST:PORT`, and opens its store.
    pub async fn connect(addresses: &[String]) -> Result<Arc<RealHost>, ConnectError> {
        RealHost::through(Dialer::connect(addresses).await?).await
    }

    /// For a dialer with a credential other than the one that `BATON_CREDENTIAL` names.
    pub async fn through(dialer: Dialer) -> Result<Arc<RealHost>, ConnectError> {
        let store =
            baton_store::open(&dialer.cluster().data_url).await.map_err(ConnectError::Store)?;
        Ok(RealHost::new(dialer, store))
    }

    /// Its clients' tasks run on the calling runtime.
    pub fn new(dialer: Dialer, store: Arc<dyn Store>) -> Arc<RealHost> {
        Arc::new(RealHost {
            reporter: Reporter::new(dialer.clone()),
            dialer,
            store,
            proxy_fallback: Arc::new(ProxyFallback::new()),
            runtime: Handle::current(),
        })
    }

    /// What has lately gone wrong for the clients of this process.
    pub fn problems(&self) -> Arc<Problems> {
        self.reporter.problems.clone()
    }

    pub fn dialer(&self) -> &Dialer {
        &self.dialer
    }
}

impl Host for RealHost {
    fn now(&self) -> Tick {
        clock::tick()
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

    fn has_witnesses(&self) -> bool {
        self.dialer.cluster().has_witnesses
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
        Box::pin(async move {
            let dialled = dialer.dial(shard, session, &name).await;
            let (sender, mut receiver) = dialled.map_err(|error| error.to_string())?;
            let send = Box::new(move |message| {
                sender.send(&message);
                true
            });
            let receive =
                futures::stream::poll_fn(move |cx| receiver.poll_recv(cx).map(Result::ok));
            Ok(Link { send, receive: receive.boxed() })
        })
    }

    fn store(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        let (store, dialer, proxy_fallback) =
            (self.store.clone(), self.dialer.clone(), self.proxy_fallback.clone());
        Box::pin(async move { proxy_fallback.execute(&*store, &dialer, op).await })
    }

    fn report(&self, report: Report) {
        self.reporter.report(report);
    }

    fn space(&self) -> BoxFuture<'static, Result<Space, StoreError>> {
        let store = self.store.clone();
        Box::pin(async move {
            let usage = store.usage().await?;
            Ok(Space { total: usage.total, available: usage.available })
        })
    }
}
