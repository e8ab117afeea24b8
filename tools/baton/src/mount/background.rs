//! `mount` expects its helper to return. So we start ourselves again, detached, and wait until that
//! copy has mounted or failed.

use std::fs::{self, File};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use rustix::process::{getpid, getppid};
use sd_notify::NotifyState;

const IS_THE_DAEMON: &str = "BATON_MOUNT_DAEMON";
const MOUNTED: &str = "mounted";
const LOG_DIR: &str = "/var/log/baton";
pub const STANDARD_ERROR: &str = "-";
const NOWHERE: &str = "/dev/null";

pub fn is_the_daemon() -> bool {
    std::env::var_os(IS_THE_DAEMON).is_some()
}

pub fn announce_waiting(why: &str) {
    tracing::warn!("{why}");
    let _ = sd_notify::notify(false, &[NotifyState::ExtendTimeoutUsec(60_000_000)]);
    if is_the_daemon() {
        let _ = writeln!(io::stdout(), "{why}");
    }
}

/// After a reload, the unit's main process is the replacement.
pub fn announce_main_process() {
    let _ = sd_notify::notify(false, &[NotifyState::MainPid(std::process::id())]);
}

pub fn announce_ready() {
    if !is_the_daemon() {
        let _ = sd_notify::notify(false, &[NotifyState::Ready]);
    } else {
        announce_main_process();
        let _ = sd_notify::notify(false, &[NotifyState::Ready]);
        // Whoever started us shows the warnings that it finds in the log.
        crate::logging::flush();
        // The terminal that started us may now close.
        let _ = rustix::process::setsid();
        let _ = writeln!(io::stdout(), "{MOUNTED}");
    }
}

pub fn start(mountpoint: &Path, log: Option<&Path>) -> anyhow::Result<()> {
    let path = log.map_or_else(|| default_log(mountpoint), PathBuf::from);
    let (log, path) = open_log(path)?;
    let start_of_ours = log.metadata()?.len();

    let mut daemon = Command::new(std::env::current_exe()?);
    daemon.arg0("baton").args(&super::arguments()[1..]).env(IS_THE_DAEMON, "1");
    daemon.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log);
    let announcements =
        BufReader::new(start_an_orphan(daemon).context("cannot start the mount's process")?);
    let is_mounted = announcements.lines().map_while(Result::ok).any(|line| {
        if line != MOUNTED {
            complain!("{line}");
        }
        line == MOUNTED
    });

    let said = read_log(&path, start_of_ours).unwrap_or_default();
    if !is_mounted {
        match said.lines().find_map(|line| line.strip_prefix("baton: ")) {
            Some(why) => bail!("{why}"),
            None => bail!("the mount's process ended; see {}", path.display()),
        }
    }
    said.lines().filter(|line| line.contains("WARN")).for_each(|line| complain!("{line}"));
    Ok(())
}

/// Returns its output. The command begins as a child of the service manager: at a stop, systemd gives no time to a
/// main process that had another parent when it was announced, and sends `SIGKILL` straight after the first signal.
#[allow(unsafe_code)]
fn start_an_orphan(mut command: Command) -> io::Result<ChildStdout> {
    let leave_the_parent = || {
        let parent = getpid();
        // SAFETY: this process has one thread, and both go on with system calls alone.
        match unsafe { libc::fork() } {
            ..0 => return Err(io::Error::last_os_error()),
            0 => {}
            // SAFETY: it only ends the process.
            1.. => unsafe { libc::_exit(0) },
        }
        while getppid() == Some(parent) {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    };
    // SAFETY: it neither allocates nor locks.
    let mut parent = unsafe { command.pre_exec(leave_the_parent) }.spawn()?;
    let output = parent.stdout.take().expect("it is piped");
    parent.wait()?;
    Ok(output)
}

/// A full disk costs the mount its log, and does not keep it from starting.
fn open_log(path: PathBuf) -> anyhow::Result<(File, PathBuf)> {
    if path == Path::new(STANDARD_ERROR) {
        return Ok((io::stderr().as_fd().try_clone_to_owned()?.into(), "the lines above".into()));
    }
    let open = |path: &Path| File::options().create(true).append(true).read(true).open(path);
    match open(&path) {
        Ok(log) => Ok((log, path)),
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
            complain!("The mount will have no log, since there is no room for {}.", path.display());
            Ok((open(Path::new(NOWHERE))?, NOWHERE.into()))
        }
        Err(error) => Err(error).with_context(|| {
            format!("give another --log, since {} cannot be written", path.display())
        }),
    }
}

/// A full disk may have cut its last line short, even within a character.
fn read_log(path: &Path, from: u64) -> io::Result<String> {
    let (mut said, len) = (Vec::new(), fs::metadata(path)?.len());
    if len > from {
        let mut log = File::open(path)?;
        log.seek(SeekFrom::Start(from))?;
        log.take(len - from).read_to_end(&mut said)?;
    }
    Ok(String::from_utf8_lossy(&said).into_owned())
}

fn default_log(mountpoint: &Path) -> PathBuf {
    // If this fails, so does opening the log, which says what to do.
    let _ = fs::create_dir_all(LOG_DIR);
    let name = mountpoint.to_string_lossy().trim_matches('/').replace('/', "-");
    Path::new(LOG_DIR).join(name + ".log")
}
