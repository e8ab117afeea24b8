//! Tiny processes that act when this one cannot.
//!
//! Each is a fork of many threads, so its work may neither allocate nor lock.
#![allow(unsafe_code)]

use std::ffi::CStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::time::Duration;

use rustix::fs::{Mode, OFlags};
use rustix::mount::UnmountFlags;
use rustix::process::{Pid, Signal, WaitOptions, WaitStatus, getpid, getppid};

use crate::sys;

/// How soon a side process that has been killed is replaced.
const RESTART_AFTER: Duration = Duration::from_millis(100);
/// The control group that the side processes of all mounts share.
const SHELTER: &str = "batonfs";

/// Runs `work` in a new process and session, with all signals blocked and no other descriptors.
pub fn fork<const N: usize>(
    name: &CStr,
    descriptors: [BorrowedFd; N],
    work: impl FnOnce([BorrowedFd; N]),
) -> io::Result<Pid> {
    // SAFETY: the child makes only async-signal-safe calls, on its own stack, and never returns.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            let mut signals = std::mem::zeroed();
            libc::sigfillset(&mut signals);
            libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
            libc::setsid();
            libc::chdir(c"/".as_ptr());
            libc::prctl(libc::PR_SET_NAME, name.as_ptr());
            retitle(name);
            let copies = descriptors.map(|it| libc::fcntl(it.as_raw_fd(), libc::F_DUPFD, N));
            let kept = std::array::from_fn(|at| libc::dup2(copies[at], at as i32));
            libc::syscall(libc::SYS_close_range, N, u32::MAX, 0);
            work(kept.map(|it| BorrowedFd::borrow_raw(it)));
            // Closing one may wait for as long as a later one is open.
            kept.iter().rev().for_each(|it| _ = libc::close(*it));
            libc::_exit(0);
        }
        child
    };
    Pid::from_raw(child.max(0)).ok_or_else(io::Error::last_os_error)
}

/// Overwrites the command line, so that whoever kills the mount by that spares this process.
fn retitle(name: &CStr) {
    unsafe extern "C" {
        static program_invocation_name: *mut u8;
    }
    let len = peek(c"/proc/self/cmdline", &mut [0; 4 << 10]).len();
    // SAFETY: the arguments lie in a row from there, and a side process never looks at them.
    let line = unsafe { std::slice::from_raw_parts_mut(program_invocation_name, len) };
    line.fill(0);
    line.iter_mut().rev().skip(1).rev().zip(name.to_bytes()).for_each(|(it, byte)| *it = *byte);
}

pub fn wait_for(child: Pid) -> Option<WaitStatus> {
    let wait = || rustix::process::waitpid(Some(child), WaitOptions::empty());
    Some(rustix::io::retry_on_intr(wait).ok()??.1)
}

/// Keeps a side process running until its `work` returns. It gets `signal` when this process dies, which
/// may be before `work` begins. That is given our id, so that it can tell.
pub fn keep_running<const N: usize>(
    (name, signal): (&'static CStr, Signal),
    descriptors: [OwnedFd; N],
    mut work: impl FnMut(Pid, [BorrowedFd; N]) + Send + 'static,
) -> io::Result<()> {
    // The child is told when the thread that forked it ends, so that thread does nothing else.
    // Nor does it share our descriptors: the last thread that does must close them, and may wait.
    sys::with_only_these(descriptors, move |descriptors| {
        let parent = getpid();
        let mut run = || {
            let child = fork(name, descriptors.each_ref().map(std::os::fd::AsFd::as_fd), |kept| {
                _ = rustix::process::set_parent_process_death_signal(Some(signal));
                work(parent, kept)
            });
            child
                .inspect(|it| shelter(*it))
                .is_ok_and(|child| wait_for(child).is_none_or(|it| it.exited()))
        };
        while !run() {
            std::thread::sleep(RESTART_AFTER);
        }
    })
}

/// Moves a side process into a control group of its own kind, so that it is neither killed nor frozen with ours.
/// Where that cannot be made, it stays with us.
pub fn shelter(child: Pid) {
    for line in sys::own_control_groups().lines() {
        // The top group is the machine's, which nobody kills, or a container's, which has all that we could make.
        let tops: &[&str] = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [.., "/"] => &[],
            ["0", ..] => &["", "unified"],
            [_, "name=systemd", _] => &["systemd"],
            // Version 1 has several hierarchies, and these are the ones by which groups are killed or paused.
            [_, name @ ("freezer" | "devices" | "pids"), _] => &[name],
            _ => &[],
        };
        let mut tops = tops.iter().map(|it| Path::new("/sys/fs/cgroup").join(it));
        if let Some(top) = tops.find(|it| it.join("cgroup.procs").exists()) {
            _ = std::fs::create_dir(top.join(SHELTER));
            let members = top.join(SHELTER).join("cgroup.procs");
            if let Err(error) = std::fs::write(&members, child.as_raw_pid().to_string())
                && error.raw_os_error() != Some(libc::ESRCH)
            {
                tracing::warn!(%error, ?members, "a helper stays in this mount's control group, and is killed or frozen with it");
            }
        }
    }
}

/// For a process that waits for the file system to go, which its mount namespace would keep alive. It leaves no path to anything.
pub fn let_go_of_all_mounts() -> rustix::io::Result<()> {
    sys::enter_private_namespace()?;
    rustix::mount::unmount(c"/", UnmountFlags::DETACH)
}

/// Reads the start of a file in `/proc`.
pub fn peek<'a>(path: &CStr, text: &'a mut [u8]) -> &'a [u8] {
    let file = rustix::fs::open(path, OFlags::RDONLY, Mode::empty());
    let len = file.and_then(|file| rustix::io::read(file, &mut *text)).unwrap_or(0);
    &text[..len]
}

/// Waits a second at most for `SIGCONT`, and returns whether `sender` has sent one.
pub fn is_continued_by(sender: Pid) -> bool {
    let second = libc::timespec { tv_sec: 1, tv_nsec: 0 };
    // SAFETY: both structs are plain data, and outlive the calls.
    unsafe {
        let (mut signals, mut signal) = (std::mem::zeroed(), std::mem::zeroed::<libc::siginfo_t>());
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGCONT);
        libc::sigtimedwait(&signals, &mut signal, &second) > 0
            && signal.si_pid() == sender.as_raw_pid()
    }
}

/// A timer of the kernel that ends a `SIGSTOP` of this process.
pub struct Alarm(libc::c_int);

impl Alarm {
    pub fn new() -> Alarm {
        let mut timer: libc::c_int = -1;
        // SAFETY: the event is plain data, and the kernel writes one number.
        unsafe {
            let mut event: libc::sigevent = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGCONT);
            let clock = libc::CLOCK_BOOTTIME;
            libc::syscall(libc::SYS_timer_create, clock, &raw const event, &raw mut timer);
        }
        Alarm(timer)
    }

    /// It rings once, unless it is set again before. The time must be less than a second.
    pub fn set(&self, after: Duration) {
        let [it_interval, it_value] =
            [0, after.subsec_nanos().into()].map(|tv_nsec| libc::timespec { tv_sec: 0, tv_nsec });
        let time = libc::itimerspec { it_interval, it_value };
        // SAFETY: the kernel only reads the time.
        unsafe { libc::syscall(libc::SYS_timer_settime, self.0, 0, &raw const time, 0usize) };
    }
}

/// Places for child processes that write notices, and share our memory and descriptors.
/// Starting one neither allocates nor locks, and only the places that are used take memory.
pub struct Writers<T>(Box<[MaybeUninit<Writer<T>>]>);

type Job<T> = (Pid, i32, fn(BorrowedFd, T), T);

#[repr(C, align(16))]
struct Writer<T> {
    stack: [u8; 16 << 10],
    job: Job<T>,
}

impl<T: Copy + Send + 'static> Writers<T> {
    pub fn new(places: usize) -> Writers<T> {
        Writers(Box::new_uninit_slice(places))
    }

    /// The place's last child must have been waited for. It is killed if we end first, and our memory outlasts us.
    /// Its `work` may use no thread's own variables, since it shares ours.
    pub fn start(
        &mut self,
        place: usize,
        to: BorrowedFd,
        (work, orders): (fn(BorrowedFd, T), T),
    ) -> Option<Pid> {
        extern "C" fn write<T>(job: *mut libc::c_void) -> i32 {
            // SAFETY: `start` has written it, and nobody writes it again while this runs.
            let (parent, to, work, orders) = unsafe { job.cast::<Job<T>>().read() };
            let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
            if getppid() == Some(parent) {
                // SAFETY: it is only passed to the kernel.
                work(unsafe { BorrowedFd::borrow_raw(to) }, orders);
            }
            0
        }
        let (writer, flags) = (self.0[place].as_mut_ptr(), libc::CLONE_VM | libc::CLONE_FILES);
        // SAFETY: the stack grows down from the job, and the child has both for itself.
        let child = unsafe {
            let job = &raw mut (*writer).job;
            job.write((getpid(), to.as_raw_fd(), work, orders));
            libc::clone(write::<T>, job.cast(), flags | libc::SIGCHLD, job.cast())
        };
        Pid::from_raw(child.max(0))
    }
}
