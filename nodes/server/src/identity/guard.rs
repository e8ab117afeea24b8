//! Keeps a process from changing a store that has been adopted since it opened it.
//!
//! `baton adopt` refuses a store that is in use, but a process that is frozen or cut off looks
//! stopped. So after a pause or a failure, nothing is written until the half of the store that it
//! goes to has been seen to be ours still. And a block is deleted only within [`TRUST`] of such a
//! look, which `adopt` waits out.
//!
//! A process that meets an object of a later level stops in the same way.
//!
//! One that is refused the `authority` would learn of no revocation. Its whole store then counts as refused.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::anyhow;
use baton_net::clock;
use baton_protocol::codec::unseal;
use baton_protocol::{Level, Tick};
use baton_store::{Owner, Store, StoreError, StoreOp, StoreReply, StoreResult, Wrapper};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::stored::{self, Object, Superblock, credentials, superblock};

pub const TRUST: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_secs(1);
/// Less than any `adopt` takes.
const PAUSE: Duration = Duration::from_secs(2);
const PULSE: Duration = Duration::from_millis(250);

pub struct Guarded {
    store: Arc<dyn Store>,
    id: u64,
    times: Mutex<Times>,
    /// Why the store is no longer this process's to use.
    farewell: SetOnce<String>,
    /// The highest that a look has found. Looks can overtake each other.
    level: Mutex<Level>,
    is_authority_refused: AtomicBool,
}

#[derive(Clone, Copy)]
enum Half {
    Metadata,
    Data,
}

struct Times {
    /// When this process was last seen to run.
    awake: Tick,
    /// For each half, when the latest look began that found nobody else's id.
    confirmed: [Tick; 2],
    /// For each half, how late a look must have begun to count.
    doubted: [Tick; 2],
}

impl Guarded {
    pub fn new(store: Arc<dyn Store>, id: u64) -> Arc<Guarded> {
        let now = clock::tick();
        let times = Times { awake: now, confirmed: [Tick(0); 2], doubted: [now; 2] };
        let (times, farewell, level) = (Mutex::new(times), SetOnce::new(), Mutex::default());
        let is_authority_refused = false.into();
        let guarded = Arc::new(Guarded { store, id, times, farewell, level, is_authority_refused });
        tokio::spawn(watch(Arc::downgrade(&guarded)));
        guarded
    }

    /// Returns once the store is known to be another file system's, or a later release's. The process must then end.
    pub async fn disowned(&self) -> anyhow::Error {
        anyhow!(self.farewell.wait().await.clone())
    }

    /// The cluster's level, as it was about a second ago.
    pub fn level(&self) -> Level {
        *self.level.lock()
    }

    /// Brings [`Guarded::level`] up to date.
    pub async fn read_level(&self) -> Result<(), StoreError> {
        self.look(Half::Metadata).await
    }

    fn unless_newer(&self, key: &str, reply: StoreReply) -> StoreResult {
        stored::unless_newer(key, reply).inspect_err(|why| _ = self.farewell.set(why.to_string()))
    }

    fn explain(&self, successor: u64) -> String {
        format!(
            "this process works for file system {:016x}, but its store now belongs to {successor:016x}, \
             as after `baton adopt`; start it again with the URL that was adopted",
            self.id
        )
    }

    /// Notes that the process runs, and whether it has not for a while.
    fn wake(&self) -> Tick {
        let (times, now) = (&mut *self.times.lock(), clock::tick());
        if now - std::mem::replace(&mut times.awake, now) > PAUSE {
            times.doubted = [now; 2];
        }
        now
    }

    async fn look(&self, half: Half) -> Result<(), StoreError> {
        let began = self.wake();
        let key = match half {
            Half::Metadata => superblock::KEY,
            Half::Data => Owner::KEY,
        };
        // An object that is lost or damaged names no successor, and the patrol reports it.
        let reply = stored::in_time(&*self.store, StoreOp::Get { key: key.into() }).await?;
        let id = match (self.unless_newer(key, reply)?, half) {
            (StoreReply::Found { body, .. }, Half::Metadata) => {
                let found = Superblock::open(key, &body).ok();
                if let Some(ours) = found.as_ref().filter(|it| it.id == self.id) {
                    let level = &mut *self.level.lock();
                    *level = ours.level.max(*level);
                }
                found.map(|it| it.id)
            }
            (StoreReply::Found { body, .. }, Half::Data) => {
                unseal(key, &body).ok().map(|it: Owner| it.id)
            }
            _ => None,
        };
        if let Some(id) = id.filter(|id| *id != self.id) {
            let _ = self.farewell.set(self.explain(id));
        }
        let confirmed = &mut self.times.lock().confirmed[half as usize];
        *confirmed = began.max(*confirmed);
        Ok(())
    }

    async fn read_authority(&self) -> StoreResult {
        let result = self.store.execute(StoreOp::Get { key: credentials::KEY.into() }).await;
        match &result {
            Ok(_) => self.is_authority_refused.store(false, Relaxed),
            Err(StoreError::Refused(_)) => self.is_authority_refused.store(true, Relaxed),
            Err(_) => {}
        }
        result
    }

    async fn admit(&self, half: Half, deletes_a_block: bool) -> Result<(), StoreError> {
        let mut has_looked = false;
        loop {
            if let Some(why) = self.farewell.get() {
                return Err(StoreError::Unavailable(why.clone()));
            }
            let now = self.wake();
            let (confirmed, doubted) = {
                let times = self.times.lock();
                (times.confirmed[half as usize], times.doubted[half as usize])
            };
            // A store that takes longer than that for every read must still let blocks go.
            let is_fresh = !deletes_a_block || has_looked || now - confirmed < TRUST;
            if confirmed >= doubted && is_fresh {
                return Ok(());
            }
            self.look(half).await?;
            has_looked = true;
        }
    }
}

async fn watch(guarded: Weak<Guarded>) {
    let keep_looking = async |half| {
        while let Some(guarded) = guarded.upgrade() {
            let _ = guarded.look(half).await;
            tokio::time::sleep(LOOK_GAP).await;
        }
    };
    let keep_time = async {
        while guarded.upgrade().map(|guarded| guarded.wake()).is_some() {
            tokio::time::sleep(PULSE).await;
        }
    };
    tokio::select! {
        () = keep_looking(Half::Metadata) => {}
        () = keep_looking(Half::Data) => {}
        () = keep_time => {}
    }
}

impl Wrapper for Guarded {
    fn inner(&self) -> &dyn Store {
        &*self.store
    }

    async fn on_execute(&self, op: StoreOp) -> StoreResult {
        if matches!(&op, StoreOp::Get { key } if key == credentials::KEY) {
            return self.unless_newer(credentials::KEY, self.read_authority().await?);
        }
        if self.is_authority_refused.load(Relaxed) {
            self.read_authority().await?;
        }
        let is_data = op.key().starts_with("data/");
        let half = if is_data { Half::Data } else { Half::Metadata };
        match op {
            StoreOp::Get { .. } | StoreOp::GetRange { .. } => {}
            StoreOp::Put { .. } => self.admit(half, false).await?,
            StoreOp::Delete { .. } => self.admit(half, is_data).await?,
        }
        let (began, key) = (clock::tick(), op.key().to_owned());
        let result = self.store.execute(op).await;
        if let Err(StoreError::Unavailable(_) | StoreError::Refused(_)) = result {
            let doubted = &mut self.times.lock().doubted[half as usize];
            *doubted = began.max(*doubted);
        }
        self.unless_newer(&key, result?)
    }

    async fn on_duplicate(&self, block: baton_store::Duplicate) -> Result<bool, StoreError> {
        if self.is_authority_refused.load(Relaxed) {
            self.read_authority().await?;
        }
        self.admit(Half::Data, false).await?;
        self.store.duplicate(block).await
    }
}
