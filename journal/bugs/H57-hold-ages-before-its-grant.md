# H57. On a very slow store a hold expired before its client had heard of it

## How it showed
In about one of a thousand runs of the simulator with `--slow-store`. With a write lease of 6 s and writes of 2 s, a healthy client expired, and lost the writes to a file whose create it had buffered.

## Cause
The hold was taken when its request arrived. The answer then waited for an append, for a note of the log's end that was under way, and for the next note: three writes, or a write lease.
A client renews a hold only once it has had that answer. [Extended leases](H15-slow-store.md) keep the shard serving, and so its holds ageing, on such a store.

## Fix
A hold's token is the number of the request that made it. While that request is unanswered at the shard, whatever its client says renews the hold (`Liveness::renew_crowded_out`).
A client repeats its request in every read lease, and sends it to an importer or a successor too. A dead client's hold ends a write lease after its last word, as before.

## Cost
None.

## Tests
`a_new_hold_outlasts_the_wait_for_its_answer` in `testing/sim/tests/stories/takeovers.rs`.

## Attack
The answer to a batch of renewals does not wait for the log. A client kept 70 holds through a minute of writes of 4.5 s under a write lease of 6 s.
An operation that takes over ten seconds, or five in the simulator, times out, and the store then counts as away: calls wait, and no hold ages.
