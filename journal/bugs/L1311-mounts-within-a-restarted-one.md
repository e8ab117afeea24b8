# L1311. A restart bared the directories under the mounts within it

An independent test of restarts found it. It is fixed.

## Cause
The rule of [L1006](L1006-restart-uncovers-the-disk.md) is that a path which has led to a mount leads to one until somebody unmounts it. Detaching a dead mount takes those within it along, and the new one showed their bare directories.
There was a second way. If the check of a mount point's name meets the death, Linux detaches what is mounted there at once. A kernel that keeps no names checks at each walk.

## Fix
A new mount gets those mounts in a namespace of its own, and enters its path with them in one step (`tools/baton/src/mount/nested`). A running mount keeps a note of them, for the second way.

No path leads through a dead mount, so each is found in the first of these ways that works.

1. By its path, if the earlier mount runs.
2. Through another mount of the same file system, as for a bind mount.
3. By its block device, which gives the same file system again. For one of ours, the root is then reached by its handle.
4. Not at all. Its place gets a FUSE mount whose connection has ended, so that calls fail.

## Options that we did not build
| Option | Why not |
|---|---|
| Keep a descriptor or a clone of each in a side process | The first makes its `umount` fail, and the second lets that return before anything is flushed |
| Leave the dead mount if anything lies in it | The node would need an operator |
| An empty read-only tmpfs in the place of a lost mount | It would deny that files exist |

## A wrong guess
We first reached the root of one of ours by the name `.mount-root`. The mount refuses that lookup, and Linux then unhashed the root of the working mount too.

## What is left
[L4441](L4441-mounts-of-a-container.md) was the mounts that another namespace has made for itself. [L3210](L3210-restart-unmounts-outside.md) and [L3212](L3212-inner-mounts-by-their-inodes.md) were faults of this fix.

## Tests
The four cases in `mounts/nested.py`.
