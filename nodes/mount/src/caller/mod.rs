//! What the kernel leaves out of a request, read from the calling thread's entry in `/proc`.
//!
//! Several system calls send requests that look alike and mean different things. We look only when
//! the difference matters. A mount that may not read the entry, because it runs without root or in
//! another pid namespace, gets `None`, and `docs/limits.md` says what follows from that.

mod descriptor;
mod signals;
pub mod threads;

use std::time::{Duration, Instant};

use baton_fuse::Caller;
use baton_kernel_cache::TAKEN_IN_WITHIN;

pub use self::descriptor::Descriptor;
pub use self::signals::{Listener, Signals};
pub use self::threads::is_dying;
use crate::acl::{SETGID, SETUID};

/// The system call in which a thread is waiting for us.
#[derive(Clone, Copy, PartialEq)]
pub struct SystemCall {
    pub number: i64,
    pub arguments: [u64; 6],
}

pub async fn system_call(thread: u32) -> Option<SystemCall> {
    let read = || std::fs::read_to_string(format!("/proc/{thread}/syscall")).ok();
    // We may have read the thread's request before it has gone to sleep.
    let (mut call, started) = (read()?, Instant::now());
    while call.starts_with("running") && started.elapsed() < TAKEN_IN_WITHIN {
        tokio::time::sleep(Duration::from_millis(1)).await;
        call = read()?;
    }
    let mut words = call.split(' ');
    let (number, mut arguments) = (words.next()?.parse().ok()?, [0; 6]);
    for argument in &mut arguments {
        *argument = u64::from_str_radix(words.next()?.get(2..)?, 16).ok()?;
    }
    Some(SystemCall { number, arguments })
}

/// Who wants an open file's size set.
#[derive(Debug, PartialEq)]
pub enum Truncater {
    Program,
    /// After a failed asynchronous write, the kernel puts back the size that it remembers.
    Rollback,
}

pub async fn truncater(thread: u32) -> Option<Truncater> {
    if system_call(thread).await?.number == libc::SYS_ftruncate {
        return Some(Truncater::Program);
    }
    // The workers of io_uring are in no system call, and they both write and truncate.
    let stack = std::fs::read_to_string(format!("/proc/{thread}/stack")).unwrap_or_default();
    match system_call(thread).await?.number {
        _ if stack.contains("ftruncate") => Some(Truncater::Program),
        _ if stack.contains("write_iter") => Some(Truncater::Rollback),
        libc::SYS_io_submit | libc::SYS_io_uring_enter => Some(Truncater::Rollback),
        _ => None,
    }
}

/// Whether the thread is in a `pwritev2` that overrides its descriptor's `O_APPEND`, and how.
pub async fn appends(thread: u32) -> Option<bool> {
    const RWF_NOAPPEND: i32 = 0x20;
    let call = system_call(thread).await.filter(|call| call.number == libc::SYS_pwritev2)?;
    let flags = call.arguments[5] as i32;
    (flags & (libc::RWF_APPEND | RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
}

/// What decides whether a change by the caller costs a file its setuid and setgid bits.
pub struct Credentials {
    groups: Vec<u32>,
    /// It has `CAP_FSETID`.
    pub keeps_setid: bool,
}

impl Credentials {
    pub fn of(caller: Caller) -> Credentials {
        const CAP_FSETID: u64 = 1 << 4;
        let path = format!("/proc/{}/status", caller.thread);
        let status = std::fs::read_to_string(path).unwrap_or_default();
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let others = field("Groups:").unwrap_or_default().split_whitespace();
        let capabilities = field("CapEff:").and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
        Credentials {
            groups: others.filter_map(|group| group.parse().ok()).chain([caller.gid]).collect(),
            // Anybody has every capability in a user namespace of their own, and those do not count.
            keeps_setid: caller.uid == 0 && capabilities.is_none_or(|it| it & CAP_FSETID != 0),
        }
    }

    /// Setgid without group execute grants nothing, so it stays if the caller could have set it.
    pub fn without_setid(&self, mode: u16, group: u32) -> u16 {
        let stays = mode & 0o010 == 0 && (self.keeps_setid || self.groups.contains(&group));
        mode & !SETUID & if stays { !0 } else { !SETGID }
    }
}
