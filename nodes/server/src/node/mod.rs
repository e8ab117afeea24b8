//! What every component of a server knows: who it is, its store, and its view of the cluster.

pub mod clocks;
pub mod messages;
pub mod reach;
pub mod speed;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use baton_net::problems::Problems;
use baton_net::security::Admission;
use baton_net::{Cluster, Dialer};
use baton_protocol::permission::PermitKey;
use baton_protocol::{Level, ShardId};
use baton_store::Store;
use parking_lot::Mutex;

use crate::identity::Guarded;
use crate::stored::Roster;
use crate::stored::need_of_keepers::is_need_of_keepers_noted;

/// Whoever runs it also does what one server does for all: balancing, and sweeping the store.
pub const FIRST_SHARD: ShardId = ShardId(0);

pub struct Node {
    pub me: baton_net::Server,
    /// Tells this process from others that have had its name.
    pub incarnation: u64,
    pub memory: crate::process::memory::Memory,
    pub permit_key: PermitKey,
    pub generation: u64,
    /// The cluster's, when this server started.
    pub first_level: Level,
    /// It was formatted to have keepers, and had none by then.
    pub has_awaited_keepers: bool,
    pub is_copy: bool,
    pub is_on_rados: bool,
    pub guarded: Arc<Guarded>,
    pub store: Arc<dyn Store>,
    /// For the watchdogs. It shares no pooled connection with a shard's thread, which may be stuck.
    pub spare_store: Arc<dyn Store>,
    pub high_water: crate::identity::high_water::HighWater,
    /// Too few keepers have answered it lately for a shard to start here.
    pub lacks_keepers: Arc<AtomicBool>,
    pub overload: Arc<crate::connections::overload::Overload>,
    pub speeds: crate::node::speed::Speeds,
    /// Of the last link to each other server.
    pub wires: Mutex<BTreeMap<ShardId, u16>>,
    pub main: tokio::runtime::Handle,
    pub admission: Arc<Admission>,
    /// Also holds this server's view of the cluster.
    pub dialer: Dialer,
    pub roster: tokio::sync::watch::Sender<Roster>,
    pub problems: Arc<Problems>,
}

impl Node {
    pub fn adopt_roster(&self, roster: Roster) {
        let Roster { revision, servers, gateways, .. } = roster.clone();
        let vacant = roster.vacant();
        self.dialer.learn(Cluster { revision, servers, vacant, gateways, ..Cluster::default() });
        self.roster.send_if_modified(|known| {
            let newer = revision > known.revision;
            if newer {
                *known = roster;
            }
            newer
        });
    }

    pub fn level(&self) -> Level {
        self.first_level.max(self.guarded.level())
    }

    /// A running shard does not go over to keepers before this server has read who they are.
    pub fn level_for_shards(&self) -> Level {
        let knows_keepers =
            self.first_level.has_keepers() || !self.roster.borrow().keepers.is_empty();
        if knows_keepers { self.level() } else { self.level().without_keepers() }
    }

    /// Whether it admits no client. It asks the store, since a client may call the moment that keepers have been added.
    pub async fn awaits_first_keepers(&self) -> anyhow::Result<bool> {
        let lacks_keepers = || !self.level_for_shards().has_keepers();
        if !self.has_awaited_keepers || !lacks_keepers() {
            return Ok(false);
        }
        // Keepers enter the roster before the level does the superblock.
        self.guarded.read_level().await?;
        if self.level().has_keepers() {
            self.adopt_roster(Roster::read(&*self.store).await?);
        }
        Ok(lacks_keepers() && is_need_of_keepers_noted(&*self.store).await?)
    }

    /// The newest wire that all listed servers spoke when they were last reached.
    pub fn oldest_wire(&self) -> u16 {
        let (cluster, wires) = (self.dialer.cluster(), self.wires.lock());
        let known = cluster.servers.iter().filter_map(|it| wires.get(&it.shard).copied());
        known.fold(baton_protocol::codec::WIRE_VERSION, u16::min)
    }

    /// The name of the server that runs `shard`.
    pub fn host_name(&self, shard: ShardId) -> String {
        let cluster = self.dialer.cluster();
        cluster.host_of(shard).map_or_else(|| format!("shard {shard}"), |host| host.name.clone())
    }
}
