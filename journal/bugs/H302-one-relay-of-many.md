# H302: one broken link between two rooms stalled syncs, and expired mounts that reached a majority

## How it showed
An independent check of calls under faults parted nine servers into two rooms, which only the ninth joined. Syncs waited 13 to 26 s, and some writers got `EIO`.

## Cause
A mount drew one relay at random, waited about a second for it, and remembered no failure. One in eight worked.

## Fix
A relay now [finds its own way](H303-two-hops.md) to the host, so any that the mount reaches will do. The mount takes the server that last answered its surveys, which go on while a shard is silent.

We first had each mount try all relays when it could not connect to the host. That missed ways that open and then carry nothing, and to search for those too would have a farm send a busy host a handshake by every server. It was removed.

## Cost
Relays of release 0.2.0 find no way round, so among them a mount still tries one after another.
With six to eleven cuts at once among five servers, on an overloaded machine, a rename across shards still took up to 5.7 s. A link between shards is given up only after 2 s.

## Tests
`the_one_relay_that_works_is_found_among_many_that_are_silent` in `io/net`. The case `one_server_of_nine_joins_two_rooms` has the real servers, but passed without the fix in our one run.
