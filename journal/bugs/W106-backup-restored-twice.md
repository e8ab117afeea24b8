# W106: a file handle led to another file after a second restore

## How it showed
One backup of a whole store was restored, adopted and used, and then all that again. The new files of both times had the same inode numbers, and a file handle from the first read a file of the second.
A tester of the operator's tools found it.

## Cause
`adopt` counts the generation on from the superblock and `data/owner`, and both came from the backup. A file handle had only the inode number. By our reading, a store that is formatted anew did the same.

## Fix
A mount gives Linux 32 bits of the file system's id as each inode's generation, which is part of its handles. `adopt` and `format` draw that id at random, so a handle from before gives `ESTALE`.

## What is left
The inode numbers themselves are still drawn twice. Nothing in such a store knows of the first restore, and the 8,192 generations are too few to draw one at random or from the clock.
`backup_that_is_restored_twice_draws_the_same_inode_numbers` is expected to fail.

## Cost
File handles go stale at every `adopt`, also after a mere move of the store, and once at this upgrade. The root's stays good.

## Test
The case `file_handle_from_a_past_that_was_given_up`.

## Attack
Handles of the root, directories, files, hard links, symbolic links and FIFOs stayed the same and good across two restarts of the cluster and its mount, also after a listing had brought the inodes in, and on Linux 6.1 and 6.12 too.

## Why that is no wrong answer
An inode number is unique within one file system, and each `adopt` makes a new one, with a new id. No mount, descriptor or file handle of the first restore works with the second, so no program is shown both files. `mkfs` draws the same numbers again too.
Nor can it be ruled out. Both restores read the same bytes, so only chance or the clock could part them. Chance among 8,192 generations repeats, and a clock that is wrong once would repeat a range, or use up all that are left.

## A random place
Chance among the generations was too poor, but each generation has 2^36 numbers for each shard. A shard now begins at a random place in the first half of those. Two adoptions that each draw a million numbers at one shard overlap once in 17,000 times.
That leaves each generation at least 2^35 numbers. `backup_that_is_restored_twice_draws_the_same_inode_numbers` passes.

## A last look
We looked for something that both adoptions could read. The servers' notes are on other machines than `adopt`, and may be gone. A place that follows the clock would overlap for certain where a shard draws numbers faster than the clock moves the place, and 2^35 places cannot give both a high rate and a long period. So the chance stays.
