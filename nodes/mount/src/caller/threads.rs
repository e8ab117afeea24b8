//! What `/proc` says of the application threads that wait for us.

use std::time::{Duration, Instant};

use super::{SystemCall, system_call};

/// The fields of `/proc/TID/stat` that follow the command's name, which may itself hold anything.
fn stat_field(thread: u32, number: usize) -> Option<String> {
    let stat = std::fs::read_to_string(format!("/proc/{thread}/task/{thread}/stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.to_owned())
}

pub fn exists(thread: u32) -> bool {
    std::path::Path::new(&format!("/proc/{thread}")).exists()
}

pub fn is_ours(thread: u32) -> bool {
    std::path::Path::new(&format!("/proc/self/task/{thread}")).exists()
}

/// The system call that a thread is in.
#[derive(Clone, Copy, PartialEq)]
pub enum Doing {
    Looking,
    ChangingNames,
    /// It will hold on to the directory that it reaches.
    Entering,
    Unknown,
}

pub async fn doing(thread: u32) -> Doing {
    let Some(SystemCall { number, arguments }) = system_call(thread).await else {
        return Doing::Unknown;
    };
    let creates = arguments[2] & libc::O_CREAT as u64 != 0;
    match number {
        libc::SYS_openat if creates => Doing::ChangingNames,
        libc::SYS_openat | libc::SYS_statx | libc::SYS_newfstatat | libc::SYS_faccessat => {
            Doing::Looking
        }
        libc::SYS_renameat2 | libc::SYS_mkdirat | libc::SYS_mknodat | libc::SYS_bind => {
            Doing::ChangingNames
        }
        libc::SYS_linkat | libc::SYS_symlinkat | libc::SYS_unlinkat => Doing::ChangingNames,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_rename | libc::SYS_renameat | libc::SYS_mkdir | libc::SYS_rmdir => {
            Doing::ChangingNames
        }
        #[cfg(target_arch = "x86_64")]
        libc::SYS_link | libc::SYS_symlink | libc::SYS_unlink => Doing::ChangingNames,
        libc::SYS_chdir | libc::SYS_chroot | libc::SYS_mount => Doing::Entering,
        _ => Doing::Unknown,
    }
}

/// Where in the kernel a thread is, while it waits for a directory's attributes.
#[derive(Debug, PartialEq)]
pub enum Position {
    /// It is about to use a name in the directory, and has no directory locked.
    Walking,
    /// It will use no further name there, and may have the directory locked.
    Elsewhere,
    Unknown,
}

const PATH_WALK: &str = "link_path_walk";

fn stack(thread: u32) -> Option<String> {
    std::fs::read_to_string(format!("/proc/{thread}/stack")).ok()
}

pub async fn is_walking(thread: u32) -> bool {
    // This waits for the thread to fall asleep, before which its stack is empty.
    system_call(thread).await.is_some() && stack(thread).is_some_and(|it| it.contains(PATH_WALK))
}

pub fn position(thread: u32) -> Position {
    // The stack of a thread that is running may be cut short.
    let (first, state, second) = (stack(thread), stat_field(thread, 3), stack(thread));
    match first {
        Some(stack) if state.is_some_and(|it| it != "R") && second.as_ref() == Some(&stack) => {
            position_in(&stack)
        }
        _ => Position::Unknown,
    }
}

/// Overlay file systems and the NFS server look up single names, with the lock or without it.
fn position_in(stack: &str) -> Position {
    let looks_up_one = stack.contains("lookup_one") || stack.contains("lookup_noperm");
    if stack.contains(PATH_WALK) || (looks_up_one && stack.contains("_unlocked")) {
        Position::Walking
    } else if stack.contains("fuse_") && !looks_up_one {
        Position::Elsewhere
    } else {
        Position::Unknown
    }
}

/// Whether the thread has been killed or is exiting. `None` if we cannot see it.
pub fn is_dying(thread: u32) -> Option<bool> {
    const FLAGS: usize = 9;
    const PF_EXITING: u64 = 4;
    const PENDING_SIGNALS: usize = 31;
    let has_bit =
        |field, bit: u64| Some(stat_field(thread, field)?.parse::<u64>().ok()? & bit != 0);
    // The kernel turns every fatal signal into a pending `SIGKILL`.
    Some(has_bit(PENDING_SIGNALS, 1 << (libc::SIGKILL - 1))? || has_bit(FLAGS, PF_EXITING)?)
}

/// Blocks until threads that we have answered have taken their answers in.
///
/// It is the waiting thread, not our write, that puts an answer into the kernel's cache. A notice
/// sent before that thread has run finds nothing to invalidate, and the old answer then settles in
/// for its whole timeout. A thread has surely got that far once it sleeps again, has `moved_on` to
/// another request, or has spent some time on a processor. Returns false if we gave up on any.
pub fn wait_until_they_have_run(
    threads: impl IntoIterator<Item = u32>,
    moved_on: impl Fn(u32) -> bool,
) -> bool {
    const ENOUGH_NS: u64 = 200_000;
    const PATIENCE: Duration = Duration::from_millis(250);
    let run_ns = |thread: u32| {
        let times = std::fs::read_to_string(format!("/proc/{thread}/schedstat")).ok()?;
        times.split(' ').next()?.parse::<u64>().ok()
    };
    // All at once, since on a busy machine each may wait long for a processor.
    let mut waiting: Vec<_> = threads.into_iter().map(|thread| (thread, None)).collect();
    let started = Instant::now();
    loop {
        waiting.retain_mut(|(thread, enough)| {
            stat_field(*thread, 3).is_some_and(|state| state == "R")
                && !moved_on(*thread)
                && run_ns(*thread).is_none_or(|ns| ns < *enough.get_or_insert(ns + ENOUGH_NS))
        });
        if waiting.is_empty() || started.elapsed() > PATIENCE {
            return waiting.is_empty();
        }
        std::thread::sleep(Duration::from_micros(100));
    }
}
