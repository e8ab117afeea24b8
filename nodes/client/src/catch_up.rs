//! Has other mounts bring their kernels up to date with what this client has committed.
//!
//! Linux answers some calls from the size and the pages that it remembers, without asking the
//! mount: `copy_file_range`, `splice`, `sendfile`, asynchronous reads, and mappings. So when a shard
//! says that a file which we flushed is open elsewhere, we send it an [`Op::CatchUp`]. A sync waits
//! for that, and so does a write that has gone through. Otherwise it follows in the
//! background, as it does when the store refuses a flush. A write that stays in the buffer only has
//! those mounts ask before they read, by an [`Op::Warn`].
//! `journal/old-sizes.md` and `journal/tailed-logs.md` have the reasons.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_client_core::LinkId;
use baton_protocol::{Error as Refusal, Id, Name, Op, Tick};
use futures::future::{OptionFuture, join, select, try_join_all};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::driver::Driver;
use crate::{Client, Error, File, Result};

/// The files that were lately flushed while open elsewhere. Each has a task that removes it.
#[derive(Default)]
pub(crate) struct Watched {
    files: Mutex<FxHashMap<Id, Flushes>>,
    flushes: AtomicU64,
}

/// Flushes are numbered across all files, so that a late answer cannot vouch for a newer entry.
#[derive(Default)]
struct Flushes {
    committed: u64,
    /// The other mounts have caught up as far as this one.
    announced: u64,
    /// The last of writes that went through.
    through: u64,
}

impl Watched {
    pub fn files(&self) -> Vec<Id> {
        let mut files = Vec::from_iter(self.files.lock().keys().copied());
        files.sort_unstable();
        files
    }
}

impl Driver {
    pub fn flushed_for_watchers(self: &Arc<Self>, id: Id, went_through: bool) {
        self.announce_after(id, self.announcement_pause());
        if went_through {
            self.watched.files.lock().entry(id).and_modify(|it| it.through = it.committed);
        }
    }

    pub async fn heed_warning(self: Arc<Self>, id: Id, asked: (LinkId, u64)) {
        OptionFuture::from(self.options.upper_cache.as_ref().map(|it| it.heed_warning(id))).await;
        self.with(|core| core.warned(id, asked));
    }

    pub fn announce_after(self: &Arc<Self>, id: Id, pause: Duration) {
        let mut watched = self.watched.files.lock();
        if !watched.contains_key(&id) {
            self.host.spawn(Box::pin(self.clone().announce_in_the_background(id, pause)));
        }
        watched.entry(id).or_default().committed = self.watched.flushes.fetch_add(1, Relaxed) + 1;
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
            let mut watched = self.watched.files.lock();
            if is_moot || watched.get(&id).is_none_or(|it| it.announced >= it.committed) {
                watched.remove(&id);
                return;
            }
        }
    }

    /// Returns once other mounts have caught up with all that we have committed to the file.
    pub async fn announce(self: &Arc<Self>, id: Id) -> Result<()> {
        let owed = |it: &Flushes| (it.announced < it.committed).then_some(it.committed);
        let Some(committed) = self.watched.files.lock().get(&id).and_then(owed) else {
            return Ok(());
        };
        self.ask(Op::CatchUp { id }).await?;
        if let Some(flushes) = self.watched.files.lock().get_mut(&id) {
            flushes.announced = flushes.announced.max(committed);
        }
        Ok(())
    }

    /// A crowd catches up instead. Every round with it is slow, so the writes are committed first if the
    /// store is prompt, and a sync that follows has nothing left to announce.
    async fn warn(self: &Arc<Self>, id: Id) -> Result<()> {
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

impl Client {
    pub(crate) fn has_upper_cache(&self) -> bool {
        self.driver().options.upper_cache.is_some()
    }

    /// See [`Core::cover`](baton_client_core::Core::cover).
    pub fn cover(&self, id: Id) -> Option<Range<Tick>> {
        self.driver().with(|core| core.cover(id))
    }

    /// Returns once every other mount that has the file open has run
    /// [`UpperCache::catch_up`](crate::UpperCache::catch_up), or has been silent for a read lease.
    pub async fn let_others_catch_up(&self, id: Id) -> Result<()> {
        self.driver().ask(Op::CatchUp { id }).await.map(drop)
    }

    /// The same after a directory's rename, since their kernels answer `getcwd` without asking. It is made
    /// whether they hear or not, so this cannot fail.
    pub async fn show_new_place(&self, dir: Id) {
        _ = self.let_others_catch_up(dir).await;
    }

    /// The same after a change of owner, which their kernels would not ask about either, and for the
    /// name by which they may reach the inode without asking. The change is in force whether they hear
    /// or not, so this cannot fail.
    pub async fn show_new_owner(&self, id: Id, place: Option<(Id, Name)>) {
        let recall = place.map(|(dir, name)| Op::RecallName { dir: dir.stripe_for(&name), name });
        let recall = recall.map(|op| self.driver().ask(op));
        _ = join(self.let_others_catch_up(id), OptionFuture::from(recall)).await;
    }
}

impl File {
    /// Each write ends with this, since other mounts' kernels ask nothing before some reads. If
    /// the file is open in any, they catch up with a write that has gone through, and are warned of one
    /// that is buffered. If they cannot be told, the write must not pass for one that all can see.
    pub async fn show_to_watchers(&self) -> Result<()> {
        let driver = self.client.driver();
        let is_owed = |it: &Flushes| it.announced < it.through || driver.options.write_through;
        if driver.watched.files.lock().get(&self.id).is_some_and(is_owed) {
            driver.announce(self.id).await.map_err(Error::after_a_change)?;
        } else if let Some(asked) = driver.with(|core| core.must_warn(self.id)) {
            driver.warn(self.id).await.map_err(Error::after_a_change)?;
            driver.with(|core| core.has_warned(self.id, asked));
        }
        Ok(())
    }

    /// Takes a hold, so that the file's writers will have this client catch up. It is needed only
    /// for a file that is opened while no capability covers it.
    pub async fn watch(&self) {
        let driver = self.client.driver();
        let ((), held) = driver.begin(|core, ticket| core.watch(ticket, self.id));
        // A hold must be logged, and reading must go on even while the store takes no writes. Until it has
        // come, the core keeps saying that it is watching, which binds writers in the same way.
        select(pin!(held), driver.host.sleep(driver.host.leases().read / 2)).await;
    }
}
