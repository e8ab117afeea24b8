//! `baton keeper`: a keeper in a process of its own. It has no keys to the store, and calls nobody.

mod disk;
mod driver;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{anyhow, ensure};
use baton_keeper::keeper::Condition;
use baton_net::admin::{Reply, Request};
use baton_net::greeting::{Arrival, Purpose, Welcome};
use baton_net::keepers::{KEEPER_MESSAGE_MAX, KeeperStatus};
use baton_net::security::{Admission, Credential};
use baton_net::{Build, Connection, Error, clock};
use baton_protocol::Tick;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::timeout;

use self::disk::Disk;
use self::driver::{Meter, Reading};
use crate::connections::greeter::{self, GREETING};
use crate::process::{on_own_thread, resident_bytes};

const GREETINGS_MAX: usize = 256;

pub struct KeeperOptions {
    pub name: String,
    pub listen: String,
    pub dir: PathBuf,
    /// The size of the ring, if the directory has none yet.
    pub ring_bytes: u64,
    /// Keepers that can lose their disks together have the same.
    pub machine: String,
    pub credential: Credential,
    /// Nothing that matters is kept, so its directory may be in memory.
    pub is_trial: bool,
}

/// It runs until the process ends, which may be at any moment: all that it has answered for is on its disk.
pub struct KeeperProcess {
    machine: String,
    started: Tick,
    was_damaged: bool,
    meter: Arc<Meter>,
    callers: mpsc::Sender<Connection>,
    failure: SetOnce<anyhow::Error>,
}

impl KeeperProcess {
    /// Returns once it has read its ring, and listens.
    pub async fn start(options: KeeperOptions) -> anyhow::Result<Arc<KeeperProcess>> {
        let KeeperOptions { name, listen, dir, ring_bytes, machine, credential, is_trial } =
            options;
        ensure!(
            credential.is_of_keeper(&name),
            "that credential is not this keeper's; get one from `baton credential issue URL {name} --role keeper`"
        );
        let (disk, keeper) = Disk::open(&dir, ring_bytes, is_trial)?;
        let (condition, contents) = (keeper.condition_at_start(), keeper.status());
        let listener = baton_net::listen(&listen).await.map_err(|error| {
            anyhow!("cannot listen on {listen}: {error}; choose another HOST:PORT with --listen")
        })?;
        let (address, dir) = (listener.local_addr()?, dir.display());
        match condition {
            Condition::Whole => {
                tracing::info!(name, %address, %dir, "keeping, with the ring as it was")
            }
            Condition::Empty => tracing::info!(name, %address, %dir, "keeping, with an empty ring"),
            Condition::Damaged => {
                tracing::error!(name, %address, %dir, "the ring is damaged, and counts as empty")
            }
        }

        let reading = Reading { contents, links: 0, syncing_since: None }.into();
        let (callers, called) = mpsc::channel(GREETINGS_MAX);
        let process = Arc::new(KeeperProcess {
            machine,
            started: clock::tick(),
            was_damaged: condition == Condition::Damaged,
            meter: Arc::new(Meter { reading, syncs: Default::default() }),
            callers,
            failure: SetOnce::new(),
        });
        let driven = process.clone();
        on_own_thread("keeper".into(), move || async move {
            let _ =
                driven.failure.set(driver::run(keeper, disk, driven.meter.clone(), called).await);
        })?;
        let (admission, admitting) = (Arc::new(Admission::new(&credential, true)), process.clone());
        let admit = move |arrival, place| admitting.clone().admit(arrival, place);
        greeter::greet_callers(admission, listener, GREETINGS_MAX, Arc::default(), admit)?;
        Ok(process)
    }

    pub fn status(&self) -> KeeperStatus {
        let Reading { contents, links, syncing_since } = self.meter.reading.lock().clone();
        let now = clock::tick();
        KeeperStatus {
            machine: self.machine.clone(),
            build: Build::ours(),
            pid: std::process::id(),
            uptime_s: (now - self.started).as_secs_f64(),
            cpu_s: clock::cpu_seconds(),
            memory_bytes: resident_bytes().unwrap_or(0),
            links: links as u64,
            was_damaged: self.was_damaged,
            contents,
            sync_latency: self.meter.syncs.read(),
            stalled_ms: (now - syncing_since.unwrap_or(now)).as_secs_f64() * 1e3,
        }
    }

    /// Returns if the disk fails, and says so. This process must then end.
    pub async fn failed(&self) -> anyhow::Error {
        anyhow!("{:#}", self.failure.wait().await)
    }

    async fn admit(self: Arc<Self>, arrival: Arrival, _: greeter::Place) -> Result<(), Error> {
        let Arrival::Caller { mut connection, hello, .. } = arrival else {
            return Err(Error::Refused("a keeper relays nothing".into()));
        };
        let exchange = async {
            if !matches!(hello.purpose, Purpose::Keeper | Purpose::Admin) {
                let why = "this is a keeper; give the address of a server";
                return greeter::refuse(connection, why).await;
            }
            connection.send(&Welcome::Accepted { term: 0 }).await?;
            if hello.purpose == Purpose::Keeper {
                let link = connection.limit(KEEPER_MESSAGE_MAX);
                return self.callers.send(link).await.map_err(|_| Error::Closed);
            }
            let reply = match connection.recv().await? {
                Request::Status => Reply::KeeperStatus(Box::new(self.status())),
                _ => Reply::Failed("a keeper tells only of itself".into()),
            };
            connection.send(&reply).await
        };
        timeout(GREETING, exchange).await?
    }
}
