//! The calls that must not succeed while a write that they cover is lost: syncs, and the renames
//! and links that would publish a file.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error as Refusal, Id, NameHash};
use futures::future::try_join_all;

use crate::{Client, Error, Result};

/// How much of a tree a rename searches for incomplete files.
const SEARCHED_NAMES_MAX: usize = 250_000;
/// A page with fewer names than this counts as this many, since it costs a request all the same.
const NAMES_PER_REQUEST: usize = 100;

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
        // A file does not know its names, so any that is dirty may have one below the directory.
        let dirty = self.driver().with(|core| core.dirty_files());
        try_join_all(dirty.into_iter().map(|id| self.driver().flush_and_wait(id))).await?;
        let incomplete: Vec<Id> = self.driver().with(|core| core.incomplete_files(None).collect());
        for suspect in self.published_with(id, parent, incomplete).await? {
            self.check_unless_removed(suspect).await?;
        }
        self.driver().with(|core| core.check_losses_are_known())
    }

    /// Those of `files` that a rename of the directory `top`, which is in `parent`, may publish:
    /// the ones that were created below it, or have a name there.
    pub async fn published_with(
        &self,
        top: Id,
        parent: Id,
        files: Vec<Id>,
    ) -> Result<BTreeSet<Id>> {
        let mut known = BTreeMap::from([(top, true), (parent, false), (Id::ROOT, false)]);
        let (mut below, mut born_elsewhere) = (BTreeSet::new(), BTreeSet::new());
        for file in files {
            if self.is_at_or_below(file.home(), &mut known).await? {
                below.insert(file);
            } else if !file.is_directory() {
                born_elsewhere.insert(file);
            }
        }
        below.extend(self.may_be_named_below(top, born_elsewhere).await?);
        Ok(below)
    }

    /// Those of `files` that have been renamed or linked into the tree below `top`. If the tree is
    /// too large to search, that may be all of them.
    async fn may_be_named_below(&self, top: Id, files: BTreeSet<Id>) -> Result<BTreeSet<Id>> {
        let (mut found, mut work) = (BTreeSet::new(), 0);
        let mut unread = Vec::from_iter((!files.is_empty()).then_some((top, NameHash(0))));
        while let Some((dir, after)) = unread.pop() {
            if work > SEARCHED_NAMES_MAX {
                return Ok(files);
            }
            let page = match self.readdir(dir, after).await {
                Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => continue,
                page => page?,
            };
            work += page.names.len().max(NAMES_PER_REQUEST);
            let last = page.names.last().map_or(after, |(name, _)| name.hashed());
            unread.extend(page.more.then_some((dir, last)));
            for id in page.names.iter().map(|(_, entry)| entry.id) {
                unread.extend(id.is_directory().then_some((id, NameHash(0))));
                found.extend(files.get(&id));
            }
        }
        Ok(found)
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
