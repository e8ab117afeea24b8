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

use super::Witnessing;
use crate::{Superblock, objects, ownership};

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
pub async fn prepare(us: &Witnessing) {
    let (store, dialer) = (us.node.store.clone(), us.node.dialer.clone());
    if dialer.cluster().has_witnesses {
        if ownership::has(&*store, SWITCHED).await != Ok(false) {
            us.is_used.store(false, SeqCst);
        }
    } else if renew_lease(&*store, &dialer).await {
        us.node.main.spawn(async move {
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

pub async fn follow_setting(us: Arc<Witnessing>) {
    loop {
        sleep(LOOK_GAP).await;
        let Some(is_on) = us.node.guarded.has_witnesses() else { continue };
        if !is_on {
            us.is_used.store(false, SeqCst);
        } else if !us.is_used() {
            let cluster = Cluster::clone(&us.node.dialer.cluster());
            us.node.dialer.learn(Cluster { has_witnesses: true, ..cluster });
            sleep(stretch_for_drift(LEASE)).await;
            us.is_used.store(us.node.guarded.has_witnesses() == Some(true), SeqCst);
        }
    }
}
