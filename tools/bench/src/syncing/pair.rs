//! Two clients and one file. The writer appends and syncs without rest, and the watcher checks it.
//!
//! They share a process, so the watcher knows exactly what had been synced when it began to read.
//! Appends make a flush that is applied twice as plain as one that is lost.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;

use crate::content::Content;
use crate::fs::{self, FileSystem, Open};
use crate::record::Timing;
use crate::run::{Run, Tally};

const RECORD_BYTES: u64 = 256;
const WATCH_EVERY: Duration = Duration::from_secs(1);

pub struct Pair {
    home: String,
    data: String,
    content: Content,
    synced: AtomicU64,
}

/// What the writer does between appends, and how it is timed.
#[derive(Clone, Copy)]
pub struct Habit {
    pub renames: bool,
    pub rest: Duration,
    pub timing: Option<Timing>,
}

impl Pair {
    pub fn new(seed: u64, home: String) -> Pair {
        let data = format!("{home}/data");
        Pair { content: Content::of(seed, &data), home, data, synced: AtomicU64::new(0) }
    }

    pub async fn write<F: FileSystem>(&self, mut tally: Tally, fs: F, habit: Habit) -> Result<()> {
        let [a, b] = ["a", "b"].map(|name| format!("{}/{name}", self.home));
        let written = async {
            fs::put(&fs, &a, Bytes::new(), false).await?;
            let file = fs.open(&self.data, Open::Append).await?;
            while tally.goes_on() {
                if habit.renames {
                    tally.time(habit.timing, fs.rename(&a, &b)).await?;
                    tally.time(habit.timing, fs.rename(&b, &a)).await?;
                }
                let record = self.content.bytes(self.synced.load(SeqCst), RECORD_BYTES);
                let append = async {
                    fs.append(&file, record).await?;
                    fs.fsync(&file).await
                };
                tally.time(habit.timing, append).await?;
                self.synced.fetch_add(RECORD_BYTES, SeqCst);
                if !habit.rest.is_zero() {
                    fs.sleep_until(Instant::now() + habit.rest).await;
                }
            }
            fs.close(file).await
        };
        written.await.context(self.data.clone())
    }

    pub async fn watch<F: FileSystem>(&self, run: &Run, fs: F) -> Result<()> {
        let watched = async {
            let (file, mut seen) = (fs.open(&self.data, Open::Read).await?, 0);
            while run.now() < run.settings.end() {
                let least = self.synced.load(SeqCst).max(seen);
                let size = fs.length(&file).await?;
                let most = self.synced.load(SeqCst) + RECORD_BYTES;
                ensure!(
                    (least..=most).contains(&size),
                    "its size is {size}, not {least} to {most}"
                );
                self.content.check(seen, size - seen, &fs.read(&file, seen, size - seen).await?)?;
                seen = size;
                fs.sleep_until(Instant::now() + WATCH_EVERY).await;
            }
            Ok(fs.close(file).await?)
        };
        watched.await.context(self.data.clone())
    }

    /// A writer that was cut off may have got one more append through, and stopped between renames.
    pub async fn audit<F: FileSystem>(&self, fs: F, cut_off: bool) -> Result<()> {
        let synced = self.synced.load(SeqCst);
        let data = fs::get(&fs, &self.data, synced + 2 * RECORD_BYTES).await?.unwrap_or_default();
        let size = data.len() as u64;
        let right = size == synced || cut_off && size == synced + RECORD_BYTES;
        ensure!(right, "{} has {size} bytes, and {synced} were synced", self.data);
        self.content.check_part(0, &data).context(self.data.clone())?;
        let mut names = fs.list(&self.home).await?;
        names.sort();
        let right = names == ["a", "data"] || cut_off && names == ["b", "data"];
        ensure!(right, "{} lists {names:?}", self.home);
        Ok(())
    }
}
