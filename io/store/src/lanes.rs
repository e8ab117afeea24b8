//! Bounds on the operations in flight.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::{StoreError, StoreOp, key};

/// A shard deletes hundreds of log records at once, and nobody waits for that.
const TRIMS: usize = 16;

/// One bound for each kind of traffic, so that a log append, for which every change waits, never
/// queues behind uploads or a checkpoint. Nor does a read, or a probe, whose delay would make a busy
/// gateway pass for a dead one.
pub struct Lanes {
    log: Arc<Semaphore>,
    trims: Arc<Semaphore>,
    pages: Arc<Semaphore>,
    probes: Arc<Semaphore>,
    uploads: Arc<Semaphore>,
    blocks: Arc<Semaphore>,
}

impl Lanes {
    pub fn new(width: usize) -> Self {
        let lane = || Arc::new(Semaphore::new(width));
        let trims = Arc::new(Semaphore::new(TRIMS));
        Self { log: lane(), trims, pages: lane(), probes: lane(), uploads: lane(), blocks: lane() }
    }

    /// Waits for a place. An operation with a bad key gets none.
    pub async fn enter(&self, op: &StoreOp) -> Result<OwnedSemaphorePermit, StoreError> {
        let key = op.key();
        key::check(key)?;
        let trims = matches!(op, StoreOp::Delete { .. });
        let is_upload = matches!(op, StoreOp::Put { .. }) && !key::may_use_reserve(key);
        let lane = match key {
            _ if is_upload => &self.uploads,
            _ if key.starts_with(key::PROBES) => &self.probes,
            _ if key::is_block(key) => &self.blocks,
            _ if key::is_log(key) && trims => &self.trims,
            _ if key::is_log(key) => &self.log,
            // Takeovers turn on these, and must not mistake a long write-back for an outage.
            _ if ["pulse/", "shard/", "tail/"].iter().any(|it| key.starts_with(it)) => &self.log,
            _ => &self.pages,
        };
        Ok(lane.clone().acquire_owned().await.expect("lanes are never closed"))
    }
}
