# L69: a change that failed is made after its lock has passed on

This is open.

## How it showed
A process held a lock at one shard, and removed a file at another whose log the store had just begun to refuse. The `unlink` gave `EIO`, and the process unlocked. The next holder read the file, and lost it when the store took the log again.
It is the same if the first mount is evicted instead, and its lock runs out. With all logs refused and taken again together, it showed in two of six tries, since each shard repeats its append in its own time.

## Cause
A change's deadline is checked when the shard accepts it. A store that is silent makes all later reads wait for that change. One that refuses has them answered from the stored state, which lacks it, and the append is repeated until it is taken.
D31 allows that a failed change of the first second is made later, and D21 allows none after an expiry. The next holder's own changes at that shard come after it, so only what it reads is overtaken.

## What is left to try
A read could fail if the very name or inode that it needs has an edit that is not stored. Then nobody would see the state before the change. But D31 promises that such a read shows what is stored, and one failed `chmod` of a directory would close every path through it. It could be kept to the changes of sessions that hold locks.

The shard cannot simply drop the change, since a refused append may have been stored all the same. Nor is it enough for the mount to keep its locks until it knows, since they end with its lease.

## Test
The case `failed_change_that_is_made_after_its_lock_has_passed_on` is expected to fail.
