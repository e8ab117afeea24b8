//! The real routes for blocks: the store if this process has opened it, the gateways, and the servers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_net::blocks::{BlockLink, Progress, Reply, Request, Sign, WIRE_OF_PARTS};
use baton_net::greeting::Purpose;
use baton_net::security::SessionSecret;
use baton_net::{Dialer, clock};
use baton_protocol::block::{Hint, PartRead};
use baton_protocol::pack::PackId;
use baton_protocol::store::{StoreError, StoreOp, StoreReply, StoreResult, Version};
use baton_protocol::{BlockId, Tick};
use baton_router::{Direction, NO_DETOUR, RouteId, Router, Tier, Trip, Weight};
use baton_store::Store;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::prices::Prices;
use crate::routing::{Failure, Routes, follow};
use crate::{BlockCopy, Copied, Proven, Space, Upload, Uploaded};

const WARNING_GAP: Duration = Duration::from_secs(60);
const NO_WAY_ROUND: &str = "only a read that may go elsewhere is sent there";

pub(crate) struct RealRoutes {
    dialer: Dialer,
    store: Option<(RouteId, Arc<dyn Store>)>,
    router: Arc<Mutex<Router>>,
    prices: Arc<Mutex<Prices>>,
    known: Mutex<Known>,
    /// Each upload that is under way has a clone. Whichever call dials a link, uploads may need it.
    uploading: Arc<()>,
    runtime: Handle,
}

#[derive(Default)]
struct Known {
    /// Of the roster that `peers` was made from.
    revision: Option<u64>,
    peers: BTreeMap<RouteId, Peer>,
    next_warning: BTreeMap<Warning, Tick>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Warning {
    Detour,
    Unreachable,
}

/// A gateway or a server. It is dialled when it is first needed.
struct Peer {
    address: String,
    link: Option<Arc<BlockLink>>,
}

impl RealRoutes {
    pub fn new(dialer: Dialer, store: Option<Arc<dyn Store>>) -> Arc<RealRoutes> {
        Arc::new(RealRoutes {
            router: Arc::new(Mutex::new(Router::with_seed(
                dialer.cluster().leases,
                fastrand::u64(..),
            ))),
            prices: Arc::default(),
            known: Mutex::default(),
            uploading: Arc::default(),
            store: store.map(|store| (RouteId::of("the store"), store)),
            runtime: Handle::current(),
            dialer,
        })
    }

    /// Reads or discards a block. A `fresh` read passes by the gateways' caches.
    pub async fn execute(self: Arc<Self>, op: StoreOp, fresh: bool) -> StoreResult {
        let attempt = |route, width| self.attempt(route, &op, (fresh, width != NO_DETOUR));
        if matches!(op, StoreOp::GetRange { .. }) && !fresh {
            return self.travel_round_heat(op.key(), Weight::Light, attempt).await;
        }
        let reply = self.travel(op.key(), Weight::Light, |it| attempt(it, NO_DETOUR)).await?;
        Ok(reply.expect(NO_WAY_ROUND))
    }

    pub async fn read_part(self: Arc<Self>, read: PartRead) -> Result<Option<Proven>, StoreError> {
        let attempt = |route, width| self.attempt_part(route, read, width);
        let weight = if read.is_awaited { Weight::Light } else { Weight::Ahead };
        self.travel_round_heat(&read.block.key(read.file), weight, attempt).await
    }

    /// An attempt is told the width of its request, and gives `None` if the block is too hot for that.
    async fn travel_round_heat<T, F: Future<Output = Result<Option<T>, Failure>>>(
        self: &Arc<Self>,
        key: &str,
        weight: Weight,
        attempt: impl Fn(RouteId, u8) -> F,
    ) -> Result<T, StoreError> {
        let (trip, width) = self.steered(key, weight, false);
        if let Some(reply) = self.follow(trip, |route| attempt(route, width)).await? {
            return Ok(reply);
        }
        let (trip, width) = self.steered(key, weight, true);
        Ok(self.follow(trip, |route| attempt(route, width)).await?.expect(NO_WAY_ROUND))
    }

    fn steered(&self, key: &str, weight: Weight, is_detour: bool) -> (Trip, u8) {
        self.follow_roster();
        let mut router = self.router.lock();
        let mut trip = router.begin(key, weight);
        let width = router.steer(clock::tick(), &mut trip, is_detour);
        (trip, width)
    }

    pub async fn upload(self: Arc<Self>, upload: Upload) -> Result<Uploaded, StoreError> {
        let (weight, _uploading) = (Weight::of_upload(upload.body.len()), self.uploading.clone());
        let (key, attempt) = (upload.routing_key(), |route| self.attempt_upload(route, &upload));
        match upload.overdraft {
            Some(_) => self.travel(&key, weight, attempt).await,
            None => self.follow(self.steered(&key, weight, false).0, attempt).await,
        }
    }

    pub async fn copy(self: Arc<Self>, copy: BlockCopy) -> Result<Copied, StoreError> {
        let (BlockCopy { file, block, original }, _uploading) = (copy, self.uploading.clone());
        let attempt = async |route| {
            if let Some(store) = self.store_at(route) {
                let copied = baton_store::copy_block(&**store, original, block.key(file)).await;
                let is_copied = copied.map_err(Failure::Store)?;
                self.router.lock().heard(clock::tick(), route);
                return Ok(if is_copied { Copied::Stored } else { Copied::Declined });
            }
            let request = Request::Copy { file, block, secret: self.secret(block)?, original };
            match self.carry(route, request, Bytes::new()).await?.0 {
                Reply::Done => Ok(Copied::Stored),
                Reply::OverLimit => Ok(Copied::OverLimit),
                Reply::Missing => Ok(Copied::Declined),
                _ => Err(unfitting()),
            }
        };
        self.travel(&block.key(file), Weight::of_upload(original.len as usize), &attempt).await
    }

    pub async fn read_pack(self: Arc<Self>, pack: PackId, range: Range<u32>) -> Option<Bytes> {
        let request = Request::Pack { pack, offset: range.start, len: range.end - range.start };
        let (key, ask) =
            (format!("pack/{}", pack.dir), |route| self.call(route, request, Bytes::new()));
        let answer = if self.has_keys() {
            // The router would choose the store, which has no packs.
            self.follow_roster();
            let rank =
                |(_, peer): &(&RouteId, &Peer)| RouteId::of(&format!("{key} {}", peer.address));
            let route = *self.known.lock().peers.iter().max_by_key(rank)?.0;
            ask(route).await.ok()
        } else {
            self.travel(&key, Weight::Light, ask).await.ok()
        };
        answer.filter(|(reply, _)| *reply == Reply::Found).map(|(_, body)| body)
    }

    pub fn dial_gateways(&self) {
        self.follow_roster();
        for gateway in self.dialer.cluster().gateways.iter().filter(|_| !self.has_keys()) {
            self.link(RouteId::of(&gateway.address));
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.router.lock().is_crowded(clock::tick())
    }

    pub fn has_keys(&self) -> bool {
        self.store.is_some()
    }

    pub async fn upload_by_gateway(
        self: Arc<Self>,
        upload: Upload,
    ) -> Result<Uploaded, StoreError> {
        let attempt = async |route| match self.store_at(route) {
            Some(_) => Err(Failure::Store(StoreError::Unavailable("it is being tried".into()))),
            None => self.attempt_upload(route, &upload).await,
        };
        self.travel(&upload.routing_key(), Weight::of_upload(upload.body.len()), &attempt).await
    }

    pub async fn space(self: Arc<Self>) -> Result<Space, StoreError> {
        let ask = async |route| {
            if let Some(store) = self.store_at(route) {
                let usage = store.usage().await.map_err(Failure::Store)?;
                return Ok(Space { total: usage.total, available: usage.available });
            }
            match self.call(route, Request::Space, Bytes::new()).await? {
                (Reply::Space { total, available }, _) => Ok(Space { total, available }),
                _ => Err(unfitting()),
            }
        };
        self.travel("space", Weight::Light, ask).await
    }

    async fn travel<T, F: Future<Output = Result<T, Failure>>>(
        self: &Arc<Self>,
        key: &str,
        weight: Weight,
        attempt: impl Fn(RouteId) -> F,
    ) -> Result<T, StoreError> {
        self.follow_roster();
        let trip = self.router.lock().begin(key, weight);
        self.follow(trip, attempt).await
    }

    async fn follow<T, F: Future<Output = Result<T, Failure>>>(
        self: &Arc<Self>,
        trip: Trip,
        attempt: impl Fn(RouteId) -> F,
    ) -> Result<T, StoreError> {
        // Gateways hang up on a client that they will not serve, which would look like an outage without end.
        follow(self, trip, attempt).await.map_err(|error| {
            match self.dialer.revoked().now_or_never() {
                Some(()) => StoreError::Refused(baton_net::Error::Revoked.to_string()),
                None => {
                    self.dialer.denial().map_or(error, |it| StoreError::Refused(it.to_string()))
                }
            }
        })
    }

    /// `None` if the block is too hot for that gateway.
    async fn attempt(
        &self,
        route: RouteId,
        op: &StoreOp,
        (fresh, may_go_elsewhere): (bool, bool),
    ) -> Result<Option<StoreReply>, Failure> {
        if let Some(store) = self.store_at(route) {
            return self.ask_the_store(route, store, op.clone()).await.map(Some);
        }
        let (file, block) = BlockId::from_key(op.key()).expect("clients ask only for blocks");
        let request = match *op {
            StoreOp::GetRange { offset, len, .. } => Request::Read {
                file,
                block,
                offset: offset as u32,
                len: len as u32,
                fresh,
                may_go_elsewhere,
            },
            StoreOp::Delete { .. } => Request::Discard { file, block, secret: self.secret(block)? },
            _ => unreachable!("a client reads a range of a block, or discards it"),
        };
        let version = Version(String::new());
        match (self.carry(route, request, Bytes::new()).await?, request) {
            ((Reply::Found, body), Request::Read { .. }) => {
                Ok(Some(StoreReply::Found { body, version }))
            }
            ((Reply::Hot, _), Request::Read { may_go_elsewhere: true, .. }) => {
                let among_all = Hint { queue_micros: 0, width: u8::MAX };
                self.router.lock().hinted(clock::tick(), route, op.key(), among_all);
                Ok(None)
            }
            ((Reply::Missing, _), Request::Read { .. }) => Ok(Some(StoreReply::Missing)),
            ((Reply::Done, _), Request::Discard { .. }) => Ok(Some(StoreReply::Deleted)),
            _ => Err(unfitting()),
        }
    }

    /// The same for a part. The store, and a gateway of the last release, send whole stripes.
    async fn attempt_part(
        &self,
        route: RouteId,
        mut read: PartRead,
        width: u8,
    ) -> Result<Option<Option<Proven>>, Failure> {
        let may_go_elsewhere = width != NO_DETOUR;
        if self.store_at(route).is_some() || self.wire(route).await? < WIRE_OF_PARTS {
            let reply =
                self.attempt(route, &read.of_the_store(), (false, may_go_elsewhere)).await?;
            return Ok(reply.map(|reply| Proven::of_reply(read, reply)));
        }
        let (began, extra) = (clock::tick(), read.wanted.len() - read.needed.len());
        if !read.needed.is_empty() && !self.prices.lock().are_worth_it(began, extra, read.saves) {
            read.wanted = read.needed;
        }
        let bid = self.prices.lock().bid(read.saves);
        let request = Request::Part { read, bid, width };
        match self.carry(route, request, Bytes::new()).await? {
            (Reply::Part { sent, hint, .. }, body) => {
                let now = clock::tick();
                self.router.lock().hinted(now, route, &read.block.key(read.file), hint);
                if may_go_elsewhere && sent.is_empty() && !read.needed.is_empty() {
                    return Ok(None);
                }
                self.prices.lock().waited(now, now - began);
                if sent != read.wanted {
                    self.router.lock().heard_of_a_crowd(now);
                }
                Ok(Some(Some(Proven { span: sent, body })))
            }
            (Reply::Missing, _) => Ok(Some(None)),
            _ => Err(unfitting()),
        }
    }

    async fn attempt_upload(&self, route: RouteId, upload: &Upload) -> Result<Uploaded, Failure> {
        if let Some(store) = self.store_at(route) {
            self.ask_the_store(route, store, upload.clone().into_put()).await?;
            return Ok(Uploaded::Stored);
        }
        let (file, block, secret) = (upload.file, upload.block, self.secret(upload.block)?);
        let request = match upload.overdraft {
            None => Request::Write { file, block, secret },
            Some(batch) => Request::Overdraw { file, block, secret, batch },
        };
        match self.carry(route, request, upload.body.clone()).await?.0 {
            Reply::Done => Ok(Uploaded::Stored),
            Reply::OverLimit => Ok(Uploaded::OverLimit),
            _ => Err(unfitting()),
        }
    }

    async fn ask_the_store(
        &self,
        route: RouteId,
        store: &Arc<dyn Store>,
        op: StoreOp,
    ) -> Result<StoreReply, Failure> {
        let reply = store.execute(op).await.map_err(Failure::Store)?;
        self.router.lock().heard(clock::tick(), route);
        Ok(reply)
    }

    fn store_at(&self, route: RouteId) -> Option<&Arc<dyn Store>> {
        self.store.as_ref().filter(|(id, _)| *id == route).map(|(_, store)| store)
    }

    fn secret(&self, block: BlockId) -> Result<SessionSecret, Failure> {
        let ended = || Failure::Store(StoreError::Unavailable("the session has ended".into()));
        self.dialer.secret_of(block.session).ok_or_else(ended)
    }

    /// A call that concerns a block.
    async fn carry(
        &self,
        route: RouteId,
        request: Request,
        body: Bytes,
    ) -> Result<(Reply, Bytes), Failure> {
        let answer = self.call(route, request, body).await?;
        if self.store.is_some() {
            self.warn(
                Warning::Detour,
                "the store answers servers and not this machine, so blocks go by them",
            );
        }
        Ok(answer)
    }

    async fn call(
        &self,
        route: RouteId,
        request: Request,
        body: Bytes,
    ) -> Result<(Reply, Bytes), Failure> {
        let link = self.link(route).ok_or_else(gone)?;
        tracing::trace!("to a gateway: {request:?}");
        match link.call(request, body).await.map_err(|why| self.unreachable(why))? {
            (Reply::Failed(error), _) => Err(Failure::Store(error)),
            answer => Ok(answer),
        }
    }

    async fn wire(&self, route: RouteId) -> Result<u16, Failure> {
        self.link(route).ok_or_else(gone)?.wire().await.map_err(|why| self.unreachable(why))
    }

    fn unreachable(&self, why: String) -> Failure {
        self.warn(Warning::Unreachable, &why);
        Failure::Unreachable(why)
    }

    fn link(&self, route: RouteId) -> Option<Arc<BlockLink>> {
        let mut known = self.known.lock();
        let Peer { address, link } = known.peers.get_mut(&route)?;
        if link.as_ref().is_none_or(|link| link.is_broken()) {
            let _context = self.runtime.enter();
            let (router, prices) = (self.router.clone(), self.prices.clone());
            let heard = move |sign| {
                let (now, mut router) = (clock::tick(), router.lock());
                let (direction, Progress { bytes, took }) = match sign {
                    Sign::Life => return router.heard(now, route),
                    Sign::Crowded => return router.heard_of_a_crowd(now),
                    Sign::Sent(progress) => (Direction::Up, progress),
                    Sign::Received(progress) => {
                        prices.lock().received(now, progress);
                        (Direction::Down, progress)
                    }
                };
                router.carried(now, route, direction, bytes, took);
            };
            let is_uploading = Arc::strong_count(&self.uploading) > 1;
            let purpose = if is_uploading { Purpose::Uploads } else { Purpose::Blocks };
            *link = Some(Arc::new(BlockLink::dial_for(
                purpose,
                self.dialer.clone(),
                address.clone(),
                heard,
            )));
        }
        link.clone()
    }

    fn follow_roster(&self) {
        let (cluster, mut known) = (self.dialer.cluster(), self.known.lock());
        if known.revision.replace(cluster.revision) == Some(cluster.revision) {
            return;
        }
        let gateways = cluster.gateways.iter().map(|it| (&it.address, Tier::Gateway));
        let servers = cluster.servers.iter().map(|it| (&it.address, Tier::Server));
        let mut before = std::mem::take(&mut known.peers);
        let mut routes = Vec::from_iter(self.store.iter().map(|(id, _)| (*id, Tier::Store)));
        for (address, tier) in gateways.chain(servers).filter(|(address, _)| !address.is_empty()) {
            let id = RouteId::of(address);
            let link = before.remove(&id).and_then(|peer| peer.link);
            known.peers.insert(id, Peer { address: address.clone(), link });
            routes.push((id, tier));
        }
        self.router.lock().set_routes(routes);
    }

    fn warn(&self, kind: Warning, what: &str) {
        let (now, mut known) = (clock::tick(), self.known.lock());
        let next = known.next_warning.entry(kind).or_default();
        if now >= *next {
            *next = now + WARNING_GAP;
            tracing::warn!("{what}");
        }
    }
}

fn gone() -> Failure {
    Failure::Unreachable("the gateway has left the cluster".into())
}

fn unfitting() -> Failure {
    Failure::Unreachable("the gateway's answer does not fit the question".into())
}

impl Routes for RealRoutes {
    fn router(&self) -> &Mutex<Router> {
        &self.router
    }

    fn now(&self) -> Tick {
        clock::tick()
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let _context = self.runtime.enter();
        tokio::time::sleep(duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    async fn probe(&self, route: RouteId) -> bool {
        match self.store_at(route) {
            Some(store) => baton_store::answers(&**store).await,
            None => self.call(route, Request::Probe, Bytes::new()).await.is_ok(),
        }
    }
}
