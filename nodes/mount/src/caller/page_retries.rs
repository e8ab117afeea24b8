//! Lets a fetch give up its page without failing the program that wants it.
//!
//! A fetch that comes short must wait until the kernel's size is right, and the call that keeps it wrong may be
//! waiting for that very page. Only an error unlocks the page. Linux repeats a readahead after that, but passes
//! any other failure on. So the fetch's thread is traced until it leaves the kernel, and then made to try again.

use baton_fuse::{Caller, try_page_again};
use tokio::sync::oneshot;

use super::processes::{call_of, read_about};
use super::{READS, SystemCall, TRANSFERS, parse_call, stacks};
use crate::threads::Pool;

/// Sees to it that the thread asks again if the fetch that it is waiting for fails now. Returns false if that cannot
/// be done, as for a ring's call, a thread that has another tracer, or one that is not asleep yet.
pub async fn will_ask_again(thread: u32) -> bool {
    // One call can have several of its fetches fail.
    if is_traced_by_the_mount(thread) {
        return true;
    }
    let look = move || parse_call(thread, &call_of(thread)?);
    let Some(is_a_fault) = stacks::waits_for_a_page(thread) else { return false };
    let call = look().filter(|it| READS.contains(&it.number) || TRANSFERS.contains(&it.number));
    if call.is_none() && !is_a_fault {
        return false;
    }
    let (says, is_traced) = oneshot::channel();
    // A thread need not wait for its readahead, so it may have gone on to another call by then.
    let repeats = move |result| call.is_some_and(|it| may_repeat(it, result)) && look() == call;
    drop(Pool::Own.run(move || try_page_again(thread, |it| _ = says.send(it), repeats)));
    is_traced.await == Ok(true)
}

/// A call that has failed has done nothing. One that names its offset can also be repeated after a short count.
fn may_repeat(call: SystemCall, result: i32) -> bool {
    result == -libc::EIO || matches!(call.number, libc::SYS_pread64 | libc::SYS_preadv)
}

fn is_traced_by_the_mount(thread: u32) -> bool {
    let status = read_about(thread, "status").unwrap_or_default();
    let tracer = status.lines().find_map(|it| it.strip_prefix("TracerPid:")?.trim().parse().ok());
    tracer.is_some_and(|thread| Caller { uid: 0, gid: 0, thread }.is_the_mount())
}
