//! Gateways, and the routes to them. The account of uncommitted blocks is the real gateway's, and
//! clients choose routes with the real router. The links, the store's side and the servers'
//! settlement are stood in for.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use baton_client::routing::{Failure, Routes, route};
use baton_client::{Client, Upload, Uploaded};
use baton_gateway::Limits;
use baton_gateway::delays::{Delays, SLOW};
use baton_gateway::uploads::{AUDIT_GAP, Key, Uploads};
use baton_net::admin::{SETTLE_PATIENCE, Unsettled};
use baton_net::blocks::HEARTBEAT;
use baton_protocol::store::{Condition, Delayed, StoreError, StoreOp, StoreReply, StoreResult};
use baton_protocol::{BlockId, Id, Tick};
use baton_router::{RouteId, Router, Tier, Weight};
use baton_shard::Canary;
use futures::channel::{mpsc, oneshot};
use futures::future::{BoxFuture, Either, join_all, select};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::Cluster;
use crate::trace;
use crate::world::{Machine, Net, Pid, Room, Store, now, sleep, sleep_until, within, world};

/// All the gateways of a cluster.
pub struct Gateways {
    limits: Limits,
    /// Clients are dealt this many credentials.
    credentials: u64,
    running: RefCell<Vec<Rc<Gateway>>>,
    /// The servers' part in settlements is played by this client.
    auditor: Client,
    /// Uploads queue for one disk, and each takes this long.
    pub upload_time: Cell<Duration>,
    disk_is_free_at: Cell<Duration>,
}

/// One life of one gateway.
struct Gateway {
    pid: Pid,
    uploads: RefCell<Uploads>,
    delays: RefCell<Delays>,
    /// When the question about uploads was asked that is not answered yet.
    question: Cell<Option<Tick>>,
}

#[derive(Clone)]
enum Request {
    /// A read or a discard.
    Store(StoreOp),
    Upload(Upload),
    Probe,
}

enum Reply {
    Store(StoreReply),
    Uploaded(Uploaded),
}

type Answer = Result<Reply, Failure>;

impl Cluster {
    /// Clients that start from now on have no keys to the store.
    pub fn start_gateways(&self, count: usize, limits: Limits, credentials: u64) -> Rc<Gateways> {
        let (running, upload_time, disk_is_free_at) = Default::default();
        let auditor = self.client().client;
        let gateways =
            Gateways { limits, credentials, running, auditor, upload_time, disk_is_free_at };
        let gateways = Rc::new(gateways);
        gateways.running.replace((0..count).map(|number| gateways.start(number)).collect());
        self.gateways.get_or_init(|| gateways).clone()
    }

    /// Real clients go by the servers when no gateway works. These cannot, so nor does their canary.
    pub(super) fn canary(&self) -> Canary {
        let Some(all) = self.gateways.get() else {
            return world().store.canary(Duration::ZERO, Delayed::default());
        };
        let (running, mut delayed) = (all.running.borrow(), Delayed::default());
        let live = || running.iter().filter(|it| it.pid.is_alive() && !it.pid.is_paused());
        live().for_each(|it| delayed.merge(it.delays.borrow_mut().lately(it.tick())));
        let works = |gateway: &Rc<Gateway>| {
            let reaches = |other| world().net.reaches(gateway.pid.machine(), other);
            reaches(Machine::Store) && self.clients().all(reaches)
        };
        match world().store.canary(all.backlog() + all.upload_time.get(), delayed) {
            Canary::Prompt { took, .. }
                if took > self.settings.leases.read || !live().any(works) =>
            {
                Canary::Slow
            }
            canary => canary,
        }
    }
}

impl Gateways {
    pub fn pids(&self) -> Vec<Pid> {
        self.running.borrow().iter().map(|gateway| gateway.pid).collect()
    }

    /// Starts the gateway with no memory, unless it is running.
    pub fn revive(&self, number: usize) {
        if !self.pids()[number].is_alive() {
            self.running.borrow_mut()[number] = self.start(number);
        }
    }

    /// How long the uploads that are queued for the disk will take.
    pub fn backlog(&self) -> Duration {
        self.disk_is_free_at.get().saturating_sub(now())
    }

    fn start(&self, number: usize) -> Rc<Gateway> {
        let pid = Pid::start(Machine::Gateway(number), 0);
        let gateway = Rc::new(Gateway {
            pid,
            uploads: Uploads::new(self.limits).into(),
            delays: RefCell::default(),
            question: Cell::default(),
        });
        pid.detach(gateway.clone().audit(self.auditor.clone()));
        gateway
    }

    /// One call of a client's, with the heartbeats that the client hears meanwhile.
    async fn call(
        self: Rc<Self>,
        routes: &KeylessRoutes,
        number: usize,
        request: Request,
    ) -> Answer {
        let (client, machine) = (routes.pid.machine(), Machine::Gateway(number));
        travel(client, machine).await;
        let gateway = self.running.borrow()[number].clone();
        let (pid, heard) =
            (gateway.pid, || routes.router.lock().heard(routes.now(), id_of(number)));
        let credential = routes.client as u64 % self.credentials;
        let work = pid.spawn(async move { gateway.answer(&self, credential, request).await });
        let heartbeats = async {
            let _for_the_whole_link = routes.heartbeats[number].lock().await;
            while pid.spawn(heartbeat_is_due(machine)).await.is_some() {
                travel(machine, client).await;
                heard();
            }
        };
        let answer = match select(work, heartbeats.boxed_local()).await {
            Either::Left((answer, _)) => answer,
            Either::Right(((), _)) => None,
        };
        travel(machine, client).await;
        let answer = answer.ok_or_else(|| Failure::Unreachable("the gateway is dead".into()))?;
        answer.map_err(Failure::Store).inspect(|_| heard())
    }

    async fn queue_for_the_disk(&self) {
        let done = now() + self.backlog() + self.upload_time.get();
        self.disk_is_free_at.set(done);
        sleep_until(done).await;
    }
}

fn id_of(gateway: usize) -> RouteId {
    RouteId::of(&gateway.to_string())
}

async fn travel(from: Machine, to: Machine) {
    sleep(world().net.delay(from, to)).await;
    Net::until_reaches(from, to).await;
}

/// A gateway sends none while its store is silent.
async fn heartbeat_is_due(gateway: Machine) {
    sleep(HEARTBEAT).await;
    Net::until_reaches(gateway, Machine::Store).await;
    sleep_until(world().store.stalled_until.get()).await;
}

impl Gateway {
    fn tick(&self) -> Tick {
        self.pid.now().tick
    }

    async fn answer(
        &self,
        all: &Gateways,
        credential: u64,
        request: Request,
    ) -> Result<Reply, StoreError> {
        match request {
            Request::Upload(upload) => {
                self.upload(all, credential, upload).await.map(Reply::Uploaded)
            }
            Request::Store(StoreOp::Delete { key }) => {
                let key = BlockId::from_key(&key).expect("only blocks are discarded");
                match self.uploads.borrow_mut().discard(self.tick(), credential, key) {
                    true => Ok(Reply::Store(StoreReply::Deleted)),
                    false => Err(StoreError::Unavailable("too many discards".into())),
                }
            }
            Request::Store(read) => Store::execute(self.pid, read).await.map(Reply::Store),
            Request::Probe => match Store::execute(self.pid, peek("data/probe.0".into())).await {
                Err(silence @ StoreError::Unavailable(_)) => Err(silence),
                _ => Ok(Reply::Store(StoreReply::Missing)),
            },
        }
    }

    async fn upload(
        &self,
        all: &Gateways,
        credential: u64,
        Upload { file, block, body, overdraft }: Upload,
    ) -> Result<Uploaded, StoreError> {
        let (key, bytes) = (block.key(file), body.len() as u64);
        if !self.uploads.borrow_mut().begin(
            self.tick(),
            credential,
            (file, block),
            bytes,
            overdraft,
        ) {
            trace!(self.pid.machine(), "{key} is over the limit, with overdraft {overdraft:?}");
            world().trace.count("gateways: uploads over the limit");
            let is_not_at_fault = |batch| {
                self.uploads.borrow().waits_for_neighbours(block.session, credential, batch)
                    || self.question.get().is_some_and(|asked| self.tick() - asked > SLOW)
            };
            if overdraft.is_some_and(is_not_at_fault) {
                self.delays.borrow_mut().note(self.tick(), block.session);
            }
            let is_full = overdraft.is_some() && world().store.room.get() != Room::Plenty;
            let cut_off = self.uploads.borrow().cut_off(self.tick());
            return if is_full {
                Err(StoreError::Full)
            } else {
                cut_off.map_or(Ok(Uploaded::OverLimit), Err)
            };
        }
        world().trace.count(match overdraft {
            Some(_) => "gateways: uploads that could overdraw",
            None => "gateways: uploads",
        });
        all.queue_for_the_disk().await;
        let put = StoreOp::Put { key: key.clone(), body: body.clone(), when: Condition::Absent };
        let mut result = Store::execute(self.pid, put).await;
        if result == Err(StoreError::Lost) {
            result = Store::execute(self.pid, StoreOp::Get { key }).await;
        }
        self.uploads.borrow_mut().end(self.tick(), (file, block));
        match result? {
            StoreReply::Missing => return Err(StoreError::Unavailable("it was deleted".into())),
            StoreReply::Found { body: present, .. } => {
                assert!(present == body, "a name was reused")
            }
            _ => {}
        }
        Ok(Uploaded::Stored)
    }

    async fn audit(self: Rc<Self>, auditor: Client) {
        loop {
            sleep(AUDIT_GAP).await;
            self.uploads.borrow().check_invariants();
            let (asked_at, mut files) = (self.tick(), BTreeMap::<Id, Vec<Unsettled>>::new());
            for upload in self.uploads.borrow_mut().take_due(asked_at) {
                files.entry(upload.file).or_default().push(upload);
            }
            let settle =
                |(file, uploads)| within(SETTLE_PATIENCE, self.settle(&auditor, file, uploads));
            self.question.set(Some(asked_at));
            let settled = join_all(files.into_iter().map(settle)).await;
            self.question.set(None);
            for keys in settled.into_iter().flatten().flatten() {
                self.uploads.borrow_mut().settle(asked_at, &keys);
            }
        }
    }

    /// The uploads that are committed or gone, as a server would find them.
    async fn settle(
        &self,
        auditor: &Client,
        file: Id,
        uploads: Vec<Unsettled>,
    ) -> Option<Vec<Key>> {
        let blocks = uploads.iter().map(|upload| upload.block).collect();
        let unused = auditor.find_unused(file, blocks).await.ok()?;
        let garbage = auditor.find_garbage(file, unused.clone()).await.ok()?;
        let is_settled = async |&Unsettled { block, is_discarded, .. }| {
            let op = match unused.contains(&block) {
                false => return Some((file, block)),
                true if is_discarded || garbage.contains(&block) => {
                    world().trace.count("gateways: blocks deleted");
                    StoreOp::Delete { key: block.key(file) }
                }
                true => peek(block.key(file)),
            };
            let reply = Store::execute(self.pid, op).await;
            matches!(reply, Ok(StoreReply::Deleted | StoreReply::Missing)).then_some((file, block))
        };
        Some(join_all(uploads.iter().map(&is_settled)).await.into_iter().flatten().collect())
    }
}

fn peek(key: String) -> StoreOp {
    StoreOp::GetRange { key, offset: 0, len: 1 }
}

/// One client's routes.
pub(super) struct KeylessRoutes {
    client: usize,
    pid: Pid,
    router: Mutex<Router>,
    /// By gateway. A link has one stream of heartbeats, however many calls it carries.
    heartbeats: Vec<futures::lock::Mutex<()>>,
    /// The gateways are not `Send`, so a task of the client's calls them on its behalf.
    calls: mpsc::UnboundedSender<(RouteId, Request, oneshot::Sender<Answer>)>,
}

impl KeylessRoutes {
    /// `None` if the cluster has no gateways.
    pub fn start(cluster: &Cluster, client: usize, pid: Pid) -> Option<Arc<KeylessRoutes>> {
        let gateways = cluster.gateways.get()?.clone();
        let ids: Vec<_> = (0..gateways.pids().len()).map(id_of).collect();
        let mut router = Router::new(cluster.settings.leases);
        router.set_routes(ids.iter().map(|id| (*id, Tier::Gateway)));
        let (calls, mut wanted) = mpsc::unbounded();
        let (router, heartbeats) = (Mutex::new(router), ids.iter().map(|_| ().into()).collect());
        let routes = Arc::new(KeylessRoutes { client, pid, router, heartbeats, calls });
        let ours = routes.clone();
        pid.detach(async move {
            while let Some((id, request, answer)) = wanted.next().await {
                let number = ids.iter().position(|it| *it == id).expect("a known route");
                let (gateways, routes) = (gateways.clone(), ours.clone());
                pid.detach(async move {
                    drop(answer.send(gateways.call(&routes, number, request).await));
                });
            }
        });
        Some(routes)
    }

    pub async fn store(self: Arc<Self>, op: StoreOp) -> StoreResult {
        let attempt = |id| self.call(id, Request::Store(op.clone()));
        match route(&self, op.key(), Weight::Light, attempt).await? {
            Reply::Store(reply) => Ok(reply),
            Reply::Uploaded(_) => unreachable!("nothing was uploaded"),
        }
    }

    pub async fn upload(self: Arc<Self>, upload: Upload) -> Result<Uploaded, StoreError> {
        let attempt = |id| self.call(id, Request::Upload(upload.clone()));
        let weight = Weight::of_upload(upload.body.len());
        match route(&self, &upload.routing_key(), weight, attempt).await? {
            Reply::Uploaded(uploaded) => Ok(uploaded),
            Reply::Store(_) => unreachable!("only a block was uploaded"),
        }
    }

    async fn call(&self, id: RouteId, request: Request) -> Answer {
        let (answer, answered) = oneshot::channel();
        drop(self.calls.unbounded_send((id, request, answer)));
        answered.await.unwrap_or_else(|_| Err(Failure::Unreachable("we are dead".into())))
    }
}

impl Routes for KeylessRoutes {
    fn router(&self) -> &Mutex<Router> {
        &self.router
    }

    fn now(&self) -> Tick {
        self.pid.now().tick
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.pid.sleep_until(self.now() + duration).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.pid.detach(task);
    }

    async fn probe(&self, route: RouteId) -> bool {
        self.call(route, Request::Probe).await.is_ok()
    }
}
