# W713: a deposed host gave `ESTALE` for a snapshot that had just been taken

## How it showed
Seed 32 of the simulator's runs with snapshots failed, once the fix of [L710](L710-sync-on-a-log-with-a-gap.md) had changed its timing. We first suspected a lost inode.

## Cause
A successor may end an era while its predecessor's lease still runs, since that changes nothing which a client caches. The predecessor then took the era for one that is not kept.

## Fix
A shard denies an era only after it has read its claim again.

## Cost
One read of the store before a read of a deleted snapshot fails.

## Test
The simulator's story `deposed::it_does_not_deny_a_snapshot_that_its_successor_has_taken`.
