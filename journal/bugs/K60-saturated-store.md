# K60. A sync is late when many saturate the store

## How it showed
In a launch wave on many machines, `fsync` took 5.5 s with no fault.

## Cause
The bound counts only the time in which the store is unreachable. A store that takes a limited number of writes in a second keeps the last of many syncs waiting for all the others.

## Fix
None. Each of those syncs needs a write of its own block, so if there are more of them than the store takes in four seconds, one is late or is answered before its data is safe.

So the bound has to count the store's queue. Nothing is added to that, until the queue outlasts the timeout of an upload.

## Tests
`a_wave_of_syncs_on_a_store_with_a_limited_rate_waits_only_for_the_stores_queue` in `testing/sim/tests/stories/takeovers.rs`. Sixty blocks at ten a second are synced in 7.1 s, since eleven outlast the simulated store's timeout of 5 s. Forty-five are synced in 4.5 s. `no_block_is_sent_twice_however_long_the_stores_queue_is` asks for 6.1 s, and is expected to fail.
It replaces a test that asked for 4 s, which no file system could pass.

## The repeated blocks are the simulator's
Its store gives an operation up after 5 s. RADOS and S3 are given 30 s, and their lane for uploads narrows once one takes 10 s (`io/store/src/lanes.rs`). So a real client sends no block twice in such a wave.
We considered looking for a late block before sending it again. A directory store shows a block before it has synced it, so that could confirm what a power cut would lose.
