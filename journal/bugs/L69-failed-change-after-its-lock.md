# L69: a change that failed was made after its lock had passed on

## How it showed
We found it by reading, as a rest of [L7](L7-locks-pass-on-too-soon.md). A process held a lock at one shard, and removed a file at another whose log the store had just begun to refuse. The `unlink` gave `EIO`, and the process unlocked.
The next holder read the file, and lost it when the store took the log again. It was the same if the first mount died or was evicted, and its lock ran out.

## Cause
A change's deadline is checked when the shard accepts it. A store that is silent makes all later reads wait for that change. One that refuses has them answered from the stored state, which lacks it, and the append is repeated until it is taken.
The next holder's own changes at that shard come after it, so only what it reads was overtaken.

A rename between shards had a second way. Its request was dropped, and sent again as withdrawn. The shard noted a withdrawal only on a request that it already had, so the new copy vouched for the transaction, and the last vote committed it.

## Fix
Every request says whether its session holds a lock. The shard notes the names and inodes that such requests change, until the store has them. It does not show their stored state to a session that holds a lock: the read fails.
That needs nothing of the first mount, which may be dead. A withdrawn copy now counts as withdrawn however it arrives.

The shard cannot simply drop the change, since a refused append may have been stored all the same. Nor is it enough for the mount to keep its locks until it knows, since they end with its lease.

## Cost
The wire's version is 14. While a log is refused, some reads fail that D31 would have go on. No shard knows the locks at another, so any two locks count, even of other processes on those mounts.
A failed `chmod` of a directory closes the paths through it to mounts with locks.

A mount without a lock is still shown the stored state, and every mount a directory's stored times. D31 allows that the change is made after that.

## Tests
The case `failed_change_that_is_made_after_its_lock_has_passed_on`. In the simulator's `expiry.rs`, `a_locks_next_holder_is_not_shown_the_state_before_a_change_that_the_store_has_yet_to_take`
and `a_rename_between_shards_that_has_failed_is_not_taken_up_again_when_the_store_recovers`.
The simulator's checker now lets a read of a new name fail while the store refuses, if both clients have used locks. It already did so for every other change.

## Attack
Thirty-six kinds of change were made under a lock as one or two logs were refused, with the holder unlocking, killed or its mount dead, with and without witnesses and buffered names: a next holder on another mount was never shown the older state, and no rename between shards that began after the refusal was made later.

A tester of the cores found two more ways, which the old release has too.

A removal or a link between shards was not noted. If the coordinator's own part comes last, its intent and the verdict are logged together, so the stored state had the old name and no intent.
Such an intent is now noted as it is prepared. No command says whether its caller holds a lock, so that hides the change of any mount from those with locks, as a stored intent does from all.
The story is `a_locks_next_holder_is_not_shown_a_name_whose_removal_between_shards_is_decided_and_unstored`.

On the changer's own mount, the kernel kept its pages and attributes after the error, so `sendfile` and `fstat` showed the older state. The client now has them dropped as it gives the error.
It does not wait for the drop, so they can be shown for a moment longer. The case is `failed_truncate_leaves_old_pages_to_the_locks_next_holder_on_its_mount`.

`baton-check` would have condemned the new errors for reads of open files. It now counts them as a known failure.

After the mend, a link, unlink, rmdir, rename, replacing rename and move of a directory between shards were each tried with either server paused and either log refused. In all 24 runs the next holder of the lock got EIO or the final state, other files stayed readable, and in six further runs unsynced writes and stores outlived a failed chmod, link or rename. On a mount with any lock, a process that read a mapping of the changed file died of SIGBUS, which the old release did not do.

## The judges' excuses
Both excused any client that had ever asked for a lock, and `baton-check` did so for any change. Now the reader must hold a lock during the read, and the change must have been made under one, or be one of names.

## The exact conditions in release 0.2.0
- If the store stops a rename, link or removal between shards halfway, its names and the listings of their directories fail until it takes the logs again. So does `stat` of the file,
  and any path through a directory that is being moved. The file's bytes can still be read through a descriptor.
- A change that a mount with any lock has sent in the first second, and any between shards that was begun then, is hidden in the same way, but only from mounts that hold any lock. If it changes a directory's mode or owner, no path leads through that for them. A mapping of such a file gets `SIGBUS` there (L69).
- While a file's writes are kept because its metadata is damaged, its mount buffers no others. Restore the object, or unmount.
