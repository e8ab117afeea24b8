# L90. `adopt` gave the original metadata an old copy of its blocks

## How it showed
We found it by reading, and showed it on real processes. With the servers stopped, `adopt` was run on the original metadata and an older copy of the data store. It succeeded, although the copy lacked the block of a synced file.
The copy was a bucket of the same name at another endpoint, or was taken before the servers' first start.

## Cause
`adopt` compares the anchors with the logs only if the data store alone has moved. A bucket's copy has its original's site, so it did not count as moved.
And a copy without anchors was let through, for the sake of a store that has been adopted and not yet served.

## Fix
A bucket counts as moved unless it is known to be the one that the servers have used. A copy without anchors passes only if no server has enrolled since `format` or the last `adopt`.

## Cost
To make do with a copy that has no anchors, one must copy the metadata too. At an endpoint that no server has used, every `adopt` now writes a probe and asks the earlier endpoints for it.
As with any store, a copy from after the servers' last start is still taken for a move.

## Tests
The cases `adopt_of_the_original_with_an_old_bucket_of_the_same_name` and `adopt_of_the_original_with_blocks_from_before_its_first_start`.

## Attack
A store whose bucket had been copied to a new endpoint was adopted and read back while the old endpoint hung up or was silent, whole, as the data half alone, and with restored metadata. A silent endpoint costs adopt 10 s.
