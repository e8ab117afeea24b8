//! Clusters of real processes and mounts, started by `baton up` as a user would start them.
//!
//! ```no_run
//! let cluster = baton_testing::Cluster::builder().servers(3).mounts(2).start();
//! std::fs::create_dir(cluster.mount(0).join("shot")).unwrap();
//! cluster.move_to("/shot", "server-1");
//! cluster.kill("server-1");
//! assert!(cluster.mount(1).join("shot").is_dir());
//! ```
//!
//! A cluster is killed, unmounted and deleted however its test ends, and also when the test runs
//! out of time, so no call on a mount hangs for ever. Two things to avoid:
//!
//! - `sync(2)` reaches every mount on the machine, other tests' paused ones too. Use [`syncfs`].
//! - Starting a process closes its copies of this one's files, which waits for their mounts. Run no
//!   command while holding a file open on a paused mount.

mod attacks;
mod binary;
mod clients;
mod load;
pub mod tree;

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

pub use attacks::{ATTACKS, Attack, Attacker, Session};
use baton_net::admin::Status;
pub use binary::{binary, outside_cargo, own_build, use_own_build};
pub use clients::{Clients, Writers};
pub use load::Load;
use rustix::process::{Pid, Signal, kill_process};

/// For what must happen sooner or later, also on a slow machine that runs other tests.
const EVENTUALLY: Duration = Duration::from_secs(60);
/// How many times as long a cluster may live where `scripts/in-kernel` emulates the machine.
const EMULATION_TAKES: u32 = 4;
const LOG_LINES_SHOWN: usize = 30;

pub struct Builder {
    servers: usize,
    mounts: usize,
    options: Vec<String>,
    environment: Vec<(String, String)>,
    time_limit: Duration,
}

impl Builder {
    pub fn servers(self, servers: usize) -> Builder {
        Builder { servers, ..self }
    }

    pub fn mounts(self, mounts: usize) -> Builder {
        Builder { mounts, ..self }
    }

    /// With any, its mounts never open the store.
    pub fn gateways(self, gateways: usize) -> Builder {
        self.option("--gateways", &gateways.to_string())
    }

    pub fn keepers(self, keepers: usize) -> Builder {
        self.option("--keepers", &keepers.to_string())
    }

    pub fn leases(self, read: Duration, write: Duration) -> Builder {
        let shown = |lease: Duration| format!("{}ms", lease.as_millis());
        self.option("--read-lease", &shown(read)).option("--write-lease", &shown(write))
    }

    /// Its servers want credentials, which are in `credentials/` of its directory.
    pub fn tls(mut self) -> Builder {
        self.options.push("--tls".into());
        self
    }

    /// Any other option of `baton up`, such as `--store`.
    pub fn option(mut self, name: &str, value: &str) -> Builder {
        self.options.push(format!("{name}={value}"));
        self
    }

    /// For every command, and so for every server and mount.
    pub fn env(mut self, name: &str, value: &str) -> Builder {
        self.environment.push((name.into(), value.into()));
        self
    }

    /// Three minutes, unless set.
    pub fn time_limit(self, time_limit: Duration) -> Builder {
        Builder { time_limit, ..self }
    }

    /// An empty directory, for a test that starts the processes by hand with [`Cluster::spawn`].
    pub fn prepare(&self) -> Cluster {
        binary();
        let dir = tempfile::Builder::new().prefix("baton-test-").tempdir().unwrap();
        let dir = dir.keep().canonicalize().unwrap();
        let mut reaper = Command::new("bash");
        reaper.args(["-c", include_str!("reaper.sh"), "reaper"]).arg(&dir);
        let slowdown = std::env::var_os("BATON_EMULATED").map_or(1, |_| EMULATION_TAKES);
        reaper.arg((self.time_limit * slowdown).as_secs().to_string()).process_group(0);
        let reaper = reaper.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        Cluster { dir, environment: self.environment.clone(), reaper }
    }

    /// `BATON_MOUNT_OPTIONS` adds mount options to those of every cluster.
    pub fn start(mut self) -> Cluster {
        if let Ok(list) = std::env::var("BATON_MOUNT_OPTIONS") {
            match self.options.iter_mut().find(|it| it.starts_with("--mount-options=")) {
                Some(own) => *own = format!("{own},{list}"),
                None => self = self.option("--mount-options", &list),
            }
        }
        // An emulated machine is too slow for three more processes and their handshakes.
        let names_keepers = self.options.iter().any(|it| it.starts_with("--keepers="));
        if std::env::var_os("BATON_EMULATED").is_some() && !names_keepers {
            self = self.keepers(0);
        }
        let cluster = self.prepare();
        cluster.keep_rings_in_memory();
        let sizes = [format!("--servers={}", self.servers), format!("--mounts={}", self.mounts)];
        let options = sizes.iter().chain(&self.options).map(String::as_str);
        if let Err(complaint) = cluster.up_with(options) {
            panic!("the test's set-up failed, because its cluster did not start: {complaint}");
        }
        cluster
    }
}

/// Its processes are called `server-0`, `server-1`, ..., `keeper-0`, ..., `gateway-0`, ..., `mount-0`, ...
pub struct Cluster {
    dir: PathBuf,
    environment: Vec<(String, String)>,
    reaper: Child,
}

impl Cluster {
    /// Three servers, three keepers, two mounts and the default leases, unless told otherwise.
    pub fn builder() -> Builder {
        let time_limit = Duration::from_secs(180);
        Builder { servers: 3, mounts: 2, options: Vec::new(), environment: Vec::new(), time_limit }
    }

    pub fn start() -> Cluster {
        Cluster::builder().start()
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// On a disk that all tests share, keepers sync so late that commits would go through the store.
    pub fn keep_rings_in_memory(&self) {
        if rustix::process::geteuid().is_root() {
            let mut mount = Command::new("mount");
            mount.args(["--mkdir", "-t", "tmpfs", "none"]).arg(self.dir.join("keepers"));
            assert!(mount.status().unwrap().success());
        }
    }

    pub fn mount(&self, number: usize) -> PathBuf {
        self.dir.join(format!("mnt/{number}"))
    }

    /// Of all its servers, for a client.
    pub fn addresses(&self) -> Vec<String> {
        let settings = fs::read(self.dir.join("cluster.json")).unwrap();
        let mut settings: serde_json::Value = serde_json::from_slice(&settings).unwrap();
        serde_json::from_value(settings["servers"].take()).unwrap()
    }

    /// `baton`, with `BATON_CLUSTER` set.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = command(arguments);
        command.env("BATON_CLUSTER", &self.dir).envs(self.environment.iter().cloned());
        command
    }

    /// Runs a command that must succeed, and returns what it printed.
    #[track_caller]
    pub fn baton(&self, arguments: &[&str]) -> String {
        match self.try_baton(arguments) {
            Ok(printed) => printed,
            Err(complaint) => panic!("{complaint}"),
        }
    }

    fn try_baton(&self, arguments: &[&str]) -> Result<String, String> {
        let Output { status, stdout, stderr } = self.command(arguments).output().unwrap();
        if !status.success() {
            let complaint = String::from_utf8_lossy(&stderr);
            return Err(format!("baton {} failed ({status}): {complaint}", arguments.join(" ")));
        }
        Ok(String::from_utf8(stdout).unwrap())
    }

    /// Adds `--json`.
    #[track_caller]
    pub fn json(&self, arguments: &[&str]) -> serde_json::Value {
        serde_json::from_str(&self.baton(&[arguments, &["--json"]].concat())).unwrap()
    }

    #[track_caller]
    pub fn status(&self) -> Status {
        serde_json::from_value(self.json(&["status"])).unwrap()
    }

    /// A gauge's sum over the shards, with all that they had answered before this call.
    ///
    /// A status shows each shard's last reading, which may be older than that. So this waits for
    /// the next one, which it knows by the share of a processor that the shard has used.
    #[track_caller]
    pub fn gauge(&self, name: &str) -> u64 {
        let shards = || self.status().servers.into_iter().flat_map(|server| server.shards);
        let mut old: Vec<_> = shards().map(|shard| (shard.id, shard.busy)).collect();
        eventually("every shard has a new reading", || {
            let now: Vec<_> = shards().map(|shard| (shard.id, shard.busy)).collect();
            old.retain(|reading| now.contains(reading));
            old.is_empty()
        });
        shards().map(|shard| shard.gauges[name]).sum()
    }

    /// The name of the server that serves a path.
    #[track_caller]
    pub fn server_of(&self, path: &str) -> String {
        self.json(&["where", path])["server"].as_str().unwrap().into()
    }

    #[track_caller]
    pub fn move_to(&self, path: &str, server: &str) {
        self.baton(&["move", path, "--to", server]);
    }

    /// Starts whatever is not running, and waits until each server has its own shard.
    #[track_caller]
    pub fn up(&self) {
        self.up_with([].into_iter()).unwrap();
    }

    fn up_with<'a>(&'a self, options: impl Iterator<Item = &'a str>) -> Result<(), String> {
        let up = ["up", self.dir.to_str().unwrap()];
        self.try_baton(&up.into_iter().chain(options).collect::<Vec<_>>()).map(drop)
    }

    #[track_caller]
    pub fn down(&self) {
        self.baton(&["down", self.dir.to_str().unwrap()]);
    }

    /// Starts a process that has a log under this name, and ends with the cluster.
    #[allow(clippy::zombie_processes, reason = "the reaper kills it, and the test then ends")]
    pub fn spawn(&self, process: &str, mut command: Command) {
        ["run", "log"].iter().for_each(|it| fs::create_dir_all(self.dir.join(it)).unwrap());
        let log = fs::File::create(self.dir.join(format!("log/{process}.log"))).unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        fs::write(self.pid_file(process), child.id().to_string()).unwrap();
    }

    pub fn pid(&self, process: &str) -> i32 {
        fs::read_to_string(self.pid_file(process)).unwrap().trim().parse().unwrap()
    }

    /// The most memory that the process has ever had, in bytes.
    pub fn peak_memory(&self, process: &str) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid(process))).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
    }

    /// What all its threads have used, to a hundredth of a second.
    pub fn processor_time(&self, process: &str) -> Duration {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid(process))).unwrap();
        let user_and_system = stat.rsplit_once(") ").unwrap().1.split(' ').skip(11).take(2);
        Duration::from_millis(
            10 * user_and_system.map(|it| it.parse::<u64>().unwrap()).sum::<u64>(),
        )
    }

    pub fn log(&self, process: &str) -> String {
        fs::read_to_string(self.dir.join(format!("log/{process}.log"))).unwrap_or_default()
    }

    pub fn has_ended(&self, process: &str) -> bool {
        all_threads_are(self.pid(process), "ZX")
    }

    /// As a crash would. Returns once the process is gone.
    pub fn kill(&self, process: &str) {
        self.end(process, Signal::KILL);
    }

    /// As an operator would. Returns once the process is gone.
    pub fn terminate(&self, process: &str) {
        self.end(process, Signal::TERM);
    }

    /// Returns once all its threads have stopped. A mount's thread may be waiting in the kernel for
    /// that very mount, and then stops only when its call ends, before it runs any more of our code.
    pub fn pause(&self, process: &str) {
        let pid = self.signal(process, Signal::STOP);
        let states = if process.starts_with("mount") { "TZXD" } else { "TZX" };
        eventually(&format!("{process} stops"), || all_threads_are(pid, states));
    }

    pub fn resume(&self, process: &str) {
        self.signal(process, Signal::CONT);
    }

    fn end(&self, process: &str, signal: Signal) {
        let pid = self.signal(process, signal);
        eventually(&format!("{process} ends"), || all_threads_are(pid, "ZX"));
        fs::remove_file(self.pid_file(process)).unwrap();
    }

    fn signal(&self, process: &str, signal: Signal) -> i32 {
        let pid = self.pid(process);
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
        pid
    }

    fn pid_file(&self, process: &str) -> PathBuf {
        self.dir.join(format!("run/{process}.pid"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for log in fs::read_dir(self.dir.join("log")).into_iter().flatten().flatten() {
                let text = fs::read_to_string(log.path()).unwrap_or_default();
                let skipped = text.lines().count().saturating_sub(LOG_LINES_SHOWN);
                let name = log.file_name().display().to_string();
                let pid = fs::read_to_string(self.pid_file(name.trim_end_matches(".log")));
                let pid = pid.ok().and_then(|it| it.trim().parse().ok());
                let runs = pid.is_some_and(|pid| !all_threads_are(pid, "ZX"));
                eprintln!(
                    "---- the end of {name}{}",
                    if runs { ", whose process runs" } else { "" }
                );
                text.lines().skip(skipped).for_each(|line| eprintln!("{line}"));
            }
        }
        // Closes its standard input first.
        let _ = self.reaper.wait();
    }
}

/// `baton`, with no cluster chosen.
pub fn command(arguments: &[&str]) -> Command {
    let mut command = Command::new(binary());
    command.args(arguments).env_remove("BATON_CLUSTER").env_remove("BATON_CREDENTIAL");
    command
}

/// Runs a command that must fail with exactly one line, and returns that line.
#[track_caller]
pub fn refusal(mut command: Command) -> String {
    let Output { status, stderr, .. } = command.output().unwrap();
    let complaint = String::from_utf8(stderr).unwrap();
    // With `fsck`, 1 is the verdict of damage.
    let code = if command.get_args().any(|it| it == "fsck") { 3 } else { 1 };
    assert!(status.code() == Some(code) && complaint.lines().count() == 1, "{status}: {complaint}");
    complaint
}

/// Waits up to a minute.
#[track_caller]
pub fn eventually(what: &str, mut has_happened: impl FnMut() -> bool) {
    let began = Instant::now();
    while !has_happened() {
        assert!(began.elapsed() < EVENTUALLY, "waited in vain until {what}");
        std::thread::sleep((began.elapsed() / 4).min(Duration::from_millis(200)));
    }
}

/// Syncs the one mount that `path` is on.
pub fn syncfs(path: &Path) -> std::io::Result<()> {
    Ok(rustix::fs::syncfs(fs::File::open(path)?)?)
}

fn all_threads_are(pid: i32, states: &str) -> bool {
    fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten().all(|thread| {
        let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
        stat.rsplit_once(") ").is_none_or(|(_, rest)| states.contains(&rest[..1]))
    })
}
