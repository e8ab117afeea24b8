//! Notices the end of an `fcntl` lock whose descriptor closes without a word from the kernel.
//!
//! A process loses such locks when it closes the file or dies. The kernel tells us so only if we
//! asked for that when the file was opened, and it costs a request at every `close`. We do not ask
//! for a read-only descriptor of a file that nobody has locked. If a lock is then taken through it,
//! we watch the descriptor in `/proc` instead. Where we could not do that, we ask after all.

use std::fs;
use std::sync::LazyLock;

use rustix::thread::{CapabilitySet, capabilities};

use super::{SystemCall, system_call};

/// One descriptor of one process.
#[derive(Clone, Copy, PartialEq)]
pub struct Descriptor {
    process: u32,
    number: u32,
    /// The mount and the inode that it led to.
    target: (u64, u64),
}

impl Descriptor {
    /// Whether we may read which call a thread is in, and which descriptors it has.
    pub fn can_be_watched(thread: u32) -> bool {
        static MAY_TRACE: LazyLock<bool> = LazyLock::new(|| {
            capabilities(None).is_ok_and(|it| it.effective.contains(CapabilitySet::SYS_PTRACE))
        });
        thread != 0 && *MAY_TRACE
    }

    /// The descriptor through which a thread is taking a lock that belongs to its process. The
    /// locks of an open file description look the same to us, and outlive any one descriptor.
    pub async fn being_locked(thread: u32, process: u32) -> Option<Descriptor> {
        let SystemCall { number: libc::SYS_fcntl, arguments } = system_call(thread).await? else {
            return None;
        };
        let number = arguments[0] as u32;
        let target = target(&format!("/proc/{thread}"), number)?;
        matches!(arguments[1] as i32, libc::F_SETLK | libc::F_SETLKW).then_some(Descriptor {
            process,
            number,
            target,
        })
    }

    /// If `/proc` cannot be read for any other reason, the descriptor counts as open: a lock that
    /// lasts too long is better than one with two holders.
    pub fn is_closed(&self) -> bool {
        let is_gone = |error: std::io::Error| error.kind() == std::io::ErrorKind::NotFound;
        let has_closed = |thread: &str| match fs::read_to_string(fdinfo(thread, self.number)) {
            Ok(info) => parse(&info).is_some_and(|target| target != self.target),
            Err(error) => is_gone(error),
        };
        // The first thread of a process may end before the others, and then shows no descriptors.
        let process = format!("/proc/{}", self.process);
        has_closed(&process)
            && fs::read_dir(format!("{process}/task")).map_or_else(is_gone, |threads| {
                threads.flatten().all(|thread| has_closed(&thread.path().to_string_lossy()))
            })
    }
}

fn fdinfo(thread: &str, number: u32) -> String {
    format!("{thread}/fdinfo/{number}")
}

fn target(thread: &str, number: u32) -> Option<(u64, u64)> {
    parse(&fs::read_to_string(fdinfo(thread, number)).ok()?)
}

fn parse(info: &str) -> Option<(u64, u64)> {
    let field = |name| info.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
    field("mnt_id:").zip(field("ino:"))
}
