# W443: `evict NAME` hit the healthy successor of a dead mount

## How it showed
A mount died with a lock, and was mounted again. `baton evict` with its name succeeded, left the lock, and made writes on the new mount fail. An independent test of the operator's tools found it.

## Cause
Names were matched only among clients with links.

## Fix
A shard also reports the sessions that have holds and no link. If one of them has the name too, or has a name that no shard remembers, `evict` refuses, lists the sessions and says which are not connected.
Servers of 0.2.0 report no such sessions, and nor does a shard that is not being served.

## Cost
After a takeover, a dead holder whose name was never logged makes every eviction need a session, until its write lease ends.

## Test
The case `evict_by_name_hits_the_successor_of_a_dead_mount`.
