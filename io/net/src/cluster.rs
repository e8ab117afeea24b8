//! What any server will tell of the cluster. Where shards run is only ever a hint.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_failover::Host;
use baton_protocol::{Identity, Leases, ShardId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// The digest of `identity`.
    pub id: u64,
    pub identity: Identity,
    pub leases: Leases,
    /// These two are unused, and keep their places on the wire.
    pub has_witnesses: bool,
    pub no_witnesses_for: Duration,
    /// The store that holds file blocks.
    pub data_url: String,
    /// The servers have been told that clients hold no keys to that store.
    pub keyless: bool,
    /// Rises with every change to `servers` or `gateways`.
    pub revision: u64,
    pub servers: Vec<Server>,
    /// The shards whose servers have been forgotten. They are empty, and others foster them.
    pub vacant: Vec<ShardId>,
    pub gateways: Vec<Gateway>,
    pub hosts: BTreeMap<ShardId, Host>,
    /// The servers that fail the calls on a shard whose host is gone, because the store refuses to
    /// let them take it. Each counts only while the shard has that term, unless it knows of none, as
    /// when the claim is damaged and every server has been restarted.
    pub claimants: BTreeMap<ShardId, Host>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Server {
    pub name: String,
    /// Its own shard, which another server fosters while it is away.
    pub shard: ShardId,
    /// Empty if it has not run since `baton adopt`.
    pub address: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gateway {
    pub name: String,
    pub address: String,
}

impl Cluster {
    /// What is known before the roster has been read.
    pub fn of(identity: Identity, leases: Leases) -> Cluster {
        Cluster { id: identity.digest(), identity, leases, ..Cluster::default() }
    }

    /// Whether a client opens the store itself, unless it is told otherwise.
    pub fn clients_open_the_store(&self) -> bool {
        !self.keyless && self.gateways.is_empty()
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.servers.iter().map(|server| server.shard).chain(self.vacant.iter().copied())
    }

    pub fn server(&self, own_shard: ShardId) -> Option<&Server> {
        self.servers.iter().find(|server| server.shard == own_shard)
    }

    pub fn server_named(&self, name: &str) -> Option<&Server> {
        self.servers.iter().find(|server| server.name == name)
    }

    /// The server that runs `shard` now, or else its claimant.
    pub fn host_of(&self, shard: ShardId) -> Option<&Server> {
        let counts = |it: &&Host| it.term == 0 || it.term == self.term_of(shard);
        let claimant = self.claimants.get(&shard).filter(counts);
        self.server(claimant.or(self.hosts.get(&shard)).map_or(shard, |host| host.server))
    }

    pub fn term_of(&self, shard: ShardId) -> u64 {
        self.hosts.get(&shard).map_or(0, |host| host.term)
    }

    pub(crate) fn has_the_roster_of(&self, other: &Cluster) -> bool {
        (self.revision, &self.servers, &self.gateways, &self.vacant)
            == (other.revision, &other.servers, &other.gateways, &other.vacant)
    }

    pub(crate) fn take_the_roster_of(&mut self, other: &Cluster) {
        (self.revision, self.servers) = (other.revision, other.servers.clone());
        (self.gateways, self.vacant) = (other.gateways.clone(), other.vacant.clone());
    }

    /// Keeps the later of each fact, because `other` may come from a server that is cut off.
    pub(crate) fn merge(&mut self, other: Cluster) {
        if other.revision > self.revision {
            self.take_the_roster_of(&other);
        }
        // These have no order, and a wrong one only costs time until the next news.
        self.claimants = other.claimants;
        for (shard, host) in other.hosts {
            if host.term > self.term_of(shard) {
                self.hosts.insert(shard, host);
            }
        }
    }
}
