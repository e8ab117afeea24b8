//! Where the operators allow directories to go, and where a shard sends the stripes of a crowded one.

use baton_balancer::{Dealer, Move, Rules};
use baton_net::admin::Orders;
use baton_protocol::{Id, ShardId};

use crate::node::Node;

/// The moves by which a shard parts from these stripes of one directory.
pub fn deal(node: &Node, from: ShardId, stripes: &[Id]) -> Vec<Move> {
    let cluster = node.dialer.cluster();
    let is_at_home = |it: &ShardId| cluster.host_of(*it).is_some_and(|host| host.shard == *it);
    let mut servers = Vec::from_iter(cluster.servers.iter().map(|it| it.shard).filter(is_at_home));
    let slow = node.speeds.slow(baton_net::clock::tick());
    servers.retain(|it| !slow.contains(it));
    Dealer::deal(stripes, from, &servers, &rules(&node.roster.borrow().orders))
}

pub fn rules(orders: &Orders) -> Rules {
    let pins = orders.pins.iter().flat_map(|pin| pin.dirs.iter().map(|&dir| (dir, pin.to)));
    Rules {
        off: orders.balancer_off,
        busy_above: orders.busy_above,
        pins: pins.collect(),
        drained: orders.drained.clone(),
    }
}
