//! The calls that must not succeed while a write that they cover is lost: syncs, and the renames
//! and links that would publish a file. And what a person is told of such writes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::pin::pin;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error as Refusal, Id, Op};
use futures::future::{Either, join, join_all, join3, select, try_join, try_join_all};

use crate::{Client, Error, Result};

/// A file or directory that lacks changes which have returned to their callers.
#[derive(Clone, Debug)]
pub struct Unstored {
    pub id: Id,
    /// From the root. `None` if the file has no name, or none could be found.
    pub path: Option<PathBuf>,
    /// How many bytes it lacks. Names, attributes and a whole file count as none.
    pub bytes: u64,
    /// The client still has the writes, and sends them when the store takes them. Otherwise they are lost.
    pub is_kept: bool,
    pub why: Error,
}

impl Unstored {
    /// Its path, or else its id.
    pub fn place(&self) -> String {
        self.path.as_ref().map_or(self.id.to_string(), |path| path.display().to_string())
    }
}

impl Client {
    /// Flushes and releases everything, and tells the shards that nobody need wait for this
    /// client again. It waits for as long as the cluster is down. But what the store refuses is lost:
    /// this then logs each file that lacks a write, by its path, and fails.
    pub async fn shutdown(&self) -> Result<()> {
        let synced = self.store_all().await;
        let mut kept = Vec::new();
        if synced.is_err() {
            for file in self.unstored().await {
                let fate = if file.is_kept { "not stored, and are now lost" } else { "lost" };
                tracing::error!("writes to {} were {fate} ({})", file.place(), file.why);
                let (id, session) = (file.id, self.session());
                let record = self.driver().ask(Op::SetLoss { id, session, is_lost: true });
                kept.extend(file.is_kept.then_some(record));
            }
        }
        let records = join(join_all(kept), self.record_losses());
        self.within(self.driver().host.leases().read, records).await;
        self.driver().end(true).await;
        synced.and(self.driver().with(|core| core.report_any_loss()))
    }

    /// `fsync` without a handle.
    pub async fn sync_file(&self, id: Id) -> Result<()> {
        if id.is_directory() {
            try_join(self.make_durable(id), self.let_others_catch_up(id)).await?;
        } else {
            self.make_durable(id).await?;
            self.review_unless_cached(id).await?;
        }
        self.driver().with(|core| core.check_complete(id))
    }

    /// `syncfs`. Fails while any file lacks a write that this client or one that it may have replaced has lost,
    /// and at least once after it has heard of such a loss.
    pub async fn sync_all(&self) -> Result<()> {
        let (inherited, stored) = join(self.inherit_losses(), self.store_and_show_all()).await;
        stored.and(inherited)?;
        self.check_all().await
    }

    /// The same, but it does not ask what other clients have lost.
    pub async fn sync_own(&self) -> Result<()> {
        self.store_and_show_all().await?;
        self.check_all().await
    }

    /// Commits all writes, and has other clients see them. It says nothing of those that are lost.
    pub async fn store_and_show_all(&self) -> Result<()> {
        let show_directories = async {
            let changed = self.driver().with(|core| core.changed_directories());
            try_join_all(changed.into_iter().map(|dir| self.let_others_catch_up(dir))).await
        };
        self.store_all_with(show_directories).await.map(drop)
    }

    /// As `sync_own`, but others may go on showing the old times of directories for a read lease.
    pub(crate) async fn store_all(&self) -> Result<()> {
        self.store_all_with(async { Ok(()) }).await?;
        self.check_all().await
    }

    /// `also` runs while others catch up with the files, so that a silent one is waited out only once.
    async fn store_all_with<T>(&self, also: impl Future<Output = Result<T>>) -> Result<T> {
        if let Some((_, why)) = self.flush(self.dirty_files()).await.pop_first() {
            return Err(why);
        }
        let (announced, outcome) = join(self.driver().announce_all(), also).await;
        announced.and(outcome)
    }

    async fn check_all(&self) -> Result<()> {
        self.driver().with(|core| core.report_any_loss())?;
        let mut last = None;
        while let Some(id) = self
            .driver()
            .with(|core| core.incomplete_files(last).find(|it| core.fails_sync_all(*it)))
        {
            self.check_unless_removed(id).await?;
            last = Some(id);
        }
        Ok(())
    }

    /// It changes if a write that returns from now on is lost, and may also if none is. No other client's
    /// is the same. It ends in `.0` until it first changes.
    pub fn loss_stamp(&self) -> String {
        format!("{}.{}", self.session(), self.driver().with(|core| core.mishaps()))
    }

    fn dirty_files(&self) -> Vec<Id> {
        self.driver().with(|core| core.dirty_files())
    }

    /// Commits the files, and returns those whose writes the store has refused.
    async fn flush(&self, files: impl IntoIterator<Item = Id>) -> BTreeMap<Id, Error> {
        let flush = async |id| Some((id, self.driver().flush_and_wait(id).await.err()?));
        join_all(files.into_iter().map(flush)).await.into_iter().flatten().collect()
    }

    /// The files that are incomplete, and then those whose writes are being kept.
    pub async fn unstored(&self) -> Vec<Unstored> {
        self.flush(self.driver().with(|core| core.in_flight_at_expiry())).await;
        for id in self.driver().with(|core| Vec::from_iter(core.incomplete_files(None))) {
            drop(self.check_unless_removed(id).await);
        }
        self.with_paths(self.driver().with(|core| core.unstored())).await
    }

    async fn with_paths(&self, files: Vec<baton_client_core::Unstored>) -> Vec<Unstored> {
        let paths = self.paths_of(files.iter().map(|it| it.file).collect()).await;
        Self::with_these_paths(files, &paths)
    }

    /// What [`Client::unstored`] can tell without any server: it has no paths.
    pub fn unstored_by_id(&self) -> Vec<Unstored> {
        Self::with_these_paths(self.driver().with(|core| core.unstored()), &BTreeMap::new())
    }

    fn with_these_paths(
        files: Vec<baton_client_core::Unstored>,
        paths: &BTreeMap<Id, PathBuf>,
    ) -> Vec<Unstored> {
        let with_path = |baton_client_core::Unstored { file: id, bytes, is_kept, why }| Unstored {
            id,
            path: paths.get(&id).cloned(),
            bytes,
            is_kept,
            why,
        };
        files.into_iter().map(with_path).collect()
    }

    /// A person accepts these files as they are, so their losses fail no more calls. If that leaves
    /// none, it also ends the losses that the client had no room to list.
    pub fn acknowledge_losses(&self, files: &[Id]) {
        self.driver().with(|core| core.acknowledge_losses(files));
    }

    /// Logs each file that becomes incomplete by its path, and has the shards record it, for as long as
    /// it is polled.
    pub async fn log_losses(&self) {
        // A sync then need ask nobody. If this fails, the sync asks.
        let inherit = self.inherit_losses();
        let record = async {
            loop {
                self.driver().host.sleep(self.driver().host.leases().read / 4).await;
                self.record_losses().await;
            }
        };
        _ = join3(inherit, record, self.log_new_losses()).await;
    }

    async fn log_new_losses(&self) {
        let mut logged = BTreeSet::new();
        loop {
            self.driver().lost.notified().await;
            let mut lost = self.driver().with(|core| core.unstored());
            lost.retain(|it| !it.is_kept);
            let known =
                std::mem::replace(&mut logged, lost.iter().map(|it| (it.file, it.bytes)).collect());
            lost.retain(|it| !known.contains(&(it.file, it.bytes)));
            for file in self.with_paths(lost).await {
                tracing::error!(
                    id = %file.id,
                    bytes = file.bytes,
                    "{} lacks a lost write, and cannot be read, synced or renamed on this machine until it is written \
                     again or removed, or `baton losses` has acknowledged it",
                    file.place()
                );
            }
        }
    }

    pub(crate) async fn has_no_name(&self, id: Id) -> bool {
        match self.describe(id).await {
            Ok(attr) => attr.value.nlink == 0,
            Err(error) => matches!(error, Error::Refused(Refusal::Stale | Refusal::NotFound)),
        }
    }

    /// Fails if the file is incomplete. Nobody tells us when another client removes it, so we ask.
    pub(crate) async fn check_unless_removed(&self, id: Id) -> Result<()> {
        self.review_if_suspect(id).await?;
        if self.driver().with(|core| core.check_complete(id)).is_ok() {
            return Ok(());
        }
        let is_gone = self.has_no_name(id).await;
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
        self.review_unless_cached(id).await?;
        self.driver().with(|core| core.check_complete(id))?;
        if !id.is_directory() {
            return Ok(());
        }
        // A file does not know its names, so any that is dirty may have one below the directory.
        // If that is slow, it is worth finding out meanwhile which of them do.
        let only_below = async {
            self.driver().host.sleep(self.driver().host.leases().read / 16).await;
            let below = self.published_with(id, parent, self.dirty_files()).await?;
            Ok::<_, Error>(self.flush(below).await)
        };
        let flush = async {
            match select(pin!(self.flush(self.dirty_files())), pin!(only_below)).await {
                Either::Left((kept, _)) => Ok(kept),
                Either::Right((kept, _)) => kept,
            }
        };
        let review = async {
            let marks = self.marks_of_other_mounts().await?;
            let marked = marks.iter().filter(|it| !it.mark.is_blank()).map(|it| it.id);
            self.review_all(self.published_with(id, parent, marked.collect()).await?).await
        };
        let (kept, ()) = try_join(flush, review).await?;
        let mut suspects: Vec<Id> =
            self.driver().with(|core| core.incomplete_files(None).collect());
        suspects.extend(kept.keys());
        for suspect in self.published_with(id, parent, suspects).await? {
            kept.get(&suspect).cloned().map_or(Ok(()), Err)?;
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
        // They may have been renamed or linked in. In a tree that is too large to search, all may.
        match self.search(top, true, &born_elsewhere).await? {
            (_, true) => below.extend(born_elsewhere),
            (found, false) => below.extend(found.into_keys()),
        }
        Ok(below)
    }

    /// Those of `files` that a search of bounded length finds below the directory, and those that were
    /// created there and have no name anywhere.
    pub async fn found_below(&self, top: Id, files: &BTreeSet<Id>) -> Result<BTreeSet<Id>> {
        let mut found = BTreeSet::from_iter(self.search(top, true, files).await?.0.into_keys());
        let mut known = BTreeMap::from([(Id::ROOT, false), (top, true)]);
        for file in files - &found {
            if self.has_no_name(file).await && self.is_at_or_below(file.home(), &mut known).await? {
                found.insert(file);
            }
        }
        Ok(found)
    }

    /// Climbs from `dir` to the first directory whose answer is `known`, and adds those on the way.
    async fn is_at_or_below(&self, dir: Id, known: &mut BTreeMap<Id, bool>) -> Result<bool> {
        let (mut climbed, mut next) = (BTreeSet::new(), Some(dir.unstriped()));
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
