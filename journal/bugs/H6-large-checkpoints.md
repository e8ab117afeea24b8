# H6. One large checkpoint stopped a shard's checkpoints for good

## How it showed
Eight busy directories moved to one server, on RADOS. Its log was never trimmed again, `status` showed nothing, and each takeover took longer than the last. On a store that sent 1.5 MB/s,
a shard with a checkpoint of 18 MB never started.

## Cause
A checkpoint was one object of any size. RADOS refuses more than 90 MiB, and a server gave every operation 10 s, however often it had timed out. Likewise a shard hung up on a bundle of over 256 MiB,
although its move could not be undone.

## Fix
A checkpoint is stored in parts of 1 MiB, eight at a time, and the claim counts them. An operation that has timed out gets twice as long each time, if the store answers a tiny read of its object,
and after the second time such operations take turns (`nodes/server/src/host/patience.rs`). That covers log records and pages too. A bundle may be as long as a frame can be, 4 GiB.
The problem `log_untrimmed` shows a checkpoint or a deletion that has waited 30 s.

## Cost
The claim has a new field, so the store's format is 10. A checkpoint of N MiB takes N requests, and N/8 round trips in a takeover. The clients of RADOS and S3 still give an operation up after 30 s, so a store must
carry two log records of 4 MiB in that time.

## Tests
`cores/shard/tests/stories/checkpoints.rs`, the test in `patience.rs`, and the cases `checkpoint_that_rados_refuses` and `checkpoint_from_a_slow_store`. The simulator asserts the size of every
checkpoint's objects, and half of its seeds use tiny ones. No test sends a bundle of over 256 MiB.

## Attack
The three stories of checkpoints and the test of patience fail with their parts of the fix taken out. The parts are not why a full disk [ran out of room](removals-outrun-trimming.md).
