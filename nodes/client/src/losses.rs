//! The calls that must not succeed while a write that they cover is lost: syncs, and the renames
//! and links that would publish a file.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error as Refusal, Id};
use futures::future::try_join_all;

use crate::{Client, Error, Result};

impl Client {
    /// `fsync` without a handle.
    pub async fn sync_file(&self, id: Id) -> Result<()> {
        self.make_durable(id).await?;
        self.driver().with(|core| core.check_complete(id))
    }

    /// `syncfs`. Fails while any file lacks a lost write, and at least once after each loss.
    pub async fn sync_all(&self) -> Result<()> {
        let dirty = self.driver().with(|core| core.dirty_files());
        try_join_all(dirty.into_iter().map(|id| self.driver().flush_and_wait(id))).await?;
        self.driver().announce_all().await?;
        let settled = self.settle().await;
        self.driver().with(|core| core.report_any_loss()).and(settled)?;
        let mut last = None;
        while let Some(id) = self.driver().with(|core| core.incomplete_files(last).next()) {
            self.check_unless_removed(id).await?;
            last = Some(id);
        }
        Ok(())
    }

    /// Fails if the file is incomplete. Nobody tells us when another client removes it, so we ask.
    pub(crate) async fn check_unless_removed(&self, id: Id) -> Result<()> {
        if self.driver().with(|core| core.check_complete(id)).is_ok() {
            return Ok(());
        }
        let is_gone = match self.getattr(id).await {
            Ok(attr) => attr.value.nlink == 0,
            Err(error) => matches!(error, Error::Refused(Refusal::Stale | Refusal::NotFound)),
        };
        self.driver().with(|core| {
            if is_gone {
                core.forget_loss(id);
            }
            core.check_complete(id)
        })
    }

    /// Commits what this client has written to a file, or below a directory, that is in `parent`
    /// and is about to get another name. Fails if any of that has been lost.
    pub(crate) async fn prepare_to_publish(&self, id: Id, parent: Id) -> Result<()> {
        if is_off(Defence::PublishingChecksForLosses) {
            return self.driver().flush_and_wait(id).await;
        }
        self.commit(id).await?;
        self.driver().with(|core| core.check_complete(id))?;
        if !id.is_directory() {
            return Ok(());
        }
        let suspects: BTreeSet<Id> = self.driver().with(|core| {
            core.dirty_files().into_iter().chain(core.incomplete_files(None)).collect()
        });
        let mut known = BTreeMap::from([(id, true), (parent, false), (Id::ROOT, false)]);
        let mut below = Vec::new();
        for suspect in suspects {
            if self.is_at_or_below(suspect.home(), &mut known).await? {
                below.push(suspect);
            }
        }
        try_join_all(below.iter().map(|id| self.driver().flush_and_wait(*id))).await?;
        for id in below {
            self.check_unless_removed(id).await?;
        }
        self.driver().with(|core| core.check_losses_are_known())
    }

    /// Climbs from `dir` to the first directory whose answer is `known`, and adds those on the way.
    async fn is_at_or_below(&self, dir: Id, known: &mut BTreeMap<Id, bool>) -> Result<bool> {
        let (mut climbed, mut next) = (BTreeSet::new(), Some(dir));
        let answer = loop {
            let Some(dir) = next else { break false };
            if let Some(answer) = known.get(&dir) {
                break *answer;
            }
            // The parents are read one at a time, while other clients may be renaming.
            if !climbed.insert(dir) {
                return Err(Refusal::Raced.into());
            }
            next = self.parent(dir).await?;
        };
        known.extend(climbed.into_iter().map(|dir| (dir, answer)));
        Ok(answer)
    }
}
