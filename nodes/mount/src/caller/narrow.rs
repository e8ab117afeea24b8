//! The calls of 32-bit programs, which `/proc` shows by numbers of their own.

use std::fs;

use super::SystemCall;

/// Calls from this one on have one number everywhere.
const FIRST_COMMON: i64 = 424;
/// Programs of the ABI x32 add this to their numbers.
const X32: i64 = 1 << 30;

/// The same call of a 64-bit program, or `None` if we do not know its numbers. Both addresses are the thread's.
pub fn widened(thread: u32, call: SystemCall, [stack, code]: [u64; 2]) -> Option<SystemCall> {
    let is_narrow = (stack | code) >> 32 == 0 && has_narrow_words(thread)?;
    // A 64-bit program can make such calls too. None of its own with these numbers reads or writes a file.
    let is_only_narrow = cfg!(target_arch = "x86_64")
        && matches!(call.number, 145 | 146 | 180 | 181 | 248 | 333 | 334 | 378 | 379);
    match call.number {
        X32.. => None,
        FIRST_COMMON.. => Some(call),
        _ if is_narrow || is_only_narrow => of_i386(call),
        _ => Some(call),
    }
}

/// Linux gives each program pairs of a small number and a value, and the first value is never zero.
fn has_narrow_words(thread: u32) -> Option<bool> {
    let pairs = fs::read(format!("/proc/{thread}/auxv")).ok()?;
    Some(u64::from_le_bytes(*pairs.first_chunk()?) >> 32 != 0)
}

#[cfg(not(target_arch = "x86_64"))]
fn of_i386(_: SystemCall) -> Option<SystemCall> {
    None
}

#[cfg(target_arch = "x86_64")]
fn of_i386(SystemCall { number, mut arguments, .. }: SystemCall) -> Option<SystemCall> {
    use libc::*;
    /// Stands for a call that we need not tell from others.
    const OTHER: i64 = -1;
    const F_SETLK64: u64 = 13;
    const F_SETLKW64: u64 = 14;
    // An offset or a size takes two arguments.
    match (number, arguments[1]) {
        (180 | 181 | 333 | 334 | 378 | 379, _) => arguments[3] |= arguments[4] << 32,
        (194, _) => arguments[1] |= arguments[2] << 32,
        (221, F_SETLK64) => arguments[1] = F_SETLK as u64,
        (221, F_SETLKW64) => arguments[1] = F_SETLKW as u64,
        _ => {}
    }
    let number = match number {
        3 => SYS_read,
        145 => SYS_readv,
        180 => SYS_pread64,
        333 => SYS_preadv,
        378 => SYS_preadv2,
        4 => SYS_write,
        146 => SYS_writev,
        181 => SYS_pwrite64,
        334 => SYS_pwritev,
        379 => SYS_pwritev2,
        248 => SYS_io_submit,
        19 | 140 => SYS_lseek,
        93 | 194 => SYS_ftruncate,
        144 => SYS_msync,
        55 | 221 => SYS_fcntl,
        295 => SYS_openat,
        // From here on each stands for its family, of which we tell none from another.
        118 | 148 => SYS_fsync,
        18 | 28 | 84 | 106..=108 | 195..=197 | 300 | 383 => SYS_statx,
        11 => SYS_execve,
        12 => SYS_chdir,
        133 => SYS_fchdir,
        33 | 307 => SYS_access,
        85 | 305 => SYS_readlink,
        38 | 302 | 353 => SYS_rename,
        9 | 303 => SYS_link,
        15 | 306 => SYS_chmod,
        16 | 182 | 198 | 212 | 298 => SYS_chown,
        95 | 207 => SYS_fchown,
        30 | 271 | 299 | 320 | 412 => SYS_utimensat,
        226 | 227 => SYS_setxattr,
        235 | 236 => SYS_removexattr,
        _ => OTHER,
    };
    Some(SystemCall { number, arguments, word: 4 })
}
