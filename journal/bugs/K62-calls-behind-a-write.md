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

## The exact conditions in release 0.2.0
- **Some calls wait behind a write on the same mount** (K62). Linux keeps a file's inode locked until we answer a `write`, and that can take a write lease if the
  file's other writer has fallen silent. Meanwhile `lseek` to the end, to data or to a hole, `fsync`, `copy_file_range`, and `close`
  all wait. So does a `read` that bypasses the page cache, if another reader is just then fetching the same page. An `open` for reading and writing waits for a `copy_file_range` into that file.
- Linux makes one change at a time in a directory, and one `rename` between directories at a time on a mount. So a call that takes a path can wait behind a slow change of its own mount. A second lookup of a name waits for the first, and no signal ends that (K62).
- `munmap`, and a store into a page that is being written back, wait for the write-back with their process's address space locked. While that waits for a silent writer of the file,
  so do the process's other threads when they map, allocate or fork (K62).
- Any `close` of a file waits while its mount is releasing another process's lock on that file, as through an outage (K62).
- A process that dies while its `close` has to wait, for the release of its `fcntl` locks or with `-o sync_close`, ends only once that is done or after about 24 s.
  If a takeover or an outage has made the write lease last longer than that, its locks outlive it for as long.
