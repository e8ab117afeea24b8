//! The POSIX that studio software uses, across mounts, while directories move and servers die.

mod coherence;
mod fairness;
mod files;
mod idle;
mod io_paths;
mod large;
mod locks;
mod long_names;
mod mappings;
mod model;
mod mounting;
mod moves;
mod names;
mod programs;
mod suites;
mod syncing;

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use baton_testing::{Cluster, eventually};

const SERVERS: usize = 3;
const TIME_LIMIT: Duration = Duration::from_secs(900);

/// A cluster with one directory, `/work`, seen through each of two mounts.
struct Farm {
    cluster: Cluster,
    here: PathBuf,
    there: PathBuf,
}

impl Farm {
    fn start() -> Farm {
        Farm::on(Cluster::builder().time_limit(TIME_LIMIT).start())
    }

    fn with_mount_options(list: &str) -> Farm {
        Farm::on(Cluster::builder().time_limit(TIME_LIMIT).option("--mount-options", list).start())
    }

    fn on(cluster: Cluster) -> Farm {
        // Some tests act as other users, who must be able to get this far.
        fs::set_permissions(cluster.dir(), fs::Permissions::from_mode(0o755)).unwrap();
        let [here, there] = [0, 1].map(|mount| cluster.mount(mount).join("work"));
        fs::create_dir(&here).unwrap();
        Farm { cluster, here, there }
    }

    fn both(&self, name: &str) -> [PathBuf; 2] {
        [self.here.join(name), self.there.join(name)]
    }

    /// `/work` moves to the next server every second while `work` runs.
    fn moving<T>(&self, work: impl FnOnce() -> T) -> T {
        self.moving_every(Duration::from_secs(1), &["/work"], work)
    }

    /// As `moving`, and the first server that it goes to is killed, and started again once another
    /// has taken over.
    fn moving_and_failing<T>(&self, work: impl FnOnce() -> T) -> T {
        self.troubled(Duration::from_secs(1), &["/work"], true, work)
    }

    fn moving_every<T>(&self, pause: Duration, dirs: &[&str], work: impl FnOnce() -> T) -> T {
        self.troubled(pause, dirs, false, work)
    }

    fn troubled<T>(
        &self,
        pause: Duration,
        dirs: &[&str],
        kills: bool,
        work: impl FnOnce() -> T,
    ) -> T {
        let (working, done) = mpsc::channel::<()>();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                for turn in 1.. {
                    let dir = dirs[turn % dirs.len()];
                    let server =
                        format!("server-{}", (turn / dirs.len() + turn % dirs.len()) % SERVERS);
                    self.cluster.move_to(dir, &server);
                    if kills && turn == 1 {
                        self.cluster.kill(&server);
                        eventually("another takes over", || self.cluster.server_of(dir) != server);
                        self.cluster.up();
                    }
                    if done.recv_timeout(pause) != Err(RecvTimeoutError::Timeout) {
                        break;
                    }
                }
            });
            let _working = working;
            work()
        })
    }

    /// The most memory that a mount's process has ever had, in MiB.
    fn peak_memory(&self, mount: &str) -> u64 {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.cluster.pid(mount))).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
    }

    /// Moves `/work`, then kills the server that it went to.
    fn move_and_kill_the_owner(&self) {
        let owner = self.cluster.server_of("/work");
        let next = if owner == "server-1" { "server-2" } else { "server-1" };
        self.cluster.move_to("/work", next);
        self.cluster.kill(next);
    }

    /// Runs a script in `/work`, with `$HERE` and `$THERE` set. It must succeed.
    #[track_caller]
    fn bash(&self, script: &str) -> String {
        let mut bash = Command::new("bash");
        bash.args(["-euo", "pipefail", "-c", &format!("cd $HERE; {script}")]);
        succeed(
            bash.env("HERE", &self.here).env("THERE", &self.there).env("LOCAL", self.cluster.dir()),
        )
    }
}

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [said, complained] =
        [output.stdout, output.stderr].map(|text| String::from_utf8_lossy(&text).into_owned());
    assert!(output.status.success(), "{command:?}: {}\n{said}\n{complained}", output.status);
    said
}

/// How many files or calls a test makes, unless `BATON_LARGE` says otherwise.
fn size(by_default: usize) -> usize {
    std::env::var("BATON_LARGE").map_or(by_default, |size| size.parse().unwrap())
}

fn read_write(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

/// The start of the file, in one `pread`.
fn text(file: &File) -> String {
    let mut buffer = vec![0; 1 << 16];
    let len = file.read_at(&mut buffer, 0).unwrap();
    String::from_utf8_lossy(&buffer[..len]).into()
}

/// Runs `work` with each number in a thread of its own.
fn in_parallel<T: Send>(threads: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let running: Vec<_> =
            (0..threads).map(|number| scope.spawn(move || work(number))).collect();
        running.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}
