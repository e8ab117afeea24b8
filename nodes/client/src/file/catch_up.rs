//! The calls that have other mounts catch up with this client, and this client with them.

use std::ops::Range;
use std::pin::pin;

use baton_protocol::{ByteRanges, Id, Name, Op, Outcome, Tick};
use futures::future::{OptionFuture, join, select};

use crate::{Client, Error, File, Result};

impl Client {
    pub(crate) fn has_upper_cache(&self) -> bool {
        self.driver().options.upper_cache.is_some()
    }

    /// See [`Core::cover`](baton_client_core::Core::cover).
    pub fn cover(&self, id: Id) -> Option<Range<Tick>> {
        self.driver().with(|core| core.cover(id))
    }

    /// Takes a hold on the open file, and has it [tethered](Op::Tether). [`Client::tethered_until`] tells the outcome.
    pub async fn try_to_tether(&self, id: Id) {
        _ = self.driver().begin(|core, ticket| core.watch(ticket, id)).1.await;
        _ = self.driver().begin(|core, ticket| core.tether(ticket, id)).1.await;
    }

    /// See [`Core::tethered_until`](baton_client_core::Core::tethered_until).
    pub fn tethered_until(&self, id: Id) -> Option<Tick> {
        self.driver().with(|core| core.tethered_until(id))
    }

    /// Every byte that may differ between two data versions of the file, if its shard can say.
    pub async fn changed_between(&self, id: Id, from: u64, to: u64) -> Option<ByteRanges> {
        match self.driver().ask(Op::Changed { id, from, to }).await.ok()?.outcome {
            Outcome::Changed(bytes) => Some(bytes),
            _ => None,
        }
    }

    /// Returns once every other mount that has the file open has run
    /// [`UpperCache::catch_up`](crate::UpperCache::catch_up), or has had to drop the file's pages without.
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
        if driver.watched.holds_writers_up(self.id, driver.options.write_through) {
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
