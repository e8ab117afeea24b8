//! What a mount does while a lost lock stops all of its changes: it names the holders, and on a render node ends them.

use std::sync::Arc;
use std::time::Duration;

use baton_client::Host;
use baton_net::problems::{Kind, Report};
use rustc_hash::FxHashSet;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{sleep, timeout};

use super::lost::{AllLostLocks, LostLock};
use crate::caller::processes;
use crate::threads::Pool;

/// A problem that a client has reported ends by itself after three times as long.
const REPORT_EVERY: Duration = Duration::from_secs(3);
const PATH_PATIENCE: Duration = Duration::from_secs(2);
const HOLDERS_NAMED: usize = 4;
/// Each pass stops the children that were started during the last.
const PASSES_MAX: usize = 64;

impl AllLostLocks {
    /// Keeps the mount among the problems that `baton status` shows, while it has this one. Never returns.
    pub async fn keep_reporting(self, host: Arc<dyn Host>, subject: String) {
        loop {
            let locks = self.list_if(|stops_everybody| stops_everybody).await;
            if !locks.is_empty() {
                let detail = self.describe(&locks).await;
                host.report(Report { kind: Kind::LostLocks, subject: subject.clone(), detail });
            }
            sleep(if locks.is_empty() { self.look_every } else { REPORT_EVERY }).await;
        }
    }

    async fn describe(&self, locks: &[LostLock]) -> String {
        let LostLock { id, processes, .. } = &locks[0];
        let named = processes.iter().take(HOLDERS_NAMED);
        let named = Vec::from_iter(named.map(|it| format!("{it} ({})", processes::name_of(*it))));
        let holders = match named.is_empty() {
            true => "a process that cannot be found".into(),
            false => format!("process {}", named.join(" or ")),
        };
        let paths =
            timeout(PATH_PATIENCE, self.client.paths_of(id.iter().copied().collect())).await;
        let path = id.and_then(|id| Some(paths.ok()?.get(&id)?.display().to_string()));
        let more = match locks.len() - 1 {
            0 => String::new(),
            count => format!(", and `baton losses` there lists {count} more"),
        };
        let path = path.unwrap_or("a file".into());
        format!("all changes fail, since {holders} has lost its exclusive lock on {path}{more}")
    }

    /// It spares those who only may be holders. Never returns.
    pub async fn keep_killing_holders(self) {
        loop {
            let locks = self.list_if(|stops_everybody| stops_everybody).await;
            let holders = FxHashSet::from_iter(locks.into_iter().flat_map(|it| it.proven));
            if !holders.is_empty() {
                Pool::Looks.run(move || kill_with_descendants(holders)).await;
            }
            sleep(self.look_every).await;
        }
    }
}

/// A child must not outlive its holder, whose end lets changes through again. So all are stopped before any is killed.
fn kill_with_descendants(mut holders: FxHashSet<u32>) {
    let send =
        |process: u32, signal| _ = Pid::from_raw(process as i32).map(|it| kill_process(it, signal));
    // All processes descend from the first.
    holders.remove(&1);
    let mut stopped = FxHashSet::default();
    for _ in 0..PASSES_MAX {
        let ours = processes::with_descendants(vec![std::process::id()]);
        let mut new = processes::with_descendants(holders.union(&stopped).copied().collect());
        new.retain(|it| !ours.contains(it) && stopped.insert(*it));
        if new.is_empty() {
            break;
        }
        new.into_iter().for_each(|it| send(it, Signal::STOP));
    }
    for process in stopped.difference(&holders).chain(stopped.intersection(&holders)) {
        let name = processes::name_of(*process);
        tracing::warn!(process, name, "killing a process that may count on a lost lock");
        send(*process, Signal::KILL);
    }
}
