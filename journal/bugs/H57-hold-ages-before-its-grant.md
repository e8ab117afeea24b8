# H57. On a very slow store a hold can expire before its client has heard of it

## How it showed
In 2 of 2,400 runs of the simulator with `--slow-store`. In one, with a write lease of 6 s and writes of 2 s, a client expired whose link had been broken for only 24 ms.
In the other a writer's `stat` showed an mtime that was one nanosecond older than another client had seen.

## Cause
The hold was taken when its request arrived, and expired 6 s later, while its answer still waited for the store. A client cannot renew a hold whose token it does not know.
The old mtime is probably the writer's own, laid over the shard's while its flush is committed and not yet confirmed. That is not proven.

## Fix
None yet. A hold should not age while the answer that grants it waits for the log.

## Cost
None.

## Tests
None but those seeds, which any change of the cores' timing takes past the bug.
