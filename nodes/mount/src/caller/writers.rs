//! The call to which a piece of a write belongs: its own flags, and whether it has more to come.
//!
//! Nothing is known of a write by io_uring. Its entry is the program's again once it is submitted, so
//! whatever a ring shows may be of another call.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use baton_fuse::{Errno, Piece, page_size};
use bytes::Bytes;
use tokio::time::timeout;

use super::buffers::{IoCall, SUBMITTED_MAX, words_at};
use super::{SystemCall, WRITES, memory, processes, stacks, system_call};
use crate::threads::Pool;

/// For a look into a caller's memory, which may be a mapping of a file that does not answer.
const MEMORY_PATIENCE: Duration = Duration::from_secs(10);
/// A request has room for so many pages. No two of a vector's buffers share one.
const PAGES_IN_A_REQUEST: usize = 256;
const BYTES_IN_A_REQUEST: usize = 1 << 20;

/// Whether Linux may have cut any call here.
pub fn may_be_cut(piece: &Piece) -> bool {
    piece.data.len() >= PAGES_IN_A_REQUEST
}

/// A thread that is waiting for our answer to a piece of its write.
#[derive(Clone, Copy)]
pub struct Writer {
    thread: u32,
    /// `None` for io_uring, and for a thread of the kernel.
    call: Option<SystemCall>,
}

/// Tells a thread's `write`, or a call of that family, from whatever the thread does after it, by the number
/// of such calls that it has finished, which rises however each ends.
pub struct WriteId {
    /// It stays open, so that no later look fails for want of a descriptor.
    counts: File,
    finished: u64,
}

impl WriteId {
    /// `None` if we cannot look, or the kernel does not count.
    pub fn of(thread: u32) -> Option<WriteId> {
        let counts = File::open(format!("/proc/{thread}/task/{thread}/io")).ok()?;
        Some(WriteId { finished: finished_writes(&counts)?, counts })
    }

    /// Whether its thread is still in that call.
    pub fn goes_on(&self) -> Option<bool> {
        Some(finished_writes(&self.counts)? == self.finished)
    }
}

fn finished_writes(counts: &File) -> Option<u64> {
    let mut text = [0; 512];
    let len = counts.read_at(&mut text, 0).ok()?;
    let mut lines = str::from_utf8(&text[..len]).ok()?.lines();
    lines.find_map(|it| it.strip_prefix("syscw: ")?.parse().ok())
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

    pub fn may_be_a_ring(self) -> bool {
        self.call.is_none()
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
                let memory = format!("/proc/{}/mem", self.thread);
                let look = move || of_all_submitted(&File::open(memory).ok()?, call);
                let found = timeout(MEMORY_PATIENCE, Pool::Callers.run(look)).await;
                found.ok().flatten().unwrap_or(Appending::Unknown)
            }
            Some(_) => Appending::AsOpened,
        }
    }

    /// All that is being written, if the call begins with this piece and has no more than `at_most`.
    /// `None` too if Linux will stop short of some bytes, or they cannot be found.
    /// Memory that does not come in time gives `EINTR`, since nothing has been written.
    pub async fn whole(self, piece: &Piece, at_most: u64) -> Result<Option<Bytes>, Errno> {
        let Some(call) = self.call.filter(|it| WRITES.contains(&it.number)).and_then(IoCall::of)
        else {
            return Ok(None);
        };
        let (thread, offset, first) = (self.thread, piece.offset, piece.data.clone());
        let look = move || {
            let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
            let buffers = call.buffers(&memory, 0).ok()?;
            let len = buffers.iter().try_fold(0u64, |sum, it| sum.checked_add(it.len))?;
            if len == first.len() as u64 {
                return Some(first);
            } else if !(first.len() as u64..=at_most).contains(&len)
                || offset.saturating_add(len) > file_size_limit(thread)?
                || !memory::can_read(thread, &buffers)
            {
                return None;
            }
            let mut data = vec![0; len as usize];
            for it in buffers {
                memory
                    .read_exact_at(&mut data[it.at as usize..][..it.len as usize], it.address)
                    .ok()?;
            }
            data[..first.len()].copy_from_slice(&first);
            Some(data.into())
        };
        timeout(MEMORY_PATIENCE, Pool::Callers.run(look)).await.or(Err(Errno::INTR))
    }

    /// False only if the call's arguments show that the piece is its last.
    pub fn may_go_on_after(self, piece: &Piece) -> bool {
        let len = piece.data.len();
        let buffers = match self.call.map(|it| (it.number, it.arguments[2] as usize)) {
            Some((libc::SYS_write | libc::SYS_pwrite64, count)) => return count != len,
            Some((libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2, count)) => count,
            _ => len,
        };
        let pages_at_most = len / page_size() + 2 * buffers.min(len);
        may_be_cut(piece) && (pages_at_most >= PAGES_IN_A_REQUEST || len == BYTES_IN_A_REQUEST)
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

/// Linux ends the thread's writes there.
fn file_size_limit(thread: u32) -> Option<u64> {
    let limits = processes::read_about(thread, "limits")?;
    let line = limits.lines().find_map(|line| line.strip_prefix("Max file size"))?;
    match line.split_whitespace().next()? {
        "unlimited" => Some(u64::MAX),
        limit => limit.parse().ok(),
    }
}
