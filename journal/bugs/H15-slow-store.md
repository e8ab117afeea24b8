# H15. A store that took over a read lease for a write stopped every change

## How it showed
At 1.9 s for each write of the store, a write with its `fsync` took 4 s. At 2.2 s it never returned, although every append succeeded.

## Cause
A shard's lease runs from the start of an append, so it was over when that append ended, and no change was taken without it.

## Fix
After an append has succeeded, for as long as the last two took (up to a quarter of a write lease) and half a read lease more, the lease that a read of the claim gives is good for changes too (`Log::serving_until`). A successor already waits that lease out, and a reply
still waits for its own append. Nothing changes while appends take less than a quarter of a read lease, or while none succeeds.

## Cost
None.

A part of this bug is open. If the store also takes over a quarter of a read lease for every read, the leases from the claim have gaps, and at ⅝ there are none. Calls can then wait until it is quicker, or the file system has a longer read lease.
To serve without a lease, each request would have to wait for a read of the claim that began after it came, and so would votes, imports and the clocks of holds. That has not been tried.

## Tests
`a_store_that_takes_longer_than_a_read_lease_for_each_write_only_slows_calls` in `testing/sim/tests/stories/takeovers.rs`, and the case `store_that_takes_longer_than_a_read_lease`.
`so_does_one_that_is_as_slow_to_read` is expected to fail.

## Attack
Changes are taken only within a lease that a successor waits out, as reads were. But holds now age between slow appends. So a writer with unsynced writes was run in the simulator through writes of 0.7 to 15 s and reads
of up to 1.1 s. It lost nothing, and `a_writer_keeps_its_writes_however_slow_the_appends_are` keeps three of those runs.
The story of slow writes fails with the fix taken out.
