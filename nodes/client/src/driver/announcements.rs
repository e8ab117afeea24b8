//! Has other mounts bring their kernels up to date with what this client has committed.
//!
//! Linux answers some calls from the size and the pages that it remembers, without asking the
//! mount: `copy_file_range`, `splice`, `sendfile`, asynchronous reads, and mappings. So when a shard
//! says that a file which we flushed is open elsewhere, we send it an [`Op::CatchUp`]. A sync waits
//! for that, and so does a write that has gone through. Otherwise it follows in the
//! background, as it does when the store refuses a flush. A write that stays in the buffer only has
//! those mounts ask before they read, by an [`Op::Warn`].
//! `journal/old-sizes.md` and `journal/tailed-logs.md` have the reasons.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use baton_client_core::Inquiry;
use baton_protocol::{Error as Refusal, Id, Op};
use futures::future::{OptionFuture, select, try_join_all};

use super::Driver;
use crate::{Error, Result};

impl Driver {
    pub fn flushed_for_watchers(self: &Arc<Self>, id: Id, went_through: bool) {
        self.announce_after(id, self.announcement_pause());
        if went_through {
            self.watched.note_write_through(id);
        }
    }

    pub async fn heed_warning(self: Arc<Self>, id: Id, asked: Inquiry) {
        OptionFuture::from(self.options.upper_cache.as_ref().map(|it| it.heed_warning(id))).await;
        self.with(|core| core.warned(id, asked));
    }

    pub fn announce_after(self: &Arc<Self>, id: Id, pause: Duration) {
        if self.watched.note_flush(id) {
            self.host.spawn(Box::pin(self.clone().announce_in_the_background(id, pause)));
        }
    }

    /// Catching up makes the writer flush again, so the pause keeps the two from chasing each other.
    pub fn announcement_pause(&self) -> Duration {
        self.host.leases().read / 4
    }

    async fn announce_in_the_background(self: Arc<Self>, id: Id, mut pause: Duration) {
        loop {
            self.host.sleep(std::mem::replace(&mut pause, self.announcement_pause())).await;
            // After any other error, a sync still owes the announcement.
            let is_moot = matches!(
                self.announce(id).await,
                Err(Error::ShutDown | Error::Refused(Refusal::Stale | Refusal::NotFound))
            );
            if self.watched.retire(id, is_moot) {
                return;
            }
        }
    }

    /// Returns once other mounts have caught up with all that we have committed to the file.
    pub async fn announce(self: &Arc<Self>, id: Id) -> Result<()> {
        let Some(flush) = self.watched.owed(id) else { return Ok(()) };
        self.ask(Op::CatchUp { id }).await?;
        self.watched.note_announced(id, flush);
        Ok(())
    }

    /// Has the other mounts ask before they read. If there are too many, the shard refuses, and they catch up
    /// instead. That is slow, so the writes are committed first if the store is prompt. A sync that follows
    /// then has nothing left to announce.
    pub async fn warn(self: &Arc<Self>, id: Id) -> Result<()> {
        match self.ask(Op::Warn { id }).await {
            Err(Error::Refused(Refusal::TooLarge)) => {
                let pause = self.announcement_pause();
                select(pin!(self.flush_and_wait(id)), self.host.sleep(pause)).await;
                self.announce_after(id, pause);
                self.announce(id).await
            }
            warned => warned.map(drop),
        }
    }

    pub async fn announce_all(self: &Arc<Self>) -> Result<()> {
        let files = self.watched.files();
        try_join_all(files.into_iter().map(|id| self.announce(id))).await.map(drop)
    }
}
