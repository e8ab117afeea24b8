//! What artists do while the farm renders: watch it, and change what it reads.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::Night;
use super::plan::Task;
use super::studio::{self, ASSETS, LAYERS, SYNCED_LAYER, image_name, unfinished};
use crate::fs::{self, FileSystem, Open};
use crate::record::{Count, Subject, Timing};
use crate::run::Run;

pub const REVIEW_EVERY: Duration = Duration::from_secs(2);
pub const PUBLISH_EVERY: Duration = Duration::from_secs(1);
pub const OVERWRITE_EVERY: Duration = Duration::from_secs(7);
const TAILED_ONE_IN: u32 = 8;

/// Only these tasks note when they wrote each line, which keeps the ledger small.
pub fn is_tailed(task: u32) -> bool {
    task.is_multiple_of(TAILED_ONE_IN)
}

/// No later version can have been written yet, even by a machine whose clock is ahead.
pub fn newest_show_settings(now: Duration) -> u32 {
    now.div_duration_f64(OVERWRITE_EVERY) as u32 + 1
}

#[derive(Clone)]
pub struct Workstation<F> {
    pub night: Arc<Night>,
    pub run: Arc<Run>,
    pub fs: F,
}

impl<F: FileSystem> Workstation<F> {
    /// Tails the log of a task that is running, lists its shot's frames, and looks at the last
    /// frame that should be finished.
    pub async fn review(self, number: u32) -> Result<()> {
        let (plan, now) = (&self.night.plan, self.run.now().min(self.run.settings.end()));
        let started = |ms| plan.until(now.saturating_sub(Duration::from_millis(ms))).len();
        let pick =
            self.run.settings.random("review", number).random_range(started(700)..=started(0));
        let task =
            plan.tasks[pick.saturating_sub(1) / TAILED_ONE_IN as usize * TAILED_ONE_IN as usize];
        self.tail(task).await?;
        self.list_frames(task.shot).await?;

        let tasks = &plan.by_shot[task.shot as usize];
        let finished = tasks.partition_point(|&number| (number as usize) < started(1200));
        for layer in 0..LAYERS {
            self.view(plan.tasks[tasks[finished.saturating_sub(1)] as usize], layer).await?;
        }
        Ok(())
    }

    async fn tail(&self, task: Task) -> Result<()> {
        let log = self.night.studio.log(task.shot, task.number);
        let subject = Subject::Log { task: task.number };
        let follow = async {
            let began = self.run.now();
            let file = match self.fs.open(&log.path, Open::Read).await {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                    self.saw(subject, 0, began, 1);
                    return Ok(());
                }
                opened => opened?,
            };
            let mut seen = 0;
            for _ in 0..3 {
                let began = self.run.now();
                let size = self.fs.length(&file).await?;
                ensure!((seen..=log.size).contains(&size), "its size went from {seen} to {size}");
                let more = self.fs.read(&file, seen, size - seen).await?;
                log.content.check(seen, size - seen, &more)?;
                self.saw(subject, size as u32 + 1, began, 2);
                seen = size;
                self.fs.sleep_until(Instant::now() + Duration::from_millis(100)).await;
            }
            Ok(self.fs.close(file).await?)
        };
        follow.await.context(log.path)
    }

    pub async fn list_frames(&self, shot: u32) -> Result<()> {
        let (path, began) = (studio::shot_path(shot) + "/frames", self.run.now());
        let listed = self.fs.list(&path).await.context(path.clone())?;
        let mut names: HashSet<_> = listed.iter().map(String::as_str).collect();
        ensure!(names.len() == listed.len(), "{path} lists a name twice");

        let plan = &self.night.plan;
        let due = plan.until(self.run.now() + Duration::from_secs(1)).len() as u32;
        let mut absent = Vec::new();
        for &task in plan.by_shot[shot as usize].iter().take_while(|&&task| task < due) {
            for layer in 0..LAYERS {
                let name = image_name(task, layer);
                let not_renamed = layer == SYNCED_LAYER && names.remove(&*unfinished(&name));
                if !names.remove(&*name) || not_renamed {
                    absent.push(Subject::Image { task, layer });
                }
            }
        }
        ensure!(names.is_empty(), "{path} lists {:?}, which was never made", names.iter().next());
        let mut record = self.run.record();
        absent.into_iter().for_each(|subject| record.ledger.saw(subject, 0, began));
        record.count(self.run.settings.phase(began), Count::Calls, 1);
        Ok(())
    }

    async fn view(&self, task: Task, layer: u8) -> Result<()> {
        let (image, began) =
            (self.night.studio.image(task.shot, task.number, layer), self.run.now());
        let data = fs::get(&self.fs, &image.path, image.size + 1).await;
        let version = match data.context(image.path.clone())? {
            None => 0,
            Some(data) if layer != SYNCED_LAYER && (data.len() as u64) < image.size => {
                image.content.check_part(0, &data).context(image.path).map(|()| 1)?
            }
            Some(data) => {
                image.content.check(0, image.size, &data).context(image.path).map(|()| 2)?
            }
        };
        self.saw(Subject::Image { task: task.number, layer }, version, began, 3);
        Ok(())
    }

    fn saw(&self, subject: Subject, version: u32, began: Duration, calls: u64) {
        let mut record = self.run.record();
        record.ledger.saw(subject, version, began);
        record.count(self.run.settings.phase(began), Count::Calls, calls);
    }

    /// Writes a new version of an asset, and flips its symlink.
    pub async fn publish(self, number: u32) -> Result<()> {
        let (asset, version) = (number % ASSETS, number / ASSETS + 1);
        let (model, link) = (self.night.studio.model(asset, version), studio::latest(asset));
        let (target, began) = (format!("v{version:04}"), self.run.now());
        let publish = async {
            self.fs.mkdir(&format!("assets/asset{asset}/{target}")).await?;
            fs::put(&self.fs, &model.path, model.content.bytes(0, model.size), true).await?;
            self.fs.symlink(&target, &unfinished(&link)).await?;
            self.fs.rename(&unfinished(&link), &link).await
        };
        publish.await.with_context(|| format!("publishing {}", model.path))?;
        self.published(Subject::Asset(asset), version, began, 7);
        Ok(())
    }

    /// Overwrites the file that every task reads.
    pub async fn overwrite(self, number: u32) -> Result<()> {
        let (show, version, began) =
            (self.night.studio.show_settings(), number + 1, self.run.now());
        let overwrite = async {
            let file = self.fs.open(&show.path, Open::Write).await?;
            self.fs.write(&file, 0, show.content.version(version, show.size)).await?;
            self.fs.fsync(&file).await?;
            self.fs.close(file).await
        };
        overwrite.await.with_context(|| format!("overwriting {}", show.path))?;
        self.published(Subject::Overwritten(0), version, began, 4);
        Ok(())
    }

    fn published(&self, subject: Subject, version: u32, began: Duration, calls: u64) {
        let (now, phase) = (self.run.now(), self.run.settings.phase(began));
        let mut record = self.run.record();
        record.ledger.wrote(subject, version, now);
        record.time(phase, Timing::Publish, now - began);
        record.count(phase, Count::Calls, calls);
        record.count(phase, Count::Changes, calls - 1);
    }

    /// In the morning, all that a finished task wrote must be there. Of an ailing client's work,
    /// only what it synced.
    pub async fn audit(self, tasks: Vec<Task>, only_synced: bool) -> Result<()> {
        let studio = self.night.studio;
        for task in tasks {
            let mut files = vec![studio.image(task.shot, task.number, SYNCED_LAYER)];
            if !only_synced {
                files.extend(
                    (0..SYNCED_LAYER).map(|layer| studio.image(task.shot, task.number, layer)),
                );
                files.push(studio.log(task.shot, task.number));
            }
            for file in &files {
                let lost = || format!("lost write: {}", file.path);
                let data = fs::get(&self.fs, &file.path, file.size + 1).await.with_context(lost)?;
                file.content.check(0, file.size, &data.with_context(lost)?).with_context(lost)?;
            }
            let phase = self.run.settings.phase(task.due);
            self.run.record().count(phase, Count::Audited, files.len() as u64);
        }
        Ok(())
    }
}
