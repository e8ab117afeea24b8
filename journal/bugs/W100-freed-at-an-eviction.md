# W100: an eviction freed the removed files that its mount was reading

## How it showed
A tester of the shards found it. A mount had files open for reading, which another had replaced more than a write lease before. After `baton evict`, their reads gave `ESTALE`: once in 14 tries, and always if the mount paused for 1.5 s. That breaks D22 and D36.

## Cause
An eviction ends all of a session's holds, and the mount then takes new ones for its open files. But a removed file ages from its removal, and only the hold had kept it since. So the next round of housekeeping freed it.

## Fix
When an evicted hold ends on a removed file, that file's time begins again.

## Cost
Such a file of a dead mount takes room for a write lease and a read lease after the eviction.

## Test
`a_removed_file_stays_for_a_reader_that_is_evicted` in the simulator's `expiry.rs`.

## Attack
Twenty-four removed or replaced files on three shards, some also locked or written, stayed readable three write leases after their mount was evicted: while it ran, in a pause of up to 4 s, thirty times in a row, with witnesses, and with a move or a takeover just after. Before the fix, eighteen of them went stale.
A mount that is frozen for about a write lease, and not evicted, still loses such files: with a lease of 6 s, 5.2 s was enough for half of them.
