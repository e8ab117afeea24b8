//! Threads for calls into the kernel that may wait for this mount's own answers.
//!
//! Such a call must never take a thread from the work that produces its answer. So none of them uses
//! the runtime's blocking pool, which the block cache, a directory store and the resolver need. And each
//! kind has a pool of its own, since the answer to one kind can take a call of another.

use std::fs;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use baton_fuse::{PAUSE, Unstarted};
use futures::future::{FutureExt, Map, join_all};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// Well within the ten seconds after which a pool's idle thread ends.
const NUDGE: Duration = Duration::from_secs(3);
/// One lapse can drop the pages of every open file. So drops take turns, and only one that waits costs another thread.
static DROPS: Semaphore = Semaphore::const_new(16);
const DROP_TAKES: Duration = Duration::from_millis(5);

pub type Outcome<T> = Map<oneshot::Receiver<T>, fn(Result<T, oneshot::error::RecvError>) -> T>;

#[derive(Clone, Copy)]
pub enum Pool {
    /// Waits for a locked or dirty page, and so for the answer to a read or a write.
    Pages,
    /// Has the kernel ask for a smaller size, and then waits for pages. The answer may have to drop some first.
    Cuts,
    /// Sets the size for a fetch, and then waits for that fetch. The two above may be waiting for it too.
    SizesForFetches,
    /// Drops pages around those of fetches, for a fetch or for the answer to one of the kind above.
    DropsForFetches,
    /// Waits for the lock of a directory or a file, and so for the answer to whoever has it.
    Locks,
    /// Makes requests of the mount, whose answers may have to drop pages or names first.
    Requests,
    /// Looks at what the kernel believes, on behalf of an answer that the others may wait for.
    Looks,
    /// Reads a caller's memory, which may be a mapping of one of our files.
    Callers,
    /// A new thread, for a call that those of any pool may all be waiting for.
    Own,
}

impl Pool {
    /// Threads are started as they are needed. Further calls wait for their turn.
    /// All pools together stay well within `tasks_max`, which leaves room for threads outside them.
    fn threads_max(self, tasks_max: Option<usize>) -> usize {
        let (wanted, share) = match self {
            Pool::Pages | Pool::Own => (2048, 8),
            Pool::Locks | Pool::Requests | Pool::Looks | Pool::Callers => (512, 8),
            Pool::Cuts | Pool::SizesForFetches | Pool::DropsForFetches => (512, 24),
        };
        tasks_max.map_or(wanted, |tasks| (tasks / share).clamp(1, wanted))
    }

    /// The call goes on if the future is dropped.
    pub fn run<T: Send + 'static>(self, call: impl FnOnce() -> T + Send + 'static) -> Outcome<T> {
        let (runtime, (says, outcome)) = (Handle::current(), oneshot::channel());
        let call = move || {
            let _context = runtime.enter();
            PAUSE.working(|| _ = says.send(call()));
        };
        match self {
            Pool::Own => on_a_new_thread(call),
            Pool::Pages => drop(tokio::spawn(async move {
                let _turn = DROPS.acquire().await;
                timeout(DROP_TAKES, self.start(call)).await
            })),
            _ => drop(self.start(call)),
        }
        outcome.map(|it| it.expect("no call panics"))
    }

    #[allow(clippy::disallowed_methods, reason = "this is what stands in for them")]
    fn start(self, call: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
        static POOLS: [OnceLock<Runtime>; 8] = [const { OnceLock::new() }; 8];
        let pool = POOLS[self as usize].get_or_init(|| {
            let mut pool = Builder::new_current_thread();
            let groups = baton_fuse::own_control_groups();
            let threads = self.threads_max(tasks_max(Path::new("/sys/fs/cgroup"), &groups));
            pool.max_blocking_threads(threads).thread_name("kernel-call");
            pool.build().expect("it has no drivers, which could fail to start")
        });
        pool.spawn_blocking(call)
    }
}

/// Keeps a thread in each pool, and in the runtime's. One that has none, and can start none, ends the process.
/// So they are started before this returns, and not only when the future is first polled.
pub fn keep_pools_alive() -> impl Future<Output = Vec<()>> {
    use Pool::*;
    let pools = [Pages, Cuts, SizesForFetches, DropsForFetches, Locks, Requests, Looks, Callers];
    join_all(pools.map(Some).into_iter().chain([None]).map(keep_alive))
}

#[allow(clippy::disallowed_methods, reason = "this call waits for nothing")]
fn keep_alive(pool: Option<Pool>) -> impl Future<Output = ()> {
    let nudge =
        move || pool.map_or_else(|| tokio::task::spawn_blocking(|| ()), |it| it.start(|| ()));
    let mut last = nudge();
    async move {
        loop {
            _ = last.await;
            sleep(NUDGE).await;
            last = nudge();
        }
    }
}

/// If no thread can be started just now, the work waits for one.
fn on_a_new_thread(work: impl FnOnce() + Send + 'static) {
    let work = Unstarted::new(work);
    if work.try_to_start().is_err() {
        tokio::spawn(async move {
            while let Err(pause) = work.try_to_start() {
                sleep(pause).await;
            }
        });
    }
}

/// Returns once `is_so` holds, which is asked again after each `change`.
pub async fn until(change: &Notify, mut is_so: impl FnMut() -> bool) {
    while let (changed, false) = (change.notified(), is_so()) {
        changed.await;
    }
}

/// The least limit on threads among these control groups, and those above them.
fn tasks_max(root: &Path, groups: &str) -> Option<usize> {
    let group = |line| match str::splitn(line, 3, ':').collect::<Vec<_>>()[..] {
        [_, controller @ ("" | "pids"), path] => Some((controller, path.trim_start_matches('/'))),
        _ => None,
    };
    let limits = groups.lines().filter_map(group).flat_map(|(controller, path)| {
        Path::new(path).ancestors().map(move |it| root.join(controller).join(it).join("pids.max"))
    });
    limits.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, RwLock};

    use super::*;

    #[test]
    fn the_pools_leave_threads_to_spare_in_a_container_or_a_unit_that_has_few() {
        let root = tempfile::tempdir().unwrap();
        for (group, limit) in [("slice/unit", "max"), ("slice", "1024"), ("pids", "2048")] {
            fs::create_dir_all(root.path().join(group)).unwrap();
            fs::write(root.path().join(group).join("pids.max"), format!("{limit}\n")).unwrap();
        }
        let threads = |groups| Pool::Pages.threads_max(tasks_max(root.path(), groups));
        let groups = ["0::/slice/unit\n", "8:pids:/docker/1\n0::/\n", "4:memory:/slice\n0::/\n"];
        assert_eq!(groups.map(threads), [128, 256, 2048]);
    }

    #[tokio::test]
    #[allow(clippy::disallowed_methods, clippy::await_holding_lock)]
    async fn calls_that_wait_for_a_fetch_leave_it_a_thread_and_all_other_kinds_of_call_too() {
        let page = Arc::new(RwLock::new(()));
        let locked = page.write().unwrap();
        let drop_page = |page: Arc<RwLock<()>>| Pool::Pages.run(move || drop(page.read()));
        let drops: Vec<_> = (0..600).map(|_| drop_page(page.clone())).collect();

        tokio::task::spawn_blocking(|| ()).await.unwrap();
        for pool in [Pool::Locks, Pool::Requests, Pool::Looks, Pool::Callers] {
            pool.run(|| ()).await;
        }
        drop(locked);
        futures::future::join_all(drops).await;
    }
}
