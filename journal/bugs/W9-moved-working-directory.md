# W9. A moved working directory kept its old parent

## How it showed
Another mount moved a process's working directory. Five seconds later `getcwd` gave the old path, and writing `../notes` destroyed a file in the old parent.

## Cause
Linux answers both from its own copy of the directory, and moves that copy only in a lookup by the new path. Nothing made that lookup until some program walked there.

## Fix
Before a walk follows `..`, Linux checks the directory's permissions, and the move has revoked those. Attributes that name another parent than the kernel's copy has get no timeout,
and the walk that asked is held until the mount has moved the copy (`nodes/mount/src/names/moves.rs`). That needs no word of the move, so it covers descriptors, ancestors, and a mount that was cut off or expired.
The mount finds the true path, and sets it right from the root down. A lookup moves a directory only if two locks happen to be free, so after 0.1 s the mount makes a `rename` instead, which waits for them, and answers that itself.

The black box then found that the mount's own rename can move a second copy, and leave the real one behind with its attributes cached. So such a rename withholds the directory's attributes too.

`getcwd` asks nothing. So the mount looks in `/proc` for working directories, keeps their names and those of open directories cached, and moves them when one is revoked.

**Still open:** `getcwd` lags by the time that this takes. The revocation comes before the move is made, when nobody can say where the directory will be, and a mount that is frozen or holds no lease hears nothing.
A second round after each rename of a directory, as `chown` has, would shorten that for healthy mounts. We have not built it. A process that the mount cannot see is not found at all, until it uses its directory.

## Cost
A path through a moved directory can wait behind a slow `rename` of its own mount, where it used to go on. A rename of a directory to another parent takes one more notice. A mount on which some process has its working directory, or a directory open, keeps its read lease.
A mount whose kernel has any directory reads each process's `cwd` link twice in a read lease, and after a revocation, within a hundredth of its time.

## Tests
The cases `working_directory_keeps_its_old_parent` and `own_rename_leaves_the_real_directory_behind`, and those of `posix/moves.rs`. The last of these shows the lag of `getcwd`, and is allowed to fail.
