//! Runs jobs that make more jobs, many at once.

use std::sync::Arc;

use anyhow::Result;
use tokio::task::JoinSet;

use crate::output;

#[derive(Clone, clap::Args)]
pub struct Jobs {
    /// How much is done at once. Lower it to spare the farm
    #[arg(long, short, default_value_t = 128, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=4096))]
    jobs: u16,
}

pub trait Work: Send + Sync + 'static {
    type Job: Send;

    /// Returns the jobs that follow from this one. The last of them is begun first.
    fn work(&self, job: Self::Job) -> impl Future<Output = Result<Vec<Self::Job>>> + Send;

    /// How many names are done, and the words that follow that number on a terminal.
    fn progress(&self) -> (u64, String);
}

impl Jobs {
    /// Goes depth first, so that what waits is bounded by the tree's depth and not by its size.
    pub async fn run<W: Work>(&self, work: &Arc<W>, first: W::Job) -> Result<()> {
        let (mut waiting, mut running) = (vec![first], JoinSet::new());
        let bar = output::counter("").with_finish(indicatif::ProgressFinish::AndClear);
        let mut redraw = tokio::time::interval(std::time::Duration::from_millis(100));
        loop {
            while running.len() < self.jobs.into()
                && let Some(job) = waiting.pop()
            {
                let work = work.clone();
                running.spawn(async move { work.work(job).await });
            }
            tokio::select! {
                done = running.join_next() => match done {
                    Some(more) => waiting.extend(more??),
                    None => return Ok(()),
                },
                _ = redraw.tick() => {
                    let (names, words) = work.progress();
                    bar.set_position(names);
                    bar.set_message(words);
                }
            }
        }
    }
}
