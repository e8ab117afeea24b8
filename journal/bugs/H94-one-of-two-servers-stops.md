# H94: stopping one of two servers costs over a second

This is open.

## How it showed
A tester of the shards found it. In three of four stops with `SIGTERM`, an `fsync` took 1.2 to 1.3 s. With three servers it took 0.3 s at most. D55 promises a fraction of a second.

## Cause
The failover core shows this wait if the server ends before the other has read the claim. The other is then no majority, and waits until the first one's heartbeat in the store has stood still for a second.

## Fix
None has been tried. The server could stay until it hears of a successor, or for a moment if there is none.

## Test
`the_shard_of_a_server_that_ends_once_it_has_resigned_is_taken_at_once`, in the failover core's `takeovers.rs`, is expected to fail for two servers.
