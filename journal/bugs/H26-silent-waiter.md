# H26. A writer that fell silent in a queue was given a whole lease

## How it showed
`baton-check` saw writes and syncs wait 26.6 s of their 24. One mount had died while it wrote a file, and another was cut off while its own write waited for that one. That breaks B7, B10 and D15.

## Cause
The waiter's `Acquire` is carried out when the dead writer's hold ends, and `Edit::Hold` started a hold's clock then, however long ago its client had last spoken. So the two leases ran one after the other.

## Fix
Whenever a request makes or changes a hold or its locks, the hold's lease runs from the last word of its client, or from its last renewal if that is later. That is safe, since a client counts from when it first sent the request.
A client that is waiting speaks at least once in a read lease, so it loses no more than that.

## Cost
A mount that is frozen while its write waits expires a write lease after it froze, and no longer a write lease after it was served.

## Tests
`a_writer_that_falls_silent_behind_a_dead_one_holds_others_up_for_one_lease_from_then` in the shard's stories, and the case `waiter_that_has_fallen_silent_gets_a_whole_lease`, which took 35 s with a lease of 20 s.

## Attack
A mount was frozen while its write or its `flock` waited for a frozen holder, and woken before or after the hold that it was given had ended. Its call and its `fsync` succeeded each time, and it did not expire.
A client dates a hold, and the read lease under which it buffers, from a message that the shard has heard, so neither outlasts what the shard counts.
