# H94: stopping one of two servers costs over a second

## How it showed
A tester of the shards found it. In three of four stops with `SIGTERM`, an `fsync` took 1.2 to 1.3 s. With three servers it took 0.3 s at most. D55 promises a fraction of a second.

## Cause
The failover core shows this wait if the server ends before the other has read the claim. The other is then no majority, and waits until the first one's heartbeat in the store has stood still for a second.

## Fix
A server that was leaving when it was last heard takes no shard, so the other counts it as gone until its pulse shows life. To stay until a successor is heard would have needed another timer.

## Test
`the_shard_of_a_server_that_ends_once_it_has_resigned_is_taken_at_once`, in the failover core's `takeovers.rs`, failed for two servers before. We did not time real processes again.
