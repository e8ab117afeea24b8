//! Measures this machine's [speed](crate::node::speed), and tells the other servers and the failover.

use std::sync::Arc;
use std::time::Duration;

use baton_failover::Input;
use baton_net::clock;
use tokio::sync::mpsc;

use crate::node::Node;
use crate::node::messages::{Gossip, Peers, ToMonitor};
use crate::node::speed::{Gauge, Times};

const EVERY: Duration = Duration::from_secs(1);

pub async fn run(node: Arc<Node>, peers: Arc<Peers>, monitor: mpsc::Sender<ToMonitor>) {
    let (from, mut gauge, mut was_slow) = (node.me.shard, Gauge::default(), false);
    loop {
        tokio::time::sleep(EVERY).await;
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let percent = Times::parse(&stat).and_then(|total| gauge.read(total));
        if let Some(percent) = percent {
            node.speeds.hear(clock::tick(), from, percent);
            peers.tell_all(&Gossip::Speed { from, percent });
        }
        let slow = node.speeds.slow(clock::tick());
        match (std::mem::replace(&mut was_slow, slow.contains(&from)), was_slow) {
            (false, true) => tracing::warn!(
                percent,
                "this machine gets little of the processor time that it wants, so work will go to others"
            ),
            (true, false) => tracing::info!(percent, "this machine is no longer slow"),
            _ => {}
        }
        drop(monitor.try_send(ToMonitor::Input(Input::Slow(slow))));
    }
}
