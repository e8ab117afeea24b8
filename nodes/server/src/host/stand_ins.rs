//! Fails the calls on a shard that cannot start, which would otherwise wait until somebody repairs it.
//!
//! Clients dial the server that has last claimed a shard or, if the claim is what is damaged, the first
//! that would have. So that one runs a [stand-in](Hosted::stand_in) until it tries the shard again itself,
//! or hears that another has.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_net::clock;
use baton_protocol::{ShardId, Tick};
use parking_lot::Mutex;

use super::Hosted;
use crate::node::Node;

/// A shard is tried much more often than this, so the damage is over unless it has been met again.
const MEMORY: Duration = Duration::from_secs(30);

struct Damage {
    first_met: Tick,
    last_met: Tick,
    stand_in: Option<Hosted>,
}

#[derive(Default)]
pub struct StandIns(Mutex<BTreeMap<ShardId, Damage>>);

impl StandIns {
    pub fn cannot_start(&self, shard: ShardId) {
        let now = clock::tick();
        let new = Damage { first_met: now, last_met: now, stand_in: None };
        self.0.lock().entry(shard).or_insert(new).last_met = now;
    }

    pub fn of(&self, shard: ShardId) -> Option<Hosted> {
        self.0.lock().get(&shard)?.stand_in.clone()
    }

    /// Starts and stops them. Another server may see the store differently, so it has a read lease to try.
    pub fn review(
        &self,
        node: &Node,
        running: impl Fn(ShardId) -> Option<Hosted>,
        start: impl Fn(ShardId) -> Option<Hosted>,
    ) {
        let (now, cluster) = (clock::tick(), node.dialer.cluster());
        self.0.lock().retain(|&shard, damage| {
            let hosted = running(shard);
            let is_over = now - damage.last_met >= MEMORY
                || hosted.as_ref().is_some_and(|it| it.reading().status.serving);
            // What is wrong with a copy is no concern of the original's clients.
            let is_wanted = !is_over
                && !node.is_copy
                && hosted.is_none()
                && now - damage.first_met >= cluster.leases.read
                && cluster.host_of(shard).is_some_and(|host| host.shard == node.me.shard);
            if !is_wanted {
                damage.stand_in.take().inspect(Hosted::stop);
            } else if damage.stand_in.is_none() {
                damage.stand_in = start(shard);
            }
            !is_over
        });
    }
}
