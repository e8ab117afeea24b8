# W306: `fsck --deep` called a damaged snapshot sound

**Found by** an independent test of the operator's tools.

**How it showed.** A file of a snapshot was removed, and the store lost its block. Until the file had been freed, `fsck` checked no block and said "All is sound".

**Cause.** The walk skips removed files, and a file's extents become versions only when it is freed. The same holds for those that a large truncate has hidden.

**Fix.** For each version of an inode, `fsck` checks the blocks of the layout that the snapshot shows. A block also counts as the same problem in two passes if it has passed from the live file to a snapshot in between.

**What it costs.** A block of a file that has changed since a snapshot may be read twice.

**Test.** `snapshot_loses_a_block_of_a_file_that_is_not_freed_yet`.
