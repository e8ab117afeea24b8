# H55. A truncate, a fetch and a take-back waited for each other

## How it showed
`baton-check` with seed 4700 condemned four calls on one file, of up to 5.09 s. With no fault at all, a run of 150 s had calls of 6.59 s.
Each began as the mount without a loop device truncated the file beside a read. Linux before 6.16 takes the same path on every mount.

## Cause
The truncate had been answered, and its thread held the file's lock while it waited to drop a page that a fetch had locked. The fetch waited for the right to buffer, which was being given up.
And [the take-back](L1-old-stores.md) waited for the file's lock. No request explained the holder, so it gave up after two seconds, and the file's other writers waited that long. That happened two and three times in a row.

## Fix
A take-back that has met an unknown holder for 50 ms pauses. The mount still has the right, so fetches go on under it until the lock has passed, and then the take-back begins again, and drops their pages too.
After two seconds it pauses no more, and waits as before.

## Cost
Such a take-back drops the pages once more.

## Tests
The case `write_beside_a_mount_that_maps_and_truncates`.

## Attack
Four workers each stored into a byte on the mount without a loop device, overwrote and synced it on the other, and read it back. Meanwhile the file was truncated a hundred times a second, or written and synced by six starved processes.
No old store came back and no synced one was lost, also on Linux 6.1 and 6.12. A fetch that a pause lets through is older than the next round, which drops its pages.

But the pauses were bounded only by their number, 32, and each slow holder of the lock began another round. Beside the starved processes the other mount's longest write took 7.6 s, where it had taken 4.2 s without pauses.
Beside the truncates, on an emulated Linux 6.12 of a crowded machine, it took 38 s where it had taken 6.7 s. Bounded by time, those took 3.5 s and 16 s. No test has these figures, since they rest on the machine's speed.

## What is left
A truncate that has had its answer keeps the file's lock until its thread runs again, and holds the write-backs back until then (`fuse_set_nowrite`). They may bring stores, and nothing shows whether they do.
To give the right up sooner would lose those, so other mounts wait for a starved thread. Writes took 4 to 11 s in the case `write_beside_a_truncate_that_gets_no_processor`, which is expected to fail. No fix is left to try.
