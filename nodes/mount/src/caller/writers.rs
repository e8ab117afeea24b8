//! The call to which a piece of a write belongs: its own flags, and the rest of its bytes.
//!
//! Nothing is known of a write by io_uring. Its entry is the program's again once it is submitted, so
//! whatever a ring shows may be of another call.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use baton_fuse::Errno;
use bytes::Bytes;

use super::buffers::{IoCall, SUBMITTED_MAX, words_at};
use super::{SystemCall, WRITES, memory, processes, stacks, system_call};
use crate::threads::Pool;

/// For a look into a caller's memory.
const MEMORY_PATIENCE: Duration = Duration::from_secs(10);

/// A thread that is waiting for our answer to a piece of its write.
#[derive(Clone, Copy)]
pub struct Writer {
    thread: u32,
    /// `None` for io_uring, and for a thread of the kernel.
    call: Option<SystemCall>,
}

/// What a write's own flags say, which override its descriptor's `O_APPEND`.
#[derive(Clone, Copy, PartialEq)]
pub enum Appending {
    AsOpened,
    Overridden(bool),
    Unknown,
}

impl Appending {
    fn by(flags: u64) -> Appending {
        match flags as i32 & (libc::RWF_APPEND | libc::RWF_NOAPPEND) {
            0 => Appending::AsOpened,
            flag => Appending::Overridden(flag == libc::RWF_APPEND),
        }
    }
}

impl Writer {
    /// `flags` are the descriptor's. A ring leaves its writes to workers, but for those with `O_DIRECT`.
    /// The program's own thread makes them, on its way back from any call at all.
    pub async fn of(thread: u32, flags: i32) -> Writer {
        let is_of_a_ring = flags & libc::O_DIRECT != 0 && stacks::works_for_a_ring(thread).await;
        let call = system_call(thread).await;
        let call = call.filter(|it| !is_of_a_ring && it.number != libc::SYS_io_uring_enter);
        Writer { thread, call }
    }

    /// The descriptor, if the call moves its offset.
    pub fn moves_offset_of(self) -> Option<i32> {
        let SystemCall { number, arguments, .. } = self.call?;
        let moves = matches!(number, libc::SYS_write | libc::SYS_writev)
            || number == libc::SYS_pwritev2 && arguments[3] == u64::MAX;
        moves.then_some(arguments[0] as i32)
    }

    pub async fn appends(self) -> Appending {
        match self.call {
            None => Appending::Unknown,
            Some(call) if call.number == libc::SYS_pwritev2 => Appending::by(call.arguments[5]),
            Some(call) if call.number == libc::SYS_io_submit => {
                let found = self.look(move |memory| of_all_submitted(memory, call)).await;
                found.ok().flatten().unwrap_or(Appending::Unknown)
            }
            Some(_) => Appending::AsOpened,
        }
    }

    /// All that is being written, if the call begins with `piece` and has no more than `at_most`.
    /// `None` too if Linux will stop short of some bytes, or they cannot be found.
    ///
    /// The caller's memory may be a mapping of the very page that the kernel has locked for this write,
    /// and then cannot be read until we answer. That gives `EINTR`, since nothing has been written.
    pub async fn whole(self, piece: (u64, Bytes), at_most: u64) -> Result<Option<Bytes>, Errno> {
        let Some(call) = self.call else { return Ok(None) };
        let is_plain = matches!(call.number, libc::SYS_write | libc::SYS_pwrite64);
        if is_plain && call.arguments[2] == piece.1.len() as u64 {
            return Ok(Some(piece.1));
        }
        let read = move |memory: &File| all_bytes((self.thread, memory), call, piece, at_most);
        self.look(read).await
    }

    async fn look<T: Send + 'static>(
        self,
        look: impl FnOnce(&File) -> Option<T> + Send + 'static,
    ) -> Result<Option<T>, Errno> {
        let look = move || look(&File::open(format!("/proc/{}/mem", self.thread)).ok()?);
        let found = tokio::time::timeout(MEMORY_PATIENCE, Pool::Callers.run(look)).await;
        found.map_err(|_| Errno::INTR)
    }
}

/// A thread stays in `io_submit` until its writes are answered, so the one in hand is among that call's
/// `struct iocb`s. Nothing says which it is, so they must agree. Those that have ended may have been freed.
fn of_all_submitted(memory: &File, call: SystemCall) -> Option<Appending> {
    const PWRITE: u16 = 1;
    const PWRITEV: u16 = 8;
    let [_, count, list, ..] = call.arguments;
    let count = Some(count).filter(|it| *it <= SUBMITTED_MAX)?;
    let of_a_write = |address: u64| {
        let block = words_at(memory, address, 3, 8).ok()?;
        matches!(block[2] as u16, PWRITE | PWRITEV).then(|| Appending::by(block[1] >> 32))
    };
    let list = words_at(memory, list, count, call.word).ok()?;
    let mut writes = list.into_iter().filter_map(of_a_write);
    writes.next().filter(|first| writes.all(|it| it == *first))
}

fn all_bytes(
    (thread, memory): (u32, &File),
    call: SystemCall,
    (offset, piece): (u64, Bytes),
    at_most: u64,
) -> Option<Bytes> {
    let call = IoCall::of(call).filter(|_| WRITES.contains(&call.number))?;
    let buffers = call.buffers(memory, 0).ok()?;
    let len = buffers.iter().try_fold(0u64, |sum, it| sum.checked_add(it.len))?;
    if len == piece.len() as u64 {
        return Some(piece);
    } else if len > at_most
        || offset.saturating_add(len) > file_size_limit(thread)?
        || !memory::can_read(thread, &buffers)
    {
        return None;
    }
    let mut data = vec![0; len as usize];
    for it in buffers {
        memory.read_exact_at(&mut data[it.at as usize..][..it.len as usize], it.address).ok()?;
    }
    data.starts_with(&piece).then(|| data.into())
}

/// Linux ends the thread's writes there.
fn file_size_limit(thread: u32) -> Option<u64> {
    let limits = processes::read_about(thread, "limits")?;
    let line = limits.lines().find_map(|line| line.strip_prefix("Max file size"))?;
    match line.split_whitespace().next()? {
        "unlimited" => Some(u64::MAX),
        limit => limit.parse().ok(),
    }
}
