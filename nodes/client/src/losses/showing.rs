//! A size or an mtime that a program has seen must never go back, and buffered writes can be lost. So
//! they are committed before they are shown.

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Outcome};

use crate::{Client, Error, Result};

/// How many losses there had been just before a look at a file.
#[derive(Clone, Copy, PartialEq)]
pub struct Look(u64);

impl Client {
    /// Whether some write to the file has returned and is not committed.
    pub fn is_dirty(&self, id: Id) -> bool {
        self.driver().with(|core| core.is_dirty(id))
    }

    /// See [`Core::has_buffered_growth`](baton_client_core::Core::has_buffered_growth).
    pub fn has_buffered_growth(&self, id: Id) -> bool {
        self.driver().with(|core| core.has_buffered_growth(id))
    }

    pub fn begin_to_look(&self) -> Look {
        Look(self.driver().with(|core| core.stats().lost_writes))
    }

    /// Returns once the file's writes so far are committed, lost or kept. Fails if they are kept, and
    /// the shard will not have other clients wait for them.
    pub async fn prepare_to_show(&self, id: Id) -> Result<()> {
        if self.is_dirty(id)
            && !is_off(Defence::WhatIsShownIsCommitted)
            && let Outcome::Kept { is_full, .. } =
                self.driver().flush_for_reading(id).await?.outcome
            && !self.driver().with(|core| core.can_have_others_wait(id))
        {
            return Err(Error::of_kept_writes(is_full));
        }
        Ok(())
    }

    /// Commits the writes that the look may have found, unless the store refuses them and they are kept.
    /// Returns false if any may have been lost instead, so that the caller must look again.
    pub async fn may_show(&self, id: Id, look: Look) -> Result<bool> {
        self.prepare_to_show(id).await?;
        Ok(self.begin_to_look() == look)
    }

    /// The attributes that `fetch` gives, once they [may be shown](Client::may_show).
    /// An upper cache sees to that by itself.
    pub(crate) async fn committed<T, F: Future<Output = Result<T>>>(
        &self,
        id: Id,
        fetch: impl Fn() -> F,
    ) -> Result<T> {
        if self.has_upper_cache() {
            return fetch().await;
        }
        loop {
            let (look, attr) = (self.begin_to_look(), fetch().await?);
            if self.may_show(id, look).await? {
                return Ok(attr);
            }
        }
    }
}
