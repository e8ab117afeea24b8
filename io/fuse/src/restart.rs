//! Stops a thread on its way out of a system call, as to have it make that again instead of seeing it fail.
//!
//! fanotify can only fail a call. But a tracer may change that error, before the thread leaves the kernel, into
//! the one with which Linux repeats a call after a signal.
#![allow(unsafe_code)]

use libc::{
    PTRACE_DETACH, PTRACE_INTERRUPT, PTRACE_PEEKUSER, PTRACE_POKEUSER, PTRACE_SEIZE, c_long,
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
    on_the_way_out(thread, fail, || {
        if trace(thread, PTRACE_PEEKUSER, RESULT, 0) as i32 == -libc::EPERM {
            trace(thread, PTRACE_POKEUSER, RESULT, result);
        }
    })
}

fn trace(thread: u32, request: libc::c_uint, at: usize, value: c_long) -> c_long {
    // SAFETY: this file's requests take numbers, and no address in this process.
    unsafe { libc::ptrace(request, thread, at, value) }
}

/// The thread must be asleep in a call that goes on only after `let_go`. It stands still for `act` when that call
/// has ended, before its program sees the result. `act` is left out if the thread has another tracer or is the kernel's own.
pub fn on_the_way_out(thread: u32, let_go: impl FnOnce(), act: impl FnOnce()) {
    if trace(thread, PTRACE_SEIZE, 0, 0) != 0 {
        return let_go();
    }
    // Only a fatal signal ends its sleep, so it stops after the call.
    trace(thread, PTRACE_INTERRUPT, 0, 0);
    let_go();
    let mut status = 0;
    // SAFETY: the kernel writes one number.
    while unsafe { libc::waitpid(thread as i32, &mut status, libc::__WALL) } < 0 {
        if std::io::Error::last_os_error().kind() != std::io::ErrorKind::Interrupted {
            return;
        }
    }
    if !libc::WIFSTOPPED(status) {
        return;
    }
    act();
    // If it has stopped for a signal and not for us, it must still get that.
    let signal = if status >> 16 == 0 { libc::WSTOPSIG(status) } else { 0 };
    trace(thread, PTRACE_DETACH, 0, signal.into());
}
