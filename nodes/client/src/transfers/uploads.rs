//! Stores the blocks of a client's writes and copies.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_client_core::{BLOCK_NAMES, Urgency};
use baton_protocol::store::StoreError;
use baton_protocol::{BlockHash, BlockId, Error as Refusal, Id, NextBatch, Original, Tick, block};
use baton_store::Hedger;
use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{Either, pending, select};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::store::{Attempts, PAUSE_MAX, Store};
use crate::{BlockCopy, Copied, Result, Upload, Uploaded};

/// Scattered small writes can make thousands of blocks at once. The rest wait in order.
const UPLOADS_UNDER_WAY: usize = 256;

/// No upload is late sooner, and it gets half as much again for each MiB.
const LATE_UPLOAD: Duration = Duration::from_millis(100);
const HEDGES_AT_ONCE: u32 = 24;

/// For all files. That is an eighth of what a gateway allows a session by default.
const COPIES_UNDER_WAY: usize = 64;
/// Before a block that was over a gateway's limit is offered again.
const COPY_PAUSE: Duration = Duration::from_millis(50);

/// The client whose blocks these are. Its questions fail once it has stopped.
pub(crate) trait Writer: Send + Sync {
    fn urgency(&self, file: Id, block: BlockId) -> Result<Urgency>;
    /// Whether another client waits for the file's writes.
    fn is_awaited(&self, file: Id) -> Result<bool>;
    /// A further name under which a late block may be sent.
    fn another_name(&self, file: Id, block: BlockId) -> Option<BlockId>;
    fn uploaded(&self, file: Id, block: BlockId, result: Result<BlockHash>);
}

/// What the task of one upload or copy works with.
pub(crate) struct Uploader<W> {
    pub writer: W,
    pub store: Arc<Store>,
    pub queue: Arc<UploadQueue>,
}

/// The uploads that are not being sent at present. The client's limit on dirty bytes bounds them.
pub(crate) struct UploadQueue {
    under_way: Semaphore,
    /// A place is held only while the store works, and never while a file waits for a shard or another client.
    copies_under_way: Semaphore,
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
        let copies_under_way = Semaphore::new(COPIES_UNDER_WAY);
        UploadQueue { under_way, copies_under_way, hedger, second_opinion, parked, refusals }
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

impl<W: Writer> Uploader<W> {
    pub async fn upload(self, file: Id, block: BlockId, pieces: Vec<Bytes>) {
        let (body, hash) = block::encode(&pieces);
        drop(pieces);
        let upload = Upload { file, block, body, overdraft: None };
        let result =
            match select(pin!(self.put(upload.clone())), pin!(self.second_opinion(upload))).await {
                Either::Left((result, _)) => result,
                Either::Right(((), _)) => {
                    self.queue.parked.lock().remove(&(file, block));
                    Ok(Some(block))
                }
            };
        match result.transpose() {
            Some(result) => {
                let name = *result.as_ref().unwrap_or(&block);
                self.writer.uploaded(file, name, result.map(|_| hash));
                self.unpark(file);
            }
            // An attempt that was not answered may have stored it.
            None => self.store.clone().discard(file, block).await,
        }
    }

    pub async fn copy_block(self, file: Id, block: BlockId, original: Original) {
        let place = self.queue.copies_under_way.acquire().await;
        // Another block of its batch may have failed meanwhile.
        if self.writer.urgency(file, block) == Ok(Urgency::Unwanted) {
            return;
        }
        let copy = async {
            loop {
                match self.store.host.copy(BlockCopy { file, block, original }).await {
                    Ok(Copied::OverLimit) => self.store.host.sleep(COPY_PAUSE).await,
                    outcome => return outcome == Ok(Copied::Stored),
                }
            }
        };
        let patience = self.store.host.sleep(self.store.host.leases().read);
        if let Either::Left((true, _)) = select(pin!(copy), patience).await {
            return self.writer.uploaded(file, block, Ok(original.hash));
        }
        self.writer.uploaded(file, block, Err(Refusal::Raced.into()));
        drop(place);
        // An attempt that was not answered may have stored it.
        self.store.clone().discard(file, block).await;
    }

    /// Returns the name that the block is stored under, or `None` if the core has given it up meanwhile.
    ///
    /// Batches commit whole and in order, so later blocks can use up a gateway's allowance while an
    /// earlier one is missing. The file's next batch therefore asks for an overdraft.
    async fn put(&self, mut upload: Upload) -> Result<Option<BlockId>> {
        let (file, block, mut attempts) = (upload.file, upload.block, Attempts::NONE);
        loop {
            let place = self.queue.under_way.acquire().await;
            let (name, result) = self.attempt(&upload).await;
            drop(place);
            if let Err(StoreError::Refused(_)) = result {
                let since =
                    self.queue.refused(self.store.host.now(), self.store.host.leases().read);
                attempts.refused_since.get_or_insert(since);
            }
            match result {
                Ok(Uploaded::Stored) => {
                    *self.queue.refusals.lock() = None;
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
                Err(error) => self.store.bear_with(&mut attempts, &block.key(file), error)?,
            }
            self.store.back_off(&mut attempts).await?;
            if self.writer.urgency(file, block)? == Urgency::Unwanted {
                return Ok(None);
            }
        }
    }

    /// While the upload is late, the block is sent under further names too. Only their successes count.
    async fn attempt(&self, upload: &Upload) -> (BlockId, Result<Uploaded, StoreError>) {
        let (file, first) = (upload.file, upload.block);
        if upload.overdraft.is_some() || !self.store.host.hedges_uploads() {
            return (first, self.store.host.upload(upload.clone()).await);
        }
        let further = Mutex::new(Vec::new());
        let attempt = |number| {
            let name =
                if number == 0 { Some(first) } else { self.writer.another_name(file, first) };
            further.lock().extend(name.filter(|_| number > 0));
            async move {
                let Some(block) = name else { return pending().await };
                let result = self.store.host.upload(Upload { block, ..upload.clone() }).await;
                if number == 0 || result == Ok(Uploaded::Stored) {
                    (block, result)
                } else {
                    pending().await
                }
            }
        };
        let clock = (|| self.store.host.now(), |time| self.store.host.sleep(time));
        let extra = LATE_UPLOAD.mul_f64(upload.body.len() as f64 / f64::from(2 << 20));
        let (name, result) =
            self.queue.hedger.run_by(clock, (BLOCK_NAMES as u32, extra), attempt).await;
        for loser in further.into_inner().into_iter().chain([first]).filter(|it| *it != name) {
            self.store.host.spawn(Box::pin(self.store.clone().discard(file, loser)));
        }
        (name, result)
    }

    /// Returns only if a gateway or a server has stored the block for a client that has keys.
    ///
    /// A store can be slow with one block and quick with the shard's canaries, as when one of its
    /// daemons hangs. The shard does not take our word for that. So a late block that another client
    /// waits for is sent by a gateway too, which either stores it or tells the shard of the delay.
    async fn second_opinion(&self, upload: Upload) {
        let (file, block, lease) = (upload.file, upload.block, self.store.host.leases().write);
        self.store.host.sleep(lease / 4).await;
        loop {
            if let Ok(Urgency::Next { batch }) = self.writer.urgency(file, block)
                && self.writer.is_awaited(file) == Ok(true)
            {
                let _turn = self.queue.second_opinion.acquire().await;
                let upload = Upload { overdraft: Some(batch), ..upload.clone() };
                let Some(uploading) = self.store.host.upload_by_gateway(upload) else {
                    return pending().await;
                };
                if uploading.await == Ok(Uploaded::Stored) {
                    return;
                }
            }
            self.store.host.sleep(PAUSE_MAX).await;
        }
    }

    /// Waits until the block's batch is its file's next, and returns the batch. Returns
    /// `None` if the core gives the block up instead.
    async fn park(&self, file: Id, block: BlockId) -> Result<Option<NextBatch>> {
        let batch = loop {
            let (wake, woken) = oneshot::channel();
            self.queue.parked.lock().insert((file, block), wake);
            match self.writer.urgency(file, block) {
                // Nothing tells us when the core gives a batch up, so we look now and then.
                Ok(Urgency::Later) => drop(select(woken, self.store.host.sleep(PAUSE_MAX)).await),
                Ok(Urgency::Next { batch }) => break Ok(Some(batch)),
                ended => break ended.map(|_| None),
            }
        };
        self.queue.parked.lock().remove(&(file, block));
        batch
    }

    /// Wakes the file's parked uploads, as far as their turn has come.
    fn unpark(&self, file: Id) {
        let parked = &mut *self.queue.parked.lock();
        while let Some((&(of, block), _)) = parked.range((file, BlockId::FIRST)..).next()
            && of == file
            && self.writer.urgency(file, block) != Ok(Urgency::Later)
        {
            parked.remove(&(file, block));
        }
    }
}
