//! An object store that keeps the contract of [`baton_protocol::store`], and nothing beyond it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::Future;
use std::time::Duration;

use baton_gateway::delays::{Delays, SLOW};
use baton_protocol::store::{
    Condition, Delayed, StoreError, StoreOp, StoreReply, StoreResult, Version,
};
use baton_protocol::{SessionId, ShardId, Tick};
use baton_shard::Canary;
use bytes::Bytes;

use super::{
    Machine, Net, Pid, Traffic, Weather, ms, now, secs, sleep, sleep_until, within, world,
};
use crate::trace;

/// When a caller is told that the store did not answer. The operation goes on.
const TIMEOUT: Duration = secs(5);
/// How long after its caller gave up a write may still land.
const LATE_MAX: Duration = secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    Plenty,
    OnlyForMetadata,
    /// As that, and shards keep what is left for deletions.
    OnlyToDelete,
    None,
}

/// What the store says no to, as it does when keys are withdrawn or it turns read-only.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusing {
    Blocks,
    Writes,
    /// The appends of one shard.
    Log(ShardId),
    Everything,
}

pub struct Store {
    pub refusing: Cell<Option<Refusing>>,
    pub weather: Cell<Weather>,
    pub room: Cell<Room>,
    /// Nothing happens before this time.
    pub stalled_until: Cell<Duration>,
    /// Versions are hashes of the content, as with S3, so that an old one can match again.
    pub etags: Cell<bool>,
    /// What delays the clients' blocks is their own links, so no server vouches for them.
    pub are_links_thin: Cell<bool>,
    /// The blocks that are only there to be copied. No file has them.
    pub originals: RefCell<BTreeMap<baton_protocol::BlockHash, Bytes>>,
    objects: RefCell<BTreeMap<String, (Bytes, Version)>>,
    /// Each key that was ever damaged, with the true object until it is put back, replaced or deleted.
    damaged: RefCell<BTreeMap<String, Option<(Bytes, Version)>>>,
    writes: Cell<u64>,
    /// What the servers would say of the uploads that clients with keys have handed to them.
    delays: RefCell<Delays>,
}

impl Default for Store {
    fn default() -> Store {
        Store {
            originals: RefCell::default(),
            weather: Cell::new(Weather::calm(Duration::from_micros(400))),
            room: Cell::new(Room::Plenty),
            refusing: Cell::default(),
            stalled_until: Cell::default(),
            etags: Cell::default(),
            are_links_thin: Cell::default(),
            objects: RefCell::default(),
            damaged: RefCell::default(),
            writes: Cell::default(),
            delays: RefCell::default(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Mishap {
    NeverLands,
    LandsLate,
    LandsUnannounced,
    /// The backend's own retry finds the first try there.
    LosesToItself,
}

fn unknown() -> StoreResult {
    Err(StoreError::Unavailable("timed out".into()))
}

fn refused() -> StoreResult {
    Err(StoreError::Refused("access denied".into()))
}

impl Store {
    /// The operation outlives both its caller and the future.
    pub fn execute(by: Pid, op: StoreOp) -> impl Future<Output = StoreResult> + Send + 'static {
        let (answer, answered) = futures::channel::oneshot::channel();
        if by.is_alive() {
            Pid::DIRECTOR.detach(async move {
                if let Some(result) = Store::carry_out(by, op).await {
                    drop(answer.send(result));
                }
            });
        }
        let patience = sleep(TIMEOUT);
        async move {
            let answer = within(TIMEOUT, answered).await.and_then(Result::ok);
            if answer.is_none() {
                patience.await;
            }
            answer.unwrap_or_else(unknown)
        }
    }

    /// A server's put for this client. The store is as slow with it as with the client's own.
    pub fn execute_for(
        by: Pid,
        session: SessionId,
        op: StoreOp,
    ) -> impl Future<Output = StoreResult> + Send + 'static {
        let put = Pid::DIRECTOR.spawn(async move {
            let wait = world().store.delays.borrow_mut().begin(session, Tick(0) + now() + SLOW);
            let result = Store::execute(by, op).await;
            world().store.delays.borrow_mut().end(Tick(0) + now(), wait);
            result
        });
        async { put.await.unwrap_or_else(unknown) }
    }

    async fn carry_out(caller: Pid, op: StoreOp) -> Option<StoreResult> {
        let (world, by) = (world(), caller.machine());
        let (store, weather) = (&world.store, world.store.weather.get());
        let verdict = world.rules.judge(Traffic::Store { by, op: &op });
        sleep(world.net.delay(by, Machine::Store) + weather.draw()).await;
        (caller.gets_it_out().await && verdict.passes().await).then_some(())?;
        Net::until_reaches(by, Machine::Store).await;
        sleep_until(store.stalled_until.get()).await;

        use Mishap::*;
        let mishaps = [NeverLands, LandsLate, LandsUnannounced, LosesToItself];
        let mishap = world.dice.chance(weather.lossy).then(|| world.dice.pick(&mishaps));
        if let Some(mishap) = mishap {
            world.trace.count("store: unknown outcomes");
            trace!(Machine::Store, "{mishap:?}: {by:?} {}", describe(&op));
        }
        let result = match mishap {
            // The backend's first try landed, and its second met the refusal.
            Some(LosesToItself) if store.refuses(&op) => store.apply(by, &op).and(refused()),
            _ if store.refuses(&op) => refused(),
            None => store.apply(by, &op),
            Some(NeverLands) => unknown(),
            Some(LandsUnannounced) => store.apply(by, &op).and(unknown()),
            Some(LosesToItself) => store.apply(by, &op).and_then(|_| store.apply(by, &op)),
            Some(LandsLate) => {
                let (op, world) = (op.clone(), world.clone());
                Pid::DIRECTOR.detach(async move {
                    sleep(world.dice.spread(ms(1), LATE_MAX)).await;
                    drop(world.store.apply(by, &op));
                });
                unknown()
            }
        };

        let verdict = world.rules.judge(Traffic::Stored { by, op: &op, result: &result });
        sleep(world.net.delay(Machine::Store, by) + weather.draw()).await;
        verdict.passes().await.then_some(())?;
        Net::until_reaches(Machine::Store, by).await;
        Some(result)
    }

    /// What would become of a block, were it not for the network, if it waited so long in a gateway.
    pub fn canary(&self, queued: Duration, mut delayed: Delayed) -> Canary {
        if !self.are_links_thin.get() {
            delayed.merge(self.delays.borrow_mut().lately(Tick(0) + now()));
        }
        let is_refused = self.refusing.get().is_some_and(|it| !matches!(it, Refusing::Log(_)));
        if is_refused || self.room.get() != Room::Plenty {
            Canary::Refused
        } else if now() < self.stalled_until.get() {
            Canary::Slow
        } else {
            Canary::Prompt { took: queued, delayed }
        }
    }

    pub(super) fn heal(&self) {
        self.weather.set(Store::default().weather.get());
        self.room.set(Room::Plenty);
        self.refusing.take();
        self.stalled_until.take();
    }

    fn refuses(&self, op: &StoreOp) -> bool {
        self.refusing.get().is_some_and(|refusing| match refusing {
            Refusing::Blocks => op.key().starts_with("data/"),
            Refusing::Writes => matches!(op, StoreOp::Put { .. } | StoreOp::Delete { .. }),
            Refusing::Log(shard) => {
                matches!(op, StoreOp::Put { key, .. } if is_of_log(key, Some(shard)))
            }
            Refusing::Everything => true,
        })
    }

    /// At once, and whatever the faults.
    pub fn apply(&self, by: Machine, op: &StoreOp) -> StoreResult {
        let mut objects = self.objects.borrow_mut();
        let result = match op {
            StoreOp::Get { key } => {
                Ok(objects.get(key).map_or(StoreReply::Missing, |(body, version)| {
                    StoreReply::Found { body: body.clone(), version: version.clone() }
                }))
            }
            StoreOp::GetRange { key, offset, len } => {
                Ok(objects.get(key).map_or(StoreReply::Missing, |(body, _)| {
                    let clip = |at: u64| at.min(body.len() as u64) as usize;
                    let body = body.slice(clip(*offset)..clip(offset.saturating_add(*len)));
                    StoreReply::Found { body, version: Version(String::new()) }
                }))
            }
            StoreOp::Put { key, body, when } => {
                let present = objects.get(key).map(|(_, version)| version);
                self.admit(key, when, present).map(|()| {
                    let version = self.next_version(body);
                    objects.insert(key.clone(), (body.clone(), version.clone()));
                    StoreReply::Written(version)
                })
            }
            StoreOp::Delete { key } => {
                objects.remove(key);
                Ok(StoreReply::Deleted)
            }
        };
        if let (StoreOp::Put { key, .. } | StoreOp::Delete { key }, Ok(_)) = (op, &result) {
            self.damaged.borrow_mut().get_mut(key).map(Option::take);
        }
        trace!(
            Machine::Store,
            "{by:?} {} = {}",
            describe(op),
            match &result {
                Ok(StoreReply::Found { body, version }) =>
                    format!("{} bytes, v{}", body.len(), version.0),
                other => format!("{other:?}"),
            }
        );
        result
    }

    fn admit(
        &self,
        key: &str,
        when: &Condition,
        present: Option<&Version>,
    ) -> Result<(), StoreError> {
        let fits = match self.room.get() {
            Room::Plenty => true,
            Room::OnlyForMetadata | Room::OnlyToDelete => !key.starts_with("data/"),
            Room::None => false,
        };
        let holds = match when {
            Condition::Always => true,
            Condition::Absent | Condition::Next | Condition::Fence => present.is_none(),
            Condition::Matches(version) => present == Some(version),
        };
        fits.then_some(()).ok_or(StoreError::Full)?;
        holds.then_some(()).ok_or(StoreError::Lost)
    }

    fn next_version(&self, body: &[u8]) -> Version {
        let serial = self.writes.replace(self.writes.get() + 1);
        let number = if self.etags.get() { xxhash_rust::xxh3::xxh3_64(body) } else { serial };
        Version(format!("{number:x}"))
    }

    /// Loses the object, cuts it short or flips a bit of it. Returns false if it is damaged already.
    pub fn damage(&self, key: &str) -> bool {
        let (dice, mut objects) = (&world().dice, self.objects.borrow_mut());
        let mut damaged = self.damaged.borrow_mut();
        let saved = damaged.entry(key.into()).or_default();
        if saved.is_some() {
            return false;
        }
        let mut body = saved.insert(objects.remove(key).expect("it was listed")).0.to_vec();
        let (at, how) = (dice.below(body.len() as u64) as usize, dice.below(4));
        trace!(Machine::Store, "DAMAGE {key} in way {how}");
        match how {
            0 => body.truncate(at),
            1 => body[at] ^= 1 << dice.below(8),
            _ => return true,
        }
        let version = self.next_version(&body);
        objects.insert(key.into(), (body.into(), version));
        true
    }

    pub fn put_back(&self, key: &str) {
        if let Some((body, _)) = self.damaged.borrow_mut().get_mut(key).and_then(Option::take) {
            trace!(Machine::Store, "PUT BACK {key}");
            let version = self.next_version(&body);
            self.objects.borrow_mut().insert(key.into(), (body, version));
        }
    }

    pub fn copy(&self) -> BTreeMap<String, (Bytes, Version)> {
        self.objects.borrow().clone()
    }

    /// Puts a copy in the store's place. Whatever differs may be called damaged.
    pub fn replace_with(&self, copy: BTreeMap<String, (Bytes, Version)>) {
        let (before, after) = (self.objects.replace(copy), self.objects.borrow());
        let changed =
            before.keys().chain(after.keys()).filter(|key| before.get(*key) != after.get(*key));
        self.damaged.borrow_mut().extend(changed.map(|key| (key.clone(), None)));
    }

    /// Whoever calls any other object damaged is wrong.
    pub fn was_damaged(&self, key: &str) -> bool {
        self.damaged.borrow().contains_key(key)
    }

    /// At once, and without a trace.
    pub fn peek(&self, key: &str) -> Option<Bytes> {
        self.objects.borrow().get(key).map(|(body, _)| body.clone())
    }

    /// Each key with its object's size.
    pub fn list(&self, prefix: &str) -> Vec<(String, usize)> {
        let objects = self.objects.borrow();
        let listed =
            objects.range(prefix.to_string()..).take_while(|(key, _)| key.starts_with(prefix));
        listed.map(|(key, (body, _))| (key.clone(), body.len())).collect()
    }
}

/// Whether the object holds records of that shard's log, or of any.
pub fn is_of_log(key: &str, shard: Option<ShardId>) -> bool {
    let mut words = key.split('/');
    matches!(words.next(), Some("log" | "index" | "run"))
        && shard.is_none_or(|it| words.next() == Some(&it.to_string()))
}

fn describe(op: &StoreOp) -> String {
    match op {
        StoreOp::Get { key } | StoreOp::GetRange { key, .. } => format!("get {key}"),
        StoreOp::Put { key, body, when } => format!("put {key} ({} bytes, {when:?})", body.len()),
        StoreOp::Delete { key } => format!("delete {key}"),
    }
}
