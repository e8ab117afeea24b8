//! What the kernel leaves out of a request, read from the calling thread's entry in `/proc`.
//!
//! Several system calls send requests that look alike and mean different things. We look only when
//! the difference matters. A caller outside our pid namespace has no entry, and is refused before that.

mod buffers;
pub mod mappers;
mod memory;
mod narrow;
mod powers;
pub mod processes;
pub mod running;
mod signals;
pub mod stacks;
mod writers;

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use baton_fuse::Caller;
use baton_protocol::Inode;
use baton_protocol::acl::{self, SETGID, SETUID};

pub use self::memory::{Reader, syncs_all_of, writes_from_mapping_of};
pub use self::powers::{Power, Powers, links_are_protected};
pub use self::signals::{Listener, Signals, is_dying};
pub use self::writers::{Appending, WholeWrite, Writer};

/// A thread that has a processor is asleep before we have looked so often.
const QUICK_TRIES: u32 = 64;

/// The system call in which a thread is waiting for us, as a 64-bit program would make it.
#[derive(Clone, Copy, PartialEq)]
pub struct SystemCall {
    pub number: i64,
    pub arguments: [u64; 6],
    /// The size of the caller's pointers.
    word: usize,
}

/// The thread must be waiting for our answer, so that it is sure to fall asleep.
pub async fn system_call(thread: u32) -> Option<SystemCall> {
    let read = || read_call(thread);
    // We may have read the thread's request before it has gone to sleep.
    let mut call = read()?;
    for tries in 0.. {
        if !call.starts_with("running") {
            break;
        } else if tries >= QUICK_TRIES {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        call = read()?;
    }
    parse_call(thread, &call)
}

/// A thread that writes is asked again and again, so its file stays open. That fails once it has ended.
fn read_call(thread: u32) -> Option<String> {
    thread_local!(static LAST: Cell<Option<(u32, File)>> = const { Cell::new(None) });
    let read = |file: File| {
        let mut line = [0; 256];
        let len = file.read_at(&mut line, 0).ok()?;
        LAST.set(Some((thread, file)));
        Some(String::from_utf8_lossy(&line[..len]).into_owned())
    };
    let again = LAST.take().filter(|it| it.0 == thread).and_then(|it| read(it.1));
    again.or_else(|| read(File::open(format!("/proc/{thread}/syscall")).ok()?))
}

fn parse_call(thread: u32, call: &str) -> Option<SystemCall> {
    let mut words = call.split_whitespace();
    let (number, mut arguments, mut addresses) = (words.next()?.parse().ok()?, [0; 6], [0; 2]);
    for value in arguments.iter_mut().chain(&mut addresses) {
        *value = u64::from_str_radix(words.next()?.get(2..)?, 16).ok()?;
    }
    // A worker of io_uring shows the call of the thread that started it, but no stack of its own.
    let call = (addresses[0] != 0).then_some(SystemCall { number, arguments, word: 8 })?;
    narrow::widened(thread, call, addresses)
}

/// Whether the thread is known to be in a call by path that changes nothing.
pub async fn only_looks(thread: u32) -> bool {
    const CHANGING: u64 = (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) as u64;
    system_call(thread).await.is_some_and(|call| match call.number {
        libc::SYS_openat => call.arguments[2] & CHANGING == 0,
        libc::SYS_statx | libc::SYS_newfstatat | libc::SYS_readlinkat => true,
        libc::SYS_faccessat | libc::SYS_faccessat2 | libc::SYS_execve | libc::SYS_chdir => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_access | libc::SYS_readlink => true,
        _ => false,
    })
}

/// Whether the caller is known to have no use for the size and times of the file that it asks about.
pub async fn needs_only_permissions(caller: Caller) -> bool {
    caller.is_the_mount() || system_call(caller.thread).await.is_some_and(|it| !may_be_a_stat(it))
}

/// Whether the caller may be about to see the size or the times of the file that it asks about.
pub async fn may_see_size(caller: Caller) -> bool {
    let sees = |call: SystemCall| may_be_a_stat(call) || call.number == libc::SYS_lseek;
    !caller.is_the_mount() && system_call(caller.thread).await.is_none_or(sees)
}

fn may_be_a_stat(call: SystemCall) -> bool {
    match call.number {
        libc::SYS_statx | libc::SYS_newfstatat | libc::SYS_fstat => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_stat | libc::SYS_lstat => true,
        // Those for 32 bits, and `_llseek`, if a 64-bit program makes them.
        #[cfg(target_arch = "x86_64")]
        106..=108 | 140 | 195..=197 | 300 | 383 => true,
        _ => false,
    }
}

/// Whether the thread is known to be in a call that writes a file from its memory.
pub async fn writes(thread: u32) -> bool {
    use libc::{SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_write, SYS_writev};
    const WRITES: [i64; 5] = [SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2];
    system_call(thread).await.is_some_and(|call| WRITES.contains(&call.number))
}

/// Whether the thread is known to be in an `ftruncate` to this size, or in the like by io_uring.
pub async fn truncates_to(thread: u32, size: u64) -> bool {
    let call = system_call(thread).await;
    call.is_some_and(|it| it.number == libc::SYS_ftruncate && it.arguments[1] == size)
        || stacks::changes_attributes(thread)
}

/// Whether the thread is known to be asking for a lock that will be its process's own. It is `None` while
/// the thread runs, since a lock that has been granted must not wait for that.
pub fn locks_as_a_process(thread: u32) -> Option<bool> {
    Some(parse_call(thread, &processes::call_of(thread)?).is_some_and(|it| {
        let command = it.arguments[1] as i32;
        it.number == libc::SYS_fcntl && matches!(command, libc::F_SETLK | libc::F_SETLKW)
    }))
}

/// Whether the thread is known to be in a `chdir`, which locks nothing.
pub async fn changes_directory(thread: u32) -> bool {
    let call = system_call(thread).await;
    call.is_some_and(|it| matches!(it.number, libc::SYS_chdir | libc::SYS_fchdir))
}

/// Whether the thread may be in one of the `rename` calls, or making the like for io_uring or the NFS server.
pub async fn renames(thread: u32) -> bool {
    match system_call(thread).await.map(|it| it.number) {
        Some(libc::SYS_renameat | libc::SYS_renameat2) => true,
        #[cfg(target_arch = "x86_64")]
        Some(libc::SYS_rename) => true,
        Some(libc::SYS_io_uring_enter) | None => stacks::renames(thread).await,
        Some(_) => false,
    }
}

/// Whether the thread is in one of the `chown` calls, if we can see it.
pub async fn changes_owner(thread: u32) -> Option<bool> {
    Some(match system_call(thread).await?.number {
        libc::SYS_fchown | libc::SYS_fchownat => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chown | libc::SYS_lchown => true,
        _ => false,
    })
}

/// Whether the thread is known to be in a call by path that may be only for an inode's owner.
pub async fn acts_as_owner(thread: u32) -> bool {
    const FCHMODAT2: i64 = 452;
    const SETXATTRAT: i64 = 463;
    const REMOVEXATTRAT: i64 = 466;
    system_call(thread).await.is_some_and(|call| match call.number {
        libc::SYS_fchmodat | FCHMODAT2 | libc::SYS_fchownat | libc::SYS_utimensat => true,
        libc::SYS_setxattr | libc::SYS_lsetxattr | libc::SYS_linkat => true,
        libc::SYS_removexattr | libc::SYS_lremovexattr | SETXATTRAT | REMOVEXATTRAT => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_utime | libc::SYS_utimes | libc::SYS_futimesat => true,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod | libc::SYS_chown | libc::SYS_lchown | libc::SYS_link => true,
        _ => false,
    })
}

fn bytes_at(memory: &File, address: u64, len: u64) -> Option<Vec<u8>> {
    let mut bytes = vec![0; len as usize];
    memory.read_exact_at(&mut bytes, address).ok().map(|()| bytes)
}

fn words_in(bytes: &[u8], word: usize) -> Vec<u64> {
    let value = |bytes: &[u8]| bytes.iter().rfold(0, |value, byte| value << 8 | u64::from(*byte));
    bytes.chunks(word).map(value).collect()
}

/// What decides whether the caller may open a file, and whether a change costs it setuid and setgid.
pub struct Credentials {
    uid: u32,
    groups: Vec<u32>,
    /// We could read all of its groups, and not just the first.
    has_no_other_groups: bool,
    /// It has `CAP_DAC_OVERRIDE`.
    overrides_modes: bool,
    /// It has `CAP_FSETID`.
    pub keeps_setid: bool,
}

impl Credentials {
    pub fn of(caller: Caller) -> Credentials {
        const CAP_DAC_OVERRIDE: u64 = 1 << 1;
        const CAP_FSETID: u64 = 1 << 4;
        let status = processes::read_about(caller.thread, "status").unwrap_or_default();
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let others = field("Groups:").unwrap_or_default().split_whitespace();
        let capabilities = field("CapEff:").and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
        Credentials {
            uid: caller.uid,
            has_no_other_groups: field("Groups:").is_some(),
            overrides_modes: caller.uid == 0
                && capabilities.is_some_and(|it| it & CAP_DAC_OVERRIDE != 0),
            groups: others.filter_map(|group| group.parse().ok()).chain([caller.gid]).collect(),
            // Anybody has every capability in a user namespace of their own, and those do not count.
            keeps_setid: caller.uid == 0 && capabilities.is_none_or(|it| it & CAP_FSETID != 0),
        }
    }

    /// True only if the kernel is sure to grant these permissions, which are bits of `rwx`.
    pub fn surely_has(&self, wanted: u16, inode: &Inode) -> bool {
        let is_in = |group| match self.groups.contains(&group) {
            false if !self.has_no_other_groups => None,
            is_in => Some(is_in),
        };
        self.overrides_modes || acl::surely_grants(inode, (self.uid, is_in), wanted)
    }

    /// Setgid without group execute grants nothing, so it stays if the caller could have set it.
    pub fn without_setid(&self, mode: u16, group: u32) -> u16 {
        let stays = mode & 0o010 == 0 && (self.keeps_setid || self.groups.contains(&group));
        mode & !SETUID & if stays { !0 } else { !SETGID }
    }
}
