# L800: the next mount syncs a file that lacks its mapped stores

## How it shows
A program stores into a shared mapping, and its mount is killed. On the next mount at that path `fsync`, `syncfs` and a rename over the older version all succeed, and the file has none of those bytes.
An independent test of the core found it. With `write` in place of the mapping, the loss is reported.

## Cause
By that test's reading, the will that [the next mount inherits](L600-next-mount-vouches-for-a-loss.md) lists only files with writes in the mount's buffer. Stores into a mapping stay in Linux until it writes them back.

## Fix
A mount logs a [mark](../marks.md) before it lends a page, and the shard records the whole file if that hold ends with it.

## Test
`next_mount_syncs_a_file_that_lacks_its_mapped_stores`, and the simulator's `a_file_whose_pages_were_lent_may_lack_stores_unless_they_were_given_back`.
