//! Sees each read, upload and discard of a block through.
//!
//! Blocks are immutable and their names are ours alone, so trying again is always safe. A store or
//! gateway that is slow, busy or away is tried for as long as the client lives. Only a store that is
//! full, or that goes on refusing, is an error.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_client_core::{BLOCK_NAMES, Urgency};
use baton_net::problems::Report;
use baton_protocol::store::{StoreError, StoreOp, StoreReply};
use baton_protocol::{BlockId, Id, NextBatch, Tick, block};
use baton_store::Hedger;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{Either, pending, select};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::driver::Driver;
use crate::{Error, Result, Space, Upload, Uploaded};

const PAUSE_FIRST: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// Scattered small writes can make thousands of blocks at once. The rest wait in order.
const UPLOADS_UNDER_WAY: usize = 256;

/// No upload is late sooner, and it gets half as much again for each MiB.
const LATE_UPLOAD: Duration = Duration::from_millis(100);
const HEDGES_AT_ONCE: u32 = 24;

/// The uploads that are not being sent at present. The client's limit on dirty bytes bounds them.
pub(crate) struct UploadQueue {
    under_way: Semaphore,
    hedger: Hedger,
    /// One upload at a time gets a second opinion, so that a busy store has little more to do.
    second_opinion: Semaphore,
    /// Those that have met a gateway's limit, and wait until their batch is their file's next.
    parked: Mutex<BTreeMap<(Id, BlockId), oneshot::Sender<()>>>,
    /// The first and the last of a run of refusals, with no upload stored in between.
    refusals: Mutex<Option<(Tick, Tick)>>,
}

impl Default for UploadQueue {
    fn default() -> UploadQueue {
        let (parked, refusals) = Default::default();
        let (under_way, second_opinion) = (Semaphore::new(UPLOADS_UNDER_WAY), Semaphore::new(1));
        let hedger = Hedger::new(LATE_UPLOAD, HEDGES_AT_ONCE);
        UploadQueue { under_way, hedger, second_opinion, parked, refusals }
    }
}

impl UploadQueue {
    /// Returns since when uploads have been refused, so that no block waits to find that out again.
    fn refused(&self, now: Tick, memory: Duration) -> Tick {
        let refusals = &mut *self.refusals.lock();
        let first = refusals.filter(|(_, last)| now - *last < memory).map_or(now, |it| it.0);
        refusals.insert((first, now)).0
    }
}

/// What has befallen the attempts for one block.
struct Attempts {
    pause: Duration,
    refused_since: Option<Tick>,
}

impl Attempts {
    const NONE: Attempts = Attempts { pause: PAUSE_FIRST, refused_since: None };
}

impl Driver {
    /// For a read or a discard.
    pub async fn store(&self, op: StoreOp) -> Result<StoreReply> {
        let mut attempts = Attempts::NONE;
        loop {
            match self.host.store(op.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(error) => self.bear_with(&mut attempts, op.key(), error)?,
            }
            self.back_off(&mut attempts).await?;
        }
    }

    /// Waits through an outage as a read does.
    pub async fn space(&self) -> Result<Space> {
        let mut attempts = Attempts::NONE;
        loop {
            match self.host.space().await {
                Ok(space) => return Ok(space),
                Err(error) => self.bear_with(&mut attempts, "data/", error)?,
            }
            self.back_off(&mut attempts).await?;
        }
    }

    /// A block that is not discarded counts against a gateway's limits for as long as its hold lasts.
    pub async fn discard(self: Arc<Self>, file: Id, block: BlockId) {
        drop(self.store(StoreOp::Delete { key: block.key(file) }).await);
    }

    pub async fn upload(self: Arc<Self>, file: Id, block: BlockId, pieces: Vec<Bytes>) {
        let (body, hash) = block::encode(&pieces);
        drop(pieces);
        let upload = Upload { file, block, body, overdraft: None };
        let result =
            match select(pin!(self.put(upload.clone())), pin!(self.second_opinion(upload))).await {
                Either::Left((result, _)) => result,
                Either::Right(((), _)) => {
                    self.uploads.parked.lock().remove(&(file, block));
                    Ok(Some(block))
                }
            };
        match result.transpose() {
            Some(result) => {
                let name = *result.as_ref().unwrap_or(&block);
                self.with(|core| core.uploaded(file, name, result.map(|_| hash)));
                self.unpark(file);
            }
            // An attempt that was not answered may have stored it.
            None => self.discard(file, block).await,
        }
    }

    /// Returns the name that the block is stored under, or `None` if the core has given it up meanwhile.
    ///
    /// Batches commit whole and in order, so later blocks can use up a gateway's allowance while an
    /// earlier one is missing. The file's next batch therefore asks for an overdraft.
    async fn put(self: &Arc<Self>, mut upload: Upload) -> Result<Option<BlockId>> {
        let (file, block, mut attempts) = (upload.file, upload.block, Attempts::NONE);
        loop {
            let place = self.uploads.under_way.acquire().await;
            let (name, result) = self.attempt(&upload).await;
            drop(place);
            if let Err(StoreError::Refused(_)) = result {
                let since = self.uploads.refused(self.host.now(), self.host.leases().read);
                attempts.refused_since.get_or_insert(since);
            }
            match result {
                Ok(Uploaded::Stored) => {
                    *self.uploads.refusals.lock() = None;
                    return Ok(Some(name));
                }
                Ok(Uploaded::OverLimit) if upload.overdraft.is_none() => {
                    upload.overdraft = self.park(file, block).await?;
                    match upload.overdraft {
                        Some(_) => continue,
                        None => return Ok(None),
                    }
                }
                Ok(Uploaded::OverLimit) => attempts.refused_since = None,
                Err(error) => self.bear_with(&mut attempts, &block.key(file), error)?,
            }
            self.back_off(&mut attempts).await?;
            if self.urgency(file, block)? == Urgency::Unwanted {
                return Ok(None);
            }
        }
    }

    /// While the upload is late, the block is sent under further names too. Only their successes count.
    async fn attempt(self: &Arc<Self>, upload: &Upload) -> (BlockId, Result<Uploaded, StoreError>) {
        let (file, first) = (upload.file, upload.block);
        if upload.overdraft.is_some() || !self.host.hedges_uploads() {
            return (first, self.host.upload(upload.clone()).await);
        }
        let further = Mutex::new(Vec::new());
        let attempt = |number| {
            let name = if number == 0 {
                Some(first)
            } else {
                self.with(|core| core.another_name(file, first))
            };
            further.lock().extend(name.filter(|_| number > 0));
            async move {
                let Some(block) = name else { return pending().await };
                let result = self.host.upload(Upload { block, ..upload.clone() }).await;
                if number == 0 || result == Ok(Uploaded::Stored) {
                    (block, result)
                } else {
                    pending().await
                }
            }
        };
        let clock = (|| self.host.now(), |time| self.host.sleep(time));
        let extra = LATE_UPLOAD.mul_f64(upload.body.len() as f64 / f64::from(2 << 20));
        let (name, result) =
            self.uploads.hedger.run_by(clock, (BLOCK_NAMES as u32, extra), attempt).await;
        for loser in further.into_inner().into_iter().chain([first]).filter(|it| *it != name) {
            self.host.spawn(Box::pin(self.clone().discard(file, loser)));
        }
        (name, result)
    }

    /// Returns only if a gateway or a server has stored the block for a client that has keys.
    ///
    /// A store can be slow with one block and quick with the shard's canaries, as when one of its
    /// daemons hangs. The shard does not take our word for that. So a late block that another client
    /// waits for is sent by a gateway too, which either stores it or tells the shard of the delay.
    async fn second_opinion(&self, upload: Upload) {
        let (file, block, lease) = (upload.file, upload.block, self.host.leases().write);
        self.host.sleep(lease / 4).await;
        loop {
            if let Ok(Urgency::Next { batch }) = self.urgency(file, block)
                && self.look(|core| core.is_awaited(file)) == Ok(true)
            {
                let _turn = self.uploads.second_opinion.acquire().await;
                let upload = Upload { overdraft: Some(batch), ..upload.clone() };
                let Some(uploading) = self.host.upload_by_gateway(upload) else {
                    return pending().await;
                };
                if uploading.await == Ok(Uploaded::Stored) {
                    return;
                }
            }
            self.host.sleep(PAUSE_MAX).await;
        }
    }

    /// Waits until the block's batch is its file's next, and returns the batch. Returns
    /// `None` if the core gives the block up instead.
    async fn park(&self, file: Id, block: BlockId) -> Result<Option<NextBatch>> {
        let batch = loop {
            let (wake, woken) = oneshot::channel();
            self.uploads.parked.lock().insert((file, block), wake);
            match self.urgency(file, block) {
                // Nothing tells us when the core gives a batch up, so we look now and then.
                Ok(Urgency::Later) => drop(select(woken, self.host.sleep(PAUSE_MAX)).await),
                Ok(Urgency::Next { batch }) => break Ok(Some(batch)),
                ended => break ended.map(|_| None),
            }
        };
        self.uploads.parked.lock().remove(&(file, block));
        batch
    }

    /// Wakes the file's parked uploads, as far as their turn has come.
    fn unpark(&self, file: Id) {
        let parked = &mut *self.uploads.parked.lock();
        while let Some((&(of, block), _)) = parked.range((file, BlockId::FIRST)..).next()
            && of == file
            && self.urgency(file, block) != Ok(Urgency::Later)
        {
            parked.remove(&(file, block));
        }
    }

    /// Fails unless the error is one to wait out.
    fn bear_with(&self, attempts: &mut Attempts, key: &str, error: StoreError) -> Result<()> {
        // One failure to answer is common, and is not worth an operator's attention.
        if !matches!(error, StoreError::Unavailable(_)) || attempts.pause == PAUSE_MAX {
            self.host.report(Report::of_store(key, &error));
        }
        match error {
            StoreError::Full => return Err(Error::StoreFull),
            // A refusal may pass, as when keys are being replaced. One that lasts needs a person.
            StoreError::Refused(_) => {
                let (now, patience) = (self.host.now(), self.host.leases().read / 2);
                if now - *attempts.refused_since.get_or_insert(now) >= patience {
                    let by_the_store = || Error::Store(error.to_string());
                    return Err(self.host.denial().map_or_else(by_the_store, Error::Denied));
                }
            }
            StoreError::Lost | StoreError::Unavailable(_) => attempts.refused_since = None,
        }
        Ok(())
    }

    async fn back_off(&self, attempts: &mut Attempts) -> Result<()> {
        self.host.sleep(attempts.pause).await;
        attempts.pause = PAUSE_MAX.min(attempts.pause * 2);
        self.look(|_| ())
    }

    fn urgency(&self, file: Id, block: BlockId) -> Result<Urgency> {
        self.look(|core| core.urgency(file, block))
    }
}
