//! What each task of a night waited for, so that the last ones can be explained afterwards.

use std::fmt::Write;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// A `stat`, a `readlink`, or the `open` of a file that exists.
    Lookup,
    Read,
    Create,
    Write,
    Fsync,
    Close,
    Rename,
}

/// In the order of [`Call`].
const CALLS: [&str; 7] = ["lookup", "read", "create", "write", "fsync", "close", "rename"];
const STEPS: [&str; 4] = ["software", "scene", "textures", "output"];

/// A task's calls of one kind.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub waited: Duration,
    /// Those that took too long for a cache to have answered them.
    pub slow_calls: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskTrace {
    pub number: u32,
    pub client: u32,
    pub shot: u32,
    pub due: Duration,
    pub ended: Duration,
    pub lateness: Duration,
    /// The rest of its wait, by step. They are zero if only a part of the task was played.
    pub steps: [Duration; STEPS.len()],
    /// The same, by [`Call`].
    pub calls: [Spent; CALLS.len()],
}

/// Times are in milliseconds, and moments count from the start of the run.
pub fn tasks_as_csv(tasks: &[TaskTrace]) -> String {
    let mut csv =
        format!("task,client,shot,due,ended,lateness,{},{}", STEPS.join(","), CALLS.join(","));
    csv.extend(CALLS.map(|call| format!(",slow_{call}s")));
    for task in tasks {
        let _ = write!(csv, "\n{},{},{}", task.number, task.client, task.shot);
        let times = [task.due, task.ended, task.lateness].into_iter().chain(task.steps);
        let times = times.chain(task.calls.map(|spent| spent.waited));
        csv.extend(times.map(|time| format!(",{:.2}", time.as_secs_f64() * 1e3)));
        csv.extend(task.calls.map(|spent| format!(",{}", spent.slow_calls)));
    }
    csv + "\n"
}
