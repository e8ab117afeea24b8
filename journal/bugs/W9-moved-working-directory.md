# W9. A moved working directory keeps its old parent

## How it showed
Another mount moved a process's working directory. Five seconds later `getcwd` gave the old path, and writing `../notes` destroyed a file in the old parent.

## Cause
Linux answers both from its own copy of the directory, and moves that copy only in a lookup by the new path. Nothing makes that lookup until some program walks there.

## Fix
None has been tried yet. The mount has an errand that moves its copy, which could be run when a directory that the kernel knows is revoked.

## Tests
The case `working_directory_keeps_its_old_parent`, which is expected to fail.
