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

NFS does the same as we do. Lock a file in the directory instead.

## Test
`lock_on_a_directory_has_two_holders` is expected to fail.
