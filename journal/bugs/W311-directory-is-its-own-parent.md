# W311: a moved directory listed itself as `..`

## How it showed
An independent test of names moved a directory that a paused mount had open. Its next listing there gave `..` the directory's own inode number.

## Cause
The listing took the parent's number from the nodes that the kernel has, and fell back on the directory's own. The kernel had never seen the new parent.

## Fix
The mount asks for such a parent's attributes, which can cost a request. Nor does it take the root's node id for an inode number any more, which it is not if a subdirectory is mounted.

At first it asked for the root's attributes each time, so a listing of a top-level directory waited for the root's shard. An independent test of the fix found that. The mount now uses what it last told the kernel.

That test also found that `.snapshot` listed itself as `..`, since its node has no parent in the tree of snapshots. Its listing now takes the number from the volume's attributes, which costs a request unless they are cached.

## Tests
The cases `moved_directory_lists_itself_as_its_parent` and `list_of_snapshots_lists_itself_as_its_parent`.
