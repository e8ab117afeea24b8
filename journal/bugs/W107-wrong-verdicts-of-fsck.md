# W107: three wrong verdicts of `fsck`

A tester of the operator's tools found them.

## How they showed, and why
- If a shard could not start, `fsck` waited 36 s for it, and reported nothing but its silence. It read the store only after it had walked the names.
- After the metadata had moved out of a store in one piece, it checked the old pages that were left among the blocks. It took any store with pages for the metadata's.
- Without the metadata's store, it called a link count too high if the file's other name was in a directory that was moved out of the way of all three walks. Only the pages tell of such a directory.

## Fix
It first asks the servers whether a shard is stopped by a damaged object. It then reports that, checks only the stored objects, and says that no names were checked.
It reads pages only in the store where the servers have their metadata. Without that store, it does not judge a file that lacks a name if any directory has changed during its last walk, and says so.

## Cost
On a busy file system whose metadata is kept apart, a link count that is too high is found only with `--store`.

## Tests
The cases `fsck_of_a_shard_that_cannot_start`, `fsck_after_the_metadata_has_moved_out_of_the_store` and `fsck_beside_renames_above_hard_links`.

## Attack
fsck found nothing wrong in sound stores that had been split, joined or crashed dozens of times, with and without --store where they had been moved. It named the record when one of three shards could not start.

## A subtree without an owner
Under moves and faults, `fsck` once said that no shard owned a subtree. We have no trace of that run, but reading gave three ways to it: a shard that did not answer counted as saying no,
a move lasts for seconds if its exporter or importer dies, and a subtree that keeps moving can slip between the questions. Five rounds, 300 ms apart, had been taken to outlast all that.

Rounds now count only while every shard serves and answers, none has a move under way, and their terms and counts of moves stay the same. A subtree is cleared as soon as one round finds its one owner.
If neither happens in a minute, `fsck` says that it cannot tell.
