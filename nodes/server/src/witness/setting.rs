//! `baton witnesses on|off`. To stop using them is no different from losing them.
//!
//! A client's sync takes every answer for stored only under a lease, which any server grants for as long as
//! it has just found that the setting was never changed. So a shard answers early only once that [`LEASE`]
//! has passed since its server saw the change.
//!
//! A client that wants no early answers asks for that when it links, and only if it knows of witnesses.
//! So a link that was made without knowing is closed, and no such link is made again.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use anyhow::Context;
use baton_net::{Cluster, Dialer, clock};
use baton_protocol::stretch_for_drift;
use baton_store::{Condition, Store};
use tokio::time::sleep;

use crate::{Node, Superblock, objects, ownership};

/// An empty object, which is written before the first change of the setting and stays.
const SWITCHED: &str = "switched";
/// It outlasts two of a client's surveys.
const LEASE: Duration = Duration::from_secs(15);
const RENEWAL: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_millis(200);

pub async fn switch(store: &dyn Store, on: bool) -> anyhow::Result<()> {
    if Superblock::find(store).await?.context("the superblock is missing")?.has_witnesses == on {
        return Ok(());
    }
    objects::put(store, SWITCHED, &(), Condition::Always).await?;
    Superblock::update(store, |superblock| superblock.has_witnesses = on).await
}

/// Must return before the server starts a shard.
pub async fn prepare(node: &Node) {
    let (store, dialer) = (node.store.clone(), node.dialer.clone());
    if dialer.cluster().has_witnesses {
        if ownership::has(&*store, SWITCHED).await != Ok(false) {
            node.uses_witnesses.store(false, SeqCst);
        }
    } else if renew_lease(&*store, &dialer).await {
        node.main.spawn(async move {
            while renew_lease(&*store, &dialer).await {
                sleep(RENEWAL).await;
            }
        });
    }
}

/// Returns whether it is worth trying again.
async fn renew_lease(store: &dyn Store, dialer: &Dialer) -> bool {
    let asked = clock::tick();
    let is_switched = ownership::has(store, SWITCHED).await;
    if is_switched == Ok(false) {
        dialer.rule_out_witnesses(asked, LEASE);
    }
    is_switched != Ok(true)
}

pub async fn follow_setting(node: Arc<Node>) {
    loop {
        sleep(LOOK_GAP).await;
        let Some(is_on) = node.guarded.has_witnesses() else { continue };
        if !is_on {
            node.uses_witnesses.store(false, SeqCst);
        } else if !node.uses_witnesses() {
            let cluster = Cluster::clone(&node.dialer.cluster());
            node.dialer.learn(Cluster { has_witnesses: true, ..cluster });
            sleep(stretch_for_drift(LEASE)).await;
            node.uses_witnesses.store(node.guarded.has_witnesses() == Some(true), SeqCst);
        }
    }
}
