# H26. A writer that falls silent in a queue is given a whole lease

## How it showed
`baton-check` saw writes and syncs wait 26.6 s of their 24. One mount had died while it wrote a file, and another was cut off while its own write waited for that one. That breaks B7, B10 and D15.

## Cause
The waiter's `Acquire` is carried out when the dead writer's hold ends, and `Edit::Hold` starts a hold's clock then, however long ago its request came. So the two leases run one after the other.

## Fix
None yet. It is open. The clock could start when the request arrived, or the shard could pass over a waiter that it has not heard for a read lease.

## Cost
None.

## Tests
The case `waiter_that_has_fallen_silent_gets_a_whole_lease`, which is expected to fail. A third mount's write takes 35 s with a lease of 20 s, and did on 61f4243 too.
