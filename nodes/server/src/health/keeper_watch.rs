//! Turns what is wrong with the keepers into problems, which operators see.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_keeper::log::Wait;
use baton_net::keepers::{self, KeeperReport, LogReport};
use baton_net::problems::Kind;
use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use crate::host::Hosting;
use crate::node::{FIRST_SHARD, Node};

/// A takeover that goes well waits for the keepers for less than this.
const LOG_GAP: Duration = Duration::from_millis(500);
const SURVEY_GAP: Duration = Duration::from_secs(2);
/// A server that is short of processors needs long for a handshake.
const ROLL_CALL: Duration = Duration::from_secs(2);
const FILE_SYSTEM: &str = "the file system";

pub fn start(hosting: &Arc<Hosting>) {
    if !hosting.node.level().has_keepers() {
        let detail = match hosting.node.has_awaited_keepers {
            true => "it admits no client until it has keepers",
            false => {
                "every change waits for the store, and an older copy of the store may be served"
            }
        };
        hosting.node.problems.raise(Kind::NoKeepers, FILE_SYSTEM, detail);
    }
    tokio::spawn(watch_logs(hosting.clone()));
    tokio::spawn(watch_keepers(hosting.clone()));
}

/// Those of this server's shards that are on keepers.
pub fn logs(hosting: &Hosting) -> Vec<LogReport> {
    let readings = hosting.all().into_iter().map(|hosted| hosted.reading());
    let server = &hosting.node.me.name;
    Vec::from_iter(readings.filter_map(|it| {
        Some(LogReport { shard: it.shard, server: server.clone(), replication: it.replication? })
    }))
}

pub async fn survey(node: &Node) -> Vec<KeeperReport> {
    let (keepers, cluster) = (node.roster.borrow().keepers.clone(), node.dialer.cluster());
    keepers::survey(&keepers, &cluster.identity, &node.admission.own, keepers::REPORT).await
}

/// Returns as soon as they have.
pub async fn do_most_answer(node: &Node) -> bool {
    let (mut listed, cluster) = (node.roster.borrow().keepers.clone(), node.dialer.cluster());
    listed.retain(|it| !it.is_leaving);
    let answers = async |keeper| {
        let (one, identity) = (std::slice::from_ref(keeper), &cluster.identity);
        let reports = keepers::survey(one, identity, &node.admission.own, ROLL_CALL).await;
        reports.iter().all(|it| it.fault().is_none())
    };
    let (answers, most) =
        (FuturesUnordered::from_iter(listed.iter().map(answers)), listed.len() / 2 + 1);
    listed.is_empty() || answers.filter(|it| ready(*it)).take(most).count().await == most
}

async fn watch_logs(hosting: Arc<Hosting>) {
    let (problems, mut waited) = (&hosting.node.problems, BTreeMap::new());
    while !hosting.node.level_for_shards().has_keepers() {
        sleep(SURVEY_GAP).await;
    }
    problems.clear(Kind::NoKeepers, FILE_SYSTEM);
    loop {
        sleep(LOG_GAP).await;
        let mut waiting = BTreeMap::new();
        for LogReport { shard, replication, .. } in logs(&hosting) {
            let subject = format!("shard {shard}");
            if replication.is_unvouched {
                let away = Vec::from_iter(replication.away.iter().map(|it| &*it.0)).join(", ");
                let detail = format!(
                    "most keepers are away ({away}), so only the store has its latest changes"
                );
                problems.raise_for(2 * LOG_GAP, Kind::LogUnvouched, &subject, detail);
            }
            // The store has problems of its own.
            if let Some(wait) = replication.waits.filter(|it| *it != Wait::Store) {
                if waited.get(&shard) == Some(&wait) {
                    problems.raise_for(2 * LOG_GAP, Kind::LogWaits, &subject, &wait);
                }
                waiting.insert(shard, wait);
            }
        }
        waited = waiting;
    }
}

/// One server does it for all. A log notices a keeper's absence only if it uses that keeper.
async fn watch_keepers(hosting: Arc<Hosting>) {
    let node = &hosting.node;
    loop {
        sleep(if node.level().has_keepers() { SURVEY_GAP } else { 4 * SURVEY_GAP }).await;
        if hosting.get(FIRST_SHARD).is_none() {
            continue;
        }
        for report in survey(node).await {
            let name = &report.keeper.name;
            match report.fault() {
                Some(why) => node.problems.raise_for(2 * SURVEY_GAP, Kind::KeeperDown, name, why),
                None => node.problems.clear(Kind::KeeperDown, name),
            }
        }
    }
}
