//! Asks Linux whether a slow read is waiting for its inode's lock.
//!
//! A read that bypasses the page cache takes that lock only if it finds a page locked, which no
//! history of calls can show. The function in which its thread sleeps does.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use crate::history::{SECOND, Stamp, Time, now};

/// These sleep for nothing else. Whatever else they wait for, they wait for in a function that they call.
const TAKE_THE_LOCK: [&str; 3] =
    ["fuse_direct_io", "fuse_copy_file_range", "__fuse_copy_file_range"];

#[derive(Default)]
pub struct LockWatch {
    /// When each read under way began, and its thread's folder in `/proc`.
    reads: Mutex<HashMap<Stamp, (Time, PathBuf)>>,
}

impl LockWatch {
    fn reads(&self) -> MutexGuard<'_, HashMap<Stamp, (Time, PathBuf)>> {
        self.reads.lock().expect("nothing panics under this lock")
    }

    pub fn has_reads(&self) -> bool {
        !self.reads().is_empty()
    }

    pub fn during<T>(&self, stamp: Stamp, read: impl FnOnce() -> T) -> T {
        // In a pid namespace, `/proc` may know the thread by another number than its own.
        thread_local!(static THREAD: PathBuf =
            std::fs::canonicalize("/proc/thread-self").unwrap_or_default());
        self.reads().insert(stamp, (now(), THREAD.with(PathBuf::clone)));
        let answer = read();
        self.reads().remove(&stamp);
        answer
    }

    /// The slow reads that are waiting for the lock, each with a moment before it was seen to.
    pub fn locked_out(&self) -> Vec<(Stamp, Time)> {
        let (at, under_way) = (now(), self.reads().clone());
        let slow = under_way.into_iter().filter(|(_, (begin, _))| begin + SECOND / 2 < at);
        let seen = slow.filter(|(stamp, (_, thread))| {
            let sleeps_in = std::fs::read_to_string(thread.join("wchan")).unwrap_or_default();
            TAKE_THE_LOCK.contains(&&*sleeps_in) && self.reads().contains_key(stamp)
        });
        seen.map(|(stamp, _)| (stamp, at)).collect()
    }
}
