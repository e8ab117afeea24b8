# H12. Two servers took a shard from each other for ever

## How it showed
One server of five reached only one peer. Its shard changed hands 53 times in two minutes, and since each takeover restarted the holds' clocks, a write to a dead mount's file never returned.

## Cause
The majority counted that server as lost. Its one ally vouched for everybody, so it watched nobody, prevailed over an empty set, and took its shard back.

## Fix
A server in a minority does not prevail while one of its allies is in touch with a majority. And only a member of a majority takes its shard from a host that it cannot ask.

That left the only server with the store idle if its one ally was in a majority without it. Now such an ally does not count as a majority, and vouches for nobody: the server watches the store heartbeats of all that it
cannot hear, and takes the shards of those that stand still. Trying every set of cables with lost stores showed two more faults. Two camps of one size that shared their lowest server each waited for the other,
so the whole camps are compared. And a server could ask a crowded host to resign a shard that it was not first in line for, every ten seconds.

## Cost
Such a server runs no shard until it reaches a majority again, unless that has lost the store. While a server is without the store, its allies read the store heartbeats of those that they cannot hear.

## Tests
`a_server_that_reaches_only_one_peer_loses_its_shard_once` in `cores/failover/tests/takeovers.rs`, and beside it a test of all 1,024 ways to break the cables between five servers.
The case is `server_that_reaches_one_peer`.
`shards_come_to_rest_on_servers_with_the_store_whichever_cables_are_broken` takes the store from some servers in each of those 1,024 networks. In 283 of them a shard stayed without the store, or never came to rest.

## Attack
The new reasons only choose who tries a takeover, and the claim and the fence still decide it, so a wrong verdict costs a takeover and no more. The store's heartbeat of a server that only an ally can hear
may stand still for a second on a busy Ceph. That was not tried.
