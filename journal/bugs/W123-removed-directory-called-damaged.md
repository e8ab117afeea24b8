# W123. A removed directory was reported as damaged

## How it showed
The simulator found it, in seed 10035748. A directory that had never been written to the store was removed and reaped, and its subtree moved several times. After a takeover, while the store was full and refused the log, a client looked for a name in it.
The shard found no head, and reported the directory as damaged. Nothing had been lost.

## Cause
When a dead directory's head has been deleted, the shard drops its dirty keys without an edit, and logs the removal of its birthplace's `Child` key. If the store refuses that edit, the stored state takes it back,
but cannot bring the dropped keys back. It then has neither kind of evidence, and the missing head counts as lost.

## Fix
The stored state keeps that one edit, since it tells of what the store has done already (`state/undo.rs`). A trial had the job that explains an absence look at the latest state instead.
That misses a birthplace which has since been exported, and adds a second place that knows of two states.

## Tests
`a_head_that_is_deleted_just_as_the_log_is_refused_is_not_taken_for_lost`, in the shard's `removals.rs`. It passed without the fix until the cache was given no room, since the deletion leaves a blank head there.
