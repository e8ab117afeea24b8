# W218: a write outlived its right to buffer

## How it showed
In the simulator's seed 50012045, a client had a stored hold, and was answered early that it might now buffer under it. The owner and both witnesses died, and that answer was lost.
The successor knew no buffering writer, so readers and a truncate passed. The writer's flush got `PastGrant`, asked for a grant as it does when a file has grown, and undid the truncate.

## Cause
A client learns of a lost hold because its token is refused. Here the token was older than the lost answer, and stayed good.

## Fix
No reply about a file is early while an edit that has let an existing hold on it buffer is not stored. A new hold, and a larger grant for one that buffers already, are answered early as before.

To expire the client instead would not do. It hears of the loss only after it has sent its flush again, and a hold that could write through would take that flush.

## Cost
The first write to a file that the mount has locked or is watching waits for one append.

## Test
`no_write_is_buffered_under_an_old_hold_until_the_store_has_that_right`, in the simulator's `witnesses.rs`.
