# H302: one broken link between two rooms stalled syncs, and expired mounts that reached a majority

## How it showed
An independent check of calls under faults parted nine servers into two rooms, which only the ninth joined. Syncs waited 13 to 26 s, and some writers got `EIO`.

## Cause
A mount drew one relay at random, waited about a second for it, and remembered no failure. One in eight worked.

## Fix
When the direct way fails and no relay is known, a search tries them all within 0.3 s, and notes the first that works. It begins after 0.3 s, and stops if the shard changes hands, so that a farm does not call every server whenever one dies. Relays also [go round](H303-two-hops.md) by themselves.

## Cost
While a host is out of everybody's reach and keeps its shard, each mount that needs it calls every other server about once a second.

## Tests
`the_one_relay_that_works_is_found_among_many_that_are_silent` in `io/net`. The case `one_server_of_nine_joins_two_rooms` has the real servers, but passed without the fix in our one run.
