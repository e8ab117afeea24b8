# H12. Two servers took a shard from each other for ever

## How it showed
One server of five reached only one peer. Its shard changed hands 53 times in two minutes, and since each takeover restarted the holds' clocks, a write to a dead mount's file never returned.

## Cause
The majority counted that server as lost. Its one ally vouched for everybody, so it watched nobody, prevailed over an empty set, and took its shard back.

## Fix
A server in a minority does not prevail while one of its allies is in touch with a majority. And only a member of a majority takes its shard from a host that it cannot ask.

## Cost
Such a server runs no shard until it reaches a majority again.

## Tests
`a_server_that_reaches_only_one_peer_loses_its_shard_once` in `cores/failover/tests/takeovers.rs`, and beside it a test of all 1,024 ways to break the cables between five servers.
The case is `server_that_reaches_one_peer`.

## Attack
By reading only: if the whole majority loses the store, a server outside it that reaches one of its members and the store takes no shard.
