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
use crate::format::{Garbage, Head, Source, Taken};
use crate::tree::Tree;
use crate::vault::{Batch, Vault};
use crate::walk::{Base, Walk};
use crate::{garbage, keys};

/// A run that is killed loses one batch. The first is short, so that even short runs get on.
const BATCH_TIME: std::ops::Range<Duration> = Duration::from_millis(250)..Duration::from_secs(10);
const PORTIONS_QUEUED: usize = 32;

#[derive(Clone)]
pub struct Options {
    pub source: Source,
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

struct Run<'a> {
    mirror: &'a Mirror,
    head: Head,
    version: Version,
    /// The batch that it is writing, and has not yet tried to name in a swap.
    unnamed: Option<u64>,
    report: Report,
}

impl Mirror {
    /// `now` is noted in a mirror that is new.
    pub async fn run(&self, now: Timestamp) -> Result<Report> {
        let mut run = self.claim(now).await?;
        let Err(error) = run.bring_up_to_date().await else { return Ok(run.report) };
        // A successor sweeps this batch too, but may have done so before its last objects were written.
        if let Some(batch) = run.unnamed {
            drop(garbage::collect(&self.vault, &Garbage::Batch(batch)).await);
        }
        match run.is_superseded().await {
            Ok(true) => bail!(Superseded),
            _ => Err(error),
        }
    }

    async fn claim(&self, now: Timestamp) -> Result<Run<'_>> {
        let Options { source, keep, is_adopted, .. } = &self.options;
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
            head.source = source.clone();
            head.keep = keep.clone().unwrap_or(head.keep);
            head.claim(fastrand::u64(..));
            if let Some(version) = self.vault.swap(&head, version).await? {
                *self.progress.head.lock() = Some(head.clone());
                return Ok(Run {
                    mirror: self,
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
        }
    }
}

impl Run<'_> {
    async fn bring_up_to_date(&mut self) -> Result<()> {
        let Mirror { client, options, .. } = self.mirror;
        // A full store gets its room first.
        self.expire().await?;
        let source = self.mirror.snapshots().await?;
        self.report.has_resumed = self.head.can_go_on(&source);
        if options.takes_snapshots {
            // So runs that keep failing do not pile up snapshots.
            if self.head.lacks_an_own(&source) {
                self.catch_up().await?;
            }
            let taken = client.create_snapshot(options.source.volume, self.head.own_name()).await;
            taken.context("cannot take a snapshot")?;
        }
        self.catch_up().await?;
        if options.takes_snapshots {
            for spent in self.head.spent(&self.mirror.snapshots().await?) {
                match client.delete_snapshot(options.source.volume, spent.name.clone()).await {
                    Err(error) if error.is_not_found() => {}
                    deleted => deleted.with_context(|| format!("cannot delete @{}", spent.name))?,
                }
            }
        }
        self.head.runner = None;
        self.swap().await
    }

    async fn expire(&mut self) -> Result<()> {
        // Whatever is listed already was listed by a swap.
        self.collect().await?;
        let expired = self.head.expire(&self.mirror.snapshots().await?);
        if !expired.is_empty() {
            self.swap().await?;
            self.report.expired.extend(expired);
        }
        self.collect().await
    }

    /// Copies the snapshots that the source has now. Any may be deleted meanwhile.
    async fn catch_up(&mut self) -> Result<()> {
        let mut source = self.mirror.snapshots().await?;
        while self.head.choose(&source) {
            let outcome = self.copy(&source).await;
            let left = self.mirror.snapshots().await?;
            source.retain(|it| left.contains(it));
            match outcome {
                Ok(()) => self.expire().await?,
                Err(error) if error.is::<Error>() && !self.head.can_go_on(&source) => {
                    self.head.claim(fastrand::u64(..));
                    self.swap().await?;
                    self.collect().await?;
                }
                Err(error) => match error.downcast_ref() {
                    Some(Error::BadAnswer | Error::Refused(Refusal::Stale)) => {
                        return Err(error.context("every server must run release 0.3.0 or later"));
                    }
                    _ => return Err(error),
                },
            }
        }
        Ok(())
    }

    /// Brings the unfinished snapshot to its end.
    async fn copy(&mut self, source: &[Taken]) -> Result<()> {
        let Mirror { client, vault, progress, .. } = self.mirror;
        let unfinished = self.head.unfinished.clone().expect("one was chosen");
        let newest = self.head.snapshots.last().filter(|_| unfinished.is_incremental);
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
