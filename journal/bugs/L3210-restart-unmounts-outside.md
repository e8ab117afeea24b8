# L3210. A restart unmounted file systems outside the mount

An independent test of mounts found it. It is fixed.

## How it showed
`/shows` was shared, had mounts in it, and was bound into ours. After a restart `/shows/moana` was no longer mounted, and frames went to the local disk.

## Cause
Linux repeats each unmount in the peers of that mount's parent, and a bind is a peer of its original. The rule is that we unmount nothing but our own tree and its copies.
The copies that the new mount got had also lost their peers, so a later mount below `/shows` did not reach the bind, which showed the bare directory.

## Fix
Every detach, that of `baton down` too, passes `Top::spare_outsiders` in `io/fuse/src/mountpoint.rs`. If an inner mount has mounts of its own, the whole tree first becomes a slave. No path leads through a dead mount, so the inner ones cannot be changed singly.
The unmount then no longer reaches the copies in containers. [The fix of L4441](L4441-mounts-of-a-container.md) takes those away.

Each copy joins the peer group or the master of its original, by `MOVE_MOUNT_SET_GROUP`, once all are in place.

## Options that we did not build
| Option | Why not |
|---|---|
| Always make the tree a slave | Containers whose processes we cannot see would keep the dead mount in the common case too |
| Make it private | A start that is killed just then would leave no trace of the peers |
| Clone each from its peer | What we then mount in the copy would show in the original |
| Always go on top, and detach nothing | Dead mounts would pile up, and keep the inner file systems busy |

## Cost
After `SIGTERM`, a container keeps its copy of such a tree, dead, until the next mount comes.

## What is left
Linux 5.13 and 5.14 lack that flag, and a peer that only another namespace has cannot be joined. Later mounts then miss the copy.
An operator's own `umount -l` propagates as it does for any file system.

## Tests
The cases of L3210 in `mounts/nested_identity.py`, one of them under Linux 6.1.
