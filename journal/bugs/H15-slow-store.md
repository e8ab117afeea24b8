# H15. A store that took over a read lease for a write stopped every change

## How it showed
At 1.9 s for each write of the store, a write with its `fsync` took 4 s. At 2.2 s it never returned, although every append succeeded.

## Cause
A shard's lease runs from the start of an append, so it was over when that append ended, and no change was taken without it.

## Fix
For half a read lease after an append has succeeded, the lease that a read of the claim gives is good for changes too (`Log::serving_until`). A successor already waits that lease out, and a reply
still waits for its own append. Nothing changes while appends take less than half a read lease, or while none succeeds.

## Cost
None. A store that also takes over ⅝ of a read lease for every read gives the shard no lease at all, and calls still wait until it is quicker, or the file system has a longer read lease.

## Tests
`a_store_that_takes_longer_than_a_read_lease_for_each_write_only_slows_calls` in `testing/sim/tests/stories/takeovers.rs`, and the case `store_that_takes_longer_than_a_read_lease`.
