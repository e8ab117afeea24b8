# H60: a successor that alone had lost the data store held a shard up for ever

## How it showed
One server could not reach the data store. Another died, and all calls on its shard hung, although the third had the whole store. `baton status` blamed the metadata store.

## Cause
Since the fix of [L18](L18-takeover-without-anchor.md) a takeover waits for the anchor. The others leave a shard to a server that is claiming it, unless that is cut off from the store, and the data store did not count for that.

## Fix
A late read of an anchor begins the same enquiry as a late operation on metadata. If only the others can read it, the server counts as cut off until it can too. A takeover that waits for the anchor is reported as waiting for the data store.

## Cost
Such a takeover is a few seconds late, and the server also loses its own shard meanwhile.

## Tests
The cases `successor_that_alone_has_lost_the_data_store` and `status_while_a_takeover_waits_for_the_data_store`.
