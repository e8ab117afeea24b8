//! A file that is being replaced counts twice against a quota. So those that are replaced at once take no more
//! than half of the room that the volume had when the import began. A larger one is replaced alone.

use anyhow::Result;
use baton_client::Client;
use baton_protocol::Id;
use tokio::sync::{Semaphore, SemaphorePermit};

const UNIT: u64 = 16 << 10;

pub struct Slack {
    units: u32,
    free: Semaphore,
}

impl Slack {
    /// `None` sets no limit.
    pub async fn of(client: &Client, volume: Option<Id>) -> Result<Slack> {
        let report = match volume {
            Some(volume) => client.volumes(volume).await?.volumes.pop(),
            None => None,
        };
        let room = report.and_then(|it| Some(it.quota.bytes?.saturating_sub(it.bytes)));
        let units = (room.unwrap_or(u64::MAX) / 2 / UNIT).clamp(1, u32::MAX.into()) as u32;
        Ok(Slack { units, free: Semaphore::new(units as usize) })
    }

    pub async fn take(&self, bytes: u64) -> Result<SemaphorePermit<'_>> {
        Ok(self.free.acquire_many(bytes.div_ceil(UNIT).min(self.units.into()) as u32).await?)
    }
}
