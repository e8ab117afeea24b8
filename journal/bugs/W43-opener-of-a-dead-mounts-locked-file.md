# W43: a process that had never had a lock was stopped on the next mount

## How it showed
One process had a file open, and another had an `fcntl` lock on it, when their mount was killed and made again. The first went on until the holder closed the file or ended.
From then on all of its changes got `EIO`, and so did those of its new children.

## Cause
[L48's fix](L48-locks-of-the-last-mount.md). Linux asks for a process's lock and for that of an open file description alike. A mount told them apart only afterwards: a process's ends when that closes the file, so one that outlives its taker is a description's.
But a dead mount hears of no `close`, and all of its locks outlive their takers.

## Fix
When it grants an owner's first `fcntl` lock on a file, the mount looks at the caller's system call, and writes down whether the lock is the process's own. Such a lock stops only that process and its children.

## What is left
A `flock`, the lock of a description, and one whose call the mount could not see still stop whoever has the dead mount's file open, until that closes it. Nothing in `/proc` says which description had the lock.
Such a descriptor gives only errors anyway.
A mount with [another `/run`](L48-locks-of-the-last-mount.md#another-run) stops whoever has any file of the dead mount open.

## Cost
One read of `/proc` for each process and file, until the process closes that.

## Test
The case `opener_is_taken_for_the_holder_of_a_dead_mounts_lock`. `opener_is_taken_for_the_holder_of_a_dead_mounts_flock` is expected to fail.

## Attack
After the mount's death, the holder of a process's lock was still stopped, also if a thread had taken it or it had a description's lock too, and so was its child. A cycle of open, lock and close took no longer than before, and a starved locker held nobody up.

## Under the rule for lost locks
A reader is no longer taken for the holder of a lock that was taken through a writable descriptor, nor the other way round, since a description never changes that (`reader_is_taken_for_the_holder_of_a_writers_flock`).
The rest stays, and costs more. If the lock was exclusive, such a process [keeps its whole machine stopped](../lost-locks.md#costs) until it closes the file. `baton status` names it, and a render node kills it.

## With witnesses
[The fix of S3804](S3804-readers-are-killed-for-a-lock.md) clears such a process while the descriptor that took the lock is still open, and never kills it.
`opener_is_taken_for_the_holder_of_a_flock_that_has_ended_with_its_mount` shows what is left, and is expected to fail.
