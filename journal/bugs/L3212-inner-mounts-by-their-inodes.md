# L3212, W3211. A restart knew inner mounts only by their paths

An independent test of mounts found both. They are fixed.

## How they showed
A directory above an inner mount was renamed, and a new one took its name. A restart put the inner mount at both paths, and frames in the new directory went to the local disk (L3212).
The path of a bound directory came to lead to another, by a cover or by another machine's renames. A restart bound that one (W3211).

## Cause
The rule is that a path says only where to look. The note of inner mounts was matched to the table by paths, and a rename signals no change of the table. A source was compared only by its device.

## Fix
It is in `tools/baton/src/mount/nested`.

- The note is matched by each mount's id and device. While there are inner mounts, the table is also read four times a second, for renames.
- The note has the inode of each mount point, and a copy goes only on that inode.
- A source is sought in a clone of one mount, where nothing covers it, and through no link. It counts if it is the noted inode. It also counts if the table still gives the inner mount's root that name after our walk, since Linux takes the name from an inode when a lookup finds another. That serves a mount that is too new for the note.
- What is not found gets a mount that fails every call, as before.

The inodes are first read by a walk. Later looks use `RESOLVE_CACHED`, because a real lookup after another machine's rename would itself detach the mount.

## Cost
A bind whose directory another machine has renamed fails after a restart. To follow it would take a file handle that outlives the kernel's cache.

## What is left
A mount whose inodes are not yet noted goes where the table has it. One that the death itself has detached, within a quarter of a second after a rename above it, is not found.

## Tests
The cases of L3212 and W3211 in `mounts/nested_identity.py`.
