# H5. Drops of pages used up the threads that they waited for

## How it showed
With `cache_dir`, an outage of 4 s while 800 files were being read hung the mount for good.

## Cause
When the lease lapsed, each file's drop took one of the 512 threads of Tokio's blocking pool, and waited there for a locked page. The fetch that would unlock the page needed a thread
of the same pool. So did a directory store and the resolver. Notices for names, errands and reads of a caller's memory could use the pool up in the same way.

## Fix
No call that may wait for the mount's own answers uses that pool. Each kind of them has a pool of its own (`nodes/mount/src/threads.rs`), since the answer to one kind can take a call of
another. Clippy refuses `spawn_blocking` in the mount.

## Cost
A mount may have up to 4,096 more threads while calls are waiting. They end when they are idle.

## Tests
The test in `threads.rs`, and the case `many_reads_in_an_outage_hang_the_mount`.

## Attack
With 3,000 files, open for reading or for writing too, the pool for pages filled up and every read still ended. Two things did break.

- Where a process may have only 1,024 threads, that pool took them all, and the mount crashed when another pool needed its first. Each pool now takes at most an eighth of the control group's `pids.max`,
  which a test in `threads.rs` shows. Other limits on threads are not looked at.
- The crash then hung the mount's callers. The kernel stops every thread before it dumps a core, one that waits for a page never stops, and so the watchdog saw no death. It now looks every second for a dump
  that has begun. The case is `mount_that_crashes_in_an_outage_hangs_its_callers`.
With the fix taken out, the first test of the pools never ends.

With pools of a few threads, mapped files and an outage, the pool for pages waited for itself: [H48](H48-fetches-and-the-pool-for-pages.md).
