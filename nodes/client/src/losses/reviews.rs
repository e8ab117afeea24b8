//! Asks the shards what this mount's machine has lost, since the programs that another mount served live on.
//!
//! A file is [reviewed](baton_client_core::Review) only if its inode has come with news of a loss, or is not cached.

use std::collections::BTreeSet;

use baton_protocol::{Id, Machine, MarkReport, Op, Outcome};
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};

use crate::client::Inheritance;
use crate::{Client, Error, File, Result};

const REVIEWS_AT_ONCE: usize = 64;

impl Client {
    /// For when another client has come to this one's place, or has left it.
    pub fn share_its_place(&self, is_shared: bool) {
        let mut known = self.inheritance().lock();
        *known = Inheritance { is_shared, changes: known.changes + 1, is_complete: false };
    }

    /// All that the shards report at and below these ids. Each names the subtrees below its own, so a move
    /// meanwhile hides none.
    async fn marks(&self, machine: Machine, tops: &[Id]) -> Result<Vec<MarkReport>> {
        let ask = async |id, after| (id, self.driver().ask(Op::Marks { id, machine, after }).await);
        let mut asked = FuturesUnordered::from_iter(tops.iter().map(|top| ask(*top, None)));
        let (mut roots, mut reports) = (BTreeSet::new(), Vec::new());
        while let Some((root, answer)) = asked.next().await {
            match answer?.outcome {
                Outcome::Marks { marks, more, elsewhere } => {
                    let last = marks.last().filter(|_| more).map(|it| (it.id, it.session));
                    asked.extend(last.map(|last| ask(root, Some(last))));
                    let unseen = elsewhere.into_iter().filter(|it| roots.insert(*it));
                    asked.extend(unseen.map(|it| ask(it, None)));
                    reports.extend(marks);
                }
                _ => return Err(Error::BadAnswer),
            }
        }
        Ok(reports)
    }

    /// Waits until the machine's other mounts have stored their writes to the file, or have lost them.
    /// Fails as the store does if they are keeping them.
    /// Returns whether the shard has a mark or a record of this session.
    pub(crate) async fn review(&self, id: Id) -> Result<bool> {
        let driver = self.driver();
        let Some(machine) = driver.options.machine.filter(|_| !id.is_directory()) else {
            return Ok(false);
        };
        let review = driver.with(|core| core.begin_review());
        let mut reports = self.marks(machine, &[id]).await?;
        if self.report_saved_stores(&reports).await {
            reports = self.marks(machine, &[id]).await?;
        }
        // Its records have gone with the file, which may still be open here.
        let is_incomplete = || driver.with(|core| core.check_complete(id)).is_err();
        if reports.is_empty() && is_incomplete() && self.has_no_name(id).await {
            return Ok(false);
        }
        let findings = driver.with(|core| core.review(id, review, &reports));
        // A record that says too much harms no answer, and a mount that may not write cannot help that.
        join_all(findings.amendments.into_iter().map(|op| driver.ask(op))).await;
        if !reports.is_empty() {
            driver.lost.notify_one();
        }
        Ok(findings.has_own)
    }

    /// Returns whether that may have narrowed any of these records.
    async fn report_saved_stores(&self, reports: &[MarkReport]) -> bool {
        let Some(upper) = &self.driver().options.upper_cache else { return false };
        let mut is_narrowed = false;
        for record in reports.iter().filter(|it| it.is_lost && it.mark.has_pages) {
            let (id, session, version) = (record.id, record.session, record.mark.version);
            if session != self.session() && upper.knows_stores_saved(record.clone()).await {
                is_narrowed |=
                    self.driver().ask(Op::StoresSaved { id, session, version }).await.is_ok();
            }
        }
        is_narrowed
    }

    /// Whether every write to the file that has returned here is committed.
    pub fn has_committed_all_of(&self, id: Id) -> bool {
        self.driver().with(|core| !core.is_dirty(id) && core.check_complete(id).is_ok())
    }

    /// For a caller that has just had the file's inode.
    pub(crate) async fn review_if_suspect(&self, id: Id) -> Result<()> {
        if self.is_suspect(id) {
            self.review(id).await?;
        }
        Ok(())
    }

    /// Whether the file may lack a lost write, going by the inodes that this client has been told.
    pub fn is_suspect(&self, id: Id) -> bool {
        self.driver().options.machine.is_some() && self.driver().with(|core| core.is_suspect(id))
    }

    pub(crate) async fn review_unless_cached(&self, id: Id) -> Result<()> {
        if self.driver().options.machine.is_some()
            && self.driver().with(|core| core.is_suspect(id) || !core.has_usable_inode(id))
        {
            self.review(id).await?;
        }
        Ok(())
    }

    pub(crate) async fn review_all(&self, files: BTreeSet<Id>) -> Result<()> {
        let reviews = stream::iter(files).map(async |id| self.review(id).await.map(drop));
        reviews.buffer_unordered(REVIEWS_AT_ONCE).try_collect().await
    }

    /// What the machine's other mounts have lost, or may yet lose, wherever this one can see.
    pub(crate) async fn marks_of_other_mounts(&self) -> Result<Vec<MarkReport>> {
        let Some(machine) = self.driver().options.machine else { return Ok(Vec::new()) };
        let top = self.driver().options.top.as_ref().map(|it| [it.id]);
        let tops = top.as_ref().map_or(self.driver().rights.scope.tops(), |it| it);
        let mut marks = self.marks(machine, tops).await?;
        marks.retain(|it| it.session != self.session());
        Ok(marks)
    }

    /// From now on, what the mounts that this one may have replaced have lost counts as lost here.
    pub async fn inherit_losses(&self) -> Result<()> {
        let driver = self.driver();
        let known = *self.inheritance().lock();
        if !known.is_complete {
            let mut marks = self.marks_of_other_mounts().await?;
            driver.with(|core| marks.retain(|it| core.succeeds(&it.mark)));
            if !known.is_shared && self.inheritance().lock().changes == known.changes {
                self.evict_dead_predecessors(&marks).await;
            }
            marks.retain(|it| !it.mark.is_blank());
            self.review_all(marks.iter().map(|it| it.id).collect()).await?;
            // No flush covers the stores into pages that are still lent.
            let has_lent = marks.iter().any(|it| it.mark.has_pages && !it.is_lost);
            let mut now = self.inheritance().lock();
            now.is_complete |= *now == known && !known.is_shared && !has_lent;
        }
        Ok(())
    }

    /// Then nobody need wait a write lease for their files. If this fails, their holds expire as usual.
    async fn evict_dead_predecessors(&self, marks: &[MarkReport]) {
        let driver = self.driver();
        let is_dead = |it: &&MarkReport| it.mark.origin.place == driver.options.place;
        let held = marks.iter().filter(|it| !it.is_lost).filter(is_dead);
        let ops = Vec::from_iter(
            held.map(|it| Op::EvictPredecessor { id: it.id, origin: it.mark.origin }),
        );
        stream::iter(ops)
            .for_each_concurrent(REVIEWS_AT_ONCE, async |op| _ = driver.ask(op).await)
            .await;
    }

    /// Takes over the losses of all of the machine's mounts, but waits for none that is silent.
    pub async fn learn_of_recorded_losses(&self) -> Result<()> {
        let marks = self.marks_of_other_mounts().await?;
        self.review_all(marks.iter().filter(|it| it.is_lost).map(|it| it.id).collect()).await
    }
}

impl File {
    /// Fails if this machine has lost a write to the file, so that nobody there copies it. Call it once the
    /// inode or the bytes have been fetched.
    pub async fn check_readable(&self) -> Result<()> {
        if !self.client.is_suspect(self.id) {
            return Ok(());
        }
        if self.client.driver().with(|core| core.is_in_flight_at_expiry(self.id)) {
            // Only its answer tells whether that flush is lost.
            self.client.driver().flush_for_reading(self.id).await?;
        }
        self.client.review(self.id).await?;
        self.client.driver().with(|core| core.check_complete(self.id))
    }

    /// Whether it is incomplete only for stores into mappings from before an expiry.
    pub fn lacks_only_old_stores(&self) -> bool {
        self.client.driver().with(|core| core.lacks_only_old_stores(self.id))
    }

    /// Whether this mount has cut the incomplete file to three bytes or fewer, as SQLite does to empty one.
    pub fn is_stub(&self) -> bool {
        self.client.driver().with(|core| core.is_stub(self.id))
    }
}
