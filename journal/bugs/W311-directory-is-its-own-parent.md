# W311: a moved directory listed itself as `..`

## How it showed
An independent test of names moved a directory that a paused mount had open. Its next listing there gave `..` the directory's own inode number.

## Cause
The listing took the parent's number from the nodes that the kernel has, and fell back on the directory's own. The kernel had never seen the new parent.

## Fix
The mount asks for such a parent's attributes, which can cost a request. Nor does it take the root's node id for an inode number any more, which it is not if a subdirectory is mounted.

## Test
The case `moved_directory_lists_itself_as_its_parent`.
