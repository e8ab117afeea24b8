//! The object store as one client sees it, through outages.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use baton_net::problems::{self, Report};
use baton_protocol::store::{StoreError, StoreOp, StoreReply};
use baton_protocol::{BlockId, Id, Tick};

use crate::{Error, Host, Result, Space};

const PAUSE_FIRST: Duration = Duration::from_millis(10);
pub(super) const PAUSE_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Store {
    pub host: Arc<dyn Host>,
    pub blocks_fetched: AtomicU64,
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
    pub fn new(host: Arc<dyn Host>) -> Store {
        Store { host, blocks_fetched: AtomicU64::new(0), is_closed: AtomicBool::new(false) }
    }

    /// The client has stopped, so nothing is tried again.
    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Release);
    }

    /// For a read or a discard.
    pub async fn run(&self, op: StoreOp) -> Result<StoreReply> {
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
        drop(self.run(StoreOp::Delete { key: block.key(file) }).await);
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
