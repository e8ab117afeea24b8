//! One run: it claims the head, brings the mirror up to date in batches, and expires what the schedule drops.
//!
//! A run writes only objects of the batch that its own last swap has given out, and deletes only what a swap has called
//! garbage. So a run that another has superseded can harm nothing, however long it has been paused.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use baton_client::{Client, Error};
use baton_protocol::snapshot::Schedule;
use baton_protocol::{Error as Refusal, Timestamp};
use baton_store::Version;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::copy::{Copier, Filled};
use crate::format::{Garbage, Head, Kept, Source, Taken};
use crate::own::Own;
use crate::tree::Tree;
use crate::vault::{Batch, Full, Vault};
use crate::walk::{Base, Walk};
use crate::{garbage, keys, mend};

/// A run that is killed loses one batch. The first is short, so that even short runs get on.
const BATCH_TIME: std::ops::Range<Duration> = Duration::from_millis(250)..Duration::from_secs(10);
const PORTIONS_QUEUED: usize = 32;
/// How often a run takes its snapshot, if somebody deletes that before it is copied.
const TAKES: usize = 3;

#[derive(Clone)]
pub struct Options {
    pub source: Source,
    /// The mirror's URL, in the spelling that the marks of its snapshots are made from.
    pub place: String,
    /// The mirror that must be there. Only without one is a mirror begun in an empty store.
    pub id: Option<u32>,
    /// An operator gives these up: they may lack files.
    pub given_up: Vec<Kept>,
    /// An operator ends the holds of these.
    pub released: Vec<Kept>,
    /// Replaces the mirror's schedule.
    pub keep: Option<Schedule>,
    /// Otherwise it copies only the snapshots that others take.
    pub takes_snapshots: bool,
    /// The source is the mirror's, although `baton adopt` has given it another id.
    pub is_adopted: bool,
}

#[derive(Default)]
pub struct Progress {
    /// Those that were new, changed or removed.
    pub inodes: AtomicU64,
    /// What has been read of files, but for the smallest.
    pub file_bytes: AtomicU64,
    /// As the last swap has left it.
    pub head: Mutex<Option<Head>>,
}

#[derive(Default)]
pub struct Report {
    pub copied: Vec<Taken>,
    pub expired: Vec<Taken>,
    /// It has gone on with a snapshot that an earlier run had begun.
    pub has_resumed: bool,
    /// It has read every inode of some snapshot, since the source had none to compare that with.
    pub has_read_all: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("another `baton mirror` has taken this mirror over, and goes on from where this one was")]
pub struct Superseded;

pub struct Mirror {
    pub client: Client,
    pub vault: Arc<Vault>,
    pub options: Options,
    pub progress: Arc<Progress>,
}

pub struct Run<'a> {
    mirror: &'a Mirror,
    head: Head,
    version: Version,
    /// The batch that it is writing, and has not yet tried to name in a swap.
    unnamed: Option<u64>,
    own: Own,
    /// The snapshots that it has had no room for.
    unfit: Vec<Taken>,
    report: Report,
}

impl Mirror {
    /// Takes the head from whichever run has it. `now` is noted in a mirror that is new.
    pub async fn claim(&self, now: Timestamp) -> Result<Run<'_>> {
        let Options { source, keep, is_adopted, id, place, given_up, released, .. } = &self.options;
        loop {
            let (mut head, version) = match self.vault.head_and_version().await? {
                Some((head, version)) => (head, Some(version)),
                None => match self.vault.any_key().await? {
                    None => (Head::new(source.clone(), now), None),
                    Some(_) if self.vault.head().await?.is_some() => continue,
                    Some(key) => bail!(
                        "it has objects that are no mirror's, such as {key}; name an empty store"
                    ),
                },
            };
            ensure!(id.is_none_or(|id| id == head.id), "the mirror that was there has gone");
            let its = &head.source;
            let is_alike = (its.volume, &its.name) == (source.volume, &source.name);
            ensure!(
                is_alike || its.file_system != source.file_system,
                "it is the mirror of another volume, which was called /{}; name an empty store",
                its.name
            );
            ensure!(
                its == source || is_alike && *is_adopted,
                "it is the mirror of /{} in another file system; name an empty store{}",
                its.name,
                if is_alike {
                    ", or add --adopted if `baton adopt` has made this one of that"
                } else {
                    ""
                }
            );
            let snapshots = self.snapshots().await?;
            if its != source || head.has_gone_back(&snapshots) {
                head.hold(&snapshots);
            }
            given_up.iter().for_each(|it| head.give_up(it));
            released.iter().for_each(|it| head.release(it));
            head.source = source.clone();
            head.keep = keep.clone().unwrap_or(head.keep);
            head.claim(fastrand::u64(..));
            if let Some(version) = self.vault.swap(&head, version).await? {
                *self.progress.head.lock() = Some(head.clone());
                return Ok(Run {
                    mirror: self,
                    own: Own::new(&head, place, &snapshots),
                    unfit: Vec::new(),
                    head,
                    version,
                    unnamed: None,
                    report: Report::default(),
                });
            }
        }
    }

    async fn snapshots(&self) -> Result<Vec<Taken>> {
        let (all, _) = self.client.snapshots(self.options.source.volume).await?;
        Ok(all.into_iter().map(Taken::from).collect())
    }
}

impl Head {
    pub(crate) fn new(source: Source, made: Timestamp) -> Head {
        let (keep, snapshots, unfinished, batch, runner, garbage) = Default::default();
        Head {
            id: fastrand::u32(..),
            made,
            source,
            keep,
            snapshots,
            unfinished,
            batch,
            runner,
            garbage,
            has_stripes: false,
            notes: Default::default(),
        }
    }
}

impl Run<'_> {
    pub fn mirror_id(&self) -> u32 {
        self.head.id
    }

    /// Does all that it can. Whether the mirror is then whole, [`Head::shortfalls`] tells.
    pub async fn finish(mut self) -> Result<Report> {
        let Err(error) = self.bring_up_to_date().await else { return Ok(self.report) };
        self.free_the_unnamed().await;
        if error.is::<Full>()
            && let Err(why) = self.note_what_is_missing().await
            && !why.is::<Superseded>()
        {
            return Err(error.context(format!("it cannot note what it misses ({why:#})")));
        }
        match self.is_superseded().await {
            Ok(true) => bail!(Superseded),
            _ => Err(error),
        }
    }

    /// A later swap calls that batch garbage too. But it may need the room, or may have come before the last writes.
    async fn free_the_unnamed(&self) {
        if let Some(batch) = self.unnamed {
            drop(garbage::collect(&self.mirror.vault, &Garbage::Batch(batch)).await);
        }
    }

    async fn note_what_is_missing(&mut self) -> Result<()> {
        self.head.notes.missing = self.head.owed(&self.mirror.snapshots().await?, &self.own, &[]);
        self.swap().await
    }

    async fn bring_up_to_date(&mut self) -> Result<()> {
        // Whatever is listed already was listed by a swap.
        self.collect().await?;
        let source = self.mirror.snapshots().await?;
        self.report.has_resumed = self.head.can_go_on(&source);
        // A full store gets its room first. Without the base, only a new snapshot shows whether the source has gone back.
        if self.head.base(&source).is_some() {
            self.expire().await?;
        }
        let source = match self.mirror.options.takes_snapshots {
            true => self.copy_the_present(source).await?,
            false => self.catch_up(source, true).await?,
        };
        self.head.notes.missing = self.head.owed(&source, &self.own, &[]);
        self.head.runner = None;
        self.swap().await
    }

    /// Succeeds only once it has copied a snapshot that is no older than the run.
    async fn copy_the_present(&mut self, source: Vec<Taken>) -> Result<Vec<Taken>> {
        let Mirror { client, options, .. } = self.mirror;
        // So runs that keep failing do not pile up snapshots.
        if self.head.owed(&source, &self.own, &[]).iter().any(|it| self.own.has(it)) {
            self.catch_up(source, false).await?;
        }
        for _ in 0..TAKES {
            let name = self.own.mark.name(self.head.batch);
            let taken = client.create_snapshot(options.source.volume, name.clone()).await;
            taken.context("cannot take a snapshot")?;
            self.delete_spent().await?;
            let source = self.mirror.snapshots().await?;
            let era = source.iter().find(|it| it.name == name).map(|it| it.era);
            let left = self.catch_up(source, true).await?;
            if era.is_some_and(|era| self.report.copied.iter().any(|it| it.era >= era)) {
                self.delete_spent().await?;
                return Ok(left);
            }
            self.begin_another_batch().await?;
        }
        bail!("it has taken {TAKES} snapshots, and each was deleted before it could be copied")
    }

    async fn delete_spent(&mut self) -> Result<()> {
        let Mirror { client, options, .. } = self.mirror;
        for spent in self.head.spent(&self.mirror.snapshots().await?, &self.own, &self.unfit) {
            match client.delete_snapshot(options.source.volume, spent.name.clone()).await {
                Err(error) if error.is_not_found() => {}
                deleted => deleted.with_context(|| format!("cannot delete @{}", spent.name))?,
            }
            self.own.forget(spent);
        }
        Ok(())
    }

    async fn expire(&mut self) -> Result<()> {
        let (source, before) = (self.mirror.snapshots().await?, self.head.notes.held.len());
        if self.head.has_gone_back(&source) {
            self.head.hold(&source);
        }
        let expired = self.head.expire(&source);
        if !expired.is_empty() || self.head.notes.held.len() > before {
            self.swap().await?;
            self.report.expired.extend(expired);
        }
        self.collect().await
    }

    /// Also frees what the present batch has written, and all other garbage.
    async fn begin_another_batch(&mut self) -> Result<()> {
        self.free_the_unnamed().await;
        self.head.claim(fastrand::u64(..));
        self.swap().await?;
        self.collect().await
    }

    /// The kept snapshots that lack files which the source has got back.
    async fn mendable(&self, source: &[Taken]) -> Result<Vec<Taken>> {
        let (Mirror { client, vault, .. }, mut mendable) = (self.mirror, Vec::new());
        let lacking = self.head.snapshots.iter().filter(|it| self.head.falls_short(it));
        for kept in lacking.filter(|it| source.contains(&it.taken)) {
            match mend::is_worth_a_copy(client, vault, kept).await {
                Err(_) if !self.mirror.snapshots().await?.contains(&kept.taken) => {}
                is_worth_it => mendable.extend(is_worth_it?.then(|| kept.taken.clone())),
            }
        }
        Ok(mendable)
    }

    /// Copies what the mirror is owed of these snapshots, and returns those that have not been deleted meanwhile.
    /// `is_last` says that the run will take no other.
    async fn catch_up(&mut self, mut source: Vec<Taken>, is_last: bool) -> Result<Vec<Taken>> {
        let mut again = if is_last { self.mendable(&source).await? } else { Vec::new() };
        loop {
            let mut wanted = self.head.owed(&source, &self.own, &again);
            wanted.retain(|it| !self.unfit.contains(it));
            let goes_on = self.head.can_go_on(&source);
            if !goes_on && wanted.is_empty() {
                return Ok(source);
            }
            self.expire().await?;
            let has_leftovers = !goes_on && self.head.unfinished.is_some();
            self.head.choose(&source, &wanted);
            if has_leftovers {
                self.begin_another_batch().await?;
            }
            let chosen = self.head.unfinished.clone().expect("one was chosen");
            let outcome = self.copy(&source).await;
            let left = self.mirror.snapshots().await?;
            source.retain(|it| left.contains(it));
            let is_the_only_hope = is_last && wanted.iter().all(|it| it.era <= chosen.taken.era);
            // What was copied of a snapshot that has gone may be what fills the store.
            let may_fit_alone = has_leftovers && !chosen.is_incremental;
            match outcome {
                Ok(()) => {
                    again.retain(|it| *it != chosen.taken);
                    self.expire().await?
                }
                Err(error) if error.is::<Error>() && !self.head.can_go_on(&source) => {
                    self.begin_another_batch().await?
                }
                // One that does not fit must not keep newer ones out.
                Err(error) if error.is::<Full>() && (may_fit_alone || !is_the_only_hope) => {
                    self.unfit.extend((!may_fit_alone).then_some(chosen.taken));
                    self.head.abandon_unfinished();
                    self.begin_another_batch().await?
                }
                Err(error) if error.is::<Full>() => {
                    return Err(error.context(format!("@{} does not fit", chosen.taken.name)));
                }
                Err(error) => match error.downcast_ref() {
                    Some(Error::BadAnswer | Error::Refused(Refusal::Stale)) => {
                        return Err(error.context("every server must run release 0.3.0 or later"));
                    }
                    _ => return Err(error),
                },
            }
        }
    }

    /// Brings the unfinished snapshot to its end.
    async fn copy(&mut self, source: &[Taken]) -> Result<()> {
        let Mirror { client, vault, progress, .. } = self.mirror;
        let unfinished = self.head.unfinished.clone().expect("one was chosen");
        let newest = self.head.tip().filter(|_| unfinished.is_incremental);
        let base = newest.zip(self.head.base(source)).map(|(it, era)| Base { era, root: it.root });
        let lost = Vec::from_iter(newest.into_iter().flat_map(|it| &it.lost.files).copied());
        let era = unfinished.taken.era;
        let walk = Walk { client: client.clone(), vault: vault.clone(), era, base, lost };
        let ((sender, portions), mut walking) = (mpsc::channel(PORTIONS_QUEUED), JoinSet::new());
        walking.spawn(walk.run(unfinished.next, sender));
        let mut copier = Copier::new(client.clone(), progress.clone(), portions);
        let mut time = BATCH_TIME.start;
        while let Some(so_far) = self.head.unfinished.clone() {
            let batch = Batch::new(vault.clone(), self.head.batch);
            self.unnamed = Some(batch.number);
            let Filled { mut updates, unread, has_stripes } =
                copier.fill(&batch, so_far.root, Instant::now() + time).await?;
            if !unread.is_empty() && !self.mirror.snapshots().await?.contains(&so_far.taken) {
                bail!(Error::Refused(Refusal::Stale));
            }
            let next = copier.next();
            if next.is_none() {
                walking.join_next().await.expect("it was spawned")??;
            }
            if base.is_none() {
                updates.cleared = vec![so_far.next.key()..next.map_or(keys::END, |it| it.key())];
            }
            let root = Tree { vault, root: so_far.root }.updated(&batch, updates).await?;
            ensure!(!self.is_superseded().await?, Superseded);
            let lost = &mut self.head.unfinished.as_mut().expect("it is still being copied").lost;
            unread.into_iter().for_each(|file| lost.add(file));
            self.head.has_stripes |= has_stripes;
            self.head.advance(root, next);
            self.swap().await?;
            self.collect().await?;
            time = BATCH_TIME.end.min(2 * time);
        }
        self.report.has_read_all |= base.is_none();
        self.report.copied.push(unfinished.taken);
        Ok(())
    }

    async fn is_superseded(&self) -> Result<bool> {
        let runner = self.mirror.vault.head().await?.map(|it| it.runner);
        Ok(runner != self.mirror.progress.head.lock().as_ref().map(|it| it.runner))
    }

    async fn swap(&mut self) -> Result<()> {
        self.unnamed = None;
        self.own.note_in(&mut self.head);
        let swapped = self.mirror.vault.swap(&self.head, Some(self.version.clone())).await?;
        self.version = swapped.ok_or(Superseded)?;
        *self.mirror.progress.head.lock() = Some(self.head.clone());
        Ok(())
    }

    /// Only right after a swap. The next one notes that it is done.
    async fn collect(&mut self) -> Result<()> {
        for garbage in std::mem::take(&mut self.head.garbage) {
            garbage::collect(&self.mirror.vault, &garbage).await.context("cannot free space")?;
        }
        Ok(())
    }
}
