# H15. A store that took over a read lease for a write stopped every change

## How it showed
At 1.9 s for each write of the store, a write with its `fsync` took 4 s. At 2.2 s it never returned, although every append succeeded.

## Cause
A shard's lease runs from the start of an append, so it was over when that append ended, and no change was taken without it.

## Fix
After an append has succeeded, for as long as the last two took (up to a quarter of a write lease) and half a read lease more, the lease that a read of the claim gives is good for changes too (`Log::serving_until`). A successor already waits that lease out, and a reply
still waits for its own append. Nothing changes while appends take less than a quarter of a read lease, or while none succeeds.

That left a store that also takes over a quarter of a read lease for every read, on which the leases from the claim have gaps, and at ⅝ none is left. There each record now extends the shard's lease by about
two appends (`log/extension.rs`). A successor waits the extension out between its fence and its first answer, so from then on all is as if the record had been written that much later. Its fence carries what is left, for
its own successor, and no checkpoint hides such a record. Serving without a lease would have changed every answer, vote and clock of the shard; this changes only the log.

## Cost
Records have a new field, so the store's format is 11. Once a store has become that slow, a shard stands still for two appends before it extends its lease. A takeover waits for up to two slow appends longer,
unless the store has been quick for one append since.

## Tests
`a_store_that_takes_longer_than_a_read_lease_for_each_write_only_slows_calls` in `testing/sim/tests/stories/takeovers.rs`, and the case `store_that_takes_longer_than_a_read_lease`.
For slow reads, `so_does_one_that_is_as_slow_to_read` and the two stories of a dead writer and of a later takeover beside it, and the case `store_that_is_as_slow_to_read`.
`a_successor_waits_out_a_lease_that_a_slow_store_has_extended` in `defences.rs` finds a stale read if the successor does not wait. The simulator's `--slow-store` adds such a store to all its other faults.

## Attack
Changes are taken only within a lease that a successor waits out, as reads were. But holds now age between slow appends. So a writer with unsynced writes was run in the simulator through writes of 0.7 to 15 s and reads
of up to 1.1 s. It lost nothing, and `a_writer_keeps_its_writes_however_slow_the_appends_are` keeps three of those runs.
The story of slow writes fails with the fix taken out.

With the guard against a checkpoint over an extended record taken out, the story in `defences.rs` finds a stale read. No run with `--slow-store` has found one, or two owners.
They found two other faults of a shard that now serves on such a store: [H57](H57-hold-ages-before-its-grant.md) and [H58](H58-writer-blamed-for-a-slow-log.md).
