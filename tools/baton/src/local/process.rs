//! One server, gateway, keeper or mount of a local cluster. It outlives the command that starts it.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use baton_net::security::VARIABLE;
use rustix::process::{Pid, Signal, kill_process};

use super::{Local, MOUNTS};

pub struct Process {
    pub name: String,
    arguments: Vec<String>,
    /// An argument that tells it from another process that has got its pid since.
    mark: String,
    ceph_conf: Option<PathBuf>,
    credential: Option<PathBuf>,
    pid_file: PathBuf,
    /// Where it is mounted, if it is a mount. Somebody may have replaced it there.
    pub(super) mountpoint: Option<PathBuf>,
    pub log: PathBuf,
    child: Option<Child>,
}

impl Process {
    pub(super) fn new(
        local: &Local,
        name: String,
        arguments: Vec<String>,
        mark: String,
    ) -> Process {
        Process {
            pid_file: local.dir.join(format!("run/{name}.pid")),
            log: local.dir.join(format!("log/{name}.log")),
            ceph_conf: local.settings.ceph_conf.clone(),
            credential: local.credential(MOUNTS),
            name,
            arguments,
            mark,
            mountpoint: None,
            child: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.pid().is_some()
    }

    /// By this command.
    pub fn was_started(&self) -> bool {
        self.child.is_some()
    }

    pub fn start(&mut self) -> anyhow::Result<()> {
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(&self.arguments).envs(self.ceph_conf.iter().map(|path| ("CEPH_CONF", path)));
        command.env_remove(VARIABLE).envs(self.credential.iter().map(|file| (VARIABLE, file)));
        // In a group of its own, so that a later Ctrl-C in this terminal spares it.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("cannot start {}", self.name))?;
        fs::write(&self.pid_file, format!("{}\n", child.id()))?;
        self.child = Some(child);
        Ok(())
    }

    /// Fails with the process's last words if it was started by this command and has ended.
    pub fn check(&mut self) -> anyhow::Result<()> {
        let Some(Some(status)) = self.child.as_mut().map(Child::try_wait).transpose()? else {
            return Ok(());
        };
        Err(match self.last_words(0) {
            Some(why) => anyhow!("{}: {why}", self.name),
            None => anyhow!("{} ended ({status}); see {}", self.name, self.log.display()),
        })
    }

    pub fn log_length(&self) -> usize {
        fs::metadata(&self.log).map_or(0, |log| log.len() as usize)
    }

    /// The error with which it has ended, if it has logged one since its log had that length.
    pub fn last_words(&self, since: usize) -> Option<String> {
        fs::metadata(&self.log).ok().filter(fs::Metadata::is_file)?;
        let log = fs::read(&self.log).ok()?;
        let log = String::from_utf8_lossy(log.get(since..)?);
        Some(log.lines().next_back()?.strip_prefix("baton: ")?.into())
    }

    pub fn signal(&self, signal: Signal) {
        // It may end by itself at any moment.
        let _ = self.pid().map(|pid| kill_process(pid, signal));
    }

    /// Waits for it to end, and kills it at the deadline. Returns whether it ended by itself.
    pub async fn ended(&self, deadline: Instant) -> bool {
        let mut willingly = true;
        while self.is_running() && Instant::now() < deadline + Duration::from_secs(5) {
            if Instant::now() > deadline {
                self.signal(Signal::KILL);
                willingly = false;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let _ = fs::remove_file(&self.pid_file);
        willingly
    }

    fn pid(&self) -> Option<Pid> {
        self.replacement().or_else(|| self.started())
    }

    fn replacement(&self) -> Option<Pid> {
        let (mountpoint, table) = (self.mountpoint.as_ref()?, crate::mounts::Table::read().ok()?);
        let top =
            table.all_ours().find(|it| it.point() == mountpoint && table.cover_of(it).is_none())?;
        let pid = top.process()?;
        let arguments = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
        let replaces = arguments.split(|&byte| byte == 0).any(|word| word == b"--replace");
        Pid::from_raw(pid).filter(|_| replaces && !is_dying(pid))
    }

    fn started(&self) -> Option<Pid> {
        let pid: i32 = fs::read_to_string(&self.pid_file).ok()?.trim().parse().ok()?;
        let arguments = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
        let is_ours = arguments.split(|&byte| byte == 0).any(|word| word == self.mark.as_bytes());
        Pid::from_raw(pid).filter(|_| is_ours && !self.logs_elsewhere(pid) && !is_dying(pid))
    }

    /// A copy of a cluster's directory has the original's addresses and pid files.
    fn logs_elsewhere(&self, pid: i32) -> bool {
        fs::read_link(format!("/proc/{pid}/fd/2")).is_ok_and(|log| {
            log.file_name() == self.log.file_name()
                && log.exists()
                && self.log.canonicalize().ok() != Some(log)
        })
    }
}

/// A process that has just been sent SIGKILL looks alive for a moment.
fn is_dying(pid: i32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}
