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
