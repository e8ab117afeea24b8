# L15: a dead mount's second `syncfs` succeeded on Linux 6.1 and 6.12

## How it showed
A mount was killed with unsynced writes. The first `syncfs` failed, and the next returned 0.

## Cause
Those kernels send no request for a sync. It fails only if it finds a dirty page of the loop device that cannot be written, and after the mount's death nobody dirtied the next.

## Fix
A tiny process, the heir, has the loop device and a clone of the connection behind it. Once the mount has died, it dirties the next page before it fails each write, until the file system is unmounted.
Writing through would have passed the case too, but covers no mapping, and slows every write on those kernels.

If the heir is killed together with the mount, the old behaviour is back. Of several calls at the same moment, Linux tells only one of a device's error.

## Cost
One more process for each mount on those kernels, which looks about it ten times a second. It keeps a dead mount's mount namespace alive until that is unmounted, and each failed write is a line in the kernel's log.

## Tests
The case `syncfs_after_the_mounts_death`, and `syncing::syncfs_fails_on_a_mount_that_died_with_unsynced_writes`, which now calls twenty times. Both under Linux 6.1.
The case `syncfs_after_the_death_of_a_mount_and_its_heir` shows what is left.

## Without a survivor
**No mount can make that second `syncfs` fail.** In `fs/sync.c` the call's result comes from four places, and each gives an error once at most:

| Source | Why it is 0 the second time |
|---|---|
| `fuse_sync_fs` | It returns 0 unless `fc->sync_fs` is set, before it looks at the connection. Only virtiofs sets that |
| `sync_blockdev_nowait` and `sync_blockdev` | They write the device's dirty pages. `end_buffer_async_write` notes a failure and leaves the page clean, and `filemap_check_errors` clears the note |
| The superblock's sequence | `errseq_check_and_advance` tells each descriptor once, and a new error takes a newly dirtied page |
| `sync_inodes_sb` | It has no result |

So each further failure needs a page that has been dirtied since the last, and with every process dead nothing does that. ext4 reports a lost write-back in the same way: once through each descriptor. `fsync` does fail every time.

The answer could only be made true, by having nothing to lose. That means writing every `write` through and refusing shared mappings, on the kernels that Debian ships. A program that heeds the first failure would gain nothing,
and SQLite's WAL mode would stop working, which is promised too. We chose against it. Whoever wants it can open files with `O_SYNC`.

## The exact conditions in release 0.2.0
- **On Linux 6.1 and 6.12, `syncfs` reports errors [much as a local disk does](../../journal/sync-on-old-kernels.md#what-remains-worse-than-with-the-request).** Threads that call it at the same time
  need a descriptor each, or only one may be told. It can fail once more after a failure has ended, as when a full store has room again, because
  the kernel's own write-back looks to the mount like a `syncfs`, and Linux keeps its error for the next caller (K43). Call it again.
  Once the mount has died or been detached, only one of several callers at the same time is sure
  to be told. If the mount's small process `fuse-heir` is killed with it, only the first call after that fails (L15). A process that waits in it, or in `sync`, cannot be killed (K43).

## Writing through
An earlier attempt, which was not kept, wrote every `write` through on those kernels. Writes were 70 to 130 times slower, and we have not measured that again. It would make the mount unfit for renders on the kernels that Debian ships,
to guard a program that has ignored one failed `syncfs`, after two processes were killed.

We looked for something cheaper, and built none of these.

| Idea | Why not |
|---|---|
| More heirs, or one outside the mount's control group | It makes the fault rarer, and the answer no truer |
| Syncing at `close` | It covers no open file. `-o sync_close` does it |
| A device that fails by itself | Its errors are reported once too, and nothing dirties the next page |
