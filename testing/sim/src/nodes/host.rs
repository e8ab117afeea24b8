//! The client library's view of the simulated world.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{BlockCopy, Copied, Host, Link, Space, Upload, Uploaded, Uploading};
use baton_protocol::message::Rights;
use baton_protocol::pack::PackId;
use baton_protocol::store::{StoreError, StoreOp, StoreResult};
use baton_protocol::{Leases, SessionId, ShardId, Tick, Timestamp};
use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryFutureExt};

use super::gateway::KeylessRoutes;
use super::packs::PackReader;
use super::{Cluster, Settings};
use crate::world::{Pid, Store};

pub struct SimulatedHost {
    number: usize,
    pid: Pid,
    leases: Leases,
    hedges: bool,
    shards: Vec<ShardId>,
    rights: Rights,
    /// `None` if it has keys to the store.
    routes: Option<Arc<KeylessRoutes>>,
    packs: PackReader,
    /// The cluster is not `Send`, so a task of the client's dials on its behalf.
    dials: mpsc::UnboundedSender<(ShardId, oneshot::Sender<Link>)>,
}

/// So that a trace's sessions read as its clients do.
pub fn session_of(client: usize) -> SessionId {
    SessionId(0xc0_0000 + client as u64)
}

impl SimulatedHost {
    pub fn start(cluster: &Cluster, number: usize, pid: Pid) -> Arc<SimulatedHost> {
        let (dials, mut wanted) = mpsc::unbounded::<(ShardId, oneshot::Sender<Link>)>();
        let Settings { leases, hedges, .. } = cluster.settings;
        let (rights, packs) = (cluster.rights_of(number), PackReader::start(cluster, pid));
        let shards = cluster.shards().collect();
        let (routes, cluster) = (KeylessRoutes::start(cluster, number, pid), cluster.clone());
        pid.detach(async move {
            while let Some((shard, answer)) = wanted.next().await {
                let cluster = cluster.clone();
                pid.detach(async move {
                    if let Some(link) = super::link::dial(&cluster, number, pid, shard).await {
                        drop(answer.send(link));
                    }
                });
            }
        });
        Arc::new(SimulatedHost {
            number,
            pid,
            leases,
            hedges,
            shards,
            packs,
            rights,
            routes,
            dials,
        })
    }
}

impl Host for SimulatedHost {
    fn now(&self) -> Tick {
        self.pid.now().tick
    }

    fn wall(&self) -> Timestamp {
        self.pid.now().wall
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.pid.sleep_until(self.now() + duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.pid.detach(task);
    }

    fn leases(&self) -> Leases {
        self.leases
    }

    fn shards(&self) -> Vec<ShardId> {
        self.shards.clone()
    }

    fn hedges_uploads(&self) -> bool {
        self.hedges
    }

    fn rights(&self) -> Rights {
        self.rights.clone()
    }

    fn checks_invariants(&self) -> bool {
        true
    }

    fn new_session(&self) -> SessionId {
        session_of(self.number)
    }

    fn dial(
        &self,
        shard: ShardId,
        _: SessionId,
        _: &str,
    ) -> BoxFuture<'static, Result<Link, String>> {
        let (answer, link) = oneshot::channel();
        drop(self.dials.unbounded_send((shard, answer)));
        link.map(|link| link.map_err(|_| "no server answered".into())).boxed()
    }

    fn store(&self, op: StoreOp) -> BoxFuture<'static, StoreResult> {
        match &self.routes {
            Some(routes) => routes.clone().store(op).boxed(),
            None => Store::execute(self.pid, op).boxed(),
        }
    }

    fn upload(&self, upload: Upload) -> BoxFuture<'static, Result<Uploaded, StoreError>> {
        match &self.routes {
            Some(routes) => routes.clone().upload(upload).boxed(),
            None => {
                Store::execute(self.pid, upload.into_put()).map_ok(|_| Uploaded::Stored).boxed()
            }
        }
    }

    fn copy(&self, copy: BlockCopy) -> BoxFuture<'static, Result<Copied, StoreError>> {
        super::copies::by(self, copy)
    }

    fn upload_by_gateway(&self, upload: Upload) -> Option<Uploading> {
        self.routes.is_none().then(|| {
            let put = Store::execute_for(self.pid, upload.block.session, upload.into_put());
            put.map_ok(|_| Uploaded::Stored).boxed()
        })
    }

    fn read_pack(&self, id: PackId, range: Range<u32>) -> BoxFuture<'static, Option<Bytes>> {
        self.packs.read(id, range)
    }

    fn space(&self) -> BoxFuture<'static, Result<Space, StoreError>> {
        std::future::ready(Ok(Space { total: 1 << 40, available: 1 << 39 })).boxed()
    }
}
