# H24. Two mounts that stored into one mapping held up its `fsync`

## How it showed
Two mounts kept storing single bytes at random into one file of 1 MiB. A write with its `fsync`, or a `link`, took up to 11.9 s in the case below.

## Cause
Neither mount had the right to buffer for long, so each run of changed bytes became an extent, and the call waited behind them all.

## Fix
That of [L1](L1-old-stores.md). A mount has the right for as long as it has pages, so their runs are merged. In the same case the slowest call took 0.43 s.

## Cost
That of L1.

## Tests
The case `two_mounts_that_store_hold_up_an_fsync`.

## Attack
See [L1](L1-old-stores.md#attack), whose cases sync beside three storing mounts. After the second fix, below, all three cases passed three times with the store on a disk.

## It came back
On b966ef9b, with the store on a disk, the case failed at 8 s in two of nine runs.

Linux hands over the pages of a drop one at a time, and waits for each answer (`fuse_launder_folio`). The fix of [W7](W7-size-of-kept-writes.md) wrote through to a file that is open elsewhere, and exempted a mapping's runs,
but not a page whose many runs had been merged. So each such page waited for a commit of its own: 260 commits for 256 pages. The slower the store, the longer a mount stored before it was recalled, and the more pages it had.

A merged page is now a kind of write of its own, and is buffered as runs are. Nor does it need the inode, without which it was written through too.
A mount without a loop device had always committed each page. It now buffers those of a take-back, whose commit follows the last. It still commits each of its other write-backs, so that a `sync` after `munmap`, of which it hears nothing, misses none.

The cases `pages_with_many_stores_share_their_commits` and `pages_that_a_mount_without_a_loop_device_takes_back_share_their_commits` count commits, and so do not rest on the store's speed.
So does the story `the_merged_pages_of_a_take_back_share_a_commit_though_the_file_is_open_elsewhere`.
