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
