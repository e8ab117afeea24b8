//! What servers settle among themselves: who lives, who runs which shard, and which directories move.

mod balance;
mod failover;
mod gossip;
mod speed_watch;

use std::sync::Arc;

use tokio::sync::mpsc;

use self::gossip::Gossiper;
use crate::host::Hosting;
use crate::node::messages::{Peers, ToMonitor};
use crate::process::on_own_thread;

/// `inbox` is the other end of `hosting.monitor`.
pub fn start(
    hosting: Arc<Hosting>,
    peers: Arc<Peers>,
    inbox: mpsc::Receiver<ToMonitor>,
) -> std::io::Result<()> {
    let (node, reach, monitor) =
        (hosting.node.clone(), hosting.reach.clone(), hosting.monitor.clone());
    let (balancer, loads) = mpsc::channel(balance::NEWS_MAX);
    tokio::spawn(balance::run(hosting.clone(), peers.clone(), balancer.clone(), loads));
    tokio::spawn(speed_watch::run(node.clone(), peers.clone(), monitor.clone()));
    let gossiper = Gossiper { node, peers, reach, monitor, balancer, checks: Default::default() };
    on_own_thread("failover".into(), move || failover::run(hosting, Arc::new(gossiper), inbox))
}
