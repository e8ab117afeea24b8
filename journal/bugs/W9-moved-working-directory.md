# W9. A moved working directory kept its old parent

## How it showed
A review of commit 61f4243 found it. Another mount moved a process's working directory. Five seconds later `getcwd` gave the old path, and writing `../notes` destroyed a file in the old parent.

## Cause
Linux answers both from its own copy of the directory, and moves that copy only in a lookup by the new path. Nothing made that lookup until some program walked there.

## Fix
Before a walk follows `..`, Linux checks the directory's permissions, and the move has revoked those. Attributes that name another parent than the kernel's copy has get no timeout,
and the walk that asked is held until the mount has moved the copy (`nodes/mount/src/names/moves.rs`). That needs no word of the move, so it covers descriptors, ancestors, and a mount that was cut off or expired.
The mount finds the true path, and sets it right from the root down. A lookup moves a directory only if two locks happen to be free, so after 0.1 s the mount makes a `rename` instead, which waits for them, and answers that itself.

The black box then found that the mount's own rename can move a second copy, and leave the real one behind with its attributes cached. So such a rename withholds the directory's attributes too.

`getcwd` asks nothing. So the mount looks in `/proc` for working directories, keeps their names and those of open directories cached, and moves them when one is revoked.

That left `getcwd` behind for a moment. So a directory's rename now ends with a `CatchUp`, as a `chown` does. The shard sends it to those who had the directory's attributes cached, and the watch keeps those cached.
A mount follows before it answers if the directory, or one below it, is watched or has been used within three read leases. That needs no look in `/proc`, so it covers a process that has only just entered, and a busy one that the mount cannot see.
Other directories are left, since finding a new name can take a listing of the parent. Two mounts could each wait for the other with the lock of renames, and one slow change would slow the renames of all.
So a mount that has a rename in hand, or a change in the old parent, answers after 50 ms, and follows later.

A caller that the mount cannot see is let through for the sake of its lock only if the kernel was told of the directory in the last 5 s, as it must have been for the lock's holder.

## Still open
- **A frozen or cut-off mount.** `getcwd` (`fs/d_path.c`) reads dentries under RCU, and calls no file system. Only a lookup or a rename moves a dentry, and the mount must answer those.
  A rename that waited for such a mount would break the promise that it holds nobody up after its lease.
- **While the rename is under way,** since the copy can move only after the change, and goes by a made-up name.
- **An idle directory of a process or thread that the watch does not find.** Linux tells a mount of no `chdir`. It would take a lease on every directory that the kernel has, for ever.
- **`..` for a caller that the mount cannot see,** if the directory is in use and a slow call has a lock that the move needs. A walk and the lock's holder send the same request.
  To hold both was the first fix, and gave renames `ESTALE`, as the attack below tells.

## Cost
A path through a moved directory can wait behind a slow `rename` of its own mount, where it used to go on. A rename of a directory takes one more round trip, and up to half a read lease if a mount that uses it is slow. One to another parent takes one more notice. A mount on which some process has its working directory, or a directory open, keeps its read lease.
A mount whose kernel has any directory reads each process's `cwd` link twice in a read lease, and after a revocation, within a hundredth of its time.

## Tests
The cases `working_directory_keeps_its_old_parent` and `own_rename_leaves_the_real_directory_behind`, and those of `posix/moves.rs`.
The cases named `getcwd_…` and `unseen_walk_…` are for the rest, and `open/W9` lists those that are expected to fail. `renames_wait_for_each_others_mounts` guards against the deadlock.

## Attack
Two mounts moved six directories into each other while processes worked in them. `make`, `git`, `rsync`, `tar` and `cp -al` ran in a project that both kept moving. Directories were moved below a mount point, under a bind mount and after `umount -l`.
No call hung or gave `ESTALE`, and every `..` was right. `git` and `rsync` failed now and then on an absolute path that they had taken before a move. Two things broke:

- **A rename waited for its own lock,** on a mount that cannot see its callers. Linux checks permissions again under the lock, and that request was held for a move which needed the lock: 3 s, and `ESTALE` the second time.
  Nothing tells such a caller from a walk. So it is let through once one of our threads has been seen ten times to wait for a lock that no request explains. A walk that is held at the same moment is let through too, and can then find the old parent.
  The case is `unseen_rename_waits_for_its_own_lock`.
- **The watch detached what was mounted below a working directory,** because the move dropped its old name and then the made-up one. A move that is followed by a lookup of the true name now drops neither.
  The test is `a_working_directory_takes_along_what_is_mounted_below_it`.

A process renamed a directory above its working directory 300 times, each right after another mount had renamed it, and `getcwd` was right every time. Races of three mounts for renames of a directory, with trailing slashes and `./`, had one winner each.

## After a process's own rename
On 541b7335, the check under faults (`scripts/check-black-box --seed 14203`) saw `getcwd` give the old path for under 0.1 s after the process's own `rename` had returned. Its mount had been frozen a second before, and other mounts had just renamed the same directory.

The case `getcwd_lags_behind_its_own_renames` shows the same symptom every time. The kernel still has the directory by an older name, so the rename was shown [a double](W40-two-winners-of-a-rename.md), and moved that.
Only a rename's target needs a double. So the mount now reads the call's new path from the caller's memory, and shows the directory itself to a lookup of any other name. That costs one more look in `/proc`.

A second copy is still moved if the directory has another parent by now, if it keeps its name, or if the mount cannot read that memory. Then `getcwd` lags until the mount has followed.
The case still failed once in seven runs, and is expected to fail. By our reading that is when the old name's timeout is still in doubt, so that the rename gets a stand-in.
`getcwd_lags_behind_its_own_renames_once_no_name_has_a_timeout` fails without the fix, and passed 30 times of 30 with it.

## What has been fixed since
- A process's own rename starts again until the kernel's real copy is in place ([W202](W202-kernel-acts-on-what-it-found.md)). So does a `chdir` that meets a second copy.
- The watch finds threads that have a working directory of their own. It lists all threads within a hundredth of its time, and in between reads only those that differed from their process.
- A directory that has lost its name in the kernel, and has it again in truth, is looked up again. One that another mount has removed loses its name before that `rmdir` returns.
- Callers that the mount cannot see are refused.

## Why the rest cannot be fixed
`getcwd` walks the kernel's dentries, sends no request, and cannot be made to wait or to fail by a timeout. A dentry moves or goes only through a lookup, a rename or a notice, each of which needs a running process of ours and the parent's lock.

- **Frozen or cut off.** Let mount A stop while a process works in D, and let B rename D. Either B's call returns while A's kernel is unchanged, and `getcwd` is wrong, or B waits for A for ever, against the promise that a silent mount holds nobody up beyond its lease.
  A helper process on A could drop the name of every directory in use when the lease ends. But `getcwd` looks only at whether the last dentry is hashed, a notice that drops it needs the lock that a call waiting for the frozen mount may hold, and it would detach every mount below at each outage of two seconds.
- **During the call.** B's change is made at one instant at its shard, and others can see it then. A's dentry would have to be unreadable from before that instant until it has moved, and nothing makes `getcwd` wait.
  To drop the name first would turn an old path into `ENOENT`, which says that the directory is gone and is as wrong.
- **Behind a lock.** If A's own rename or change has the lock that the move needs, and waits for B's, then one of them must go on without the other.

NFS and CephFS leave `getcwd` wrong until somebody walks to the new name. Paths, `..` and descriptors are right throughout.

To see what dropping the name first would do, we ran `make`, `git status` and `rsync` in a local directory where `getcwd` gives `ENOENT`. All three failed or complained at once. Today they wait for their mount, and then go on.
