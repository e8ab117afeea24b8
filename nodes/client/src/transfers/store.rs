//! The object store as one client sees it, through outages.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use baton_net::problems::{self, Report};
use baton_protocol::block::PartRead;
use baton_protocol::store::{StoreError, StoreOp};
use baton_protocol::{BlockId, Id, Tick};
use futures::future::BoxFuture;

use crate::{Error, Host, Proven, Result, Space};

const PAUSE_FIRST: Duration = Duration::from_millis(10);
pub(super) const PAUSE_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Store {
    pub host: Arc<dyn Host>,
    pub blocks_fetched: AtomicU64,
    /// See [`Options::reads_afresh`](crate::Options::reads_afresh).
    reads_afresh: bool,
    is_closed: AtomicBool,
}

/// What has befallen the attempts for one block.
pub(super) struct Attempts {
    pause: Duration,
    pub refused_since: Option<Tick>,
}

impl Attempts {
    pub const NONE: Attempts = Attempts { pause: PAUSE_FIRST, refused_since: None };
}

impl Store {
    pub fn new(host: Arc<dyn Host>, reads_afresh: bool) -> Store {
        Store {
            host,
            blocks_fetched: AtomicU64::new(0),
            reads_afresh,
            is_closed: AtomicBool::new(false),
        }
    }

    /// The client has stopped, so nothing is tried again.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Release);
    }

    /// `None` if the block is missing.
    pub async fn read(&self, read: PartRead) -> Result<Option<Proven>> {
        let key = read.block.key(read.file);
        if self.reads_afresh {
            let stored = self.persist(&key, || self.host.read_afresh(read.of_the_store())).await?;
            return Ok(Proven::of_reply(read, stored));
        }
        self.persist(&key, || self.host.read_part(read)).await
    }

    pub async fn space(&self) -> Result<Space> {
        self.persist("data/", || self.host.space()).await
    }

    /// Waits through an outage.
    async fn persist<T>(
        &self,
        key: &str,
        attempt: impl Fn() -> BoxFuture<'static, Result<T, StoreError>>,
    ) -> Result<T> {
        let mut attempts = Attempts::NONE;
        loop {
            match attempt().await {
                Ok(answer) => return Ok(answer),
                Err(error) => self.bear_with(&mut attempts, key, error)?,
            }
            self.back_off(&mut attempts).await?;
        }
    }

    /// A block that is not discarded counts against a gateway's limits for as long as its hold lasts.
    pub async fn discard(self: Arc<Self>, file: Id, block: BlockId) {
        let key = block.key(file);
        drop(self.persist(&key, || self.host.store(StoreOp::Delete { key: key.clone() })).await);
    }

    /// Tells the operators of a block that the store has lost or corrupted.
    pub fn report_damage(&self, key: &str, why: impl ToString) {
        let (subject, detail) = (key.into(), why.to_string());
        self.host.report(Report { kind: problems::Kind::Damaged, subject, detail });
    }

    /// Fails unless the error is one to wait out.
    pub(super) fn bear_with(
        &self,
        attempts: &mut Attempts,
        key: &str,
        error: StoreError,
    ) -> Result<()> {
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

    pub(super) async fn back_off(&self, attempts: &mut Attempts) -> Result<()> {
        self.host.sleep(attempts.pause).await;
        attempts.pause = PAUSE_MAX.min(attempts.pause * 2);
        if self.is_closed.load(Ordering::Acquire) { Err(Error::ShutDown) } else { Ok(()) }
    }
}
