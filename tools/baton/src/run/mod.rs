//! `baton run`, which tells a scheduler whether all that a task has written is stored.

mod inbox;
mod reach;

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use baton_mount::with_descendants;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, WaitOptions};
use signal_hook::consts::{SIGALRM, SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

use self::reach::{Doubt, Reach};

/// `EX_TEMPFAIL`.
const RUN_AGAIN: u8 = 75;
/// These three are as for `env` and `timeout`.
const UNUSABLE: u8 = 125;
const CANNOT_EXECUTE: u8 = 126;
const NOT_FOUND: u8 = 127;
const ENDING: [i32; 4] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM];

/// Run a task, and succeed only once all that it has written under a directory is stored
#[derive(clap::Args)]
#[command(
    after_help = "It exits with the command's status, or with 75 if any of those writes may be lost, or the \
mount is not working. Then what is left of the task is killed: run it again. Losses from before the task began do not count. \
125 means that DIR cannot be used, 126 that COMMAND cannot be run, and 127 that it was not found. \
Signals are passed on to the command, and 128 + N means that signal N has ended it.

Example:
  baton run /film/moana -- kick -i shot010/frame.0042.ass"
)]
pub struct Args {
    /// A directory in a batonfs mount, or one with such mounts below it
    dir: PathBuf,
    /// The program, and its arguments
    #[arg(last = true, required = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

struct Failure {
    status: u8,
    why: String,
}

type Signals = SignalsInfo<WithRawSiginfo>;

/// Returns the status to exit with.
pub fn run(args: Args) -> u8 {
    supervise(args).unwrap_or_else(|Failure { status, why }| {
        complain!("baton: {why}");
        status
    })
}

fn supervise(Args { dir, command }: Args) -> Result<u8, Failure> {
    let reach = Reach::watch(&dir).map_err(|error| {
        let (status, advice) = match Errno::from_io_error(&error) {
            Some(Errno::NOTCONN | Errno::CONNABORTED | Errno::IO) => {
                (RUN_AGAIN, "run the task again once its mount works")
            }
            _ => (UNUSABLE, "give a directory in a batonfs mount of release 0.3.0 or later"),
        };
        Failure { status, why: format!("{}: {error}; {advice}", dir.display()) }
    })?;
    let broken = |error: io::Error| Failure { status: UNUSABLE, why: error.to_string() };
    let mut signals = Signals::new([SIGCHLD]).map_err(broken)?;
    let family = Family::found().map_err(broken)?;
    let status = pass_signals_on(&start(&command)?, &mut signals).map_err(broken)?;
    check(reach, signals).map(|()| status).inspect_err(|_| family.kill())
}

fn check(reach: Reach, mut signals: Signals) -> Result<(), Failure> {
    // No handler runs in a thread that is waiting for a mount.
    let signals_end = signals.handle();
    let checker = std::thread::spawn(move || {
        let checked = reach.check();
        signals_end.close();
        checked
    });
    if let Some(signal) = signals.forever().find(|it| ENDING.contains(&it.si_signo)) {
        let why = "stopped before the task's writes were known to be stored".into();
        return Err(Failure { status: 128 + signal.si_signo as u8, why });
    }
    checker.join().expect("it does not panic").map_err(|Doubt { path, why }| Failure {
        status: RUN_AGAIN,
        why: format!("writes under {} may be lost ({why}); run the task again", path.display()),
    })
}

/// The task's processes, orphans included. One that outlived a failed task would race its retry.
struct Family {
    /// What the program that became us by `exec` had started.
    strangers: Vec<u32>,
}

impl Family {
    /// Each pass kills those that were started during the last.
    const PASSES_MAX: usize = 64;

    fn found() -> io::Result<Family> {
        rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
        let look = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let has_children = rustix::process::waitid(WaitId::All, look).is_ok();
        Ok(Family { strangers: if has_children { descendants() } else { Vec::new() } })
    }

    fn kill(self) {
        let mut done = with_descendants(self.strangers);
        for _ in 0..Self::PASSES_MAX {
            let new = Vec::from_iter(descendants().into_iter().filter(|it| done.insert(*it)));
            if new.is_empty() {
                break;
            }
            for process in new.into_iter().filter_map(|it| Pid::from_raw(it as i32)) {
                _ = rustix::process::kill_process(process, Signal::KILL);
            }
        }
    }
}

fn descendants() -> Vec<u32> {
    let us = std::process::id();
    // The numbers in another namespace's /proc would name other processes.
    if !std::fs::read_link("/proc/self").is_ok_and(|it| it == Path::new(&us.to_string())) {
        return Vec::new();
    }
    with_descendants(vec![us]).into_iter().filter(|it| *it != us).collect()
}

#[allow(unsafe_code)]
fn start(command: &[OsString]) -> Result<Child, Failure> {
    let mut task = Command::new(&command[0]);
    // `SIGKILL` cannot be passed on in any other way.
    let die_with_us = || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?);
    // SAFETY: it makes one system call, and neither allocates nor locks.
    unsafe { task.pre_exec(die_with_us) };
    task.args(&command[1..]).spawn().map_err(|error| Failure {
        status: if error.kind() == ErrorKind::NotFound { NOT_FOUND } else { CANNOT_EXECUTE },
        why: format!("cannot run {}: {error}", command[0].display()),
    })
}

/// Returns the child's status as a shell would have it.
fn pass_signals_on(child: &Child, signals: &mut Signals) -> io::Result<u8> {
    // Only now, so that the child goes on ignoring those that we were ignoring, as under `nohup`.
    for signal in ENDING.into_iter().chain([SIGUSR1, SIGUSR2, SIGALRM]) {
        signals.add_signal(signal)?;
    }
    loop {
        // The task's orphans are ours to reap too.
        while let Some((process, status)) = rustix::process::wait(WaitOptions::NOHANG)? {
            if process == Pid::from_child(child) {
                let killed = status.terminating_signal().map(|it| 128 + it);
                return Ok(status.exit_status().or(killed).unwrap_or(1) as u8);
            }
        }
        for signal in signals.wait().filter(|it| it.si_signo != SIGCHLD) {
            // A terminal sends these to the child too.
            let is_typed = signal.si_code > 0 && [SIGINT, SIGQUIT].contains(&signal.si_signo);
            if let Some(signal) = Signal::from_named_raw(signal.si_signo).filter(|_| !is_typed) {
                _ = rustix::process::kill_process(Pid::from_child(child), signal);
            }
        }
    }
}
