# W95. With one mount inside another, commands went to the wrong file system

## How it showed
A second file system was mounted on `/film/archive`. `baton pin /film/shot` then pinned a directory of that one, and `baton losses /film/archive` said that nothing was lost after a real loss. A tester of the operator's commands found it.

## Cause
A path was given to the first mount that it reached. The inner mount found itself in the same way, so it left its servers' addresses under the outer one's number, and waited for the outer one's socket.

## Fix
From the first mount, a path goes on by its names to the last mount that contains it. A symbolic link inside a mount is still not followed, since that mount may be stuck.

## Cost
None.

## Tests
The case `one_mount_inside_another`, and `a_path_belongs_to_the_innermost_mount_that_is_not_covered` in `tools/baton/src/mounts.rs`.

## Attack
Absolute paths and plain relative ones reached the right mount.

A tester of the operator's commands found that `../shot` in the inner mount still went to the inner file system, and that a mount which `mount --move` had put into a newer one was missed.
A path is now walked name by name, and a mount's parent counts as well as its place in the list. The unit test has both. Whether a `..` leaves a mount is decided by the names alone, also after a symbolic link in that mount.

After the mend, eleven of thirteen paths with dots, symlinks and bind mounts were resolved rightly. The other two follow a symlink by more `..` than its own depth in the mount, and are taken to be outside it, which the old release did not do.

## A bug of the fix
A tester of this fix found that `..` after a symbolic link is now counted by names. If that leaves the mount, the command asks which cluster is meant. The case `path_that_climbs_from_a_symbolic_link` is expected to fail.

## The second fix
Names cannot tell where `name/..` leads. That also gave wrong answers: with a link to `.`, `link/../0/shot` named another directory of the file system. Linux now resolves a path up to its last `..`, if a name comes before that.
Such a path therefore waits for a stuck mount; others still do not touch it. To ask the servers would have spared that, but `baton losses` must work without them.
The new case is `path_that_climbs_from_a_link_names_another_directory`.
