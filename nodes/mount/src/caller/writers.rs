//! The call to which a piece of a write belongs: its own flags, and whether it has more to come.
//!
//! Nothing is known of a write by io_uring. Its entry is the program's again once it is submitted, so
//! whatever a ring shows may be of another call.

use std::fs::File;
use std::time::Duration;

use baton_fuse::{Piece, page_size};
use tokio::time::timeout;

use super::buffers::{SUBMITTED_MAX, words_at};
use super::{SystemCall, stacks, system_call};
use crate::threads::Pool;

/// For a look into a caller's memory, which may be a mapping of the very page that its write has locked.
const MEMORY_PATIENCE: Duration = Duration::from_secs(10);
/// A request has room for so many pages. No two of a vector's buffers share one.
const PAGES_IN_A_REQUEST: usize = 256;
const BYTES_IN_A_REQUEST: usize = 1 << 20;

/// Whether Linux may have cut any call here. The page cache can cut one anywhere.
pub fn may_be_cut(piece: &Piece) -> bool {
    piece.is_cached || piece.data.len() >= PAGES_IN_A_REQUEST
}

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
                let memory = format!("/proc/{}/mem", self.thread);
                let look = move || of_all_submitted(&File::open(memory).ok()?, call);
                let found = timeout(MEMORY_PATIENCE, Pool::Callers.run(look)).await;
                found.ok().flatten().unwrap_or(Appending::Unknown)
            }
            Some(_) => Appending::AsOpened,
        }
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
        may_be_cut(piece)
            && (piece.is_cached || pages_at_most >= PAGES_IN_A_REQUEST || len == BYTES_IN_A_REQUEST)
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
