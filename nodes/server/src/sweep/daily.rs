//! Sweeps a part of the store each day, and goes on from there on the next.

use std::time::Duration;

use baton_net::Dialer;
use baton_protocol::Level;
use baton_store::{Condition, Store};

use super::tour::Sweep;
use super::{KEY, Swept};
use crate::host::Hosting;
use crate::node::FIRST_SHARD;
use crate::stored::{self, Object};

const FIRST_SWEEP: Duration = Duration::from_secs(3600);
const SWEEP_GAP: Duration = Duration::from_secs(24 * 3600);
const KEYS_A_DAY: u64 = 30_000_000;

impl Object for String {}

/// Does nothing unless shard 0 runs here.
pub async fn run(hosting: &Hosting) {
    let (mut gap, mut mark) = (FIRST_SWEEP, String::new());
    loop {
        tokio::time::sleep(std::mem::replace(&mut gap, FIRST_SWEEP)).await;
        if hosting.serves(FIRST_SHARD) {
            let node = &hosting.node;
            let store = (&*node.store, node.level());
            match sweep_a_part(&node.dialer, store, &mut mark, KEYS_A_DAY).await {
                Ok(swept) => {
                    tracing::info!(?swept, goes_on_at = mark, "swept the store");
                    gap = SWEEP_GAP;
                }
                Err(error) => tracing::warn!(%error, "the sweep failed, and will go on later"),
            }
        }
    }
}

/// Goes on from the stored mark, or else from `mark`, until it has listed about this many keys.
/// A mark that is lost costs only time, so no trouble with its object stops the sweep.
pub async fn sweep_a_part(
    dialer: &Dialer,
    (store, level): (&dyn Store, Level),
    mark: &mut String,
    keys: u64,
) -> anyhow::Result<Swept> {
    if let Ok(Some((stored, _))) = stored::get(store, KEY).await {
        *mark = stored;
    }
    let mut sweep = Sweep::new(dialer, store, mark.clone()).await?;
    loop {
        let goes_on = sweep.next_leg(&mut drop).await?;
        mark.clone_from(&sweep.mark);
        if level >= Level::L15 {
            drop(stored::put(store, KEY, mark, Condition::Always).await);
        }
        if !goes_on || sweep.keys_listed >= keys {
            return Ok(sweep.total);
        }
    }
}
