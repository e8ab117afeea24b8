# H1744: a living server loses its shard when its link to the store stalls for a second

**Open.** [The night at full size](../where-the-time-goes.md#the-cuts-of-power-1) showed it twice, and [slow machines](../slow-machines.md) has what was mended before.

## Cause
Other servers take a shard once they have had, for about a second, what its host cannot get from the store.

## Why it stays
Until the link is back, a stall of 1.5 s and a cut for good look alike to everybody. After a cut, a change may have waited since its start, and must be answered within 4 s. The successor needs a read lease of 2 s and a replay, so it must begin after about 1.5 s at the latest.

With keepers the host goes on committing for 2 s, so we thought of waiting until it stops. But a rename between shards, or a lookup that needs a page, waits for the store from the first moment, and would then pass the bound.
The needless takeover keeps that bound, so it is the lesser harm. Its cost is a read lease for the writers, and a pause when the shard goes home.

## Test
`a_server_whose_store_is_back_within_a_read_lease_keeps_its_shard`, in `cores/failover`, is expected to fail.
