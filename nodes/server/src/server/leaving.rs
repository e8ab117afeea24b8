//! Stopping on purpose. A stop is clean only if the store shows that it has all that this server has answered.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use baton_keeper::log::Wait;
use baton_net::clock;
use baton_protocol::{Leases, ShardId};
use tokio::time::{sleep, timeout};

use super::Server;
use crate::host::{Hosted, Hosting};
use crate::node::Node;
use crate::node::messages::ToMonitor;
use crate::stored::logs::{name_shards, open_logs};

/// For the last append of a shard that resigns.
const RESIGNING: Duration = Duration::from_secs(1);
/// So much longer a log on keepers is given, whose last drains may meet a slow or stalled store.
const DRAINING: Duration = Duration::from_secs(15);
/// For the store to show how the logs have ended.
const CHECKING: Duration = Duration::from_secs(10);
const GLANCE: Duration = Duration::from_millis(2);

impl Server {
    /// The longest that [`Server::leave`] takes.
    pub fn time_to_leave(leases: Leases) -> Duration {
        leases.read + RESIGNING + DRAINING + CHECKING
    }

    /// Resigns its shards, so that the end of the process costs their writers no wait. That takes up to one
    /// read lease. Fails if only the keepers may have some of their changes. Either way, the process must then end.
    pub async fn leave(&self) -> anyhow::Result<()> {
        let Hosting { node, monitor, shards, .. } = &*self.hosting;
        let _ = monitor.send(ToMonitor::Input(baton_failover::Input::Leave)).await;
        let deadline = clock::tick() + node.dialer.cluster().leases.read + RESIGNING;
        let is_worth_waiting_for = |hosted: &Hosted| match clock::tick() {
            now if now < deadline => true,
            now => now < deadline + DRAINING && awaits_only_the_store(hosted),
        };
        while self.hosting.all().iter().any(is_worth_waiting_for) {
            sleep(GLANCE).await;
        }
        if !node.level().has_keepers() {
            return Ok(());
        }
        // One that went on could open a segment after the check.
        let unresigned = shards.lock().clone();
        unresigned.values().for_each(Hosted::stop);
        let cluster = node.dialer.cluster();
        let claimed = cluster.hosts.iter().filter(|(_, host)| host.server == node.me.shard);
        let ours = unresigned.into_keys().chain(claimed.map(|(shard, _)| *shard));
        check_that_the_store_has_all(node, ours.collect()).await.context(
            "the stop is not clean, so a copy of the store may lack synced changes. Keep the keepers' \
             disks, mend the store, and start and stop the servers once more",
        )
    }
}

fn awaits_only_the_store(hosted: &Hosted) -> bool {
    hosted.reading().replication.is_some_and(|it| it.waits.is_none_or(|it| it == Wait::Store))
}

async fn check_that_the_store_has_all(node: &Node, ours: BTreeSet<ShardId>) -> anyhow::Result<()> {
    let open = timeout(CHECKING, open_logs(&*node.spare_store, ours)).await;
    let open = open.map_err(|_| anyhow!("the store does not answer"))??;
    let open = Vec::from_iter(open.iter().filter(|it| it.host == node.me.name).map(|it| it.shard));
    ensure!(
        open.is_empty(),
        "only the keepers may have the last changes of {}",
        name_shards(&open)
    );
    Ok(())
}
