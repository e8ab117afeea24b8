//! Stops a thread on its way out of a system call, as to have it make that again instead of seeing it fail.
//!
//! fanotify can only fail a call, and a fetch can give up its page only by failing. But a tracer may change that error, before the thread leaves the kernel, into
//! the one with which Linux repeats a call after a signal.
#![allow(unsafe_code)]

use libc::{
    PTRACE_CONT, PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_PEEKSIGINFO, PTRACE_PEEKUSER,
    PTRACE_POKEUSER, PTRACE_SEIZE, c_long,
};

/// `ERESTARTNOINTR` of the kernel's own `<linux/errno.h>`.
pub const AGAIN: c_long = -513;
/// The place of `rax` in `struct user_regs_struct`.
const RESULT: usize = 10 * 8;

/// The thread must be asleep in a call that has done nothing yet, and that `fail` ends with `EPERM`. It gets this result
/// instead. That error stands if the thread has another tracer or is the kernel's own, and on other processors than x86-64.
pub fn fail_with(thread: u32, result: c_long, fail: impl FnOnce()) {
    if !cfg!(target_arch = "x86_64") {
        return fail();
    }
    on_the_way_out(
        thread,
        |_| fail(),
        || {
            if trace(thread, PTRACE_PEEKUSER, RESULT, 0) as i32 == -libc::EPERM {
                trace(thread, PTRACE_POKEUSER, RESULT, result);
            }
        },
    )
}

/// For a thread that waits for a page. If `let_go` is told that it may, it can have that page's fetch fail. The thread
/// then repeats its fault instead of getting `SIGBUS`, or its call if `is_to_be_repeated` says so of the result.
pub fn try_page_again(
    thread: u32,
    let_go: impl FnOnce(bool),
    is_to_be_repeated: impl FnOnce(i32) -> bool,
) {
    if !cfg!(target_arch = "x86_64") {
        return let_go(false);
    }
    on_the_way_out(thread, let_go, || {
        if has_met_a_bus_error(thread) {
            // It stops again as it takes that signal, which comes before any other, and is let go without it.
            // A `SIGCONT` can make it stop once more before that.
            while trace(thread, PTRACE_CONT, 0, 0) == 0
                && until_stopped(thread).is_some()
                && has_met_a_bus_error(thread)
            {}
        } else if is_to_be_repeated(trace(thread, PTRACE_PEEKUSER, RESULT, 0) as i32) {
            trace(thread, PTRACE_POKEUSER, RESULT, AGAIN);
        }
    })
}

/// Whether a fault has left the stopped thread a `SIGBUS` that it has yet to take.
fn has_met_a_bus_error(thread: u32) -> bool {
    (0..)
        .map_while(|off| {
            let which = libc::ptrace_peeksiginfo_args { off, flags: 0, nr: 1 };
            // SAFETY: a signal's record is plain data, of which the kernel writes one.
            unsafe {
                let mut signal: libc::siginfo_t = std::mem::zeroed();
                (libc::ptrace(PTRACE_PEEKSIGINFO, thread, &which, &mut signal) == 1)
                    .then_some(signal)
            }
        })
        .any(|it| (it.si_signo, it.si_code) == (libc::SIGBUS, libc::BUS_ADRERR))
}

fn trace(thread: u32, request: libc::c_uint, at: usize, value: c_long) -> c_long {
    // SAFETY: this file's requests take numbers, and no address in this process.
    unsafe { libc::ptrace(request, thread, at, value) }
}

/// The thread must be asleep in a call that goes on only after `let_go`. It stands still for `act` when that call
/// has ended, before its program sees the result. `act` is left out if the thread has another tracer or is the kernel's own,
/// and `let_go` is told whether it will come.
pub fn on_the_way_out(thread: u32, let_go: impl FnOnce(bool), act: impl FnOnce()) {
    if trace(thread, PTRACE_SEIZE, 0, 0) != 0 {
        return let_go(false);
    }
    // Only a fatal signal ends its sleep, so it stops after the call.
    trace(thread, PTRACE_INTERRUPT, 0, 0);
    let_go(true);
    let Some(status) = until_stopped(thread) else { return };
    act();
    // If it has stopped for a signal and not for us, it must still get that.
    let signal = if status >> 16 == 0 { libc::WSTOPSIG(status) } else { 0 };
    trace(thread, PTRACE_DETACH, 0, signal.into());
}

/// Returns the traced thread's status, or `None` if it has ended.
fn until_stopped(thread: u32) -> Option<libc::c_int> {
    let mut status = 0;
    // SAFETY: the kernel writes one number.
    while unsafe { libc::waitpid(thread as i32, &mut status, libc::__WALL) } < 0 {
        if std::io::Error::last_os_error().kind() != std::io::ErrorKind::Interrupted {
            return None;
        }
    }
    libc::WIFSTOPPED(status).then_some(status)
}
