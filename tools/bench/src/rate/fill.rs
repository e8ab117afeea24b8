//! Makes an archive, or what an earlier run has left to be made.

use std::collections::HashSet;
use std::io;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_client::RealHost;
use baton_net::Dialer;
use futures::TryStreamExt;

use super::archive::Archive;
use crate::fs::{self, Directory, FileSystem, Open};
use crate::record::{Count, Phase, Timing};
use crate::report::Report;
use crate::run::Tally;

/// One call makes no more files than this, and ends with the one that brings their data to that.
const BATCH: (usize, usize) = (128, 1 << 20);
/// So many directories are made together, and then filled one by one.
const DIRECTORIES: u64 = 16;

pub struct Filler<'a, F> {
    pub archive: &'a Archive,
    pub seed: u64,
    pub fs: &'a F,
}

impl<F: FileSystem> Filler<'_, F> {
    /// Returns false if the time has run out.
    pub async fn fill(&self, tally: &mut Tally, group: u64) -> Result<bool> {
        let (mut directories, mut listed) = (self.archive.directories_in(group), None);
        if let Some(path) = self.archive.group(group) {
            let count = *listed.insert(self.make_or_list(&path).await?.len() as u64);
            let whole = count.saturating_sub(1) / DIRECTORIES * DIRECTORIES;
            let files =
                directories.by_ref().take(whole as usize).map(|it| self.archive.files_in(it));
            tally.record.count(
                Phase::Measured,
                Count::Found,
                files.map(|it| it.end - it.start).sum(),
            );
        }
        for first in directories.clone().step_by(DIRECTORIES as usize) {
            let (together, mut made) =
                (first..directories.end.min(first + DIRECTORIES), Vec::new());
            if listed.is_some_and(|count| count == 0 || first > directories.start) {
                let names = Vec::from_iter(together.clone().map(|it| self.archive.place(it).1));
                let (parent, _) = self.archive.place(first);
                let mkdir = self.fs.mkdir_many(&parent, &names);
                made = tally
                    .time_many(Timing::Wait, 0, mkdir)
                    .await
                    .with_context(|| parent.clone())?;
            }
            let mut made = made.into_iter();
            for directory in together {
                if !self.fill_directory(tally, directory, made.next()).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    async fn fill_directory(
        &self,
        tally: &mut Tally,
        directory: u64,
        made: Option<Directory>,
    ) -> Result<bool> {
        let (path, files) = (self.archive.directory(directory), self.archive.files_in(directory));
        let found = if made.is_some() { HashSet::new() } else { self.make_or_list(&path).await? };
        let dir = made.unwrap_or(Directory { path, id: None });
        let (mut batch, mut bytes) = (Vec::new(), 0);
        for file in files.clone() {
            let (name, data) = (self.archive.name(file), self.archive.data(self.seed, file));
            if found.contains(&name) {
                self.complete(file).await?;
                tally.record.count(Phase::Measured, Count::Found, 1);
            } else {
                bytes += data.len();
                batch.push((name, data));
            }
            let is_due = batch.len() == BATCH.0 || bytes >= BATCH.1 || file + 1 == files.end;
            if let (true, count @ 1..) = (is_due, batch.len() as u64) {
                if !tally.goes_on() {
                    return Ok(false);
                }
                let put = self.fs.put_many(&dir, std::mem::take(&mut batch));
                tally
                    .time_many(Timing::Wait, count, put)
                    .await
                    .with_context(|| dir.path.clone())?;
                bytes = 0;
            }
        }
        Ok(true)
    }

    /// Reads the last directory of a group back.
    pub async fn audit(&self, group: u64) -> Result<()> {
        let directory = self.archive.directories_in(group).end - 1;
        let (path, files) = (self.archive.directory(directory), self.archive.files_in(directory));
        let expected: HashSet<_> = files.clone().map(|file| self.archive.name(file)).collect();
        let listed = HashSet::from_iter(self.fs.list(&path).await?);
        ensure!(listed == expected, "{path} has other names; was it filled with other flags?");
        for file in files.filter(|file| self.archive.size(*file) > 0).take(4) {
            let (path, data) = (self.archive.path(file), self.archive.data(self.seed, file));
            let read = fs::get(self.fs, &path, data.len() as u64 + 1).await?;
            ensure!(read == Some(data), "lost write: {path}");
        }
        Ok(())
    }

    async fn make_or_list(&self, path: &str) -> Result<HashSet<String>> {
        let names = match self.fs.mkdir(path).await {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => self.fs.list(path).await,
            made => made.map(|()| Vec::new()),
        };
        Ok(names.with_context(|| path.to_owned())?.into_iter().collect())
    }

    /// An earlier run may have ended between making the file and writing it.
    async fn complete(&self, file: u64) -> Result<()> {
        let (path, size) = (self.archive.path(file), self.archive.size(file));
        if size > 0 && self.fs.size(&path).await? < size {
            let open = self.fs.open(&path, Open::Write).await?;
            self.fs.write(&open, 0, self.archive.data(self.seed, file)).await?;
            self.fs.fsync(&open).await?;
            self.fs.close(open).await?;
        }
        Ok(())
    }
}

/// Counts all that is in the store, once the shards have written their pages back and trimmed their logs.
pub async fn weigh_store(
    dialer: &Dialer,
    patience: Duration,
    files: u64,
    report: &mut Report,
) -> Result<()> {
    let (store, deadline) = (RealHost::open_store(dialer).await?, Instant::now() + patience);
    let mut quiet = 0;
    while quiet < 3 && Instant::now() < deadline {
        let shards = dialer.status().await?.servers.into_iter().flat_map(|server| server.shards);
        let dirty: u64 = shards.filter_map(|shard| shard.gauges.get("dirty_bytes").copied()).sum();
        quiet = if dirty == 0 { quiet + 1 } else { 0 };
        tokio::time::sleep(dialer.cluster().leases.read / 2).await;
    }
    let (mut listing, mut sums, mut has_metadata) = (store.list(""), (0_u64, 0), false);
    while let Some(object) = listing.try_next().await? {
        sums = (sums.0 + 1, sums.1 + object.size);
        has_metadata |= object.key == "superblock";
    }
    ensure!(has_metadata, "the metadata is in a store of its own");
    report.number("store_objects_per_file", sums.0 as f64 / files as f64);
    report.number("store_bytes_per_file", sums.1 as f64 / files as f64);
    Ok(())
}
