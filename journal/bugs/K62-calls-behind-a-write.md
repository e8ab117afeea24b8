# K62. Calls wait behind their own mount's waiting `write`

This is open.

## How it showed
We found it by reading. Our documents had it as a limit. A mount with the right to buffer a file is frozen. A `write` on another mount waits a write lease for it, as it may. An `lseek` to the file's end on that mount waits with it, beyond the bound of four seconds.

## Cause
`fuse_direct_write_iter` holds the inode's lock until the mount answers, and `fuse_file_llseek` and `fuse_fsync` take that lock.

## Fix
We know of none. The wait ends with the write's.

## Tests
The case `lseek_waits_behind_a_write_of_its_own_mount` is expected to fail. The other calls that [wait so](../../docs/limits.md#reads-writes-and-mappings) have none.
