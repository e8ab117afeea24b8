# L31. An `msync` of a file's old length left out the stores beyond it

This is what was left of [W17](W17-osync-and-stores.md).

## How it showed
A file of one page was mapped, and lengthened by a `write` or a `fallocate`. A store went into the second page, and `msync` of the first returned 0. The mount was killed, and the store was gone.

## Cause
An `msync` of the whole file needs no drop. The mount measured it against the last size that it had told the kernel in attributes, which its own writes do not change.

## Fix
It is measured against the greatest size that the kernel may believe.

## Cost
None.

## Tests
The case `msync_of_a_part_of_a_file_that_has_grown`.

## Attack
The store also survived where the file had grown by `ftruncate`, `FALLOC_FL_ZERO_RANGE`, a copy, or a truncate or an append on another mount.
