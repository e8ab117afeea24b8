# L425: the library destroyed files by calls that POSIX refuses

## How it showed
`File::setattr` truncated through a handle for reading. `unlink("file/")` and a rename onto `file/` succeeded. An empty symlink led to its own directory. An independent test of the clients found it.

## Cause
On a mount Linux makes these checks, and the library had none of its own.

## Fix
A change of size needs a handle that may write. In every call of `Paths`, a final slash, in the path or in the last symlink, demands a directory. `Paths` makes no empty symlink, and one that exists leads nowhere.

A rename checks its source before it is sent. If another client replaces that directory by a file in between, the file is renamed as if there were no slash.

## Cost
A lookup in a rename whose path ends in a slash.

## Test
`calls_that_posix_refuses_destroy_nothing` in `testing/cluster/tests/library_paths.rs`.

The simulator's own load had truncated through handles for reading, and 14 of 150 seeds failed with the new error. It now makes those truncates by the file's id, with the same dice.
