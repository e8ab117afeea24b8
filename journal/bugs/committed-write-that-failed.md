# A write that had been committed failed

## How it showed
In the simulator's seed 27 with `--strained`. A write to a file that was open elsewhere was committed, and its client was cut off before it had the answer. It expired, and the write returned an error although others had read it.

## Cause
Such a write ends by waiting for its commit, and then failed if its client had expired, whatever had become of the write itself.

## Fix
It fails only if it was still buffered, and its file now lacks a write.
Until then its own client may read it from the buffer. The simulator took that for a refused write that had appeared, in seeds 41022053 with `--strained` and 41023300 with `--gateways`, and now allows it while the call lasts.

## Cost
None.

## Tests
`a_write_that_was_committed_succeeds_although_its_client_expires_before_it_hears_of_that` in the simulator's `expiry.rs`.
