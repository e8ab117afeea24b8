# H55. A truncate, a fetch and a take-back waited for each other

## How it showed
`baton-check` with seed 4700 condemned four calls on one file, of up to 5.09 s. With no fault at all, a run of 150 s had calls of 6.59 s.
Each began as the mount without a loop device truncated the file beside a read. Linux before 6.16 takes the same path on every mount.

## Cause
The truncate had been answered, and its thread held the file's lock while it waited to drop a page that a fetch had locked. The fetch waited for the right to buffer, which was being given up.
And [the take-back](L1-old-stores.md) waited for the file's lock. No request explained the holder, so it gave up after two seconds, and the file's other writers waited that long. That happened two and three times in a row.

## Fix
A take-back that has met an unknown holder for 50 ms pauses. The mount still has the right, so fetches go on under it until the lock has passed, and then the take-back begins again, and drops their pages too.
It pauses at most 32 times, and then waits as before.

## Cost
Such a take-back drops the pages once more.

## Tests
The case `write_beside_a_mount_that_maps_and_truncates`.
