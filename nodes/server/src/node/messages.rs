//! What servers say to each other, any of which may be lost, and what a server's components tell its failover monitor.

use std::collections::BTreeMap;

use baton_balancer::{Move, Report};
use baton_failover::{Heartbeat, Input};
use baton_net::Connection;
use baton_protocol::ShardId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::clocks::Clock;

pub const TO_MONITOR_MAX: usize = 4096;

pub enum ToMonitor {
    Input(Input),
    /// From one start of one shard, which may have been stopped since.
    Shard {
        shard: ShardId,
        nonce: u64,
        input: Input,
    },
    Heartbeat {
        from: ShardId,
        revision: u64,
        clock: Clock,
        heartbeat: Heartbeat,
    },
    Caller(Connection),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Gossip {
    /// `revision` is that of the sender's roster.
    Heartbeat { from: ShardId, rack: String, revision: u64, clock: Clock, heartbeat: Heartbeat },
    /// To the server that runs the balancer.
    Load(Report),
    /// From it, to the exporter's server.
    Move(Move),
    /// The store leaves the sender's reads of this object unanswered.
    OutOfReach { from: ShardId, key: String },
    /// It has just answered the sender's.
    WithinReach { key: String },
    /// The sender has failed to make a new connection to this server.
    Unlinkable { from: ShardId, server: ShardId },
    /// It has made one since it was told that.
    Linkable { server: ShardId },
    /// The sender will say no more, so its silence need not be waited out.
    Farewell { from: ShardId },
    /// With each heartbeat while crowds wait at the sender and callers still get in.
    Overloaded { from: ShardId },
    /// Each second: how much of the processor time that it wants the sender's machine gets.
    Speed { from: ShardId, percent: u8 },
}

/// A queue for each of the other servers.
#[derive(Default)]
pub struct Peers(Mutex<BTreeMap<ShardId, mpsc::Sender<Gossip>>>);

impl Peers {
    /// Calls `speak` only for a server that is new.
    pub fn meet(&self, server: ShardId, speak: impl FnOnce() -> mpsc::Sender<Gossip>) {
        self.0.lock().entry(server).or_insert_with(speak);
    }

    pub fn tell(&self, server: ShardId, gossip: Gossip) {
        self.0.lock().get(&server).map(|peer| peer.try_send(gossip).is_ok());
    }

    pub fn tell_all(&self, gossip: &Gossip) {
        self.0.lock().values().for_each(|peer| drop(peer.try_send(gossip.clone())));
    }
}
