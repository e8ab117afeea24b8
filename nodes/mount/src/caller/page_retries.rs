//! Lets a fetch give up its page without failing the program that wants it.
//!
//! A fetch that comes short must wait until the kernel's size is right, and the call that keeps it wrong may be
//! waiting for that very page. Only an error unlocks the page. Linux repeats a readahead after that, but passes
//! any other failure on. So the fetch's thread is traced until it leaves the kernel, and then made to try again.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};

use baton_fuse::{Caller, InodeProbe, NodeId, apart, try_page_again};
use tokio::sync::oneshot;

use super::processes::{call_of, number, process_of, read_about};
use super::{READS, SystemCall, TRANSFERS, WRITES, parse_call, stacks};
use crate::threads::Pool;

/// The calls that send on a socket. They fail with `EFAULT` only if they have sent nothing.
const SENDS: [i64; 2] = [libc::SYS_sendto, libc::SYS_sendmsg];

/// Sees to it that the thread asks again if the fetch that it is waiting for fails now. Returns false if that cannot
/// be done, as for a ring's call, a thread that has another tracer, or one that is not asleep yet.
pub async fn will_ask_again(thread: u32, probe: &InodeProbe, node: NodeId) -> bool {
    // One call can have several of its fetches fail.
    if is_traced_by_the_mount(thread) {
        return true;
    }
    let look = move || parse_call(thread, &call_of(thread)?);
    let Some(is_a_fault) = stacks::waits_for_a_page(thread) else { return false };
    let is_among = |call: &SystemCall, calls: &[i64]| calls.contains(&call.number);
    let call = look().filter(|call| {
        [&READS[..], &TRANSFERS, &WRITES, &SENDS].iter().any(|it| is_among(call, it))
    });
    if call.is_none() && !is_a_fault {
        return false;
    }
    let ((says, is_traced), probe) = (oneshot::channel(), probe.clone());
    drop(Pool::Own.run(move || {
        let start = Cell::new(None);
        let let_go = |is_traced| {
            start.set(call.and_then(|it| offset_of(thread, it.arguments[0])));
            _ = says.send(is_traced)
        };
        let may_repeat = |call: SystemCall, result: i32| match call.number {
            _ if !is_among(&call, &READS) && !is_among(&call, &TRANSFERS) => {
                result == -libc::EFAULT
            }
            // A call that has failed has done nothing.
            _ if result == -libc::EIO => true,
            // Linux returns what it had copied before the failed page.
            libc::SYS_pread64 | libc::SYS_preadv => true,
            libc::SYS_preadv2 if call.arguments[3] as i64 >= 0 => true,
            _ if is_among(&call, &READS) && result > 0 => {
                let (start, reader) = (start.get(), process_of(thread).map(|it| (it, thread)));
                let rewind = |(start, reader)| {
                    let copy = probe.borrow(reader, call.arguments[0] as i32, node)?;
                    take_back(copy.into(), start, result.into())
                };
                apart(|| start.zip(reader).map(rewind)).is_some_and(|it| it.is_ok_and(|it| it))
            }
            _ => false,
        };
        // A thread need not wait for its readahead, so it may have gone on to another call by then.
        let repeats = |result| look() == call && call.is_some_and(|it| may_repeat(it, result));
        try_page_again(thread, let_go, repeats)
    }));
    is_traced.await == Ok(true)
}

fn offset_of(thread: u32, descriptor: u64) -> Option<u64> {
    number(&read_about(thread, &format!("fdinfo/{}", descriptor as i32))?, "pos")
}

/// Sets the offset back to where a read of `count` bytes began, unless another thread has moved it on since.
fn take_back(mut file: File, start: u64, count: i64) -> io::Result<bool> {
    if file.stream_position()? != start + count as u64 {
        return Ok(false);
    }
    let is_back = file.seek(SeekFrom::Current(-count))? == start;
    file.seek_relative(if is_back { 0 } else { count }).map(|()| is_back)
}

fn is_traced_by_the_mount(thread: u32) -> bool {
    let tracer = read_about(thread, "status").and_then(|it| number(&it, "TracerPid"));
    tracer.is_some_and(|thread| Caller { uid: 0, gid: 0, thread }.is_the_mount())
}
