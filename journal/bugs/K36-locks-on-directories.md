# K36. A lock on a directory is granted to every mount

## Cause
`flock` calls the file's own `flock` operation if there is one, and otherwise keeps the lock in the kernel's list for that inode. FUSE's table for directories, `fuse_dir_operations`, has neither `flock` nor `lock`, and no flag of `INIT` or `OPENDIR` changes the table.
So no request is sent. Only `flock` is concerned: an exclusive `fcntl` lock needs a descriptor that can write, which a directory never has, and shared ones exclude nobody.

## Can it be refused?
The call can fail in four places, and the mount controls none of them.

| Place | Why not |
|---|---|
| The descriptor's mode | Any descriptor that reads will do, and a listing needs that very one. At `OPENDIR` nothing says what will follow |
| A security module, or seccomp | That is code in the kernel, or a filter that the caller must install. fanotify has no event for locks |
| A lack of memory | Not ours to cause |
| A conflicting lock in the kernel's list | The mount could hold one on every directory that is open. See below |

**A lock of the mount's own** gives no refusal. `LOCK_NB` would get `EWOULDBLOCK`, which says that somebody else has the lock and that the caller should try later, and a call that waits would wait for ever.
To hand the lock over once the servers had granted it, the mount would have to poll `/proc/locks` for waiters, and would never see a `LOCK_NB` at all. Programs that lock a directory against other processes of one machine, which works today,
would hang or give up. And every `opendir` would cost a call of the mount on itself.

**To find such locks afterwards** in `/proc/locks`, and stop their holders' changes, comes after the second holder has been told that it is alone.

## Why no arrangement of the mounts' own locks will do
[A review](../review-of-the-rules.md#the-proofs) proposed that one mount at a time own a directory's lock, and that the others hold it in their kernels. That is one case of the following.

Let P on one mount and Q on another both have the directory open. Neither `opendir` can wait for the other's `closedir`, or one idle shell would stop every `ls` on the farm, against D15.
Now compare three histories: only P calls `flock(LOCK_EX | LOCK_NB)`, only Q does, or both do at one instant. The call sends no request and raises no event, so its result depends only on what its own kernel held before it,
which is the same in all three. If P alone succeeds and Q alone succeeds, both succeed together. Otherwise one of them is told `EWOULDBLOCK` though nobody has the lock.

So every design gives one of two wrong answers. Ours gives it when two machines lock one directory. The proposal gives it whenever another machine merely has the directory open, and `flock -n DIR job` then skips its job.

To trace every process that opens a directory does not help: it may have a tracer, and can hand the descriptor to a process that we never hear of.

**Tried on Linux 7.3.** With the mount frozen beyond its read lease, a process that had been sent the descriptor over a socket locked and unlocked the directory at once. A fanotify mark for opens, reads, changes and their permissions got no event.
With a lock held through another descriptor, the only result was `EWOULDBLOCK`. `sys_flock` in `fs/locks.c` has no other way out than those of the table.

NFS does the same as we do. Lock a file in the directory instead.

## Test
`lock_on_a_directory_has_two_holders` is expected to fail.
