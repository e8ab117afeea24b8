# H91: a move among thousands of subtrees stalled its shard

## How it showed
A tester of the shards found it, with no fault. A directory had 10,000 subtrees below it that another shard owned, and 160,000 removed files. Its move stalled the shard for 7 s. With 20,000 and 400,000, a drain stopped all three servers in turn.

## Cause
A move asks of everything that it may carry whether it is in the region, in one turn. So do a replay and each mount. The answer went through all of the region's holes.

## Fix
The holes are in order and none is under another, so a binary search finds the only one that matters.

## Cost
None.

## Test
`a_region_with_many_holes_is_quick_to_say_what_it_contains` in `protocol/src/region.rs`.

## Attack
With 20,000 subtrees and 100,000 removed files, a drain took 1.1 s and delayed another mount's `fsync` by 0.14 s, where that had been 5.7 s. Some 360 random moves in nested trees of 400 directories, with a server killed in each of the two runs, gave no wrong read, and `fsck` found all sound.
