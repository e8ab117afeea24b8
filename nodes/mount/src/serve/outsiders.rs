//! Callers outside the mount's pid namespace, whose requests come from thread zero.
//!
//! A right answer can depend on what `/proc` shows of its caller, so they get `EACCES`. What the kernel
//! answers from its caches is under a lease, and so is right for them too.

use baton_client::Leased;
use baton_fuse::{Caller, Errno, Operation};
use baton_kernel_cache::Found;

use super::answer::Answer;
use crate::convert::Result;
use crate::names::LookedUp;

/// The kernel's own requests come from thread zero too, and nobody is kept from letting go or syncing.
pub fn is_refused(caller: Caller, operation: &Operation) -> bool {
    use Operation::*;
    caller.thread == 0
        && match operation {
            // Others may be waiting for the same pages.
            Fetch { .. } | WriteBack(_) => false,
            SetLock { request, .. } => request.lock.mode != baton_protocol::LockMode::Unlock,
            Flush { .. } | Release { .. } | ReleaseDir { .. } => false,
            Fsync { .. } | FsyncDir | SyncFs => false,
            // It is left to `show`.
            Lookup { name } => name == "." || name == "..",
            _ => true,
        }
}

/// Linux takes a refusal for the end of a name that it has: it detaches whatever is mounted there, and
/// working directories below it lose their paths. So a name that is still good is confirmed, with
/// attributes that the caller's next step must ask for.
pub fn show(looked_up: LookedUp) -> Result<Answer> {
    let LookedUp::Found(Found { name, entry, attr }) = looked_up else {
        return Err(Errno::ACCESS.into());
    };
    let (entry, attr) = (Leased::uncached(entry.value), Leased::uncached(attr.value));
    Ok(Answer::LookedUp(LookedUp::Found(Found { name, entry, attr })))
}
