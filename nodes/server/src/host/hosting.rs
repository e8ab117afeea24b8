//! The shards that this server runs, and the components that they use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_keeper::log::Wait;
use baton_net::clock;
use baton_net::problems::{DATA_STORE, Kind, METADATA_STORE};
use baton_protocol::{Contact, ShardId, Tick};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::history::History;
use super::room::Gauge;
use super::socket_threads::SocketThreads;
use super::stand_ins::StandIns;
use super::{Hosted, Reading};
use crate::node::Node;
use crate::node::messages::ToMonitor;
use crate::node::reach::Reach;
use crate::process::seats::Seats;

/// A shard that has waited this long for the store is reported.
const STALL: Duration = Duration::from_secs(5);
const STALL_CHECK: Duration = Duration::from_secs(1);
/// The monitor has a round every tenth of a second, unless the process is short of processors.
const CONTACT_LASTS: Duration = Duration::from_millis(800);

pub struct Hosting {
    pub node: Arc<Node>,
    pub reach: Arc<Reach>,
    pub monitor: mpsc::Sender<ToMonitor>,
    pub gauge: Arc<Gauge>,
    pub history: History,
    /// Only the failover monitor's thread changes these.
    pub shards: Mutex<BTreeMap<ShardId, Hosted>>,
    pub stand_ins: StandIns,
    pub seats: Seats,
    pub(super) socket_threads: SocketThreads,
    contact: Mutex<(Contact, Tick)>,
}

impl Hosting {
    pub fn start(
        node: Arc<Node>,
        reach: Arc<Reach>,
        monitor: mpsc::Sender<ToMonitor>,
    ) -> std::io::Result<Arc<Hosting>> {
        let (gauge, (history, shards, stand_ins)) = (Gauge::start(&node), Default::default());
        let hosting = Arc::new(Hosting {
            seats: node.memory.seats(),
            node,
            reach,
            monitor,
            gauge,
            history,
            shards,
            stand_ins,
            socket_threads: SocketThreads::start()?,
            contact: Mutex::new((Contact::Unsure, Tick(0))),
        });
        tokio::spawn(hosting.clone().watch_stalls());
        Ok(hosting)
    }

    pub fn set_contact(&self, contact: Contact) {
        *self.contact.lock() = (contact, clock::tick() + CONTACT_LASTS);
    }

    pub fn contact(&self, now: Tick) -> Contact {
        let (contact, until) = *self.contact.lock();
        if now < until { contact } else { Contact::Unsure }
    }

    pub fn get(&self, shard: ShardId) -> Option<Hosted> {
        self.shards.lock().get(&shard).cloned()
    }

    pub fn all(&self) -> Vec<Hosted> {
        self.shards.lock().values().cloned().collect()
    }

    pub fn serves(&self, shard: ShardId) -> bool {
        self.get(shard).is_some_and(|hosted| hosted.reading().status.serving)
    }

    pub fn review_stand_ins(self: &Arc<Self>) {
        let start = |shard| Hosted::stand_in(self.clone(), shard).ok();
        self.stand_ins.review(&self.node, |shard| self.get(shard), start);
    }

    /// A store that is silent gives no error to report, so we go by how long the shards have waited.
    async fn watch_stalls(self: Arc<Self>) {
        let node = &self.node;
        loop {
            // A wait for keepers is a problem of its own.
            let awaits_keepers = |it: &Reading| {
                it.replication.iter().flat_map(|log| &log.waits).any(|wait| *wait != Wait::Store)
            };
            let readings = self.all().into_iter().map(|hosted| hosted.reading());
            let statuses =
                Vec::from_iter(readings.filter(|it| !awaits_keepers(it)).map(|it| it.status));
            let longest = |awaits_anchor: bool| {
                let waiting = statuses.iter().filter(|it| it.awaits_anchor == awaits_anchor);
                waiting.map(|it| it.stalled_for).max().filter(|stall| *stall > STALL)
            };
            if let Some(stall) = longest(false) {
                let why = format!("changes have waited {} s for it", stall.as_secs());
                node.problems.raise(Kind::StoreUnavailable, METADATA_STORE, why);
            } else {
                node.problems.clear(Kind::StoreUnavailable, METADATA_STORE);
            }
            if let Some(stall) = longest(true) {
                let why = format!("a takeover has waited {} s for it", stall.as_secs());
                node.problems.raise_for(2 * STALL_CHECK, Kind::StoreUnavailable, DATA_STORE, why);
            }
            sleep(STALL_CHECK).await;
        }
    }
}
