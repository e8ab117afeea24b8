//! Whether a thread outside our pid namespace may be holding a file's write-backs back.
//!
//! It can, in a sync or a close of a descriptor that it was sent, or in a truncate that we will refuse.
//! Nothing shows such a thread. So we wait for it, unless something shows that we would wait in vain.

use baton_fuse::Abilities;
use rustc_hash::FxHashSet;

use super::processes::{self, Activity, read_about};

#[derive(Default)]
pub struct HiddenHolders {
    /// The threads that had an inode locked at the last look, and were waiting for something else.
    blocked: FxHashSet<u32>,
}

impl HiddenHolders {
    /// For a lock that does not come. Its holder may instead be a call that waits for whoever asks this,
    /// and holds nothing back. One of those that has lasted since the last look ends the wait.
    pub fn may_be_left(&mut self) -> bool {
        if Abilities::numbers_every_caller() || !has_copies_of_pages() {
            return false;
        }
        let is_blocked = |thread: &u32| {
            processes::activity(*thread).is_some_and(|it| it != Activity::Runnable)
                && read_about(*thread, "stack").is_some_and(|it| waits_with_a_lock(&it))
        };
        let before = std::mem::take(&mut self.blocked);
        self.blocked = processes::other_threads().filter(is_blocked).collect();
        self.blocked.is_disjoint(&before)
    }
}

/// Before Linux 6.16 each write-back has a copy of its page until it is answered. Only those of the whole
/// machine are counted.
fn has_copies_of_pages() -> bool {
    let counts = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
    counts.lines().any(|it| it.strip_prefix("nr_writeback_temp ").is_some_and(|it| it != "0"))
}

/// A rename that waits for its answer, a write that faults on its buffer, or a truncate that waits for a page.
fn waits_with_a_lock(stack: &str) -> bool {
    let has = |functions: &[&str]| functions.iter().any(|it| stack.contains(it));
    has(&["fuse_rename"])
        || has(&["fuse_file_write_iter"]) && has(&["fault"])
        || has(&["fuse_do_setattr"]) && has(&["truncate_pagecache", "invalidate_inode_pages2"])
}
