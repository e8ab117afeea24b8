# W18: `fsck` missed a lost directory

## How it showed
A head was deleted from the store while its server had it cached. `fsck --deep` found all sound, and after a restart the directory gave `EIO`.

## Cause
`fsck` checked the objects that were there, and left it to the shards to miss a head.

## Fix
It reads the anchor and the head of every directory that its walk has met. One that is missing, blank or older is reported, unless its shard says that all of the directory's keys are still dirty, or the directory has been removed.

## Cost
Two more reads of the store, and 32 more bytes of memory, for each directory. The answer to `Locate` has one more field.

## Tests
The cases `fsck_after_a_cached_head_is_lost` and `fsck_after_a_cached_head_and_its_anchor_are_lost`.

## Attack
A cached head that had gone back together with its anchor still passed. `fsck` now first asks each directory's shard how often its head has been written, which is one more request for each (`fsck_after_a_cached_head_has_gone_back_with_its_anchor`).
