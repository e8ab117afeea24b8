//! More processes on this machine, for more sockets than one may have.
//!
//! A worker is this same command line again, with its assignment in the environment. It prints an
//! empty line when it is ready, reads the start from its input, prints its progress, and leaves
//! its result in a file.

use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::args::Share;
use crate::launch::Outcome;
use crate::progress::Progress;
use crate::run::Run;

const VARIABLE: &str = "BATON_BENCH_WORKER";

#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub clients: Range<u32>,
    pub directory: String,
    pub result: PathBuf,
}

impl Assignment {
    pub fn of_this_process() -> Result<Option<Assignment>> {
        Ok(std::env::var(VARIABLE).ok().map(|text| serde_json::from_str(&text)).transpose()?)
    }

    pub fn await_start(&self) -> Result<SystemTime> {
        baton_net::raise_open_file_limit();
        writeln!(std::io::stdout())?;
        let mut line = String::new();
        std::io::stdin().read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }

    /// Returns only if nobody listens any more.
    pub async fn tell_progress(&self, run: &Run) {
        while writeln!(std::io::stdout(), "{}", serde_json::json!(run.progress())).is_ok() {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }
}

struct Worker {
    process: tokio::sync::Mutex<(Child, Lines<BufReader<ChildStdout>>)>,
    progress: Mutex<Progress>,
    result: PathBuf,
}

pub struct Workers {
    workers: Vec<Worker>,
    _results: TempDir,
}

impl Workers {
    /// Returns once all are ready. If one process is enough, this one is it and none is started.
    pub async fn start(count: u32, clients: &Range<u32>, directory: &str) -> Result<Workers> {
        let results = tempfile::tempdir()?;
        let starts = (0..count).filter(|_| count > 1).map(|index| {
            Worker::start(Assignment {
                clients: Share { index, of: count }.cut(clients),
                directory: directory.into(),
                result: results.path().join(index.to_string()),
            })
        });
        Ok(Workers { workers: try_join_all(starts).await?, _results: results })
    }

    pub async fn go(&mut self, start: SystemTime) -> Result<()> {
        for worker in &mut self.workers {
            let mut input = worker.process.get_mut().0.stdin.take().expect("it was piped");
            input.write_all(&serde_json::to_vec(&start)?).await?;
        }
        Ok(())
    }

    pub fn progress(&self) -> Progress {
        let each = self.workers.iter().map(|worker| *worker.progress.lock().expect("no panic"));
        each.fold(Progress::default(), |sum, more| sum + more)
    }

    pub async fn finish(&self) -> Result<Vec<Outcome>> {
        try_join_all(self.workers.iter().map(Worker::finish)).await
    }
}

impl Worker {
    async fn start(assignment: Assignment) -> Result<Worker> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .env(VARIABLE, serde_json::to_string(&assignment)?)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let mut lines = BufReader::new(child.stdout.take().expect("it was piped")).lines();
        lines.next_line().await?.context("a worker process failed to start")?;
        let process = tokio::sync::Mutex::new((child, lines));
        Ok(Worker { process, progress: Mutex::default(), result: assignment.result })
    }

    async fn finish(&self) -> Result<Outcome> {
        let (child, lines) = &mut *self.process.lock().await;
        while let Some(line) = lines.next_line().await? {
            *self.progress.lock().expect("no panic") = serde_json::from_str(&line)?;
        }
        let status = child.wait().await?;
        ensure!(status.success(), "a worker process ended with {status}");
        Outcome::load(&self.result)
    }
}
