//! The call to which a piece of a write belongs: its own flags, and the rest of its bytes.
//!
//! Nothing is known of a write by io_uring. Its entry is the program's again once it is submitted, so
//! whatever a ring shows may be of another call.

use std::fs::File;
use std::time::Duration;

use baton_fuse::Errno;
use bytes::Bytes;

use super::{SystemCall, bytes_at, memory, processes, stacks, system_call, words_in};
use crate::threads::Pool;

/// For a look into a caller's memory.
const MEMORY_PATIENCE: Duration = Duration::from_secs(10);
/// Linux takes no more in one `io_submit` by default.
const SUBMITTED_MAX: u64 = 1 << 16;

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

pub enum WholeWrite {
    /// All that the call writes, which begins with the piece.
    Bytes(Bytes),
    /// It has too many bytes, or Linux will stop short of some, or they cannot be found.
    InPieces,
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
    ///
    /// The caller's memory may be a mapping of the very page that the kernel has locked for this write,
    /// and then cannot be read until we answer. That gives `EINTR`, since nothing has been written.
    pub async fn whole(self, piece: (u64, Bytes), at_most: u64) -> Result<WholeWrite, Errno> {
        let Some(call) = self.call else { return Ok(WholeWrite::InPieces) };
        let is_plain = matches!(call.number, libc::SYS_write | libc::SYS_pwrite64);
        if is_plain && call.arguments[2] == piece.1.len() as u64 {
            return Ok(WholeWrite::Bytes(piece.1));
        }
        let read = move |memory: &File| all_bytes((self.thread, memory), call, piece, at_most);
        Ok(self.look(read).await?.map_or(WholeWrite::InPieces, WholeWrite::Bytes))
    }

    async fn look<T: Send + 'static>(
        self,
        look: impl FnOnce(&File) -> Option<T> + Send + 'static,
    ) -> Result<Option<T>, Errno> {
        let look = move || look(&File::open(format!("/proc/{}/mem", self.thread)).ok()?);
        let found = tokio::time::timeout(MEMORY_PATIENCE, Pool::Callers.run(look)).await;
        Ok(found.map_err(|_| Errno::INTR)?.ok().flatten())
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
        let block = words_in(&bytes_at(memory, address, 24)?, 8);
        matches!(block[2] as u16, PWRITE | PWRITEV).then(|| Appending::by(block[1] >> 32))
    };
    let list = words_in(&bytes_at(memory, list, count * call.word as u64)?, call.word);
    let mut writes = list.into_iter().filter_map(of_a_write);
    writes.next().filter(|first| writes.all(|it| it == *first))
}

fn all_bytes(
    (thread, memory): (u32, &File),
    call: SystemCall,
    (offset, piece): (u64, Bytes),
    at_most: u64,
) -> Option<Bytes> {
    let [_, address, count, ..] = call.arguments;
    let buffers = match call.number {
        libc::SYS_write | libc::SYS_pwrite64 => vec![[address, count]],
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
            vector_at(memory, (address, count), call.word)?
        }
        _ => return None,
    };
    let len = buffers.iter().try_fold(0u64, |sum, [_, len]| sum.checked_add(*len))?;
    if len == piece.len() as u64 {
        return Some(piece);
    } else if len > at_most
        || offset.saturating_add(len) > file_size_limit(thread)?
        || !memory::can_read(thread, &buffers)
    {
        return None;
    }
    let read = |&[address, len]: &[u64; 2]| bytes_at(memory, address, len);
    let data = buffers.iter().map(read).collect::<Option<Vec<_>>>()?.concat();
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

/// The address and the length of each buffer.
fn vector_at(memory: &File, (address, count): (u64, u64), word: usize) -> Option<Vec<[u64; 2]>> {
    let count = Some(count).filter(|it| *it <= libc::UIO_MAXIOV as u64)?;
    let words = words_in(&bytes_at(memory, address, 2 * count * word as u64)?, word);
    Some(words.as_chunks().0.to_vec())
}
