# H111. A directory store ran out of inodes, and could not be emptied

## How it showed
A tester of the clients found it, with no fault. The store had an ext4 to itself, with the usual inode for each 16 KiB. Directories with one small file each used up its inodes while `df` showed 59% free.
From then on every `rm` failed with `ENOSPC`, and after a restart no shard served.

## Cause
The reserve for deletions counted only bytes. Each record of a log takes an inode too.

## Fix
The store keeps a reserve of inodes as it does of bytes. Blocks and `df` go by whichever of the two has the smaller part left. Shards count an inode as 4 KiB once fewer than 262,144 are left beyond the reserve,
so that they slow down before the end, as they do when bytes run out (`io/store/src/directory/files.rs`).

## Cost
An eighth of the disk's inodes, up to 262,144, is kept back. When inodes are that few, `baton status` gives their worth as the metadata's room.

## Tests
The cases `directories_use_up_the_inodes` and `files_use_up_the_inodes`.

## Attack
An ext4 with 4,096 inodes was filled until ENOSPC, its server was killed and started again, and everything could be removed. When another program took the very last inode, removals failed and df showed the free bytes, until it gave some back.
