# fsck in bounded memory

## The problem
`fsck` asked for each inode by itself, and kept a count for every file. Two million files took 60 s and 226 MB, so two billion would take 17 hours and over 100 GB.

## The options
| Option | Why not |
|---|---|
| Read only the store's pages | They lag behind the log, and not every operator has the metadata's store |
| Keep counts only for files that are named outside their birthplace | A farm that writes in one directory and renames into another has nothing else |
| Sort names and inodes on a disk | It needs 100 GB of disk instead |
| **Sums of hashes in a million buckets** | Chosen |

Each name adds a hash to its inode's bucket, and each inode subtracts it as often as it should be named. If all sums are zero, one pass is all. Otherwise later passes keep accounts for the buckets that differ.
The same sums show which pages in the store the walk has not read.

A shard shows a directory's keys in one reply, as of one moment. The walk follows `Child` keys and not names, so no rename can hide a directory from it, and link counts no longer need `--store`.
A directory that no such key leads to is found by its name or its page, and the check starts again with it as another root.

A problem still counts only if three passes find it with the same ctime. Two would not do: a name can be missed in the first before the inode is read, and in the second after.
The shard does not wait for transactions, since a busy directory may never be without one. It names the inodes that they touch, and those are excused.

## What it gave
Three servers and `fsck` shared four cores of a busy machine.

| Store | Files | In a directory | Files a second | CPU for a file, µs: `fsck`; servers | Memory, MB |
|---|---|---|---|---|---|
| directory | 2 million | 100 | 430,000 and 470,000 | 2.6; 1.6 | 59 |
| directory | 20 million | 100 | 500,000 | 2.2; 1.5 | 68 |
| directory | 1 million | 20 | 190,000 and 270,000 | 8.1; 3.0 | 60 |
| RADOS | 2 million | 100 | 220,000 | 3.9; 2.8 | 77 |

Those runs went depth first, which sends every request to one shard at a time. Jobs are now taken at random. One run of 4 million then gave 650,000 a second.
With 20 files in a directory it gave 196,000 for 1 million files and 195,000 for 10 million, in 82 MB. But the servers' CPU for a file rose from 3.8 µs to 7.4, probably because caches of 64 MiB had lost the birthplaces.

## What went wrong
At first the shard's reply ignored buffering writers, and a file that cannot be read for its kept writes passed for sound. Such files are asked for one by one again.

## What is left
Each block takes a read, so files with blocks go at the store's pace. A file system that is in use nearly always takes a second pass, which reads no blocks, and wrong link counts take four.
`--resume` starts the listing of the store afresh.
A page that the store denies its shard ends the check after 30 s, with no report. A refusal by the shard itself is reported as unreadable, but no test has brought one about.
