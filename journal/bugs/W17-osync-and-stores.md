# W17. A write with `O_SYNC` did not cover stores into a mapping

## How it showed
After such a write and the mount's death, only the page that the write had touched held its stores. An `msync` of one page did the same.

## Cause
The kernel writes back only the range of the call, and the mount synced what it had been sent.

## Fix
Those calls first drop the file's pages, which writes their stores back. So does any sync whose caller is not seen to be in `fsync`, in `fdatasync`, or in an `msync` of the whole file.

## Cost
After such a call, a file that is open for reading and writing has its pages fetched again. A mount that cannot see its callers pays that at every `fsync`.

## Tests
The cases `osync_write_leaves_out_stores_into_a_mapping` and `every_sync_of_a_part_covers_all_stores`.

## Attack
Writes with `RWF_DSYNC` were mixed with three mounts' stores under faults, and none hung or undid a store. A caller that is not recognised, such as a worker of io_uring, gets the full drop.
An `msync` of a file's old length passed for one of all of it: that is [L31](L31-msync-of-a-grown-file.md).
